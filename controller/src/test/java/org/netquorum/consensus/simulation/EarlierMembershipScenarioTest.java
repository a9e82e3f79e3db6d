package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.consensus.simulation.SimulatedCluster.listIds;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.consensus.wire.CommittedMembership;

/** Disks from before a membership change, on a minority of the current members. */
class EarlierMembershipScenarioTest {
  private static final List<Integer> FOUNDER_IDS = listIds(1, 3);

  /** The backup that each scenario takes; backup 0 precedes the first boot. */
  private static final int BACKUP_INDEX = 1;

  /**
   * Returns a cluster that was backed up with three members, then grew to seven and took a write.
   */
  static Scenario createGrownCluster() {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(4));
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    scenario.changeMembers(1, listIds(1, 7));
    scenario.write(1);
    return scenario;
  }

  @Test
  void restoredFoundersElectNoLeaderBehindAPartition() {
    Scenario scenario = createGrownCluster();
    scenario.network.partition(FOUNDER_IDS);
    scenario.restartControllers(FOUNDER_IDS, SimulatedController::restoreBackup);
    scenario.assertNoLeader(FOUNDER_IDS);
    scenario.assertReadRefused(1);
    String refusal =
        scenario.awaitFailure(scenario.getAdministration(2).acceptDisks(), Reason.INVALID_ARGUMENT);
    assertTrue(refusal.matches(".*older than the membership.*reconnect c4, c5, c6, c7.*"), refusal);
    assertEquals(refusal, scenario.getStatus(3).noLeaderReason());
    scenario.write(scenario.awaitLeader(listIds(4, 7)));
    scenario.assertRecovers();
  }

  @Test
  void runtimeRecordsSufficeIfTheMembershipRecordsAreRestoredToo() {
    Scenario scenario = createGrownCluster();
    scenario.network.partition(FOUNDER_IDS);
    scenario.restartControllers(
        FOUNDER_IDS,
        host -> {
          host.restoreDataDirectory(BACKUP_INDEX);
          host.getRecords().restoreMembership(CommittedMembership.getDefaultInstance());
        });
    scenario.assertNoLeader(FOUNDER_IDS);
    scenario.restartControllers(FOUNDER_IDS, SimulatedController::killProcess);
    scenario.assertNoLeader(FOUNDER_IDS);
    scenario.assertRecovers();
  }

  @Test
  void originalSevenOfNineLoseNoWrite() {
    Scenario scenario = createClusterOfNine();
    scenario.restartControllers(
        listIds(1, 7),
        host -> {
          if (host.getId() <= 4) {
            host.restoreBackup();
          }
        });
    scenario.assertNoLeader(listIds(1, 7));
    scenario.assertRecovers();
  }

  @Test
  void unconfirmedQuorumWithoutRecordsWaitsForAPeerThatDialsLate() {
    Scenario scenario = createClusterOfNine();
    scenario.network.partition(List.of(8));
    // An announcement that is still in flight would tell the restarted hosts of the change.
    listIds(1, 4).forEach(id -> scenario.getController(id).crash());
    scenario.runFor(200);
    scenario.restartControllers(
        listIds(1, 7),
        host -> {
          if (host.getId() <= 4) {
            host.restoreHost(BACKUP_INDEX);
          }
        });
    scenario.runFor(1250);
    scenario.network.heal();
    scenario.assertNoLeader(listIds(1, 7));
    scenario.assertRecovers();
  }

  @Test
  void candidateThatMissedTheChangeGetsNoVote() {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(4));
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    scenario.network.setDropFilter((_, _, message) -> message.hasAnnouncement());
    scenario.network.partition(List.of(3));
    scenario.changeMembers(1, listIds(1, 7));
    scenario.write(1);
    scenario.network.partition(FOUNDER_IDS);
    scenario.restartControllers(List.of(1, 2), SimulatedController::restoreBackup);
    scenario.assertNoLeader(FOUNDER_IDS);
    scenario.assertRecovers();
  }

  @Test
  void pausedLeaderThatMissedTheChangeCommitsNothing() {
    Scenario scenario = new Scenario(ClusterSettings.create(3).withSpares(4));
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    scenario.network.setDropFilter((_, _, message) -> message.hasAnnouncement());
    scenario.network.partition(List.of(1));
    scenario.getController(1).pause();
    scenario.changeMembers(scenario.awaitLeader(List.of(2, 3)), listIds(1, 7));
    scenario.write(4);
    scenario.network.partition(FOUNDER_IDS);
    scenario.runFor(20);
    scenario.restartControllers(List.of(2, 3), SimulatedController::restoreBackup);
    scenario.runFor(100);
    long commitIndex = scenario.getStatus(1).commitIndex();
    scenario.getController(1).start();
    scenario.runTraffic(1, 1, 3000);
    assertEquals(commitIndex, scenario.getStatus(1).commitIndex());
    scenario.assertRecovers();
  }

  /** Controllers 5 to 7 are dead and missed the addition of 8 and 9, and 9 is paused. */
  private static Scenario createClusterOfNine() {
    Scenario scenario = new Scenario(ClusterSettings.create(7).withSpares(2));
    listIds(5, 7).forEach(id -> scenario.getController(id).crash());
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    scenario.changeMembers(1, listIds(1, 9));
    scenario.write(1);
    scenario.getController(9).pause();
    return scenario;
  }
}
