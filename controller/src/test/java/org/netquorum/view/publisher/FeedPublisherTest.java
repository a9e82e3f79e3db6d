package org.netquorum.view.publisher;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedPublisherTest {
  @ParameterizedTest
  @CsvSource({"625, 1, 0", "1280, 1, 40", "9000, 1, 80", "9000, 100, 40", "9000, 240, 0"})
  void probePeriodGrowsWithTheSwitchCountExceptForDistantSwitches(
      int switchCount, long roundTripMillis, long expectedMillis) {
    assertEquals(
        expectedMillis * 1_000_000,
        FeedPublisher.computeExtensionNanos(switchCount, roundTripMillis * 1_000_000));
  }
}
