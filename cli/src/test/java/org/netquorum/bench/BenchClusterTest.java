package org.netquorum.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.ReserveRequest;
import org.netquorum.checker.Finding;
import org.netquorum.checker.HistoryChecker;
import org.netquorum.cli.Main;
import org.netquorum.client.NetquorumException;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.history.History;
import org.netquorum.history.Partitions;
import org.netquorum.history.wire.Entry;
import org.netquorum.local.FaultInjector;
import org.netquorum.local.FaultInjector.Fault;
import org.netquorum.local.LocalCluster;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyFiles;
import org.netquorum.topologyfile.TopologyFixture;
import org.netquorum.topologyfile.TopologyGenerator;

/** Runs {@code bench} and the checker against controller and emulator processes. */
@Tag("timed")
class BenchClusterTest {
  /** A direct link from a to b, and a slower detour through c. */
  private static final String TRIANGLE =
      """
      {"nodes": [{"id": "a", "region": "west"}, {"id": "b", "region": "west"}, {"id": "c", "region": "west"}],
       "links": [
        {"source": "a", "target": "b", "source_port": 1, "target_port": 1, "capacity_mbps": 1000, "delay_us": 10},
        {"source": "a", "target": "c", "source_port": 2, "target_port": 1, "capacity_mbps": 500, "delay_us": 10},
        {"source": "c", "target": "b", "source_port": 2, "target_port": 2, "capacity_mbps": 500, "delay_us": 10}]}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Map<String, Long> evidenceCounts = new HashMap<>();

  private static void runCommand(Object... arguments) {
    String[] strings = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
    assertEquals(
        0, Main.createCommandLine(strings).execute(strings), () -> String.join(" ", strings));
  }

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  private void startCluster(Path topologyFile, int controllerCount) throws IOException {
    LocalCluster.start(getClusterDirectory(), topologyFile, controllerCount, null, _ -> {});
  }

  @AfterEach
  void stopCluster() {
    if (Files.exists(getClusterDirectory().resolve(ClusterFile.FILE_NAME))) {
      runCommand("local", "down", "--directory", getClusterDirectory());
    }
  }

  /** Returns the report of a run whose history passes every check. */
  private JsonNode runCheckedBench(String... options) throws IOException {
    Path reportFile = directory.resolve("report.json");
    Path historyFile = directory.resolve("history");
    runCommand(
        Stream.concat(
                Stream.of(
                    "bench",
                    "--directory",
                    getClusterDirectory(),
                    "--report",
                    reportFile,
                    "--history",
                    historyFile,
                    "--warm-up=0"),
                Stream.of(options))
            .toArray());
    checkHistory(History.read(List.of(historyFile), 0));
    return new ObjectMapper().readTree(reportFile.toFile());
  }

  private void checkHistory(History history) {
    for (Finding finding : HistoryChecker.checkHistory(history)) {
      assertEquals(0, finding.getViolationCount(), finding::toString);
      evidenceCounts.put(finding.getName(), finding.getEvidenceCount());
    }
  }

  @Test
  void leaderKilledAndThenPartitionedUnderLoadLosesNothing() throws IOException {
    Path topologyFile = directory.resolve("topology.json");
    TopologyFiles.write(TopologyGenerator.generate(60, 1, Shape.CLOS, 1), topologyFile);
    startCluster(topologyFile, 5);
    Path faultsFile =
        Files.writeString(
            directory.resolve("faults.json"),
            """
            [{"at_ms": 2000, "fault": "kill", "targets": {"group": "first", "count": 1, "pick": "includes_leader"}},
             {"at_ms": 7000, "fault": "partition", "targets": {"group": "second", "count": 1, "pick": "includes_leader", "excludes_group": "first"}},
             {"at_ms": 14000, "fault": "heal", "targets": {"group": "second"}}]
            """);
    JsonNode report = runCheckedBench("--faults=" + faultsFile, "--rate=200", "--duration=16");
    assertTrue(
        report.at("/install_ms/count").asLong() > 1000, report.get("outcome_counts")::toString);
    assertTrue(evidenceCounts.get("P1 durability") > 1000, evidenceCounts::toString);
    assertTrue(Set.copyOf(report.get("cluster_history").findValuesAsText("leader")).size() >= 2);
    assertTrue(Set.copyOf(report.get("quorum_history").findValuesAsText("controller")).size() >= 5);
    assertEquals(
        report.at("/operations/get/read_ms/count").asLong(),
        report.at("/phases/0/operations/get/read_ms/count").asLong(-1));
    assertTrue(evidenceCounts.get("P5 minority refuses writes") > 0, evidenceCounts::toString);
  }

  @ParameterizedTest
  @CsvSource({"kill,restart", "pause,resume"})
  void clusterHistoryShowsAFullOutageAndItsEnd(String fault, String repair) throws IOException {
    startCluster(Files.writeString(directory.resolve("topology.json"), TRIANGLE), 3);
    Path faultsFile =
        Files.writeString(
            directory.resolve("faults.json"),
            """
            [{"at_ms": 2000, "fault": "%s", "targets": {"group": "all", "count": 3}},
             {"at_ms": 6000, "fault": "%s", "targets": {"group": "all"}}]
            """
                .formatted(fault, repair));
    JsonNode history =
        runCheckedBench(
                "--faults=" + faultsFile, "--bandwidth-mbps=1", "--rate=10", "--duration=25")
            .get("cluster_history");
    assertTrue(
        history
            .valueStream()
            .anyMatch(row ->
                row.get("live_count").asInt() == 0
                    && row.get("leader").asText().isEmpty()
                    && row.get("at_ms").asLong() > 1000
                    && row.get("at_ms").asLong() < 6000),
        history::toString);
    assertTrue(history.get(history.size() - 1).get("live_count").asInt() > 0, history::toString);
  }

  @Test
  void partitionMadeExternallyGivesEvidenceForTheMinorityAndRefusalChecks() throws Exception {
    startCluster(Files.writeString(directory.resolve("topology.json"), TRIANGLE), 3);
    // The workload's client prefers c1, and bench knows nothing of the partition.
    new FaultInjector(getClusterDirectory()).injectFault(Fault.PARTITION, List.of("c3"));
    try (ClusterClients clients =
        new ClusterClients(ClusterFile.read(getClusterDirectory()), Duration.ofSeconds(60), 1, 1)) {
      while (clients.getControllerClient("c3").getStatus().getReady()) {
        Thread.sleep(50);
      }
    }
    long startMillis = System.currentTimeMillis();
    runCheckedBench(
        "--preload=5",
        "--bandwidth-mbps=1",
        "--rate=20",
        "--duration=8",
        "--controllers-per-region=1");
    assertEquals(0, evidenceCounts.get("P5 minority refuses writes"));

    List<Entry> faults =
        Partitions.parsePartition(startMillis + "-" + System.currentTimeMillis() + "=c3");
    History history = History.read(List.of(directory.resolve("history")), 0, faults);
    checkHistory(history);
    for (String name :
        List.of("P5 minority refuses writes", "P2 justified NO_PATH", "P2 justified NO_CAPACITY")) {
      assertTrue(evidenceCounts.get(name) > 0, evidenceCounts::toString);
    }
    assertTrue(
        history.getEntries(Entry.EventCase.CALL).stream()
            .map(Entry::getCall)
            .anyMatch(call ->
                call.getController().equals("c3")
                    && call.getBandwidthMbps() == 1
                    && call.getReason() == Reason.NO_QUORUM),
        "c3 refused no feasible write");
  }

  @Test
  void concurrentRequestsThroughAllControllersAdmitExactlyAsManyAsFit() throws IOException {
    startCluster(Files.writeString(directory.resolve("topology.json"), TRIANGLE), 3);
    try (ClusterClients clients =
        new ClusterClients(
            ClusterFile.read(getClusterDirectory()),
            Duration.ofSeconds(60),
            2,
            Integer.MAX_VALUE)) {
      // The delay bound excludes the detour, and the client sends to the controllers in turn.
      ReserveRequest.Builder request =
          ReserveRequest.newBuilder()
              .setSource("a")
              .setDestination("b")
              .setBandwidthMbps(70)
              .setMaxDelayUs(10);
      List<CompletableFuture<String>> outcomes =
          IntStream.range(0, 90)
              .mapToObj(
                  index -> clients.getBulkClient().reserveAsync(request.setId("r" + index).build()))
              .map(future ->
                  future.handle((reply, failure) ->
                      (reply == null
                              ? NetquorumException.fromThrowable(failure).getReason()
                              : reply.getState())
                          .name()))
              .toList();
      assertEquals(
          Map.of("INSTALLED", 14L, "NO_CAPACITY", 76L),
          outcomes.stream()
              .collect(Collectors.groupingBy(CompletableFuture::join, Collectors.counting())));
      ListLinksRequest fullest =
          ListLinksRequest.newBuilder().setFullest(true).setPageSize(1).build();
      assertEquals(980, clients.getBulkClient().listLinks(fullest).getLinks(0).getReservedMbps());
    }
  }

  @Test
  void historyOmitsAnEmulatedSwitchThatLeftTheInventory() throws IOException {
    startCluster(Files.writeString(directory.resolve("topology.json"), TRIANGLE), 1);
    runCommand("topology", "remove-switch", "c", "--directory", getClusterDirectory());
    runCheckedBench("--preload=5", "--bandwidth-mbps=1", "--rate=20", "--duration=1");
    assertEquals(2, evidenceCounts.get("final no orphan rule"));
  }

  @Test
  void finalAuditWaitsForTheDeletionBacklog() throws IOException {
    startCluster(Files.writeString(directory.resolve("topology.json"), TRIANGLE), 1);
    // A release is confirmed before its meter and its egress rule are deleted.
    runCheckedBench(
        "--preload=150",
        "--bandwidth-mbps=1",
        "--mix=release=1",
        "--rate=140",
        "--duration=1",
        "--rule-limit=15");
    assertEquals(3, evidenceCounts.get("final no orphan rule"));
  }

  @Test
  void finalAuditExplainsTheEgressRulesOfADownReservation() throws IOException {
    startCluster(Files.writeString(directory.resolve("topology.json"), TRIANGLE), 1);
    Path traceFile =
        Files.writeString(
            directory.resolve("trace.jsonl"),
            """
            {"at_ms": -1, "op": "reserve", "id": "large", "source": "a", "destination": "b", "bandwidth_mbps": 600, "max_delay_us": 20}
            {"at_ms": 0, "op": "get", "id": "large"}
            {"at_ms": 100, "op": "link_down", "switch": "a", "port": 1}
            """);
    JsonNode report = runCheckedBench("--trace=" + traceFile);
    assertEquals(1, report.at("/restoration/unrestored_count").asInt());
    assertEquals(3, evidenceCounts.get("final no orphan rule"));
  }

  @Test
  void traceReplayOrdersEachIdAndMeasuresRestoration() throws IOException {
    startCluster(Files.writeString(directory.resolve("topology.json"), TRIANGLE), 3);
    Path traceFile =
        Files.writeString(
            directory.resolve("trace.jsonl"),
            """
            {"at_ms": -1, "op": "reserve", "id": "small", "source": "a", "destination": "b", "bandwidth_mbps": 100, "max_delay_us": 20, "region": "west"}
            {"at_ms": -1, "op": "reserve", "id": "large", "source": "a", "destination": "b", "bandwidth_mbps": 600, "max_delay_us": 20, "region": "west"}
            {"at_ms": 0, "op": "reserve", "id": "brief", "source": "b", "destination": "c", "bandwidth_mbps": 1, "max_delay_us": 20, "region": "west"}
            {"at_ms": 0, "op": "resize", "id": "brief", "bandwidth_mbps": 2, "region": "west"}
            {"at_ms": 0, "op": "release", "id": "brief", "region": "west"}
            {"at_ms": 0, "op": "get", "id": "brief", "region": "west"}
            {"at_ms": 1000, "op": "link_down", "switch": "a", "port": 1}
            """);
    JsonNode report = runCheckedBench("--trace=" + traceFile);
    assertEquals("{\"NOT_FOUND\":1,\"OK\":3}", report.get("outcome_counts").toString());
    assertEquals("[\"large\",\"small\"]", report.get("committed_ids").toString());
    assertEquals(2, report.at("/restore_ms/count").asInt());
    assertEquals(1, report.at("/restoration/restored_count").asInt());
    assertEquals(1, report.at("/restoration/censored_count").asInt());
    assertEquals(1, report.at("/restoration/unrestored_count").asInt());
  }

  @Test
  void switchoversAreMeasuredApartFromRestorations() throws IOException {
    startCluster(Files.writeString(directory.resolve("topology.json"), TRIANGLE), 3);
    Path traceFile =
        Files.writeString(
            directory.resolve("trace.jsonl"),
            """
            {"at_ms": -1, "op": "reserve", "id": "plain", "source": "a", "destination": "b", "bandwidth_mbps": 1, "max_delay_us": 20}
            {"at_ms": -1, "op": "reserve", "id": "one-way", "source": "a", "destination": "b", "bandwidth_mbps": 1, "max_delay_us": 20, "protection": "STANDBY"}
            {"at_ms": -1, "op": "reserve", "id": "two-way", "source": "b", "destination": "a", "bandwidth_mbps": 1, "max_delay_us": 20, "protection": "STANDBY", "bidirectional": true}
            {"at_ms": 1000, "op": "link_down", "switch": "a", "port": 1}
            {"at_ms": 4000, "op": "link_up", "switch": "a", "port": 1}
            """);
    JsonNode report = runCheckedBench("--trace=" + traceFile);
    assertEquals(1, report.at("/restore_ms/count").asInt());
    assertEquals(2, report.at("/switchover_ms/count").asInt());
    assertEquals(2, report.at("/switchover/affected_count").asInt());
    assertEquals(3, report.at("/restoration/restored_count").asInt());
    assertEquals(2, report.at("/switchover/restored_count").asInt());
    runCommand("trace", "two-way", "--standby", "--directory", getClusterDirectory());
  }

  @Test
  void healthyWritesAvoidTheFailedLinkBeforeAndAfterTheWrite() throws IOException {
    startCluster(Files.writeString(directory.resolve("topology.json"), TRIANGLE), 3);
    // The resize moves "moved" from the direct link to the detour, so only its release is healthy.
    Path traceFile =
        Files.writeString(
            directory.resolve("trace.jsonl"),
            """
            {"at_ms": -1, "op": "reserve", "id": "direct", "source": "a", "destination": "b", "bandwidth_mbps": 900, "max_delay_us": 20}
            {"at_ms": 0, "op": "reserve", "id": "moved", "source": "a", "destination": "b", "bandwidth_mbps": 100, "max_delay_us": 20}
            {"at_ms": 0, "op": "resize", "id": "moved", "bandwidth_mbps": 200}
            {"at_ms": 0, "op": "release", "id": "moved"}
            {"at_ms": 0, "op": "reserve", "id": "healthy", "source": "b", "destination": "c", "bandwidth_mbps": 1, "max_delay_us": 20}
            {"at_ms": 0, "op": "resize", "id": "healthy", "bandwidth_mbps": 2}
            {"at_ms": 0, "op": "resize", "id": "healthy", "bandwidth_mbps": 9000}
            {"at_ms": 0, "op": "get", "id": "healthy"}
            {"at_ms": 5000, "op": "link_down", "switch": "b", "port": 1}
            """);
    JsonNode report = runCheckedBench("--trace=" + traceFile, "--committed-share=0");
    assertEquals(5, report.at("/install_ms/count").asInt());
    for (String kind : List.of("reserve", "resize", "release")) {
      assertEquals(1, report.at("/operations/" + kind + "/healthy_install_ms/count").asInt(), kind);
    }
    assertEquals(3, report.at("/healthy_install_ms/count").asInt());
  }

  @ParameterizedTest
  @EnumSource(names = {"MIXED_SPEEDS", "LONG_PATHS"})
  void reservationsWorkOnImportedTopology(TopologyFixture fixture) throws IOException {
    startCluster(fixture.writeFile(directory), 3);
    JsonNode report =
        runCheckedBench(
            "--preload=100",
            "--bandwidth-mbps=5",
            "--rate=100",
            "--duration=3",
            "--fail=1000=busiest-link");
    assertTrue(
        report.at("/install_ms/count").asLong() > 100, report.get("outcome_counts")::toString);
    assertTrue(evidenceCounts.get("final rules equal paths") > 50, evidenceCounts::toString);
  }
}
