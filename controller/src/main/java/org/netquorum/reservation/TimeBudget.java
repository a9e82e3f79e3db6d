package org.netquorum.reservation;

import org.netquorum.model.Scheduler;

/** A token bucket that limits some work to a share of the time, and allows a burst after a rest. */
final class TimeBudget {
  private final Scheduler scheduler;
  private final int shareDivisor;
  private final long burstNanos;
  private long creditNanos;
  private long refilledNanos;

  /** In the long run the work gets 1/{@code shareDivisor} of the time. */
  TimeBudget(Scheduler scheduler, int shareDivisor, long burstNanos) {
    this.scheduler = scheduler;
    this.shareDivisor = shareDivisor;
    this.burstNanos = burstNanos;
    creditNanos = burstNanos;
    refilledNanos = scheduler.getNanos();
  }

  /** Returns the time that the work may take now; negative after it has overrun the budget. */
  long getCreditNanos() {
    long nowNanos = scheduler.getNanos();
    creditNanos = Math.min(burstNanos, creditNanos + (nowNanos - refilledNanos) / shareDivisor);
    refilledNanos = nowNanos;
    return creditNanos;
  }

  /** The debt is limited to one burst, since {@code workNanos} may include a process pause. */
  void charge(long workNanos) {
    creditNanos = Math.max(-burstNanos, getCreditNanos() - workNanos);
  }
}
