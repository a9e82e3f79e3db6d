package org.netquorum.reservation.restoration;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReturnSweepTest {
  private static final int SLOT_COUNT = 96_000;
  private static final int SLOTS_PER_SECOND = SLOT_COUNT / 30;

  private final ReturnSweep sweep = new ReturnSweep();
  private final BitSet selectedSlots = new BitSet();
  private long nowNanos = ReturnSweep.DELAY_NANOS;

  @BeforeEach
  void requestSweep() {
    sweep.requestSweep(/* nowNanos= */ 0);
  }

  /** Returns the number of slots that the sweep has selected so far. */
  private int runSweep(int durationSeconds, boolean isLogBusy) {
    var share = new FailureScanner.Share(/* rank= */ 0, /* count= */ 1);
    long endNanos = nowNanos + durationSeconds * 1_000_000_000L;
    for (; nowNanos < endNanos; nowNanos += Reoptimizer.PERIOD_NANOS) {
      sweep.selectSlots(nowNanos, share, SLOT_COUNT, isLogBusy, selectedSlots::set);
    }
    return selectedSlots.cardinality();
  }

  @Test
  void aSweepTakesThirtySeconds() {
    assertEquals(SLOT_COUNT / 2, runSweep(15, /* isLogBusy= */ false));
    assertEquals(SLOT_COUNT, runSweep(15, /* isLogBusy= */ false));
  }

  @Test
  void aSweepYieldsToAPeakAndCatchesUpAfterIt() {
    assertEquals(0, runSweep(10, /* isLogBusy= */ true));
    assertEquals(25 * SLOTS_PER_SECOND, runSweep(15, /* isLogBusy= */ false));
  }

  @Test
  void aLogThatStaysBusyDelaysASweepByFourteenSeconds() {
    assertEquals(0, runSweep(14, /* isLogBusy= */ true));
    assertEquals(SLOT_COUNT, runSweep(30, /* isLogBusy= */ true));
  }
}
