package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.request.ReservationFilter;
import org.netquorum.reservation.request.ReservationReader;
import org.netquorum.reservation.request.WriteRequest;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.Caller;

/** The switches form the line a-x-b-c, with a slower link a-b. Link n has port n + 1. */
class ListingFilterTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster("a x 100 1", "x b 100 1", "b c 100 1", "a b 100 5");

  ListingFilterTest() {
    for (String id : List.of("ab", "ba", "bc", "xc", "ax")) {
      cluster.await(cluster.reserve(1, id, id.substring(0, 1), id.substring(1), 1));
    }
    var endpoints =
        new WriteRequest.Endpoints("c", "b", 1000, new TrafficMatch(7, 0, 0, 0, 0, 0, 8));
    cluster.await(cluster.submit(1, Request.Kind.RESERVE, "match", 0, 1, endpoints));
  }

  @ParameterizedTest
  @CsvSource({
    "x, 0, ab ba xc ax",
    "c, 0, bc xc match",
    "x, 2, ab ba xc",
    "b, 2, ab ba xc",
    "a, 4, ''",
    "c, 7, match",
    "b, 8, match",
    "b, 7, ''"
  })
  void switchAndPortSelectTheReservationsThatUseThem(String switchId, int port, String expected) {
    assertEquals(expected, listIds(null, switchId, port));
  }

  @Test
  void retiringPathsAndReleasedRecordsAreNotSelected() {
    cluster.confirmsIngress = false;
    cluster.release("xc");
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(1000);
    assertEquals("ax", listIds(null, "x", 0));
    assertEquals("", listIds(null, "a", 1));
    assertEquals("ab ba ax", listIds(null, "a", 4));
  }

  @Test
  void stateSelectsAloneAndWithASwitch() throws IOException {
    cluster.confirmsIngress = false;
    cluster.resize("ab", 2);
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(1000);
    cluster.reloadSnapshots();
    assertEquals("ab", listIds(ReservationIndex.State.COMMITTED, "", 0));
    assertEquals("ba ax", listIds(ReservationIndex.State.INSTALLED, "", 0));
    assertEquals("bc xc match", listIds(ReservationIndex.State.DOWN, "", 0));
    assertEquals("bc match", listIds(ReservationIndex.State.DOWN, "b", 0));
  }

  /** Reads pages of 2, of which only a single one may be empty. */
  private String listIds(ReservationIndex.State state, String switchId, int port) {
    List<String> ids = new ArrayList<>();
    int firstSlot = 0;
    do {
      CompletableFuture<ReservationReader.Page> reply = new CompletableFuture<>();
      cluster
          .replicas
          .getLast()
          .manager
          .getReader()
          .listReservations(
              Caller.LOCAL, new ReservationFilter(state, switchId, port), firstSlot, 2, reply);
      ReservationReader.Page page = cluster.await(reply);
      assertTrue(firstSlot == 0 || !page.reservations().isEmpty());
      page.reservations().forEach(view -> ids.add(view.record().id()));
      firstSlot = page.nextSlot();
    } while (firstSlot != 0);
    return String.join(" ", ids);
  }
}
