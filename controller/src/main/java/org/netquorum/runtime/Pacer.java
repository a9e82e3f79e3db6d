package org.netquorum.runtime;

import java.util.function.LongSupplier;

/** Coalesces requests to run an action: at once when idle, otherwise once per interval. */
public final class Pacer {
  private final Scheduler scheduler;
  private final LongSupplier intervalNanos;
  private final Runnable action;
  private long nextRunNanos;
  private boolean scheduled;
  private boolean closed;

  public Pacer(Scheduler scheduler, LongSupplier intervalNanos, Runnable action) {
    this.scheduler = scheduler;
    this.intervalNanos = intervalNanos;
    this.action = action;
    nextRunNanos = scheduler.getNanos();
  }

  /** Schedules the action, unless it is scheduled; it never runs inside this call. */
  public void requestRun() {
    if (scheduled) {
      return;
    }
    scheduled = true;
    long delayNanos = nextRunNanos - scheduler.getNanos();
    if (delayNanos > 0) {
      scheduler.schedule(delayNanos, this::runAction);
    } else {
      scheduler.execute(this::runAction);
    }
  }

  public void close() {
    closed = true;
  }

  private void runAction() {
    if (!closed) {
      scheduled = false;
      nextRunNanos = scheduler.getNanos() + intervalNanos.getAsLong();
      action.run();
    }
  }
}
