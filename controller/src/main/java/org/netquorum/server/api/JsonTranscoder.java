package org.netquorum.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Prints the fields of a proto3 message from its serialized form, which is faster than protobuf's
 * reflection. It relies on the library serializing fields in the order of their numbers.
 */
final class JsonTranscoder {
  private static final Map<Descriptor, Field[]> FIELDS_BY_TYPE = new ConcurrentHashMap<>();

  /** Starts with the serialized default value of every scalar type. */
  private static final byte[] ZERO_BYTES = new byte[Long.BYTES];

  /** The properties of {@code descriptor} that are slow to compute. */
  private record Field(
      FieldDescriptor descriptor,
      SerializedString name,
      int number,
      FieldDescriptor.Type type,
      boolean repeated,
      boolean packed,
      boolean hasPresence) {
    Field(FieldDescriptor field) {
      this(
          field,
          new SerializedString(field.getName()),
          field.getNumber(),
          field.getType(),
          field.isRepeated(),
          field.isPacked(),
          field.hasPresence());
    }
  }

  private final JsonGenerator generator;
  private final byte[] data;
  private final CodedInputStream input;

  private JsonTranscoder(JsonGenerator generator, byte[] data) {
    this.generator = generator;
    this.data = data;
    input = CodedInputStream.newInstance(data);
  }

  /** Adds the fields of {@code message} to the object that {@code generator} has started. */
  static void writeFields(JsonGenerator generator, Message message, Set<String> omittedNames)
      throws IOException {
    new JsonTranscoder(generator, message.toByteArray())
        .copyFields(
            Arrays.stream(getFields(message.getDescriptorForType()))
                .filter(field -> !omittedNames.contains(field.name.getValue()))
                .toArray(Field[]::new));
  }

  private static Field[] getFields(Descriptor type) {
    return FIELDS_BY_TYPE.computeIfAbsent(
        type,
        key ->
            key.getFields().stream()
                .map(Field::new)
                .sorted(Comparator.comparingInt(Field::number))
                .toArray(Field[]::new));
  }

  private void copyFields(Field[] fields) throws IOException {
    int tag = input.readTag();
    for (Field field : fields) {
      while (tag != 0 && WireFormat.getTagFieldNumber(tag) < field.number) {
        input.skipField(tag);
        tag = input.readTag();
      }
      if (field.repeated) {
        generator.writeFieldName(field.name);
        generator.writeStartArray();
        for (; WireFormat.getTagFieldNumber(tag) == field.number; tag = input.readTag()) {
          copyElements(field);
        }
        generator.writeEndArray();
      } else if (WireFormat.getTagFieldNumber(tag) == field.number) {
        generator.writeFieldName(field.name);
        copyValue(field);
        tag = input.readTag();
      } else if (!field.hasPresence) {
        generator.writeFieldName(field.name);
        new JsonTranscoder(generator, ZERO_BYTES).copyValue(field);
      }
    }
    // The fields of a newer schema.
    for (; tag != 0; tag = input.readTag()) {
      input.skipField(tag);
    }
  }

  private void copyElements(Field field) throws IOException {
    if (!field.packed) {
      copyValue(field);
      return;
    }
    int outerLimit = input.pushLimit(input.readRawVarint32());
    while (!input.isAtEnd()) {
      copyValue(field);
    }
    input.popLimit(outerLimit);
  }

  private void copyValue(Field field) throws IOException {
    switch (field.type) {
      case STRING -> {
        int length = input.readRawVarint32();
        generator.writeUTF8String(data, input.getTotalBytesRead(), length);
        input.skipRawBytes(length);
      }
      case MESSAGE -> {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        generator.writeStartObject();
        copyFields(getFields(field.descriptor.getMessageType()));
        generator.writeEndObject();
        input.popLimit(outerLimit);
      }
      case INT32, INT64 -> generator.writeNumber(input.readInt64());
      case UINT32 -> generator.writeNumber(Integer.toUnsignedLong(input.readUInt32()));
      case FIXED32 -> generator.writeNumber(Integer.toUnsignedLong(input.readFixed32()));
      case UINT64 -> generator.writeNumber(Long.toUnsignedString(input.readUInt64()));
      case FIXED64 -> generator.writeNumber(Long.toUnsignedString(input.readFixed64()));
      case SINT32 -> generator.writeNumber(input.readSInt32());
      case SINT64 -> generator.writeNumber(input.readSInt64());
      case SFIXED32 -> generator.writeNumber(input.readSFixed32());
      case SFIXED64 -> generator.writeNumber(input.readSFixed64());
      case FLOAT -> generator.writeNumber(input.readFloat());
      case DOUBLE -> generator.writeNumber(input.readDouble());
      case BOOL -> generator.writeBoolean(input.readBool());
      case BYTES -> generator.writeBinary(input.readByteArray());
      case ENUM ->
          generator.writeString(
              field
                  .descriptor
                  .getEnumType()
                  .findValueByNumberCreatingIfUnknown(input.readEnum())
                  .getName());
      case GROUP -> throw new IllegalArgumentException(field.descriptor + " is not a proto3 field");
    }
  }
}
