package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;

/** Disks that hang or are slow while their controllers answer every message. */
class StallScenarioTest {
  /** A sync takes between a half and the whole of this. */
  private static final long HANG_MILLIS = 60_000;

  @Test
  void writeQuorumIsLoweredWithoutTheDisksOfStalledFollowers() {
    Scenario scenario = new Scenario(7);
    scenario.resize(6, 2);
    degradeDisks(scenario, HANG_MILLIS, 4, 7);
    CompletableFuture<Long> write = scenario.startWrite(2);
    scenario.runFor(1300);
    assertFalse(write.isDone());
    for (int id = 1; id <= 7; id++) {
      assertEquals(List.of(4, 7), scenario.getAdministration(id).getStalledIds());
    }
    assertEquals(List.of(4, 7), listUnreadyIds(scenario));

    var _ = scenario.startResize(1, 4, 4);
    scenario.runFor(300);
    assertEquals(write.resultNow(), scenario.read(5));
    assertRecoversAfterRepair(scenario);
  }

  @Test
  void leaderWithAHungDiskIsReplacedAlthoughNothingCommits() {
    Scenario scenario = new Scenario(3);
    scenario.getController(3).killProcess();
    scenario.runTraffic(1, 2, 2000);
    degradeDisks(scenario, HANG_MILLIS, 1);
    var _ = scenario.startWrite(2);
    scenario.getController(3).start();
    scenario.awaitLeader(List.of(2));
    scenario.waitUntil(scenario.getController(3).getLog()::isReady);
    assertEquals(scenario.write(2), scenario.read(3));
  }

  @Test
  void followerWhoseDiskHangsWhileItNeedsASnapshotIsUnready() {
    Scenario scenario = new Scenario(3);
    scenario.network.partition(List.of(3));
    scenario.runTraffic(1, 2, 3000);
    degradeDisks(scenario, HANG_MILLIS, 3);
    scenario.network.heal();
    scenario.runTraffic(1, 2, 3000);
    assertEquals(List.of(3), listUnreadyIds(scenario));
    assertRecoversAfterRepair(scenario);
  }

  @Test
  void leaderWithAHungDiskIsReplacedAndStaysUnready() {
    Scenario scenario = new Scenario(5);
    degradeDisks(scenario, HANG_MILLIS, 1, 2);
    scenario.runTraffic(4, 5, 1500);
    int leaderId = scenario.getController(4).getLog().getLeaderId();
    assertTrue(leaderId > 2, "the leader is " + leaderId);
    for (int count = 0; count < 30; count++) {
      assertEquals(List.of(1, 2), listUnreadyIds(scenario));
      assertEquals(scenario.write(4), scenario.read(5));
      scenario.runFor(50);
    }
    scenario.awaitFailure(
        scenario.getAdministration(leaderId).transferLeadership(1), Reason.INVALID_ARGUMENT);
    assertRecoversAfterRepair(scenario);
  }

  @Test
  void slowFollowerStaysUnreadyBetweenItsSyncs() {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withOptions(options -> options));
    degradeDisks(scenario, 3000, 3);
    scenario.runTraffic(1, 2, 1500);
    for (int count = 0; count < 100; count++) {
      assertEquals(List.of(3), listUnreadyIds(scenario));
      scenario.runTraffic(1, 2, 100);
    }
  }

  @Test
  void slownessThatAllDisksShareStallsNoController() {
    Scenario scenario = new Scenario(3);
    long term = scenario.getStatus(1).term();
    degradeDisks(scenario, 1600, 1, 2, 3);
    for (int count = 0; count < 10; count++) {
      scenario.write(2);
      assertEquals(List.of(), listUnreadyIds(scenario));
      scenario.runFor(800);
    }
    assertEquals(term, scenario.getStatus(1).term());
  }

  @Test
  void hungMajorityIsNamedAlthoughNothingCommits() {
    Scenario scenario = new Scenario(3);
    degradeDisks(scenario, HANG_MILLIS, 1, 2);
    var _ = scenario.startWrite(3);
    scenario.runFor(5300);
    assertEquals(List.of(1, 2), scenario.getAdministration(3).getStalledIds());
    assertEquals(List.of(1, 2), listUnreadyIds(scenario));
    assertRecoversAfterRepair(scenario);
  }

  private static void degradeDisks(Scenario scenario, long delayMillis, int... ids) {
    for (int id : ids) {
      scenario.getController(id).degradeDisk(delayMillis, 0);
    }
  }

  private static List<Integer> listUnreadyIds(Scenario scenario) {
    return scenario.cluster.getControllers().stream()
        .filter(controller -> !controller.getLog().isReady())
        .map(SimulatedController::getId)
        .toList();
  }

  private static void assertRecoversAfterRepair(Scenario scenario) {
    scenario.cluster.getControllers().forEach(SimulatedController::repairDisk);
    scenario.runFor(HANG_MILLIS + 5000);
    assertEquals(List.of(), scenario.getAdministration(1).getStalledIds());
    assertEquals(List.of(), listUnreadyIds(scenario));
    scenario.assertRecovers();
  }
}
