package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ProcessClockTest {
  private static final long SECOND = 1_000_000_000;

  private long monotonicNanos = -5 * SECOND;
  private long wallNanos = 1_000 * SECOND;

  @Test
  void clockAdvancesByTheLargerProgress() {
    var clock = new ProcessClock(() -> monotonicNanos, () -> wallNanos);
    long[][] stepsSeconds = {{1, 1}, {0, 60}, {1, -3_600}, {0, 10}, {5, 0}, {2, 2}};
    for (long[] step : stepsSeconds) {
      long beforeNanos = clock.readNanos();
      monotonicNanos += step[0] * SECOND;
      wallNanos += step[1] * SECOND;
      assertEquals(Math.max(step[0], step[1]) * SECOND, clock.readNanos() - beforeNanos);
    }
  }
}
