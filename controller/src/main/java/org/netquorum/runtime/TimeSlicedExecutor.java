package org.netquorum.runtime;

import java.util.ArrayDeque;

/**
 * Runs the tasks of one thread in short time slices, between which the thread reads its sockets and
 * runs its timers. A burst of tasks therefore waits here, and delays nothing else. Foreground and
 * background tasks take turns, each in their order.
 *
 * <p>A slice lasts half as long as the thread's other work before it, within limits. A saturated
 * thread needs long for each pass over its sockets, and fixed slices would starve the tasks.
 */
public final class TimeSlicedExecutor {
  private static final long MIN_SLICE_NANOS = 1_000_000;
  private static final long MAX_SLICE_NANOS = 100_000_000;

  private final Scheduler scheduler;
  private final ArrayDeque<Runnable> foregroundTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();
  private boolean isSliceScheduled;
  private boolean isTurnOfForeground;
  private long scheduledNanos;

  public TimeSlicedExecutor(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Callable only on the thread of the scheduler. {@code task} never runs within this call. */
  public void execute(Runnable task, boolean isForeground) {
    (isForeground ? foregroundTasks : backgroundTasks).add(task);
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      scheduledNanos = scheduler.getNanos();
      scheduler.execute(this::runSlice);
    }
  }

  private void runSlice() {
    long startNanos = scheduler.getNanos();
    long sliceNanos =
        Math.clamp((startNanos - scheduledNanos) / 2, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
    while (!foregroundTasks.isEmpty() || !backgroundTasks.isEmpty()) {
      if (scheduler.getNanos() - startNanos >= sliceNanos) {
        scheduledNanos = scheduler.getNanos();
        // A timer, unlike execute, lets the event loop poll its sockets first.
        scheduler.schedule(1, this::runSlice);
        return;
      }
      isTurnOfForeground =
          backgroundTasks.isEmpty() || (!isTurnOfForeground && !foregroundTasks.isEmpty());
      (isTurnOfForeground ? foregroundTasks : backgroundTasks).remove().run();
    }
    isSliceScheduled = false;
  }
}
