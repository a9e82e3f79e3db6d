package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.request.WriteStart;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.RequestMemory;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.ConnectionOrder;
import org.netquorum.runtime.WriteFence;

/** Late retries and cancelled reserves without a fence, under the load of others (LOSS-11). */
class RequestMemoryScenariosTest {
  private static final int HISTORY_CAPACITY = 64;
  private static final int SHARED_COUNT = 400;
  private static final int TOKEN_COUNT = 4;
  private static final int GUARANTEED_COUNT = 25;
  private static final long RETENTION_MILLIS = 90_000;

  /** The retention time, a generation and two periods of the clock, which is 1% slow. */
  private static final long MAX_LIFETIME_MILLIS = 95_000;

  private static final long TOKEN = 1;
  private static final long BUSY_TOKEN = 2;
  private static final WriteRequest.Endpoints A_TO_B =
      new WriteRequest.Endpoints("a", "b", 1000, null);

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          FlowCacheLag.NONE,
          new RequestLimits(HISTORY_CAPACITY, 600, RETENTION_MILLIS),
          "a b 10000 10");

  private long lastRequestId = 1_000_000;

  @BeforeEach
  void setTokenCount() {
    cluster.admission.setTokenCount(() -> TOKEN_COUNT);
  }

  @Test
  void lateRetriesHaveNoEffectAfterTheLoadOfOthersAndARestart() throws IOException {
    sendWritesThatLaterWritesReplace();
    fillMemory(BUSY_TOKEN);
    evictHistory();
    restartControllers();
    cluster.advanceMillis(RETENTION_MILLIS - 5000);
    assertLateAttemptsHaveNoEffect();
  }

  @Test
  void outcomesOfAnEarlierReleaseSurviveTheUpgradeAndCountAgainstNoToken() throws IOException {
    sendWritesThatLaterWritesReplace();
    cluster.leader.endLeadership();
    cluster.reloadSnapshots(header -> header.getHistoryBuilder().clearMemory());
    cluster.leader.startLeadership();
    assertEquals(SHARED_COUNT, fillMemory(BUSY_TOKEN));
    evictHistory();
    cluster.leader.endLeadership();
    cluster.reloadSnapshots(header -> header.clearCancelledReserves());
    cluster.leader.startLeadership();
    assertLateAttemptsHaveNoEffect();
  }

  @Test
  void cancellationOutlastsTheListOfRecentCancellations() throws IOException {
    cluster.assertRefused(Reason.NOT_FOUND, cancelReserve(TOKEN, "r", 21));
    evictHistory();
    cluster.leader.endLeadership();
    cluster.reloadSnapshots(header -> header.clearCancelledReserves());
    cluster.leader.startLeadership();
    cluster.assertRefused(
        Reason.NOT_FOUND, submitUnguarded(TOKEN, Request.Kind.RESERVE, "r", 21, 10));
  }

  @Test
  void lateRetryOfARefusedWriteGetsTheSameRefusal() {
    cluster.await(cluster.reserve(1, "large", "a", "b", 10_000));
    cluster.assertRefused(
        Reason.NO_CAPACITY, submitUnguarded(TOKEN, Request.Kind.RESERVE, "r", 11, 10));
    cluster.await(cluster.release("large"));
    evictHistory();
    cluster.assertRefused(
        Reason.NO_CAPACITY, submitUnguarded(TOKEN, Request.Kind.RESERVE, "r", 11, 10));
  }

  @Test
  void fullMemoryRefusesOnlyTheUnguardedWritesOfTokensAboveTheirShare() {
    cluster.await(submitUnguarded(BUSY_TOKEN, Request.Kind.RESERVE, "first", 11, 10));
    assertEquals(SHARED_COUNT - 1, fillMemory(BUSY_TOKEN));

    ApiException error =
        cluster.assertRefused(
            Reason.OVERLOADED, submitUnguarded(BUSY_TOKEN, Request.Kind.RESERVE, "r", 12, 10));
    assertTrue(error.getMessage().contains("netquorum-fence"), error.getMessage());
    assertNull(cluster.getState().findRecord("r"));

    // A retry, a write with a fence and one without a request_id need no entry.
    cluster.await(submitUnguarded(BUSY_TOKEN, Request.Kind.RESERVE, "first", 11, 10));
    cluster.await(
        submit(BUSY_TOKEN, true, true, createRequest(Request.Kind.RESERVE, "fenced", 13, 10, 0)));
    cluster.await(
        submit(BUSY_TOKEN, false, false, createRequest(Request.Kind.RESERVE, "plain", 14, 10, 0)));
    assertEquals(SHARED_COUNT, getMemory().getEntryCount());
    assertEquals(1.0, cluster.replicas.getFirst().manager.getStateLimit().getRequestMemoryRatio());

    for (long tokenId : new long[] {TOKEN, 3, 4}) {
      assertEquals(GUARANTEED_COUNT, fillMemory(tokenId));
    }
    cluster.admission.setTokenCount(() -> TOKEN_COUNT + 1);
    assertEquals(20, fillMemory(5));
  }

  @Test
  void cancellationThatDoesNotFitIsRefusedAndReleasesNothing() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 10));
    fillMemory(BUSY_TOKEN);
    cluster.assertRefused(Reason.OVERLOADED, cancelReserve(BUSY_TOKEN, "r", 21));
    cluster.assertRefused(Reason.OVERLOADED, cancelReserve(BUSY_TOKEN, "absent", 21));
    assertNotNull(cluster.getState().findRecord("r"));
    assertFalse(cluster.getState().getState().isCancelled("absent", 21));
  }

  @Test
  void entriesExpireAfterTheRetentionTimeAndTheLogThenStaysIdle() {
    fillMemory(BUSY_TOKEN);
    cluster.advanceMillis(MAX_LIFETIME_MILLIS);
    assertTrue(getMemory().isEmpty());
    long sequence = cluster.getState().getLastSequence();
    cluster.advanceMillis(RETENTION_MILLIS);
    assertEquals(sequence, cluster.getState().getLastSequence());
    assertEquals(SHARED_COUNT, fillMemory(BUSY_TOKEN));
  }

  @Test
  void forwardStepOfTheWallClockExpiresNothing() {
    sendWritesThatLaterWritesReplace();
    evictHistory();
    for (int count = 0; count < 5; count++) {
      cluster.leader.wallClockStepNanos += 3_600_000_000_000L;
      cluster.pauseMillis(3_600_000);
      cluster.advanceMillis(2000);
    }
    assertLateAttemptsHaveNoEffect();
  }

  @Test
  void smallHeapLimitsTheMemory() {
    cluster.heapBytes = (192 << 20) + 16 * 34 * 300;
    assertEquals(200, fillMemory(BUSY_TOKEN));
  }

  private void sendWritesThatLaterWritesReplace() {
    cluster.await(cluster.reserve(1, "resize", "a", "b", 100));
    cluster.await(submitUnguarded(TOKEN, Request.Kind.RESIZE, "resize", 11, 10));
    cluster.await(cluster.resize("resize", 900));
    cluster.await(cluster.reserve(1, "release", "a", "b", 100));
    cluster.await(submitUnguarded(TOKEN, Request.Kind.RELEASE, "release", 12, 0));
    cluster.await(cluster.reserve(1, "release", "a", "b", 900));
    cluster.await(submitUnguarded(TOKEN, Request.Kind.RESERVE, "reserve", 13, 10));
    cluster.await(cluster.release("reserve"));
    cluster.assertRefused(Reason.NOT_FOUND, cancelReserve(TOKEN, "cancelled", 14));
  }

  private void assertLateAttemptsHaveNoEffect() {
    cluster.await(submitUnguarded(TOKEN, Request.Kind.RESIZE, "resize", 11, 10));
    cluster.await(submitUnguarded(TOKEN, Request.Kind.RELEASE, "release", 12, 0));
    cluster.assertRefused(
        Reason.NOT_FOUND, submitUnguarded(TOKEN, Request.Kind.RESERVE, "reserve", 13, 10));
    cluster.assertRefused(
        Reason.NOT_FOUND, submitUnguarded(TOKEN, Request.Kind.RESERVE, "cancelled", 14, 10));
    assertEquals(1800, cluster.getBookedMbps(0));
  }

  /**
   * Sends unguarded releases of an absent id until one is refused, and returns the number before.
   */
  private int fillMemory(long tokenId) {
    for (int count = 0; ; count++) {
      var reply = submitUnguarded(tokenId, Request.Kind.RELEASE, "absent", ++lastRequestId, 0);
      cluster.await(reply.handle((_, _) -> true));
      if (((ApiException) reply.exceptionNow()).getReason() == Reason.OVERLOADED) {
        return count;
      }
    }
  }

  /** Replaces all recent outcomes with those of applied writes that have a fence. */
  private void evictHistory() {
    for (int count = 0; count < HISTORY_CAPACITY; count++) {
      cluster.await(cluster.reserve(1, "other", "b", "a", 1));
    }
  }

  private void restartControllers() throws IOException {
    cluster.leader.commitAllEntries();
    cluster.leader.endLeadership();
    cluster.reloadSnapshots();
    cluster.leader.startLeadership();
  }

  private RequestMemory getMemory() {
    return cluster.getState().getState().getRequestMemory();
  }

  private CompletableFuture<Optional<ReservationView>> cancelReserve(
      long tokenId, String id, long cancelRequestId) {
    return submit(
        tokenId,
        true,
        true,
        createRequest(Request.Kind.RELEASE, id, ++lastRequestId, 0, cancelRequestId));
  }

  private CompletableFuture<Optional<ReservationView>> submitUnguarded(
      long tokenId, Request.Kind kind, String id, long requestId, long bandwidthMbps) {
    return submit(tokenId, false, true, createRequest(kind, id, requestId, bandwidthMbps, 0));
  }

  private static WriteRequest createRequest(
      Request.Kind kind, String id, long requestId, long bandwidthMbps, long cancelRequestId) {
    WriteRequest.Endpoints endpoints = kind == Request.Kind.RESERVE ? A_TO_B : null;
    return new WriteRequest(
        kind, id, requestId, 0, bandwidthMbps, endpoints, 0, cancelRequestId, true, () -> false);
  }

  private CompletableFuture<Optional<ReservationView>> submit(
      long tokenId, boolean hasFence, boolean hasRequestId, WriteRequest request) {
    WriteFence now = cluster.takeFence();
    WriteFence fence =
        new WriteFence(now.logIndex(), now.sequence(), now.nanos(), hasFence)
            .withRequest(tokenId, ConnectionOrder.NONE);
    var start = new WriteStart(fence, 0, now.nanos(), now.nanos(), hasRequestId, ++lastRequestId);
    CompletableFuture<Optional<ReservationView>> reply = new CompletableFuture<>();
    cluster.replicas.getFirst().manager.submitWrite(ClientId.LOCAL, request, start, reply);
    return reply;
  }
}
