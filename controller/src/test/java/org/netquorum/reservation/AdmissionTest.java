package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.migration.MigratingStateMachine;
import org.netquorum.migration.wire.LegacyCommand;
import org.netquorum.model.ManualScheduler;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.admission.Admission;
import org.netquorum.reservation.inventory.TopologyMerger;
import org.netquorum.reservation.state.DecisionListener;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.InventoryChunk;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Revisions;
import org.netquorum.reservation.wire.Route;
import org.netquorum.reservation.wire.StoredDemand;
import org.netquorum.routing.PathFinders;
import org.netquorum.runtime.WorkClass;

/** Sends proposals directly to admission. Two links of 100 Mbit/s lead from switch 0 to 1. */
class AdmissionTest {
  private static final int ORIGIN_ID = 1;
  private static final StoredDemand DEMAND =
      StoredDemand.newBuilder().setDestination(1).setMaxDelayMicros(1000).build();

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ReservationStateMachine state = new ReservationStateMachine(ORIGIN_ID);
  private final ReservationCounters counters = new ReservationCounters();
  private final List<Long> shedIds = new ArrayList<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private final ScriptedLeader leader =
      new ScriptedLeader(
          scheduler, new MigratingStateMachine(state)::apply, (_, id) -> shedIds.add(id));
  private long searchNanos = 100_000;
  private Runnable beforeSearch = () -> {};
  private long lastProposalId;

  AdmissionTest() {
    ScriptedLinks links = new ScriptedLinks();
    var planner = new PathPlanner(PathFinders::createUnindexed, links, links);
    leader.startAdmission(
        state,
        new Admission.Routing(
            new LeaderPathSearch(planner, counters),
            task ->
                scheduler.schedule(
                    searchNanos,
                    () -> {
                      beforeSearch.run();
                      task.run();
                    }),
            links));
    state.addDecisionListener(
        new DecisionListener() {
          @Override
          public void onRequestDecided(
              long id, int attempt, long checkedSequence, Outcome outcome) {
            outcomes.add(outcome);
          }

          @Override
          public void onRestorationDecided(int slot, long expectedRevision, Outcome outcome) {
            outcomes.add(outcome);
          }
        });
    sendInventory("a b 100 1", "a b 100 2");
    leader.commitAllEntries();
  }

  @Test
  void newLeaderDecidesAfterTheUncommittedTailOfItsLog() {
    Request.Builder first = createReserve("first", 60);
    sendRequest(first);
    leader.endLeadership();
    leader.startLeadership();
    sendRequest(first);
    sendRequest(createReserve("second", 60));
    sendRequest(createReserve("third", 60));

    assertOutcomes(Outcome.APPLIED, Outcome.APPLIED, Outcome.APPLIED, Outcome.NO_CAPACITY);
    assertEquals(2, state.getCounts().total());
    assertArrayEquals(new int[] {2}, state.findRecord("second").getCurrentPath().links());
  }

  @Test
  void decisionsOfARejectedBlockAreDiscarded() {
    sendRequest(createReserve("rejected", 100));
    leader.endLeadership();
    leader.truncateUncommittedEntries();
    leader.startLeadership();
    sendRequest(createReserve("kept", 100));

    assertOutcomes(Outcome.APPLIED);
    assertNull(state.findRecord("rejected"));
    assertArrayEquals(new int[] {0}, state.findRecord("kept").getCurrentPath().links());
  }

  @Test
  void searchThatOutlastsItsLeadershipAppendsNothing() {
    sendRequest(createReserve("first", 60));
    sendRequest(createReserve("searching", 60));
    leader.endLeadership();
    leader.startLeadership();

    assertOutcomes(Outcome.APPLIED);
    assertEquals(1, counters.getCount(Counter.REPAIR_PATH));
  }

  @Test
  void copiesOfAnAttemptThatSearchConcurrentlyBookOnePath() {
    sendRequest(createReserve("first", 90));
    Request.Builder repeated = createReserve("repeated", 40);
    sendRequest(repeated);
    sendRequest(repeated);

    assertOutcomes(Outcome.APPLIED, Outcome.APPLIED, Outcome.APPLIED);
    assertEquals(40, state.getBookings().getBookedMbps(2));
  }

  @Test
  void releaseDuringASearchSupersedesTheReserve() {
    sendRequest(createReserve("first", 60));
    sendRequest(createReserve("searching", 60));
    sendRequest(createRequest(Request.Kind.RELEASE, "searching"));

    assertOutcomes(Outcome.APPLIED, Outcome.NOT_FOUND, Outcome.SUPERSEDED);
  }

  @Test
  void slowSearchesDelayNoOtherProposalAndAreLeftToTheOrigins() {
    searchNanos = 60_000_000;
    sendRequest(createReserve("first", 100));
    for (int index = 0; index < 5000; index++) {
      sendRequest(createReserve("r" + index, 1));
    }
    sendRequest(createRequest(Request.Kind.RELEASE, "absent"));
    scheduler.advanceMillis(10);
    assertEquals(Outcome.NOT_FOUND, outcomes.getLast());

    scheduler.advanceMillis(100);
    assertEquals(5002, outcomes.size());
    int conflictCount = Collections.frequency(outcomes, Outcome.CONFLICT);
    assertTrue(conflictCount > 4900, conflictCount + " conflicts");
    assertEquals(conflictCount, counters.getCount(Counter.REPAIR_SKIPPED));
  }

  @Test
  void twentyThousandLosersPerSecondGetNoConflictWhenEachSearchResultTakesThreeMillis() {
    searchNanos = 3_000_000;
    sendRequest(createReserve("first", 100));
    for (int count = 1; count <= 4000; count++) {
      sendRequest(createReserve("r" + count, 1));
      if (count % 20 == 0) {
        scheduler.advanceMillis(1);
      }
    }
    scheduler.advanceMillis(100);

    assertEquals(0, Collections.frequency(outcomes, Outcome.CONFLICT));
    assertEquals(101, Collections.frequency(outcomes, Outcome.APPLIED));
    assertEquals(3900, Collections.frequency(outcomes, Outcome.NO_CAPACITY));
  }

  @Test
  void retrySearchesBeforeWaitingFirstAttempts() {
    sendRequest(createReserve("first", 100));
    for (int index = 0; index < 3000; index++) {
      sendRequest(createReserve("r" + index, 101).setAttempt(1000 + index));
    }
    sendRequest(createReserve("retry", 50).setAttempt(1).setFirstAttemptSequence(1));
    scheduler.advanceMillis(100);

    assertNotNull(state.findRecord("retry"));
    int decisionIndex = outcomes.lastIndexOf(Outcome.APPLIED);
    assertTrue(decisionIndex < 1000, "decisionIndex " + decisionIndex);
  }

  @Test
  void requestIsRefusedAlthoughItsLinkIsFreeBeforeEachSearch() {
    sendRequest(createReserve("first", 100).setCandidates(0, Route.newBuilder().addLinks(2)));
    raceForFirstLink();

    assertEquals(1, Collections.frequency(outcomes, Outcome.NO_CAPACITY));
    assertEquals(1, counters.getCount(Counter.REPAIR_REFUSAL));
  }

  @Test
  void requestThatAwaitsAReleaseSearchesRarelyAndEndsAtItsDeadline() {
    sendRequest(createReserve("first", 100).setCandidates(0, Route.newBuilder().addLinks(2)));
    releaseAndAwait("first");
    raceForFirstLink();

    assertEquals(1, Collections.frequency(outcomes, Outcome.RELEASE_UNCONFIRMED));
    long searchCount = counters.getCount(Counter.REPAIR_REFUSAL);
    assertTrue(searchCount <= 10, searchCount + " searches");
  }

  /** Sends a refusal. For 2 s, the first link is then free except during the leader's searches. */
  private void raceForFirstLink() {
    beforeSearch =
        () -> {
          sendRequest(createReserve("competitor", 100));
          releaseAndAwait("competitor");
          var confirmation =
              Revisions.newBuilder().addSlots(1).addRevisions(state.getLastSequence());
          scheduler.schedule(
              1_000_000,
              () ->
                  sendProposal(
                      WorkClass.CONFIRMATION,
                      Proposal.newBuilder().setConfirmations(confirmation)));
        };
    beforeSearch.run();
    sendRequest(
        createReserve("refused", 100)
            .clearCandidates()
            .setRefusal(Refusal.newBuilder().addFullLinks(0).addFullLinks(2)));
    scheduler.advanceMillis(2000);
  }

  private void releaseAndAwait(String id) {
    leader.commitAllEntries();
    sendRequest(createRequest(Request.Kind.RELEASE, id).setWaitsForInstall(true));
    leader.commitAllEntries();
  }

  @Test
  void waitingProposalsAreDecidedByClassAndInOneBlock() {
    sendRequest(createReserve("old", 10));
    assertOutcomes(Outcome.APPLIED);
    leader.setWritable(false);
    sendRequest(createReserve("new", 10));
    sendProposal(WorkClass.RESTORATION, createRestoration(/* expectedRevision= */ 1));
    sendProposal(
        WorkClass.RELEASE,
        Proposal.newBuilder().setRequest(createRequest(Request.Kind.RELEASE, "absent")));
    sendConfirmation(state.findRecord("old").revision());
    assertOutcomes();

    leader.setWritable(true);
    assertEquals(1, leader.uncommittedEntries.size());
    assertKeysOfLastBlock("old", "absent", "new");
    assertOutcomes(Outcome.NOT_FOUND, Outcome.SUPERSEDED, Outcome.APPLIED);
  }

  @Test
  void stalledReplicationShedsRequestsButNeitherDecisionsNorConfirmations() {
    sendRequest(createReserve("decided", 10));
    leader.setWritable(false);
    long shedId = sendRequest(createReserve("shed", 10));
    scheduler.advanceMillis(10);
    sendConfirmation(state.findRecord("decided").revision());
    scheduler.advanceMillis(3000);
    leader.setWritable(true);

    assertOutcomes(Outcome.APPLIED);
    assertEquals(List.of(shedId), shedIds);
    assertTrue(state.findRecord("decided").isConfirmed());
  }

  @Test
  void eachProposalOfABurstIsEitherShedOrDecided() {
    leader.setWritable(false);
    IntStream.range(0, 70_000).forEach(_ -> sendRequest(createRequest(Request.Kind.RESIZE, "r")));
    leader.setWritable(true);
    scheduler.advanceMillis(10);

    assertTrue(shedIds.size() > 1000, shedIds.size() + " proposals were shed");
    assertEquals(70_000, outcomes.size() + shedIds.size());
  }

  @Test
  void queueThatIsFullOfRequestsAcceptsConfirmationsReleasesAndRestorations() {
    sendRequest(createReserve("moved", 10));
    sendRequest(createReserve("released", 10));
    assertOutcomes(Outcome.APPLIED, Outcome.APPLIED);
    leader.setWritable(false);
    IntStream.range(0, 70_000).forEach(_ -> sendRequest(createRequest(Request.Kind.RESIZE, "r")));
    scheduler.advanceMillis(1);
    assertEquals(lastProposalId, shedIds.getLast());
    long revision = state.findRecord("moved").revision();
    sendConfirmation(revision);
    sendProposal(
        WorkClass.RELEASE,
        Proposal.newBuilder().setRequest(createRequest(Request.Kind.RELEASE, "released")));
    sendProposal(WorkClass.RESTORATION, createRestoration(revision));
    leader.setWritable(true);
    leader.commitAllEntries();
    assertEquals(revision, state.findRecord("moved").confirmedRevision());
    assertNull(state.findRecord("released"));
    assertArrayEquals(new int[] {2}, state.findRecord("moved").getCurrentPath().links());
  }

  @Test
  void controllerThatDoesNotLeadKeepsProposalsOnlyForATransfer() {
    leader.endLeadership();
    sendRequest(createReserve("expired", 10));
    scheduler.advanceMillis(1500);
    sendRequest(createReserve("kept", 10));
    scheduler.advanceMillis(100);
    leader.startLeadership();

    assertOutcomes(Outcome.APPLIED);
    assertNull(state.findRecord("expired"));
    assertEquals(List.of(), shedIds);
  }

  @Test
  void pathOfAnEarlierInventoryIsNeitherBookedNorSearchedAgain() {
    sendRequest(createReserve("old", 10));
    assertOutcomes(Outcome.APPLIED);
    sendInventory("a b 100 9000", "a b 100 9000");
    assertArrayEquals(
        new long[] {ReplicatedLog.ALL_KEYS}, leader.uncommittedEntries.getLast().keys());
    sendRequest(createReserve("new", 10));
    sendProposal(WorkClass.RESTORATION, createRestoration(state.findRecord("old").revision()));

    assertOutcomes(Outcome.CONFLICT, Outcome.CONFLICT);
  }

  @Test
  void firstAttemptOfAnEarlierInventoryIsNotBookedAlthoughItsPathIsValid() {
    sendInventory("a b 100 900", "a b 100 2");
    sendRequest(createReserve("new", 10));
    assertOutcomes(Outcome.CONFLICT);
  }

  @Test
  void restorationSurvivesAnInventoryChangeThatKeepsItsPathValid() {
    sendRequest(createReserve("old", 10));
    assertOutcomes(Outcome.APPLIED);
    sendInventory("a b 100 900", "a b 100 2");
    sendProposal(WorkClass.RESTORATION, createRestoration(state.findRecord("old").revision()));
    assertOutcomes(Outcome.APPLIED);
  }

  @Test
  void decisionsFollowUncommittedCommandsOfTheFirstReleaseWithHigherRevisions() {
    leader.endLeadership();
    var reserve =
        LegacyCommand.Request.newBuilder()
            .setId("old")
            .setRequestId(-1)
            .setBandwidthMbps(60)
            .setDemand(DEMAND)
            .setInventoryRevision(state.getInventory().getRevision())
            .addCandidates(LegacyCommand.Route.newBuilder().addLinks(0));
    long logIndex =
        leader.appendEntry(
            new long[0], LegacyCommand.newBuilder().setRequest(reserve).build().toByteString());
    leader.startLeadership();
    sendRequest(createReserve("new", 60));

    assertOutcomes(Outcome.APPLIED);
    assertEquals(logIndex, state.findRecord("old").revision());
    assertTrue(state.findRecord("new").revision() > logIndex);
    assertArrayEquals(new int[] {2}, state.findRecord("new").getCurrentPath().links());
  }

  private Request.Builder createRequest(Request.Kind kind, String id) {
    return Request.newBuilder()
        .setKind(kind)
        .setId(id)
        .setRequestId(++lastProposalId)
        .setCheckedSequence(state.getLastSequence())
        .setInventoryRevision(state.getInventory().getRevision());
  }

  /** Returns a reserve whose only candidate is the first link. */
  private Request.Builder createReserve(String id, long bandwidthMbps) {
    return createRequest(Request.Kind.RESERVE, id)
        .setBandwidthMbps(bandwidthMbps)
        .setDemand(DEMAND)
        .addCandidates(Route.newBuilder().addLinks(0));
  }

  /** Returns a restoration that moves slot 0 to the second link. */
  private Proposal.Builder createRestoration(long expectedRevision) {
    return Proposal.newBuilder()
        .setRestore(
            Restore.newBuilder()
                .setInventoryRevision(state.getInventory().getRevision())
                .addChanges(
                    Restore.Change.newBuilder()
                        .setExpectedRevision(expectedRevision)
                        .addCandidates(Route.newBuilder().addLinks(2))));
  }

  private long sendRequest(Request.Builder request) {
    return sendProposal(WorkClass.REQUEST, Proposal.newBuilder().setRequest(request));
  }

  private void sendConfirmation(long revision) {
    sendProposal(
        WorkClass.CONFIRMATION,
        Proposal.newBuilder()
            .setConfirmations(Revisions.newBuilder().addSlots(0).addRevisions(revision)));
  }

  private void sendInventory(String... links) {
    Inventory base = state.getInventory();
    var change =
        TopologyMerger.computeChange(base, ScriptedCluster.createTopology(links), List.of("r"));
    sendProposal(
        WorkClass.REQUEST,
        Proposal.newBuilder()
            .setInventoryChunk(
                InventoryChunk.newBuilder().setLast(true).setData(change.toByteString())));
  }

  /** Returns the id of the proposal. */
  private long sendProposal(WorkClass workClass, Proposal.Builder proposal) {
    proposal.setId(++lastProposalId).setWorkClass(workClass.ordinal());
    leader.receiveProposals(ORIGIN_ID, List.of(proposal.build()));
    return lastProposalId;
  }

  private void assertKeysOfLastBlock(String... expectedIds) {
    assertArrayEquals(
        List.of(expectedIds).stream().mapToLong(ReservationKeys::hashId).toArray(),
        leader.uncommittedEntries.getLast().keys());
  }

  /** Asserts the outcomes that commit within 20 ms and after the previous call. */
  private void assertOutcomes(Outcome... expected) {
    scheduler.advanceMillis(20);
    assertEquals(List.of(expected), outcomes);
    outcomes.clear();
  }
}
