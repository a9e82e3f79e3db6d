package org.netquorum.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class InFlightWindowTest {
  @Test
  void fixedDelayMakesNoItemLateAndWidensTheWindow() {
    long delayNanos = InFlightWindow.TARGET_LATENCY_NANOS;
    InFlightWindow prompt = new InFlightWindow(() -> 0);
    InFlightWindow delayed = new InFlightWindow(() -> 0);
    prompt.recordStart();
    delayed.recordStart();
    prompt.recordEnd(delayNanos, delayNanos, /* isCompleted= */ true);
    delayed.recordEnd(0, delayNanos, /* isCompleted= */ true, delayNanos);
    assertEquals(2 * prompt.getFreeCount(delayNanos), delayed.getFreeCount(delayNanos));
  }

  @Test
  void clockReadingsThatArriveOutOfOrderExpireNoCompletion() {
    InFlightWindow window = new InFlightWindow(() -> 1);
    window.recordStart();
    window.recordEnd(0, 0, /* isCompleted= */ true);
    int freeCount = window.getFreeCount(0);
    for (int step = 0; step < 100; step++) {
      assertEquals(freeCount, window.getFreeCount(step % 2 * 100_000_000L));
    }
  }
}
