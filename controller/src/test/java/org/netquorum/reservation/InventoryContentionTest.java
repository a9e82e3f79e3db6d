package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.reservation.ScriptedCluster.createTopology;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.runtime.ConnectionOrder;
import org.netquorum.runtime.WriteFence;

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

  /**
   * Clients of c2 and c3 keep changing the link that a client of the leader changes every 20 ms.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 1000, 1500})
  void eachWriteOfTwoDistantClientsSucceedsWithinFourFences(int retryDelayMillis) {
    List<RetryingClient> clients =
        List.of(
            new RetryingClient(cluster.replicas.get(0), 0),
            new RetryingClient(cluster.replicas.get(1), retryDelayMillis),
            new RetryingClient(distant, retryDelayMillis));
    cluster.replicas.get(1).withholdsProposals = true;
    clients.forEach(RetryingClient::startWrite);
    for (int millis = 0; millis < 60_000; millis += 10) {
      cluster.withheldProposals.forEach(
          sent -> cluster.scheduler.schedule(120_000_000, () -> cluster.commit(sent)));
      cluster.withheldProposals.clear();
      cluster.advanceMillis(10);
    }
    for (RetryingClient client : clients) {
      assertTrue(client.maxAttemptCount <= 4, "maxAttemptCount is " + client.maxAttemptCount);
      assertTrue(client.successCount >= 5, "successCount is " + client.successCount);
    }
  }

  @Test
  void staleFencesWithoutRetriesDelayOtherChangesByHalfASecondInAll() {
    distant.withholdsProposals = false;
    var staleFence = cluster.takeFence();
    cluster.await(cluster.loadTopology(createTopology("a b 400 10")));
    for (ScriptedCluster.Replica origin : cluster.replicas.subList(1, 3)) {
      origin
          .manager
          .getInventoryLoader()
          .removeLink(
              ScriptedCluster.createForcedRemoval("a", 1), staleFence, new CompletableFuture<>());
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
        .removeLink(
            ScriptedCluster.createForcedRemoval("a", 1),
            cluster.takeFence().withRequest(77, ConnectionOrder.NONE),
            deferred);
    cluster.advanceMillis(100);
    assertFalse(deferred.isDone());
    cluster.admission.setTokenValidator(tokenId -> tokenId != 77);

    cluster.assertRefused(Reason.OVERLOADED, deferred);
    assertEquals(2, cluster.getState().getInventory().getPresentLinkCount());
  }

  private final class RetryingClient {
    private final ScriptedCluster.Replica origin;
    private final int retryDelayMillis;
    int maxAttemptCount;
    int successCount;

    RetryingClient(ScriptedCluster.Replica origin, int retryDelayMillis) {
      this.origin = origin;
      this.retryDelayMillis = retryDelayMillis;
    }

    void startWrite() {
      startAttempt(createTopology("a b " + ++capacityMbps + " 10"), 1);
    }

    private void startAttempt(Topology topology, int attemptCount) {
      maxAttemptCount = Math.max(maxAttemptCount, attemptCount);
      WriteFence position = cluster.takeFence();
      var fence =
          new WriteFence(
              position.logIndex(), position.sequence(), position.nanos(), /* isFromCaller= */ true);
      CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
      origin.manager.getInventoryLoader().loadTopology(topology, fence, reply);
      var _ =
          reply.whenComplete((_, failure) -> {
            if (failure == null) {
              successCount++;
              cluster.scheduler.schedule(20_000_000, this::startWrite);
            } else {
              cluster.scheduler.schedule(
                  retryDelayMillis * 1_000_000L, () -> startAttempt(topology, attemptCount + 1));
            }
          });
    }
  }

  private CompletableFuture<InventoryUpdate> startRemoval(String switchId, int port) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    distant
        .manager
        .getInventoryLoader()
        .removeLink(
            ScriptedCluster.createForcedRemoval(switchId, port), cluster.takeFence(), reply);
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
