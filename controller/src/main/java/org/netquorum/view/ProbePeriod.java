package org.netquorum.view;

/**
 * Chooses the time between probes of an idle switch. Probes are the largest fixed cost, so the
 * period grows as the host runs short of CPU, but only as far as the age of the view allows.
 */
final class ProbePeriod {
  private static final long MAX_EXTENSION_NANOS = 150 * ViewClock.MILLISECOND_NANOS;
  private static final double LOW_UTILIZATION = 0.55;
  private static final double HIGH_UTILIZATION = 0.75;

  /** If the probes themselves exhaust the CPU, an even shorter period would add to the age. */
  private static final long MIN_LIMIT_NANOS = 40 * ViewClock.MILLISECOND_NANOS;

  // The limit is steady while the age exceeds LATE_AGE_NANOS in one tick of 40.
  private static final long LATE_AGE_NANOS = 380 * ViewClock.MILLISECOND_NANOS;
  private static final long DECREASE_NANOS = 8 * ViewClock.MILLISECOND_NANOS;
  private static final long INCREASE_NANOS = DECREASE_NANOS / 40;

  /** About 3,000 events/s. A storm delays the feeds sooner than their age could show it. */
  private static final long STORM_EVENTS_PER_TICK = 50;

  private long portEventCount;
  private long limitNanos = MAX_EXTENSION_NANOS;
  private long extensionNanos;

  long getExtensionNanos() {
    return extensionNanos;
  }

  void onTick(double hostUtilization, long viewAgeNanos, long totalPortEventCount) {
    boolean isStorm = totalPortEventCount - portEventCount >= STORM_EVENTS_PER_TICK;
    portEventCount = totalPortEventCount;
    long stepNanos =
        isStorm
            ? -MAX_EXTENSION_NANOS
            : viewAgeNanos > LATE_AGE_NANOS ? -DECREASE_NANOS : INCREASE_NANOS;
    limitNanos = Math.clamp(limitNanos + stepNanos, MIN_LIMIT_NANOS, MAX_EXTENSION_NANOS);
    double shortage = (hostUtilization - LOW_UTILIZATION) / (HIGH_UTILIZATION - LOW_UTILIZATION);
    extensionNanos = Math.clamp((long) (shortage * MAX_EXTENSION_NANOS), 0, limitNanos);
  }
}
