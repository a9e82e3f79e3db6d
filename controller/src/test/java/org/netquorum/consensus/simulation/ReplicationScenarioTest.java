package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.model.StateClass;

class ReplicationScenarioTest {
  @Test
  void readAtALaggingFollowerWaitsForACommandThatTouchesAllKeys() {
    Scenario scenario = new Scenario(3);
    scenario.network.setDropFilter(
        (_, receiverId, message) -> receiverId == 3 && Scenario.carriesEntries(message));
    long version =
        scenario.await(
            scenario.workload.write(
                scenario.getController(1), StateClass.OWNERSHIP, ReplicatedLog.ALL_KEYS));
    var read =
        scenario.workload.read(scenario.getController(3), StateClass.OWNERSHIP, Scenario.KEY);
    scenario.runFor(50);
    scenario.network.setDropFilter(null);
    assertEquals(version, scenario.await(read));
  }

  /** The follower's second rejection names the index that the leader probed, with a lower term. */
  @Test
  void followerWhoseTermsAlternateWithTheLeadersCatchesUp() {
    Scenario scenario = new Scenario(3);
    for (int leaderId : List.of(3, 1, 3)) {
      scenario.network.setDropFilter((senderId, _, message) ->
          Scenario.carriesEntries(message) || (message.hasVoteRequest() && senderId != leaderId));
      scenario.network.partition(List.of(2, leaderId));
      scenario.runFor(1000);
      scenario.awaitLeader(List.of(leaderId));
    }
    scenario.network.setDropFilter(null);
    scenario.network.partition(List.of(3));
    scenario.write(scenario.awaitLeader(List.of(1)));
    scenario.network.heal();
    scenario.waitUntil(
        () -> scenario.getStatus(3).commitIndex() == scenario.getStatus(1).commitIndex());
  }

  @Test
  void leaderSendsABatchToOneRelayPerRegionAndItsAckToItsOwnRelay() {
    Scenario scenario = new Scenario(ClusterSettings.createReference());
    scenario.runFor(1500);
    List<Integer> receiverIds = new ArrayList<>();
    scenario.network.setDropFilter((senderId, receiverId, message) -> {
      if (senderId == 1
          && (Scenario.carriesEntries(message) || message.hasAcks() || message.hasNotice())) {
        receiverIds.add(receiverId);
      }
      return false;
    });
    scenario.write(1);
    scenario.runFor(100);
    assertEquals(8 + 1, receiverIds.size());
  }

  @Test
  void distantMajorityGetsFewerBatches() {
    Scenario scenario =
        new Scenario(new ClusterSettings("secret", 16, 0, 2, 5, 0, UnaryOperator.identity()));
    scenario.runFor(1500);
    Set<Long> rounds = new HashSet<>();
    scenario.network.setDropFilter((_, _, message) -> {
      if (Scenario.carriesEntries(message)) {
        rounds.add(message.getAppend().getRound());
      }
      return false;
    });
    for (int millis = 0; millis < 1000; millis++) {
      var _ = scenario.startWrite(1);
      scenario.runFor(1);
    }
    scenario.runFor(100);
    assertTrue(
        rounds.size() > 300 && rounds.size() <= 1000 / 3 + 2, rounds.size() + " batches in 1 s");
  }

  @Test
  void directAcknowledgementsSaveTheTripBackThroughTheLeader() {
    long directMillis = measureFarthestWriteMillis(UnaryOperator.identity());
    long noticeMillis = measureFarthestWriteMillis(ConsensusOptions::withCommitNoticesOnly);
    assertTrue(directMillis + 20 < noticeMillis, directMillis + " and " + noticeMillis + " ms");
  }

  /** Group 0 is the leader's region. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void silentRelayIsBypassedBeforeTheFailureDetectorNotices(int groupIndex) {
    Scenario scenario =
        new Scenario(ClusterSettings.createReference().withMaxDetectionMillis(1500));
    scenario.resize(45, 4);
    scenario.runFor(1500);
    List<Integer> relayIds = new ArrayList<>();
    scenario.network.setDropFilter((_, _, message) -> {
      message.getAppend().getPlan().getGroupsList().forEach(g -> relayIds.add(g.getRelayId()));
      return false;
    });
    scenario.write(1);
    scenario.getController(relayIds.get(groupIndex)).pause();
    long gapMillis = scenario.measureWriteGapMillis(1);
    assertTrue(gapMillis < 400, gapMillis + " ms");
  }

  @Test
  void overloadRefusesReservationsLetsOwnershipPassAndRecovers() {
    Scenario scenario = new Scenario(3);
    CompletableFuture<Long> lastAccepted = scenario.startWrite(1);
    CompletableFuture<Long> write = lastAccepted;
    for (int count = 0; count < 100 && !write.isDone(); count++) {
      lastAccepted = write;
      write = scenario.startWrite(1);
    }
    assertEquals("OVERLOADED", write.exceptionNow().getMessage());
    var ownership = scenario.workload.write(scenario.getController(1), StateClass.OWNERSHIP, 1);
    assertTrue(scenario.await(ownership) < scenario.await(lastAccepted));
    scenario.write(2);
  }

  @Test
  void loadOf200000EntriesCausesNoElection() {
    Scenario scenario =
        new Scenario(ClusterSettings.create(3).withOptions(UnaryOperator.identity()));
    long term = scenario.getStatus(1).term();
    for (int count = 1; count <= 200_000; count++) {
      var _ = scenario.startWrite(2);
      if (count % 5000 == 0) {
        scenario.runFor(25);
      }
    }
    assertTrue(scenario.write(3) > 200_000);
    assertEquals(term, scenario.getStatus(3).term());
  }

  @Test
  void malformedPayloadClosesTheConnectionAndChangesNothing() {
    Scenario scenario = new Scenario(3);
    List<PeerMessage> appends = new ArrayList<>();
    scenario.network.setDropFilter(
        (_, _, message) -> Scenario.carriesEntries(message) && appends.add(message));
    var _ = scenario.startWrite(1);
    scenario.waitUntil(() -> !appends.isEmpty());
    PeerMessage.Builder malformed = appends.getFirst().toBuilder();
    malformed
        .getAppendBuilder()
        .addTerms(malformed.getTerm())
        .addPayloads(ByteString.fromHex("0aff"));
    var statusBefore = scenario.getStatus(2);
    assertThrows(
        UncheckedIOException.class, () -> scenario.network.deliver(1, 2, malformed.build()));
    assertEquals(statusBefore, scenario.getStatus(2));
  }

  private static long measureFarthestWriteMillis(UnaryOperator<ConsensusOptions> customizer) {
    Scenario scenario = new Scenario(ClusterSettings.createReference().withOptions(customizer));
    scenario.runFor(1500);
    long startMillis = scenario.getMillis();
    scenario.write(48);
    return scenario.getMillis() - startMillis;
  }
}
