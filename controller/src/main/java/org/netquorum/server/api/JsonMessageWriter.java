package org.netquorum.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.netquorum.client.NetquorumException;

/**
 * Prints messages with the schema's field names and with default values. Unlike the standard
 * protobuf mapping, it prints 64-bit integers as JSON numbers.
 */
public final class JsonMessageWriter {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final String AGE_FIELD = "age_ms";

  private JsonMessageWriter() {}

  /** Returns {@code message} as one line of UTF-8 JSON, with a line feed. */
  public static byte[] toJson(Message message) {
    return toJson(message, DoubleUnaryOperator.identity());
  }

  /**
   * Writes the {@code age_ms} of a view last and through {@code ageUpdate}, so that it can include
   * the conversion of the other fields.
   */
  static byte[] toJson(Message message, DoubleUnaryOperator ageUpdate) {
    FieldDescriptor ageField = message.getDescriptorForType().findFieldByName(AGE_FIELD);
    return writeLine(generator -> {
      generator.writeStartObject();
      for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
        if (!field.equals(ageField)) {
          writeField(generator, message, field);
        }
      }
      if (ageField != null) {
        generator.writeNumberField(
            AGE_FIELD, ageUpdate.applyAsDouble((Double) message.getField(ageField)));
      }
      generator.writeEndObject();
    });
  }

  /** Returns the body of an error response. */
  public static byte[] toJson(NetquorumException error) {
    return writeLine(generator -> {
      generator.writeStartObject();
      generator.writeStringField("reason", error.getReason().name());
      generator.writeStringField("message", error.getMessage());
      generator.writeEndObject();
    });
  }

  private interface Content {
    void write(JsonGenerator generator) throws IOException;
  }

  private static byte[] writeLine(Content content) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(256);
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      content.write(generator);
      generator.writeRaw('\n');
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteArray();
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
