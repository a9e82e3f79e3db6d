package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Request;

/** Links and switches that leave the inventory and return. */
class RemovalScenariosTest {
  // Link 0 is the direct path from a to b; links 1 and 2 are a detour.
  private static final String[] LINKS = {"a b 1000 10", "a c 1000 20", "c b 1000 20"};

  private final ScriptedCluster cluster = new ScriptedCluster(LINKS);

  @Test
  void dryRunAnswersWhenTheInventoryRevisionExceedsTheLogIndex() {
    cluster.leader.setWritable(false);
    var replies =
        IntStream.range(0, 50)
            .mapToObj(index -> cluster.reserve(1, "r" + index, "a", "b", 1))
            .toList();
    cluster.advanceMillis(10);
    cluster.leader.setWritable(true);
    replies.forEach(cluster::await);
    Inventory inventory =
        cluster
            .await(cluster.loadTopology(ScriptedCluster.createTopology("a b 2000 10")))
            .inventory();
    assertTrue(inventory.getRevision() > inventory.getLogIndex() + 10);

    Topology planned = ScriptedCluster.createTopology("a b 3000 10");
    InventoryUpdate preview =
        cluster.await(cluster.loadTopology(planned.toBuilder().setDryRun(true).build()));
    assertEquals(3000, preview.inventory().getCapacityMbps(0));
    assertEquals(2000, cluster.await(cluster.loadTopology(planned)).base().getCapacityMbps(0));
  }

  @Test
  void reservationLeavesARemovedLinkAndIsDownUntilOneReturns() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    assertEquals(2, cluster.await(removeLink("b", 1)).inventory().getPresentLinkCount());
    cluster.advanceMillis(1000);
    assertEquals(List.of(0L, 100L, 100L), listBookings());

    cluster.await(removeLink("c", 3));
    cluster.advanceMillis(1000);
    assertEquals(Phase.DOWN, cluster.getState().findRecord("r").phase());
    assertEquals(List.of(0L, 0L, 0L), listBookings());
    cluster.assertRefused(Reason.NO_PATH, cluster.reserve(2, "other", "a", "b", 1));
    cluster.assertRefused(Reason.NOT_FOUND, removeLink("c", 3));

    cluster.await(cluster.loadTopology(ScriptedCluster.createTopology(LINKS)));
    cluster.advanceMillis(1000);
    assertEquals(List.of(100L, 0L, 0L), listBookings());
  }

  @Test
  void removalOfASilentIngressFreesWhatOnlyItHeld() {
    cluster.await(cluster.reserve(1, "released", "c", "b", 100));
    cluster.confirmsIngress = false;
    cluster.await(cluster.release("released"));
    assertEquals(List.of(0L, 0L, 100L), listBookings());
    cluster.setReachable("c", false);
    cluster.await(removeSwitch("c", false));
    assertEquals(List.of(0L, 0L, 0L), listBookings());
    assertEquals(0, cluster.getState().getSlotLimit());
    cluster.assertRefused(Reason.INVALID_ARGUMENT, cluster.reserve(1, "r", "c", "b", 1));
    cluster.assertRefused(Reason.NOT_FOUND, removeSwitch("c", false));
  }

  @Test
  void removalOfTheSourceDoesNotConfirmAWaitingRelease() {
    reservePath("c", "b");
    cluster.confirmsIngress = false;
    var reply = submitRelease();
    cluster.advanceMillis(100);
    assertFalse(reply.isDone());
    cluster.await(removeSwitch("c", false));
    assertFalse(cluster.await(reply));
  }

  @Test
  void removalOfTheSourceDoesNotConfirmARetriedRelease() throws IOException {
    reservePath("c", "b");
    cluster.confirmsIngress = false;
    assertFalse(cluster.await(submitRelease()));
    cluster.await(removeSwitch("c", false));
    assertFalse(cluster.await(submitRelease()));
    cluster.await(cluster.loadTopology(ScriptedCluster.createTopology(LINKS)));
    cluster.advanceMillis(100);
    cluster.reloadSnapshots();
    assertFalse(cluster.await(submitRelease()));
    cluster.await(removeSwitch("a", false));
    assertFalse(cluster.await(submitRelease()));
  }

  @Test
  void removalByAnEarlierVersionDoesNotConfirmARetriedRelease() throws IOException {
    reservePath("c", "b");
    cluster.confirmsIngress = false;
    assertFalse(cluster.await(submitRelease()));
    cluster.await(removeSwitch("c", false));
    cluster.reloadSnapshots(
        header -> header.clearAbandonedReleases().clearAbandonedReleasesHorizon());
    assertFalse(cluster.await(submitRelease()));
    cluster.await(cluster.loadTopology(ScriptedCluster.createTopology(LINKS)));
    cluster.reloadSnapshots();
    assertFalse(cluster.await(submitRelease()));
  }

  @Test
  void releaseThatOutlivesARemovalByAnEarlierVersionIsConfirmedByItsSource() throws IOException {
    reservePath("a", "b");
    cluster.confirmsIngress = false;
    assertFalse(cluster.await(submitRelease()));
    cluster.await(removeSwitch("c", false));
    cluster.reloadSnapshots(
        header -> header.clearAbandonedReleases().clearAbandonedReleasesHorizon());
    var reply = submitRelease();
    cluster.advanceMillis(100);
    cluster.confirmsIngress = true;
    assertTrue(cluster.await(reply));
  }

  @Test
  void sourceConfirmsAWaitingReleaseAfterTheRemovalOfTheDestination() {
    reservePath("c", "b");
    cluster.confirmsIngress = false;
    var reply = submitRelease();
    cluster.advanceMillis(100);
    cluster.await(removeSwitch("b", false));
    cluster.confirmsIngress = true;
    assertTrue(cluster.await(reply));
  }

  @Test
  void retriedReleaseStaysConfirmedAfterTheRemovalOfItsSource() {
    reservePath("c", "b");
    assertTrue(cluster.await(submitRelease()));
    cluster.await(cluster.reserve(1, "other", "c", "b", 100));
    cluster.confirmsIngress = false;
    cluster.await(cluster.release("other"));
    cluster.await(removeSwitch("c", false));
    assertTrue(cluster.await(submitRelease()));
  }

  /** Releases "r" with a constant request id, and returns the reply's {@code confirmed}. */
  private CompletableFuture<Boolean> submitRelease() {
    return cluster
        .submit(2, Request.Kind.RELEASE, "r", 7, 0, null)
        .thenApply(view -> view.map(ReservationView::isTrafficStopped).orElse(true));
  }

  @Test
  void reservationsAtTheSwitchAreReleasedOnlyOnRequest() {
    cluster.await(cluster.reserve(1, "from", "c", "b", 100));
    cluster.await(cluster.reserve(1, "to", "a", "c", 200));
    String message =
        cluster.assertRefused(Reason.INVALID_ARGUMENT, removeSwitch("c", false)).getMessage();
    assertTrue(message.endsWith("\"from\", \"to\""), message);
    assertEquals(List.of(0L, 200L, 100L), listBookings());

    cluster.confirmsIngress = false;
    cluster.setReachable("c", false);
    long revision = cluster.await(removeSwitch("c", true)).inventory().getRevision();
    assertNull(cluster.getState().findRecord("to"));
    assertEquals(revision, cluster.getState().getLastWriteIndex("from"));
    // The ingress of "to" is still in the inventory, and has not confirmed.
    assertEquals(List.of(0L, 200L, 0L), listBookings());
    cluster.confirmsIngress = true;
    cluster.advanceMillis(100);
    assertEquals(List.of(0L, 0L, 0L), listBookings());
  }

  @Test
  void pathThatWasPlannedBeforeARemovalIsNotBooked() {
    ScriptedCluster.Replica replica = cluster.replicas.getLast();
    replica.withholdsProposals = true;
    var reply = cluster.reserve(3, "r", "a", "b", 100);
    cluster.advanceMillis(1);
    replica.withholdsProposals = false;
    cluster.await(removeLink("a", 1));
    cluster.commit(cluster.withheldProposals.getFirst());
    assertEquals(0, cluster.getBookedMbps(0));
    assertArrayEquals(
        new int[] {2, 4}, cluster.await(reply).orElseThrow().record().getCurrentPath().links());
  }

  @Test
  void switchThatReturnsWithOtherLinksGetsNoLabelOfItsStaleRules() {
    PathVersion stale = reservePath("c", "b");
    int switchIndex = cluster.getState().getInventory().findSwitch("c");
    cluster.await(removeSwitch("c", true));
    Inventory inventory =
        cluster.await(cluster.loadTopology(createLinkOnPort3("c d 1000 1"))).inventory();
    assertEquals(switchIndex, inventory.findSwitch("c"));
    PathVersion path = reservePath("c", "d");
    assertEquals(
        inventory.getSourcePort(stale.links()[0]), inventory.getSourcePort(path.links()[0]));
    assertNotEquals(stale.labels()[0], path.labels()[0]);
  }

  @Test
  void switchThatReturnsWithAnotherDpidGetsNoLabelOfItsStaleRules() {
    PathVersion stale = reservePath("c", "b");
    cluster.await(removeSwitch("c", true));
    Topology.Builder topology = ScriptedCluster.createTopology(LINKS).toBuilder();
    topology.getNodesBuilder(2).setDpid(7);
    Inventory inventory = cluster.await(cluster.loadTopology(topology.build())).inventory();

    PathVersion path = reservePath("c", "b");

    assertEquals(
        inventory.getTargetPort(stale.links()[0]), inventory.getTargetPort(path.links()[0]));
    assertNotEquals(stale.labels()[0], path.labels()[0]);
  }

  @Test
  void portIsReusedOnlyAfterItsPathsAreRetired() {
    cluster.await(cluster.reserve(1, "r", "c", "b", 100));
    cluster.confirmsIngress = false;
    cluster.await(removeLink("b", 3));
    Topology topology = createLinkOnPort3("d b 1000 1");
    String message =
        cluster.assertRefused(Reason.INVALID_ARGUMENT, cluster.loadTopology(topology)).getMessage();
    assertTrue(message.endsWith("\"r\""), message);
    cluster.confirmsIngress = true;
    cluster.advanceMillis(1000);
    assertEquals(
        3, cluster.await(cluster.loadTopology(topology)).inventory().getPresentLinkCount());
  }

  @Test
  void linkDoesNotReturnOnAnEgressPort() {
    cluster.await(removeLink("b", 3));
    var endpoints =
        new WriteRequest.Endpoints("a", "b", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 3));
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "r", 0, 1, endpoints));
    cluster.assertRefused(
        Reason.INVALID_ARGUMENT, cluster.loadTopology(ScriptedCluster.createTopology(LINKS)));
  }

  @Test
  void egressPortIsRefusedOnlyAfterAReadBarrier() {
    var endpoints =
        new WriteRequest.Endpoints("a", "b", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 3));
    cluster.replicas.getFirst().withholdsProposals = true;
    removeLink("b", 3);
    cluster.advanceMillis(1);
    var reply = cluster.submit(2, Request.Kind.RESERVE, "r", 0, 1, endpoints);
    // The replica catches up with the removal before its read completes.
    cluster.commit(cluster.withheldProposals.getFirst());
    assertEquals("r", cluster.await(reply).orElseThrow().record().id());
  }

  @Test
  void idMayReturnWithAnotherDpidButNotADpidWithAnotherId() {
    cluster.await(removeSwitch("c", false));
    Topology.Builder topology = ScriptedCluster.createTopology(LINKS).toBuilder();
    Topology renamed =
        Topology.newBuilder().addNodes(topology.getNodes(2).toBuilder().setId("x")).build();
    String message =
        cluster.assertRefused(Reason.INVALID_ARGUMENT, cluster.loadTopology(renamed)).getMessage();
    assertTrue(message.contains("removed switch \"c\""), message);
    topology.getNodesBuilder(2).setDpid(7);
    Inventory inventory = cluster.await(cluster.loadTopology(topology.build())).inventory();
    assertEquals(
        List.of(3, 3, 3),
        List.of(
            inventory.findSwitch("c"),
            inventory.getPresentSwitchCount(),
            inventory.getPresentLinkCount()));
    cluster.await(cluster.reserve(1, "r", "c", "b", 100));
  }

  @Test
  void snapshotKeepsRemovals() throws IOException {
    cluster.await(removeSwitch("c", false));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    cluster.getState().captureSnapshot().writeTo(bytes);
    ReservationStateMachine loaded = new ReservationStateMachine(1);
    loaded.readSnapshot(new ByteArrayInputStream(bytes.toByteArray())).run();
    Inventory inventory = loaded.getInventory();
    assertEquals(-1, inventory.findSwitch("c"));
    assertEquals(2, inventory.findSwitchByDpid("c".hashCode()));
    assertArrayEquals(new int[] {0}, inventory.getOutgoingLinks(inventory.findSwitch("a")));
  }

  private static Topology createLinkOnPort3(String link) {
    Topology.Builder topology = ScriptedCluster.createTopology(link).toBuilder();
    topology.getLinksBuilder(0).setSourcePort(3).setTargetPort(3);
    return topology.build();
  }

  private PathVersion reservePath(String source, String destination) {
    var reply = cluster.reserve(1, "r", source, destination, 100);
    return cluster.await(reply).orElseThrow().record().getCurrentPath();
  }

  private List<Long> listBookings() {
    return IntStream.range(0, LINKS.length).mapToObj(cluster::getBookedMbps).toList();
  }

  private CompletableFuture<InventoryUpdate> removeLink(String switchId, int port) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .removeLink(
            ScriptedCluster.createForcedRemoval(switchId, port), cluster.takeFence(), reply);
    return reply;
  }

  private CompletableFuture<InventoryUpdate> removeSwitch(String id, boolean releasesReservations) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getInventoryLoader()
        .removeSwitch(
            ScriptedCluster.createForcedRemoval(id, releasesReservations),
            cluster.takeFence(),
            reply);
    return reply;
  }
}
