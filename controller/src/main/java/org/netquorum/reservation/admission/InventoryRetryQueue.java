package org.netquorum.reservation.admission;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.state.InventoryRefusal;
import org.netquorum.runtime.Scheduler;

/**
 * Defers the inventory changes of other origins until the origin of a rejected change has retried
 * it, so that frequent changes near the leader cannot invalidate every attempt of a distant
 * controller. A deferral equals a network delay, so it affects only progress.
 */
final class InventoryRetryQueue {
  /**
   * Exceeds a commit, a read and the computation of a large change. An origin that sends no chunk
   * for this long is not retrying.
   */
  private static final long RETRY_TIMEOUT_NANOS = 2_000_000_000L;

  private final Scheduler scheduler;

  /** Oldest first. An origin awaits only its newest chunk, so that replaces an earlier one. */
  private final SequencedMap<Integer, Runnable> deferredTasksByOriginId = new LinkedHashMap<>();

  /** The origin whose retry is awaited, or 0. */
  private int retryingOriginId;

  /** The origin whose retry the last wait missed because it was a short one, or 0. */
  private int lateOriginId;

  private long timerId;
  private boolean isResuming;

  InventoryRetryQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code task} after the retries of other origins, or returns false if none is awaited. */
  boolean tryDefer(int originId, Runnable task) {
    if (retryingOriginId == 0 || retryingOriginId == originId) {
      return false;
    }
    deferredTasksByOriginId.put(originId, task);
    return true;
  }

  /** Records an accepted chunk that is not the last of its change. */
  void recordUpload(int originId) {
    if (originId == retryingOriginId) {
      restartTimer(RETRY_TIMEOUT_NANOS);
    }
  }

  /**
   * Records the decision of a last chunk. One retry is awaited, whatever its outcome. After a stale
   * fence the caller may retry elsewhere, so that wait is short, and never follows another. The
   * changes that it deferred can supersede a late retry, so the next wait for that origin is a long
   * one.
   */
  void recordDecision(int originId, @Nullable InventoryRefusal refusal) {
    if (originId == retryingOriginId) {
      lateOriginId = 0;
      resumeTasks();
    } else if (refusal instanceof InventoryRefusal.Conflict) {
      retryingOriginId = originId;
      restartTimer(RETRY_TIMEOUT_NANOS);
    } else if (refusal instanceof InventoryRefusal.Superseded && !isResuming) {
      retryingOriginId = originId;
      boolean isLate = originId == lateOriginId;
      lateOriginId = isLate ? 0 : originId;
      restartTimer(isLate ? RETRY_TIMEOUT_NANOS : SupersededRetries.NEXT_ATTEMPT_TIMEOUT_NANOS);
    } else if (originId == lateOriginId) {
      lateOriginId = 0;
    }
  }

  private void restartTimer(long timeoutNanos) {
    long startedTimerId = ++timerId;
    scheduler.schedule(
        timeoutNanos,
        () -> {
          if (timerId == startedTimerId) {
            resumeTasks();
          }
        });
  }

  private void resumeTasks() {
    retryingOriginId = 0;
    isResuming = true;
    while (retryingOriginId == 0 && !deferredTasksByOriginId.isEmpty()) {
      deferredTasksByOriginId.pollFirstEntry().getValue().run();
    }
    isResuming = false;
  }
}
