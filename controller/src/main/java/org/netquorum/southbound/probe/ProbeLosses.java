package org.netquorum.southbound.probe;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether one switch loses probes for another reason than their size, as under a limit on its
 * packet-ins. A measurement that misses a size then proves nothing, and is repeated in turn.
 */
final class ProbeLosses {
  /** Exceeds the duration of a measurement. */
  private static final long EVIDENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A measurement causes about five packet-ins, and Open vSwitch passes at least 100 a second. */
  private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private long evidenceEndNanos = Long.MIN_VALUE;
  private long lastTurnNanos = Long.MIN_VALUE;

  /** Records that a probe of a size that fits its link has returned only after a repetition. */
  void recordLoss(long nowNanos) {
    evidenceEndNanos = nowNanos + EVIDENCE_NANOS;
  }

  boolean hasRecentLoss(long nowNanos) {
    return nowNanos < evidenceEndNanos;
  }

  /** Returns the delay of one more repeated measurement. */
  int allocateDelayMillis(long nowNanos) {
    lastTurnNanos = Math.max(lastTurnNanos, nowNanos) + TURN_NANOS;
    return (int) TimeUnit.NANOSECONDS.toMillis(lastTurnNanos - nowNanos);
  }
}
