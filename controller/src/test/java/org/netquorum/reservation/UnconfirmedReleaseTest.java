package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reason;
import org.netquorum.model.Demand;
import org.netquorum.model.LegRole;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Route;
import org.netquorum.runtime.Caller;
import org.netquorum.runtime.ConnectionOrder;

/** A release or shrink in progress causes no definite refusal, and no reply precedes the log. */
class UnconfirmedReleaseTest {
  /** The controller at which {@link ScriptedCluster} submits resizes and releases. */
  private static final int ORIGIN_ID = 2;

  private static final long TIMEOUT_MILLIS = 1000;

  // Directed link 0 leads from a to b; the detour over c is smaller.
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "a c 300 20", "c b 300 20");
  private final ReservationManager origin = cluster.replicas.get(ORIGIN_ID - 1).manager;
  private int slot;

  @BeforeEach
  void reserveMostOfTheDirectLink() {
    slot = cluster.await(cluster.reserve(1, "old", "a", "b", 900)).orElseThrow().record().slot();
    cluster.confirmsIngress = false;
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void requestThatWouldFitWaitsForTheConfirmation(long remainingMbps) {
    startShrink(remainingMbps);
    var reply = cluster.reserve(1, "new", "a", "b", 800);
    cluster.advanceMillis(TIMEOUT_MILLIS / 2);
    assertFalse(reply.isDone());

    cluster.confirmsIngress = true;
    assertTrue(cluster.await(reply).orElseThrow().installed());
  }

  @Test
  void waitingRequestHasNoEffectOnceItsTokenIsRevoked() {
    // Otherwise the request would return through the queue, for a search at its origin.
    cluster.leaderRepairs = true;
    startShrink(0);
    cluster.replicas.getFirst().writer.delayedFence =
        cluster.takeFence().withRequest(77, ConnectionOrder.NONE);
    var reply = cluster.reserve(1, "new", "a", "b", 800);
    cluster.advanceMillis(TIMEOUT_MILLIS / 2);

    cluster.admission.setTokenValidator(tokenId -> tokenId != 77);
    cluster.confirmsIngress = true;
    cluster.assertRefused(Reason.OVERLOADED, reply);
    assertNull(cluster.getState().findRecord("new"));
  }

  @Test
  void laterResizeDoesNotHideAnUnconfirmedShrink() {
    startShrink(100);
    var reply = cluster.reserve(1, "new", "a", "b", 800);
    cluster.resize("old", 150);
    cluster.advanceMillis(TIMEOUT_MILLIS / 2);

    cluster.confirmsIngress = true;
    assertTrue(cluster.await(reply).orElseThrow().installed());
    assertEquals(950, cluster.getBookedMbps(0));
  }

  @Test
  void requestGetsARetryableErrorIfNoConfirmationArrives() {
    startShrink(0);

    cluster.assertRefused(Reason.OVERLOADED, cluster.reserve(1, "new", "a", "b", 800));
    assertRefusedWithoutWaiting(Reason.OVERLOADED, cluster.reserve(1, "new", "a", "b", 800));
    cluster.confirmsIngress = true;
    cluster.advanceMillis(2 * TIMEOUT_MILLIS);
    assertNull(cluster.getState().findRecord("new"));
  }

  @Test
  void requestThatWouldNotFitIsRefusedWithoutWaiting() {
    startShrink(500);

    assertRefusedWithoutWaiting(Reason.NO_CAPACITY, cluster.reserve(1, "new", "a", "b", 501));
  }

  @ParameterizedTest
  @EnumSource(names = {"RELEASE", "RESIZE"})
  void refusalDoesNotWaitForAReleaseOrShrinkThatFollowedIt(Request.Kind kind) {
    cluster.commit(createDirectReserve("small"));
    startShrink(0);
    var reply = cluster.reserve(1, "new", "a", "b", 950);
    cluster.advanceMillis(20);
    cluster.commit(
        Request.newBuilder()
            .setKind(Request.Kind.RESIZE)
            .setBandwidthMbps(100)
            .setId("small")
            .setCheckedSequence(cluster.getState().getLastSequence()));
    cluster.commit(
        Request.newBuilder()
            .setKind(kind)
            .setBandwidthMbps(1)
            .setId("small")
            .setCheckedSequence(cluster.getState().getLastSequence())
            .setWaitsForInstall(true));
    cluster.advanceMillis(20);
    assertFalse(reply.isDone());

    origin.getInstallListener().onIngressConfirmed(slot, LegRole.FORWARD_PRIMARY, getRevision());
    assertRefusedWithoutWaiting(Reason.NO_CAPACITY, reply);
  }

  @Test
  void reserveAtTheRecordLimitWaitsForTheSlotOfAReleasedRecord() {
    startShrink(0);
    cluster.limitHeap(0);
    cluster.commit(createDirectReserve("new"));
    cluster.advanceMillis(TIMEOUT_MILLIS / 2);
    assertNull(cluster.getState().findRecord("new"));

    cluster.confirmsIngress = true;
    cluster.advanceMillis(100);
    assertEquals(1, cluster.getState().findRecord("new").bandwidthMbps());
  }

  @Test
  void nextRequestGetsThePathThatTheReleaseOpened() {
    confirmShrink(startShrink(0));

    var reply = cluster.reserve(ORIGIN_ID, "new", "a", "b", 200);
    cluster.confirmsIngress = true;
    assertArrayEquals(
        new int[] {0}, cluster.await(reply).orElseThrow().record().getCurrentPath().links());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void linkReadAgreesWithTheReply(long remainingMbps) {
    var reply = startShrink(remainingMbps);
    cluster.advanceMillis(2 * TIMEOUT_MILLIS);
    assertEquals(900, startLinkRead(0).resultNow());
    assertFalse(reply.isDone());

    confirmShrink(reply);
    assertEquals(remainingMbps, startLinkRead(0).resultNow());
  }

  @Test
  void linkReadAfterAConfirmedReplyWaitsUntilTheConfirmationIsVisible() {
    var reply = startShrink(0);
    cluster.visibleLimit = cluster.getState().getLastIndex();
    cluster.confirmsIngress = true;
    assertTrue(cluster.await(reply).orElseThrow().installed());
    CompletableFuture<Boolean> isRetiring = new CompletableFuture<>();
    cluster
        .replicas
        .getLast()
        .manager
        .getReader()
        .readBookings(
            Caller.LOCAL,
            bookings -> bookings.getBookedMbps(0) > bookings.getReservedMbps(0),
            isRetiring);
    cluster.advanceMillis(TIMEOUT_MILLIS);
    assertFalse(isRetiring.isDone());

    cluster.visibleLimit = Long.MAX_VALUE;
    assertFalse(cluster.await(isRetiring));
  }

  @Test
  void inventoryChangeWaitsForTheConfirmation() {
    startShrink(0);
    var reply = cluster.loadTopology(ScriptedCluster.createTopology("a b 500 10"));
    cluster.advanceMillis(TIMEOUT_MILLIS / 2);

    cluster.confirmsIngress = true;
    cluster.await(reply);
    assertEquals(500, cluster.getState().getInventory().getCapacityMbps(0));
  }

  @Test
  void inventoryChangeIsRefusedDefinitelyOnlyIfNoConfirmationWouldHelp() {
    startShrink(400);

    assertRefusedWithoutWaiting(
        Reason.NO_CAPACITY, cluster.loadTopology(ScriptedCluster.createTopology("a b 399 10")));
    cluster.assertRefused(
        Reason.OVERLOADED, cluster.loadTopology(ScriptedCluster.createTopology("a b 400 10")));
  }

  @Test
  void inventoryChangeCanUseTheBandwidthOfAConfirmedRelease() {
    confirmShrink(startShrink(0));

    cluster.await(
        cluster.loadTopology(
            ScriptedCluster.createTopology("a b 500 10", "a c 300 20", "c b 300 20")));
    assertEquals(500, cluster.getState().getInventory().getCapacityMbps(0));
  }

  /** Shrinks the reservation, or releases it if {@code remainingMbps} is 0. */
  private CompletableFuture<Optional<ReservationView>> startShrink(long remainingMbps) {
    var reply = remainingMbps == 0 ? cluster.release("old") : cluster.resize("old", remainingMbps);
    cluster.advanceMillis(20);
    assertFalse(reply.isDone());
    return reply;
  }

  private void confirmShrink(CompletableFuture<Optional<ReservationView>> reply) {
    origin.getInstallListener().onIngressConfirmed(slot, LegRole.FORWARD_PRIMARY, getRevision());
    assertTrue(cluster.await(reply).orElseThrow().installed());
  }

  private Request.Builder createDirectReserve(String id) {
    Demand demand = cluster.getState().getRecord(slot).demand();
    return Request.newBuilder()
        .setId(id)
        .setBandwidthMbps(1)
        .setDemand(WireValues.encodeDemand(demand))
        .addCandidates(Route.newBuilder().addLinks(0));
  }

  private long getRevision() {
    return cluster.getState().getRecord(slot).revision();
  }

  private CompletableFuture<Long> startLinkRead(int directedLink) {
    CompletableFuture<Long> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getLast()
        .manager
        .getReader()
        .readBookings(Caller.LOCAL, bookings -> bookings.getBookedMbps(directedLink), reply);
    cluster.advanceMillis(20);
    return reply;
  }

  private void assertRefusedWithoutWaiting(Reason expected, CompletableFuture<?> reply) {
    cluster.advanceMillis(TIMEOUT_MILLIS / 10);
    assertTrue(reply.isDone());
    cluster.assertRefused(expected, reply);
  }
}
