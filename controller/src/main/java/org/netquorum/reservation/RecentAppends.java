package org.netquorum.reservation;

import java.util.ArrayDeque;

/** Remembers which log indexes this leader has appended within about one round trip. */
final class RecentAppends {
  /** Exceeds a commit plus the round trip to the farthest controller. */
  private static final long WINDOW_NANOS = 300_000_000L;

  private static final long SAMPLE_PERIOD_NANOS = 10_000_000L;

  private record Sample(long nanos, long index) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  void recordAppend(long index, long nowNanos) {
    if (samples.isEmpty() || nowNanos - samples.getLast().nanos() >= SAMPLE_PERIOD_NANOS) {
      samples.add(new Sample(nowNanos, index));
    }
    while (nowNanos - samples.getFirst().nanos() > WINDOW_NANOS) {
      samples.removeFirst();
    }
  }

  /** Returns whether {@code index} was appended in the window before the last append. */
  boolean isRecent(long index) {
    return index >= samples.getFirst().index();
  }
}
