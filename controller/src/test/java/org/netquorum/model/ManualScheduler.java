package org.netquorum.model;

import java.util.ArrayDeque;
import java.util.TreeMap;

/** A scheduler whose time advances only when a test says so. */
public final class ManualScheduler implements Scheduler {
  private final TreeMap<Long, ArrayDeque<Runnable>> tasksByDueNanos = new TreeMap<>();
  private long nowNanos = 1;

  /** Runs the tasks that become due. */
  public void advanceMillis(long millis) {
    long endNanos = nowNanos + millis * 1_000_000;
    while (!tasksByDueNanos.isEmpty() && tasksByDueNanos.firstKey() <= endNanos) {
      var due = tasksByDueNanos.pollFirstEntry();
      nowNanos = Math.max(nowNanos, due.getKey());
      due.getValue().forEach(Runnable::run);
    }
    nowNanos = endNanos;
  }

  /** Advances the time without running tasks, as a process pause does. */
  public void skipMillis(long millis) {
    nowNanos += millis * 1_000_000;
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasksByDueNanos.computeIfAbsent(nowNanos + delayNanos, _ -> new ArrayDeque<>()).add(task);
  }
}
