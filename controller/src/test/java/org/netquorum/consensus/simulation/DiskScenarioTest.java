package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

  /** Three confirmed and two unconfirmed members of six are a quorum. */
  @Test
  void voteOfAnIncarnationThatBootedDuringTheElectionIsNotCounted() {
    Scenario scenario = createClusterWithQuorumOfFive();
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    List<PeerMessage> heldRequests = new ArrayList<>();
    scenario.network.setDropFilter((senderId, receiverId, message) -> {
      boolean vote = message.hasVoteRequest() && !message.getVoteRequest().getPreVote();
      return (message.hasVoteRequest() && senderId != 6)
          || (vote && receiverId <= 3 && heldRequests.add(message));
    });
    scenario.getController(1).pause();
    scenario.network.partition(List.of(1));
    scenario.waitUntil(() -> !heldRequests.isEmpty());
    scenario.runFor(20);

    // Controllers 4 and 5 forget their votes, and help the old leader to commit with 2 and 3.
    scenario.network.partition(List.of(6));
    scenario.restartControllers(List.of(4, 5), SimulatedController::restoreBackup);
    scenario.runFor(20);
    scenario.getController(1).start();
    scenario.waitUntil(scenario.getController(4).getLog()::isReady);
    scenario.waitUntil(scenario.getController(5).getLog()::isReady);
    scenario.write(1);

    // Controllers 2 and 3 forget the write, and then receive the delayed request.
    scenario.network.partition(List.of(2, 3, 6));
    scenario.runFor(20);
    scenario.restartControllers(List.of(2, 3), SimulatedController::restoreBackup);
    scenario.runFor(2500);
    scenario.network.deliver(6, 2, heldRequests.getFirst());
    scenario.network.deliver(6, 3, heldRequests.getFirst());
    scenario.runFor(20);
    assertFalse(scenario.getController(6).isLeader());
    scenario.assertRecovers();
  }

  @Test
  void ackOfAnIncarnationThatBootedAfterTheEntryIsNotCounted() {
    Scenario scenario = createClusterWithQuorumOfFive();
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    scenario.network.partition(List.of(1, 2, 3));
    var write = scenario.startWrite(1);
    scenario.runFor(20);

    // Controllers 2 and 3 forget the entry, and elect a new leader with 4 to 6.
    scenario.getController(1).pause();
    scenario.network.partition(List.of(1));
    scenario.restartControllers(List.of(2, 3), SimulatedController::restoreBackup);
    scenario.awaitLeader(SimulatedCluster.listIds(2, 6));
    scenario.runFor(50);

    // Controllers 4 and 5 forget their votes, and acknowledge the entry to the old leader.
    scenario.network.partition(List.of(1, 4, 5));
    scenario.runFor(20);
    scenario.restartControllers(List.of(4, 5), SimulatedController::restoreBackup);
    scenario.runFor(20);
    scenario.getController(1).start();
    long commitIndex = scenario.getStatus(1).commitIndex();
    scenario.waitUntil(() -> scenario.getStatus(4).lastIndex() > commitIndex);
    scenario.waitUntil(() -> scenario.getStatus(5).lastIndex() > commitIndex);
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

  @ParameterizedTest
  @CsvSource({"40, 4", "200, 1"})
  void snapshotIsPulledInAWindowUnlessChunksAreSlow(int roundTripMillis, int expectedWindowCount) {
    var limits = new ConsensusOptions.Limits(40, 1500, 6000, 16);
    Scenario scenario =
        new Scenario(ClusterSettings.create(3).withOptions(options -> options.withLimits(limits)));
    scenario.runTraffic(1, 2, 4000);
    scenario.network.setRoundTripMillis((_, _) -> roundTripMillis);
    AtomicInteger unansweredCount = new AtomicInteger();
    AtomicInteger maxCount = new AtomicInteger();
    scenario.network.setDropFilter((_, _, message) -> {
      unansweredCount.addAndGet(message.hasChunkRequest() ? 1 : message.hasChunkReply() ? -1 : 0);
      maxCount.accumulateAndGet(unansweredCount.get(), Math::max);
      return false;
    });
    scenario.restartControllers(List.of(3), SimulatedController::wipeDisk);
    scenario.runFor(50L * roundTripMillis);
    scenario.waitUntil(scenario.getController(3).getLog()::isReady);
    assertEquals(expectedWindowCount, maxCount.get());
  }

  @Test
  void leaderReplacesItsTruncatedSnapshot() {
    Scenario scenario = new Scenario(3);
    scenario.runTraffic(1, 2, 2000);
    scenario.runFor(500);
    scenario.getController(1).truncateSnapshot();
    scenario.restartControllers(List.of(3), SimulatedController::wipeDisk);
    scenario.waitUntil(scenario.getController(3).getLog()::isReady);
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

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 6, 8})
  void oldDisksOnHalfOfTheHostsLoseNoWrite(int memberCount) {
    Scenario scenario = new Scenario(memberCount);
    int intactId = memberCount / 2 + 1;
    List<Integer> laggingIds = SimulatedCluster.listIds(intactId + 1, memberCount);
    scenario.cluster.getControllers().forEach(SimulatedController::takeBackup);
    laggingIds.forEach(id -> scenario.getController(id).killProcess());
    long version = scenario.write(1);

    scenario.getController(intactId).killProcess();
    scenario.restartControllers(
        SimulatedCluster.listIds(1, intactId - 1), host -> host.restoreHost(1));
    laggingIds.forEach(id -> scenario.getController(id).start());
    scenario.assertNoLeader(SimulatedCluster.listIds(1, memberCount));

    scenario.getController(intactId).start();
    scenario.waitUntil(scenario.cluster::areMembersReady);
    assertEquals(version, scenario.read(1));
  }

  /** Returns six members, of which any five are a quorum even if they are unconfirmed. */
  private static Scenario createClusterWithQuorumOfFive() {
    return new Scenario(
        ClusterSettings.create(6)
            .withOptions(options ->
                ConsensusOptions.create(options.localId(), options.members(), 2)
                    .withLimits(options.limits())));
  }
}
