package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class WritePacerTest {
  private static final long MILLISECOND = 1_000_000;

  private final WritePacer pacer = new WritePacer(/* nowNanos= */ 0);

  private void recordLatencies(int count, long latencyMillis) {
    for (int index = 0; index < count; index++) {
      pacer.recordLatency(latencyMillis * MILLISECOND);
    }
  }

  @Test
  void theFirstWritesDoNotWait() {
    assertEquals(0, pacer.computeDelayNanos(0));
  }

  @Test
  void aWriteWaitsForTheRestOfAThirtySecondOfTheLatency() {
    recordLatencies(500, 128);
    pacer.recordBatch(100 * MILLISECOND);
    assertEquals(3e6, (double) pacer.computeDelayNanos(101 * MILLISECOND), /* delta= */ 1000);
    assertEquals(0, pacer.computeDelayNanos(104 * MILLISECOND));
  }

  @Test
  void writesThatTimeOutDelayOthersByEightMillisecondsAtMost() {
    recordLatencies(500, 5000);
    assertEquals(8e6, (double) pacer.computeDelayNanos(0), /* delta= */ 1000);
    recordLatencies(100, 3);
    assertEquals(3e6 / 32, (double) pacer.computeDelayNanos(0), /* delta= */ 20_000);
  }
}
