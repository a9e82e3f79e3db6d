package org.netquorum.runtime;

import java.util.function.LongSupplier;

/**
 * Detects that a thread did not run, because its process was stopped, starved or collecting
 * garbage. After a pause, messages may wait unread in the sockets: the silence of a peer proves
 * nothing, and a message that is read may be as old as the pause.
 *
 * <p>An instance belongs to one thread, which must call {@link #detectPause} more often than the
 * threshold, usually from its periodic task.
 */
public final class PauseDetector {
  private final LongSupplier clock;
  private final long thresholdNanos;
  private long lastCheckNanos;
  private long runningNanos;
  private long pauseEndNanos;
  private boolean hasPaused;

  /** A gap of more than {@code thresholdNanos} on {@code clock} between two calls is a pause. */
  public PauseDetector(LongSupplier clock, long thresholdNanos) {
    if (thresholdNanos <= 0) {
      throw new IllegalArgumentException("thresholdNanos " + thresholdNanos + " must be positive");
    }
    this.clock = clock;
    this.thresholdNanos = thresholdNanos;
    lastCheckNanos = clock.getAsLong();
  }

  /** Returns the nanoseconds since the previous call if they were a pause, and otherwise 0. */
  public long detectPause() {
    long nowNanos = clock.getAsLong();
    long gapNanos = nowNanos - lastCheckNanos;
    lastCheckNanos = nowNanos;
    runningNanos += Math.min(gapNanos, thresholdNanos);
    if (gapNanos <= thresholdNanos) {
      return 0;
    }
    hasPaused = true;
    pauseEndNanos = nowNanos;
    return gapNanos;
  }

  /**
   * Returns the time since the end of the last pause, or {@code Long.MAX_VALUE} without one. It
   * calls {@link #detectPause}, since it may run before the periodic task after a pause.
   */
  public long getNanosSincePause() {
    detectPause();
    return hasPaused ? lastCheckNanos - pauseEndNanos : Long.MAX_VALUE;
  }

  /** Returns the time from construction to the last check; a pause counts only as the threshold. */
  public long getRunningNanos() {
    return runningNanos;
  }
}
