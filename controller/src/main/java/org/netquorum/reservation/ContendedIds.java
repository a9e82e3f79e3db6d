package org.netquorum.reservation;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.wire.Request;

/**
 * The ids of writes whose retry was superseded. Every controller defers new writes of such an id
 * until those have ended. Otherwise a stream of writes near the leader would supersede every
 * attempt from a distant controller (journal/abandoned-writes.md).
 */
final class ContendedIds {
  /** Exceeds a commit plus the round trip to the farthest controller. */
  private static final long NEXT_ATTEMPT_TIMEOUT_NANOS = 300_000_000L;

  private static final class Contention {
    final LongSet supersededRequestIds = new LongOpenHashSet();
    final List<Runnable> deferredTasks = new ArrayList<>();
    long lastSupersededNanos;
  }

  private final Scheduler scheduler;
  private final Map<String, Contention> contentionsById = new HashMap<>();

  ContendedIds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Must be called for the attempts of all controllers. */
  void recordAttempt(Request attempt, Outcome outcome) {
    if (outcome == Outcome.SUPERSEDED && attempt.getFirstAttemptIndex() > 0) {
      Contention contention =
          contentionsById.computeIfAbsent(attempt.getId(), _ -> new Contention());
      contention.supersededRequestIds.add(attempt.getRequestId());
      contention.lastSupersededNanos = scheduler.getNanos();
    } else if (!contentionsById.isEmpty() && outcome.isFinal()) {
      Contention contention = contentionsById.get(attempt.getId());
      if (contention != null
          && contention.supersededRequestIds.remove(attempt.getRequestId())
          && contention.supersededRequestIds.isEmpty()) {
        endContention(attempt.getId(), contention);
      }
    }
  }

  /** Returns whether {@code id} is contended, and if so runs {@code task} once it no longer is. */
  boolean deferIfContended(String id, Runnable task) {
    Contention contention = contentionsById.get(id);
    return contention != null && contention.deferredTasks.add(task);
  }

  /** Stops waiting for writes that have failed or were abandoned, which the log does not show. */
  void removeExpired() {
    Map.copyOf(contentionsById)
        .forEach((id, contention) -> {
          if (scheduler.getNanos() - contention.lastSupersededNanos > NEXT_ATTEMPT_TIMEOUT_NANOS) {
            endContention(id, contention);
          }
        });
  }

  private void endContention(String id, Contention contention) {
    contentionsById.remove(id);
    contention.deferredTasks.forEach(scheduler::execute);
  }
}
