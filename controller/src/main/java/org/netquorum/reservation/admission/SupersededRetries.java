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
 * that covers its own rejection, and so those of all writes ahead of it. Its timeout affects only
 * progress (journal/LOSS-4-abandoned-writes.md).
 */
final class SupersededRetries {
  /**
   * Exceeds a commit plus the round trip to the farthest client. A write that makes no attempt for
   * this long has failed or was abandoned.
   */
  static final long NEXT_ATTEMPT_TIMEOUT_NANOS = 500_000_000L;

  private static final int MAX_DEFERRED_COUNT = 1 << 16;

  private record Turn(long rejectionSequence, List<Runnable> deferredTasks) {}

  private final Scheduler scheduler;

  /** The keys of each queue are request ids. No queue is empty. */
  private final Map<String, SequencedMap<Long, Turn>> queuesById = new HashMap<>();

  private int deferredCount;

  SupersededRetries(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns whether another write of the id must end first. */
  boolean isBehindOthers(Request attempt) {
    SequencedMap<Long, Turn> queue = queuesById.isEmpty() ? null : queuesById.get(attempt.getId());
    return queue != null && queue.firstEntry().getKey() != attempt.getRequestId();
  }

  /** Runs {@code task} in the turn of {@code attempt}, or returns false if it has none. */
  boolean tryDefer(Request attempt, Runnable task) {
    Turn turn = findTurn(attempt);
    if (turn == null || deferredCount >= MAX_DEFERRED_COUNT) {
      return false;
    }
    turn.deferredTasks().add(task);
    deferredCount++;
    return true;
  }

  /** Returns the sequence number of the write's rejection, or {@link Long#MAX_VALUE}. */
  long getRejectionSequence(Request attempt) {
    Turn turn = findTurn(attempt);
    return turn == null ? Long.MAX_VALUE : turn.rejectionSequence();
  }

  void recordOutcome(Request attempt, Outcome outcome, long sequence) {
    String id = attempt.getId();
    long requestId = attempt.getRequestId();
    Turn turn = findTurn(attempt);
    if (turn != null && outcome != Outcome.CONFLICT) {
      endTurn(id, requestId, turn);
      scheduler.execute(() -> resumeQueue(id));
    } else if (turn == null && outcome == Outcome.SUPERSEDED) {
      Turn added = new Turn(sequence, new ArrayList<>());
      queuesById.computeIfAbsent(id, _ -> new LinkedHashMap<>()).put(requestId, added);
      scheduler.schedule(
          NEXT_ATTEMPT_TIMEOUT_NANOS,
          () -> {
            endTurn(id, requestId, added);
            resumeQueue(id);
          });
    }
  }

  private @Nullable Turn findTurn(Request attempt) {
    SequencedMap<Long, Turn> queue = queuesById.isEmpty() ? null : queuesById.get(attempt.getId());
    return queue == null ? null : queue.get(attempt.getRequestId());
  }

  private void endTurn(String id, long requestId, Turn turn) {
    SequencedMap<Long, Turn> queue = queuesById.get(id);
    if (queue != null && queue.remove(requestId, turn)) {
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
