package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ProbePeriodTest {
  private final ProbePeriod period = new ProbePeriod();

  private long runTicks(int count, double utilization) {
    for (int tick = 0; tick < count; tick++) {
      period.onTick(utilization);
    }
    return period.getExtensionNanos() / ViewClock.MILLISECOND_NANOS;
  }

  @Test
  void periodGrowsAtOnceWithUtilizationAndShrinksGradually() {
    assertEquals(0, runTicks(1, 0.3));
    assertEquals(140, runTicks(1, 0.9));
    assertEquals(115, runTicks(100, 0.3));
    assertEquals(0, runTicks(1000, 0.3));
  }
}
