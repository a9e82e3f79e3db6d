package org.netquorum.runtime;

import java.util.concurrent.Executor;

/** One thread and its clock. Protocol classes use no other source of time or concurrency. */
public interface Scheduler extends Executor {
  /**
   * Returns nondecreasing process-wide time that advances by the larger of the monotonic and the
   * wall clock's progress. Callable from any thread; never comparable between processes.
   */
  long getNanos();

  /**
   * Returns a time that never steps but may stop, so its differences are lower bounds of elapsed
   * time.
   */
  default long getMonotonicNanos() {
    return 0;
  }

  /**
   * Runs {@code task} on this thread after the current batch of events. Callable from any thread.
   */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} on this thread once, after {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);

  /** Runs {@code task} repeatedly, with {@code periodNanos} between runs. */
  default void repeat(long periodNanos, Runnable task) {
    schedule(
        periodNanos,
        () -> {
          task.run();
          repeat(periodNanos, task);
        });
  }
}
