package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.Reason;
import org.netquorum.consensus.simulation.MutantLoader;
import org.netquorum.consensus.simulation.Simulation;

/**
 * Reservations on the real log under simulated faults. {@code -Dnetquorum.seedCount} runs more
 * seeds.
 */
@Tag("simulation")
class ReservationSimulationTest {
  @Test
  void fixedSeedsKeepEveryInvariantAndRecover() {
    int acknowledgedCount = 0;
    int refusedCount = 0;
    int unknownCount = 0;
    for (int seed = 0; seed < Integer.getInteger("netquorum.seedCount", 80); seed++) {
      int currentSeed = seed;
      ReservationWorkload workload = new ReservationWorkload();
      assertDoesNotThrow(
          () -> Simulation.runSeed(currentSeed, 3 + currentSeed % 3, workload), "seed " + seed);
      acknowledgedCount += workload.getAcknowledgedCount();
      refusedCount += workload.getErrorCount(Reason.NO_CAPACITY);
      unknownCount += workload.getErrorCount(Reason.OUTCOME_UNKNOWN);
    }
    assertTrue(
        acknowledgedCount > 1000 && refusedCount > 100 && unknownCount > 100,
        "%d acknowledged, %d refused, %d unknown"
            .formatted(acknowledgedCount, refusedCount, unknownCount));
  }

  @Test
  void seedReplaysExactly() {
    assertEquals(
        Simulation.runSeed(7, 3, new ReservationWorkload()),
        Simulation.runSeed(7, 3, new ReservationWorkload()));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          book a path without checking it ~ admission/PathRules \
          ~ hasBandwidth.test(link) && state.getBookings().hasLabelAndRule(link, path) \
          ~ true ~ P2 is violated
          book half of the bandwidth ~ state/LinkBookings \
          ~ bookedMbps = record.getBookedMbps(path); ~ bookedMbps = record.getBookedMbps(path) / 2; \
          ~ ExactBookings
          omit label cursors from snapshots ~ state/LabelAllocator \
          ~ cursors = stored; ~ cursors = new int[stored.length]; ~ is not free|ExactBookings
          decide without the tail of the log ~ admission/Admission \
          ~ entry.stateClass() == StateClass.RESERVATION ~ false ~ sequence number is|applying decision
          apply a decision differently on one replica ~ state/ReservationStateMachine \
          ~ applyBlock(index, bytes) ~ applyBlock(localId == 1 ? index - 1 : index, bytes) ~ EqualReplicas
          refuse a write that may still apply ~ request/Write \
          ~ attempts.mayHaveEffect() || phase == Phase.DECIDED ~ false ~ its refusal
          apply every attempt of a request ~ admission/RequestRules \
          ~ outcome != null ~ false ~ TruthfulReplies
          read without a quorum ~ ReservationLog \
          ~ if (confirmed) ~ if (true) ~ missed the write
          """)
  void reservationBugIsCaught(
      String bug,
      String className,
      String original,
      String replacement,
      String expectedMessagePattern,
      @TempDir Path outputDirectory)
      throws IOException, ReflectiveOperationException {
    new MutantLoader("reservation/" + className, original, replacement, outputDirectory)
        .assertTestFails(
            getClass().getName(), "fixedSeedsKeepEveryInvariantAndRecover", expectedMessagePattern);
  }
}
