package org.netquorum.transport;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Samples the utilization of the processors that this process may use, by all processes. */
final class HostLoad {
  private static final long SAMPLE_PERIOD_MILLIS = 500;
  private static final double UNSATURATED_UTILIZATION = 0.7;
  private static final double SATURATED_UTILIZATION = 0.85;

  private static volatile double utilization;

  static {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("load").daemon().factory())
            .scheduleWithFixedDelay(
                () -> utilization = system.getCpuLoad(),
                SAMPLE_PERIOD_MILLIS,
                SAMPLE_PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private HostLoad() {}

  static double getUtilization() {
    return utilization;
  }

  /** Returns 0 while the processors have spare time, rising to 1 as they run out of it. */
  static double getSaturation() {

    return Math.clamp(
        (utilization - UNSATURATED_UTILIZATION) / (SATURATED_UTILIZATION - UNSATURATED_UTILIZATION),
        0,
        1);
  }
}
