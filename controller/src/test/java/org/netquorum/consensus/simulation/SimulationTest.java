package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void fixedSeedsKeepEveryInvariantAndRecover() {
    long completedCount = 0;
    for (long seed = 0; seed < 200; seed++) {
      long currentSeed = seed;
      RegisterWorkload workload = new RegisterWorkload();
      assertDoesNotThrow(() -> Simulation.runSeed(currentSeed, workload), "seed " + seed);
      completedCount += workload.getCompletedCount();
    }
    assertTrue(completedCount > 50_000, completedCount + " operations completed");
  }

  @Test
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
