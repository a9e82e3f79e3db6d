package org.netquorum.reservation.admission;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.reservation.wire.Route;
import org.netquorum.runtime.Scheduler;

/**
 * Defers the writes that have invalidated an attempt of a removal, so that a busy switch or link
 * can be removed. Those are the writes of a switch's reservations, which supersede its removal, and
 * new paths on a link, which its detour plan lacks. The timeout affects only progress.
 */
final class RemovalHolds {
  /** Exceeds a commit, a read and the round trip to the farthest client. */
  private static final long HOLD_NANOS = 1_000_000_000L;

  private static final int MAX_DEFERRED_COUNT = 1 << 16;

  /** The key of the hold on {@link #heldLinks}. All other keys are switch indexes. */
  private static final int LINKS_KEY = -1;

  private final Scheduler scheduler;
  private final Map<Integer, List<Runnable>> tasksByKey = new HashMap<>();
  private BitSet heldLinks = new BitSet();
  private int deferredCount;

  RemovalHolds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void holdSwitch(int switchIndex) {
    startHold(switchIndex);
  }

  /** Replaces the held links with {@code directedLinks}. */
  void holdLinks(BitSet directedLinks) {
    heldLinks = directedLinks;
    startHold(LINKS_KEY);
  }

  /** Ends the hold on links, after the current task. */
  void releaseLinks() {
    List<Runnable> tasks = tasksByKey.get(LINKS_KEY);
    if (tasks != null) {
      scheduler.execute(() -> endHold(LINKS_KEY, tasks));
    }
  }

  private void startHold(int key) {
    List<Runnable> tasks = new ArrayList<>();
    if (tasksByKey.putIfAbsent(key, tasks) == null) {
      scheduler.schedule(HOLD_NANOS, () -> endHold(key, tasks));
    }
  }

  @SuppressWarnings("ReferenceEquality") // The list identifies its hold.
  private void endHold(int key, List<Runnable> tasks) {
    if (tasksByKey.get(key) == tasks) {
      tasksByKey.remove(key);
      deferredCount -= tasks.size();
      tasks.forEach(Runnable::run);
    }
  }

  boolean isEmpty() {
    return tasksByKey.isEmpty();
  }

  /**
   * Runs {@code task} after the hold on an end of {@code demand} or on a link of {@code
   * candidates}, or returns false.
   */
  boolean tryDefer(Demand demand, List<Route> candidates, Runnable task) {
    List<Runnable> tasks = findTasks(demand, candidates);
    if (tasks == null || deferredCount >= MAX_DEFERRED_COUNT) {
      return false;
    }
    deferredCount++;
    return tasks.add(task);
  }

  private @Nullable List<Runnable> findTasks(Demand demand, List<Route> candidates) {
    List<Runnable> tasks =
        tasksByKey.getOrDefault(demand.source(), tasksByKey.get(demand.destination()));
    return tasks == null
            && candidates.stream()
                .flatMap(route -> route.getLinksList().stream())
                .anyMatch(link -> link >= 0 && heldLinks.get(link))
        ? tasksByKey.get(LINKS_KEY)
        : tasks;
  }
}
