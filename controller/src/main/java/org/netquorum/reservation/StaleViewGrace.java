package org.netquorum.reservation;

/**
 * Bounds the time for which restorations wait for a stale view. A reservation that is marked down
 * loses its bookings to new requests, so a short pause of an owner must not cause that.
 */
final class StaleViewGrace {
  private static final long GRACE_NANOS = AttemptPlanner.STALE_VIEW_TIMEOUT_NANOS;

  private long firstStaleNanos;
  private long lastStaleNanos;

  StaleViewGrace(long nowNanos) {
    lastStaleNanos = nowNanos - GRACE_NANOS;
  }

  /** Records a search that failed on stale links, and returns whether its reservation may wait. */
  boolean recordStaleSearch(long nowNanos) {
    if (nowNanos - lastStaleNanos >= GRACE_NANOS) {
      firstStaleNanos = nowNanos;
    }
    lastStaleNanos = nowNanos;
    return nowNanos - firstStaleNanos < GRACE_NANOS;
  }
}
