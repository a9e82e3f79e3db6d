package org.netquorum.policy;

import java.util.function.Predicate;
import java.util.function.Supplier;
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
  private static final long TRANSITION_NANOS = 500_000_000;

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

  /**
   * Lets {@code target} inherit the confirmation time of a pending value that is {@code similar}.
   */
  Choice<T> replacePending(Predicate<T> similar, T target) {
    return pending != null && similar.test(pending)
        ? new Choice<>(value, reason, target, pendingSinceNanos, changedNanos, penalty)
        : this;
  }

  /** The steps of one transition, such as the failures of one region, add one penalty. */
  Choice<T> changeNow(T target, Supplier<String> newReason, long nowNanos) {
    if (target.equals(value)) {
      return cancelPending();
    }
    double newPenalty = getPenalty(nowNanos) + (nowNanos - changedNanos < TRANSITION_NANOS ? 0 : 1);
    return new Choice<>(target, newReason.get(), null, nowNanos, nowNanos, newPenalty);
  }

  /** Changes to {@code target} once it has been proposed for {@code delayNanos} without a break. */
  Choice<T> proposeChange(T target, Supplier<String> newReason, long nowNanos, long delayNanos) {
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
