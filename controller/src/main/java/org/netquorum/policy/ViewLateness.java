package org.netquorum.policy;

/**
 * Whether the local view counts as late, with hysteresis. Immutable.
 *
 * @param repeated whether this period of lateness began soon after the previous one
 * @param lastLateNanos when a late view was last older than the timely age
 */
record ViewLateness(boolean late, boolean repeated, long lastLateNanos) {
  private static final double LATE_AGE_MILLIS = 400;
  private static final double TIMELY_AGE_MILLIS = 330;

  /** An overloaded controller is late intermittently, so a repetition lasts at least this long. */
  private static final long HOLD_DOWN_NANOS = 30_000_000_000L;

  static ViewLateness createInitial(long nowNanos) {
    return new ViewLateness(false, false, nowNanos - HOLD_DOWN_NANOS);
  }

  ViewLateness observeAge(double ageMillis, long nowNanos) {
    boolean recent = nowNanos - lastLateNanos < HOLD_DOWN_NANOS;
    if (ageMillis > (late ? TIMELY_AGE_MILLIS : LATE_AGE_MILLIS)) {
      return new ViewLateness(true, late ? repeated : recent, nowNanos);
    }
    return new ViewLateness(late && repeated && recent, repeated, lastLateNanos);
  }
}
