package org.netquorum.view.peer;

import org.netquorum.runtime.Scheduler;

/**
 * Local time with bounded errors: {@link #getNanos} may step forward, so its differences are upper
 * bounds of elapsed time; timers never fire early, so differences of {@link #getTick} are lower
 * bounds.
 */
public final class ViewClock {
  public static final long MILLISECOND_NANOS = 1_000_000;
  public static final long TICK_NANOS = 16 * MILLISECOND_NANOS;
  public static final long MAX_AGE_NANOS = 500 * MILLISECOND_NANOS;

  /** A tick difference that proves that more than {@link #MAX_AGE_NANOS} has elapsed. */
  public static final long MAX_AGE_TICKS = MAX_AGE_NANOS / TICK_NANOS + 2;

  /** The age at which a value becomes stale, so that reading it has time to complete. */
  public static final long STALE_AGE_NANOS = 475 * MILLISECOND_NANOS;

  /** The age from which a read waits for a newer value, which leaves time to encode the reply. */
  public static final long RECENT_AGE_NANOS = 400 * MILLISECOND_NANOS;

  /** A time or tick before all others, whose differences do not overflow. */
  public static final long NEVER = Long.MIN_VALUE / 4;

  /** Ages are increased by 1 part in this many, for clocks that run slow. */
  private static final long DRIFT_DIVISOR = 200;

  private final Scheduler scheduler;
  private long tick;

  public ViewClock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public long getNanos() {
    return scheduler.getNanos();
  }

  public long getMonotonicNanos() {
    return scheduler.getMonotonicNanos();
  }

  /** Returns a time that, even after {@link #addDrift}, is no more than has really elapsed. */
  public long getMinimumElapsedNanos(long earlierMonotonicNanos) {
    long elapsedNanos = getMonotonicNanos() - earlierMonotonicNanos;
    return elapsedNanos - 3 * (elapsedNanos / DRIFT_DIVISOR);
  }

  public long getTick() {
    return tick;
  }

  public long getTicksSince(long earlierTick) {
    return tick - earlierTick;
  }

  public void advanceTick() {
    tick++;
  }

  /** Returns the age label of a value verified at {@code lastVerifiedNanos}. Any thread. */
  public long getAgeNanos(long lastVerifiedNanos) {
    return addDrift(getNanos() - lastVerifiedNanos);
  }

  /** Returns an upper bound on the real duration of {@code elapsedNanos} on this clock. */
  public static long addDrift(long elapsedNanos) {
    return elapsedNanos + elapsedNanos / DRIFT_DIVISOR;
  }

  public boolean isFresh(long lastVerifiedNanos) {
    return getAgeNanos(lastVerifiedNanos) <= STALE_AGE_NANOS;
  }

  /**
   * Returns the age to put in a peer message, rounded up. It saturates at 35 minutes, which is
   * stale for every receiver: a clock step or a pause can produce any age.
   */
  public static int encodeAgeMicros(long nowNanos, long lastVerifiedNanos) {
    return Math.clamp(Math.ceilDiv(nowNanos - lastVerifiedNanos, 1000), 0, Integer.MAX_VALUE);
  }

  /**
   * Returns a local time no later than the verification that a peer reported with {@code
   * ageMicros}. The peer measured that age after it received the local timestamp {@code echoNanos},
   * so no two clocks are compared.
   */
  public static long decodeVerifiedNanos(long echoNanos, int ageMicros) {
    return echoNanos == NEVER ? NEVER : echoNanos - 1000 * Integer.toUnsignedLong(ageMicros);
  }
}
