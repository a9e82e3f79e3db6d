package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.LinkState;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** Restoration leaves room for new requests, in simulated time. */
class RestorationPacingTest {
  private static ScriptedCluster createLoadedCluster(int reservationCount) {
    ScriptedCluster cluster = new ScriptedCluster("a b 100000 1", "a b 100000 2");
    for (int index = 0; index < reservationCount; index++) {
      cluster.reserve(1 + index % 3, "r" + index, "a", "b", 1);
      cluster.advanceMillis(index % 500 == 0 ? 1 : 0);
    }
    cluster.advanceMillis(1000);
    return cluster;
  }

  @Test
  void unconfirmedRestorationsFillTheWindowUntilTheyTimeOutAndDelayNoRequest() {
    ScriptedCluster cluster = createLoadedCluster(30_000);
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    // Three controllers, each with six times its base window of 1,366.
    assertEquals(24_588, cluster.getBookedMbps(1));
    cluster.reserve(1, "new", "a", "b", 1);
    cluster.advanceMillis(20);
    assertEquals(24_589, cluster.getBookedMbps(1));
    cluster.advanceMillis(1500);
    assertEquals(24_589, cluster.getBookedMbps(1));
    cluster.advanceMillis(1000);
    assertEquals(30_001, cluster.getBookedMbps(1));
  }

  @Test
  void windowGrowsWithTheNumberOfSwitches() {
    ScriptedCluster cluster = createLoadedCluster(30_000);
    var topology = ScriptedCluster.createTopology("a b 100000 1", "a b 100000 2").toBuilder();
    for (int dpid = 1000; topology.getNodesCount() < 18_000; dpid++) {
      topology.addNodesBuilder().setId("s" + dpid).setDpid(dpid).setRegion("r");
    }
    cluster.await(cluster.loadTopology(topology.build()));
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    assertEquals(6 * 18_000 / 4, cluster.getBookedMbps(1));
  }

  @Test
  void confirmationsOpenTheWindow() {
    ScriptedCluster cluster = createLoadedCluster(30_000);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(200);
    assertEquals(30_000, cluster.getBookedMbps(1));
    assertEquals(30_000, cluster.sumCounter(Counter.RESTORE_MOVED));
    assertEquals(0, cluster.sumCounter(Counter.RESTORE_OUTDATED));
  }

  @Test
  void anotherShareIsTakenOverOnlyAfterASecondScan() {
    ScriptedCluster cluster = createLoadedCluster(30);
    cluster.replicas.get(2).withholdsProposals = true;
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(300);
    assertEquals(20, cluster.getBookedMbps(1));
    cluster.advanceMillis(10_000);
    assertEquals(30, cluster.getBookedMbps(1));
  }

  @Test
  void stalledShareIsTakenOverWhileOtherLinksFlap() {
    // Links 2n and 2n + 1 are the path and the detour between a<n> and b<n>.
    ScriptedCluster cluster =
        new ScriptedCluster(
            IntStream.range(0, 82)
                .mapToObj(link -> "a%d b%d 1000 %d".formatted(link / 2, link / 2, 1 + link % 2))
                .toArray(String[]::new));
    for (int slot = 0; slot < 123; slot++) {
      cluster.await(cluster.reserve(1, "r" + slot, "a" + slot / 3, "b" + slot / 3, 1));
    }
    cluster.replicas.get(1).withholdsProposals = true;
    Random random = new Random(1);
    cluster.scheduler.repeat(
        70_000_000,
        () ->
            IntStream.rangeClosed(1, 40)
                .forEach(pair ->
                    cluster.setLinkState(
                        2 * pair, random.nextBoolean() ? LinkState.DOWN : LinkState.DAMPED)));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(60_000);
    assertEquals(3, cluster.getBookedMbps(1));
  }

  @Test
  void recordsWithoutAPathInALateViewDoNotDelayANewFailure() {
    // Link 1 is a detour of link 0 through an unreachable switch; link 3 is a detour of link 2.
    ScriptedCluster cluster =
        new ScriptedCluster("a b 100000 1", "a b 100000 2", "c d 10 1", "c d 10 2");
    cluster.await(cluster.reserve(1, "movable", "c", "d", 1));
    for (int index = 0; index < 1500; index++) {
      cluster.reserve(1 + index % 3, "r" + index, "a", "b", 1);
      cluster.advanceMillis(index % 500 == 0 ? 1 : 0);
    }
    cluster.advanceMillis(1000);
    cluster.setLookupsPerMillisecond(20);
    cluster.setLinkState(1, LinkState.UNREACHABLE);
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.setViewLate(true);
    cluster.advanceMillis(3000);
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(10_000);
    assertEquals(
        1,
        cluster.getBookedMbps(3),
        () -> cluster.sumCounter(Counter.RESTORE_NO_PATH) + " failed searches");
  }

  /**
   * The others sample one random share after the change, so they miss at least one of the three.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void pathOverItsDelayBoundMovesAlthoughTheControllerOfItsShareDies(int deadId) {
    ScriptedCluster cluster = createLoadedCluster(0);
    for (int slot = 0; slot < 3; slot++) {
      var endpoints = new WriteRequest.Endpoints("a", "b", slot + 1 == deadId ? 10 : 1000, null);
      cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r" + slot, 0, 1, endpoints));
    }
    cluster.replicas.get(deadId - 1).ready = false;
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .get(deadId % 3)
        .manager
        .getInventoryLoader()
        .loadTopology(ScriptedCluster.createTopology("a b 100000 500"), cluster.takeFence(), reply);
    cluster.await(reply);
    cluster.advanceMillis(1000);

    cluster.suspectController(deadId);
    cluster.advanceMillis(1000);

    assertEquals(List.of(2L, 1L), List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(1)));
  }
}
