package org.netquorum.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.view.TopologyViewTest.assertRefused;
import static org.netquorum.view.TopologyViewTest.createRequest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.wire.InventoryChange;

/** The age bound and the session cover the list of links. c1 owns s0 to s3. */
class InventoryAgeTest {
  private final SimulatedViews cluster = new SimulatedViews(1, 3, 3, 4);
  private final SimulatedNetwork network = cluster.network;

  @BeforeEach
  void waitForFreshViews() {
    network.runMillis(1000);
  }

  @Test
  void isolatedControllerListsARemovedLinkOnlyWithinTheAgeOfTheReply() {
    network.setPartition(id -> id <= 3);
    cluster.committedInventory = removeLink(cluster.inventories[1], 1);
    long removedNanos = network.getTrueNanos();
    ViewRequest.Builder link = createRequest().setSwitch("s1").setPort(1);
    assertRefused(
        Reason.STALE_VIEW,
        () -> {
          for (int index = 0; index < 60; index++) {
            TopologyView reply = cluster.readTopology(1, link);
            assertTrue(reply.getAgeMs() >= reply.getInventoryAgeMs() - 0.001, reply.toString());
            assertTrue(reply.getAgeMs() * 1e6 >= network.getTrueNanos() - removedNanos - 1e6);
            network.runMillis(10);
          }
        });
    assertEquals(1, cluster.readTopology(1, link.setPartial(true)).getLinksCount());
  }

  @Test
  void sessionThatHasReadNotFoundNeverSeesTheLinkAgain() {
    network.setPartition(id -> id <= 3);
    cluster.committedInventory = removeLink(cluster.inventories[1], 1);
    network.runMillis(300);
    ViewRequest.Builder link = createRequest().setSwitch("s1").setPort(1).setPartial(true);
    ApiException notFound = assertThrows(ApiException.class, () -> cluster.readTopology(4, link));
    assertEquals(Reason.NOT_FOUND, notFound.getReason());
    link.setSessionToken(notFound.getSessionToken());
    assertRefused(Reason.STALE_VIEW, () -> cluster.readTopology(1, link));
  }

  @Test
  void readsWaitWhileARemovalIsPending() {
    cluster.removalCompletion = new CompletableFuture<>();
    cluster.committedInventory = removeLink(cluster.inventories[1], 1);
    network.runMillis(300);
    NetworkView view = cluster.getView(4);
    ViewRequest link = createRequest().setSwitch("s1").setPort(1).build();
    var topology = view.readTopology(link);
    var load = view.readLoad(link);
    var watch =
        view.readLocalTopology(createRequest().build(), /* allowsMissingScope= */ true)
            .thenApply(ViewReplies::toTopologyView);
    network.runMillis(700);
    assertEquals(
        List.of(false, false, false), List.of(topology.isDone(), load.isDone(), watch.isDone()));

    cluster.removalCompletion.complete(true);
    assertEquals(35, cluster.awaitResult(watch).getLinksCount());
    assertRefused(Reason.NOT_FOUND, () -> cluster.awaitResult(topology));
    assertRefused(Reason.NOT_FOUND, () -> cluster.awaitResult(load));
  }

  /** Removals overlap on a controller that applies them late. */
  @Test
  void overlappingRemovalsDelayOnlyTheReadsThatWouldShowThem() {
    cluster.removalCompletion = new CompletableFuture<>();
    cluster.committedInventory = cluster.inventories[1];
    var reads =
        Stream.of(
                createRequest().setSwitch("s30"),
                createRequest().setRegion("r2"),
                createRequest().setSwitch("s6"),
                createRequest().setRegion("r0"),
                createRequest())
            .map(request ->
                cluster
                    .getView(4)
                    .readTopology(request.build())
                    .thenApply(ViewReplies::toTopologyView))
            .toList();
    network.runMillis(100);
    cluster.committedInventory =
        InventoryChanges.applyChange(
            cluster.committedInventory,
            InventoryChange.newBuilder()
                .addRemovedSwitches(5)
                .addRemovedLinks(4)
                .addRemovedLinks(5)
                .build(),
            100,
            100);
    network.runMillis(400);
    var first = cluster.removalCompletion;
    cluster.removalCompletion = new CompletableFuture<>();
    first.complete(true);
    network.runMillis(500);
    assertEquals(
        List.of(true, true, false, false, false),
        reads.stream().map(CompletableFuture::isDone).toList());

    cluster.removalCompletion.complete(true);
    assertEquals(
        List.of(2, 13, 1, 11, 34),
        reads.stream().map(read -> cluster.awaitResult(read).getLinksCount()).toList());
  }

  @Test
  void readWhoseInventoryIsReplacedWhileItWaitsStartsAgain() {
    network.getNode(1).pause(1000 * SimulatedNetwork.MILLISECOND);
    network.runMillis(450);
    CompletableFuture<TopologyView> read =
        cluster
            .getView(4)
            .readTopology(createRequest().build())
            .thenApply(ViewReplies::toTopologyView);
    network.runMillis(10);
    cluster.committedInventory = removeLink(cluster.inventories[1], 20);
    assertEquals(35, cluster.awaitResult(read).getLinksCount());
  }

  @Test
  void largeClusterRefusesNoReadAfterAnIdlePeriod() {
    SimulatedViews large = new SimulatedViews(1, 8, 6, 1);
    large.network.runMillis(2300);
    for (int id = 1; id <= 48; id++) {
      assertEquals(48, large.readTopology(id, createRequest()).getLinksCount());
    }
  }

  @Test
  void readsOfReachableSwitchesAddNoReadOfTheEpochs() {
    SimulatedViews large = new SimulatedViews(1, 8, 6, 1);
    large.network.runMillis(2300);
    for (int id = 1; id <= 48; id++) {
      var _ = large.getView(id).readTopology(createRequest().build());
    }
    large.epochReadCount = 0;
    large.network.runMillis(3 * 768);

    assertEquals(3 * 48, large.epochReadCount, 48);
  }

  static Inventory removeLink(Inventory inventory, int link) {
    return InventoryChanges.applyChange(
        inventory, InventoryChange.newBuilder().addRemovedLinks(link).build(), 100, 100);
  }
}
