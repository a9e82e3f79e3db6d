package org.netquorum.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Runs tasks of one thread on another, in order, with one wake-up per batch of events. */
public final class ThreadHandoff implements Executor {
  private final Executor source;
  private final Executor target;
  private List<Runnable> batch = new ArrayList<>();

  public ThreadHandoff(Executor source, Executor target) {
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
