package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** An immutable match. Two matches of the same packets are equal, whatever their encodings were. */
public final class FlowMatch {
  public static final FlowMatch ANY = new FlowMatch(0, 0, new long[0]);

  /** The results of {@link #clearValues} that have no partial mask, by {@link #fieldBits}. */
  private static final Map<Integer, FlowMatch> SHARED_MASKS = new ConcurrentHashMap<>();

  /** The bit {@code 1 << ordinal} of each matched field, and of each that has a partial mask. */
  private final int fieldBits;

  private final int maskedBits;

  /** The values of the matched fields, and then the partial masks, in the order of the fields. */
  private final long[] words;

  private FlowMatch(int fieldBits, int maskedBits, long[] words) {
    this.fieldBits = fieldBits;
    this.maskedBits = maskedBits;
    this.words = words;
  }

  /** Returns the offset that follows the match at {@code offset} and its padding. */
  static int findEnd(ByteBuf input, int offset) {
    return offset + OpenFlow.padLength(input.getUnsignedShort(offset + 2));
  }

  /** Decodes the {@code ofp_match} at {@code offset}. */
  static FlowMatch decode(ByteBuf input, int offset) {
    ErrorCode.BAD_MATCH_TYPE.require(input.getShort(offset) == 1);
    int end = offset + input.getUnsignedShort(offset + 2);
    ErrorCode.BAD_MATCH_LENGTH.require(
        end >= offset + 4 && findEnd(input, offset) <= input.writerIndex());
    FlowMatch match = ANY;
    for (int position = offset + 4; position < end; ) {
      ErrorCode.BAD_MATCH_LENGTH.require(position + 4 <= end);
      int header = input.getInt(position);
      Field field = Field.findField(header);
      if (field == null) {
        throw new ErrorCode.RejectedException(ErrorCode.BAD_FIELD);
      }
      boolean isMasked = (header & Field.HAS_MASK) != 0;
      ErrorCode.BAD_MASK.require(!isMasked || field.isMaskable);
      int next = position + 4 + (header & 0xff);
      ErrorCode.BAD_MATCH_LENGTH.require(
          (header & 0xff) == (isMasked ? 2 : 1) * field.byteCount && next <= end);
      ErrorCode.DUPLICATE_FIELD.require(!match.hasField(field));
      long value = field.readValue(input, position + 4);
      long mask = isMasked ? field.readValue(input, position + 4 + field.byteCount) : -1;
      ErrorCode.BAD_WILDCARDS.require((value & ~mask) == 0);
      // A prerequisite must precede the field that depends on it.
      ErrorCode.BAD_PREREQUISITE.require(field.existsIn(match.getValue(Field.ETHER_TYPE)));
      ErrorCode.BAD_VALUE.require(
          (value & ~field.fullMask) == 0 && (field != Field.IN_PORT || isInPort((int) value)));
      match = match.withField(field, value, mask);
      position = next;
    }
    return match;
  }

  static boolean isInPort(int port) {
    return OpenFlow.isPortNumber(port)
        || port == OpenFlow.PORT_LOCAL
        || port == OpenFlow.PORT_CONTROLLER;
  }

  /** Adds an exact value of {@code field}, which this match must not have. */
  public FlowMatch withField(Field field, long value) {
    return withField(field, value, field.fullMask);
  }

  /** Adds a masked value of {@code field}, which this match must not have. */
  public FlowMatch withField(Field field, long value, long mask) {
    long fieldMask = mask & field.fullMask;
    if (fieldMask == 0) {
      return this;
    }
    int bit = 1 << field.ordinal();
    boolean isMasked = fieldMask != field.fullMask;
    long[] newWords = isMasked ? insertWord(words, getMaskIndex(bit), fieldMask) : words;
    return new FlowMatch(
        fieldBits | bit,
        isMasked ? maskedBits | bit : maskedBits,
        insertWord(newWords, getValueIndex(bit), value & fieldMask));
  }

  public boolean hasField(Field field) {
    return (fieldBits & 1 << field.ordinal()) != 0;
  }

  /** Returns 0 for a field that is not matched. */
  public long getValue(Field field) {
    return hasField(field) ? words[getValueIndex(1 << field.ordinal())] : 0;
  }

  /** Returns 0 for a field that is not matched. */
  public long getMask(Field field) {
    int bit = 1 << field.ordinal();
    if ((maskedBits & bit) != 0) {
      return words[getMaskIndex(bit)];
    }
    return hasField(field) ? field.fullMask : 0;
  }

  /** Returns whether every packet that satisfies {@code other} satisfies this match. */
  public boolean covers(FlowMatch other) {
    for (int bits = fieldBits; bits != 0; bits &= bits - 1) {
      Field field = getFirstField(bits);
      long mask = getMask(field);
      if ((mask & ~other.getMask(field)) != 0
          || (other.getValue(field) & mask) != getValue(field)) {
        return false;
      }
    }
    return true;
  }

  /** Returns a packet that satisfies this match: IPv4 on LOCAL, unless the match differs. */
  public Packet createPacket() {
    Packet packet = new Packet();
    long etherType = getValue(Field.ETHER_TYPE);
    if (etherType == OpenFlow.ETHER_TYPE_MPLS) {
      packet.pushLabel(0);
      if (hasField(Field.MPLS_BOTTOM_OF_STACK) && getValue(Field.MPLS_BOTTOM_OF_STACK) == 0) {
        packet.pushLabel(0);
      }
    }
    for (int bits = fieldBits; bits != 0; bits &= bits - 1) {
      Field field = getFirstField(bits);
      if (field != Field.MPLS_BOTTOM_OF_STACK
          && (field != Field.ETHER_TYPE || etherType != OpenFlow.ETHER_TYPE_MPLS)) {
        packet.setField(field, getValue(field));
      }
    }
    return packet;
  }

  /** Returns whether both match the same bits of the same fields. */
  boolean hasSameMasks(FlowMatch other) {
    int first = Integer.bitCount(fieldBits);
    return fieldBits == other.fieldBits
        && maskedBits == other.maskedBits
        && Arrays.equals(words, first, words.length, other.words, first, words.length);
  }

  /**
   * Returns these masks with zero values. All switches share the usual results, in the CPU cache.
   */
  FlowMatch clearValues() {
    long[] newWords = words.clone();
    Arrays.fill(newWords, 0, Integer.bitCount(fieldBits), 0);
    FlowMatch masks = new FlowMatch(fieldBits, maskedBits, newWords);
    return maskedBits == 0 ? SHARED_MASKS.computeIfAbsent(fieldBits, _ -> masks) : masks;
  }

  /** Returns the hash code of the only match with these masks that {@code packet} satisfies. */
  int hashPacket(Packet packet) {
    long hash = fieldBits;
    for (int bits = fieldBits; bits != 0; bits &= bits - 1) {
      Field field = getFirstField(bits);
      hash = addToHash(hash, packet.getField(field) & getMask(field));
    }
    return finishHash(hash, Integer.bitCount(fieldBits));
  }

  boolean matchesPacket(Packet packet) {
    int index = 0;
    for (int bits = fieldBits; bits != 0; bits &= bits - 1) {
      Field field = getFirstField(bits);
      if ((packet.getField(field) & getMask(field)) != words[index++]) {
        return false;
      }
    }
    return true;
  }

  /** Writes the {@code ofp_match} in the field order of Open vSwitch. */
  public void encode(ByteBuf output) {
    int start = output.writerIndex();
    output.writeInt(1 << 16);
    for (int bits = fieldBits; bits != 0; bits &= bits - 1) {
      Field field = getFirstField(bits);
      boolean isMasked = getMask(field) != field.fullMask;
      output.writeInt(isMasked ? (field.header | Field.HAS_MASK) + field.byteCount : field.header);
      field.writeValue(output, getValue(field));
      if (isMasked) {
        field.writeValue(output, getMask(field));
      }
    }
    int length = output.writerIndex() - start;
    output.setShort(start + 2, length).writeZero(OpenFlow.padLength(length) - length);
  }

  @Override
  public boolean equals(Object object) {
    return object instanceof FlowMatch other
        && fieldBits == other.fieldBits
        && maskedBits == other.maskedBits
        && Arrays.equals(words, other.words);
  }

  @Override
  public int hashCode() {
    return finishHash(fieldBits, 0);
  }

  @Override
  public String toString() {
    return Field.ALL.stream()
        .filter(this::hasField)
        .map(field -> "%s=%#x/%#x".formatted(field, getValue(field), getMask(field)))
        .toList()
        .toString();
  }

  /** Adds the words from {@code firstIndex} on. */
  private int finishHash(long partialHash, int firstIndex) {
    long hash = partialHash;
    for (int index = firstIndex; index < words.length; index++) {
      hash = addToHash(hash, words[index]);
    }
    return Long.hashCode(hash);
  }

  /** Ports and labels are small and dense, so Arrays.hashCode would collide for most of them. */
  private static long addToHash(long hash, long word) {
    return (hash + word) * 0x9e3779b97f4a7c15L;
  }

  private static Field getFirstField(int bits) {
    return Field.ALL.get(Integer.numberOfTrailingZeros(bits));
  }

  private int getValueIndex(int bit) {
    return Integer.bitCount(fieldBits & (bit - 1));
  }

  private int getMaskIndex(int bit) {
    return Integer.bitCount(fieldBits) + Integer.bitCount(maskedBits & (bit - 1));
  }

  private static long[] insertWord(long[] words, int index, long word) {
    long[] result = Arrays.copyOf(words, words.length + 1);
    System.arraycopy(words, index, result, index + 1, words.length - index);
    result[index] = word;
    return result;
  }
}
