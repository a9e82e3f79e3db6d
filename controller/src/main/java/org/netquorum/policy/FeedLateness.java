package org.netquorum.policy;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * How often this controller's own feed was late in the last samples. A takeover or a burst of rule
 * changes makes it late too, but only for a part of the window.
 */
final class FeedLateness {
  /** From this age on, a feed is stale or nearly so when the relays have delivered it. */
  private static final long LATE_AGE_NANOS = 400_000_000L;

  /** The window has 4.8 s at one sample per 60 ms. */
  private static final int INTERVAL_COUNT = 5;

  private static final int SAMPLES_PER_INTERVAL = 16;
  private static final int MIN_LATE_SAMPLES_PER_INTERVAL = 3;
  private static final int WINDOW_SAMPLE_COUNT = INTERVAL_COUNT * SAMPLES_PER_INTERVAL;

  /** Oldest first. */
  private BitSet lateSamples = new BitSet();

  private long lastExcessNanos;

  void addSample(long ageNanos) {
    lateSamples = lateSamples.get(1, WINDOW_SAMPLE_COUNT);
    if (ageNanos > LATE_AGE_NANOS) {
      lateSamples.set(WINDOW_SAMPLE_COUNT - 1);
      lastExcessNanos = ageNanos - LATE_AGE_NANOS;
    }
  }

  int getLateSampleCount() {
    return lateSamples.cardinality();
  }

  /** Returns the excess of the last late sample if every interval was late, and otherwise 0. */
  long getPersistentExcessNanos() {
    boolean isPersistent =
        IntStream.range(0, INTERVAL_COUNT)
            .map(interval -> interval * SAMPLES_PER_INTERVAL)
            .map(start -> lateSamples.get(start, start + SAMPLES_PER_INTERVAL).cardinality())
            .allMatch(lateCount -> lateCount >= MIN_LATE_SAMPLES_PER_INTERVAL);
    return isPersistent ? lastExcessNanos : 0;
  }
}
