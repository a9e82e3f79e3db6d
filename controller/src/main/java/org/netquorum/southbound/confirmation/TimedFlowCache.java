package org.netquorum.southbound.confirmation;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.runtime.Scheduler;

/**
 * Assumes that a cache is revalidated after its configured lag. A raised lag also applies to the
 * waiting tasks, and a lowered one only to later tasks.
 */
public final class TimedFlowCache implements FlowCache {
  private record Wait(Runnable task, long startNanos, long lagNanos) {}

  private final Scheduler scheduler;
  private final Supplier<FlowCacheLag> lag;
  private final ArrayDeque<Wait> waits = new ArrayDeque<>(0);

  public TimedFlowCache(Scheduler scheduler, Supplier<FlowCacheLag> lag) {
    this.scheduler = scheduler;
    this.lag = lag;
  }

  @Override
  public void runWhenRevalidated(Runnable task) {
    waits.add(new Wait(task, scheduler.getMonotonicNanos(), lag.get().toNanos()));
    if (waits.size() == 1) {
      runDueTasks();
    }
  }

  private void runDueTasks() {
    long lagNanos = lag.get().toNanos();
    while (!waits.isEmpty()) {
      Wait wait = waits.element();
      long remainingNanos =
          wait.startNanos() + Math.max(wait.lagNanos(), lagNanos) - scheduler.getMonotonicNanos();
      if (remainingNanos > 0) {
        scheduler.schedule(remainingNanos, this::runDueTasks);
        return;
      }
      wait.task().run(); // It stays queued meanwhile, so a nested call starts no second timer.
      waits.remove();
    }
  }
}
