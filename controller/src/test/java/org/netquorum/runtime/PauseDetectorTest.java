package org.netquorum.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private long nowNanos = -1000;
  private final PauseDetector detector = new PauseDetector(() -> nowNanos, 100);

  @Test
  void gapUpToTheThresholdIsNoPause() {
    nowNanos += 100;
    assertEquals(0, detector.detectPause());
    assertEquals(Long.MAX_VALUE, detector.getNanosSincePause());
    assertEquals(100, detector.getRunningNanos());
  }

  @Test
  void pauseIsReportedOnceAndCountsAsTheThreshold() {
    nowNanos += 5000;
    assertEquals(5000, detector.detectPause());
    nowNanos += 30;
    assertEquals(0, detector.detectPause());
    assertEquals(30, detector.getNanosSincePause());
    assertEquals(130, detector.getRunningNanos());
  }

  @Test
  void pauseIsKnownBeforeThePeriodicCheck() {
    nowNanos += 101;
    assertEquals(0, detector.getNanosSincePause());
  }

  @Test
  void thresholdMustBePositive() {
    assertThrows(IllegalArgumentException.class, () -> new PauseDetector(() -> 0, 0));
  }
}
