package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.LinkBooking;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ViewRequest;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;

/** Removes switches and links from a real cluster, through the CLI and HTTP. */
@Tag("smoke")
class RemovalTest {
  @Test
  void switchesAndLinksLeaveAndReturn(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory));
        HttpClient http = TestCluster.createHttpClient()) {
      cluster.client.reserve(TestCluster.createRequest("transit").build());
      cluster.client.reserve(TestCluster.createRequest("from-b").setSource("b").build());
      cluster.client.reserve(TestCluster.createRequest("leaked").setSource("e").build());

      // The bandwidth of a failed ingress stays booked until the switch is removed.
      emulators.setSwitchUp("e", false).get();
      cluster.client.release(ReleaseRequest.newBuilder().setId("leaked").build());
      assertTrue(getRetiringMbps(cluster) > 0);
      String output = cluster.runCommand("topology", "remove-switch", "e").assertSuccess();
      assertTrue(output.contains("4 switches and 4 links"), output);
      assertEquals(0, getRetiringMbps(cluster));
      waitUntil(() -> listProblems(cluster), List::isEmpty);
      cluster.runCommand("owner", "e").assertFailure("NOT_FOUND");
      for (String id : TestCluster.CONTROLLERS) {
        // A topology read is not linearizable; the inventory read waits for the removal.
        assertEquals(4, cluster.connect(id).getInventory().getLinksCount());
        assertEquals(
            4, cluster.connect(id).getTopology(ViewRequest.getDefaultInstance()).getLinksCount());
      }

      assertDrainMovesTheTransitPath(cluster, http);

      // A switch that is still connected loses its rules.
      cluster.runCommand("topology", "remove-switch", "b").assertFailure("\"from-b\"");
      assertTrue(
          cluster
              .runCommand("topology", "remove-switch", "b", "--release-reservations", "--dry-run")
              .assertSuccess()
              .contains("reservations moved: 1, DOWN: 0, released: 1"));
      HttpRequest removal =
          HttpRequest.newBuilder(
                  cluster.getUrl("c2").resolve("/v1/switches/b?release_reservations=true"))
              .DELETE()
              .build();
      assertEquals(
          "{\"switch_count\":3,\"link_count\":2,\"added_switch_count\":0,\"added_link_count\":0,"
              + "\"changed_value_count\":0,\"changed_values\":[],"
              + "\"moved_ids\":[\"transit\"],\"moved_count\":1,\"down_ids\":[],\"down_count\":0,"
              + "\"released_ids\":[\"from-b\"],\"released_count\":1}\n",
          http.send(removal, HttpResponse.BodyHandlers.ofString()).body());
      waitForPath(cluster, "a", "d", "c");
      assertEquals(Set.of("transit"), TestCluster.listReservations(cluster.client).keySet());
      emulators.setSwitchUp("e", true).get();
      waitUntil(
          () -> countRules(emulators), Map.of("a", 1, "b", 0, "c", 2, "d", 1, "e", 0)::equals);

      cluster.runCommand("topology", "remove-link", "d", "1").assertFailure("\"transit\"");
      cluster.runCommand("topology", "remove-link", "d", "1", "--force").assertSuccess();
      waitUntil(() -> getTransit(cluster).getState(), ReservationState.DOWN::equals);
      assertEquals(1, cluster.client.getInventory().getLinksCount());

      // Link c-d returns last: while the links of b are stale, a path over it would be valid too.
      Path withoutDetour =
          Files.writeString(
              directory.resolve("without-detour.json"),
              TestCluster.TOPOLOGY.replaceFirst(".*\"source\": \"c\".*", ""));
      cluster.runCommand("topology", "load", withoutDetour).assertSuccess();
      waitForPath(cluster, "a", "b", "c");
      cluster.runCommand("topology", "load", directory.resolve("topology.json")).assertSuccess();
      cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
      ViewRequest partial = ViewRequest.newBuilder().setPartial(true).build();
      for (String id : TestCluster.CONTROLLERS) {
        waitUntil(
            () -> cluster.connect(id).getTopology(partial), view -> view.getLinksCount() == 5);
      }
      waitForPath(cluster, "a", "b", "c");
      TestCluster.waitUntilDelivered(
          directory,
          List.of(cluster.client.reserve(TestCluster.createRequest("new").setSource("e").build())));
    }
  }

  /** Leaves the path of "transit" as it was. */
  private static void assertDrainMovesTheTransitPath(TestCluster cluster, HttpClient http)
      throws Exception {
    String output = cluster.runCommand("topology", "drain", "a", "1").assertSuccess();
    assertTrue(output.matches("(?s).*a:1 +b:\\d +0 +EMPTY.*"), output);
    waitForPath(cluster, "a", "d", "c");
    output = cluster.runCommand("topology", "undrain", "a", "1").assertSuccess();
    assertTrue(output.contains("Other drains: 0"), output);
    URI url = cluster.getUrl("c2").resolve("/v1/drains?switch=d");
    HttpRequest start =
        HttpRequest.newBuilder(url).PUT(HttpRequest.BodyPublishers.noBody()).build();
    output = http.send(start, HttpResponse.BodyHandlers.ofString()).body();
    assertTrue(output.startsWith("{\"drains\":[{\"switch\":\"d\",\"port\":0,"), output);
    waitForPath(cluster, "a", "b", "c");
    assertEquals(
        "{\"drains\":[]}\n",
        http.send(
                HttpRequest.newBuilder(url).DELETE().build(), HttpResponse.BodyHandlers.ofString())
            .body());
  }

  private static void waitForPath(TestCluster cluster, String... switches) throws Exception {
    Reservation reservation =
        waitUntil(
            () -> getTransit(cluster),
            current ->
                current.getState() == ReservationState.INSTALLED
                    && current.getPathList().stream()
                        .map(Hop::getSwitch)
                        .toList()
                        .equals(List.of(switches)));
    TestCluster.waitUntilDelivered(cluster.directory, List.of(reservation));
  }

  private static List<String> listProblems(TestCluster cluster) throws IOException {
    List<String> problems = new ArrayList<>();
    for (String id : TestCluster.CONTROLLERS) {
      problems.addAll(cluster.connect(id).getStatus().getProblemsList());
    }
    return problems;
  }

  private static Reservation getTransit(TestCluster cluster) {
    return cluster.client.getReservation(
        GetReservationRequest.newBuilder().setId("transit").build());
  }

  private static long getRetiringMbps(TestCluster cluster) {
    return cluster.client.listLinks(ListLinksRequest.getDefaultInstance()).getLinksList().stream()
        .mapToLong(LinkBooking::getRetiringMbps)
        .sum();
  }

  private static Map<String, Integer> countRules(EmulatorClient emulators) {
    Map<String, Integer> counts = new TreeMap<>();
    TestCluster.SWITCHES.forEach(id -> counts.put(id, 0));
    emulators.dumpTables(
        tables -> counts.merge(tables.getSwitch(), tables.getRulesCount(), Integer::sum));
    return counts;
  }
}
