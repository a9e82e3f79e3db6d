package org.netquorum.consensus.core;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.netquorum.consensus.Timing;
import org.netquorum.runtime.Scheduler;

/**
 * Runs tasks from any thread on one thread, in order. All waiting tasks share one wake-up, and a
 * long backlog is run in time slices. The senders bound the number of waiting tasks.
 */
final class Mailbox implements Executor {
  static final long SLICE_NANOS = 5 * Timing.MILLISECOND;
  private static final long PAUSE_NANOS = SLICE_NANOS / 50;

  private final Scheduler thread;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();

  Mailbox(Scheduler thread) {
    this.thread = thread;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleRun();
  }

  private void scheduleRun() {
    if (scheduled.compareAndSet(false, true)) {
      thread.execute(this::runTasks);
    }
  }

  private void runTasks() {
    long deadlineNanos = thread.getNanos() + SLICE_NANOS;
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
      if (thread.getNanos() > deadlineNanos) {
        // A timer, unlike an immediate task, lets the thread read its sockets first.
        thread.schedule(PAUSE_NANOS, this::runTasks);
        return;
      }
    }
    scheduled.set(false);
    if (!tasks.isEmpty()) {
      scheduleRun();
    }
  }
}
