package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.consensus.wire.PeerMessage;

/** Leaders that die, pause or are cut off. The durations asserted are simulated, hence exact. */
class ElectionScenarioTest {
  @Test
  void singleControllerServesAlone() {
    Scenario scenario = new Scenario(1);
    assertEquals(scenario.write(1), scenario.read(1));
    scenario.getController(1).crash();
    scenario.assertRecovers();
  }

  @Test
  void isolatedControllerRejoinsWithoutAnElection() {
    Scenario scenario = new Scenario(5);
    long term = scenario.getStatus(1).term();
    scenario.network.partition(List.of(4));
    scenario.runTraffic(1, 2, 5000);
    scenario.assertRecovers();
    assertEquals(term, scenario.getStatus(4).term());
  }

  @Test
  void pausedLeaderResumesAndGivesNoStaleAnswer() {
    Scenario scenario = new Scenario(5);
    scenario.resize(4, 2);
    var _ = scenario.startRead(1);
    scenario.getController(1).pause();
    long version = scenario.write(scenario.awaitLeader(List.of(2, 3, 4, 5)));
    var read = scenario.startRead(1);
    scenario.getController(1).start();
    assertEquals(version, scenario.await(read));
  }

  @Test
  void othersElectWhenALeaderWithoutQuorumStillReachesOneController() {
    Scenario scenario = new Scenario(5);
    scenario.getController(5).crash();
    for (int id : List.of(3, 4)) {
      scenario.network.blockOneWay(1, id);
      scenario.network.blockOneWay(id, 1);
    }
    scenario.write(scenario.awaitLeader(List.of(2, 3, 4)));
    assertFalse(scenario.getController(1).isLeader());
  }

  @Test
  void writesResumeWithinOneSecondOfASilentLeadersDeathAtALargeWriteQuorum() {
    Scenario scenario =
        new Scenario(ClusterSettings.createReference().withMaxDetectionMillis(1500));
    scenario.resize(45, 4);
    scenario.getController(1).crash();
    long gapMillis = scenario.measureWriteGapMillis(48);
    assertTrue(gapMillis < 1000, gapMillis + " ms");
  }

  @Test
  void pauseOf200MillisecondsCausesNoElection() {
    Scenario scenario = new Scenario(ClusterSettings.createReference().withMaxDetectionMillis(800));
    long term = scenario.getStatus(1).term();
    // Controller 1 leads, and 7 and 43 are relays. The idle time varies the heartbeat phase.
    for (int idleMillis = 1000; idleMillis < 1100; idleMillis += 25) {
      for (int id : List.of(1, 7, 43)) {
        scenario.runFor(idleMillis);
        scenario.getController(id).pause();
        scenario.runFor(200);
        scenario.getController(id).start();
      }
    }
    scenario.write(48);
    assertEquals(term, scenario.getStatus(48).term());
  }

  @Test
  void leaderIsElectedAlthoughAVoteTakesLongerToSyncThanTheFirstTimeout() {
    Scenario scenario = new Scenario(ClusterSettings.createReference());
    long term = scenario.getStatus(1).term();
    // Each sync of these takes 1 to 2 s, and every majority needs one of them.
    SimulatedCluster.listIds(24, 48).forEach(id -> scenario.getController(id).degradeDisk(2000, 0));
    scenario.getController(1).crash();
    scenario.runFor(30_000);
    long electedTerm = scenario.getStatus(2).term();
    assertTrue(electedTerm > term, "term " + electedTerm);
    scenario.runFor(10_000);
    assertEquals(electedTerm, scenario.getStatus(2).term());
    assertTrue(scenario.cluster.findLeader().isPresent());
  }

  @Test
  void majorityOf28KeepsWorkingWhileResizingAndTheOther20Refuse() {
    Scenario scenario = new Scenario(ClusterSettings.createReference());
    scenario.resize(43, 6);
    scenario.network.partition(SimulatedCluster.listIds(1, 20));
    var _ = scenario.startResize(1, 25, 24);
    var minorityWrite = scenario.startWrite(2);
    int leaderId = scenario.awaitLeader(SimulatedCluster.listIds(21, 48));
    var lowering = scenario.startResize(leaderId, 27, 22);
    scenario.runTraffic(leaderId, 2, 1000);
    scenario.await(lowering);
    scenario.write(48);
    scenario.assertReadRefused(2);
    assertEquals("NO_QUORUM", scenario.startWrite(2).exceptionNow().getMessage());
    assertFalse(minorityWrite.isDone());
    scenario.assertRecovers();
  }

  @Test
  void oneElectionSucceedsWhenAMajorityOfDisksIsSlowerThanTheElectionTimeout() {
    Scenario scenario = new Scenario(5);
    long term = scenario.getStatus(1).term();
    List.of(3, 4, 5).forEach(id -> scenario.getController(id).degradeDisk(3000, 0));
    scenario.getController(1).crash();
    int leaderId = scenario.awaitLeader(List.of(2, 3, 4, 5));
    scenario.runFor(10_000);
    scenario.write(leaderId);
    assertEquals(term + 1, scenario.getStatus(leaderId).term());
  }

  @Test
  void leaderOutlastsAPauseWhileTheFailureDetectorsHaveNotReconnected() {
    Scenario scenario = new Scenario(ClusterSettings.create(5));
    long term = scenario.getStatus(1).term();
    // The detectors last saw controller 1 paused, while its appends arrive again.
    scenario.getController(1).pause();
    scenario.runFor(1);
    scenario.getController(1).getThread().resume();
    scenario.runTraffic(1, 2, 200);
    scenario.getController(1).getThread().pause();
    scenario.runFor(300);
    scenario.getController(1).start();
    scenario.write(2);
    assertEquals(term, scenario.getStatus(2).term());
  }

  @Test
  void oneElectionFollowsAnEvenSplitWhoseConnectionsReturnOneByOne() {
    Scenario scenario = new Scenario(ClusterSettings.createReference());
    for (int split = 0; split < 5; split++) {
      scenario.network.partition(SimulatedCluster.listIds(1, 24));
      scenario.runFor(1500);
      long term = scenario.getStatus(1).term();
      scenario.network.healGradually(2250);
      scenario.runFor(3000);
      scenario.write(48);
      assertEquals(term + 1, scenario.getStatus(48).term());
    }
  }

  @Test
  void remaining25KeepCommittingAfter23Die() {
    Scenario scenario = new Scenario(ClusterSettings.createReference());
    SimulatedCluster.listIds(1, 23).forEach(id -> scenario.getController(id).crash());
    scenario.measureWriteGapMillis(48);
    scenario.runFor(500);
    assertEquals(scenario.write(48), scenario.read(24));
  }

  @Test
  void onlyOneOfTwoConcurrentCandidatesWinsATerm() {
    Scenario scenario = new Scenario(3);
    List<PeerMessage> heartbeats = new ArrayList<>();
    scenario.network.setDropFilter(
        (_, _, message) -> message.hasAppend() && heartbeats.add(message));
    scenario.waitUntil(() -> !heartbeats.isEmpty());
    scenario.network.setDropFilter((senderId, receiverId, _) -> senderId != 1 && receiverId != 1);
    for (int successorId : List.of(2, 3)) {
      PeerMessage.Builder message = heartbeats.getFirst().toBuilder();
      message.getAppendBuilder().getHandoverBuilder().setSuccessorId(successorId);
      scenario.network.deliver(1, successorId, message.build());
    }
    scenario.runFor(50);
    assertTrue(scenario.getController(2).isLeader() ^ scenario.getController(3).isLeader());
    scenario.assertRecovers();
  }

  @Test
  void leadershipMovesOnRequestButNotToADeadController() {
    Scenario scenario = new Scenario(5);
    scenario.await(scenario.getAdministration(3).transferLeadership(5));
    assertTrue(scenario.getController(5).isLeader());
    scenario.getController(2).crash();
    scenario.runFor(200);
    scenario.awaitFailure(
        scenario.getAdministration(3).transferLeadership(2), Reason.INVALID_ARGUMENT);
    scenario.awaitFailure(
        scenario.getAdministration(3).transferLeadership(9), Reason.INVALID_ARGUMENT);
  }
}
