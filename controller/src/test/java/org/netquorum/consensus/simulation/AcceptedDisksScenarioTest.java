package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.log.LogStorage;

/** All hosts have rebooted. The log of c1 is cut short, c2 is empty, and only c3 is intact. */
class AcceptedDisksScenarioTest {
  private Scenario scenario;
  private long version;

  @Test
  void intactMemberWinsTheElection() {
    for (long seed = 0; seed < 20; seed++) {
      damageCluster(seed);
      scenario.await(scenario.getAdministration(3).acceptDisks());
      assertWriteSurvives();
    }
  }

  @Test
  void candidateAwaitsAMemberThatOnlyItsVoterReaches() {
    damageCluster(1);
    scenario.network.blockOneWay(1, 3);
    scenario.network.blockOneWay(3, 1);
    scenario.network.setDropFilter(
        (senderId, _, message) -> senderId == 3 && message.hasVoteRequest());
    scenario.runFor(3000);
    var _ = scenario.getAdministration(2).acceptDisks();
    scenario.runFor(3000);
    scenario.network.setDropFilter(null);
    scenario.network.heal();
    assertWriteSurvives();
  }

  @Test
  void memberThatFailsAfterTheAcceptanceIsStillAwaited() {
    damageCluster(1);
    var _ = scenario.getAdministration(2).acceptDisks();
    scenario.runFor(1);
    scenario.getController(3).pause();
    scenario.assertNoLeader(List.of(1, 2));
    scenario.getController(3).start();
    scenario.runFor(1000);
    var _ = scenario.getAdministration(2).acceptDisks();
    assertWriteSurvives();
  }

  @Test
  void repeatedAcceptanceContinuesWithoutAMemberThatHasFailedSince() {
    damageCluster(1);
    var _ = scenario.getAdministration(2).acceptDisks();
    scenario.runFor(1);
    scenario.getController(3).crash();
    scenario.runFor(3000);
    scenario.cluster.disableInvariants();
    scenario.await(scenario.getAdministration(2).acceptDisks());
    assertEquals(1, scenario.awaitLeader(List.of(1, 2)));
  }

  @Test
  void acceptanceOutlastsALeaderThatStepsDownBeforeAMajorityIsConfirmed() {
    for (int delayMillis = 0; delayMillis <= 1000; delayMillis += 100) {
      scenario = new Scenario(ClusterSettings.create(3), delayMillis);
      version = scenario.write(1);
      scenario.cluster.getControllers().forEach(SimulatedController::crash);
      scenario.getController(1).start();
      scenario.getController(2).start();
      scenario.runFor(3000);
      CompletableFuture<Void> acceptance = scenario.getAdministration(2).acceptDisks();
      SimulatedController follower =
          scenario.getController(3 - scenario.awaitLeader(List.of(1, 2)));
      scenario.runFor(delayMillis);
      follower.pause();
      scenario.runFor(1500);
      follower.start();

      scenario.await(acceptance);
      scenario.waitUntil(() -> scenario.getController(1).getLog().isReady());
      assertEquals(version, scenario.read(1));
      scenario.write(1);
    }
  }

  private void damageCluster(long seed) {
    scenario = new Scenario(ClusterSettings.create(3), seed);
    long lostIndex = scenario.getStatus(1).lastIndex() + 1;
    // A voter would send up to one batch of entries with its pre-vote.
    for (int count = 0; count < 30; count++) {
      version = scenario.write(1);
    }
    scenario.runFor(100);
    scenario.getController(3).crash();
    scenario.getController(2).wipeDisk();
    scenario
        .getController(1)
        .damageDisk(disk -> {
          disk.condition = LogStorage.Condition.CORRUPT;
          disk.truncateFrom(lostIndex);
        });
    scenario.cluster.getControllers().forEach(SimulatedController::start);
    scenario.runFor(3000);
  }

  private void assertWriteSurvives() {
    scenario.waitUntil(scenario.cluster::areMembersReady);
    assertEquals(version, scenario.read(1));
  }
}
