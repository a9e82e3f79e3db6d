package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.consensus.simulation.SimulatedCluster.listIds;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Three founders, a majority of the five newest members, fork from before the growth. */
class ForkedMajorityScenarioTest {
  private static final List<Integer> FOUNDER_IDS = listIds(1, 3);

  private final Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(2));

  @Test
  void minorityWithTheNewestMembershipSurvives() {
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    scenario.getController(3).crash();
    scenario.changeMembers(1, listIds(1, 5));
    long version = scenario.write(4);
    scenario.cluster.disableInvariants();
    scenario.network.partition(FOUNDER_IDS);
    scenario.runFor(100);
    scenario.restartControllers(FOUNDER_IDS, host -> host.restoreHost(1));
    scenario.waitUntil(scenario.getController(1).getLog()::isReady);
    scenario.runFor(300);

    scenario.network.heal();
    assertOnlyFoundersStop();
    // A supervisor restarts them.
    FOUNDER_IDS.forEach(id -> scenario.getController(id).start());
    assertOnlyFoundersStop();

    scenario.restartControllers(FOUNDER_IDS, SimulatedController::wipeDisk);
    scenario.runFor(3000);
    scenario.await(scenario.getAdministration(4).acceptDisks());
    scenario.waitUntil(scenario.cluster::areMembersReady);
    assertEquals(version, scenario.read(1));
  }

  private void assertOnlyFoundersStop() {
    scenario.runFor(5000);
    for (int id : List.of(4, 5)) {
      assertEquals("", scenario.getController(id).getExitReason());
      assertEquals(FOUNDER_IDS, scenario.getStatus(id).forkedIds());
    }
    for (int id : FOUNDER_IDS) {
      assertTrue(scenario.awaitExit(scenario.getController(id)).contains("the log has forked"));
    }
  }
}
