package org.netquorum.runtime;

import java.util.List;
import java.util.concurrent.Executor;

/** An item of a {@link WorkScheduler} that carries its own code. */
public interface Job {
  /** Runs on the scheduler's executor. */
  void run();

  /** Runs after {@link #run}, on the thread that uses the result. */
  default void onCompleted() {}

  /** Runs instead of the other methods; a job of a sheddable class must override it. */
  default void onShed() {
    throw new IllegalStateException("a job without onShed was submitted in a sheddable class");
  }

  /** Returns a handler that passes each finished batch to {@code resultThread} as one task. */
  static WorkScheduler.Handler<Job> createHandler(Executor resultThread) {
    return new WorkScheduler.Handler<>() {
      @Override
      public void processBatch(List<Job> batch) {
        batch.forEach(Job::run);
        resultThread.execute(() -> batch.forEach(Job::onCompleted));
      }

      @Override
      public void onShed(Job job) {
        job.onShed();
      }
    };
  }
}
