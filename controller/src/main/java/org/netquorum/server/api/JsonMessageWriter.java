package org.netquorum.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.netquorum.api.ApiException;
import org.netquorum.api.ErrorDetails;
import org.netquorum.view.read.ViewReply;

/**
 * Prints messages with the schema's field names and with default values. Unlike the standard
 * protobuf mapping, it prints 64-bit integers as JSON numbers.
 */
public final class JsonMessageWriter {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final String LINE_END = "}\n";

  private JsonMessageWriter() {}

  /** Returns {@code message} as one line of UTF-8 JSON, with a line feed. */
  public static byte[] toJson(Message message) {
    return toJsonChunks(message).toByteArray();
  }

  /** Returns the same as {@link #toJson(Message)}, without copying it into one array. */
  public static ByteString toJsonChunks(Message message) {
    return writeLine(generator -> {
      generator.writeStartObject();
      JsonTranscoder.writeFields(generator, message, Set.of());
      generator.writeEndObject();
    });
  }

  /**
   * Returns the line in two parts, so that {@code age_ms}, the second, includes the time to copy
   * the first. Throws {@code STALE_VIEW} if the reply is then too old.
   */
  static List<byte[]> toJsonParts(ViewReply view) {
    ByteString withoutAge =
        writeLine(generator -> {
          generator.writeStartObject();
          JsonTranscoder.writeFields(
              generator, view.buildOtherFields(), Set.of("links", "inventory_age_ms", "age_ms"));
          generator.writeArrayFieldStart("links");
          view.writeLinks(new JsonLinkWriter(view.getInventory(), generator));
          generator.writeEndArray();
          generator.writeEndObject();
        });
    return List.of(
        withoutAge.substring(0, withoutAge.size() - LINE_END.length()).toByteArray(),
        (",\"inventory_age_ms\":"
                + view.getInventoryAgeMillis()
                + ",\"age_ms\":"
                + view.checkAgeMillis()
                + LINE_END)
            .getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the body of an error response. */
  public static byte[] toJson(ApiException error) {
    return writeLine(
            generator -> {
              generator.writeStartObject();
              generator.writeStringField("reason", error.getReason().name());
              generator.writeStringField("message", error.getMessage());
              if (!error.getSessionToken().isEmpty()) {
                generator.writeStringField("session_token", error.getSessionToken());
              }
              ErrorDetails details = error.getDetails();
              Set<String> omittedNames = new HashSet<>();
              if (!details.hasMaxBandwidthMbps()) {
                omittedNames.add("blocking_links");
              }
              if (!details.hasDownCount()) {
                omittedNames.add("down_ids");
              }
              JsonTranscoder.writeFields(generator, details, omittedNames);
              generator.writeEndObject();
            })
        .toByteArray();
  }

  private interface Content {
    void write(JsonGenerator generator) throws IOException;
  }

  private static ByteString writeLine(Content content) {
    ByteString.Output output = ByteString.newOutput(256);
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      content.write(generator);
      generator.writeRaw('\n');
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteString();
  }
}
