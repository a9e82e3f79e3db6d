package org.netquorum.southbound.probe;

import java.util.Arrays;

/**
 * Measures, per switch, the current series of owner changes, in which no owner has had the time to
 * send its first probe. Every controller applies all changes, so a new owner knows that duration.
 */
final class OwnerChangeSeries {
  private final long maxGapNanos;

  /** State thread only; 0 for a switch without a change. */
  private long[] seriesEndsNanos = new long[0];

  /** The switch thread learns of a change only after it is recorded here. */
  private volatile int[] durationsMillis = new int[0];

  /** An owner that keeps a switch for {@code maxGapNanos} ends its series. */
  OwnerChangeSeries(long maxGapNanos) {
    this.maxGapNanos = maxGapNanos;
  }

  /** State thread only. */
  void recordChange(int switchIndex, long nowNanos) {
    if (switchIndex >= seriesEndsNanos.length) {
      seriesEndsNanos = Arrays.copyOf(seriesEndsNanos, 2 * (switchIndex + 1));
      durationsMillis = Arrays.copyOf(durationsMillis, seriesEndsNanos.length);
    }
    int[] durations = durationsMillis;
    long endNanos = seriesEndsNanos[switchIndex];
    long gapMillis = (nowNanos - endNanos + maxGapNanos) / 1_000_000;
    durations[switchIndex] =
        endNanos != 0 && nowNanos < endNanos
            ? Math.clamp(durations[switchIndex] + gapMillis, 0, Integer.MAX_VALUE)
            : 0;
    seriesEndsNanos[switchIndex] = nowNanos + maxGapNanos;
  }

  /** Returns the time from the first to the last change of the series. Any thread. */
  int getDurationMillis(int switchIndex) {
    int[] durations = durationsMillis;
    return switchIndex < durations.length ? durations[switchIndex] : 0;
  }
}
