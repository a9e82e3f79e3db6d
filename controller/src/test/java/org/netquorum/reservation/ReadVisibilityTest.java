package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.model.Grant;
import org.netquorum.reservation.request.ReservationFilter;
import org.netquorum.reservation.request.ReservationReader;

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
    reader.listReservations(ReservationFilter.ALL, 0, 10, listing);
    cluster.advanceMillis(100);
    assertFalse(read.isDone(), "the read did not wait");
    assertFalse(listing.isDone(), "the listing did not wait");

    cluster.visibleLimit = Long.MAX_VALUE;
    assertEquals(100, cluster.await(read).record().bandwidthMbps());
    assertEquals(1, cluster.await(listing).reservations().size());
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
