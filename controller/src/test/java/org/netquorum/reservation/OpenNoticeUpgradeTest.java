package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.wire.SnapshotHeader;

/** Release 0.2.0 may have answered INSTALLED for an awaited revision that is not confirmed. */
class OpenNoticeUpgradeTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");

  @Test
  void onlyTheFirstLeaderAfterTheUpgradeSupersedesAwaitedRevisions() throws IOException {
    cluster.confirmsIngress = false;
    long oldRevision = startReserve("old");
    cluster.reloadSnapshots(SnapshotHeader.Builder::clearNoticesClosed);
    cluster.reloadSnapshots();
    cluster.assertRefused(Reason.NO_QUORUM, startRead("old"));

    changeLeader();
    ReservationRecord superseded = cluster.await(startRead("old")).record();
    assertTrue(superseded.revision() > oldRevision);
    assertTrue(superseded.matchesRevision(oldRevision));

    long newRevision = startReserve("new");
    cluster.reloadSnapshots();
    changeLeader();
    assertEquals(newRevision, cluster.await(startRead("new")).record().revision());
  }

  private long startReserve(String id) {
    var _ = cluster.reserve(1, id, "a", "b", 100);
    cluster.advanceMillis(10);
    return cluster.getState().findRecord(id).revision();
  }

  private CompletableFuture<ReservationView> startRead(String id) {
    CompletableFuture<ReservationView> reply = new CompletableFuture<>();
    cluster.replicas.getLast().manager.getReader().getReservation(id, Grant.UNRESTRICTED, reply);
    return reply;
  }

  private void changeLeader() {
    cluster.leader.endLeadership();
    cluster.leader.startLeadership();
    cluster.advanceMillis(10);
  }
}
