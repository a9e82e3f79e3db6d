package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.DemandEdit;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.request.ReservationFilter;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.state.ReservationCounts;
import org.netquorum.reservation.wire.Request;
import org.netquorum.routing.PathFinders;
import org.netquorum.runtime.Caller;

class WriteScenariosTest {
  private static final WriteRequest.Endpoints A_TO_B =
      new WriteRequest.Endpoints("a", "b", 1000, null);
  private static final WriteRequest.Endpoints A_TO_PORT_4_OF_B =
      new WriteRequest.Endpoints("a", "b", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 4));

  // Link 0 is the direct path from a to b; links 1 and 2 are a smaller detour.
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "a c 300 20", "c b 300 20");

  @Test
  void concurrentRequestsAdmitExactlyAsManyAsFit() {
    var replies =
        IntStream.range(0, 30)
            .mapToObj(index -> cluster.reserve(1 + index % 3, "r" + index, "a", "b", 100))
            .toList();
    cluster.advanceMillis(1000);
    assertEquals(13, replies.stream().filter(reply -> !reply.isCompletedExceptionally()).count());
    replies.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .forEach(reply -> cluster.assertRefused(Reason.NO_CAPACITY, reply));
    assertEquals(1000, cluster.getBookedMbps(0));
    assertEquals(300, cluster.getBookedMbps(1));
  }

  @Test
  void delayBoundIsInclusive() {
    cluster.assertRefused(
        Reason.NO_PATH,
        cluster.submit(
            1, Request.Kind.RESERVE, "r", 0, 1, new WriteRequest.Endpoints("a", "b", 9, null)));
    assertTrue(
        cluster
            .await(
                cluster.submit(
                    1,
                    Request.Kind.RESERVE,
                    "r",
                    0,
                    1,
                    new WriteRequest.Endpoints("a", "b", 10, null)))
            .orElseThrow()
            .installed());
  }

  @Test
  void repeatedReserveReturnsTheSameRecordAndAnotherBodyIsRefused() {
    long revision =
        cluster.await(cluster.reserve(1, "r", "a", "b", 100)).orElseThrow().record().revision();
    assertEquals(
        revision,
        cluster.await(cluster.reserve(2, "r", "a", "b", 100)).orElseThrow().record().revision());
    cluster.assertRefused(Reason.ALREADY_EXISTS, cluster.reserve(3, "r", "a", "b", 101));
    assertEquals(100, cluster.getBookedMbps(0));
  }

  @Test
  void identicalMatchOnOneSourceIsRefusedUntilItIsReleased() {
    var endpoints =
        new WriteRequest.Endpoints("a", "b", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 8));
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "first", 0, 1, endpoints));
    assertTrue(
        cluster
            .assertRefused(
                Reason.ALREADY_EXISTS,
                cluster.submit(1, Request.Kind.RESERVE, "second", 0, 1, endpoints))
            .getMessage()
            .contains("\"first\""));
    cluster.await(cluster.release("first"));
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "second", 0, 1, endpoints));
  }

  @Test
  void refusedGrowthKeepsTheReservation() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 900));
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.resize("r", 1100));
    assertEquals(900, cluster.getBookedMbps(0));
    assertEquals(
        1000, cluster.await(cluster.resize("r", 1000)).orElseThrow().record().bandwidthMbps());
  }

  @Test
  void resizeThatMovesKeepsBothPathsBookedUntilTheIngressConfirms() {
    cluster.await(cluster.reserve(1, "large", "a", "b", 900));
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.confirmsIngress = false;
    var reply = cluster.resize("r", 200);
    cluster.advanceMillis(500);
    assertEquals(List.of(1000L, 200L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
    cluster.confirmsIngress = true;
    cluster.await(reply);
    assertEquals(List.of(900L, 200L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
  }

  @Test
  void delayedAttemptDoesNotBookWhatItsRetryWasRefused() {
    cluster.replicas.getFirst().withholdsProposals = true;
    cluster.assertRefused(Reason.OUTCOME_UNKNOWN, cluster.reserve(1, "r", "a", "b", 800));
    cluster.await(cluster.reserve(2, "other", "a", "b", 800));
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.reserve(2, "r", "a", "b", 800));
    cluster.await(cluster.release("other"));
    cluster.withheldProposals.forEach(cluster::commit);
    assertNull(cluster.getState().findRecord("r"));
  }

  @Test
  void delayedAttemptDoesNotRecreateAReleasedReservation() {
    cluster.delayNextWrite(1);
    cluster.replicas.getFirst().withholdsProposals = true;
    cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(2000);
    cluster.await(cluster.reserve(2, "r", "a", "b", 100));
    cluster.await(cluster.release("r"));
    cluster.replicas.getFirst().withholdsProposals = false;
    cluster.withheldProposals.forEach(cluster::commit);
    cluster.advanceMillis(5000);
    assertNull(cluster.getState().findRecord("r"));
    assertEquals(0, cluster.getBookedMbps(0));
  }

  @Test
  void repliesThatRevealARemovalWaitForTheOwnershipQuorum() {
    cluster.ownershipVisibleLimit = cluster.getState().getLastIndex();
    var removal = cluster.removeSwitch("b");
    cluster.advanceMillis(100);
    assertTrue(removal.cancel(false));

    var repetition = cluster.removeSwitch("b");
    var write = cluster.reserve(2, "r", "a", "b", 100);
    CompletableFuture<Integer> read = new CompletableFuture<>();
    ReservationReader reader = cluster.replicas.getLast().manager.getReader();
    reader.readBookings(Caller.LOCAL, bookings -> bookings.getInventory().findSwitch("b"), read);
    cluster.advanceMillis(100);
    assertEquals(
        List.of(false, false, false), List.of(repetition.isDone(), write.isDone(), read.isDone()));

    cluster.ownershipVisibleLimit = Long.MAX_VALUE;
    cluster.assertRefused(Reason.NOT_FOUND, repetition);
    assertEquals(-1, cluster.await(read));

    // A later change that removes nothing does not wait.
    cluster.ownershipVisibleLimit = cluster.getState().getLastIndex();
    cluster.await(cluster.loadTopology(ScriptedCluster.createTopology("x y 1000 10")));
  }

  @Test
  void removalOfASwitchStartsOnlyAPauseAfterThePreviousOneIsRevealed() {
    cluster.ownershipVisibleLimit = cluster.getState().getLastIndex();
    var first = cluster.removeSwitch("b");
    cluster.advanceMillis(100);
    assertTrue(first.cancel(false));
    var second = cluster.removeSwitch("c");

    // The first is revealed after 700 ms, when the read leases have expired.
    cluster.advanceMillis(700);
    assertTrue(cluster.getState().getInventory().findSwitch("c") >= 0);
    cluster.advanceMillis(100);
    assertEquals(-1, cluster.getState().getInventory().findSwitch("c"));
    cluster.ownershipVisibleLimit = Long.MAX_VALUE;
    cluster.await(second);
  }

  @Test
  void removalThatABootReplaysIsRevealedOnlyAfterTheReadLeasesHaveExpired() throws IOException {
    cluster.ownershipVisibleLimit = cluster.getState().getLastIndex();
    var _ = cluster.removeSwitch("b");
    cluster.advanceMillis(20);
    ByteString.Output snapshot = ByteString.newOutput();
    cluster.getState().captureSnapshot().writeTo(snapshot);
    ScriptedCluster.Replica booted = cluster.new Replica(4);
    booted.ready = false;
    booted.state.readSnapshot(snapshot.toByteString().newInput()).run();
    booted.ready = true;

    CompletableFuture<Integer> read = new CompletableFuture<>();
    booted
        .manager
        .getReader()
        .readBookings(Caller.LOCAL, bookings -> bookings.getInventory().findSwitch("b"), read);
    cluster.advanceMillis(650);
    assertFalse(read.isDone());
    cluster.advanceMillis(100);
    assertEquals(-1, read.resultNow());
  }

  @Test
  void repliesThatRevealTheReleasesOfARemovalWaitForTheOwnershipQuorum() {
    cluster.await(cluster.reserve(2, "r", "a", "b", 100));
    cluster.ownershipVisibleLimit = cluster.getState().getLastIndex();
    var _ = cluster.removeSwitch("b");
    cluster.advanceMillis(100);

    ReservationReader reader = cluster.replicas.getLast().manager.getReader();
    CompletableFuture<ReservationView> read = new CompletableFuture<>();
    CompletableFuture<ReservationReader.Page> listing = new CompletableFuture<>();
    reader.getReservation("r", Grant.UNRESTRICTED, read);
    reader.listReservations(Caller.LOCAL, ReservationFilter.ALL, 0, 10, listing);
    var release = cluster.release("r");
    cluster.advanceMillis(100);
    assertEquals(
        List.of(false, false, false), List.of(read.isDone(), listing.isDone(), release.isDone()));

    cluster.ownershipVisibleLimit = Long.MAX_VALUE;
    cluster.assertRefused(Reason.NOT_FOUND, read);
    cluster.assertRefused(Reason.NOT_FOUND, release);
    cluster.await(listing);
  }

  @Test
  void refusalsThatRevealARemovalWaitUntilItIsVisible() {
    cluster.visibleLimit = cluster.getState().getLastIndex();
    var removal = cluster.removeSwitch("b");
    cluster.advanceMillis(100);
    assertEquals(-1, cluster.getState().getInventory().findSwitch("b"));

    var write = cluster.reserve(2, "r", "a", "b", 100);
    CompletableFuture<Integer> read = new CompletableFuture<>();
    ReservationReader reader = cluster.replicas.getLast().manager.getReader();
    reader.readBookings(
        Caller.LOCAL, bookings -> Arguments.resolveSwitch(bookings.getInventory(), "b"), read);
    cluster.advanceMillis(100);
    assertEquals(List.of(false, false), List.of(write.isDone(), read.isDone()));

    cluster.visibleLimit = Long.MAX_VALUE;
    cluster.await(removal);
    cluster.assertRefused(Reason.INVALID_ARGUMENT, write);
    cluster.assertRefused(Reason.NOT_FOUND, read);
  }

  @Test
  void attemptQueuedDuringAPauseDoesNotRecreateAReleasedReservation() {
    cluster.await(cluster.reserve(2, "r", "a", "b", 100));
    cluster.delayNextWrite(1);
    var release = cluster.release("r");
    cluster.pauseMillis(2000);
    cluster.await(release);
    cluster.assertRefused(Reason.STALE_FENCE, cluster.reserve(1, "r", "a", "b", 100));
    cluster.await(cluster.reserve(1, "unrelated", "a", "b", 100));
    cluster.advanceMillis(1000);
    assertNull(cluster.getState().findRecord("r"));
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
  }

  @Test
  void writeDoesNotShowAnInstallationThatAReleaseKeptOutOfTheLog() {
    cluster.replicas.getLast().withholdsProposals = true;
    var write = cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(100);
    assertFalse(readReservation("r").installed());
    cluster.release("r");
    assertFalse(cluster.await(write).orElseThrow().installed());
  }

  @Test
  void repliesShowInstalledOnlyOnceTheConfirmationIsLogged() {
    cluster.replicas.getLast().withholdsProposals = true;
    var write = cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(3000);
    assertFalse(readReservation("r").installed());
    // The read has superseded the revision, and the ingress now confirms the new one.
    cluster.advanceMillis(20);
    assertFalse(write.isDone());
    cluster.withheldProposals.forEach(cluster::commit);
    assertTrue(cluster.await(write).orElseThrow().installed());
    assertTrue(readReservation("r").installed());
  }

  private ReservationView readReservation(String id) {
    CompletableFuture<ReservationView> read = new CompletableFuture<>();
    cluster.replicas.get(1).manager.getReader().getReservation(id, Grant.UNRESTRICTED, read);
    return cluster.await(read);
  }

  @Test
  void attemptsWithOneRequestIdTakeEffectOnce() {
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
    cluster.await(cluster.submit(1, Request.Kind.RELEASE, "r", 12, 0, null));
    cluster.assertRefused(
        Reason.NOT_FOUND, cluster.submit(2, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
    assertNull(cluster.getState().findRecord("r"));
    cluster.await(cluster.reserve(1, "r", "a", "b", 50));
    cluster.await(cluster.submit(3, Request.Kind.RELEASE, "r", 12, 0, null));
    assertNotNull(cluster.getState().findRecord("r"));
  }

  @Test
  void replyWaitsUntilItsIndexIsVisible() {
    cluster.visibleLimit = cluster.replicas.getFirst().getAppliedIndex();
    var reply = cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(1000);
    assertNotNull(cluster.getState().findRecord("r"));
    assertFalse(reply.isDone());
    cluster.visibleLimit = Long.MAX_VALUE;
    cluster.await(reply);
  }

  @Test
  void controllerWithoutQuorumRefuses() {
    cluster.replicas.getFirst().ready = false;
    cluster.assertRefused(Reason.NO_QUORUM, cluster.reserve(1, "r", "a", "b", 100));
  }

  @Test
  void staleLinkThatMightHoldAPathGivesStaleView() {
    cluster.setLinkState(0, LinkState.STALE);
    cluster.assertRefused(Reason.STALE_VIEW, cluster.reserve(1, "r", "a", "b", 500));
  }

  /** CRASH-903. The path of such a service has no link. */
  @Test
  void protectionOfAServiceWithinOneSwitchWaitsForAnOverdueView() {
    var service =
        new WriteRequest.Endpoints(
            "a",
            "a",
            1000,
            new TrafficMatch(7, 0, 0, 0, 0, 0, 8),
            DemandOptions.DEFAULT.withService(true, DemandOptions.Payload.ETHERNET));
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 0, 1, service));
    cluster.linkStates.current = false;
    var edit = new DemandEdit(null, null, DemandOptions.Protection.STANDBY, null, null, false);
    CompletableFuture<Optional<ReservationView>> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .writer
        .submitWrite(
            new WriteRequest(
                Request.Kind.RESIZE,
                "r",
                1,
                0,
                1,
                null,
                0,
                0,
                true,
                edit,
                false,
                Grant.UNRESTRICTED,
                () -> false),
            reply);
    cluster.advanceMillis(100);
    assertFalse(reply.isDone());
    cluster.linkStates.current = true;
    cluster.assertRefused(Reason.NO_PATH, reply);
  }

  @Test
  void writeThatWaitsForAStaleLinkSearchesAgainAsSoonAsThatIsFresh() {
    cluster.setLinkState(0, LinkState.STALE);
    var write = cluster.reserve(1, "r", "a", "b", 500);
    cluster.advanceMillis(1100); // The backoff is above 500 ms by now, and ends after 1.5 s.
    cluster.setLinkState(0, LinkState.UP);
    cluster.advanceMillis(150);
    assertEquals(500, cluster.getBookedMbps(0));
    cluster.await(write);
  }

  @Test
  void failureMovesWhatFitsAndRepairRestoresTheRest() {
    IntStream.range(0, 8)
        .forEach(index -> cluster.await(cluster.reserve(1, "r" + index, "a", "b", 100)));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(1000);
    assertEquals(new ReservationCounts(8, 5, 0), cluster.getState().getCounts());
    assertEquals(List.of(0L, 300L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
    cluster.setLinkState(0, LinkState.UP);
    cluster.advanceMillis(1000);
    assertEquals(new ReservationCounts(8, 0, 0), cluster.getState().getCounts());
  }

  @Test
  void stalenessAndUnreachableSwitchesDoNotRerouteAnInstalledPath() {
    long revision =
        cluster.await(cluster.reserve(1, "r", "a", "b", 100)).orElseThrow().record().revision();
    cluster.advanceMillis(200);
    for (LinkState state : List.of(LinkState.STALE, LinkState.UNREACHABLE, LinkState.DAMPED)) {
      cluster.setLinkState(0, state);
      cluster.advanceMillis(2000);
    }
    assertEquals(revision, cluster.getState().findRecord("r").revision());
  }

  @Test
  void restorationWaitsForABrieflyStaleDetourButNotForEver() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.advanceMillis(200);
    cluster.setLinkState(1, LinkState.STALE);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(1000);
    assertEquals(ReservationRecord.Phase.ACTIVE, cluster.getState().findRecord("r").phase());
    cluster.setLinkState(1, LinkState.UP);
    cluster.advanceMillis(700);
    assertEquals(100, cluster.getBookedMbps(1));

    cluster.setLinkState(0, LinkState.STALE);
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.advanceMillis(1000);
    assertEquals(100, cluster.getBookedMbps(2));
    cluster.advanceMillis(1000);
    assertEquals(ReservationRecord.Phase.DOWN, cluster.getState().findRecord("r").phase());
  }

  @Test
  void restorationWaitsIfItsSearchPrecededAnOverdueStalenessCheck() {
    ReservationRecord record =
        cluster.await(cluster.reserve(1, "r", "a", "b", 100)).orElseThrow().record();
    var bookings = cluster.getState().getBookings();
    ScriptedLinks links = new ScriptedLinks();
    PathPlanner planner = new PathPlanner(PathFinders::createUnindexed, links, links);
    links.setLinkState(0, LinkState.DOWN);
    links.setLinkState(1, LinkState.DOWN);
    links.current = false;
    PathPlanner.RestorationSearch failure = planner.planRestoration(bookings, record, _ -> 0);
    links.setLinkState(1, LinkState.STALE);
    links.current = true;
    assertTrue(planner.mayHavePath(bookings, record, failure));
  }

  @Test
  void everyFailureOfAPathHasItsOwnWaitForAStaleDetour() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.setLinkState(1, LinkState.STALE);
    for (int count = 0; count < 3; count++) {
      cluster.setLinkState(0, LinkState.DOWN);
      cluster.advanceMillis(1000);
      assertEquals(ReservationRecord.Phase.ACTIVE, cluster.getState().findRecord("r").phase());
      cluster.setLinkState(0, LinkState.UP);
      cluster.advanceMillis(1000);
    }
  }

  @Test
  void lateViewMovesWhatFitsAndMarksNothingDown() {
    IntStream.range(0, 8)
        .forEach(index -> cluster.await(cluster.reserve(1, "r" + index, "a", "b", 100)));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.setViewLate(true);
    cluster.advanceMillis(200);
    assertEquals(300, cluster.getBookedMbps(1));
    cluster.assertRefused(Reason.STALE_VIEW, cluster.reserve(1, "new", "b", "a", 1));
    cluster.advanceMillis(3000);
    assertEquals(0, cluster.getState().getCounts().down());
    cluster.setViewLate(false);
    cluster.advanceMillis(1000);
    assertEquals(5, cluster.getState().getCounts().down());
  }

  @Test
  void secondFailureDuringARerouteEndsAsDown() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    assertEquals(100, cluster.getBookedMbps(1));
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.confirmsIngress = true;
    cluster.advanceMillis(1000);
    assertEquals(ReservationRecord.Phase.DOWN, cluster.getState().findRecord("r").phase());
    assertEquals(0, cluster.getBookedMbps(1));
  }

  @Test
  void releaseThatRacesARerouteLeavesNoBooking() {
    for (int delayMillis = 0; delayMillis < 40; delayMillis++) {
      cluster.setLinkState(0, LinkState.UP);
      cluster.await(cluster.reserve(1, "r", "a", "b", 100));
      cluster.setLinkState(0, LinkState.DOWN);
      cluster.advanceMillis(delayMillis);
      cluster.await(cluster.release("r"));
      cluster.advanceMillis(800);
      assertEquals(0, cluster.getState().getSlotLimit());
      assertEquals(
          0, cluster.getBookedMbps(0) + cluster.getBookedMbps(1) + cluster.getBookedMbps(2));
    }
  }

  @Test
  void inventoryChangeThatOverbooksIsRefusedWithTheReservationsNamed() {
    cluster.await(cluster.reserve(1, "video", "a", "b", 600));
    ApiException error =
        cluster.assertRefused(
            Reason.NO_CAPACITY,
            cluster.loadTopology(ScriptedCluster.createTopology("a b 500 10", "a c 900 20")));
    assertTrue(error.getMessage().contains("\"video\""), error.getMessage());
    assertEquals(300, cluster.getState().getInventory().getCapacityMbps(2));
  }

  @Test
  void delayChangeThatBreaksTheBoundReroutes() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.await(cluster.loadTopology(ScriptedCluster.createTopology("a b 1000 5000")));
    cluster.advanceMillis(1000);
    assertEquals(List.of(0L, 100L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
  }

  @Test
  void topologyOfManyChunksAppliesAtomically() {
    String[] links =
        IntStream.range(0, 40_000)
            .mapToObj(index -> "s" + index + " s" + (index + 1) + " 100 1")
            .toArray(String[]::new);
    assertEquals(
        40_004,
        cluster
            .await(cluster.loadTopology(ScriptedCluster.createTopology(links)))
            .inventory()
            .getSwitchCount());
  }

  @Test
  void recabledPortIsRefused() {
    assertTrue(
        cluster
            .assertRefused(
                Reason.INVALID_ARGUMENT,
                cluster.loadTopology(ScriptedCluster.createTopology("a d 1 1")))
            .getMessage()
            .startsWith("links[0].source_port"));
  }

  @Test
  void egressPortOfALinkIsRefused() {
    var endpoints =
        new WriteRequest.Endpoints("a", "b", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 3));
    assertEquals(
        "match.egress_port 3 must be an access port, but belongs to a link of switch \"b\"",
        cluster
            .assertRefused(
                Reason.INVALID_ARGUMENT,
                cluster.submit(1, Request.Kind.RESERVE, "r", 0, 1, endpoints))
            .getMessage());
    assertEquals(0, cluster.getBookedMbps(0));
  }

  @Test
  void linkOnAnEgressPortIsRefusedUntilTheRelease() {
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 0, 1, A_TO_PORT_4_OF_B));
    assertEquals(
        "a new link uses port 4 of switch \"b\", the match.egress_port of reservation \"r\"",
        cluster.assertRefused(Reason.INVALID_ARGUMENT, addLinkOnPort4OfB()).getMessage());
    assertEquals(3, cluster.getState().getInventory().getSwitchCount());
    cluster.await(cluster.release("r"));
    assertEquals(4, cluster.await(addLinkOnPort4OfB()).inventory().getSwitchCount());
  }

  @Test
  void reserveIsRefusedIfItsEgressPortBecomesALinkBeforeTheCommit() {
    cluster.replicas.get(1).withholdsProposals = true;
    var reply = cluster.submit(2, Request.Kind.RESERVE, "r", 0, 1, A_TO_PORT_4_OF_B);
    cluster.await(addLinkOnPort4OfB());
    cluster.replicas.get(1).withholdsProposals = false;
    cluster.commit(cluster.withheldProposals.getFirst());
    cluster.assertRefused(Reason.INVALID_ARGUMENT, reply);
    assertNull(cluster.getState().findRecord("r"));
  }

  private CompletableFuture<InventoryUpdate> addLinkOnPort4OfB() {
    return cluster.loadTopology(
        ScriptedCluster.createTopology("a b 1000 10", "a c 300 20", "c b 300 20", "b d 100 1"));
  }
}
