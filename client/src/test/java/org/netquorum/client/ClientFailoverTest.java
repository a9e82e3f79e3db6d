package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.client.FakeController.sendError;
import static org.netquorum.client.FakeController.sendResponse;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.CallHeartbeats;
import org.netquorum.api.FailureImpact;
import org.netquorum.api.FailureScenario;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.api.WatchOwnersRequest;

/**
 * A call or stream is repeated exactly if it cannot succeed, whatever the probes of its URL say.
 */
@Timeout(60)
@Isolated
class ClientFailoverTest {
  private static final GetReservationRequest READ = GetReservationRequest.getDefaultInstance();

  @AutoClose private final FakeController controller = new FakeController();
  @AutoClose private final NetquorumClient client = createClient(controller.url);

  ClientFailoverTest() throws IOException {
    answerReads(controller);
  }

  private static NetquorumClient createClient(URI url) {
    return NetquorumClient.newBuilder(List.of(url)).build();
  }

  private static void answerReads(FakeController target) {
    target.setHandler(
        ReservationServiceGrpc.getGetReservationMethod(),
        (_, observer) -> sendResponse(observer, Reservation.getDefaultInstance()));
  }

  private List<FakeCallStream> openCallStream() {
    List<FakeCallStream> streams = FakeCallStream.serveStreams(controller);
    while (streams.isEmpty()) {
      client.getReservation(READ);
    }
    return streams;
  }

  @ParameterizedTest
  @EnumSource(names = {"UNREADY", "PAUSED"})
  void callsLeaveAFailedStreamAlthoughTheProbesSucceed(FakeCallStream.State state) {
    List<FakeCallStream> streams = openCallStream();
    streams.getFirst().state = state;
    client.getReservation(READ);
    assertTrue(streams.size() > 1);
  }

  /** OUTAGE-822. A controller that is short of memory does not read the empty batch either. */
  @Test
  void streamThatIsBlockedByItsOwnCallsStays() throws Exception {
    List<FakeCallStream> streams = openCallStream();
    FakeCallStream stream = streams.getFirst();
    stream.state = FakeCallStream.State.PAUSED;
    controller.probes.drainPermits();
    startReads(100);
    while (!controller.probes.tryAcquire(3, CallHeartbeats.PERIOD_MILLIS, TimeUnit.MILLISECONDS)) {
      stream.sendHeartbeat();
    }
    assertEquals(List.of(stream), streams);
  }

  /** OUTAGE-906. A silent stream causes about one probe per second. */
  @Test
  void manyCallsLeaveAPausedStreamAsSoonAsOneCallDoes() {
    List<FakeCallStream> streams = openCallStream();
    streams.getFirst().state = FakeCallStream.State.PAUSED;
    controller.probes.drainPermits();
    startReads(100).forEach(CompletableFuture::join);
    assertTrue(streams.size() > 1);
    int probeCount = controller.probes.availablePermits();
    assertTrue(probeCount <= 4, probeCount + " probes");
  }

  private List<CompletableFuture<Reservation>> startReads(int count) {
    return Stream.generate(() -> client.getReservationAsync(READ)).limit(count).toList();
  }

  @Test
  void streamThatOnlyDelaysAResultStays() throws Exception {
    List<FakeCallStream> streams = openCallStream();
    FakeCallStream stream = streams.getFirst();
    stream.state = FakeCallStream.State.DELAYING_RESULTS;
    stream.calls.clear();
    controller.probes.drainPermits();
    CompletableFuture<Reservation> read = client.getReservationAsync(READ);
    controller.probes.acquire(3);
    stream.sendResult(stream.calls.take());
    read.get();
    assertEquals(List.of(stream), streams);
  }

  @Test
  void watchWithoutHeartbeatsResumesAlthoughTheProbesSucceed() throws Exception {
    BlockingQueue<WatchOwnersRequest> requests = new LinkedBlockingQueue<>();
    controller.setHandler(
        OwnershipServiceGrpc.getWatchOwnersMethod(),
        (request, observer) -> {
          requests.add(request);
          observer.onNext(OwnerEvents.newBuilder().setResumeIndex(7).build());
        });
    try (Watch _ = client.watchOwners(0, _ -> {})) {
      assertEquals(0, requests.take().getResumeIndex());
      assertEquals(7, requests.take().getResumeIndex());
    }
  }

  @Test
  void topologyWatchWhoseMessagesArriveTooOldIsRepeated() throws Exception {
    BlockingQueue<StreamObserver<TopologyView>> streams = new LinkedBlockingQueue<>();
    controller.setHandler(
        ViewServiceGrpc.getWatchTopologyMethod(), (_, observer) -> streams.add(observer));
    try (Watch _ = client.watchTopology(ViewRequest.getDefaultInstance(), _ -> {})) {
      StreamObserver<TopologyView> first = streams.take();
      while (streams.poll(100, TimeUnit.MILLISECONDS) == null) {
        try {
          // All were created right after the call.
          first.onNext(TopologyView.newBuilder().setWatchElapsedMs(1).build());
        } catch (StatusRuntimeException _) {
          // The client has cancelled the stream.
        }
      }
    }
    assertEquals(2, controller.requests.size());
  }

  @Test
  void readBehindAProxyLeavesAHandshakeThatDoesNotEnd() throws Exception {
    try (FakeController second = new FakeController();
        ServerSocket silentListener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        TcpProxy proxy = new TcpProxy(controller.url);
        NetquorumClient proxied = createClient(proxy.url)) {
      answerReads(second);
      proxied.getReservation(READ);
      controller.paused = true;
      proxy.target = URI.create("http://127.0.0.1:" + silentListener.getLocalPort());
      // The keepalive would end the handshake after 13 s.
      CompletableFuture<Reservation> read =
          proxied.withTimeout(Duration.ofSeconds(13)).getReservationAsync(READ);
      try (Socket _ = silentListener.accept()) {
        proxy.target = second.url;
        read.get();
      }
      assertEquals(1, second.requests.size());
    }
  }

  @Test
  void simulationMayOutlastTheTimeoutOfAnAttempt() {
    controller.setHandler(
        ReservationServiceGrpc.getGetFailureImpactMethod(),
        (_, observer) ->
            CompletableFuture.delayedExecutor(6_500, TimeUnit.MILLISECONDS)
                .execute(() -> sendResponse(observer, FailureImpact.getDefaultInstance())));
    client.getFailureImpact(FailureScenario.getDefaultInstance());
    assertEquals(1, controller.requests.size());
  }

  @Test
  void repeatedLongPollWaitsOnlyForTheRemainingTime() {
    controller.setHandler(
        ViewServiceGrpc.getGetTopologyMethod(),
        (_, observer) -> {
          if (controller.requests.size() == 1) {
            CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS)
                .execute(() -> sendError(observer, Reason.STALE_VIEW));
          } else {
            sendResponse(observer, TopologyView.getDefaultInstance());
          }
        });
    client.getTopology(
        ViewRequest.newBuilder().setSessionToken("first").setWaitForChangeMs(30_000).build());
    assertEquals(30_000, ((ViewRequest) controller.requests.getFirst()).getWaitForChangeMs());
    int waitMillis = ((ViewRequest) controller.requests.getLast()).getWaitForChangeMs();
    assertTrue(waitMillis > 0 && waitMillis <= 29_700, "wait_for_change_ms is " + waitMillis);
  }

  @Test
  void refusalWithAReasonOfALaterReleaseIsNotRepeated() {
    Metadata trailers = new Metadata();
    trailers.put(
        Metadata.Key.of(ApiException.REASON_TRAILER, Metadata.ASCII_STRING_MARSHALLER), "LATER");
    controller.setHandler(
        ReservationServiceGrpc.getGetReservationMethod(),
        (_, observer) -> observer.onError(Status.FAILED_PRECONDITION.asException(trailers)));
    assertEquals(
        Reason.UNRECOGNIZED,
        assertThrows(NetquorumException.class, () -> client.getReservation(READ)).getReason());
    assertEquals(1, controller.requests.size());
  }
}
