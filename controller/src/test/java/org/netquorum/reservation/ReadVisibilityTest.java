package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.request.ReservationFilter;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.runtime.Caller;

/** A read must not show a state that is applied locally, but that a later read could still miss. */
class ReadVisibilityTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");
  private final ReservationReader reader = cluster.replicas.getLast().manager.getReader();

  @Test
  void readAndListingWaitUntilTheRecordIsVisible() {
    cluster.visibleLimit = cluster.getState().getLastIndex();
    cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(100);
    CompletableFuture<ReservationView> read = new CompletableFuture<>();
    CompletableFuture<ReservationReader.Page> listing = new CompletableFuture<>();
    reader.getReservation("r", Grant.UNRESTRICTED, read);
    reader.listReservations(Caller.LOCAL, ReservationFilter.ALL, 0, 10, listing);
    cluster.advanceMillis(100);
    assertFalse(read.isDone(), "the read did not wait");
    assertFalse(listing.isDone(), "the listing did not wait");

    cluster.visibleLimit = Long.MAX_VALUE;
    assertEquals(100, cluster.await(read).record().bandwidthMbps());
    assertEquals(1, cluster.await(listing).reservations().size());
  }

  @Test
  void replyWaitsForTheVisibilityOfItsDecisionButNotOfItsConfirmation() {
    cluster.visibleLimit = cluster.getState().getLastIndex();
    var reply = cluster.reserve(1, "r", "a", "b", 100);
    cluster.advanceMillis(1000);
    ReservationRecord record = cluster.getState().findRecord("r");
    assertTrue(record.isConfirmed());
    assertFalse(reply.isDone(), "the reply did not wait");

    cluster.visibleLimit = record.modifiedIndex() - 1;
    assertTrue(cluster.await(reply).orElseThrow().installed());
  }

  @Test
  void onlyReadsThatFindAnUnconfirmedRecordCoverTheCommittedEntries() {
    cluster.await(cluster.reserve(1, "installed", "a", "b", 100));
    assertEquals(0, countCommittedReads("installed"));
    cluster.confirmsIngress = false;
    cluster.reserve(2, "r", "a", "b", 100);
    cluster.advanceMillis(100);
    assertEquals(1, countCommittedReads("installed"), "the listing missed committed entries");
    assertEquals(2, countCommittedReads("r"), "the read missed committed entries");
  }

  /** Reads {@code id} and lists all records. */
  private int countCommittedReads(String id) {
    ScriptedCluster.Replica replica = cluster.replicas.getLast();
    replica.committedReadCount = 0;
    reader.getReservation(id, Grant.UNRESTRICTED, new CompletableFuture<>());
    reader.listReservations(Caller.LOCAL, ReservationFilter.ALL, 0, 10, new CompletableFuture<>());
    cluster.advanceMillis(100);
    return replica.committedReadCount;
  }

  @Test
  void readWaitsUntilTheReleaseIsVisible() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 100));
    cluster.visibleLimit = cluster.getState().getLastIndex();
    cluster.release("r");
    cluster.advanceMillis(1000);
    assertNull(cluster.getState().findRecord("r"));
    CompletableFuture<ReservationView> read = new CompletableFuture<>();
    reader.getReservation("r", Grant.UNRESTRICTED, read);
    cluster.advanceMillis(100);
    assertFalse(read.isDone(), "the read did not wait");

    cluster.visibleLimit = Long.MAX_VALUE;
    cluster.assertRefused(Reason.NOT_FOUND, read);
  }
}
