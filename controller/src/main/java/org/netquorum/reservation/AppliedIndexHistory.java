package org.netquorum.reservation;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.netquorum.model.Scheduler;

/** Converts the age of a retry to a log index that precedes every attempt of its request. */
final class AppliedIndexHistory {
  private static final long SAMPLE_PERIOD_NANOS = 250_000_000L;
  private static final int MAX_SAMPLES = 4096;

  /** Allows for the retry's transmission; a client fails over from a silent controller sooner. */
  private static final long TRANSMISSION_NANOS = 2_000_000_000L;

  private final TreeMap<Long, Long> indexByNanos = new TreeMap<>();

  AppliedIndexHistory(Scheduler scheduler, LongSupplier appliedIndex) {
    scheduler.repeat(
        SAMPLE_PERIOD_NANOS,
        () -> {
          // The index is read first, so it was committed by the time that is recorded.
          long index = appliedIndex.getAsLong();
          indexByNanos.put(scheduler.getNanos(), index);
          if (indexByNanos.size() > MAX_SAMPLES) {
            indexByNanos.pollFirstEntry();
          }
        });
  }

  /** Returns an index that was committed before the first attempt was sent, or 0. */
  long getIndexBeforeRequest(long arrivalNanos, long retryAgeMillis) {
    Map.Entry<Long, Long> sample =
        indexByNanos.floorEntry(arrivalNanos - TRANSMISSION_NANOS - retryAgeMillis * 1_000_000);
    return sample == null ? 0 : sample.getValue();
  }
}
