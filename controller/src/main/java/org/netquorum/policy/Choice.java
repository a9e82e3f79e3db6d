package org.netquorum.policy;

import org.jspecify.annotations.Nullable;

/**
 * One output of the policy, with its hysteresis. Immutable.
 *
 * @param pending a better value that has not been better for long enough yet
 * @param penalty the number of recent changes, decayed up to {@code changedNanos}
 */
record Choice<T>(
    T value,
    String reason,
    @Nullable T pending,
    long pendingSinceNanos,
    long changedNanos,
    double penalty) {
  private static final double PENALTY_HALF_LIFE_NANOS = 30e9;
  private static final double TOLERATED_PENALTY = 3.5;

  static <T> Choice<T> create(T value, String reason, long nowNanos) {
    return new Choice<>(value, reason, null, nowNanos, nowNanos, 0);
  }

  /** Replaces the value with the one in force, which an operator or another leader may have set. */
  Choice<T> observeValue(T actual) {
    return actual.equals(value)
        ? this
        : new Choice<>(actual, reason, null, pendingSinceNanos, changedNanos, penalty);
  }

  Choice<T> cancelPending() {
    return new Choice<>(value, reason, null, pendingSinceNanos, changedNanos, penalty);
  }

  Choice<T> changeNow(T target, String newReason, long nowNanos) {
    return target.equals(value)
        ? cancelPending()
        : new Choice<>(target, newReason, null, nowNanos, nowNanos, getPenalty(nowNanos) + 1);
  }

  /** Changes to {@code target} once it has been proposed for {@code delayNanos} without a break. */
  Choice<T> proposeChange(T target, String newReason, long nowNanos, long delayNanos) {
    if (target.equals(value)) {
      return cancelPending();
    }
    if (!target.equals(pending)) {
      return new Choice<>(value, reason, target, nowNanos, changedNanos, penalty);
    }
    return nowNanos - pendingSinceNanos >= delayNanos
        ? changeNow(target, newReason, nowNanos)
        : this;
  }

  /** Returns {@code delayNanos}, multiplied by 8 for each recent change past the tolerated ones. */
  long getDampedDelayNanos(long delayNanos) {
    double excess = Math.max(0, getPenalty(pendingSinceNanos) - TOLERATED_PENALTY);
    return (long) (delayNanos * Math.min(40, Math.pow(8, excess)));
  }

  private double getPenalty(long nowNanos) {
    return penalty * Math.pow(0.5, Math.max(0, nowNanos - changedNanos) / PENALTY_HALF_LIFE_NANOS);
  }
}
