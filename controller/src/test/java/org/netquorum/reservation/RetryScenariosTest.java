package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.manager.ReservationManager;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.request.WriteStart;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.WriteFence;
import org.netquorum.server.api.CallFences;
import org.netquorum.server.api.FenceSource;

/** Writes whose attempts are delayed, repeated, or cannot succeed for a long time. */
class RetryScenariosTest {
  private static final WriteRequest.Endpoints A_TO_B =
      new WriteRequest.Endpoints("a", "b", 1000, null);

  // Link 0 is the direct path from a to b; links 1 and 2 are a detour.
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "a c 2000 20", "c b 2000 20");

  @Test
  void proposedWriteIsNotRefusedByTheTimeoutOfItsInventoryRead() {
    ScriptedCluster.Replica replica = cluster.replicas.getFirst();
    replica.withholdsProposals = true;
    cluster.loadTopology(
        ScriptedCluster.createTopology("a b 1000 10", "a c 2000 20", "c b 2000 20", "x y 100 1"));
    cluster.advanceMillis(10);
    var reply = cluster.reserve(1, "r", "x", "y", 10);
    cluster.commit(cluster.withheldProposals.removeFirst());

    cluster.assertRefused(Reason.OUTCOME_UNKNOWN, reply);
    cluster.commit(cluster.withheldProposals.getFirst());
    assertNotNull(cluster.getState().findRecord("r"));
  }

  @Test
  void retryThatHasNotStartedGetsTheRefusalOfAnEarlierAttempt() {
    var endpoints =
        new WriteRequest.Endpoints("a", "b", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 8));
    cluster.await(cluster.submit(2, Request.Kind.RESERVE, "first", 0, 1, endpoints));
    ScriptedCluster.Replica replica = cluster.replicas.getFirst();
    replica.withholdsProposals = true;
    cluster.assertRefused(
        Reason.OUTCOME_UNKNOWN, cluster.submit(1, Request.Kind.RESERVE, "r", 11, 1, endpoints));

    replica.ready = false;
    var retry = cluster.submit(1, Request.Kind.RESERVE, "r", 11, 1, endpoints);
    cluster.commit(cluster.withheldProposals.getFirst());
    replica.ready = true;
    replica.withholdsProposals = false;

    assertTrue(
        cluster.assertRefused(Reason.ALREADY_EXISTS, retry).getMessage().contains("\"first\""));
  }

  @Test
  void requestIdOfAnotherWriteDoesNotSuppressThisOne() {
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 1, 100, A_TO_B));
    cluster.await(cluster.submit(1, Request.Kind.RESIZE, "r", 1, 200, null));
    assertEquals(200, cluster.getState().findRecord("r").bandwidthMbps());

    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "other", 1, 100, A_TO_B));
    cluster.await(cluster.submit(1, Request.Kind.RELEASE, "r", 1, 0, null));
    assertNull(cluster.getState().findRecord("r"));
    assertEquals(100, cluster.getBookedMbps(0));
  }

  @Test
  void retryWhoseOutcomeIsEvictedHasNoEffect() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.advanceMillis(5000);
    cluster.await(cluster.submit(1, Request.Kind.RESIZE, "r", 11, 200, null));
    cluster.await(cluster.resize("r", 300));
    evictRequestHistory();
    cluster.advanceMillis(5000);
    long revision = cluster.getState().findRecord("r").revision();

    ApiException error =
        cluster.assertRefused(
            Reason.OUTCOME_UNKNOWN,
            cluster.submit(3, Request.Kind.RESIZE, "r", 11, 5100, 200, null));
    assertTrue(error.getMessage().contains("retry_age_ms 5100"), error.getMessage());
    // This retry waits in the socket of a paused controller, so it is older than it states.
    cluster.delayNextWrite(2);
    cluster.pauseMillis(20_000);
    cluster.assertRefused(
        Reason.OUTCOME_UNKNOWN, cluster.submit(2, Request.Kind.RESIZE, "r", 11, 5200, 200, null));
    assertEquals(revision, cluster.getState().findRecord("r").revision());
    assertEquals(300, cluster.getState().findRecord("r").bandwidthMbps());
  }

  @Test
  void retryWithinAFullHistoryTakesEffectOnce() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    evictRequestHistory();
    cluster.advanceMillis(5000);
    cluster.await(cluster.submit(1, Request.Kind.RESIZE, "r", 11, 1000, 200, null));
    assertEquals(200, cluster.getState().findRecord("r").bandwidthMbps());
    cluster.await(cluster.resize("r", 300));
    cluster.await(cluster.submit(3, Request.Kind.RESIZE, "r", 11, 1100, 200, null));
    assertEquals(300, cluster.getState().findRecord("r").bandwidthMbps());
  }

  @Test
  void recentRetryThatHasOnlyAnAgeTakesEffectAfterARestartOfAllControllers() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    evictRequestHistory();
    cluster.advanceMillis(20_000);
    assertEquals("200 Mbit/s", retryResizeAfterRestart(11, 200, /* coversRetryAge= */ true));

    assertEquals("300 Mbit/s", retryResizeAfterRestart(12, 300, /* coversRetryAge= */ false));
  }

  /**
   * Retries a resize of "r" whose first attempt was lost 8 s ago, at a process that has no position
   * from that time. Returns the bandwidth in the reply, or the reason of the error.
   */
  private String retryResizeAfterRestart(
      long requestId, long bandwidthMbps, boolean coversRetryAge) {
    var request =
        new WriteRequest(
            Request.Kind.RESIZE,
            "r",
            requestId,
            8000,
            bandwidthMbps,
            null,
            0,
            0,
            true,
            () -> false);
    WriteFence fence = cluster.takeFence();
    long callId = requestId + 100;
    var attempt =
        new CallFences.Attempt(
            fence, FenceSource.WITHOUT_LOG, callId, fence.nanos(), fence.nanos(), coversRetryAge);
    CompletableFuture<Optional<ReservationView>> reply = new CompletableFuture<>();
    ReservationManager manager = cluster.replicas.getFirst().manager;
    manager.submitWrite(
        ClientId.LOCAL,
        request,
        new WriteStart(
            fence,
            attempt.getSequenceBeforeRequest(request.retryAgeMillis()),
            attempt.getFirstSentNanos(request.retryAgeMillis()),
            fence.nanos(),
            true,
            callId),
        reply);
    try {
      return cluster.await(reply).orElseThrow().record().bandwidthMbps() + " Mbit/s";
    } catch (ApiException error) {
      return error.getReason().name();
    }
  }

  /** Fills the history with applied resizes of "r" that change nothing. */
  private void evictRequestHistory() {
    commitFullHistory(
        Request.newBuilder()
            .setKind(Request.Kind.RESIZE)
            .setId("r")
            .setBandwidthMbps(cluster.getState().findRecord("r").bandwidthMbps()));
  }

  private void commitFullHistory(Request.Builder request) {
    for (int count = 0; count < 1 << 19; count++) {
      cluster.commit(request.setCheckedSequence(cluster.getState().getLastSequence()));
    }
  }

  @Test
  void refusalsDoNotEvictAppliedRequests() throws IOException {
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
    cluster.await(cluster.submit(1, Request.Kind.RELEASE, "r", 12, 0, null));
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.await(cluster.submit(1, Request.Kind.RESIZE, "r", 13, 200, null));
    cluster.await(cluster.resize("r", 300));
    commitFullHistory(Request.newBuilder().setKind(Request.Kind.RELEASE).setId("absent"));
    cluster.reloadSnapshots();

    cluster.await(cluster.submit(2, Request.Kind.RESIZE, "r", 13, 200, null));
    cluster.await(cluster.submit(2, Request.Kind.RELEASE, "r", 12, 0, null));
    assertEquals(300, cluster.getBookedMbps(0));
    cluster.assertRefused(
        Reason.NOT_FOUND, cluster.submit(2, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
  }

  @Test
  void requestsOfDifferentIdsWithEqualHistoryKeysAllTakeEffect() {
    List<String> ids = List.of("1", "2", "3");
    ids.forEach(id -> cluster.await(cluster.reserve(1, id, "a", "b", 100)));
    // A request_id that equals the code point of a one-character id cancels it in the key.
    cluster.await(cluster.submit(1, Request.Kind.RELEASE, "1", '1', 0, null));
    var second = cluster.submit(1, Request.Kind.RELEASE, "2", '2', 0, null);
    var third = cluster.submit(1, Request.Kind.RELEASE, "3", '3', 0, null);
    cluster.await(second);
    cluster.await(third);
    assertEquals(0, cluster.getBookedMbps(0));
  }

  @Test
  void outcomeThatTheFirstReleaseStoredWithoutItsIdAcknowledgesNoOtherWrite() throws IOException {
    List.of("1", "2")
        .forEach(id ->
            cluster.await(cluster.submit(1, Request.Kind.RESERVE, id, id.charAt(0), 100, A_TO_B)));
    cluster.await(cluster.submit(1, Request.Kind.RESIZE, "1", '1', 200, null));
    cluster.leader.endLeadership();
    cluster.reloadSnapshots(header -> {
      for (int index = 0; index < header.getHistory().getIdKeysCount(); index++) {
        header.getHistoryBuilder().setIdKeys(index, 0);
      }
    });
    cluster.leader.startLeadership();

    cluster.assertRefused(
        Reason.OUTCOME_UNKNOWN, cluster.submit(1, Request.Kind.RESIZE, "2", '2', 200, null));
    cluster.assertRefused(
        Reason.OUTCOME_UNKNOWN, cluster.submit(1, Request.Kind.RESERVE, "3", '3', 100, A_TO_B));
    var retry = cluster.submit(1, Request.Kind.RESIZE, "1", '1', 200, null);
    assertEquals(200, cluster.await(retry).orElseThrow().record().bandwidthMbps());
    assertEquals(300, cluster.getBookedMbps(0));
  }

  @Test
  void equalReserveThatRacesAReleaseReturnsTheReservation() {
    cluster.confirmsIngress = false;
    cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(20);
    var second = cluster.reserve(3, "r", "a", "b", 100);
    cluster.advanceMillis(20);
    cluster.release("r");
    assertEquals(100, cluster.await(second).orElseThrow().record().bandwidthMbps());
  }

  @Test
  void retryOfAnAppliedReserveIsNotRefusedAfterItsSwitchIsRemoved() {
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
    cluster.await(cluster.removeSwitch("b"));
    cluster.assertRefused(
        Reason.NOT_FOUND, cluster.submit(2, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
    cluster.assertRefused(
        Reason.INVALID_ARGUMENT, cluster.submit(2, Request.Kind.RESERVE, "r", 12, 100, A_TO_B));
  }

  @Test
  void retryDoesNotReturnALaterReservationWithTheSameId() {
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
    cluster.await(cluster.release("r"));
    cluster.await(cluster.reserve(2, "r", "c", "a", 5));

    cluster.assertRefused(
        Reason.NOT_FOUND, cluster.submit(3, Request.Kind.RESERVE, "r", 11, 100, A_TO_B));
  }

  @Test
  void brokenRecordAtThePathLimitBecomesDownAndStopsProposing() {
    createUnconfirmedPaths();
    cluster.setLinkState(0, LinkState.UP);
    cluster.setLinkState(1, LinkState.DOWN);
    long firstIndex = cluster.getState().getLastIndex();
    cluster.advanceMillis(3000);

    assertEquals(ReservationRecord.Phase.DOWN, cluster.getState().findRecord("r").phase());
    assertTrue(cluster.getState().getLastIndex() - firstIndex < 10);

    cluster.confirmsIngress = true;
    cluster.advanceMillis(2000);
    assertEquals(List.of(100L, 0L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
  }

  @Test
  void resizeAtThePathLimitWaitsForARetirementWithoutProposing() {
    createUnconfirmedPaths();
    cluster.setLinkState(0, LinkState.UP);
    cluster.reserve(1, "large", "a", "c", 1900);
    cluster.advanceMillis(100);
    long firstIndex = cluster.getState().getLastIndex();
    var reply = cluster.resize("r", 200);
    cluster.advanceMillis(2000);
    assertTrue(cluster.getState().getLastIndex() - firstIndex < 10);

    cluster.confirmsIngress = true;
    assertEquals(200, cluster.await(reply).orElseThrow().record().bandwidthMbps());
  }

  /** Reroutes "r" until it has 16 paths, of which the current one is the detour. */
  private void createUnconfirmedPaths() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.advanceMillis(100);
    cluster.confirmsIngress = false;
    for (int failure = 0; failure < 15; failure++) {
      cluster.setLinkState(failure % 2, LinkState.DOWN);
      cluster.setLinkState(1 - failure % 2, LinkState.UP);
      cluster.advanceMillis(100);
    }
    assertEquals(16, cluster.getState().findRecord("r").paths().size());
  }

  @Test
  void retryIsNotAnsweredByTheDecisionOfAnEarlierCall() {
    var endpoints = new WriteRequest.Endpoints("a", "b", 1000, null);
    cluster.replicas.getFirst().withholdsProposals = true;
    cluster.submit(1, Request.Kind.RESERVE, "r", 11, 100, endpoints).cancel(false);
    var retry = cluster.submit(1, Request.Kind.RESERVE, "r", 11, 100, endpoints);

    // A lagging origin cannot tell whether these writes were answered before the retry arrived.
    cluster.commit(cluster.withheldProposals.getFirst());
    cluster.advanceMillis(100);
    cluster.await(cluster.resize("r", 200));
    assertFalse(retry.isDone());
    cluster.commit(cluster.withheldProposals.getLast());
    assertEquals(200, cluster.await(retry).orElseThrow().record().bandwidthMbps());
  }
}
