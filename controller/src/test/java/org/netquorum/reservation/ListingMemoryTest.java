package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.reservation.request.ReservationFilter;
import org.netquorum.reservation.request.ReservationReader.Page;
import org.netquorum.runtime.Caller;

class ListingMemoryTest {
  @Test
  void listingsThatTimeOutNoLongerWaitForTheWriteQuorum() {
    ScriptedCluster cluster = new ScriptedCluster("a b 1000 10");
    cluster.await(cluster.reserve(1, "r", "a", "b", 1));
    cluster.visibleLimit = cluster.getState().getLastIndex() - 1;
    // As many as may wait at once.
    var replies = IntStream.range(0, 50_000).mapToObj(_ -> startListing(cluster, 0)).toList();
    cluster.pauseMillis(3100);
    cluster.assertRefused(Reason.NO_QUORUM, replies.getLast());
    cluster.advanceMillis(10);

    var later = startListing(cluster, 0);
    cluster.advanceMillis(10);
    cluster.visibleLimit = Long.MAX_VALUE;
    assertEquals(1, cluster.await(later).reservations().size());
  }

  @Test
  void pagesOfLongPathsEndAtTheirReservedBytesAndOmitNothing() {
    ScriptedCluster cluster =
        new ScriptedCluster(
            IntStream.range(0, 50)
                .mapToObj(index -> formatId(index) + " " + formatId(index + 1) + " 1000 1")
                .toArray(String[]::new));
    List<String> expectedIds = IntStream.range(0, 100).mapToObj(index -> "r" + index).toList();
    expectedIds.forEach(id -> cluster.await(cluster.reserve(1, id, formatId(0), formatId(50), 1)));
    List<String> ids = new ArrayList<>();
    int slot = 0;
    do {
      Page page = cluster.await(startListing(cluster, slot));
      // Each reservation has over 7 kB of JSON.
      assertTrue(page.reservations().size() <= 25, page.reservations().size() + " in one page");
      page.reservations().forEach(view -> ids.add(view.record().id()));
      slot = page.nextSlot();
    } while (slot != 0);
    assertEquals(expectedIds, ids);
  }

  private static String formatId(int switchIndex) {
    return "s".repeat(100) + switchIndex;
  }

  private static CompletableFuture<Page> startListing(ScriptedCluster cluster, int firstSlot) {
    CompletableFuture<Page> reply = new CompletableFuture<>();
    cluster
        .replicas
        .getFirst()
        .manager
        .getReader()
        .listReservations(Caller.LOCAL, ReservationFilter.ALL, firstSlot, 100, reply);
    return reply;
  }
}
