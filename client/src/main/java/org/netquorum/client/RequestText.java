package org.netquorum.client;

import com.google.protobuf.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;

/** Protobuf encodes an unpaired surrogate as "?", so such a request would name another object. */
final class RequestText {
  private RequestText() {}

  /** Returns the refusal of a malformed {@code request}, or null. */
  static @Nullable NetquorumException findError(Message request) {
    String field = findMalformedField(request);
    return field == null
        ? null
        : new NetquorumException(
            Reason.INVALID_ARGUMENT,
            field + " has an unpaired surrogate, which UTF-8 cannot encode");
  }

  /** Returns the name of a field, at any depth, that has an unpaired surrogate, or null. */
  static @Nullable String findMalformedField(Message message) {
    for (var field : message.getAllFields().entrySet()) {
      List<?> values = field.getValue() instanceof List<?> list ? list : List.of(field.getValue());
      for (Object value : values) {
        if (value instanceof String text && hasUnpairedSurrogate(text)) {
          return field.getKey().getName();
        }
        String nestedName = value instanceof Message nested ? findMalformedField(nested) : null;
        if (nestedName != null) {
          return nestedName;
        }
      }
    }
    return null;
  }

  private static boolean hasUnpairedSurrogate(String text) {
    return text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE);
  }
}
