package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.DownReason;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;

/** The reservation "r" fills the link a-b, and the detour a-x-b is too narrow for it. */
class DownReasonTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 10 1", "a x 5 1", "x b 10 1");

  DownReasonTest() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 10));
  }

  @Test
  void reasonFollowsTheNetworkInNewRevisionsThatNeedNoConfirmation() throws IOException {
    setLinkState(0, LinkState.DOWN);
    assertEquals(DownReason.NO_CAPACITY, getRecord().downReason());
    long firstRevision = getRecord().revision();
    cluster.confirmsIngress = false;

    setLinkState(2, LinkState.DOWN);
    cluster.reloadSnapshots();
    assertEquals(DownReason.NO_PATH, getRecord().downReason());
    setLinkState(2, LinkState.UP);
    assertEquals(DownReason.NO_CAPACITY, getRecord().downReason());
    assertTrue(getRecord().revision() > firstRevision && getRecord().isConfirmed());

    setLinkState(0, LinkState.UP);
    assertEquals(Phase.ACTIVE, getRecord().phase());
    assertEquals(DownReason.NONE, getRecord().downReason());
  }

  @ParameterizedTest
  @CsvSource({"STALE, NO_CAPACITY", "UNREACHABLE, NO_PATH", "DAMPED, NO_CAPACITY"})
  void staleLinkAloneChangesNoReason(LinkState detourState, DownReason expected) {
    setLinkState(0, LinkState.DOWN);
    setLinkState(2, detourState);
    assertEquals(expected, getRecord().downReason());
  }

  @Test
  void newReasonDoesNotConfirmThatTheOldPathIsUnused() {
    cluster.confirmsIngress = false;
    setLinkState(0, LinkState.DOWN);
    setLinkState(2, LinkState.DOWN);
    assertEquals(DownReason.NO_PATH, getRecord().downReason());
    assertFalse(getRecord().isConfirmed());
    assertEquals(10, cluster.getBookedMbps(0));
  }

  @Test
  void detourAboveTheDelayBoundIsNoPath() {
    setLinkState(0, LinkState.DOWN);
    cluster.await(
        cluster.loadTopology(
            ScriptedCluster.createTopology("a b 10 1", "a x 5 9000000", "x b 10 1")));
    cluster.advanceMillis(1000);
    assertEquals(DownReason.NO_PATH, getRecord().downReason());
  }

  @Test
  void unchangedReasonAddsNothingToTheLog() {
    setLinkState(0, LinkState.DOWN);
    long expectedSequence = cluster.getState().getLastSequence();
    cluster.advanceMillis(10_000);
    assertEquals(expectedSequence, cluster.getState().getLastSequence());
  }

  private void setLinkState(int linkIndex, LinkState state) {
    cluster.setLinkState(linkIndex, state);
    cluster.advanceMillis(1000);
  }

  private ReservationRecord getRecord() {
    return cluster.getState().findRecord("r");
  }
}
