package org.netquorum.southbound;

import java.util.ArrayDeque;
import org.netquorum.model.EventQueue;
import org.netquorum.runtime.Scheduler;

/** A simulated thread whose tasks wait, in order, while it is paused. */
final class PausableScheduler implements Scheduler {
  private final EventQueue events;
  private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
  private boolean paused;

  PausableScheduler(EventQueue events) {
    this.events = events;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    while (!paused && !backlog.isEmpty()) {
      backlog.remove().run();
    }
  }

  @Override
  public long getNanos() {
    return events.getNanos();
  }

  @Override
  public long getMonotonicNanos() {
    return events.getNanos();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.schedule(
        delayNanos,
        () -> {
          if (paused) {
            backlog.add(task);
          } else {
            task.run();
          }
        });
  }
}
