package org.netquorum.consensus.replica;

import org.netquorum.consensus.Timing;

/**
 * The time by which a busy or late log lengthens the interval between its batches. A batch costs
 * every controller messages, wake-ups and an fsync whatever its size (journal/peak-batching.md).
 */
public final class BatchExtension {
  private static final long MAX_INTERVAL_NANOS = 12 * Timing.MILLISECOND;

  /** The rate that gets {@link #MAX_INTERVAL_NANOS}; about 12,000 writes per second. */
  private static final long BUSY_BYTES_PER_SECOND = 1_800_000;

  /** The time constant of the average rate. */
  private static final long AVERAGING_NANOS = 4 * Timing.TICK_NANOS;

  /** Entries that queue anyway wait for their batch up to this fraction of that delay. */
  private static final int QUEUE_DELAY_DIVISOR = 8;

  private static final long MAX_LATE_EXTENSION_NANOS = 24 * Timing.MILLISECOND;

  private long sampledIndex;
  private long sampleStartNanos;
  private long lastQueueDelayNanos;
  private long lateExtensionNanos;
  private long lastUpdateNanos;
  private long lastDeliveredBytes;
  private double bytesPerSecond;
  private volatile long extensionNanos;

  BatchExtension(long nowNanos) {
    lastUpdateNanos = nowNanos;
    sampleStartNanos = nowNanos;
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
   * Times one entry after the other from its append until it is applied. Only two late entries in
   * sequence count, since a single one may have waited for an election. Precedes {@link
   * #updateRate} on each tick.
   */
  void updateQueueDelay(
      long nowNanos, long lastIndex, long appliedIndex, long majorityRoundTripNanos) {
    if (appliedIndex < Math.min(sampledIndex, lastIndex)) {
      return;
    }
    long delayNanos = nowNanos - sampleStartNanos - majorityRoundTripNanos - Timing.TICK_NANOS;
    lateExtensionNanos =
        Math.clamp(
            Math.min(delayNanos, lastQueueDelayNanos) / QUEUE_DELAY_DIVISOR,
            0,
            MAX_LATE_EXTENSION_NANOS);
    lastQueueDelayNanos = delayNanos;
    sampledIndex = lastIndex;
    sampleStartNanos = nowNanos;
  }

  /**
   * The extended interval is proportional to the rate of {@code deliveredBytes}, a total. It is at
   * most half of {@code majorityRoundTripNanos}, so a cluster in one region has no extension unless
   * its entries are late.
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
    extensionNanos = Math.max(lateExtensionNanos, intervalNanos - baseIntervalNanos);
  }
}
