package org.netquorum.reservation.restoration;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class ReturnSweepTest {
  private static final int SLOT_COUNT = 96_000;

  private static int countCallsOfSweep(boolean isLogBusy) {
    var sweep = new ReturnSweep();
    sweep.requestSweep(/* nowNanos= */ 0);
    var share = new FailureScanner.Share(/* rank= */ 0, /* count= */ 1);
    var selectedSlots = new BitSet();
    int callCount = 0;
    for (; selectedSlots.cardinality() < SLOT_COUNT && callCount < SLOT_COUNT; callCount++) {
      sweep.selectSlots(ReturnSweep.DELAY_NANOS, share, SLOT_COUNT, isLogBusy, selectedSlots::set);
    }
    return callCount;
  }

  @Test
  void aSweepTakesThirtySeconds() {
    assertEquals(30_000_000_000L, countCallsOfSweep(false) * Reoptimizer.PERIOD_NANOS);
  }

  @Test
  void aSweepYieldsToABusyLogButStillEnds() {
    assertEquals(240_000_000_000L, countCallsOfSweep(true) * Reoptimizer.PERIOD_NANOS);
  }
}
