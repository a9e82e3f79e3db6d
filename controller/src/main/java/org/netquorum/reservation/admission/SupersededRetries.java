package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.Scheduler;

/**
 * The writes whose retry was superseded. New writes of the same id are deferred until those have
 * ended. Otherwise a stream of writes near the leader would supersede every attempt from a distant
 * controller (journal/abandoned-writes.md).
 */
final class SupersededRetries {
  /**
   * Exceeds a commit plus the round trip to the farthest controller. A write that makes no attempt
   * for this long has failed or was abandoned.
   */
  static final long NEXT_ATTEMPT_TIMEOUT_NANOS = 300_000_000L;

  private static final int MAX_DEFERRED_COUNT = 1 << 16;

  private static final class Contention {
    final LongSet requestIds = new LongOpenHashSet();
    final List<Runnable> deferredTasks = new ArrayList<>();
    long deadlineNanos;
  }

  private final Scheduler scheduler;
  private final Map<String, Contention> contentionsById = new HashMap<>();
  private int deferredCount;

  SupersededRetries(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordOutcome(Request attempt, Outcome outcome) {
    String id = attempt.getId();
    if (attempt.getFirstAttemptSequence() == 0) {
      return;
    }
    if (outcome == Outcome.SUPERSEDED) {
      Contention contention = contentionsById.computeIfAbsent(id, _ -> new Contention());
      contention.requestIds.add(attempt.getRequestId());
      long deadlineNanos = scheduler.getNanos() + NEXT_ATTEMPT_TIMEOUT_NANOS;
      contention.deadlineNanos = deadlineNanos;
      scheduler.schedule(
          NEXT_ATTEMPT_TIMEOUT_NANOS,
          () -> {
            if (contention.deadlineNanos == deadlineNanos) {
              endContention(id, contention);
            }
          });
    } else if (outcome.isFinal()) {
      Contention contention = contentionsById.get(id);
      if (contention != null
          && contention.requestIds.remove(attempt.getRequestId())
          && contention.requestIds.isEmpty()) {
        endContention(id, contention);
      }
    }
  }

  /** Returns whether {@code attempt} is the first of a write that must wait for a retry. */
  boolean mustDefer(Request attempt) {
    return !contentionsById.isEmpty()
        && attempt.getFirstAttemptSequence() == 0
        && deferredCount < MAX_DEFERRED_COUNT
        && contentionsById.containsKey(attempt.getId());
  }

  /** Runs {@code task} after the retries. Requires {@link #mustDefer}. */
  void deferAttempt(Request attempt, Runnable task) {
    Objects.requireNonNull(contentionsById.get(attempt.getId())).deferredTasks.add(task);
    deferredCount++;
  }

  private void endContention(String id, Contention contention) {
    if (contentionsById.remove(id, contention)) {
      deferredCount -= contention.deferredTasks.size();
      contention.deferredTasks.forEach(scheduler::execute);
    }
  }
}
