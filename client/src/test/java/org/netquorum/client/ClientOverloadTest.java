package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.client.FakeController.sendResponse;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.Call;
import org.netquorum.api.CallBatch;
import org.netquorum.api.CallResult;
import org.netquorum.api.CallServiceGrpc;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.FenceToken;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.ResultBatch;
import org.netquorum.api.SwitchOwner;

@Timeout(60)
class ClientOverloadTest {
  private static final int CALL_COUNT = 4 * CallQueue.BASE_WINDOW_SIZE;

  @Test
  void callsBeyondTheWindowAreShedUnsentWhileTheControllerAnswersProbes() throws Exception {
    try (FakeController controller = new FakeController();
        NetquorumClient client = NetquorumClient.newBuilder(List.of(controller.url)).build()) {
      controller.setHandler(OwnershipServiceGrpc.getGetOwnerMethod(), (_, _) -> {});
      var calls = startCalls(client.withTimeout(Duration.ofSeconds(4)));
      assertEquals(Reason.OVERLOADED, calls.getLast().join());
      assertTrue(
          controller.requests.size() <= CallQueue.BASE_WINDOW_SIZE,
          controller.requests.size() + " requests were sent");
    }
  }

  /** OUTAGE-54. Each refusal occupies the only I/O thread for 1 ms, until a reply is read. */
  @Test
  void repliesAreReadWhileManyCallsAreShed() throws Exception {
    int queuedCount = 10_000;
    Queue<StreamObserver<SwitchOwner>> unanswered = new ConcurrentLinkedQueue<>();
    AtomicInteger shedCount = new AtomicInteger();
    CompletableFuture<Void> firstShed = new CompletableFuture<>();
    CompletableFuture<Integer> shedCountAtReply = new CompletableFuture<>();
    try (FakeController controller = new FakeController();
        NetquorumClient client = NetquorumClient.newBuilder(List.of(controller.url)).build()) {
      controller.setHandler(
          OwnershipServiceGrpc.getGetOwnerMethod(),
          (_, observer) -> {
            // Without a handler, a reply that races with the attempt's timeout throws.
            ((ServerCallStreamObserver<?>) observer).setOnCancelHandler(() -> {});
            unanswered.add(observer);
          });
      NetquorumClient longTimeoutClient = client.withTimeout(Duration.ofSeconds(50));
      for (int count = 0;
          count < CallQueue.BASE_WINDOW_SIZE + RetryBudget.MAX_RETRY_COUNT + queuedCount;
          count++) {
        var _ =
            longTimeoutClient
                .getOwnerAsync(GetOwnerRequest.getDefaultInstance())
                .whenComplete((_, failure) -> {
                  if (failure == null) {
                    shedCountAtReply.complete(shedCount.get());
                  } else if (!shedCountAtReply.isDone()) {
                    shedCount.incrementAndGet();
                    firstShed.complete(null);
                    LockSupport.parkNanos(1_000_000);
                  }
                });
      }
      // This call expires after 750 ms, which sheds all that have waited for 500 ms.
      // It sheds none if a late probe has suspended the controller at that moment.
      while (!firstShed.isDone()) {
        var expiring =
            client
                .withTimeout(Duration.ofMillis(1_500))
                .getOwnerAsync(GetOwnerRequest.getDefaultInstance());
        CompletableFuture.anyOf(firstShed, expiring.exceptionally(_ -> null)).get();
      }
      while (!shedCountAtReply.isDone()) {
        StreamObserver<SwitchOwner> observer = unanswered.poll();
        if (observer == null) {
          Thread.sleep(1);
        } else {
          sendResponse(observer, SwitchOwner.getDefaultInstance());
        }
      }
      assertTrue(
          shedCountAtReply.get() < queuedCount / 2,
          shedCountAtReply.get() + " refusals preceded the first reply");
    }
  }

  @Test
  void burstBeyondTheWindowSucceeds() throws Exception {
    try (var timer = Executors.newSingleThreadScheduledExecutor();
        FakeController controller = new FakeController();
        NetquorumClient client = NetquorumClient.newBuilder(List.of(controller.url)).build()) {
      controller.setHandler(
          OwnershipServiceGrpc.getGetOwnerMethod(),
          (_, observer) -> {
            var _ =
                timer.schedule(
                    () -> sendResponse(observer, SwitchOwner.getDefaultInstance()),
                    200,
                    TimeUnit.MILLISECONDS);
          });
      assertEquals(Set.of(Reason.REASON_UNSPECIFIED), awaitReasons(startCalls(client)));
    }
  }

  @Test
  void writesThatWaitInTheControllerBlockNoOtherCall() throws Exception {
    assertCallsOvertakeBlockedResizes(
        2 * CALL_COUNT,
        client -> client.resize(ResizeRequest.newBuilder().setId("healthy").build()));
  }

  @Test
  void moreWaitingWritesThanTheAllowanceBlockNoOtherMethod() throws Exception {
    assertCallsOvertakeBlockedResizes(
        3 * CALL_COUNT,
        client -> {
          client.getReservation(GetReservationRequest.getDefaultInstance());
          client.reserve(ReserveRequest.getDefaultInstance());
        });
  }

  /** Asserts that {@code calls} succeed before an attempt of a blocked resize has timed out. */
  private static void assertCallsOvertakeBlockedResizes(
      int resizeCount, Consumer<NetquorumClient> calls) throws Exception {
    BlockedWriteService service = new BlockedWriteService();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
            .addService(service)
            .addService(
                new ClusterServiceGrpc.ClusterServiceImplBase() {
                  @Override
                  public void getStatus(
                      GetStatusRequest request, StreamObserver<ClusterStatus> observer) {
                    sendResponse(observer, ClusterStatus.newBuilder().setReady(true).build());
                  }
                })
            .addService(
                new ReservationServiceGrpc.ReservationServiceImplBase() {
                  @Override
                  public void getReservation(
                      GetReservationRequest request, StreamObserver<Reservation> observer) {
                    sendResponse(observer, Reservation.getDefaultInstance());
                  }
                })
            .build()
            .start();
    URI url = URI.create("http://127.0.0.1:" + server.getPort());
    try (NetquorumClient client = NetquorumClient.newBuilder(List.of(url)).build()) {
      for (int count = 0; count < 20; count++) { // The first 16 calls are not multiplexed.
        client.getReservation(GetReservationRequest.getDefaultInstance());
      }
      for (int count = 0; count < resizeCount; count++) {
        var _ = client.resizeAsync(ResizeRequest.newBuilder().setId("blocked").build());
      }
      calls.accept(client);
      assertEquals(0, service.cancelCount.get());
    } finally {
      server.shutdownNow().awaitTermination();
    }
  }

  /** Answers empty batches and all calls but the resizes of the id "blocked". */
  private static final class BlockedWriteService extends CallServiceGrpc.CallServiceImplBase {
    private static final ResultBatch EMPTY_BATCH =
        ResultBatch.newBuilder()
            .setFence(new FenceToken(0, 0, 0, 0, 0, 0, 0, false).formatText())
            .build();

    final AtomicInteger cancelCount = new AtomicInteger();

    @Override
    public StreamObserver<CallBatch> multiplexCalls(StreamObserver<ResultBatch> results) {
      results.onNext(EMPTY_BATCH);
      return new StreamObserver<>() {
        @Override
        public void onNext(CallBatch batch) {
          if (batch.getCallsCount() == 0) {
            results.onNext(EMPTY_BATCH);
          }
          for (Call call : batch.getCallsList()) {
            if (call.hasCancel()) {
              cancelCount.incrementAndGet();
            } else if (!call.getResize().getId().equals("blocked")) {
              CallResult.Builder result =
                  CallResult.newBuilder()
                      .setCallId(call.getCallId())
                      .setReservation(Reservation.getDefaultInstance());
              results.onNext(EMPTY_BATCH.toBuilder().addResults(result).build());
            }
          }
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }

  @Test
  void queuedCallsLeaveAPausedController() throws Exception {
    try (FakeController paused = new FakeController();
        FakeController working = new FakeController();
        NetquorumClient client =
            NetquorumClient.newBuilder(List.of(paused.url, working.url)).build()) {
      paused.paused = true;
      for (FakeController controller : List.of(paused, working)) {
        controller.setHandler(
            OwnershipServiceGrpc.getGetOwnerMethod(),
            (_, observer) -> sendResponse(observer, SwitchOwner.getDefaultInstance()));
      }
      assertEquals(Set.of(Reason.REASON_UNSPECIFIED), awaitReasons(startCalls(client)));
    }
  }

  @Test
  void closeEndsEveryQueuedCall() throws Exception {
    try (FakeController controller = new FakeController()) {
      controller.setHandler(OwnershipServiceGrpc.getGetOwnerMethod(), (_, _) -> {});
      List<CompletableFuture<Reason>> calls;
      try (NetquorumClient client = NetquorumClient.newBuilder(List.of(controller.url)).build()) {
        calls = startCalls(client);
      }
      assertEquals(Set.of(Reason.NO_QUORUM), awaitReasons(calls));
    }
  }

  /** The reason of a successful call is {@code REASON_UNSPECIFIED}. */
  private static List<CompletableFuture<Reason>> startCalls(NetquorumClient client) {
    return IntStream.range(0, CALL_COUNT)
        .mapToObj(_ ->
            client
                .getOwnerAsync(GetOwnerRequest.getDefaultInstance())
                .handle((_, failure) ->
                    failure == null
                        ? Reason.REASON_UNSPECIFIED
                        : NetquorumException.fromThrowable(failure).getReason()))
        .toList();
  }

  private static Set<Reason> awaitReasons(List<CompletableFuture<Reason>> calls) {
    return calls.stream().map(CompletableFuture::join).collect(Collectors.toSet());
  }
}
