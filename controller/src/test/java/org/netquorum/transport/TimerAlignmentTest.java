package org.netquorum.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimerAlignmentTest {
  @ParameterizedTest
  @CsvSource({"0, 10, 10", "11, 10, 9", "16, 10, 14", "23, 50, 47", "20, 67, 70", "13, 3, 3"})
  void periodEndsAtTheNearestGridPoint(long nowMillis, long periodMillis, long expectedMillis) {
    assertEquals(
        expectedMillis * 1_000_000,
        EventLoopScheduler.alignDelayNanos(nowMillis * 1_000_000, periodMillis * 1_000_000));
  }
}
