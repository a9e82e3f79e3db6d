package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.view.SimulatedNetwork.MILLISECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.ViewRequest;
import org.netquorum.model.LinkState;
import org.netquorum.model.StateClass;
import org.netquorum.model.SwitchObserver;
import org.netquorum.view.read.RenewableReply;
import org.netquorum.view.wire.ViewMessage;

/** Conditions under which every switch is verified in time, so no view may be stale. */
class ViewAvailabilityTest {
  private SimulatedViews cluster;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void controllerThatIsDisconnectedFromItsRelayKeepsAllViewsFresh(int regionCount) {
    startCluster(regionCount, 3, 4);
    cluster.network.disconnectPair(2, 3);
    cluster.network.runMillis(2000);
    assertViewsStayFresh();

    cluster.toggleLink(5); // Its switches belong to controller 2.
    cluster.network.runMillis(400);
    assertEquals(LinkState.DOWN, cluster.getState(3, 5));
  }

  @Test
  void distantDisconnectedPairKeepsAllViewsFresh() {
    startDistantRegions(3, 1);
    cluster.network.disconnectPair(2, 3);
    cluster.network.runMillis(2000);
    assertViewsStayFresh();
    for (int step = 0; step < 30; step++) {
      assertEquals(24, cluster.readLoad(1 + step % 3, ViewRequest.newBuilder()).getLinksCount());
    }

    cluster.toggleLink(5);
    cluster.network.runMillis(160);
    assertEquals(LinkState.DOWN, cluster.getState(3, 5));

    cluster.network.reconnectPairs();
    assertViewsStayFresh();
  }

  @Test
  void forwardingForARelayWithoutTheWanEndsWithTheFault() {
    startDistantRegions(3, 4);
    int healthyCount = countMessagesPerSecond();
    IntStream.rangeClosed(5, 12).forEach(id -> cluster.network.disconnectPair(4, id));
    cluster.network.runMillis(3000);
    assertViewsStayFresh();

    cluster.network.reconnectPairs();
    cluster.network.runMillis(3000);
    assertEquals(healthyCount, countMessagesPerSecond(), 0.03 * healthyCount);
  }

  @Test
  void loadOfADisconnectedOwnerIsReadThroughAnotherPeer() {
    startCluster(1, 3, 4);
    cluster.setQuorumEverywhere(StateClass.LOAD, 2, 1);
    cluster.network.disconnectPair(2, 3);
    cluster.network.runMillis(2000);
    for (int step = 0; step < 30; step++) {
      assertEquals(24, cluster.readLoad(1 + step % 3, ViewRequest.newBuilder()).getLinksCount());
      cluster.network.runMillis(130);
    }
  }

  @Test
  void burstThatWaitsForItsEncoderIsNotRefused() {
    startCluster(1, 3, 4);
    Queue<Runnable> encoderTasks = new ArrayDeque<>();
    List<CompletableFuture<Double>> ages = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      ages.add(
          RenewableReply.readReply(
                  () -> cluster.getView(1).readTopology(ViewRequest.getDefaultInstance()),
                  cluster.network::getTrueNanos)
              .thenCompose(reply ->
                  reply.encodeAsync(
                      encoded -> {
                        cluster.network.runMillis(20);
                        return encoded.checkAgeMillis();
                      },
                      encoderTasks::add)));
    }
    while (!ages.stream().allMatch(CompletableFuture::isDone)) {
      cluster.network.runMillis(1);
      while (!encoderTasks.isEmpty()) {
        encoderTasks.remove().run();
      }
    }
    assertEquals(0, ages.stream().filter(CompletableFuture::isCompletedExceptionally).count());
  }

  @Test
  void relayWithoutTheWanKeepsAllViewsFresh() {
    startCluster(8, 6, 2);
    IntStream.rangeClosed(7, 48).forEach(id -> cluster.network.disconnectPair(6, id));
    cluster.network.runMillis(2000);
    assertViewsStayFresh();
  }

  @Test
  void feedsOfAFailedRegionAreRequestedRarely() {
    startCluster(8, 6, 2);
    IntStream.rangeClosed(1, 6).forEach(id -> cluster.network.getNode(id).kill());
    cluster.network.runMillis(5000);
    long[] requestCount = {0};
    cluster.network.interceptor =
        (_, _, message) -> {
          requestCount[0] += ViewMessage.parseFrom(message).hasReadRound() ? 1 : 0;
          return message;
        };
    cluster.network.runMillis(1000);
    assertTrue(requestCount[0] <= 42 * 4, requestCount[0] + " requests in 1 s");
  }

  @ParameterizedTest
  @ValueSource(ints = {140, 180, 230})
  void distantSwitchAmongNearOnesStaysFresh(int roundTripMillis) {
    startCluster(3, 1, 60);
    cluster.silenceSwitch(1);
    SwitchObserver owner = cluster.getView(1).getObserver();
    cluster.network.repeatEvent(
        120 * MILLISECOND,
        () -> {
          long requestNanos = cluster.network.getNode(1).getNanos();
          cluster.network.scheduleEvent(
              roundTripMillis * MILLISECOND, () -> owner.onVerified(1, requestNanos));
        });
    cluster.network.runMillis(2000);
    assertViewsStayFresh();
  }

  @Test
  void readWaitsUntilTheOwnersReportANewLink() {
    cluster = new SimulatedViews(1, 3, 1, 4);
    Arrays.fill(cluster.inventories, cluster.createInventory(11));
    cluster.network.runMillis(1000);
    cluster.inventories[2] = cluster.createInventory(12);
    cluster.network.scheduleEvent(
        300 * MILLISECOND, () -> Arrays.fill(cluster.inventories, cluster.createInventory(12)));
    assertEquals(12, cluster.readTopology(2, ViewRequest.newBuilder()).getLinksCount());
  }

  private void startCluster(int regionCount, int regionSize, int switchesPerController) {
    cluster = new SimulatedViews(1, regionCount, regionSize, switchesPerController);
    cluster.network.runMillis(1000);
  }

  /** The regions are 140 ms apart, and the switches are probed every 120 ms, as by a controller. */
  private void startDistantRegions(int regionCount, int regionSize) {
    cluster = new SimulatedViews(1, regionCount, regionSize, 4);
    cluster.network.roundTripMillis = (first, second) -> first == second ? 1 : 140;
    cluster.network.repeatEvent(
        120 * MILLISECOND,
        () -> IntStream.range(0, cluster.switchCount).forEach(cluster::sendEcho));
    cluster.network.runMillis(2000);
  }

  private int countMessagesPerSecond() {
    long previousCount = cluster.network.messageCount;
    cluster.network.runMillis(1000);
    return Math.toIntExact(cluster.network.messageCount - previousCount);
  }

  private void assertViewsStayFresh() {
    for (int step = 0; step < 300; step++) {
      cluster.network.runMillis(10);
      for (int id = 1; id <= cluster.network.members.size(); id++) {
        assertEquals(
            cluster.switchCount,
            cluster.getView(id).getFreshLinkCount(),
            "controller " + id + " in step " + step);
      }
    }
  }
}
