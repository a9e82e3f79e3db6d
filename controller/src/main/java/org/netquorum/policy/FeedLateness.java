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
  private boolean isPersistent;
  private int samplesSinceTakeover = WINDOW_SAMPLE_COUNT;

  /** A window that overlaps a takeover shows no persistent excess. */
  void addSample(long ageNanos, boolean isInTakeover) {
    samplesSinceTakeover =
        isInTakeover ? 0 : Math.min(samplesSinceTakeover + 1, WINDOW_SAMPLE_COUNT);
    lateSamples = lateSamples.get(1, WINDOW_SAMPLE_COUNT);
    if (ageNanos > LATE_AGE_NANOS) {
      lateSamples.set(WINDOW_SAMPLE_COUNT - 1);
      lastExcessNanos = ageNanos - LATE_AGE_NANOS;
    }
    isPersistent =
        samplesSinceTakeover == WINDOW_SAMPLE_COUNT
            && (isPersistent
                ? lateSamples.length() > WINDOW_SAMPLE_COUNT - SAMPLES_PER_INTERVAL
                : IntStream.range(0, INTERVAL_COUNT).allMatch(this::isIntervalLate));
  }

  int getLateSampleCount() {
    return lateSamples.cardinality();
  }

  boolean isLastIntervalLate() {
    return isIntervalLate(INTERVAL_COUNT - 1);
  }

  /**
   * Returns the excess of the last late sample from the time when every interval was late until one
   * has no late sample, and otherwise 0.
   */
  long getPersistentExcessNanos() {
    return isPersistent ? lastExcessNanos : 0;
  }

  private boolean isIntervalLate(int interval) {
    int start = interval * SAMPLES_PER_INTERVAL;
    return lateSamples.get(start, start + SAMPLES_PER_INTERVAL).cardinality()
        >= MIN_LATE_SAMPLES_PER_INTERVAL;
  }
}
