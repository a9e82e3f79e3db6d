package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The OXM fields that the model knows, in the order in which Open vSwitch encodes a match. */
public enum Field {
  IN_PORT(0, 32, false),
  ETH_SOURCE(4, 48, true),
  ETH_DESTINATION(3, 48, true),
  ETHER_TYPE(5, 16, false),
  /** 0 for an untagged packet, otherwise the id with {@link OpenFlow#VLAN_PRESENT}. */
  VLAN(6, 13, true),
  MPLS_TRAFFIC_CLASS(35, 3, false),
  MPLS_BOTTOM_OF_STACK(36, 1, false),
  MPLS_LABEL(34, 20, false),
  IPV4_SOURCE(11, 32, true),
  IPV4_DESTINATION(12, 32, true),
  IP_PROTOCOL(10, 8, false),
  UDP_DESTINATION(16, 16, false),
  METADATA(2, 64, true),
  /** Nicira's {@code reg13}, of which actions write only the upper two bits. */
  REGISTER_13(13, 32, true, /* fieldClass= */ 1),
  /** Nicira's {@code pkt_mark}, which is 0 in every packet of the model. */
  PACKET_MARK(33, 32, true, /* fieldClass= */ 1);

  static final List<Field> ALL = List.of(values());
  static final int HAS_MASK = 0x100;

  private static final int BASIC_CLASS = 0x8000;
  private static final @Nullable Field[] BY_NUMBER = new Field[128];

  static {
    ALL.forEach(field -> BY_NUMBER[field.header >>> 9 & 0x7f] = field);
  }

  final int byteCount;
  final int header;
  final long fullMask;
  final boolean isMaskable;

  Field(int number, int bitCount, boolean isMaskable) {
    this(number, bitCount, isMaskable, BASIC_CLASS);
  }

  Field(int number, int bitCount, boolean isMaskable, int fieldClass) {
    byteCount = bitCount == 20 ? 4 : (bitCount + 7) / 8;
    header = fieldClass << 16 | number << 9 | byteCount;
    fullMask = -1L >>> (64 - bitCount);
    this.isMaskable = isMaskable;
  }

  /** Returns the field of an OXM header, whatever its mask bit and length are. */
  static @Nullable Field findField(int header) {
    Field field = BY_NUMBER[header >>> 9 & 0x7f];
    return field != null && field.header >>> 16 == header >>> 16 ? field : null;
  }

  /** Returns whether a packet of {@code etherType} has this field. */
  boolean existsIn(long etherType) {
    return switch (this) {
      case MPLS_TRAFFIC_CLASS, MPLS_BOTTOM_OF_STACK, MPLS_LABEL ->
          etherType == OpenFlow.ETHER_TYPE_MPLS;
      case IPV4_SOURCE, IPV4_DESTINATION, IP_PROTOCOL, UDP_DESTINATION ->
          etherType == OpenFlow.ETHER_TYPE_IPV4;
      default -> true;
    };
  }

  long readValue(ByteBuf input, int offset) {
    if (byteCount == 4) {
      return input.getUnsignedInt(offset);
    }
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = value << 8 | input.getUnsignedByte(offset + index);
    }
    return value;
  }

  void writeValue(ByteBuf output, long value) {
    for (int index = byteCount - 1; index >= 0; index--) {
      output.writeByte((int) (value >>> (8 * index)));
    }
  }
}
