package org.netquorum.consensus.election;

import org.netquorum.consensus.Timing;

/**
 * Bounds the time for which the bytes of an incomplete message protect a leader from an election. A
 * follower cannot tell whether another leader would be faster, so the timeout grows after each term
 * in which it expired. A message therefore completes even if every link is slow.
 */
public final class SlowLeaderTimeout {
  /** With the election, it fits in the 5 s of a write. */
  private static final long BASE_TIMEOUT_NANOS = 2000 * Timing.MILLISECOND;

  private static final int BACKOFF_FACTOR = 4;

  /** The backoff ends after this time without a delay of {@link #BASE_TIMEOUT_NANOS}. */
  private static final long RESET_NANOS = 60_000 * Timing.MILLISECOND;

  private long timeoutNanos = BASE_TIMEOUT_NANOS;
  private long lastDelayedNanos;

  /** The term in which {@link #timeoutNanos} expired, or 0. */
  private long expiredTerm;

  /**
   * Records that the leader of {@code term} has completed no append for {@code delayNanos}, and
   * returns whether the timeout has expired.
   */
  public boolean recordDelay(long term, long delayNanos, long nowNanos) {
    if (delayNanos < BASE_TIMEOUT_NANOS) {
      return false;
    }
    if (nowNanos - lastDelayedNanos >= RESET_NANOS) {
      timeoutNanos = BASE_TIMEOUT_NANOS;
      expiredTerm = 0;
    } else if (expiredTerm != 0 && expiredTerm != term) {
      timeoutNanos *= BACKOFF_FACTOR;
      expiredTerm = 0;
    }
    lastDelayedNanos = nowNanos;
    if (delayNanos < timeoutNanos) {
      return false;
    }
    expiredTerm = term;
    return true;
  }
}
