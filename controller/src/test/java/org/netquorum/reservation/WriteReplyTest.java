package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.Reason;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Revisions;

/** The reply to a write states only what is true. */
class WriteReplyTest {
  // Link 0 is the direct path from a to b; links 1 and 2 are a smaller detour.
  private final ScriptedCluster cluster =
      new ScriptedCluster("a b 1000 10", "a c 300 20", "c b 300 20");

  @Test
  void pathThatAResizeReplacedBeforeItsInstallationIsNotInstalled() {
    cluster.await(cluster.reserve(1, "large", "a", "b", 900));
    cluster.confirmsIngress = false;
    var reserve = cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(50);
    var resize = cluster.resize("r", 200);
    cluster.advanceMillis(50);
    cluster.confirmsIngress = true;

    ReservationView reply = cluster.await(reserve).orElseThrow();
    assertArrayEquals(new int[] {0}, reply.record().getCurrentPath().links());
    assertFalse(reply.installed());
    assertTrue(cluster.await(resize).orElseThrow().installed());
  }

  @Test
  void pathThatAResizeKeptIsInstalled() {
    cluster.confirmsIngress = false;
    var reserve = cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(50);
    cluster.resize("r", 200);
    cluster.advanceMillis(50);
    cluster.confirmsIngress = true;
    assertTrue(cluster.await(reserve).orElseThrow().installed());
  }

  @Test
  void replyDoesNotHaveTheRevisionOfALaterResizeToTheSameBandwidth() {
    cluster.confirmsIngress = false;
    var reserve = cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(50);
    long revision = cluster.getState().findRecord("r").revision();
    cluster.resize("r", 200);
    cluster.advanceMillis(50);
    var resize = cluster.resize("r", 100);
    cluster.advanceMillis(50);
    cluster.confirmsIngress = true;

    assertEquals(revision, cluster.await(reserve).orElseThrow().record().revision());
    assertTrue(cluster.await(resize).orElseThrow().record().revision() > revision);
  }

  @Test
  void releaseAndItsRetriesAreConfirmedOnlyAfterTheIngressConfirms() throws IOException {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.confirmsIngress = false;
    assertFalse(isReleaseConfirmed(11));
    cluster.await(cluster.reserve(1, "r", "b", "a", 100));
    cluster.reloadSnapshots();
    assertFalse(isReleaseConfirmed(11));

    cluster.confirmsIngress = true;
    assertTrue(isReleaseConfirmed(11));
    assertTrue(isReleaseConfirmed(11));
    assertNotNull(cluster.getState().findRecord("r"));
    assertTrue(isReleaseConfirmed(12));
  }

  private boolean isReleaseConfirmed(long requestId) {
    return cluster
        .await(cluster.submit(1, Request.Kind.RELEASE, "r", requestId, 0, null))
        .map(ReservationView::isTrafficStopped)
        .orElse(true);
  }

  @ParameterizedTest
  @EnumSource(names = {"UP", "DOWN", "STALE"})
  void reservationThatIsDownShrinksWithoutAPath(LinkState detourState) {
    createDownReservation();
    cluster.setLinkState(1, detourState);
    long bandwidthMbps = detourState == LinkState.UP ? 400 : 200;
    for (int count = 0; count < 2; count++) {
      ReservationRecord record =
          cluster.await(cluster.resize("r", bandwidthMbps)).orElseThrow().record();
      assertEquals(ReservationRecord.Phase.DOWN, record.phase());
      assertEquals(bandwidthMbps, record.bandwidthMbps());
    }
    cluster.setLinkState(0, LinkState.UP);
    cluster.advanceMillis(1000);
    assertEquals(bandwidthMbps, cluster.getBookedMbps(0));
  }

  @Test
  void reservationThatIsDownGetsAPathThatFitsAndCannotGrowWithoutOne() {
    createDownReservation();
    cluster.assertRefused(Reason.NO_CAPACITY, cluster.resize("r", 600));
    assertTrue(cluster.await(cluster.resize("r", 300)).orElseThrow().installed());
    assertEquals(300, cluster.getBookedMbps(1));
  }

  private void createDownReservation() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 500));
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(500);
  }

  @Test
  void refusalAfterARejectedRefusalStillNeedsFullLinks() {
    cluster.await(cluster.reserve(2, "first", "a", "b", 800));
    cluster.advanceMillis(200);
    cluster.replicas.getFirst().withholdsProposals = true;
    var reply = cluster.reserve(1, "r", "a", "b", 800);
    cluster.await(cluster.release("first"));
    cluster.replicas.getFirst().ready = false;
    cluster.commit(cluster.withheldProposals.getFirst());
    // The leader searches, and rejects the refusal, before the link is full again.
    cluster.advanceMillis(10);
    cluster.await(cluster.reserve(2, "second", "a", "b", 800));
    int slot = cluster.getState().findRecord("second").slot();
    cluster.confirmsIngress = false;
    cluster.release("second");
    cluster.advanceMillis(10);

    // The link becomes free between the second search and its proposal.
    Revisions.Builder retirement =
        Revisions.newBuilder()
            .addSlots(slot)
            .addRevisions(cluster.getState().getRecord(slot).revision());
    cluster.linkStates.lookupListener =
        () ->
            cluster.scheduler.execute(
                () -> cluster.commit(Proposal.newBuilder().setConfirmations(retirement)));
    cluster.replicas.getFirst().withholdsProposals = false;
    cluster.replicas.getFirst().ready = true;
    assertEquals(800, cluster.await(reply).orElseThrow().record().bandwidthMbps());
    assertEquals(2, cluster.sumCounter(Counter.REFUSAL_CONFLICT));
  }
}
