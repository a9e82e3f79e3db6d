package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.simulation.FaultInjector.Fault;

class SimulationTest {
  @Test
  @Tag("simulation")
  void fixedSeedsKeepEveryInvariantAndRecover() {
    long completedCount = 0;
    for (long seed = 0; seed < 600; seed++) {
      long currentSeed = seed;
      RegisterWorkload workload = new RegisterWorkload();
      assertDoesNotThrow(() -> Simulation.runSeed(currentSeed, workload), "seed " + seed);
      completedCount += workload.getCompletedCount();
    }
    assertTrue(completedCount > 150_000, completedCount + " operations completed");
  }

  @Test
  @Tag("simulation")
  void rollbacksAcrossMembershipChangesKeepEveryInvariant() {
    runSeedsWith(400, 3, Fault.ROLL_BACK_MEMBERSHIP, Fault.KILL_PROCESS);
  }

  @Test
  @Tag("simulation")
  void clonedHostsKeepEveryInvariant() {
    runSeedsWith(100, 3, Fault.CLONE_HOST, Fault.KILL_PROCESS);
  }

  @Test
  @Tag("simulation")
  void replacementsAcrossPartitionsKeepEveryInvariant() {
    runSeedsWith(100, 5, Fault.REPLACE_ACROSS_PARTITION, Fault.ROLL_BACK_DISK);
  }

  /**
   * Few of the seeds that draw from all kinds of faults reach the deep states of one combination.
   */
  private static void runSeedsWith(int seedCount, int minMemberCount, Fault... faults) {
    for (int seed = 0; seed < seedCount; seed++) {
      int currentSeed = seed;
      assertDoesNotThrow(
          () ->
              Simulation.runSeed(
                  currentSeed,
                  minMemberCount + currentSeed % 2,
                  new RegisterWorkload(),
                  List.of(faults)),
          "seed " + seed);
    }
  }

  @Test
  @Tag("simulation")
  void referenceSizeKeepsEveryInvariantAndRecovers() {
    assertDoesNotThrow(() -> Simulation.runSeed(1, 48, new RegisterWorkload()));
  }

  @Test
  void seedReplaysExactly() {
    long trafficHash = Simulation.runSeed(7, new RegisterWorkload());
    assertEquals(trafficHash, Simulation.runSeed(7, new RegisterWorkload()));
    assertNotEquals(trafficHash, Simulation.runSeed(8, new RegisterWorkload()));
  }
}
