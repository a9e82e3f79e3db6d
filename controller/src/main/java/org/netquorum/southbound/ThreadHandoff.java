package org.netquorum.southbound;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.netquorum.model.Scheduler;

/** Runs tasks of one thread on another, in order, with one wake-up per batch of events. */
final class ThreadHandoff implements Executor {
  private final Scheduler source;
  private final Scheduler target;
  private List<Runnable> batch = new ArrayList<>();

  ThreadHandoff(Scheduler source, Scheduler target) {
    this.source = source;
    this.target = target;
  }

  /** Callable only on the source thread. */
  @Override
  public void execute(Runnable task) {
    if (batch.isEmpty()) {
      source.execute(this::sendBatch);
    }
    batch.add(task);
  }

  private void sendBatch() {
    List<Runnable> tasks = batch;
    batch = new ArrayList<>();
    target.execute(() -> tasks.forEach(Runnable::run));
  }
}
