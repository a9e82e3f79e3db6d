package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.local.FaultInjector.Fault;

/** Checks the status, metrics and log of each controller of a real cluster during faults. */
@Tag("cluster")
class StatusTest {
  @Test
  void everyControllerNamesTheFaults(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        EmulatorClient emulators = EmulatorClient.connect(ClusterFile.read(directory))) {
      checkFailedElements(cluster, emulators);
      checkEditedConfigFile(cluster);
      checkManyStaleSwitches(cluster);
      checkStalledPin(cluster);

      cluster.injectFault(Fault.KILL, "c1", "c2");
      cluster.startController("c1", List.of());
      ClusterStatus status = waitForProblem(cluster, "c1", "are unknown until");
      assertFalse(status.getCaughtUp());
      assertTrue(status.getViewAgeMs() >= 500, status::toString);
      CommandResult.runCommand("status", "--url", cluster.getUrl("c1"))
          .assertFailure("reservations  unknown");
      assertTrue(sendGet(cluster, "c1", "/metrics").body().contains("netquorum_reservations NaN"));
      assertTrue(sendGet(cluster, "c1", "/metrics").body().contains("netquorum_leader 0"));
    }
  }

  private static void checkFailedElements(TestCluster cluster, EmulatorClient emulators)
      throws Exception {
    emulators.setLinkUp("a", 1, false).get();
    emulators.setSwitchUp("e", false).get();
    for (String id : TestCluster.CONTROLLERS) {
      waitForProblem(cluster, id, "links that are down: 2 (a:1 to b:1, d:3 to e:1)");
      waitForProblem(cluster, id, "switches that their owner cannot reach: 1 (e)");
      waitUntil(
          () -> sendGet(cluster, id, "/metrics").body(),
          metrics ->
              metrics.contains("netquorum_network_faults{fault=\"link_down\"} 2.0")
                  && metrics.contains(
                      "netquorum_faulty_element{element=\"e\",fault=\"switch_unreachable\"} 1.0"));
      waitForLoggedChange(cluster, id, "links that are down", "a:1 to b:1", "new");
      waitForLoggedChange(cluster, id, "cannot reach", "e", "new");
    }
    checkMetricsAndAlertRules(sendGet(cluster, "c1", "/metrics").body());
    checkIsolatedControllers(cluster);
    emulators.setLinkUp("a", 1, true).get();
    emulators.setSwitchUp("e", true).get();
    cluster.injectFault(Fault.HEAL, "c1", "c2", "c3");
    cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
    waitForLoggedChange(cluster, "c1", "links that are down", "a:1 to b:1", "no longer");
    waitForLoggedChange(cluster, "c1", "cannot reach", "e", "no longer");
  }

  private static void checkMetricsAndAlertRules(String metrics) throws Exception {
    for (String name : findMetricNames("(?<=# TYPE )", metrics)) {
      assertTrue(
          Pattern.compile("# HELP " + name + " \\S").matcher(metrics).find(),
          name + " has no help");
    }
    Path rules = Path.of(System.getProperty("netquorum.home"), "distribution/alerts.yml");
    for (String name : findMetricNames("", Files.readString(rules))) {
      assertTrue(metrics.contains("# TYPE " + name + " "), name + " is not a metric");
    }
  }

  private static List<String> findMetricNames(String prefixPattern, String text) {
    return Pattern.compile(prefixPattern + "netquorum_\\w+")
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .toList();
  }

  /** Even the owner of the failed switch e cannot know that no other controller reaches it. */
  private static void checkIsolatedControllers(TestCluster cluster) throws Exception {
    cluster.injectFault(Fault.PARTITION, "c1");
    cluster.injectFault(Fault.PARTITION, "c2");
    for (String id : TestCluster.CONTROLLERS) {
      waitUntil(cluster.connect(id)::getStatus, status -> status.getUnreachableSwitchCount() == 0);
      waitForLoggedChange(cluster, id, "cannot reach", "e", "now unknown");
      waitForLogLine(cluster, id, "cannot reach: 0;.* now unknown: ");
    }
  }

  private static void checkEditedConfigFile(TestCluster cluster) throws Exception {
    cluster.injectFault(Fault.KILL, "c2");
    Path file = cluster.getConfigFile("c2");
    Files.writeString(file, Files.readString(file).replace("east", "west"));
    cluster.injectFault(Fault.RESTART, "c2");
    for (String id : TestCluster.CONTROLLERS) {
      waitForProblem(cluster, id, "the config.json of c2 states (region west,");
      waitUntil(cluster.connect(id)::getStatus, ClusterStatus::getReady);
    }
  }

  private static void checkManyStaleSwitches(TestCluster cluster) throws Exception {
    Topology.Builder topology = Topology.newBuilder();
    for (int index = 0; index < 5_000; index++) {
      topology.addNodes(
          Node.newBuilder().setId("s" + index).setDpid(100 + index).setRegion("east"));
    }
    cluster.client.loadTopology(topology.build());
    ClusterStatus status =
        waitForProblem(
            cluster, "c1", "5000 (s0, s1, s2, s3, s4, s5, s6, s7, s8, s9 and 4990 more)");
    assertTrue(status.getViewAgeMs() >= 500, status::toString);
  }

  private static void checkStalledPin(TestCluster cluster) throws Exception {
    cluster
        .runCommand("quorum", "reservation", "--write-quorum", 3, "--read-quorum", 1)
        .assertSuccess();
    cluster.injectFault(Fault.KILL, "c3");
    assertFalse(waitForProblem(cluster, "c1", "reservation writes wait").getReady());
    waitUntil(() -> sendGet(cluster, "c1", "/readyz").statusCode(), code -> code == 503);
    assertEquals(200, sendGet(cluster, "c1", "/healthz").statusCode());
    waitForLogLine(cluster, "c1", "stalled by the pinned write quorum");
  }

  private static ClusterStatus waitForProblem(TestCluster cluster, String id, String text)
      throws Exception {
    return waitUntil(
        cluster.connect(id)::getStatus,
        status -> status.getProblemsList().toString().contains(text));
  }

  /**
   * Waits until the last logged change of {@code element} under {@code fault} is {@code
   * expectedChange}. A line can name other elements too, such as switches that connected late.
   */
  private static void waitForLoggedChange(
      TestCluster cluster, String id, String fault, String element, String expectedChange)
      throws Exception {
    Pattern change =
        Pattern.compile(
            "(?m)" + fault + ": .*; ([a-z ]+): (?:[^;\\n]*, )?" + element + "(?:[,;]|$)");
    waitUntil(
        () ->
            change
                .matcher(Files.readString(cluster.getLogFile(id)))
                .results()
                .map(match -> match.group(1))
                .toList(),
        changes -> !changes.isEmpty() && changes.getLast().equals(expectedChange));
  }

  private static void waitForLogLine(TestCluster cluster, String id, String pattern)
      throws Exception {
    waitUntil(
        () -> Files.readAllLines(cluster.getLogFile(id)),
        lines -> lines.stream().anyMatch(line -> line.matches(".*" + pattern + ".*")));
  }

  private static HttpResponse<String> sendGet(TestCluster cluster, String id, String path)
      throws Exception {
    try (HttpClient http = TestCluster.createHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(cluster.getUrl(id).resolve(path)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
