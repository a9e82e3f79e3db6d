package org.netquorum.policy;

/**
 * How long the policy leaves the current leader in its role. Every controller tracks the changes of
 * leader, so the backoff outlives each of them. Immutable.
 *
 * @param leaderId the last known leader, or 0 before the first
 */
record LeaderHoldDown(int leaderId, long startNanos, long minimumNanos) {
  static final long BASE_NANOS = 10_000_000_000L;
  static final LeaderHoldDown NONE = new LeaderHoldDown(0, 0, 0);

  private static final int BACKOFF_FACTOR = 4;
  private static final long MAX_NANOS = 30 * BASE_NANOS;

  /** {@code currentId} is 0 while no leader is known. */
  LeaderHoldDown observeLeader(int currentId, long nowNanos) {
    if (currentId == 0 || currentId == leaderId) {
      return this;
    }
    boolean repeated = leaderId != 0 && nowNanos - startNanos < 2 * MAX_NANOS;
    return new LeaderHoldDown(
        currentId,
        nowNanos,
        repeated ? Math.min(BACKOFF_FACTOR * minimumNanos, MAX_NANOS) : BASE_NANOS);
  }

  boolean hasElapsed(long nowNanos) {
    return nowNanos - startNanos >= minimumNanos;
  }
}
