package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ProbePeriodTest {
  private final ProbePeriod period = new ProbePeriod();

  private long runTicks(int count, double utilization, long ageMillis) {
    for (int tick = 0; tick < count; tick++) {
      period.onTick(utilization, ageMillis * ViewClock.MILLISECOND_NANOS, 0);
    }
    return period.getExtensionNanos() / ViewClock.MILLISECOND_NANOS;
  }

  @Test
  void stormShortensThePeriodAtOnce() {
    period.onTick(0.9, 0, 10);
    assertEquals(150_000_000, period.getExtensionNanos());
    period.onTick(0.9, 0, 600);
    assertEquals(40_000_000, period.getExtensionNanos());
  }

  @Test
  void periodGrowsWithUtilizationUntilTheViewIsLate() {
    assertEquals(0, runTicks(1, 0.3, 200));
    assertEquals(150, runTicks(1, 0.9, 200));
    assertEquals(40, runTicks(20, 0.9, 420));
    assertEquals(60, runTicks(100, 0.9, 300));
    assertEquals(150, runTicks(1000, 0.9, 300));
  }
}
