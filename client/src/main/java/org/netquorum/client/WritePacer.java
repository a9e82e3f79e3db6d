package org.netquorum.client;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the batches of writes on one stream by a small fraction of their latency. A batch costs
 * both ends several wake-ups whatever its size (journal/peak-batching.md).
 */
final class WritePacer {
  private static final int LATENCY_DIVISOR = 32;

  /** Bounds the interval to 8 ms, and the weight of a write that waits for a faulty switch. */
  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(256);

  /** The reciprocal of the weight of a sample in the average. */
  private static final int SAMPLE_DIVISOR = 16;

  private long averageLatencyNanos;
  private long lastBatchNanos;

  WritePacer(long nowNanos) {
    lastBatchNanos = nowNanos;
  }

  void recordBatch(long nowNanos) {
    lastBatchNanos = nowNanos;
  }

  void recordLatency(long latencyNanos) {
    averageLatencyNanos +=
        (Math.min(latencyNanos, MAX_SAMPLE_NANOS) - averageLatencyNanos) / SAMPLE_DIVISOR;
  }

  /** Returns how long a write must wait for the next batch; 0 if it may be sent now. */
  long computeDelayNanos(long nowNanos) {
    return Math.max(0, lastBatchNanos + averageLatencyNanos / LATENCY_DIVISOR - nowNanos);
  }
}
