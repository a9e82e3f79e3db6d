package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.inventory.ChangeImpact;
import org.netquorum.reservation.inventory.InventoryUpdate;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Route;

/** Inventory changes with more detours than a block or a proposal holds (LOSS-600, MINOR-605). */
class LargeRemovalTest {
  private static final int DETOUR_HOP_COUNT = 200;
  private static final int CAPACITY_MBPS = 3000;

  /** About 930 of these detours fill a batch, and 1,300 a block. */
  private static final int LARGE_COUNT = 2500;

  // Link 0 is the direct path from s0 to s200; the others are the detour.
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          Stream.concat(
                  Stream.of("s0 s" + DETOUR_HOP_COUNT + " " + CAPACITY_MBPS + " 1"),
                  IntStream.range(0, DETOUR_HOP_COUNT)
                      .mapToObj(hop -> "s%d s%d %d 1".formatted(hop, hop + 1, CAPACITY_MBPS)))
              .toArray(String[]::new));

  private final ScriptedCluster.Replica origin = cluster.replicas.getFirst();
  private int reserveCount;

  @Test
  void removalAndItsDetoursAreOneLogEntry() {
    reserveDirectPaths(600).forEach(cluster::await);
    origin.withholdsProposals = true;
    var removal = removeDirectLink();
    decideNextProposal();

    assertEquals(1, cluster.leader.uncommittedEntries.size());
    assertEquals(600, cluster.await(removal).impact().movedCount());
  }

  @Test
  void largeRemovalHasBoundedProposalsAndNamesAllMoves() {
    reserveDirectPaths(LARGE_COUNT).forEach(cluster::await);
    origin.withholdsProposals = true;
    var removal = removeDirectLink();
    while (hasDirectLink()) {
      assertTrue(decideNextProposal() < 500_000);
      assertEquals(1, cluster.leader.uncommittedEntries.size());
      cluster.leader.commitAllEntries();
    }

    assertEquals(LARGE_COUNT, getDetourMbps());
    ChangeImpact impact = cluster.await(removal).impact();
    assertEquals(
        List.of(LARGE_COUNT, LARGE_COUNT), List.of(impact.movedCount(), impact.movedIds().size()));
  }

  @Test
  void largeRemovalContinuesAfterAChangeOfLeader() {
    reserveDirectPaths(LARGE_COUNT).forEach(cluster::await);
    origin.withholdsProposals = true;
    var removal = removeDirectLink();
    decideNextProposal();
    cluster.leader.commitAllEntries();
    decideNextProposal();
    loseUncommittedEntries();
    assertTrue(hasDirectLink());

    origin.withholdsProposals = false;
    assertEquals(LARGE_COUNT, cluster.await(removal).impact().movedCount());
    assertEquals(LARGE_COUNT, getDetourMbps());
  }

  @Test
  void removalThatLosesItsDetourBetweenBatchesKeepsTheLinkAndReportsItsMoves() {
    reserveDirectPaths(LARGE_COUNT).forEach(cluster::await);
    origin.withholdsProposals = true;
    var removal = removeDirectLink();
    decideNextProposal();
    cluster.await(cluster.reserve(2, "competitor", "s0", "s1", 1000));
    origin.withholdsProposals = false;
    cluster.commit(cluster.withheldProposals.removeFirst());

    ApiException error = cluster.assertRefused(Reason.OUTCOME_UNKNOWN, removal);
    assertTrue(error.getMessage().contains("after 2000 reservations"), error.getMessage());
    assertTrue(hasDirectLink());
    cluster.advanceMillis(3000);
    assertEquals(0, cluster.getState().getCounts().down());
  }

  @Test
  void replyAtFirstVersionFollowsTheLastDetour() throws IOException {
    cluster.useFirstVersion();
    reserveDirectPaths(LARGE_COUNT).forEach(cluster::await);
    var removal = commitFirstBlockOfRemoval();
    assertFalse(removal.isDone());

    assertEquals(LARGE_COUNT, cluster.await(removal).impact().movedCount());
  }

  @Test
  void lostDetoursAtFirstVersionAreNotReportedAsMoved() throws IOException {
    cluster.useFirstVersion();
    reserveDirectPaths(LARGE_COUNT).forEach(cluster::await);
    var removal = commitFirstBlockOfRemoval();
    loseUncommittedEntries();
    cluster.reserve(2, "competitor", "s0", "s1", 1000);

    cluster.assertRefused(Reason.OUTCOME_UNKNOWN, removal);
  }

  @Test
  void detoursThatOnlyTheLoadPermitsFollowIt() {
    reserveDirectPaths(LARGE_COUNT).forEach(cluster::await);
    Topology original = ScriptedCluster.createTopology("s0 s200 3000 1", "s0 s1 3000 1");
    Topology.Builder load = original.toBuilder();
    load.getLinksBuilder(1).setDelayUs(900);
    cluster.await(cluster.loadTopology(load.build()));
    load = original.toBuilder();
    load.getLinksBuilder(0).setDelayUs(1001);

    assertEquals(
        LARGE_COUNT, cluster.await(cluster.loadTopology(load.build())).impact().movedCount());
    assertEquals(LARGE_COUNT, getDetourMbps());
  }

  @Test
  void busyLinkIsRemovedAtTheSecondAttempt() {
    origin.withholdsProposals = true;
    var removal = removeDirectLink();
    List<CompletableFuture<?>> reserves = new ArrayList<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      reserves.addAll(reserveDirectPaths(300));
      cluster.advanceMillis(200);
      decideNextProposal();
      cluster.advanceMillis(10);
    }

    assertFalse(hasDirectLink());
    assertEquals(300, cluster.await(removal).impact().movedCount());
    reserves.forEach(cluster::await);
    assertEquals(600, getDetourMbps());
  }

  @Test
  void movedPathsDoNotReturnBetweenBatches() {
    reserveDirectPaths(LARGE_COUNT).forEach(cluster::await);
    origin.withholdsProposals = true;
    removeDirectLink();
    decideNextProposal();
    cluster.advanceMillis(1000);
    ReservationRecord moved = cluster.getState().findRecord("r0");
    var reoptimization =
        Restore.Change.newBuilder()
            .setSlot(moved.slot())
            .setExpectedRevision(moved.revision())
            .setCause(DecisionCause.REOPTIMIZATION.ordinal())
            .addCandidates(Route.newBuilder().addLinks(0));
    var proposal =
        Proposal.newBuilder().setRestore(Restore.newBuilder().addChanges(reoptimization));

    cluster.commit(proposal);
    assertEquals(moved.revision(), cluster.getState().findRecord("r0").revision());
    // The origin has stopped.
    cluster.advanceMillis(20_000);
    cluster.commit(proposal);
    assertEquals(0, cluster.getState().findRecord("r0").getFirstLink());
  }

  private CompletableFuture<InventoryUpdate> commitFirstBlockOfRemoval() {
    origin.withholdsProposals = true;
    var removal = removeDirectLink();
    decideNextProposal();
    origin.withholdsProposals = false;
    cluster.leader.commitEntriesThrough(cluster.leader.uncommittedEntries.getFirst().index());
    assertFalse(hasDirectLink());
    assertTrue(getDetourMbps() < LARGE_COUNT);
    return removal;
  }

  private void loseUncommittedEntries() {
    cluster.leader.endLeadership();
    cluster.leader.truncateUncommittedEntries();
    cluster.leader.startLeadership();
  }

  /** Passes the origin's next chunk to the leader, and returns the size of that proposal. */
  private int decideNextProposal() {
    cluster.advanceMillis(10);
    var sent = cluster.withheldProposals.removeFirst();
    cluster.leader.commitAllEntries();
    cluster.leader.receiveProposals(sent.originId(), List.of(sent.proposal()));
    return sent.proposal().getSerializedSize();
  }

  private List<? extends CompletableFuture<?>> reserveDirectPaths(int count) {
    List<CompletableFuture<?>> replies = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      replies.add(cluster.reserve(2, "r" + reserveCount++, "s0", "s" + DETOUR_HOP_COUNT, 1));
      cluster.advanceMillis(index % 10 == 0 ? 5 : 0);
    }
    return replies;
  }

  private CompletableFuture<InventoryUpdate> removeDirectLink() {
    var request = RemoveLinkRequest.newBuilder().setSwitch("s0").setPort(1).build();
    CompletableFuture<InventoryUpdate> reply = new CompletableFuture<>();
    origin.manager.getInventoryLoader().removeLink(request, cluster.takeFence(), reply);
    return reply;
  }

  private boolean hasDirectLink() {
    return !cluster.getState().getInventory().isLinkRemoved(0);
  }

  private long getDetourMbps() {
    return cluster.getBookedMbps(DETOUR_HOP_COUNT);
  }
}
