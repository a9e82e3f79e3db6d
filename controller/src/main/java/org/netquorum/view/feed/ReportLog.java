package org.netquorum.view.feed;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;

/**
 * The reports of one feed in ascending order of sequence, encoded as the {@code reports} field of a
 * delta. It has the newest report of each kind for each switch, and at most as many superseded
 * ones, since appending is much cheaper than a keyed update.
 */
public final class ReportLog {
  private static final int MIN_COMPACTED_COUNT = 16;

  private byte[] bytes = ByteArrays.EMPTY_ARRAY;
  private long[] sequences = LongArrays.EMPTY_ARRAY;

  /** Twice the switch index, plus 1 for a report of details. */
  private int[] keys = IntArrays.EMPTY_ARRAY;

  /** The start of each report in {@link #bytes}, and the end of the last. */
  private int[] offsets = {0};

  private int reportCount;
  private int compactedCount = MIN_COMPACTED_COUNT;

  void add(Report report) {
    int offset = offsets[reportCount];
    int end = offset + report.length;
    if (reportCount == sequences.length || end > bytes.length) {
      bytes = ByteArrays.grow(bytes, end);
      sequences = LongArrays.grow(sequences, reportCount + 1);
      keys = IntArrays.ensureCapacity(keys, sequences.length);
      offsets = IntArrays.ensureCapacity(offsets, sequences.length + 1);
    }
    System.arraycopy(report.bytes, report.offset, bytes, offset, report.length);
    sequences[reportCount] = report.sequence;
    keys[reportCount] = 2 * report.switchIndex + (report.details == null ? 0 : 1);
    offsets[++reportCount] = end;
    if (reportCount >= 2 * compactedCount) {
      removeSuperseded();
    }
  }

  /** Returns an encoded delta that has only the reports after {@code sequence}. */
  ByteString getReportsAfter(long sequence) {
    int start = reportCount;
    while (start > 0 && sequences[start - 1] > sequence) {
      start--;
    }
    return ByteString.copyFrom(bytes, offsets[start], offsets[reportCount] - offsets[start]);
  }

  public BitSet getSwitchIndexes() {
    BitSet indexes = new BitSet();
    for (int position = 0; position < reportCount; position++) {
      indexes.set(keys[position] / 2);
    }
    return indexes;
  }

  private void removeSuperseded() {
    BitSet seenKeys = new BitSet();
    boolean[] superseded = new boolean[reportCount];
    for (int position = reportCount - 1; position >= 0; position--) {
      superseded[position] = seenKeys.get(keys[position]);
      seenKeys.set(keys[position]);
    }
    reportCount = 0;
    for (int position = 0; position < superseded.length; position++) {
      if (!superseded[position]) {
        int length = offsets[position + 1] - offsets[position];
        System.arraycopy(bytes, offsets[position], bytes, offsets[reportCount], length);
        sequences[reportCount] = sequences[position];
        keys[reportCount] = keys[position];
        offsets[reportCount + 1] = offsets[reportCount] + length;
        reportCount++;
      }
    }
    compactedCount = Math.max(MIN_COMPACTED_COUNT, reportCount);
  }
}
