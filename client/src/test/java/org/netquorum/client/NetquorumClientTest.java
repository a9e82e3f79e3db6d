package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.client.FakeController.sendError;
import static org.netquorum.client.FakeController.sendResponse;

import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.api.WatchReservationsRequest;

@Timeout(60)
class NetquorumClientTest {
  private static final MethodDescriptor<ReserveRequest, Reservation> RESERVE =
      ReservationServiceGrpc.getReserveMethod();
  private static final ReserveRequest REQUEST = ReserveRequest.newBuilder().setId("r1").build();
  private static final Reservation RESERVATION = Reservation.newBuilder().setId("r1").build();

  private FakeController first;
  private FakeController second;
  private NetquorumClient client;

  @BeforeEach
  void startControllers() throws IOException {
    first = new FakeController();
    second = new FakeController();
    first.setHandler(RESERVE, (request, observer) -> sendResponse(observer, RESERVATION));
    second.setHandler(RESERVE, (request, observer) -> sendResponse(observer, RESERVATION));
    client =
        NetquorumClient.newBuilder(List.of(first.url, second.url))
            .build()
            .withPreferredControllers(List.of(first.url));
  }

  @AfterEach
  void stopControllers() throws InterruptedException {
    client.close();
    first.close();
    second.close();
  }

  private static void assertReason(Reason expected, Executable call) {
    assertEquals(expected, assertThrows(NetquorumException.class, call).getReason());
  }

  private URI reserveAndGetUrl() {
    return NetquorumClient.await(client.call(RESERVE, REQUEST)).controllerUrl();
  }

  @Test
  void retryKeepsTheRequestIdAndTheNextCallHasAnother() {
    first.setHandler(RESERVE, (request, observer) -> sendError(observer, Reason.OUTCOME_UNKNOWN));
    assertEquals(RESERVATION, client.reserve(REQUEST));
    assertNotEquals(0, ((ReserveRequest) first.requests.getFirst()).getRequestId());
    ReserveRequest retry = (ReserveRequest) second.requests.getFirst();
    assertNotEquals(0, retry.getRetryAgeMs());
    assertEquals(first.requests, List.of(retry.toBuilder().clearRetryAgeMs().build()));
    client.reserve(REQUEST);
    assertNotEquals(retry.getRequestId(), ((ReserveRequest) second.requests.get(1)).getRequestId());
  }

  @ParameterizedTest
  @EnumSource(
      names = {"NO_QUORUM", "OVERLOADED", "STALE_VIEW", "UNAUTHENTICATED", "INVALID_ARGUMENT"})
  void refusalAfterAnUnknownOutcomeIsAnUnknownOutcome(Reason refusal) {
    first.setHandler(
        RESERVE,
        (request, observer) ->
            sendError(observer, first.requests.size() == 1 ? Reason.OUTCOME_UNKNOWN : refusal));
    second.setHandler(RESERVE, (request, observer) -> sendError(observer, refusal));
    assertReason(
        Reason.OUTCOME_UNKNOWN, () -> client.withTimeout(Duration.ofSeconds(2)).reserve(REQUEST));
    assertFalse(second.requests.isEmpty());
  }

  @Test
  void slowRefusalIsNotRetriedIntoTheDeadline() {
    reserveAndGetUrl();
    first.setHandler(
        RESERVE,
        (request, observer) ->
            CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS)
                .execute(() -> sendError(observer, Reason.STALE_VIEW)));
    assertReason(
        Reason.STALE_VIEW,
        () -> client.withController(first.url).withTimeout(Duration.ofSeconds(6)).reserve(REQUEST));
  }

  @Test
  void textWithAnUnpairedSurrogateIsRefusedUnsent() {
    String id = "r" + Character.toString(0x1F600);
    String truncatedId = id.substring(0, 2);
    assertReason(
        Reason.INVALID_ARGUMENT,
        () -> client.reserve(REQUEST.toBuilder().setId(truncatedId).build()));
    assertEquals(List.of(), first.requests);
    assertEquals(RESERVATION, client.reserve(REQUEST.toBuilder().setId(id).build()));

    Topology.Builder topology = Topology.newBuilder();
    topology.addNodesBuilder().setId(truncatedId);
    assertEquals("id", RequestText.findMalformedField(topology.build()));
  }

  @Test
  void finalRefusalIsNotRetried() {
    first.setHandler(RESERVE, (request, observer) -> sendError(observer, Reason.NO_CAPACITY));
    assertReason(Reason.NO_CAPACITY, () -> client.reserve(REQUEST));
    assertEquals(List.of(), second.requests);
  }

  @Test
  void overloadedCallIsRetriedOnlyWithinTheBudget() {
    ConnectionPool pool =
        new ConnectionPool(List.of(first.url), null, null, 1, InetAddress::getAllByName);
    var settings =
        new RetryingCall.Settings(
            pool,
            new EndpointSelector(pool.getGroup(first.url)),
            Duration.ofMinutes(1).toNanos(),
            false);
    for (int count = 1; count < RetryBudget.MAX_RETRY_COUNT; count++) {
      pool.getRetryBudget().tryAcquireRetry();
    }
    try (NetquorumClient budgetedClient = new NetquorumClient(settings)) {
      first.setHandler(RESERVE, (request, observer) -> sendError(observer, Reason.OVERLOADED));
      assertReason(Reason.OVERLOADED, () -> budgetedClient.reserve(REQUEST));
      assertEquals(2, first.requests.size());

      first.setHandler(RESERVE, (request, observer) -> sendResponse(observer, RESERVATION));
      for (int count = 0; count < RetryBudget.RESPONSES_PER_RETRY; count++) {
        budgetedClient.reserve(REQUEST);
      }
      assertTrue(pool.getRetryBudget().tryAcquireRetry());
      assertFalse(pool.getRetryBudget().tryAcquireRetry());
    }
  }

  @Test
  void singleAttemptReportsTheFirstFailure() {
    first.setHandler(RESERVE, (request, observer) -> sendError(observer, Reason.OVERLOADED));
    assertReason(Reason.OVERLOADED, () -> client.withSingleAttempt().reserve(REQUEST));
    assertEquals(List.of(), second.requests);
  }

  @Test
  void refusedConnectionIsNotAnUnknownOutcome() throws InterruptedException {
    first.close();
    assertReason(Reason.NO_QUORUM, () -> client.withSingleAttempt().reserve(REQUEST));
    assertEquals(second.url, reserveAndGetUrl());
  }

  @Test
  void connectionLostAfterSendingIsAnUnknownOutcome() throws InterruptedException {
    CountDownLatch received = new CountDownLatch(1);
    first.setHandler(RESERVE, (request, observer) -> received.countDown());
    CompletableFuture<Reservation> result = client.withSingleAttempt().reserveAsync(REQUEST);
    received.await();
    first.close();
    assertReason(Reason.OUTCOME_UNKNOWN, () -> NetquorumClient.await(result));
  }

  @Test
  void writeWithoutRequestIdIsNotRepeatedAfterAnUnknownOutcome() {
    first.setHandler(
        InventoryServiceGrpc.getLoadTopologyMethod(),
        (request, observer) -> sendError(observer, Reason.OUTCOME_UNKNOWN));
    second.setHandler(
        InventoryServiceGrpc.getLoadTopologyMethod(),
        (request, observer) -> sendResponse(observer, LoadTopologyResponse.getDefaultInstance()));
    assertReason(Reason.OUTCOME_UNKNOWN, () -> client.loadTopology(Topology.getDefaultInstance()));
    assertEquals(List.of(), second.requests);
  }

  @Test
  void pausedControllerIsAvoidedUntilItResumes() throws InterruptedException {
    first.paused = true;
    assertEquals(second.url, reserveAndGetUrl());
    assertEquals(second.url, reserveAndGetUrl());
    assertEquals(1, first.requests.size());
    first.paused = false;
    while (!reserveAndGetUrl().equals(first.url)) {
      Thread.sleep(20);
    }
  }

  @Test
  void pagesAreConcatenated() {
    first.setHandler(
        ReservationServiceGrpc.getListReservationsMethod(),
        (request, observer) -> {
          String token = request.getPageToken();
          sendResponse(
              observer,
              ListReservationsResponse.newBuilder()
                  .addReservations(Reservation.newBuilder().setId("r" + token))
                  .setNextPageToken(token.length() < 2 ? token + "x" : "")
                  .build());
        });
    List<String> ids = new ArrayList<>();
    client.forEachReservation(reservation -> ids.add(reservation.getId()));
    assertEquals(List.of("r", "rx", "rxx"), ids);
  }

  @Test
  void concurrentViewReadsEachCarryTheTokenOfThePreviousReply() {
    first.setHandler(
        ViewServiceGrpc.getGetTopologyMethod(),
        (request, observer) -> {
          if (request.getSwitch().equals("unknown")) {
            sendError(observer, Reason.NOT_FOUND);
          } else {
            sendResponse(
                observer,
                TopologyView.newBuilder().setSessionToken(request.getSessionToken() + "t").build());
          }
        });
    client.getTopologyAsync(ViewRequest.getDefaultInstance());
    client.getTopologyAsync(ViewRequest.newBuilder().setSwitch("unknown").build());
    client.getTopologyAsync(ViewRequest.getDefaultInstance());
    assertEquals("ttt", client.getTopology(ViewRequest.getDefaultInstance()).getSessionToken());
  }

  @Test
  void watchResumesElsewhereWhenItsControllerLosesTheQuorum() throws InterruptedException {
    for (FakeController controller : List.of(first, second)) {
      controller.setHandler(
          ReservationServiceGrpc.getWatchReservationsMethod(),
          (request, observer) ->
              observer.onNext(
                  ReservationEvents.newBuilder()
                      .setResumeIndex(request.getResumeIndex() + 7)
                      .build()));
    }
    BlockingQueue<Long> indexes = new LinkedBlockingQueue<>();
    Watch watch = client.watchReservations(0, events -> indexes.add(events.getResumeIndex()));
    assertEquals(7, indexes.take());
    first.ready = false;
    assertEquals(14, indexes.take());
    assertEquals(
        List.of(WatchReservationsRequest.newBuilder().setResumeIndex(7).build()), second.requests);
    watch.close();
    watch.getTermination().join();
  }

  @Test
  void watchEndsWithAPermanentError() {
    first.setHandler(
        OwnershipServiceGrpc.getWatchOwnersMethod(),
        (request, observer) -> sendError(observer, Reason.PERMISSION_DENIED));
    assertReason(
        Reason.PERMISSION_DENIED,
        () -> NetquorumClient.await(client.watchOwners(0, events -> {}).getTermination()));
  }

  @Test
  void urlWithoutSchemeIsRefused() {
    String message =
        assertThrows(
                IllegalArgumentException.class,
                () -> NetquorumClient.newBuilder(List.of(URI.create("localhost:1"))))
            .getMessage();
    assertTrue(message.endsWith("but is localhost:1"), message);
  }
}
