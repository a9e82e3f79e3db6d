package org.netquorum.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs timed and periodic tasks on one thread, and rethrows their failures at the end. */
final class EventScheduler implements AutoCloseable {
  /** A task that may fail with an I/O error. */
  interface Task {
    void run() throws IOException;
  }

  private final ScheduledExecutorService executor;
  private final List<Future<?>> timedTasks = new ArrayList<>();
  private final List<Future<?>> periodicTasks = new ArrayList<>();

  EventScheduler(String threadName) {
    executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(threadName).daemon().factory());
  }

  void scheduleAt(long timeMicros, Task task) {
    timedTasks.add(
        executor.schedule(
            () -> {
              task.run();
              return null;
            },
            timeMicros - MicrosClock.getMicros(),
            TimeUnit.MICROSECONDS));
  }

  void scheduleEvery(long periodMillis, Runnable task) {
    periodicTasks.add(
        executor.scheduleWithFixedDelay(task, 0, periodMillis, TimeUnit.MILLISECONDS));
  }

  /** Waits for the timed tasks, then stops the periodic ones. */
  void finish() throws IOException, InterruptedException {
    try {
      for (Future<?> task : timedTasks) {
        task.get();
      }
      executor.close();
      for (Future<?> task : periodicTasks) {
        if (!task.isCancelled()) {
          task.get();
        }
      }
    } catch (ExecutionException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
