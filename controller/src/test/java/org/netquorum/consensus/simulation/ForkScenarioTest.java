package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.consensus.simulation.SimulatedCluster.listIds;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A fault beyond the assumptions: images of all three founders' hosts, records included, are
 * restored behind a partition after the cluster has grown to seven. Both sides then commit.
 */
class ForkScenarioTest {
  private static final List<Integer> FOUNDER_IDS = listIds(1, 3);
  private static final List<Integer> ADDED_IDS = listIds(4, 7);

  private final Scenario scenario = EarlierMembershipScenarioTest.createGrownCluster();

  @Test
  void shorterHistoryStopsInsteadOfBeingReplacedByASnapshot() {
    forkLog();
    scenario.runTraffic(4, 5, 3000);
    long lastIndex = scenario.getStatus(1).lastIndex();
    assertTrue(scenario.getStatus(4).snapshotIndex() > 3 * lastIndex);
    assertOnlyFoundersStop();
    assertEquals(lastIndex, scenario.getStatus(1).lastIndex());
  }

  @Test
  void longerHistoryOfAHigherTermStopsToo() {
    forkLog();
    lengthenFoundersHistory();
    assertOnlyFoundersStop();
  }

  @Test
  void stoppedSideStaysStoppedBehindAPartitionAndRejoinsWithEmptyDisks() {
    forkLog();
    lengthenFoundersHistory();
    assertOnlyFoundersStop();
    scenario.network.partition(FOUNDER_IDS);
    scenario.restartControllers(FOUNDER_IDS, SimulatedController::killProcess);
    scenario.assertNoLeader(FOUNDER_IDS);
    scenario.restartControllers(FOUNDER_IDS, SimulatedController::crash);
    scenario.assertNoLeader(FOUNDER_IDS);
    assertEquals(FOUNDER_IDS, scenario.getStatus(4).forkedIds());

    scenario.restartControllers(FOUNDER_IDS, SimulatedController::wipeDisk);
    scenario.assertRecovers();
    scenario.waitUntil(() -> scenario.getStatus(4).forkedIds().isEmpty());
  }

  @Test
  void alarmEndsForARemovedController() {
    forkLog();
    assertOnlyFoundersStop();
    scenario.changeMembers(4, listIds(3, 7));
    scenario.waitUntil(() -> scenario.getStatus(5).forkedIds().equals(List.of(3)));
  }

  private void forkLog() {
    scenario.cluster.disableInvariants();
    scenario.network.partition(FOUNDER_IDS);
    scenario.restartControllers(FOUNDER_IDS, host -> host.restoreHost(1));
    scenario.waitUntil(scenario.cluster::areMembersReady);
    scenario.runFor(300);
  }

  private void lengthenFoundersHistory() {
    for (int count = 0; count < 40; count++) {
      scenario.await(scenario.getAdministration(1).transferLeadership(count % 3 + 1));
      scenario.runFor(100);
    }
    assertTrue(scenario.getStatus(1).commitIndex() > scenario.getStatus(4).commitIndex());
  }

  private void assertOnlyFoundersStop() {
    long version = scenario.write(4);
    scenario.network.heal();
    for (int id : FOUNDER_IDS) {
      assertTrue(scenario.awaitExit(scenario.getController(id)).contains("the log has forked"));
    }
    scenario.runFor(5000);
    for (int id : ADDED_IDS) {
      assertEquals(FOUNDER_IDS, scenario.getStatus(id).forkedIds());
      assertEquals(version, scenario.read(id));
    }
    scenario.write(7);
  }
}
