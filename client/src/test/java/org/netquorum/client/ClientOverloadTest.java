package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.client.FakeController.sendResponse;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.OwnershipServiceGrpc;
import org.netquorum.api.Reason;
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
