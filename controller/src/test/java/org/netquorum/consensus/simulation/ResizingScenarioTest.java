package org.netquorum.consensus.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.wire.LeaseGrant;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.model.EventQueue;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.ConnectionOrder;
import org.netquorum.runtime.WriteFence;

/** The traces that break naive resizing, on five controllers in the regions 1-3 and 4-5. */
class ResizingScenarioTest {
  private final Scenario scenario = new Scenario(5);
  private final SimulatedNetwork network = scenario.network;

  @Test
  void unsafeSizesAreRefusedWithTheViolatedInequality() {
    assertEquals(
        "write_quorum 2 and read_quorum 4 violate W >= M (N = 5, M = 3)",
        scenario.awaitFailure(scenario.startResize(4, 2, 4), Reason.INVALID_ARGUMENT));
    assertEquals(
        "write_quorum 3 and read_quorum 2 violate W + R > N (N = 5, M = 3)",
        scenario.awaitFailure(scenario.startResize(1, 3, 2), Reason.INVALID_ARGUMENT));
    assertEquals(
        new QuorumSize(3, 3),
        scenario.getAdministration(4).getQuorum(StateClass.RESERVATION).size());
  }

  @Test
  void pinSurvivesRestartsAndExcludesThePolicy() {
    QuorumSize size = new QuorumSize(4, 2);
    scenario.await(scenario.getAdministration(3).pinQuorum(StateClass.RESERVATION, size, "test"));
    scenario.runTraffic(1, 2, 1000);
    scenario.cluster.getControllers().forEach(SimulatedController::crash);
    scenario.assertRecovers();

    var setting = scenario.getAdministration(5).getQuorum(StateClass.RESERVATION);
    assertEquals(
        new LogAdministration.QuorumSetting(size, false, "test", setting.index()), setting);
    scenario.awaitFailure(scenario.startResize(5, 3, 3), Reason.INVALID_ARGUMENT);
    scenario.await(scenario.getAdministration(5).unpinQuorum(StateClass.RESERVATION, "test"));
    scenario.await(scenario.startResize(5, 3, 3));
  }

  @Test
  void leasedReadNeedsOnlyTheNearestReplicas() {
    long version = scenario.write(1);
    scenario.resize(4, 2);
    network.setDropFilter((_, receiverId, message) -> message.hasReadRequest() && receiverId <= 3);
    assertEquals(version, scenario.read(5));
  }

  @Test
  void writeWaitsForTheRaisedQuorumUntilItIsLowered() {
    scenario.resize(5, 1);
    scenario.getController(5).crash();
    var write = scenario.startWrite(2);
    scenario.runFor(2000);
    assertFalse(write.isDone());
    scenario.await(scenario.startResize(2, 4, 2));
    scenario.await(write);
  }

  @Test
  void minorityLeaderCannotResizeItselfIntoCommitting() {
    scenario.resize(4, 2);
    network.partition(List.of(1, 2));
    var _ = scenario.startResize(1, 3, 3);
    var _ = scenario.startResize(1, 2, 4);
    var minorityWrite = scenario.startWrite(1);
    int leaderId = scenario.awaitLeader(List.of(3, 4, 5));
    scenario.await(scenario.startResize(leaderId, 3, 3));
    scenario.write(leaderId);
    assertFalse(minorityWrite.isDone());
    scenario.assertRecovers();
  }

  @Test
  void loweringWaitsForTheLeasesOfUnreachableReaders() {
    scenario.resize(4, 2);
    network.partition(List.of(4, 5));
    var lowering = scenario.startResize(1, 3, 3);
    scenario.runTraffic(1, 5, 1000);
    scenario.await(lowering);
  }

  @Test
  void clockStepAtTheLeaderDoesNotShortenTheLeaseWait() {
    scenario.resize(4, 2);
    network.partition(List.of(4, 5));
    var lowering = scenario.startResize(1, 3, 3);
    scenario.runFor(10);
    scenario.getController(1).getThread().stepClock(700 * EventQueue.MILLISECOND);
    scenario.runTraffic(1, 5, 1000);
    scenario.await(lowering);
  }

  @Test
  void readerLosesItsSmallQuorumWithItsLease() {
    scenario.resize(4, 2);
    network.partition(List.of(4, 5));
    scenario.await(scenario.startResize(1, 3, 3));
    scenario.write(1);
    scenario.assertReadRefused(5);
  }

  @Test
  void readOfCommittedEntriesAsksAMajorityDespiteItsLease() {
    scenario.resize(5, 1);
    scenario.runFor(500);
    AtomicBoolean isLagging = new AtomicBoolean(true);
    network.setDropFilter((_, receiverId, message) ->
        isLagging.get() && receiverId == 5 && Scenario.carriesEntries(message));
    var write = scenario.startWrite(1);
    scenario.runFor(50);
    ReplicatedLog log = scenario.getController(5).getLog();
    long committedIndex = scenario.getController(1).getLog().getAppliedIndex();
    List<Long> readIndexes = new ArrayList<>();
    for (boolean needsCommitted : new boolean[] {false, true}) {
      log.read(
          StateClass.RESERVATION,
          ReplicatedLog.ALL_KEYS,
          () -> needsCommitted,
          confirmed -> readIndexes.add(confirmed ? log.getAppliedIndex() : -1));
    }
    scenario.runFor(50);
    isLagging.set(false);
    scenario.await(write);
    scenario.runFor(200);
    assertEquals(List.of(committedIndex - 1, committedIndex), readIndexes, "the read indexes");
  }

  @Test
  void leaseIsNotRenewedWithoutAnEntryThatTouchesAllClasses() {
    scenario.resize(5, 1);
    scenario.runFor(500);
    List<Integer> holderIds = new ArrayList<>();
    AtomicBoolean isLagging = new AtomicBoolean(true);
    network.setDropFilter((_, receiverId, message) -> {
      message.getAppend().getGrantsList().forEach(grant -> holderIds.add(grant.getControllerId()));
      return isLagging.get() && receiverId == 5 && Scenario.carriesEntries(message);
    });
    scenario
        .getController(1)
        .getLog()
        .propose(
            StateClass.RESERVATION,
            new long[] {ReplicatedLog.ALL_KEYS},
            scenario.workload.createCommand(1));
    scenario.runFor(300);
    holderIds.clear();
    scenario.runFor(500);
    assertEquals(Set.of(1, 2, 3, 4), Set.copyOf(holderIds));
    isLagging.set(false);
    scenario.waitUntil(() -> holderIds.contains(5));
  }

  @Test
  void noLeaseIsGrantedBeforeOldEntriesReachTheNewQuorum() {
    network.setDropFilter(
        (_, receiverId, message) -> receiverId >= 4 && Scenario.carriesEntries(message));
    scenario.write(1);
    scenario.resize(4, 2);
    scenario.assertReadRefused(5);
  }

  @Test
  void noLeaseIsGrantedBeforeTheLeaderCommitsInItsTerm() {
    scenario.resize(4, 2);
    long oldTerm = scenario.getStatus(1).term();
    List<LeaseGrant> grants = new ArrayList<>();
    network.setDropFilter((_, _, message) -> {
      if (message.getTerm() > oldTerm) {
        grants.addAll(message.getAppend().getGrantsList());
      }
      return Scenario.carriesEntries(message);
    });
    // Only controller 1 stores this lowering; it could still win a later term and commit it.
    var _ = scenario.startResize(1, 3, 3);
    scenario.runFor(300);
    network.partition(List.of(1));
    int leaderId = scenario.awaitLeader(List.of(2, 3, 4, 5));
    scenario.runFor(700);
    assertTrue(scenario.getController(leaderId).isLeader());
    assertEquals(List.of(), grants);
  }

  @Test
  void newLeaderWaitsOneLeaseDurationBeforeLowering() {
    scenario.resize(4, 2);
    network.partition(List.of(1, 2));
    int leaderId = scenario.awaitLeader(List.of(3, 4, 5));
    var lowering = scenario.startResize(leaderId, 3, 3);
    scenario.runTraffic(leaderId, 1, 1000);
    scenario.await(lowering);
  }

  /** Figure 8 of the Raft paper. */
  @Test
  void copiesOfAnEarlierTermsEntryDoNotCommitIt() {
    Scenario figure =
        new Scenario(
            ClusterSettings.create(5)
                .withOptions(options ->
                    options.withLimits(new ConsensusOptions.Limits(50, 999, 99_999, 16))));
    allowOnlyCandidate(figure, 5, Scenario::carriesEntries);
    var write = figure.startWrite(1);
    figure.runFor(50);
    figure.network.partition(List.of(1));
    figure.awaitLeader(List.of(5));
    figure.runFor(900);

    // Controller 1 is elected again, and spreads its old entry but none of its new term.
    allowOnlyCandidate(
        figure, 1, message -> message.getAppend().getTermsList().contains(message.getTerm()));
    figure.network.partition(List.of(5));
    figure.awaitLeader(List.of(1));
    figure.runFor(500);
    assertEquals(figure.getStatus(1).lastIndex() - 1, figure.getStatus(4).lastIndex());

    // Controller 5 wins with its entry of the term in between, and replaces the old entry.
    allowOnlyCandidate(figure, 5, _ -> false);
    figure.network.partition(List.of(1));
    figure.waitUntil(() -> figure.getController(4).getLog().getLeaderId() == 5);
    figure.write(5);
    assertFalse(write.isDone());
  }

  private static void allowOnlyCandidate(
      Scenario figure, int candidateId, Predicate<PeerMessage> dropped) {
    figure.network.setDropFilter((senderId, _, message) ->
        (message.hasVoteRequest() && senderId != candidateId) || dropped.test(message));
  }

  @Test
  void pipelinedPinIsSupersededOnlyByAnotherConnection() {
    Scenario scenario = new Scenario(3);
    var fence = new WriteFence(scenario.getStatus(2).commitIndex(), 0, 0, false);
    scenario.await(startPin(scenario, fence.withRequest(0, new ConnectionOrder(7, 1))));
    scenario.await(startPin(scenario, fence.withRequest(0, new ConnectionOrder(7, 2))));
    scenario.await(
        startPin(scenario, new WriteFence(scenario.getStatus(1).lastIndex(), 0, 0, true)));

    var superseded = startPin(scenario, fence.withRequest(0, new ConnectionOrder(7, 3)));
    scenario.waitUntil(superseded::isDone);
    assertEquals(Reason.STALE_FENCE, ((ApiException) superseded.exceptionNow()).getReason());
  }

  private static CompletableFuture<Void> startPin(Scenario scenario, WriteFence fence) {
    return scenario
        .getAdministration(2)
        .withFence(fence)
        .pinQuorum(StateClass.RESERVATION, new QuorumSize(2, 2), "scenario");
  }
}
