package org.netquorum.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.netquorum.client.NetquorumException;
import org.netquorum.view.ViewReply;

/**
 * Prints messages with the schema's field names and with default values. Unlike the standard
 * protobuf mapping, it prints 64-bit integers as JSON numbers.
 */
public final class JsonMessageWriter {
  private static final JsonFactory FACTORY = new JsonFactory();

  private JsonMessageWriter() {}

  /** Returns {@code message} as one line of UTF-8 JSON, with a line feed. */
  public static byte[] toJson(Message message) {
    return writeLine(generator -> writeMessage(generator, message)).toByteArray();
  }

  /** Writes {@code age_ms} last. Throws {@code STALE_VIEW} if the reply is then too old. */
  static ByteString toJson(ViewReply view) {
    return writeLine(generator -> {
      generator.writeStartObject();
      Message otherFields = view.buildOtherFields();
      for (FieldDescriptor field : otherFields.getDescriptorForType().getFields()) {
        if (field.getName().equals("links")) {
          generator.writeArrayFieldStart("links");
          view.writeLinks(new JsonLinkWriter(view.getInventory(), generator));
          generator.writeEndArray();
        } else if (!field.getName().equals("age_ms")) {
          writeField(generator, otherFields, field);
        }
      }
      generator.writeNumberField("age_ms", view.checkAgeMillis());
      generator.writeEndObject();
    });
  }

  /** Returns the body of an error response. */
  public static byte[] toJson(NetquorumException error) {
    return writeLine(
            generator -> {
              generator.writeStartObject();
              generator.writeStringField("reason", error.getReason().name());
              generator.writeStringField("message", error.getMessage());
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

  private static void writeMessage(JsonGenerator generator, Message message) throws IOException {
    generator.writeStartObject();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      writeField(generator, message, field);
    }
    generator.writeEndObject();
  }

  private static void writeField(JsonGenerator generator, Message message, FieldDescriptor field)
      throws IOException {
    if (field.isRepeated()) {
      generator.writeArrayFieldStart(field.getName());
      for (Object element : (List<?>) message.getField(field)) {
        writeValue(generator, field, element);
      }
      generator.writeEndArray();
    } else if (!field.hasPresence() || message.hasField(field)) {
      generator.writeFieldName(field.getName());
      writeValue(generator, field, message.getField(field));
    }
  }

  private static void writeValue(JsonGenerator generator, FieldDescriptor field, Object value)
      throws IOException {
    switch (field.getType()) {
      case UINT32, FIXED32 -> generator.writeNumber(Integer.toUnsignedLong((Integer) value));
      case UINT64, FIXED64 -> generator.writeNumber(Long.toUnsignedString((Long) value));
      case ENUM -> generator.writeString(((EnumValueDescriptor) value).getName());
      case MESSAGE -> writeMessage(generator, (Message) value);
      case BYTES -> generator.writeBinary(((ByteString) value).toByteArray());
      default -> generator.writeObject(value);
    }
  }
}
