package org.netquorum.reservation.event;

import java.util.Collection;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.EventDetails;

/** Collects the fields in which two versions of an object differ. Either may be absent. */
public final class FieldChanges<T> {
  /** Keeps one event a small part of its ring. It exceeds the longest description. */
  private static final int MAX_VALUE_LENGTH = 1100;

  private final @Nullable T before;
  private final @Nullable T after;
  private final EventDetails.Builder details = EventDetails.newBuilder();

  public FieldChanges(@Nullable T before, @Nullable T after) {
    this.before = before;
    this.after = after;
  }

  public FieldChanges<T> compareField(String field, Function<T, @Nullable Object> getValue) {
    String oldValue = before == null ? "" : formatValue(getValue.apply(before));
    String newValue = after == null ? "" : formatValue(getValue.apply(after));
    if (!oldValue.equals(newValue)) {
      details
          .addChangesBuilder()
          .setField(field)
          .setOldValue(truncateValue(oldValue))
          .setNewValue(truncateValue(newValue));
    }
    return this;
  }

  public EventDetails.Builder getDetails() {
    return details;
  }

  private static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Boolean flag -> flag ? "true" : "";
      case Collection<?> values ->
          String.join(", ", values.stream().map(Object::toString).toList());
      case Map<?, ?> map -> formatValue(map.entrySet());
      default -> value.toString();
    };
  }

  private static String truncateValue(String value) {
    return value.codePointCount(0, value.length()) <= MAX_VALUE_LENGTH
        ? value
        : value.substring(0, value.offsetByCodePoints(0, MAX_VALUE_LENGTH)) + "...";
  }
}
