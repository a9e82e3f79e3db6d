package org.netquorum.reservation;

import java.util.function.LongSupplier;
import org.netquorum.model.Scheduler;

/**
 * Detects that this process did not run. A request read just afterwards may have waited in its
 * socket for the whole pause, while its caller timed out and retried on another controller.
 */
final class PauseDetector {
  private static final long TICK_NANOS = 20_000_000L;
  private static final long MIN_PAUSE_NANOS = 40_000_000L;
  private static final long LONG_PAUSE_NANOS = 500_000_000L;

  /** The time allowed for reading the requests that were queued during a pause. */
  private static final long BACKLOG_NANOS = 1_000_000_000L;

  private final Scheduler scheduler;
  private final LongSupplier appliedIndex;
  private long lastTickNanos;
  private long backlogEndNanos;
  private long indexBeforePause;
  private long nanosBeforePause;
  private long lastPauseEndNanos;

  PauseDetector(Scheduler scheduler, LongSupplier appliedIndex) {
    this.scheduler = scheduler;
    this.appliedIndex = appliedIndex;
    lastTickNanos = scheduler.getNanos();
    backlogEndNanos = lastTickNanos;
    nanosBeforePause = lastTickNanos;
    lastPauseEndNanos = lastTickNanos - BACKLOG_NANOS;
    scheduler.repeat(TICK_NANOS, this::mayHaveBacklog);
  }

  /** Returns whether a request that arrives now may have been sent during a long pause. */
  boolean mayHaveBacklog() {
    long nowNanos = scheduler.getNanos();
    if (nowNanos - lastTickNanos >= MIN_PAUSE_NANOS) {
      lastPauseEndNanos = nowNanos;
    }
    if (nowNanos - lastTickNanos >= LONG_PAUSE_NANOS) {
      backlogEndNanos = nowNanos + BACKLOG_NANOS;
    }
    lastTickNanos = nowNanos;
    if (nowNanos < backlogEndNanos) {
      return true;
    }
    indexBeforePause = appliedIndex.getAsLong();
    nanosBeforePause = nowNanos;
    return false;
  }

  /** Returns the time for which the process has run without even a short pause. */
  long getNanosSincePause() {
    mayHaveBacklog();
    return lastTickNanos - lastPauseEndNanos;
  }

  /** Returns an applied index from before the long pause, or a recent one without a pause. */
  long getIndexBeforePause() {
    return indexBeforePause;
  }

  /** Returns the earliest time at which a request that is read now may have arrived. */
  long getNanosBeforePause() {
    return nanosBeforePause;
  }
}
