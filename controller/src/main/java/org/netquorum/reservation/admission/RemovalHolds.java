package org.netquorum.reservation.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.model.Demand;
import org.netquorum.runtime.Scheduler;

/**
 * The switches whose removal was superseded by a write of one of their reservations. Further such
 * writes are deferred for a while, or the removal of a busy switch would never pass its fence. The
 * timeout affects only progress.
 */
final class RemovalHolds {
  /** Exceeds a commit, a read and the round trip to the farthest client. */
  private static final long HOLD_NANOS = 1_000_000_000L;

  private static final int MAX_DEFERRED_COUNT = 1 << 16;

  private final Scheduler scheduler;
  private final Map<Integer, List<Runnable>> tasksBySwitch = new HashMap<>();
  private int deferredCount;

  RemovalHolds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void holdSwitch(int switchIndex) {
    List<Runnable> tasks = new ArrayList<>();
    if (tasksBySwitch.putIfAbsent(switchIndex, tasks) == null) {
      scheduler.schedule(
          HOLD_NANOS,
          () -> {
            tasksBySwitch.remove(switchIndex);
            deferredCount -= tasks.size();
            tasks.forEach(Runnable::run);
          });
    }
  }

  boolean isEmpty() {
    return tasksBySwitch.isEmpty();
  }

  /** Runs {@code task} after the hold on an end of {@code demand}, or returns false. */
  boolean tryDefer(Demand demand, Runnable task) {
    List<Runnable> tasks =
        tasksBySwitch.get(
            tasksBySwitch.containsKey(demand.source()) ? demand.source() : demand.destination());
    if (tasks == null || deferredCount >= MAX_DEFERRED_COUNT) {
      return false;
    }
    deferredCount++;
    return tasks.add(task);
  }
}
