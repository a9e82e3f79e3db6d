package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.ApiException;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.inventory.ChangeImpact;
import org.netquorum.reservation.inventory.InventoryUpdate;

/** Inventory changes that would take reservations DOWN (OUTAGE-68). */
class RefusedRemovalTest {
  // Link 0 is the direct path from a to b; links 1 and 2 are a smaller detour.
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "a c 500 20", "c b 500 20", "b d 1000 10");

  private final ScriptedCluster.Replica origin = cluster.replicas.getFirst();

  @Test
  void reservationsCompeteForTheDetourAndARefusalChangesNothing() {
    reserve("first", 300);
    reserve("second", 300);
    long sequence = cluster.getState().getLastSequence();

    ApiException error = cluster.assertRefused(Reason.NO_CAPACITY, removeDirectLink(false, false));
    assertEquals(List.of("second"), error.getDetails().getDownIdsList());
    assertEquals(1, error.getDetails().getDownCount());
    assertTrue(error.getMessage().endsWith("\"second\""), error.getMessage());
    assertEquals(sequence, cluster.getState().getLastSequence());
    assertEquals(List.of(600L, 0L, 0L), listBookings());
  }

  @Test
  void dryRunListsWhatAForcedRemovalThenDoes() {
    reserve("first", 300);
    reserve("second", 300);
    reserve("third", 200);
    long sequence = cluster.getState().getLastSequence();
    var expected = new ChangeImpact(List.of("first", "third"), 2, List.of("second"), 1);
    assertEquals(expected, cluster.await(removeDirectLink(false, true)).impact());
    assertEquals(sequence, cluster.getState().getLastSequence());

    assertEquals(expected, cluster.await(removeDirectLink(true, false)).impact());
    cluster.advanceMillis(1000);
    assertEquals(Phase.DOWN, cluster.getState().findRecord("second").phase());
    assertEquals(List.of(0L, 500L, 500L), listBookings());
  }

  /** The symptom of WRONG-687: the first reservation takes the only detour of the second. */
  @Test
  void detoursThatFitInAnotherOrderAllowTheRemoval() {
    cluster.await(
        cluster.loadTopology(
            ScriptedCluster.createTopology(
                "a b 1000 10", "a c 500 20", "c b 500 20", "b d 1000 10", "a b 100 90")));
    reserve("small", 100);
    reserve("large", 500);
    assertEquals(2, cluster.await(removeDirectLink(false, false)).impact().movedCount());
    cluster.advanceMillis(100);
    assertEquals(List.of(0L, 500L, 500L), listBookings());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void sourceWithFewFreeMetersMovesItsPathsInRounds(boolean isForced, boolean isDryRun) {
    reserveWithFewFreeMeters();
    ChangeImpact impact = cluster.await(removeDirectLink(isForced, isDryRun)).impact();
    assertEquals(
        List.of(28, 28, 0),
        List.of(impact.movedCount(), impact.movedIds().size(), impact.downCount()));
    assertEquals(isDryRun ? 0 : 28, cluster.getBookedMbps(1));
  }

  @Test
  void refusalMovesNoRoundAndNamesOnlyTheReservationWithoutADetour() {
    reserveWithFewFreeMeters();
    reserve("large", 600);
    ApiException error = cluster.assertRefused(Reason.NO_CAPACITY, removeDirectLink(false, false));
    assertEquals(List.of("large"), error.getDetails().getDownIdsList());
    assertEquals(List.of(628L, 0L, 0L), listBookings());
  }

  @Test
  void roundThatIsNotConfirmedStopsTheRemoval() {
    reserveWithFewFreeMeters();
    cluster.confirmsIngress = false;
    cluster.assertRefused(Reason.OUTCOME_UNKNOWN, removeDirectLink(false, false));
    assertEquals(4, cluster.getState().getInventory().getPresentLinkCount());
  }

  /** WRONG-776: one reservation without a detour disabled the rounds of the others. */
  @Test
  void forcedRemovalMovesTheOtherReservationsInRounds() {
    reserveWithFewFreeMeters();
    reserve("large", 600);
    ChangeImpact predicted = cluster.await(removeDirectLink(true, true)).impact();
    assertEquals(List.of("large"), predicted.downIds());
    assertEquals(28, predicted.movedCount());
    assertForcedChangeMatches(predicted, () -> removeDirectLink(true, false));
  }

  /** WRONG-776: cluster version 4 has no rounds, so restoration moves the rest after a DOWN. */
  @Test
  void forcedRemovalListsTheReservationsThatAreDownUntilAMeterIsFree() throws IOException {
    reserveWithFewFreeMeters();
    cluster.useFirstVersion();
    ChangeImpact predicted = cluster.await(removeDirectLink(true, true)).impact();
    assertEquals(List.of(4, 24), List.of(predicted.movedCount(), predicted.downCount()));
    assertForcedChangeMatches(predicted, () -> removeDirectLink(true, false));
    assertEquals(28, cluster.getBookedMbps(1));
  }

  /** WRONG-777: no round can use the capacity that the load itself adds. */
  @Test
  void dryRunPlansNoRoundThatNeedsTheChangedInventory() {
    reserveWithFewFreeMeters();
    cluster.await(cluster.reserve(2, "filler", "c", "b", 500));
    Topology topology =
        ScriptedCluster.createTopology("a b 1000 1001", "a c 500 20", "c b 1000 20");
    for (boolean isDryRun : List.of(true, false)) {
      var reply = cluster.loadTopology(topology.toBuilder().setDryRun(isDryRun).build());
      assertEquals(
          24, cluster.assertRefused(Reason.NO_CAPACITY, reply).getDetails().getDownCount());
    }
    Topology forced = topology.toBuilder().setForce(true).build();
    ChangeImpact predicted =
        cluster.await(cluster.loadTopology(forced.toBuilder().setDryRun(true).build())).impact();
    assertForcedChangeMatches(predicted, () -> cluster.loadTopology(forced));
  }

  @Test
  void raisedDelayMovesPathsInRoundsIfTheOldInventoryHasTheirDetours() {
    reserveWithFewFreeMeters();
    Topology slow = ScriptedCluster.createTopology("a b 1000 1001");
    ChangeImpact predicted =
        cluster.await(cluster.loadTopology(slow.toBuilder().setDryRun(true).build())).impact();
    assertEquals(28, predicted.movedCount());
    assertEquals(predicted, cluster.await(cluster.loadTopology(slow)).impact());
  }

  /** The ingresses confirm only every 200 ms, like a switch with a flow cache. */
  private void assertForcedChangeMatches(
      ChangeImpact predicted, Supplier<CompletableFuture<InventoryUpdate>> startChange) {
    cluster.leaderRepairs = true;
    var reply = startChange.get();
    Set<String> downIds = new TreeSet<>();
    for (int step = 0; step < 5000; step++) {
      cluster.confirmsIngress = step % 200 >= 190;
      cluster.advanceMillis(1);
      cluster
          .getState()
          .copyRecords()
          .filter(record -> record.phase() == Phase.DOWN)
          .forEach(record -> downIds.add(record.id()));
    }
    assertEquals(predicted, cluster.await(reply).impact());
    assertEquals(new TreeSet<>(predicted.downIds()), downIds);
  }

  private void reserveWithFewFreeMeters() {
    cluster.await(
        cluster.loadTopology(
            Topology.newBuilder().addNodes(Node.newBuilder().setId("a").setMaxMeters(32)).build()));
    IntStream.range(0, 28).forEach(index -> reserve("r" + index, 1));
  }

  @Test
  void dryRunOfAnAbsentLinkWritesNothing() {
    cluster.await(removeDirectLink(false, false));
    long sequence = cluster.getState().getLastSequence();
    cluster.assertRefused(Reason.NOT_FOUND, removeDirectLink(false, true));
    assertEquals(sequence, cluster.getState().getLastSequence());
  }

  @Test
  void detourIsBookedWithTheRemoval() {
    reserve("r", 400);
    var removal = startWithheldRemoval(false);
    cluster.commit(cluster.withheldProposals.removeFirst());
    assertEquals(List.of(400L, 400L, 400L), listBookings());
    assertEquals(List.of("r"), cluster.await(removal).impact().movedIds());
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.reserve(2, "late", "a", "c", 200));
  }

  @Test
  void reserveThatTakesTheDetourAfterThePlanRefusesTheRemoval() {
    reserve("r", 400);
    var removal = startWithheldRemoval(false);
    cluster.await(cluster.reserve(2, "racing", "a", "c", 200));
    cluster.commit(cluster.withheldProposals.removeFirst());
    assertEquals(
        List.of("r"),
        cluster.assertRefused(Reason.NO_CAPACITY, removal).getDetails().getDownIdsList());
    assertEquals(List.of(400L, 200L, 0L), listBookings());
  }

  @Test
  void reserveThatTakesTheLinkAfterThePlanIsMovedToo() {
    var removal = startWithheldRemoval(false);
    reserve("racing", 400);
    cluster.commit(cluster.withheldProposals.removeFirst());
    assertEquals(List.of("racing"), cluster.await(removal).impact().movedIds());
  }

  @Test
  void reserveThatTakesTheLinkAfterThePlanAndHasNoDetourRefusesTheRemoval() {
    var removal = startWithheldRemoval(false);
    reserve("racing", 600);
    cluster.commit(cluster.withheldProposals.removeFirst());
    cluster.assertRefused(Reason.NO_CAPACITY, removal);
    assertEquals(4, cluster.getState().getInventory().getPresentLinkCount());
  }

  @Test
  void forcedRemovalNamesAReservationThatAppearedAfterThePlan() {
    var removal = startWithheldRemoval(true);
    reserve("racing", 600);
    cluster.commit(cluster.withheldProposals.removeFirst());
    assertEquals(List.of("racing"), cluster.await(removal).impact().downIds());
  }

  @Test
  void manyReservesAfterThePlanCauseANewPlan() {
    var removal = startWithheldRemoval(false);
    IntStream.range(0, 300)
        .mapToObj(index -> cluster.reserve(2, "racing" + index, "a", "b", 1))
        .toList()
        .forEach(cluster::await);
    cluster.commit(cluster.withheldProposals.removeFirst());
    assertEquals(300, cluster.await(removal).impact().movedCount());
  }

  @Test
  void switchRemovalCountsOnlyTheReservationsThatCrossIt() {
    cluster.await(cluster.reserve(2, "ends", "a", "b", 10));
    cluster.await(cluster.reserve(2, "crosses", "a", "d", 10));
    var request = RemoveSwitchRequest.newBuilder().setId("b").setReleaseReservations(true);
    ApiException error = cluster.assertRefused(Reason.NO_PATH, removeSwitch(request));
    assertEquals(List.of("crosses"), error.getDetails().getDownIdsList());
    assertEquals(Phase.ACTIVE, cluster.getState().findRecord("ends").phase());

    var expected = new ChangeImpact(List.of(), 0, List.of("crosses"), 1, List.of("ends"), 1);
    assertEquals(expected, cluster.await(removeSwitch(request.clone().setDryRun(true))).impact());
    assertEquals(expected, cluster.await(removeSwitch(request.setForce(true))).impact());
  }

  @Test
  void raisedDelayIsRefusedLikeARemoval() {
    reserve("small", 100);
    reserve("large", 600);
    Topology slow = ScriptedCluster.createTopology("a b 1000 1001");
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.loadTopology(slow));
    cluster.assertRefused(
        Reason.NO_CAPACITY, cluster.loadTopology(slow.toBuilder().setDryRun(true).build()));
    assertEquals(
        0,
        cluster
            .await(cluster.loadTopology(ScriptedCluster.createTopology("a b 1000 1000")))
            .impact()
            .movedCount());
    assertEquals(
        new ChangeImpact(List.of("small"), 1, List.of("large"), 1),
        cluster.await(cluster.loadTopology(slow.toBuilder().setForce(true).build())).impact());
  }

  @Test
  void failedDetourDoesNotCountAndOneOfUnknownStateNeedsForce() {
    reserve("r", 100);
    cluster.setLinkState(1, LinkState.DOWN);
    cluster.assertRefused(Reason.NO_PATH, removeDirectLink(false, false));
    cluster.setLinkState(1, LinkState.UNREACHABLE);
    cluster.assertRefused(Reason.STALE_VIEW, removeDirectLink(false, false));
    assertEquals(List.of("r"), cluster.await(removeDirectLink(true, false)).impact().downIds());
  }

  @Test
  void lateReportsJustifyNoDetour() {
    reserve("r", 100);
    cluster.setViewLate(true);
    cluster.assertRefused(Reason.STALE_VIEW, removeDirectLink(false, false));
    cluster.setViewLate(false);
    assertEquals(List.of("r"), cluster.await(removeDirectLink(false, false)).impact().movedIds());
  }

  @Test
  void lateReportsJustifyNoDetourInTheSearchOfTheLeader() {
    var removal = startWithheldRemoval(false);
    reserve("racing", 400);
    cluster.setViewLate(true);
    cluster.commit(cluster.withheldProposals.removeFirst());
    cluster.assertRefused(Reason.STALE_VIEW, removal);
  }

  @Test
  void refusalWithManyLongIdsFitsTheTrailers() {
    IntStream.range(0, 200)
        .forEach(index -> cluster.await(cluster.reserve(2, "é".repeat(60) + index, "a", "d", 1)));
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    var request = RemoveLinkRequest.newBuilder().setSwitch("b").setPort(4).build();
    origin.manager.getInventoryLoader().removeLink(request, cluster.takeFence(), reply);
    ApiException error =
        ApiException.fromThrowable(
            cluster.assertRefused(Reason.NO_PATH, reply).toStatusException());
    assertEquals(200, error.getDetails().getDownCount());
    assertTrue(error.getDetails().getDownIdsCount() > 0);
    assertTrue(error.getDetails().getSerializedSize() < 5400);
  }

  private void reserve(String id, long bandwidthMbps) {
    cluster.await(cluster.reserve(2, id, "a", "b", bandwidthMbps));
  }

  /** Returns a removal that is planned, and whose first proposal has not reached the leader. */
  private CompletableFuture<InventoryUpdate> startWithheldRemoval(boolean isForced) {
    origin.withholdsProposals = true;
    var removal = removeDirectLink(isForced, false);
    cluster.advanceMillis(10);
    origin.withholdsProposals = false;
    assertEquals(1, cluster.withheldProposals.size());
    return removal;
  }

  private CompletableFuture<InventoryUpdate> removeDirectLink(boolean isForced, boolean isDryRun) {
    var request =
        RemoveLinkRequest.newBuilder()
            .setSwitch("a")
            .setPort(1)
            .setForce(isForced)
            .setDryRun(isDryRun);
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    origin.manager.getInventoryLoader().removeLink(request.build(), cluster.takeFence(), reply);
    return reply;
  }

  private CompletableFuture<InventoryUpdate> removeSwitch(RemoveSwitchRequest.Builder request) {
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    origin.manager.getInventoryLoader().removeSwitch(request.build(), cluster.takeFence(), reply);
    return reply;
  }

  private List<Long> listBookings() {
    return IntStream.range(0, 3).mapToObj(cluster::getBookedMbps).toList();
  }
}
