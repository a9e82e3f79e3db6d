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
 * new paths on a link, which its detour plan lacks. It also keeps the paths that its batches have
 * moved from returning. The timeouts affect only progress.
 */
final class RemovalHolds {
  /** Exceeds a commit, a read and the round trip to the farthest client. */
  private static final long HOLD_NANOS = 1_000_000_000L;

  /** Exceeds the time between two batches, which can include a new plan. */
  private static final long VACATED_NANOS = 20_000_000_000L;

  private static final int MAX_DEFERRED_COUNT = 1 << 16;

  /** The key of the hold on {@link #heldLinks}. All other keys are switch indexes. */
  private static final int LINKS_KEY = -1;

  private final Scheduler scheduler;
  private final Map<Integer, List<Runnable>> tasksByKey = new HashMap<>();
  private BitSet heldLinks = new BitSet();
  private BitSet vacatedLinks = new BitSet();
  private long vacatedEndNanos;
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

  /** Records that a batch has moved paths off {@code directedLinks}. */
  void recordBatch(List<Integer> directedLinks) {
    vacatedLinks = new BitSet();
    directedLinks.forEach(vacatedLinks::set);
    vacatedEndNanos = scheduler.getNanos() + VACATED_NANOS;
  }

  /** Returns whether one of {@code candidates} would undo the move of a recent batch. */
  boolean entersVacatedLink(List<Route> candidates) {
    return !vacatedLinks.isEmpty()
        && scheduler.getNanos() - vacatedEndNanos < 0
        && crossesLink(candidates, vacatedLinks);
  }

  /** Ends both restrictions of links. The deferred tasks run after the current one. */
  void releaseLinks() {
    vacatedLinks = new BitSet();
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
    return tasks == null && crossesLink(candidates, heldLinks) ? tasksByKey.get(LINKS_KEY) : tasks;
  }

  private static boolean crossesLink(List<Route> candidates, BitSet links) {
    return candidates.stream()
        .flatMap(route -> route.getLinksList().stream())
        .anyMatch(link -> link >= 0 && links.get(link));
  }
}
