package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.netquorum.reservation.ScriptedCluster.createTopology;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Link;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.reservation.inventory.InventoryLoader;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.runtime.ConnectionOrder;
import org.netquorum.runtime.WriteFence;

/** Inventory changes that run after their caller has stopped waiting. */
class AbandonedInventoryWriteTest {
  private static final int LARGE_LINK_COUNT = 20_000;

  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");
  private final InventoryLoader loader = cluster.replicas.getLast().manager.getInventoryLoader();
  private final WriteFence oldFence = cluster.takeFence();
  private final CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(longs = {400, 1000})
  void loadDoesNotOverwriteALaterOneEvenIfThatChangedNothing(long laterMbps) throws IOException {
    cluster.await(cluster.loadTopology(createTopology("a b " + laterMbps + " 10")));
    cluster.reloadSnapshots();
    loader.loadTopology(createTopology("a b 5000 10"), oldFence, reply);
    cluster.assertRefused(Reason.STALE_FENCE, reply);
    assertEquals(laterMbps, cluster.getState().getInventory().getCapacityMbps(0));
  }

  /** The fence is from the leader, which has applied a write that the origin's read misses. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestThatFindsNothingToChangeIsComputedAgainAfterAWriteThatItsFenceCovers(
      boolean isRemoval) {
    var fence = new WriteFence(oldFence.logIndex() + 1, oldFence.sequence() + 1, 0, true);
    cluster.replicas.getLast().withholdsProposals = true;
    if (isRemoval) {
      loader.removeSwitch(ScriptedCluster.createForcedRemoval("c", false), fence, reply);
    } else {
      loader.loadTopology(createTopology("a b 1000 10"), fence, reply);
    }
    cluster.advanceMillis(10);
    cluster.await(cluster.loadTopology(createTopology("a b 5000 10", "a c 1000 10")));
    assertEquals(fence.sequence(), cluster.getState().getLastSequence());
    cluster.replicas.getLast().withholdsProposals = false;
    cluster.commit(cluster.withheldProposals.getFirst());

    var inventory = cluster.await(reply).inventory();
    assertEquals(cluster.getState().getInventory().getRevision(), inventory.getRevision());
    assertEquals(isRemoval ? 1 : 2, inventory.getPresentLinkCount());
    assertEquals(isRemoval ? 5000 : 1000, inventory.getCapacityMbps(0));
  }

  @Test
  void linkRemovalDoesNotUndoALaterLoad() {
    cluster.await(cluster.loadTopology(createTopology("a b 400 10")));
    loader.removeLink(ScriptedCluster.createForcedRemoval("b", 1), oldFence, reply);
    cluster.assertRefused(Reason.STALE_FENCE, reply);
    assertEquals(1, cluster.getState().getInventory().getPresentLinkCount());
  }

  @Test
  void loadDoesNotAddASwitchThatALaterRemovalDidNotFind() {
    cluster.assertRefused(Reason.NOT_FOUND, cluster.removeSwitch("c"));
    loader.loadTopology(createTopology("c d 1000 10"), oldFence, reply);
    cluster.assertRefused(Reason.STALE_FENCE, reply);
  }

  @Test
  void writesOfOtherElementsDoNotSupersedeALoad() {
    cluster.await(cluster.loadTopology(createTopology("c d 400 10")));
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    loader.loadTopology(createTopology("a b 5000 10"), oldFence, reply);
    assertEquals(5000, cluster.await(reply).inventory().getCapacityMbps(0));
  }

  @Test
  void writesOfOtherElementsDoNotSupersedeALargeLoad() {
    cluster.await(cluster.loadTopology(createTopology("c d 400 10")));
    loader.loadTopology(createLargeTopology(), oldFence, reply);
    assertEquals(LARGE_LINK_COUNT + 2, cluster.await(reply).inventory().getPresentLinkCount());
  }

  @Test
  void evictedWriteStillSupersedesAnEarlierOne() throws IOException {
    cluster.await(cluster.loadTopology(createTopology("a b 400 10")));
    for (int count = 0; count < 8; count++) {
      cluster.await(cluster.loadTopology(createLargeTopology()));
    }
    cluster.reloadSnapshots();
    loader.loadTopology(createTopology("a b 5000 10"), oldFence, reply);
    cluster.assertRefused(Reason.STALE_FENCE, reply);
  }

  /** Its keys alone need more than one chunk. */
  private static Topology createLargeTopology() {
    Topology.Builder topology = createTopology("e f 1 10").toBuilder();
    Link link = topology.getLinks(0);
    topology.clearLinks();
    for (int port = 1; port <= LARGE_LINK_COUNT; port++) {
      topology.addLinks(link.toBuilder().setSourcePort(port).setTargetPort(port));
    }
    return topology.build();
  }

  @Test
  void switchRemovalReleasesLaterReservationsOnlyWithANewFence() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.scheduler.repeat(7_000_000, () -> cluster.resize("r", 200));
    loader.removeSwitch(ScriptedCluster.createForcedRemoval("b", true), oldFence, reply);
    cluster.assertRefused(Reason.STALE_FENCE, reply);
    assertNotNull(cluster.getState().findRecord("r"));

    // The resizes continue while the repeated removal is on its way.
    WriteFence renewed = cluster.takeFence();
    cluster.advanceMillis(200);
    CompletableFuture<InventoryUpdate> repeated = new CompletableFuture<>();
    loader.removeSwitch(ScriptedCluster.createForcedRemoval("b", true), renewed, repeated);
    cluster.await(repeated);
    assertNull(cluster.getState().findRecord("r"));
  }

  @Test
  void proposalNamesTheTokenThatTheLeaderMustCheck() {
    cluster.replicas.getLast().withholdsProposals = true;
    loader.removeLink(
        ScriptedCluster.createForcedRemoval("b", 1),
        oldFence.withRequest(77, ConnectionOrder.NONE),
        reply);
    cluster.advanceMillis(10);
    assertEquals(77, cluster.withheldProposals.getFirst().proposal().getTokenId());
  }
}
