package org.netquorum.model;

import org.netquorum.runtime.Scheduler;

/** A scheduler whose time advances only when a test says so. */
public final class ManualScheduler implements Scheduler {
  private final EventQueue events = new EventQueue();
  private long clockStepNanos;

  /** Runs the tasks that become due. */
  public void advanceMillis(long millis) {
    events.runFor(millis);
  }

  /** Advances the time without running tasks, as a process pause does. */
  public void skipMillis(long millis) {
    events.skipMillis(millis);
  }

  /** Never returns 0, which protocol classes may use for "no time". */
  @Override
  public long getNanos() {
    return getMonotonicNanos() + clockStepNanos;
  }

  @Override
  public long getMonotonicNanos() {
    return events.getNanos() + 1;
  }

  /** Steps the wall clock forward, which affects no timer. */
  public void stepClock(long stepNanos) {
    clockStepNanos += stepNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.schedule(delayNanos, task);
  }
}
