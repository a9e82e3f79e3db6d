package org.netquorum.consensus.replication;

import org.netquorum.consensus.Timing;

/**
 * A bound on bytes in flight that follows the measured throughput: a base size, plus the bytes that
 * were delivered in about the last {@link #DRAIN_NANOS}. A full window therefore drains in little
 * more than that time on a link of any speed, and doubles each round trip until the link is busy.
 */
public final class ThroughputWindow {
  private static final long DRAIN_NANOS = 300 * Timing.MILLISECOND;

  private final long baseBytes;

  /** The delivered bytes, weighted by an exponential decay of their age at {@link #updateNanos}. */
  private double recentBytes;

  private long updateNanos;

  public ThroughputWindow(long baseBytes, long nowNanos) {
    this.baseBytes = baseBytes;
    updateNanos = nowNanos;
  }

  /** {@code roundTripNanos} is the delay of an idle link, which is no time in a queue. */
  public long computeSizeBytes(long nowNanos, long roundTripNanos) {
    recentBytes *=
        StrictMath.exp((double) (updateNanos - nowNanos) / (DRAIN_NANOS + roundTripNanos));
    updateNanos = nowNanos;
    return baseBytes + (long) recentBytes;
  }

  public void addDeliveredBytes(long byteCount) {
    recentBytes += byteCount;
  }
}
