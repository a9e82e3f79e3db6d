package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.wire.PeerMessage;

/** Restarts with current, old, empty, corrupt and slow disks. */
class DiskScenarioTest {
  @Test
  void allControllersRebootTogetherAndRecoverWithoutRepair() {
    Scenario scenario = new Scenario(ClusterSettings.createReference());
    scenario.write(7);
    scenario.cluster.getControllers().forEach(SimulatedController::crash);
    scenario.assertRecovers();
  }

  @Test
  void fullRestartWaitsForTheMissingDiskUntilTheOperatorAcceptsTheOthers() {
    Scenario scenario = new Scenario(3);
    long version = scenario.write(1);
    scenario.cluster.getControllers().forEach(SimulatedController::crash);
    scenario.getController(1).start();
    scenario.getController(2).start();
    scenario.runFor(5000);
    assertEquals(Optional.empty(), scenario.cluster.findLeader());
    assertTrue(scenario.getStatus(2).noLeaderReason().contains("the election waits for c3;"));

    scenario.await(scenario.getAdministration(2).acceptDisks());
    scenario.waitUntil(scenario.getController(2).getLog()::isReady);
    assertEquals(version, scenario.read(2));
    scenario.awaitFailure(scenario.getAdministration(2).acceptDisks(), Reason.INVALID_ARGUMENT);
    scenario.assertRecovers();
  }

  @Test
  void diskIsNoLongerDamagedOnceItsControllerIsReady() {
    Scenario scenario = new Scenario(3);
    scenario.getController(2).wipeDisk();
    scenario.getController(2).start();
    scenario.waitUntil(scenario.getController(2).getLog()::isReady);
    scenario.cluster.getControllers().forEach(SimulatedController::crash);
    scenario.getController(3).wipeDisk();
    scenario.assertRecovers();
  }

  @Test
  void emptyDisksNeverFormACluster() {
    Scenario scenario = new Scenario(3);
    for (int id = 2; id <= 3; id++) {
      scenario.getController(id).wipeDisk();
    }
    scenario.getController(1).crash();
    scenario.cluster.getControllers().forEach(SimulatedController::start);
    scenario.runFor(5000);
    assertEquals(Optional.empty(), scenario.cluster.findLeader());
  }

  @Test
  void restoredBackupNeitherVotesNorAnswersForTheWriteItLost() {
    Scenario scenario = new Scenario(3);
    scenario.getController(2).takeBackup();
    scenario.network.partition(List.of(3));
    scenario.write(1);
    scenario.getController(2).restoreBackup();
    scenario.network.partition(List.of(1));
    scenario.getController(2).start();
    scenario.runFor(3000);
    assertFalse(scenario.getController(2).isLeader() || scenario.getController(3).isLeader());
    scenario.assertReadRefused(3);
    scenario.assertReadRefused(2);
    scenario.assertRecovers();
  }

  /** With an even N, a quorum can consist of one confirmed half and one unconfirmed member. */
  @Test
  void voteOfAnIncarnationThatBootedDuringTheElectionIsNotCounted() {
    Scenario scenario = new Scenario(4);
    scenario.getController(3).takeBackup();
    List<PeerMessage> heldRequests = new ArrayList<>();
    scenario.network.setDropFilter((senderId, receiverId, message) -> {
      boolean vote = message.hasVoteRequest() && !message.getVoteRequest().getPreVote();
      return (message.hasVoteRequest() && senderId != 4)
          || (vote && receiverId == 2 && heldRequests.add(message));
    });
    scenario.getController(1).pause();
    scenario.network.partition(List.of(1));
    scenario.waitUntil(() -> !heldRequests.isEmpty());
    scenario.runFor(20);

    // Controller 3 forgets its vote, and helps the old leader to commit with controller 2.
    scenario.network.partition(List.of(4));
    scenario.getController(3).restoreBackup();
    scenario.getController(3).start();
    scenario.runFor(20);
    scenario.getController(1).start();
    scenario.waitUntil(scenario.getController(3).getLog()::isReady);
    scenario.write(1);

    // Controller 2 forgets the write, and then receives the delayed request.
    scenario.getController(2).wipeDisk();
    scenario.network.partition(List.of(2, 4));
    scenario.getController(2).start();
    scenario.runFor(2500);
    scenario.network.deliver(4, 2, heldRequests.getFirst());
    scenario.runFor(20);
    assertFalse(scenario.getController(4).isLeader());
    scenario.assertRecovers();
  }

  @Test
  void ackOfAnIncarnationThatBootedAfterTheEntryIsNotCounted() {
    Scenario scenario = new Scenario(4);
    scenario.getController(3).takeBackup();
    scenario.network.partition(List.of(1, 2));
    var write = scenario.startWrite(1);
    scenario.runFor(20);

    // Controller 2 forgets the entry, and elects a new leader with 3 and 4.
    scenario.getController(1).pause();
    scenario.getController(2).restoreBackup();
    scenario.network.partition(List.of(1));
    scenario.getController(2).start();
    scenario.awaitLeader(List.of(2, 3, 4));
    scenario.runFor(50);

    // Controller 3 forgets its vote, and acknowledges the entry to the old leader.
    scenario.getController(3).restoreBackup();
    scenario.network.partition(List.of(1, 3));
    scenario.getController(3).start();
    scenario.runFor(20);
    scenario.getController(1).start();
    long commitIndex = scenario.getStatus(1).commitIndex();
    scenario.waitUntil(() -> scenario.getStatus(3).lastIndex() > commitIndex);
    scenario.runFor(50);
    assertEquals(commitIndex, scenario.getStatus(1).commitIndex());
    assertFalse(write.isDone());
  }

  @Test
  void heartbeatReplyNeverAcknowledgesUnsyncedEntries() {
    Scenario scenario = new Scenario(3);
    scenario.getController(2).degradeDisk(4000, 0);
    scenario.getController(3).degradeDisk(4000, 0);
    long term = scenario.getStatus(1).term();
    var write = scenario.startWrite(1);
    scenario.runFor(1900);
    assertFalse(write.isDone());
    scenario.await(write);
    assertEquals(term, scenario.getStatus(1).term());
  }

  @Test
  void corruptSnapshotOnAMinorityIsRepairedFromPeers() {
    Scenario scenario = new Scenario(5);
    scenario.runTraffic(1, 2, 2000);
    for (int id : List.of(1, 4)) {
      assertTrue(scenario.getStatus(id).snapshotIndex() > 0);
      scenario.getController(id).damageDisk(DiskState::corruptSnapshot);
    }
    scenario.assertRecovers();
  }

  @Test
  void followerCatchesUpFromEntriesThatOnlyTheDiskHolds() {
    var limits = new ConsensusOptions.Limits(400, 0, 1 << 20, 16);
    Scenario scenario =
        new Scenario(ClusterSettings.create(3).withOptions(options -> options.withLimits(limits)));
    scenario.getController(3).crash();
    scenario.runTraffic(1, 2, 1000);
    scenario.assertRecovers();
    assertEquals(1, scenario.getStatus(3).snapshotIndex());
  }
}
