package org.netquorum.reservation.admission;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.state.InventoryRefusal;
import org.netquorum.runtime.Scheduler;

/**
 * Defers other inventory changes until a rejected one has been retried, so that frequent changes
 * near the leader cannot invalidate every attempt of a distant controller. A deferral equals a
 * network delay, so it affects only progress.
 *
 * <p>Invariant: after a conflict, and after the second stale fence of a request, no change of
 * another origin is decided before the retry or its timeout, however many writers contend.
 */
final class InventoryRetryQueue {
  /**
   * Exceeds a commit, a read and the computation of a large change. An origin that sends no chunk
   * for this long is not retrying.
   */
  private static final long RETRY_TIMEOUT_NANOS = 2_000_000_000L;

  private static final int MAX_REFUSED_KEY_COUNT = 4096;

  /** {@code requestKey} is the {@code inventory_request_key} of a proposal. */
  record Writer(int originId, long requestKey) {
    /** A caller may alter its request, or repeat it at another controller. */
    boolean mayRetry(Writer rejected) {
      return originId == rejected.originId
          || (requestKey != 0 && requestKey == rejected.requestKey);
    }
  }

  private final Scheduler scheduler;

  /** Oldest first. An origin awaits only its newest chunk, so that replaces an earlier one. */
  private final SequencedMap<Integer, Runnable> deferredTasksByOriginId = new LinkedHashMap<>();

  /** The keys of the requests that have had one stale fence, oldest first. */
  private final SequencedSet<Long> refusedKeys = new LinkedHashSet<>();

  private @Nullable Writer awaitedWriter;
  private long timerId;
  private boolean isResuming;

  InventoryRetryQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code task} after the retries of other origins, or returns false if none is awaited. */
  boolean tryDefer(Writer writer, Runnable task) {
    if (awaitedWriter == null || isAwaited(writer)) {
      return false;
    }
    deferredTasksByOriginId.put(writer.originId(), task);
    return true;
  }

  /** Records an accepted chunk that is not the last of its change. */
  void recordUpload(Writer writer) {
    if (isAwaited(writer)) {
      restartTimer(RETRY_TIMEOUT_NANOS);
    }
  }

  /**
   * Records the decision of a last chunk. One retry is awaited, whatever its outcome. After its
   * first stale fence a caller may stop retrying, so that wait is short, and never follows another.
   */
  void recordDecision(Writer writer, @Nullable InventoryRefusal refusal) {
    boolean isStale = refusal instanceof InventoryRefusal.Superseded;
    boolean isRepeated = refusedKeys.remove(writer.requestKey());
    if (!isAwaited(writer)
        && (refusal instanceof InventoryRefusal.Conflict || (isStale && isRepeated))) {
      awaitedWriter = writer;
      restartTimer(RETRY_TIMEOUT_NANOS);
      return;
    }
    if (isStale && writer.requestKey() != 0) {
      refusedKeys.add(writer.requestKey());
      if (refusedKeys.size() > MAX_REFUSED_KEY_COUNT) {
        refusedKeys.removeFirst();
      }
    }
    if (isAwaited(writer)) {
      resumeTasks();
    } else if (isStale && !isResuming) {
      awaitedWriter = writer;
      restartTimer(SupersededRetries.NEXT_ATTEMPT_TIMEOUT_NANOS);
    }
  }

  private boolean isAwaited(Writer writer) {
    return awaitedWriter != null && writer.mayRetry(awaitedWriter);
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
    awaitedWriter = null;
    isResuming = true;
    while (awaitedWriter == null && !deferredTasksByOriginId.isEmpty()) {
      deferredTasksByOriginId.pollFirstEntry().getValue().run();
    }
    isResuming = false;
  }
}
