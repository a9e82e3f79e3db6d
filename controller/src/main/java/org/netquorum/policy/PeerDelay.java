package org.netquorum.policy;

import java.util.ArrayDeque;

/** The recent round trips to one peer, as their excess over the shortest one. */
final class PeerDelay {
  static final long WINDOW_NANOS = 1_000_000_000;

  /** A longer route counts as normal after one to two such intervals. */
  private static final long BASELINE_INTERVAL_NANOS = 600_000_000_000L;

  /** A pause of either process lengthens fewer round trips than this. */
  private static final int MIN_SAMPLE_COUNT = 3;

  /**
   * With the confirmation of a slow peer, this exceeds the pauses that the peer survives as alive.
   */
  private static final long SILENCE_NANOS = 400_000_000;

  private static final long NO_REQUEST = Long.MAX_VALUE;

  private record Sample(long receivedNanos, long roundTripNanos) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long currentMinimumNanos = Long.MAX_VALUE;
  private long previousMinimumNanos = Long.MAX_VALUE;
  private long intervalEndNanos = Long.MIN_VALUE;

  /** The time of the first request since the last sample. */
  private long requestNanos = NO_REQUEST;

  void recordRequest(long nowNanos) {
    requestNanos = Math.min(requestNanos, nowNanos);
  }

  void cancelRequests() {
    requestNanos = NO_REQUEST;
  }

  void addSample(long roundTripNanos, long nowNanos) {
    cancelRequests();
    if (nowNanos >= intervalEndNanos) {
      intervalEndNanos = nowNanos + BASELINE_INTERVAL_NANOS;
      previousMinimumNanos = currentMinimumNanos;
      currentMinimumNanos = Long.MAX_VALUE;
    }
    currentMinimumNanos = Math.min(currentMinimumNanos, roundTripNanos);
    samples.add(new Sample(nowNanos, roundTripNanos));
    while (samples.size() > MIN_SAMPLE_COUNT
        && nowNanos - samples.element().receivedNanos() > WINDOW_NANOS) {
      samples.remove();
    }
  }

  /** Returns the time of a silence, the median excess, or -1 without enough recent samples. */
  long computeExcessNanos(long nowNanos) {
    if (requestNanos < nowNanos - SILENCE_NANOS) {
      return nowNanos - requestNanos;
    }
    if (samples.size() < MIN_SAMPLE_COUNT
        || nowNanos - samples.getLast().receivedNanos() > WINDOW_NANOS) {
      return -1;
    }
    long[] sorted = samples.stream().mapToLong(Sample::roundTripNanos).sorted().toArray();
    return sorted[(sorted.length - 1) / 2] - Math.min(currentMinimumNanos, previousMinimumNanos);
  }
}
