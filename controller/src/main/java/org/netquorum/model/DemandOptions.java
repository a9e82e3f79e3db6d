package org.netquorum.model;

import com.google.common.collect.ImmutableList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * The optional parts of a {@link Demand}. A record with the {@link #DEFAULT} stores none of them.
 *
 * @param allowOverlap whether the match may overlap that of another reservation
 * @param priority from 0, the highest, to 7
 * @param tenant the stored name, which admission sets; see {@link Grant}
 */
public record DemandOptions(
    boolean allowOverlap,
    boolean bidirectional,
    Payload payload,
    int priority,
    Protection protection,
    Exclusions exclusions,
    String description,
    String tenant) {
  public static final int HIGHEST_PRIORITY = 0;
  public static final int DEFAULT_PRIORITY = 4;
  public static final int LOWEST_PRIORITY = 7;
  public static final DemandOptions DEFAULT =
      new DemandOptions(
          false, false, Payload.IPV4, DEFAULT_PRIORITY, Protection.NONE, Exclusions.NONE, "", "");

  // The indexes of the fields that EncodedRecord reads without decoding.
  static final int ALLOW_OVERLAP_FIELD = 0;
  static final int PAYLOAD_FIELD = 2;
  static final int PRIORITY_FIELD = 3;
  static final int PROTECTION_FIELD = 4;

  private static final int FIRST_LIST_FIELD = 5;
  private static final int LIST_COUNT = 3;

  /** What the packets of a path carry. Ordinals are stored on disk. */
  public enum Payload {
    IPV4,
    ETHERNET
  }

  /** Ordinals are stored on disk. */
  public enum Protection {
    NONE,
    STANDBY
  }

  /** What no path may use. Switches are ids, which outlast a removal from the inventory. */
  public record Exclusions(List<String> switches, List<String> regions, List<String> riskGroups) {
    public static final Exclusions NONE = new Exclusions(List.of(), List.of(), List.of());

    public boolean isEmpty() {
      return switches.isEmpty() && regions.isEmpty() && riskGroups.isEmpty();
    }
  }

  public DemandOptions withAllowOverlap(boolean value) {
    return new DemandOptions(
        value, bidirectional, payload, priority, protection, exclusions, description, tenant);
  }

  public DemandOptions withService(boolean isBidirectional, Payload value) {
    return new DemandOptions(
        allowOverlap,
        isBidirectional,
        value,
        priority,
        protection,
        exclusions,
        description,
        tenant);
  }

  public DemandOptions withExclusions(Exclusions value) {
    return new DemandOptions(
        allowOverlap, bidirectional, payload, priority, protection, value, description, tenant);
  }

  public DemandOptions withPriority(int value) {
    return new DemandOptions(
        allowOverlap, bidirectional, payload, value, protection, exclusions, description, tenant);
  }

  public DemandOptions withProtection(Protection value) {
    return new DemandOptions(
        allowOverlap, bidirectional, payload, priority, value, exclusions, description, tenant);
  }

  public DemandOptions withTenant(String value) {
    return new DemandOptions(
        allowOverlap, bidirectional, payload, priority, protection, exclusions, description, value);
  }

  public DemandOptions withDescription(String value) {
    return new DemandOptions(
        allowOverlap, bidirectional, payload, priority, protection, exclusions, value, tenant);
  }

  /**
   * Returns the fields in the order of their declaration, which the log stores, or none for the
   * default. A list is its size and its elements; a string is its size in UTF-8 and those bytes,
   * four per field in big-endian order.
   */
  public int[] toFields() {
    if (equals(DEFAULT)) {
      return IntArrays.EMPTY_ARRAY;
    }
    IntArrayList fields =
        IntArrayList.of(
            allowOverlap ? 1 : 0,
            bidirectional ? 1 : 0,
            payload.ordinal(),
            priority,
            protection.ordinal());
    writeStrings(fields, exclusions.switches());
    writeStrings(fields, exclusions.regions());
    writeStrings(fields, exclusions.riskGroups());
    writeString(fields, description);
    writeString(fields, tenant);
    return fields.toIntArray();
  }

  /** Reads the {@code count} results of {@link #toFields} that start at {@code offset}. */
  public static DemandOptions fromFields(int[] data, int offset, int count) {
    if (count == 0) {
      return DEFAULT;
    }
    IntBuffer fields = IntBuffer.wrap(data, offset, count);
    return new DemandOptions(
        fields.get() != 0,
        fields.get() != 0,
        Payload.values()[fields.get()],
        fields.get(),
        Protection.values()[fields.get()],
        new Exclusions(readStrings(fields), readStrings(fields), readStrings(fields)),
        readString(fields),
        readString(fields));
  }

  /** Returns the index of the tenant in the results of {@link #toFields} at {@code offset}. */
  static int findTenantOffset(int[] data, int offset) {
    int index = offset + FIRST_LIST_FIELD;
    for (int list = 0; list < LIST_COUNT; list++) {
      for (int count = data[index++]; count > 0; count--) {
        index = skipString(data, index);
      }
    }
    return skipString(data, index);
  }

  private static int skipString(int[] data, int index) {
    return index + 1 + getPaddedSize(data[index]) / Integer.BYTES;
  }

  private static void writeStrings(IntArrayList fields, List<String> values) {
    fields.add(values.size());
    values.forEach(value -> writeString(fields, value));
  }

  private static void writeString(IntArrayList fields, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    fields.add(bytes.length);
    ByteBuffer padded = ByteBuffer.wrap(Arrays.copyOf(bytes, getPaddedSize(bytes.length)));
    while (padded.hasRemaining()) {
      fields.add(padded.getInt());
    }
  }

  private static List<String> readStrings(IntBuffer fields) {
    ImmutableList.Builder<String> values = ImmutableList.builder();
    for (int count = fields.get(); count > 0; count--) {
      values.add(readString(fields));
    }
    return values.build();
  }

  private static String readString(IntBuffer fields) {
    int byteCount = fields.get();
    ByteBuffer padded = ByteBuffer.allocate(getPaddedSize(byteCount));
    while (padded.hasRemaining()) {
      padded.putInt(fields.get());
    }
    return new String(padded.array(), 0, byteCount, StandardCharsets.UTF_8);
  }

  private static int getPaddedSize(int byteCount) {
    return Math.ceilDiv(byteCount, Integer.BYTES) * Integer.BYTES;
  }
}
