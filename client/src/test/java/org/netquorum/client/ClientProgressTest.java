package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.client.FakeController.sendError;
import static org.netquorum.client.FakeController.sendResponse;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.ListReservationsResponse;
import org.netquorum.api.LoadView;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;

/** Calls keep their timeouts, and calls and watches leave controllers that cannot serve. */
@Timeout(60)
@Isolated
class ClientProgressTest {
  private static final ViewRequest SCOPE = ViewRequest.getDefaultInstance();
  private static final ListReservationsRequest LISTING =
      ListReservationsRequest.getDefaultInstance();

  private final List<AutoCloseable> resources = new ArrayList<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void viewReadPassesOneThatWaitsForItsRetry() throws Exception {
    FakeController controller = startController();
    controller.setHandler(
        ViewServiceGrpc.getGetLoadMethod(),
        (request, observer) -> {
          if (request.getPartial()) {
            sendResponse(observer, LoadView.getDefaultInstance());
          } else {
            sendError(observer, Reason.STALE_VIEW);
          }
        });
    NetquorumClient client = createClient(controller.url);
    CompletableFuture<LoadView> refused = client.getLoadAsync(SCOPE);
    client.getLoad(SCOPE.toBuilder().setPartial(true).build());
    assertTrue(refused.cancel(false));
  }

  @Test
  void timeoutOfAViewReadIncludesItsWaitForEarlierReads() throws Exception {
    FakeController controller = startController();
    controller.setHandler(ViewServiceGrpc.getGetLoadMethod(), (_, _) -> {});
    NetquorumClient client = createClient(controller.url);
    CompletableFuture<LoadView> unanswered = client.getLoadAsync(SCOPE);
    NetquorumException timeout =
        assertThrows(
            NetquorumException.class,
            () -> client.withTimeout(Duration.ofMillis(100)).getLoad(SCOPE));
    assertEquals(Reason.OVERLOADED, timeout.getReason());
    assertTrue(unanswered.cancel(false));
  }

  @Test
  void closeEndsEveryQueuedViewRead() throws Exception {
    FakeController controller = startController();
    controller.setHandler(ViewServiceGrpc.getGetLoadMethod(), (_, _) -> {});
    NetquorumClient client = createClient(controller.url);
    List<CompletableFuture<LoadView>> reads =
        Stream.generate(() -> client.getLoadAsync(SCOPE)).limit(20_000).toList();
    client.close();
    for (CompletableFuture<LoadView> read : reads) {
      Throwable failure =
          assertThrows(ExecutionException.class, () -> read.get(20, TimeUnit.SECONDS)).getCause();
      assertEquals(Reason.NO_QUORUM, ((NetquorumException) failure).getReason());
    }
  }

  @Test
  void retryDoesNotNeedTheCommonPool() throws Exception {
    FakeController controller = startController();
    controller.setHandler(
        ViewServiceGrpc.getGetLoadMethod(),
        (_, observer) -> {
          if (controller.requests.size() == 1) {
            sendError(observer, Reason.STALE_VIEW);
          } else {
            sendResponse(observer, LoadView.getDefaultInstance());
          }
        });
    NetquorumClient client = createClient(controller.url);
    Semaphore started = new Semaphore(0);
    Semaphore permits = new Semaphore(0);
    int threadCount = ForkJoinPool.getCommonPoolParallelism();
    for (int index = 0; index < threadCount; index++) {
      ForkJoinPool.commonPool()
          .execute(() -> {
            started.release();
            permits.acquireUninterruptibly();
          });
    }
    try {
      started.acquire(threadCount);
      client.getLoadAsync(SCOPE).get(10, TimeUnit.SECONDS);
    } finally {
      permits.release(threadCount);
    }
    assertEquals(2, controller.requests.size());
  }

  @Test
  void callDetectsSilentControllersInParallel() throws Exception {
    List<FakeController> controllers = new ArrayList<>();
    for (int index = 0; index < 13; index++) {
      controllers.add(startController());
    }
    controllers.subList(0, 12).forEach(controller -> controller.paused = true);
    List<URI> urls = controllers.stream().map(controller -> controller.url).toList();
    NetquorumClient client =
        createClient(urls.toArray(URI[]::new)).withPreferredControllers(urls.subList(0, 12));
    assertEquals(urls.getLast().toString(), client.listReservations(LISTING).getNextPageToken());
  }

  @Test
  void clientBehindAProxyReplacesAnUnresponsiveConnection() throws Exception {
    FakeController first = startController();
    FakeController second = startController();
    TcpProxy proxy = addResource(new TcpProxy(first.url));
    NetquorumClient client = createClient(proxy.url);
    assertEquals(first.url.toString(), client.listReservations(LISTING).getNextPageToken());
    first.paused = true;
    proxy.target = second.url;
    // The first keepalive ping, after 10 s, would also end the connection.
    for (int count = 0; second.probes.availablePermits() + second.requests.size() == 0; count++) {
      assertTrue(count < 16, "the client has not reconnected");
      client
          .withTimeout(Duration.ofMillis(500))
          .listReservationsAsync(LISTING)
          .exceptionally(_ -> null)
          .join();
    }
    assertEquals(second.url.toString(), client.listReservations(LISTING).getNextPageToken());
  }

  @Test
  void clientBehindAProxyLeavesAControllerThatStaysUnready() throws Exception {
    assertProxiedClientLeaves(startController());
  }

  @Test
  void clientBehindAProxyLeavesAControllerThatRefusesItsProbes() throws Exception {
    FakeController first = startController();
    first.setHandler(
        ClusterServiceGrpc.getGetStatusMethod(),
        (_, observer) -> sendError(observer, Reason.NO_QUORUM));
    assertProxiedClientLeaves(first);
  }

  /** Connects a client to {@code first}, which then loses its quorum. */
  private void assertProxiedClientLeaves(FakeController first) throws Exception {
    FakeController second = startController();
    TcpProxy proxy = addResource(new TcpProxy(first.url));
    NetquorumClient client = createClient(proxy.url);
    assertEquals(first.url.toString(), client.listReservations(LISTING).getNextPageToken());
    first.ready = false;
    first.setHandler(
        ReservationServiceGrpc.getListReservationsMethod(),
        (_, observer) -> sendError(observer, Reason.NO_QUORUM));
    proxy.target = second.url;
    assertEquals(second.url.toString(), client.listReservations(LISTING).getNextPageToken());
  }

  @Test
  void watchStaysWhileItsMessageKeepsArriving() throws Exception {
    FakeController first = startController();
    FakeController second = startController();
    TopologyView large = TopologyView.newBuilder().setSessionToken("x".repeat(80 << 10)).build();
    first.setHandler(
        ViewServiceGrpc.getWatchTopologyMethod(), (_, observer) -> observer.onNext(large));
    second.setHandler(
        ViewServiceGrpc.getWatchTopologyMethod(),
        (_, observer) -> observer.onNext(TopologyView.getDefaultInstance()));
    TcpProxy proxy = addResource(new TcpProxy(first.url));
    proxy.replyDelayMillis = 50;
    CompletableFuture<Integer> tokenLength = new CompletableFuture<>();
    addResource(
        createClient(proxy.url, second.url)
            .withPreferredControllers(List.of(proxy.url))
            .watchTopology(
                SCOPE.toBuilder().setSessionToken("first").build(),
                view -> tokenLength.complete(view.getSessionToken().length())));
    assertEquals(80 << 10, tokenLength.get());
  }

  @Test
  void replyThatKeepsArrivingIsNotRequestedAgain() throws Exception {
    FakeController controller = startController();
    String text = "x".repeat(140 << 10);
    controller.setHandler(
        ReservationServiceGrpc.getListReservationsMethod(),
        (_, observer) ->
            sendResponse(
                observer, ListReservationsResponse.newBuilder().setNextPageToken(text).build()));
    TcpProxy proxy = addResource(new TcpProxy(controller.url));
    proxy.replyDelayMillis = 50;
    NetquorumClient client = createClient(proxy.url).withTimeout(Duration.ofSeconds(30));
    assertEquals(text, client.listReservations(LISTING).getNextPageToken());
    assertEquals(1, controller.requests.size());
  }

  @Test
  void controllerSeesTheProgressOfASlowWatchConsumer() throws Exception {
    FakeController controller = startController();
    var message = ReservationEvents.newBuilder().addReleasedIds("x".repeat(16 << 10)).build();
    Semaphore sentMessages = new Semaphore(0);
    controller.setHandler(
        ReservationServiceGrpc.getWatchReservationsMethod(),
        (_, observer) -> {
          var stream = (ServerCallStreamObserver<ReservationEvents>) observer;
          stream.setOnReadyHandler(() -> {
            while (stream.isReady()) {
              stream.onNext(message);
              sentMessages.release();
            }
          });
        });
    Semaphore reads = new Semaphore(0);
    addResource(
        createClient(controller.url).watchReservations(0, _ -> reads.acquireUninterruptibly()));
    sentMessages.acquire();
    while (sentMessages.tryAcquire(500, TimeUnit.MILLISECONDS)) {
      // The window fills.
    }

    // A quarter of the smallest window.
    reads.release(16);
    assertTrue(sentMessages.tryAcquire(10, TimeUnit.SECONDS));
    reads.release(1 << 20);
  }

  @Test
  void partialWatchLeavesAControllerThatIsNotReady() throws Exception {
    FakeController first = startController();
    FakeController second = startController();
    BlockingQueue<URI> sources = serveTopologyWatches(first, second);
    NetquorumClient client =
        createClient(first.url, second.url).withPreferredControllers(List.of(first.url));
    addResource(client.watchTopology(SCOPE.toBuilder().setPartial(true).build(), _ -> {}));
    assertEquals(first.url, sources.take());
    first.ready = false;
    assertEquals(second.url, sources.poll(20, TimeUnit.SECONDS));
  }

  @Test
  void partialWatchBehindAProxyMovesOnceAnotherConnectionIsReady() throws Exception {
    FakeController first = startController();
    FakeController second = startController();
    BlockingQueue<URI> sources = serveTopologyWatches(first, second);
    TcpProxy proxy = addResource(new TcpProxy(first.url));
    addResource(
        createClient(proxy.url).watchTopology(SCOPE.toBuilder().setPartial(true).build(), _ -> {}));
    assertEquals(first.url, sources.take());
    first.ready = false;
    first.probes.drainPermits();
    first.probes.acquire(10); // The connection is replaced after 8 probes.
    assertNull(sources.poll());

    proxy.target = second.url;
    assertEquals(second.url, sources.poll(20, TimeUnit.SECONDS));
    second.probes.drainPermits();
    second.probes.acquire(2);
    assertNull(sources.poll());
  }

  @Test
  void controllerThatServesWithoutBeingReadyReturnsToUse() throws Exception {
    FakeController first = startController();
    FakeController second = startController();
    first.ready = false;
    first.serving = true;
    first.setHandler(
        ViewServiceGrpc.getGetLoadMethod(), (_, observer) -> sendError(observer, Reason.NO_QUORUM));
    NetquorumClient client =
        createClient(first.url, second.url).withPreferredControllers(List.of(first.url));
    assertThrows(NetquorumException.class, () -> client.withSingleAttempt().getLoad(SCOPE));
    while (!client.listReservations(LISTING).getNextPageToken().equals(first.url.toString())) {
      assertTrue(first.probes.availablePermits() < 8, "the controller is still suspended");
      Thread.sleep(20);
    }
  }

  @Test
  void degradedControllerGetsNoCallsUntilItRecovers() throws Exception {
    FakeController first = startController();
    FakeController second = startController();
    first.degradedReason = "slow";
    first.setHandler(
        ViewServiceGrpc.getGetLoadMethod(), (_, observer) -> sendError(observer, Reason.NO_QUORUM));
    NetquorumClient client =
        createClient(first.url, second.url).withPreferredControllers(List.of(first.url));
    assertThrows(NetquorumException.class, () -> client.withSingleAttempt().getLoad(SCOPE));
    first.probes.acquire(3);
    assertEquals(second.url.toString(), client.listReservations(LISTING).getNextPageToken());

    first.degradedReason = "";
    first.probes.drainPermits();
    while (!client.listReservations(LISTING).getNextPageToken().equals(first.url.toString())) {
      assertTrue(first.probes.availablePermits() < 8, "the controller is still avoided");
      Thread.sleep(20);
    }
  }

  @Test
  void partialWatchWithAnOldInventoryResumesIfItsUrlIsReady() throws Exception {
    FakeController controller = startController();
    Semaphore starts = new Semaphore(0);
    controller.setHandler(
        ViewServiceGrpc.getWatchTopologyMethod(),
        (_, observer) -> {
          starts.release();
          observer.onNext(TopologyView.newBuilder().setInventoryAgeMs(6_000).build());
        });
    addResource(
        createClient(controller.url)
            .watchTopology(SCOPE.toBuilder().setPartial(true).build(), _ -> {}));
    assertTrue(starts.tryAcquire(2, 15, TimeUnit.SECONDS));
  }

  @Test
  void expiredTimeoutKeepsItsControllerInUse() throws Exception {
    FakeController first = startController();
    FakeController second = startController();
    first.setHandler(ViewServiceGrpc.getGetLoadMethod(), (_, _) -> {});
    NetquorumClient client =
        createClient(first.url, second.url).withPreferredControllers(List.of(first.url));
    for (int round = 0; round < 20; round++) {
      assertEquals(first.url.toString(), client.listReservations(LISTING).getNextPageToken());
      assertThrows(
          NetquorumException.class, () -> client.withTimeout(Duration.ofMillis(20)).getLoad(SCOPE));
    }
  }

  @Test
  void failedWatchStartsTheProbesThatResetTheConnectionBackoff() throws Exception {
    FakeController controller = startController();
    controller.setHandler(
        OwnershipServiceGrpc.getWatchOwnersMethod(),
        (_, observer) -> observer.onError(Status.UNAVAILABLE.asException()));
    addResource(createClient(controller.url).watchOwners(0, _ -> {}));
    assertTrue(controller.probes.tryAcquire(20, TimeUnit.SECONDS));
  }

  @Test
  void watchEndsWithAGrpcExceptionOfItsConsumer() throws Exception {
    FakeController controller = startController();
    controller.setHandler(
        OwnershipServiceGrpc.getWatchOwnersMethod(),
        (_, observer) -> observer.onNext(OwnerEvents.getDefaultInstance()));
    RuntimeException expected = Status.UNAVAILABLE.asRuntimeException();
    Watch watch =
        createClient(controller.url)
            .watchOwners(
                0,
                _ -> {
                  throw expected;
                });
    assertSame(
        expected,
        assertThrows(
                ExecutionException.class, () -> watch.getTermination().get(10, TimeUnit.SECONDS))
            .getCause());
  }

  @Test
  void cancelledCallKeepsItsControllerInUse() throws Exception {
    FakeController first = startController();
    FakeController second = startController();
    Semaphore received = new Semaphore(0);
    first.setHandler(ViewServiceGrpc.getGetLoadMethod(), (_, _) -> received.release());
    NetquorumClient client =
        createClient(first.url, second.url).withPreferredControllers(List.of(first.url));
    for (int round = 0; round < 20; round++) {
      CompletableFuture<LoadView> read = client.getLoadAsync(SCOPE);
      assertTrue(received.tryAcquire(10, TimeUnit.SECONDS));
      read.cancel(false);
      assertEquals(first.url.toString(), client.listReservations(LISTING).getNextPageToken());
    }
  }

  @Test
  void topologyWatchMeasuresAgesWhileAllVirtualThreadsAreBusy() throws Exception {
    FakeController controller = startController();
    CompletableFuture<StreamObserver<TopologyView>> stream = new CompletableFuture<>();
    controller.setHandler(
        ViewServiceGrpc.getWatchTopologyMethod(), (_, observer) -> stream.complete(observer));
    BlockingQueue<String> tokens = new LinkedBlockingQueue<>();
    ViewRequest scope = SCOPE.toBuilder().setSessionToken("first").build();
    addResource(
        createClient(controller.url)
            .watchTopology(scope, view -> tokens.add(view.getSessionToken())));
    stream.get();
    AtomicBoolean isBusy = new AtomicBoolean(true);
    Semaphore started = new Semaphore(0);
    int carrierCount = Runtime.getRuntime().availableProcessors();
    try {
      for (int index = 0; index < carrierCount; index++) {
        Thread.startVirtualThread(() -> {
          started.release();
          while (isBusy.get()) {
            Thread.onSpinWait();
          }
        });
      }
      started.acquire(carrierCount);
      stream.get().onNext(TopologyView.newBuilder().setAgeMs(400).setSessionToken("old").build());
      Thread.sleep(2_000);
    } finally {
      isBusy.set(false);
    }
    assertNull(tokens.poll(500, TimeUnit.MILLISECONDS));
    stream.get().onNext(TopologyView.newBuilder().setSessionToken("new").build());
    assertEquals("new", tokens.take());
  }

  /** Returns a queue that receives the controller's URL at the start of each watch. */
  private static BlockingQueue<URI> serveTopologyWatches(FakeController... controllers) {
    BlockingQueue<URI> sources = new LinkedBlockingQueue<>();
    for (FakeController controller : controllers) {
      controller.setHandler(
          ViewServiceGrpc.getWatchTopologyMethod(),
          (_, observer) -> {
            sources.add(controller.url);
            Thread.startVirtualThread(() -> {
              try {
                while (true) {
                  observer.onNext(TopologyView.getDefaultInstance());
                  Thread.sleep(20);
                }
              } catch (InterruptedException | StatusRuntimeException _) {
                // The watch has ended.
              }
            });
          });
    }
    return sources;
  }

  /** The controller answers a listing with its URL. */
  private FakeController startController() throws IOException {
    FakeController controller = addResource(new FakeController());
    controller.setHandler(
        ReservationServiceGrpc.getListReservationsMethod(),
        (_, observer) ->
            sendResponse(
                observer,
                ListReservationsResponse.newBuilder()
                    .setNextPageToken(controller.url.toString())
                    .build()));
    return controller;
  }

  private NetquorumClient createClient(URI... urls) {
    return addResource(NetquorumClient.newBuilder(List.of(urls)).build());
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.add(resource);
    return resource;
  }
}
