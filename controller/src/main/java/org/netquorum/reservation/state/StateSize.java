package org.netquorum.reservation.state;

import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord;

/**
 * The number of records, released ones included, and the heap that they need at worst: on a
 * controller that owns all their switches and reads their tables, while it loads a snapshot beside
 * its old state (journal/state-limit.md). Only the count affects the outcome of a command.
 */
public final class StateSize {
  private static final long RECORD_BYTES = 1300;
  private static final long HOP_BYTES = 280;
  private static final long ID_CHARACTER_BYTES = 8;
  private static final long MATCH_BYTES = 400;

  /** The path length that is assumed while no record has a path. */
  private static final int TYPICAL_HOP_COUNT = 5;

  private int recordCount;
  private int downCount;
  private long routedHopCount;
  private long heapBytes;

  public static long estimateRecordBytes(int idLength, boolean hasMatch, int hopCount) {
    return RECORD_BYTES
        + ID_CHARACTER_BYTES * idLength
        + (hasMatch ? MATCH_BYTES : 0)
        + HOP_BYTES * hopCount;
  }

  StateSize copy() {
    StateSize copy = new StateSize();
    copy.recordCount = recordCount;
    copy.downCount = downCount;
    copy.routedHopCount = routedHopCount;
    copy.heapBytes = heapBytes;
    return copy;
  }

  int getDownCount() {
    return downCount;
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Includes a path of the mean length for each {@code DOWN} record, which may be restored. */
  public long getHeapBytes() {
    int routedCount = recordCount - downCount;
    return heapBytes
        + HOP_BYTES
            * downCount
            * (routedCount == 0 ? TYPICAL_HOP_COUNT : Math.ceilDiv(routedHopCount, routedCount));
  }

  public long getMeanRecordBytes() {
    int count = recordCount;
    return count == 0
        ? estimateRecordBytes(0, /* hasMatch= */ false, TYPICAL_HOP_COUNT)
        : Math.max(RECORD_BYTES, getHeapBytes() / count);
  }

  /** {@code sign} is 1 for a record that is added, and -1 for one that is removed. */
  void countRecord(EncodedRecord record, int sign) {
    int hopCount = record.getTotalHopCount();
    recordCount += sign;
    if (record.getPhase() == ReservationRecord.Phase.DOWN) {
      downCount += sign;
    } else {
      routedHopCount += (long) sign * hopCount;
    }
    heapBytes += sign * estimateRecordBytes(record.getIdByteCount(), record.hasMatch(), hopCount);
  }
}
