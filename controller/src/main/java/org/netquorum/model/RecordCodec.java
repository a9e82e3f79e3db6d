package org.netquorum.model;

/** Converts records and longs to and from the ints of an {@link EncodedRecord}. */
public final class RecordCodec {
  private RecordCodec() {}

  public static int[] encode(ReservationRecord record) {
    return new RecordBuffer().encode(record).toArray();
  }

  /** Writes {@code value} to the two ints from {@code offset}. */
  public static void writeLong(int[] data, int offset, long value) {
    data[offset] = (int) (value >> Integer.SIZE);
    data[offset + 1] = (int) value;
  }

  /** Reads the value that {@link #writeLong} wrote at {@code offset}. */
  public static long readLong(int[] data, int offset) {
    return (long) data[offset] << Integer.SIZE | Integer.toUnsignedLong(data[offset + 1]);
  }
}
