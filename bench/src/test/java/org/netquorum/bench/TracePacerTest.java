package org.netquorum.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class TracePacerTest {
  private final TracePacer pacer = new TracePacer();

  @Test
  void tracesWaitUntilMostIngressRulesAreWrittenAndNoMoreFollow() {
    pacer.start(40_000, 0);
    for (int changedCount : new int[] {0, 0, 9000, 9000, 39_000}) {
      pacer.recordProgress(changedCount, 1_000_000);
      assertEquals(0, pacer.getMaxTraceCount());
    }
    pacer.recordProgress(39_000, 1_100_000);
    assertEquals(1000, pacer.getMaxTraceCount());
  }

  @Test
  void deferralEndsAfterFiveSecondsAndPacingWithTheNextChange() {
    pacer.start(40_000, 0);
    pacer.recordProgress(0, 5_000_000);
    assertEquals(1000, pacer.getMaxTraceCount());
    pacer.stop();
    assertEquals(Integer.MAX_VALUE, pacer.getMaxTraceCount());
  }

  @Test
  void smallFailureIsTracedAtOnce() {
    pacer.start(999, 0);
    assertEquals(Integer.MAX_VALUE, pacer.getMaxTraceCount());
  }
}
