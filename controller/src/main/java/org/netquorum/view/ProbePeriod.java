package org.netquorum.view;

/**
 * Chooses the time between probes of an idle switch. Probes are the largest fixed cost, so the
 * period grows as the host runs short of CPU. A late view does not shorten it: more probes would
 * lengthen the queues that make it late (journal/one-machine-throughput.md).
 */
final class ProbePeriod {
  private static final long MAX_EXTENSION_NANOS = 140 * ViewClock.MILLISECOND_NANOS;
  private static final double LOW_UTILIZATION = 0.55;
  private static final double HIGH_UTILIZATION = 0.75;

  /** A longer period lowers the utilization, so an immediate decrease would oscillate. */
  private static final long MAX_DECREASE_PER_TICK_NANOS = ViewClock.MILLISECOND_NANOS / 4;

  private long extensionNanos;

  long getExtensionNanos() {
    return extensionNanos;
  }

  void onTick(double hostUtilization) {
    double shortage = (hostUtilization - LOW_UTILIZATION) / (HIGH_UTILIZATION - LOW_UTILIZATION);
    extensionNanos =
        Math.clamp(
            (long) (shortage * MAX_EXTENSION_NANOS),
            Math.max(0, extensionNanos - MAX_DECREASE_PER_TICK_NANOS),
            MAX_EXTENSION_NANOS);
  }
}
