package org.netquorum.view.publisher;

/**
 * The flap damping of one port. Each failure adds 1 to a penalty that decays exponentially. Two
 * failures never exceed the suppression threshold; failures less than one half-life apart do.
 */
final class FlapPenalty {
  private static final double HALF_LIFE_NANOS = 4e9;
  private static final double SUPPRESS_THRESHOLD = 2;
  private static final double REUSE_THRESHOLD = 1;

  /** Limits damping to two half-lives after the last failure. */
  private static final double MAX_PENALTY = 4;

  private static final double NEGLIGIBLE_PENALTY = 0.05;

  private double penalty;
  private long updatedNanos;
  private boolean damped;

  FlapPenalty(long nowNanos) {
    updatedNanos = nowNanos;
  }

  void recordFailure(long nowNanos) {
    applyDecay(nowNanos);
    penalty = Math.min(MAX_PENALTY, penalty + 1);
    damped |= penalty > SUPPRESS_THRESHOLD;
  }

  void applyDecay(long nowNanos) {
    penalty *= Math.pow(0.5, (nowNanos - updatedNanos) / HALF_LIFE_NANOS);
    updatedNanos = nowNanos;
    damped &= penalty >= REUSE_THRESHOLD;
  }

  boolean isDamped() {
    return damped;
  }

  boolean isNegligible() {
    return penalty < NEGLIGIBLE_PENALTY;
  }
}
