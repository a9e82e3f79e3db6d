package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.Hop;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;

/** Standby paths through the CLI, HTTP and the Java client, and across a backup. */
class StandbyClusterTest {
  @Test
  void protectionIsOrderedEditedRestoredAndUsed(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster
          .runCommand(
              "reserve",
              "leaf",
              "--source=a",
              "--destination=e",
              "--bandwidth-mbps=1",
              "--max-delay-us=1000",
              "--protection=standby")
          .assertFailure("every usable path crosses switch \"d\"");
      assertContains(
          "STANDBY_SWITCH",
          cluster
              .runCommand(
                  "reserve",
                  "r",
                  "--source=a",
                  "--destination=c",
                  "--bandwidth-mbps=1",
                  "--max-delay-us=1000",
                  "--protection=standby")
              .assertSuccess());
      waitForPaths(cluster, "abc", "adc");

      assertContains(
          "\"min_delay_us\":100", sendRequest(cluster, "PATCH", "/r", "{\"max_delay_us\": 99}"));
      assertContains(
          "\"protection\":\"NONE\"",
          sendRequest(cluster, "PATCH", "/r", "{\"protection\": \"NONE\"}"));
      waitForPaths(cluster, "abc", "");
      assertEquals(
          100,
          cluster
              .client
              .resize(
                  ResizeRequest.newBuilder().setId("r").setProtection(Protection.STANDBY).build())
              .getStandbyDelayUs());

      Path backupFile = directory.resolve("cluster.backup");
      cluster.runCommand("backup", backupFile).assertSuccess();
      cluster.runCommand("edit", "r", "--protection=none").assertSuccess();
      cluster.restoreControllers(backupFile);
      waitForPaths(cluster, "abc", "adc");
      cluster.runCommand("trace", "r", "--standby").assertSuccess();

      try (EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(cluster.directory))) {
        emulators.setLinkUp("b", 1, false).get();
        waitForPaths(cluster, "adc", "");
        assertContains("UNPROTECTED", cluster.runCommand("list", "--unprotected").assertSuccess());
        waitUntil(
            () -> cluster.client.getStatus().getUnprotectedReservationCount(), count -> count == 1);
        emulators.setLinkUp("b", 1, true).get();
      }
      waitUntil(
          () -> sendRequest(cluster, "GET", "?unprotected=true", ""),
          body -> body.contains("\"reservations\":[]"));
    }
  }

  private static void waitForPaths(TestCluster cluster, String path, String standbyPath)
      throws Exception {
    Reservation reservation =
        waitUntil(
            () -> TestCluster.listReservations(cluster.client).get("r"),
            current ->
                current.getState() == ReservationState.INSTALLED
                    && formatHops(current.getPathList()).equals(path)
                    && formatHops(current.getStandbyPathList()).equals(standbyPath));
    TestCluster.waitUntilDelivered(cluster.directory, List.of(reservation));
  }

  private static String formatHops(List<Hop> hops) {
    return hops.stream().map(Hop::getSwitch).collect(Collectors.joining());
  }

  private static String sendRequest(TestCluster cluster, String method, String suffix, String body)
      throws Exception {
    try (HttpClient http = TestCluster.createHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(cluster.getUrl("c2").resolve("/v1/reservations" + suffix))
              .header("Content-Type", "application/json")
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private static void assertContains(String expected, String text) {
    assertTrue(text.contains(expected), text);
  }
}
