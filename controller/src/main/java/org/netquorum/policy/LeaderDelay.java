package org.netquorum.policy;

import java.util.Set;

/**
 * Recognizes a delay that moves with the leadership. Degrading each leader in turn would only add
 * elections to the overload that causes it (journal/paced-owner-changes.md).
 */
final class LeaderDelay {
  /** A delay of the role is tolerated for this long after the last degraded leader. */
  private static final long TOLERANCE_NANOS = 60_000_000_000L;

  /** A leader is an outlier with more than this multiple of its predecessor's excess delay. */
  private static final int OUTLIER_FACTOR = 4;

  private int degradedId;
  private long degradedExcessMillis;
  private long toleranceEndNanos = Long.MIN_VALUE;
  private int toleratedId;

  /** Records that the neighbors find the leader slow; {@code slowIds} includes it. */
  void addSample(int leaderId, int excessMillis, Set<Integer> slowIds, long nowNanos) {
    boolean isRecent = nowNanos < toleranceEndNanos;
    if (isRecent
        && !slowIds.contains(degradedId)
        && excessMillis <= OUTLIER_FACTOR * degradedExcessMillis) {
      toleratedId = leaderId;
    } else {
      degradedExcessMillis = Math.max(isRecent ? degradedExcessMillis : 0, excessMillis);
      degradedId = leaderId;
      toleranceEndNanos = nowNanos + TOLERANCE_NANOS;
      toleratedId = 0;
    }
  }

  /** Returns whether a predecessor was about as slow as the leader, and is no longer. */
  boolean isCausedByRole(int leaderId, long nowNanos) {
    return leaderId == toleratedId && nowNanos < toleranceEndNanos;
  }
}
