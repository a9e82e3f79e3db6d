package org.netquorum.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A thread that runs blocking tasks in order, and none after the first failure. */
final class IoThread {
  private static final long IDLE_TIMEOUT_MILLIS = 250;

  /** A task that may block and fail. */
  interface Task {
    void run() throws IOException;
  }

  private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
  private final Consumer<Throwable> failureHandler;
  private final Thread thread;
  private Task batchEndTask = () -> {};
  private Task idleTask = () -> {};
  private boolean stopped;

  IoThread(String name, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    thread = Thread.ofPlatform().name(name).daemon().start(this::runTasks);
  }

  void submit(Task task) {
    tasks.add(task);
  }

  /**
   * Runs {@code onBatchEnd} after each batch of queued tasks, and {@code onIdle} once none follows.
   */
  void setHooks(Task onBatchEnd, Task onIdle) {
    submit(() -> {
      batchEndTask = onBatchEnd;
      idleTask = onIdle;
    });
  }

  /** Runs the submitted tasks and both hooks, then waits for the thread to end. */
  void stop() throws InterruptedException {
    submit(() -> stopped = true);
    thread.join();
  }

  private void runTasks() {
    List<Task> batch = new ArrayList<>();
    try {
      while (!stopped) {
        Task first = tasks.poll(IDLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        if (first == null) {
          idleTask.run();
          first = tasks.take();
        }
        batch.add(first);
        tasks.drainTo(batch);
        for (Task task : batch) {
          task.run();
        }
        batch.clear();
        batchEndTask.run();
      }
      idleTask.run();
    } catch (Throwable failure) {
      failureHandler.accept(failure);
    }
  }
}
