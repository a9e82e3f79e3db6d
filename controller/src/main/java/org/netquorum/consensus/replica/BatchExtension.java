package org.netquorum.consensus.replica;

import org.netquorum.consensus.Timing;

/**
 * The time by which a busy log lengthens the interval between its batches. A batch costs every
 * controller messages, wake-ups and an fsync whatever its size (journal/peak-batching.md).
 */
public final class BatchExtension {
  private static final long MAX_INTERVAL_NANOS = 12 * Timing.MILLISECOND;

  /** The rate that gets {@link #MAX_INTERVAL_NANOS}; about 12,000 writes per second. */
  private static final long BUSY_BYTES_PER_SECOND = 1_800_000;

  /** The time constant of the average rate. */
  private static final long AVERAGING_NANOS = 4 * Timing.TICK_NANOS;

  private long lastUpdateNanos;
  private long lastDeliveredBytes;
  private double bytesPerSecond;
  private volatile long extensionNanos;

  BatchExtension(long nowNanos) {
    lastUpdateNanos = nowNanos;
  }

  /** Callable from any thread. */
  public long getNanos() {
    return extensionNanos;
  }

  /**
   * The extension of each stage that feeds the log: proposals, and blocks. Callable from any
   * thread.
   */
  public long getInputNanos() {
    return extensionNanos / 2;
  }

  /**
   * The extended interval is proportional to the rate of {@code deliveredBytes}, a total. It is at
   * most half of {@code majorityRoundTripNanos}, so a cluster in one region has no extension.
   */
  void updateRate(
      long nowNanos, long deliveredBytes, long baseIntervalNanos, long majorityRoundTripNanos) {
    long elapsedNanos = nowNanos - lastUpdateNanos;
    bytesPerSecond =
        (bytesPerSecond * AVERAGING_NANOS + 1e9 * (deliveredBytes - lastDeliveredBytes))
            / (AVERAGING_NANOS + elapsedNanos);
    lastUpdateNanos = nowNanos;
    lastDeliveredBytes = deliveredBytes;
    double load = Math.min(1, bytesPerSecond / BUSY_BYTES_PER_SECOND);
    long intervalNanos = Math.min((long) (load * MAX_INTERVAL_NANOS), majorityRoundTripNanos / 2);
    extensionNanos = Math.max(0, intervalNanos - baseIntervalNanos);
  }
}
