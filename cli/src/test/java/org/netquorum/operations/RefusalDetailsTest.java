package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.ErrorDetails;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.client.NetquorumException;

/** The figures of refusals, and the dry runs, through the Java client, HTTP and the CLI. */
@Tag("cluster")
class RefusalDetailsTest {
  @Test
  void everyInterfaceHasTheFiguresAndTheDryRuns(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.client.reserve(TestCluster.createRequest("tight").setMaxDelayUs(20).build());
      cluster.client.reserve(TestCluster.createRequest("loose").build());
      assertClientResults(cluster);
      assertHttpResults(cluster);
      assertCommandResults(cluster);
      assertEquals(Set.of("tight", "loose"), TestCluster.listReservations(cluster.client).keySet());
    }
  }

  private static void assertClientResults(TestCluster cluster) {
    ReserveRequest dryRun = TestCluster.createRequest("new").setDryRun(true).build();
    Reservation preview = cluster.client.reserve(dryRun);
    assertEquals(ReservationState.RESERVATION_STATE_UNSPECIFIED, preview.getState());
    assertEquals(20, preview.getDelayUs());
    assertEquals(3, preview.getPathCount());

    ErrorDetails details = getDetails(cluster, dryRun.toBuilder().setBandwidthMbps(2_000_000));
    assertEquals(1_000_000, details.getMaxBandwidthMbps());
    assertEquals(4, details.getBlockingLinksCount());
    // The later calls share a stream.
    for (int count = 0; count < 20; count++) {
      assertEquals(
          20,
          getDetails(cluster, TestCluster.createRequest("new").setMaxDelayUs(19)).getMinDelayUs());
    }

    RemoveSwitchRequest removal = RemoveSwitchRequest.newBuilder().setId("b").build();
    NetquorumException refusal =
        assertThrows(NetquorumException.class, () -> cluster.client.removeSwitch(removal));
    assertEquals(List.of("tight"), refusal.getDetails().getDownIdsList());
  }

  private static void assertHttpResults(TestCluster cluster) throws Exception {
    String reserve = "/v1/reservations/new?source=a&destination=c&dry_run=true";
    assertContains(
        "above max_delay_us 19\",\"min_delay_us\":20}",
        sendRequest(cluster, "PUT", reserve + "&bandwidth_mbps=1&max_delay_us=19"));
    assertContains(
        "\"max_bandwidth_mbps\":999998,\"blocking_links\":[{\"source\":\"a\",\"target\":\"b\","
            + "\"source_port\":1,\"target_port\":1,\"free_mbps\":999998},",
        sendRequest(cluster, "PUT", reserve + "&bandwidth_mbps=999999&max_delay_us=20"));
    assertContains(
        "\"down_ids\":[\"tight\"],\"down_count\":1}",
        sendRequest(cluster, "DELETE", "/v1/links?switch=a&port=1"));
    assertContains(
        "\"moved_ids\":[\"loose\"],\"moved_count\":1,\"down_ids\":[\"tight\"]",
        sendRequest(cluster, "DELETE", "/v1/links?switch=a&port=1&dry_run=true"));
  }

  private static void assertCommandResults(TestCluster cluster) {
    assertContains(
        "dry run: nothing was booked",
        cluster
            .runCommand(
                "reserve",
                "new",
                "--source=a",
                "--destination=c",
                "--bandwidth-mbps=1",
                "--max-delay-us=20",
                "--dry-run")
            .assertSuccess());
    cluster.runCommand("topology", "remove-switch", "b").assertFailure("\"tight\"");
    assertContains(
        "reservations moved: 1, DOWN: 1\ndry run: the inventory is unchanged",
        cluster.runCommand("topology", "remove-switch", "b", "--dry-run").assertSuccess());
    assertEquals(5, cluster.client.getInventory().getLinksCount());
    assertContains(
        "tight        DOWN",
        cluster.runCommand("topology", "remove-switch", "b", "--force").assertSuccess());
  }

  private static ErrorDetails getDetails(TestCluster cluster, ReserveRequest.Builder request) {
    return assertThrows(
            NetquorumException.class, () -> cluster.connect("c1").reserve(request.build()))
        .getDetails();
  }

  private static String sendRequest(TestCluster cluster, String method, String path)
      throws Exception {
    try (HttpClient http = TestCluster.createHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(cluster.getUrl("c2").resolve(path))
              .method(method, HttpRequest.BodyPublishers.noBody())
              .build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private static void assertContains(String expected, String text) {
    assertTrue(text.contains(expected), text);
  }
}
