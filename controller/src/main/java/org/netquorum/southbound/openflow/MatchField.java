package org.netquorum.southbound.openflow;

import com.google.protobuf.ByteString;

/**
 * One OXM field, in a match or a set-field action.
 *
 * @param header the class, field, mask bit and payload length
 * @param payload the value, followed by the mask if {@code header} has the mask bit
 */
public record MatchField(int header, ByteString payload) {
  private static final int MASK_BIT = 0x100;

  static final MatchField LAST_LABEL = ofBottomOfStack(true);

  /** {@code exactHeader} is the header without a mask, of a field of at most 8 bytes. */
  static MatchField of(int exactHeader, long value, long mask) {
    int valueBytes = exactHeader & 0xff;
    long allBits = -1L >>> (Long.SIZE - Byte.SIZE * valueBytes);
    ByteString encodedValue = encodeNumber(value & mask, valueBytes);
    return (mask & allBits) == allBits
        ? new MatchField(exactHeader, encodedValue)
        : new MatchField(
            (exactHeader | MASK_BIT) + valueBytes,
            encodedValue.concat(encodeNumber(mask, valueBytes)));
  }

  public static MatchField ofMetadata(long value, long mask) {
    return of(WireFormat.OXM_METADATA, value, mask);
  }

  public static MatchField ofEthernetDestination(long address, long mask) {
    return of(WireFormat.OXM_ETH_DST, address, mask);
  }

  public static MatchField ofEthernetSource(long address, long mask) {
    return of(WireFormat.OXM_ETH_SRC, address, mask);
  }

  public static MatchField ofBottomOfStack(boolean isBottom) {
    return of(WireFormat.OXM_MPLS_BOS, isBottom ? 1 : 0, -1);
  }

  /** Returns the header that the field has without a mask. */
  int getExactHeader() {
    return (header & ~0x1ff) | getValueBytes();
  }

  /** Returns the last 8 bytes of the value. */
  long getValue() {
    return decodeNumber(0);
  }

  /** Returns the last 8 bytes of the mask, or -1 without a mask. */
  long getMask() {
    return hasMask() ? decodeNumber(getValueBytes()) : -1;
  }

  boolean hasMask() {
    return (header & MASK_BIT) != 0;
  }

  private int getValueBytes() {
    return hasMask() ? payload.size() / 2 : payload.size();
  }

  private long decodeNumber(int offset) {
    long number = 0;
    for (int index = 0; index < getValueBytes(); index++) {
      number = number << Byte.SIZE | Byte.toUnsignedInt(payload.byteAt(offset + index));
    }
    return number;
  }

  private static ByteString encodeNumber(long number, int byteCount) {
    byte[] bytes = new byte[byteCount];
    for (int index = 0; index < byteCount; index++) {
      bytes[index] = (byte) (number >>> (Byte.SIZE * (byteCount - 1 - index)));
    }
    return ByteString.copyFrom(bytes);
  }
}
