package org.netquorum.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.client.FakeController.sendError;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.netquorum.api.CreateTokenRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;

/** Writes that the client must not send. */
@Timeout(60)
class WriteGuardTest {
  private static final ReserveRequest PROTECTED_RESERVE =
      ReserveRequest.newBuilder().setProtection(Protection.STANDBY).build();

  @Test
  void guardedWritesShareTheStreamOfAReleaseThatKnowsThem() throws Exception {
    try (FakeController controller = new FakeController();
        NetquorumClient client = NetquorumClient.newBuilder(List.of(controller.url)).build()) {
      controller.apiVersion = 4;
      controller.setHandler(
          ReservationServiceGrpc.getReserveMethod(),
          (_, observer) -> FakeController.sendResponse(observer, Reservation.getDefaultInstance()));
      List<FakeCallStream> streams = FakeCallStream.serveStreams(controller);
      for (int count = 0; count < 20; count++) {
        client.reserve(PROTECTED_RESERVE);
      }
      assertEquals(4, streams.getFirst().calls.size());
    }
  }

  @Test
  void dryRunIsNotSentToAReleaseThatWouldApplyIt() throws Exception {
    try (FakeController controller = new FakeController();
        NetquorumClient client = NetquorumClient.newBuilder(List.of(controller.url)).build()) {
      controller.issuesFences = false;
      controller.setHandler(
          InventoryServiceGrpc.getLoadTopologyMethod(),
          (_, observer) -> sendError(observer, Reason.NO_CAPACITY));
      NetquorumException refusal =
          assertThrows(
              NetquorumException.class,
              () -> client.loadTopology(Topology.newBuilder().setDryRun(true).build()));
      assertEquals(List.of(), controller.requests);
      assertTrue(refusal.getMessage().contains("before 0.3.0"), refusal.getMessage());
    }
  }

  @Test
  void guardsOfRelease040AreNotSentToAReleaseThatWouldIgnoreThem() throws Exception {
    try (FakeController controller = new FakeController();
        NetquorumClient client = NetquorumClient.newBuilder(List.of(controller.url)).build()) {
      // Later reservation calls share a stream.
      List<FakeCallStream> streams = FakeCallStream.serveStreams(controller);
      for (int count = 0; count < 20; count++) {
        assertNotSent(() -> client.reserve(ReserveRequest.newBuilder().setDryRun(true).build()));
        assertNotSent(() -> client.reserve(PROTECTED_RESERVE));
      }
      assertNotSent(() -> client.reserve(ReserveRequest.newBuilder().setPriority(0).build()));
      assertNotSent(
          () -> client.reserve(ReserveRequest.newBuilder().setDescription("text").build()));
      assertNotSent(() ->
          client.resize(ResizeRequest.newBuilder().setProtection(Protection.STANDBY).build()));
      assertNotSent(
          () -> client.createToken(CreateTokenRequest.newBuilder().setHighestPriority(7).build()));
      assertNotSent(() ->
          client.listReservations(
              ListReservationsRequest.newBuilder().setUnprotected(true).build()));
      assertNotSent(() -> client.listLinks(ListLinksRequest.newBuilder().setDown(true).build()));
      assertTrue(streams.getFirst().calls.isEmpty());
      assertNotSent(() -> client.removeLink(RemoveLinkRequest.getDefaultInstance()));
      assertNotSent(() ->
          client.removeSwitch(
              RemoveSwitchRequest.newBuilder().setForce(true).setDryRun(true).build()));
      assertEquals(List.of(), controller.requests);
    }
  }

  private static void assertNotSent(Executable call) {
    String message = assertThrows(NetquorumException.class, call).getMessage();
    assertTrue(message.contains("before 0.4.0"), message);
  }

  @Test
  void writeLeavesAControllerThatLagsBehindItsFence() throws Exception {
    try (FakeController first = new FakeController();
        FakeController second = new FakeController();
        NetquorumClient client =
            NetquorumClient.newBuilder(List.of(first.url, second.url)).build()) {
      AtomicReference<FakeController> lagging = new AtomicReference<>();
      AtomicInteger appliedCount = new AtomicInteger();
      for (FakeController controller : List.of(first, second)) {
        controller.setHandler(
            InventoryServiceGrpc.getLoadTopologyMethod(),
            (_, observer) -> {
              lagging.compareAndSet(null, controller);
              if (controller.equals(lagging.get())) {
                sendError(observer, Reason.STALE_FENCE);
              } else {
                appliedCount.incrementAndGet();
                FakeController.sendResponse(observer, LoadTopologyResponse.getDefaultInstance());
              }
            });
      }
      client.loadTopology(Topology.getDefaultInstance());
      assertEquals(1, appliedCount.get());
    }
  }

  @Test
  void cancelledWriteIsNotRepeatedWithANewFence() throws Exception {
    try (FakeController controller = new FakeController();
        NetquorumClient client = NetquorumClient.newBuilder(List.of(controller.url)).build()) {
      Semaphore arrivals = new Semaphore(0);
      Semaphore replies = new Semaphore(0);
      controller.setHandler(
          InventoryServiceGrpc.getLoadTopologyMethod(),
          (_, observer) -> {
            arrivals.release();
            replies.acquireUninterruptibly();
            sendError(observer, Reason.STALE_FENCE);
          });
      var write = client.loadTopologyAsync(Topology.getDefaultInstance());
      replies.release();
      // The second arrival shows that a write whose caller waits is repeated.
      arrivals.acquire(2);

      assertTrue(write.cancel(false));
      replies.release(1 << 20);
      assertFalse(arrivals.tryAcquire(1, TimeUnit.SECONDS));
    }
  }
}
