package org.netquorum.reservation.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.Scheduler;

/**
 * Orders the superseded writes of each id by their rejections, so that a stream of writes near the
 * leader cannot supersede every attempt from a distant controller. A write returns with a fence
 * that covers its own rejection, and so those of all writes ahead of it. A turn that is not used
 * delays other writes, but never makes their callers repeat them. Its timeout affects only progress
 * (journal/bugs/LOSS-4-abandoned-writes.md).
 */
final class SupersededRetries {
  /**
   * Exceeds a commit plus the round trip to the farthest client. A write that makes no attempt for
   * this long has failed or was abandoned.
   */
  static final long NEXT_ATTEMPT_TIMEOUT_NANOS = 500_000_000L;

  private static final int MAX_DEFERRED_COUNT = 1 << 16;

  /**
   * @param callId that of the call that took the turn
   * @param sequence follows every decision from before that call began
   */
  private record Turn(
      long callId, long sequence, int rejectionCount, List<Runnable> deferredTasks) {
    Turn(Request attempt, long sequence, int rejectionCount) {
      this(attempt.getCallId(), sequence, rejectionCount, new ArrayList<>());
    }
  }

  private final Scheduler scheduler;

  /** The keys of each queue are from {@link #getTurnKey}. No queue is empty. */
  private final Map<String, SequencedMap<Long, Turn>> queuesById = new HashMap<>();

  private int deferredCount;

  SupersededRetries(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns whether another write of the id must end first. */
  boolean isBehindOthers(Request attempt) {
    SequencedMap<Long, Turn> queue = queuesById.isEmpty() ? null : queuesById.get(attempt.getId());
    return queue != null && queue.firstEntry().getKey() != getTurnKey(attempt);
  }

  /**
   * Runs {@code task} in the turn of {@code attempt}, or returns false. An attempt without a fence
   * from its caller gets its turn only by a rejection, since its origin can renew that fence only
   * soon after the arrival.
   */
  boolean tryDefer(Request attempt, long nextSequence, Runnable task) {
    Turn turn = findTurn(attempt);
    if ((turn == null && !attempt.getHasCallerFence()) || deferredCount >= MAX_DEFERRED_COUNT) {
      return false;
    }
    if (turn == null) {
      turn = new Turn(attempt, nextSequence, 0);
      addTurn(attempt, turn, /* isFirst= */ false);
    }
    turn.deferredTasks().add(task);
    deferredCount++;
    return true;
  }

  /**
   * Returns the sequence number at which the call took its turn, or {@link Long#MAX_VALUE}. Another
   * call with the same request id or body may have begun later.
   */
  long getTurnSequence(Request attempt) {
    Turn turn = findTurn(attempt);
    return turn == null || turn.callId() != attempt.getCallId() ? Long.MAX_VALUE : turn.sequence();
  }

  void recordOutcome(Request attempt, Outcome outcome, long sequence) {
    if (outcome == Outcome.CONFLICT) {
      return;
    }
    Turn turn = findTurn(attempt);
    long firstSequence = Math.min(sequence, getTurnSequence(attempt));
    if (turn != null) {
      endTurn(attempt.getId(), getTurnKey(attempt), turn);
      scheduler.execute(() -> resumeQueue(attempt.getId()));
    }
    if (outcome != Outcome.SUPERSEDED) {
      return;
    }
    if (turn == null || turn.rejectionCount() == 0) {
      addTurn(attempt, new Turn(attempt, sequence, 1), /* isFirst= */ false);
    } else if (turn.rejectionCount() == 1 && attempt.getHasCallerFence()) {
      // A write ahead of it had no turn sequence. No write can pass it while it stays first.
      addTurn(attempt, new Turn(attempt, firstSequence, 2), /* isFirst= */ true);
    }
  }

  private static long getTurnKey(Request attempt) {
    return attempt.hasBodyKey() ? attempt.getBodyKey() : attempt.getRequestId();
  }

  private @Nullable Turn findTurn(Request attempt) {
    SequencedMap<Long, Turn> queue = queuesById.isEmpty() ? null : queuesById.get(attempt.getId());
    return queue == null ? null : queue.get(getTurnKey(attempt));
  }

  private void addTurn(Request attempt, Turn turn, boolean isFirst) {
    String id = attempt.getId();
    long key = getTurnKey(attempt);
    SequencedMap<Long, Turn> queue = queuesById.computeIfAbsent(id, _ -> new LinkedHashMap<>());
    if (isFirst) {
      queue.putFirst(key, turn);
    } else {
      queue.putLast(key, turn);
    }
    scheduler.schedule(
        NEXT_ATTEMPT_TIMEOUT_NANOS,
        () -> {
          endTurn(id, key, turn);
          resumeQueue(id);
        });
  }

  private void endTurn(String id, long key, Turn turn) {
    SequencedMap<Long, Turn> queue = queuesById.get(id);
    if (queue != null && queue.remove(key, turn)) {
      if (queue.isEmpty()) {
        queuesById.remove(id);
      }
      deferredCount -= turn.deferredTasks().size();
      turn.deferredTasks().forEach(scheduler::execute);
    }
  }

  /** Decides the attempts that have reached the head of the queue, in one block. */
  private void resumeQueue(String id) {
    while (queuesById.containsKey(id)) {
      List<Runnable> tasks =
          Objects.requireNonNull(queuesById.get(id)).firstEntry().getValue().deferredTasks();
      if (tasks.isEmpty()) {
        return;
      }
      deferredCount--;
      tasks.removeFirst().run();
    }
  }
}
