package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.netquorum.reservation.ScriptedCluster.createTopology;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.runtime.ConnectionOrder;

/** A client of the leader changes the link from a to b before each chunk of c3 arrives. */
class InventoryContentionTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10", "c d 1000 10");
  private final ScriptedCluster.Replica distant = cluster.replicas.getLast();
  private CompletableFuture<InventoryUpdate> nearReply = CompletableFuture.completedFuture(null);
  private long capacityMbps = 1000;

  InventoryContentionTest() {
    distant.withholdsProposals = true;
  }

  @Test
  void removalOfAnotherLinkSucceedsInItsSecondAttempt() {
    var removal = startRemoval("c", 2);
    commitChunkAfterChange();
    commitChunkAfterChange();

    assertEquals(1, removal.resultNow().inventory().getPresentLinkCount());
    assertEquals(1002, nearReply.resultNow().inventory().getCapacityMbps(0));
    assertEquals(1, nearReply.resultNow().inventory().getPresentLinkCount());
  }

  @Test
  void removalOfTheSameLinkSucceedsWithItsSecondFence() {
    var superseded = startRemoval("a", 1);
    commitChunkAfterChange();
    cluster.assertRefused(Reason.STALE_FENCE, superseded);
    var removal = startRemoval("a", 1);
    commitChunkAfterChange();

    assertEquals(1, removal.resultNow().inventory().getPresentLinkCount());
    cluster.assertRefused(Reason.STALE_FENCE, nearReply);
  }

  @Test
  void staleFencesWithoutRetriesDelayOtherChangesByHalfASecondInAll() {
    distant.withholdsProposals = false;
    var staleFence = cluster.takeFence();
    cluster.await(cluster.loadTopology(createTopology("a b 400 10")));
    for (ScriptedCluster.Replica origin : cluster.replicas.subList(1, 3)) {
      origin.manager.getInventoryLoader().removeLink("a", 1, staleFence, new CompletableFuture<>());
      cluster.advanceMillis(10);
    }
    var deferred = cluster.loadTopology(createTopology("a b 500 10"));
    cluster.advanceMillis(500);

    assertEquals(500, deferred.resultNow().inventory().getCapacityMbps(0));
  }

  @Test
  void retryThatNeverArrivesDelaysOtherChangesByTwoSeconds() {
    var _ = startRemoval("c", 2);
    commitChunkAfterChange();
    var deferred = cluster.loadTopology(createTopology("a b 500 10"));
    cluster.advanceMillis(2000);

    assertEquals(500, deferred.resultNow().inventory().getCapacityMbps(0));
  }

  @Test
  void deferredChangeHasNoEffectAfterItsTokenIsRevoked() {
    var _ = startRemoval("c", 2);
    commitChunkAfterChange();
    CompletableFuture<InventoryUpdate> deferred = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .removeLink("a", 1, cluster.takeFence().withRequest(77, ConnectionOrder.NONE), deferred);
    cluster.advanceMillis(100);
    assertFalse(deferred.isDone());
    cluster.admission.setTokenValidator(tokenId -> tokenId != 77);

    cluster.assertRefused(Reason.OVERLOADED, deferred);
    assertEquals(2, cluster.getState().getInventory().getPresentLinkCount());
  }

  private CompletableFuture<InventoryUpdate> startRemoval(String switchId, int port) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    distant.manager.getInventoryLoader().removeLink(switchId, port, cluster.takeFence(), reply);
    return reply;
  }

  private void commitChunkAfterChange() {
    cluster.advanceMillis(10);
    nearReply = cluster.loadTopology(createTopology("a b " + ++capacityMbps + " 10"));
    cluster.advanceMillis(120);
    cluster.commit(cluster.withheldProposals.removeFirst());
    cluster.advanceMillis(10);
  }
}
