package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.AckBatch;
import org.netquorum.consensus.wire.Origin;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.ReadRequest;

/** Two processes of one member, as after a host was cloned or replaced. */
class DuplicateProcessScenarioTest {
  @Test
  void cloneThatHasNotJoinedCompletesNoQuorum() {
    Scenario scenario = new Scenario(3);
    scenario.network.partition(List.of(1, 2));
    SimulatedController clone = scenario.cluster.startClone(2);
    scenario.assertNoLeader(List.of(3));
    assertFalse(clone.isLeader());
    scenario.write(1);
    scenario.assertReadRefused(3);
    scenario.cluster.removeDuplicate(2, false);
    scenario.assertRecovers();
  }

  @Test
  void originalExitsWhenItReceivesTheEntryOfItsClone() {
    Scenario scenario = new Scenario(3);
    SimulatedController clone = scenario.cluster.startClone(2);
    scenario.runTraffic(1, 3, 3000);
    assertTrue(
        scenario
            .awaitExit(scenario.getController(2))
            .contains("another process has joined the cluster as c2"));
    scenario.waitUntil(clone.getLog()::isReady);

    // A supervisor restarts the original, on the side of the former leader.
    scenario.network.partition(List.of(1, 2));
    scenario.getController(2).start();
    var write = scenario.startWrite(1);
    scenario.runFor(5000);
    assertFalse(write.isDone());
    assertFalse(scenario.getStatus(2).confirmed());
    scenario.write(3);
  }

  @Test
  void runtimeRecordOfAReplacedHostDoesNotCount() {
    Scenario scenario = new Scenario(3);
    replaceBehindPartition(scenario, List.of(3));
    scenario.network.partition(List.of(2, 3));
    scenario.restartControllers(List.of(3), SimulatedController::killProcess);
    scenario.write(1);
    scenario.awaitExit(scenario.getController(3));
    assertEquals(List.of(3), scenario.getStatus(2).duplicateIds());
    scenario.getController(3).start();
    scenario.assertNoLeader(List.of(2, 3));
    assertTrue(scenario.getController(3).isRunning(), "the record was used again");
    scenario.assertReadRefused(2);
  }

  @Test
  void replacedProcessThatIsNotToldCompletesNoQuorum() {
    Scenario scenario = new Scenario(3);
    replaceBehindPartition(scenario, List.of(3));
    scenario.network.setDropFilter((_, _, message) -> message.hasAnnouncement());
    scenario.network.partition(List.of(2, 3));
    scenario.assertNoLeader(List.of(2, 3));
    scenario.write(1);
    scenario.assertReadRefused(3);
  }

  @Test
  void relayedAckOfAReplacedProcessIsNotCounted() {
    Scenario scenario = new Scenario(3);
    replaceBehindPartition(scenario, List.of(3));
    // The next partition lets the process learn of its replacement, which clears its record.
    var replacedStatus = scenario.getController(3).getRecords().getRuntimeRecord().getStatus();
    scenario.network.partition(List.of(1));
    long commitIndex = scenario.getStatus(1).commitIndex();
    var _ = scenario.startWrite(1);
    scenario.runFor(20);
    Ack.Builder ack =
        Ack.newBuilder()
            .setControllerId(3)
            .setStatus(replacedStatus)
            .setMatchIndex(scenario.getStatus(1).lastIndex());
    scenario.network.deliver(
        2,
        1,
        PeerMessage.newBuilder()
            .setTerm(scenario.getStatus(1).term())
            .setOrigin(Origin.newBuilder().setControllerId(2))
            .setAcks(AckBatch.newBuilder().addAcks(ack))
            .build());
    assertFalse(scenario.getStatus(1).commitIndex() > commitIndex);
  }

  @Test
  void readerDiscardsTheAnswerOfAProcessThatAnotherAnswerReplaces() {
    Scenario scenario = new Scenario(5);
    replaceBehindPartition(scenario, List.of(4, 5));
    scenario.network.setDropFilter(
        (senderId, _, message) -> senderId == 3 && !message.hasReadReply());
    scenario.network.partition(List.of(3, 4, 5));
    scenario.write(1);
    scenario.assertReadRefused(4);
  }

  /** Only without tolerated rollbacks can the other half confirm a clone. */
  @Test
  void halfOfTheMembersAnswerNoReadWithoutALease() {
    Scenario scenario =
        new Scenario(
            ClusterSettings.create(4)
                .withOptions(
                    options -> ConsensusOptions.create(options.localId(), options.members(), 0)));
    replaceBehindPartition(scenario, List.of(3, 4));
    scenario.write(1);
    scenario.assertReadRefused(3);
  }

  @Test
  void halfOfTheMembersAnswerReadsUntilTheirLeasesExpire() {
    Scenario scenario = new Scenario(4);
    long version = scenario.write(1);
    scenario.runFor(300);
    scenario.network.partition(List.of(3, 4));
    assertEquals(version, scenario.read(3));
    scenario.runFor(700);
    scenario.assertReadRefused(3);
  }

  @Test
  void cloneCountsTowardTheWriteQuorumOnlyAfterTheLeaseOfTheOriginal() {
    Scenario scenario = new Scenario(3);
    scenario.resize(3, 1);
    scenario.network.partition(List.of(3));
    scenario.cluster.startClone(3);
    scenario.read(3);
    scenario.runTraffic(1, 3, 1000);
    scenario.write(1);
  }

  @Test
  void delayedAckOfADeadBootDoesNotReplaceItsSuccessor() {
    Scenario scenario = new Scenario(3);
    List<PeerMessage> heldAcks = new ArrayList<>();
    scenario.restartControllers(List.of(3), SimulatedController::crash);
    scenario.network.setDropFilter(
        (senderId, _, message) -> senderId == 3 && message.hasAcks() && heldAcks.add(message));
    scenario.waitUntil(() -> !heldAcks.isEmpty());
    scenario.network.setDropFilter(null);
    scenario.restartControllers(List.of(3), SimulatedController::crash);
    scenario.waitUntil(scenario.getController(3).getLog()::isReady);
    scenario.network.deliver(3, 1, heldAcks.getFirst());
    scenario.runFor(1000);
    assertTrue(scenario.getController(3).isRunning());
  }

  /** Two leaders name the same boot of c5. The entry of the earlier term commits. */
  @Test
  void uncommittedSecondEntryOfABootDoesNotReplaceThatBoot() {
    Scenario scenario = new Scenario(5);
    long lastIndex = scenario.getStatus(1).lastIndex();
    scenario.network.setDropFilter((_, _, message) -> Scenario.carriesEntries(message));
    scenario.restartControllers(List.of(5), SimulatedController::crash);
    scenario.waitUntil(() -> scenario.getStatus(1).lastIndex() > lastIndex);

    // c2 wins the next term, and its entries reach only c5.
    scenario.network.partition(List.of(1));
    scenario.network.setDropFilter((senderId, receiverId, message) ->
        (message.hasVoteRequest() && senderId != 2)
            || (Scenario.carriesEntries(message) && receiverId != 5));
    scenario.waitUntil(() -> scenario.getStatus(2).lastIndex() >= lastIndex + 2);

    // c1 wins the term after that, and commits its entry for c5.
    scenario.network.partition(List.of(2));
    scenario.network.setDropFilter(
        (senderId, _, message) -> message.hasVoteRequest() && senderId != 1);
    scenario.awaitLeader(List.of(1));
    scenario.waitUntil(scenario.getController(5).getLog()::isReady);

    scenario.network.setDropFilter(null);
    scenario.network.partition(List.of(2, 5));
    scenario.runFor(1000);
    assertTrue(scenario.getController(5).isRunning());
    scenario.restartControllers(List.of(5), SimulatedController::killProcess);
    scenario.runFor(1000);
    assertTrue(scenario.getStatus(5).confirmed());
    assertEquals(List.of(), scenario.getStatus(2).duplicateIds());
    scenario.assertRecovers();
  }

  @Test
  void delayedRelayOfADeadLeadersAppendReportsNoDuplicate() {
    Scenario scenario = new Scenario(5);
    List<PeerMessage> heldAppends = new ArrayList<>();
    scenario.network.setDropFilter((_, receiverId, message) ->
        receiverId == 5 && message.hasAppend() && heldAppends.add(message));
    scenario.waitUntil(() -> !heldAppends.isEmpty());
    scenario.network.setDropFilter(null);
    scenario.restartControllers(List.of(1), SimulatedController::crash);
    scenario.waitUntil(scenario.cluster::areMembersReady);

    scenario.network.deliver(4, 5, heldAppends.getFirst());
    assertEquals(List.of(), scenario.getStatus(5).duplicateIds());
    scenario.network.deliver(1, 5, heldAppends.getFirst());
    assertEquals(List.of(1), scenario.getStatus(5).duplicateIds());
  }

  /** One commit covers the entry of a boot and the entry of the clone that replaces it. */
  @Test
  void bootThatIsConfirmedAfterItsReplacementAnswersNoReadAndExits() {
    Scenario scenario = new Scenario(3);
    long lastIndex = scenario.getStatus(1).lastIndex();
    scenario.restartControllers(List.of(3), SimulatedController::crash);
    scenario.waitUntil(() -> scenario.getStatus(1).lastIndex() > lastIndex);
    replaceBehindPartition(scenario, List.of(3));
    assertEquals(lastIndex, scenario.getStatus(3).lastIndex());

    scenario.network.partition(List.of(scenario.network.getCloneAddress(3)));
    scenario.waitUntil(() -> scenario.getStatus(3).commitIndex() == lastIndex + 2);
    scenario.network.partition(List.of(3));
    scenario.waitUntil(() -> scenario.getStatus(3).confirmed());

    List<PeerMessage> replies = new ArrayList<>();
    scenario.network.setDropFilter(
        (_, _, message) -> message.hasReadReply() && replies.add(message));
    scenario.network.deliver(
        2,
        3,
        PeerMessage.newBuilder()
            .setOrigin(Origin.newBuilder().setControllerId(2))
            .setReadRequest(ReadRequest.newBuilder().addKeys(Scenario.KEY))
            .build());
    assertTrue(replies.isEmpty(), "a replaced process answered");
    assertTrue(scenario.awaitExit(scenario.getController(3)).contains("replaces this one"));
  }

  /** Cuts {@code isolatedIds} off, and lets a clone of the last of them join the other side. */
  private static void replaceBehindPartition(Scenario scenario, List<Integer> isolatedIds) {
    scenario.network.partition(isolatedIds);
    scenario.waitUntil(scenario.cluster.startClone(isolatedIds.getLast()).getLog()::isReady);
    scenario.runFor(100);
  }
}
