package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.netquorum.reservation.ScriptedCluster.createTopology;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Link;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.inventory.InventoryLoader;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;

/** Writes from an origin whose every attempt is one inventory revision behind the leader. */
class ChangingInventoryTest {
  private static final DemandOptions ETHERNET_OPTIONS =
      new DemandOptions(
          /* allowOverlap= */ false,
          /* bidirectional= */ true,
          DemandOptions.Payload.ETHERNET,
          DemandOptions.DEFAULT.priority(),
          DemandOptions.DEFAULT.protection(),
          DemandOptions.DEFAULT.exclusions(),
          DemandOptions.DEFAULT.description(),
          DemandOptions.DEFAULT.tenant());

  // Directed link 0 is the direct path from a to b; 2 and 4 are a detour.
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "a c 2000 20", "c b 2000 20");
  private long directCapacityMbps = 1000;

  ChangingInventoryTest() {
    cluster.replicas.getLast().withholdsProposals = true;
  }

  @Test
  void reserveSucceedsInItsSecondAttempt() {
    var reply = cluster.reserve(3, "r", "a", "b", 100);
    commitAttemptAfterUnrelatedChange();
    commitAttemptAfterUnrelatedChange();
    cluster.replicas.getLast().withholdsProposals = false;
    assertArrayEquals(new int[] {0}, cluster.getState().findRecord("r").getCurrentPath().links());
    cluster.await(reply);
  }

  @Test
  void resizeMovesInItsSecondAttempt() {
    cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(5);
    cluster.submit(3, Request.Kind.RESIZE, "r", 0, 1500, null);
    commitAttemptAfterUnrelatedChange();
    commitAttemptAfterUnrelatedChange();
    assertArrayEquals(
        new int[] {2, 4}, cluster.getState().findRecord("r").getCurrentPath().links());
  }

  @Test
  void refusalIsDecidedInItsSecondAttempt() {
    var reply = cluster.reserve(3, "r", "a", "b", 5000);
    commitAttemptAfterUnrelatedChange();
    commitAttemptAfterUnrelatedChange();
    cluster.assertRefused(Reason.NO_CAPACITY, reply);
  }

  @Test
  void secondAttemptCannotUseAnEgressPortThatHasJustGotALink() {
    var endpoints =
        new WriteRequest.Endpoints("a", "b", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 4));
    var reply = cluster.submit(3, Request.Kind.RESERVE, "r", 0, 100, endpoints);
    commitAttemptAfterUnrelatedChange();
    commitAttemptAfterLoad("a b 1000 10", "a c 2000 20", "c b 2000 20", "b d 1000 10");
    cluster.assertRefused(Reason.INVALID_ARGUMENT, reply);
    assertNull(cluster.getState().findRecord("r"));
  }

  /** WRONG-602. */
  @Test
  void secondAttemptWithinOneSwitchCannotFollowItsRemoval() {
    var endpoints =
        new WriteRequest.Endpoints(
            "c", "c", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 8), ETHERNET_OPTIONS);
    var reply = cluster.submit(3, Request.Kind.RESERVE, "r", 0, 100, endpoints);
    commitAttemptAfterUnrelatedChange();
    cluster.await(cluster.removeSwitch("c"));
    cluster.commit(cluster.withheldProposals.removeFirst());
    assertNull(cluster.getState().findRecord("r"));
    cluster.assertRefused(Reason.INVALID_ARGUMENT, reply);
  }

  @Test
  void changeThatWasComputedOnAnEarlierRevisionIsComputedAgain() {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    getDistantLoader().loadTopology(createLinkTopology(2, "c", 500), cluster.takeFence(), reply);
    commitChunkAfterLoad(createTopology("a b 1001 10"));

    assertNotEquals(500, cluster.getState().getInventory().getCapacityMbps(2));
    assertEquals(1, cluster.await(reply).encodeResponse().getChangedValueCount());
    assertEquals(500, cluster.getState().getInventory().getCapacityMbps(2));
    assertEquals(1001, cluster.getState().getInventory().getCapacityMbps(0));
  }

  @Test
  void linkIsNotAddedAtAnIndexThatAnotherLinkHasJustTaken() {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    getDistantLoader().loadTopology(createLinkTopology(8, "c", 500), cluster.takeFence(), reply);
    commitChunkAfterLoad(createLinkTopology(9, "b", 600));

    cluster.await(reply);
    assertEquals(5, cluster.getState().getInventory().getPresentLinkCount());
  }

  private InventoryLoader getDistantLoader() {
    return cluster.replicas.getLast().manager.getInventoryLoader();
  }

  private static Topology createLinkTopology(int port, String target, long capacityMbps) {
    Link link = createTopology("a " + target + " " + capacityMbps + " 20").getLinks(0);
    return Topology.newBuilder()
        .addLinks(link.toBuilder().setSourcePort(port).setTargetPort(port))
        .build();
  }

  private void commitChunkAfterLoad(Topology topology) {
    cluster.advanceMillis(10);
    var chunk = cluster.withheldProposals.removeFirst();
    cluster.await(cluster.loadTopology(topology));
    cluster.replicas.getLast().withholdsProposals = false;
    cluster.commit(chunk);
  }

  private void commitAttemptAfterUnrelatedChange() {
    commitAttemptAfterLoad("a b " + ++directCapacityMbps + " 10");
  }

  private void commitAttemptAfterLoad(String... links) {
    cluster.await(cluster.loadTopology(createTopology(links)));
    var attempt =
        cluster.withheldProposals.stream()
            .filter(sent -> sent.proposal().hasRequest())
            .findFirst()
            .orElseThrow();
    cluster.withheldProposals.remove(attempt);
    cluster.commit(attempt);
    cluster.advanceMillis(10);
  }
}
