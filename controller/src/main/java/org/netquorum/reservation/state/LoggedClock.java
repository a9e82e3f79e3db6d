package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.netquorum.reservation.wire.StoredRequestMemory;

/**
 * The sum of the durations that leaders have measured on their monotonic clocks and logged. It
 * stops without a leader and never steps, so a difference is a lower bound of elapsed time. It
 * keeps a checkpoint for each advance within the retention time, and the one before.
 */
final class LoggedClock {
  private final long retentionMillis;

  // Parallel, oldest first. Each decision up to a sequence number was made by its time.
  private final LongArrayList sequences = new LongArrayList();
  private final LongArrayList timesMillis = new LongArrayList();

  LoggedClock(long retentionMillis) {
    this.retentionMillis = retentionMillis;
  }

  boolean isStarted() {
    return !sequences.isEmpty();
  }

  /** Adds {@code elapsedMillis} in decision {@code sequence}. */
  void advanceTime(long sequence, long elapsedMillis) {
    long nowMillis = getTimeMillis() + elapsedMillis;
    sequences.add(sequence);
    timesMillis.add(nowMillis);
    while (sequences.size() > 1 && nowMillis - timesMillis.getLong(1) >= retentionMillis) {
      sequences.removeLong(0);
      timesMillis.removeLong(0);
    }
  }

  /** Returns a sequence number up to which all decisions are at least this old; 0 if unknown. */
  long findSequenceOlderThan(long ageMillis) {
    for (int index = sequences.size() - 1; index >= 0; index--) {
      if (getTimeMillis() - timesMillis.getLong(index) >= ageMillis) {
        return sequences.getLong(index);
      }
    }
    return 0;
  }

  void writeCheckpoints(StoredRequestMemory.Builder stored) {
    stored.addAllCheckpointSequences(sequences).addAllCheckpointTimesMillis(timesMillis);
  }

  void readCheckpoints(StoredRequestMemory stored) {
    sequences.addAll(stored.getCheckpointSequencesList());
    timesMillis.addAll(stored.getCheckpointTimesMillisList());
  }

  private long getTimeMillis() {
    return timesMillis.isEmpty() ? 0 : timesMillis.topLong();
  }
}
