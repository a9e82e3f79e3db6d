package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
  @Test
  void fixedSeedsKeepEveryInvariantAndRecover() {
    runFixedSeeds(BootstrapMode.LOG_ENTRY);
  }

  @Test
  void fixedSeedsKeepEveryInvariantAndRecoverFromAFirstSnapshot() {
    runFixedSeeds(BootstrapMode.SNAPSHOT);
  }

  private static void runFixedSeeds(BootstrapMode mode) {
    long completedCount = 0;
    for (long seed = 0; seed < 200; seed++) {
      long currentSeed = seed;
      RegisterWorkload workload = new RegisterWorkload();
      assertDoesNotThrow(() -> Simulation.runSeed(currentSeed, mode, workload), "seed " + seed);
      completedCount += workload.getCompletedCount();
    }
    assertTrue(completedCount > 50_000, completedCount + " operations completed");
  }

  @ParameterizedTest
  @EnumSource
  void referenceSizeKeepsEveryInvariantAndRecovers(BootstrapMode mode) {
    assertDoesNotThrow(() -> Simulation.runSeed(1, 48, mode, new RegisterWorkload()));
  }

  @ParameterizedTest
  @EnumSource
  void seedReplaysExactly(BootstrapMode mode) {
    long trafficHash = Simulation.runSeed(7, mode, new RegisterWorkload());
    assertEquals(trafficHash, Simulation.runSeed(7, mode, new RegisterWorkload()));
    assertNotEquals(trafficHash, Simulation.runSeed(8, mode, new RegisterWorkload()));
  }
}
