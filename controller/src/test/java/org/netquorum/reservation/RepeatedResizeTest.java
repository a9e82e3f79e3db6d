package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Revisions;

/** Resizes that overtake every restoration and confirmation prevent neither. */
class RepeatedResizeTest {
  // Link 0 is the direct path from a to b; links 1 and 2 are a detour.
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "a c 1000 20", "c b 1000 20");

  RepeatedResizeTest() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 900));
  }

  @Test
  void restorationBooksTheBandwidthOfALaterResize() {
    cluster.setLinkState(0, LinkState.DOWN);
    resizeAheadOfAllProposals();
    assertArrayEquals(new int[] {2, 4}, getRecord().getCurrentPath().links());
    assertEquals(getRecord().bandwidthMbps(), cluster.getState().getBookings().getReservedMbps(2));
  }

  @Test
  void reservationWithoutADetourBecomesDown() {
    cluster.setLinkState(1, LinkState.STALE);
    cluster.setLinkState(0, LinkState.DOWN);
    resizeAheadOfAllProposals();
    assertEquals(ReservationRecord.Phase.DOWN, getRecord().phase());
  }

  @Test
  void confirmationFreesWhatNoLaterRevisionNeeds() {
    cluster.confirmsIngress = false;
    List<Long> revisions = new ArrayList<>();
    for (long bandwidthMbps : new long[] {950, 100, 500, 300, 101, 200, 150}) {
      commitResize(bandwidthMbps);
      revisions.add(getRecord().revision());
    }
    List<Long> bookedMbps = new ArrayList<>();
    for (long revision : revisions) {
      confirmRevision(revision);
      bookedMbps.add(cluster.getBookedMbps(0));
    }
    assertEquals(List.of(950L, 500L, 500L, 300L, 200L, 200L, 150L), bookedMbps);
  }

  @Test
  void bookingCoversEveryUnconfirmedRevisionOfALongSeriesOfShrinks() {
    cluster.confirmsIngress = false;
    List<Long> revisions = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      commitResize(800 - count);
      revisions.add(getRecord().revision());
    }
    for (int count = 0; count < 100; count++) {
      confirmRevision(revisions.get(count));
      assertTrue(cluster.getBookedMbps(0) >= 800 - count && cluster.getBookedMbps(0) <= 800);
    }
  }

  private void confirmRevision(long revision) {
    cluster.commit(
        Proposal.newBuilder()
            .setConfirmations(
                Revisions.newBuilder().addSlots(getRecord().slot()).addRevisions(revision)));
  }

  private void resizeAheadOfAllProposals() {
    cluster.replicas.forEach(replica -> replica.withholdsProposals = true);
    for (int round = 0; round < 60; round++) {
      cluster.advanceMillis(50);
      commitResize(100 + round % 2);
      List<ScriptedCluster.SentProposal> proposals = List.copyOf(cluster.withheldProposals);
      cluster.withheldProposals.clear();
      proposals.forEach(cluster::commit);
    }
  }

  private void commitResize(long bandwidthMbps) {
    cluster.commit(
        Request.newBuilder()
            .setKind(Request.Kind.RESIZE)
            .setId("r")
            .setBandwidthMbps(bandwidthMbps)
            .setCheckedSequence(cluster.getState().getLastSequence()));
  }

  private ReservationRecord getRecord() {
    return cluster.getState().findRecord("r");
  }
}
