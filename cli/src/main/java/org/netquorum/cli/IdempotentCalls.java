package org.netquorum.cli;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;

/**
 * Repeats the operator's writes for which a second attempt is harmless. The client repeats none.
 */
final class IdempotentCalls {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private IdempotentCalls() {}

  /**
   * Repeats {@code call} after an unknown outcome, until {@code deadlineNanos}. A leader change
   * interrupts the call in progress, and the new leader answers {@code OVERLOADED} until it can
   * verify tokens.
   */
  static <R> R repeatCall(long deadlineNanos, Supplier<R> call) {
    boolean isOutcomeUnknown = false;
    while (true) {
      try {
        return call.get();
      } catch (NetquorumException failure) {
        boolean isTransient =
            failure.getReason() == Reason.OUTCOME_UNKNOWN
                || failure.getReason() == Reason.OVERLOADED;
        if (isTransient && System.nanoTime() - deadlineNanos < 0) {
          isOutcomeUnknown |= failure.getReason() == Reason.OUTCOME_UNKNOWN;
          LockSupport.parkNanos(RETRY_DELAY.toNanos());
        } else if (failure.getReason() != Reason.OUTCOME_UNKNOWN && isOutcomeUnknown) {
          throw new NetquorumException(
              Reason.OUTCOME_UNKNOWN,
              "an earlier attempt may have taken effect; the last one failed with %s: %s"
                  .formatted(failure.getReason(), failure.getMessage()));
        } else {
          throw failure;
        }
      }
    }
  }
}
