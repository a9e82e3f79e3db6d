package org.netquorum.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Damages real peer messages, in their encoding or in the value of one field. */
public final class MessageFuzzer {
  private static final long[] BOUNDARY_VALUES = {
    0, 1, -1, 255, 1 << 16, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };

  private final RandomGenerator random;

  public MessageFuzzer(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns a damaged encoding of {@code message}. */
  public byte[] damageMessage(Message message) {
    return random.nextBoolean()
        ? damageBytes(message.toByteArray())
        : damageField(message).toByteArray();
  }

  private byte[] damageBytes(byte[] bytes) {
    if (bytes.length == 0 || random.nextInt(4) == 0) {
      return Arrays.copyOf(bytes, random.nextInt(bytes.length + 2));
    }
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
    return bytes;
  }

  private Message damageField(Message message) {
    List<FieldDescriptor> fields = List.copyOf(message.getAllFields().keySet());
    if (fields.isEmpty()) {
      return message;
    }
    FieldDescriptor field = fields.get(random.nextInt(fields.size()));
    Message.Builder builder = message.toBuilder();
    if (random.nextInt(8) == 0) {
      builder.clearField(field);
    } else if (field.isRepeated()) {
      int index = random.nextInt(message.getRepeatedFieldCount(field));
      Object value = damageValue(message.getRepeatedField(field, index));
      if (random.nextBoolean()) {
        builder.setRepeatedField(field, index, value);
      } else {
        builder.addRepeatedField(field, value);
      }
    } else {
      builder.setField(field, damageValue(message.getField(field)));
    }
    return builder.build();
  }

  private Object damageValue(Object value) {
    long number = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
    return switch (value) {
      case Message nested -> damageField(nested);
      case ByteString bytes -> ByteString.copyFrom(damageBytes(bytes.toByteArray()));
      case Integer _ -> Integer.valueOf((int) number);
      case Long _ -> Long.valueOf(number);
      case Boolean flag -> Boolean.valueOf(!flag);
      default -> value;
    };
  }
}
