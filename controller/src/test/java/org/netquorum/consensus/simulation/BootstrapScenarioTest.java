package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Disks that lose the first snapshot before the first election. */
class BootstrapScenarioTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          ClusterSettings.create(5), new RegisterWorkload(), new SplittableRandom(1));

  @Test
  void minorityWithoutTheFirstSnapshotGetsItFromItsPeers() {
    cluster.getController(1).wipeDisk();
    cluster.getController(2).damageDisk(DiskState::corruptSnapshot);
    cluster.getControllers().forEach(SimulatedController::start);
    new Liveness().check(cluster);
  }

  @Test
  void majorityWithoutTheFirstSnapshotElectsNoLeader() {
    cluster.getController(1).wipeDisk();
    cluster.getController(2).damageDisk(DiskState::corruptSnapshot);
    cluster.getController(3).damageDisk(DiskState::corruptSnapshot);
    cluster.getControllers().forEach(SimulatedController::start);
    assertFalse(cluster.getEvents().runUntil(5000, () -> cluster.findLeader().isPresent()));
  }
}
