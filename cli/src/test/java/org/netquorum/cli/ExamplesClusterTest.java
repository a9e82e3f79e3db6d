package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.local.LocalCluster;
import org.netquorum.operations.Prerequisites;

/** Runs the examples and the launcher's client commands against a cluster with TLS and tokens. */
@Tag("cluster")
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExamplesClusterTest {
  private static final Path HOME = Path.of(System.getProperty("netquorum.home"));
  private static final String TOPOLOGY =
      """
      {"nodes": [{"id": "a"}, {"id": "b"}, {"id": "c"}],
       "links": [{"source": "a", "target": "b", "capacity_mbps": 1000, "delay_us": 10},
                 {"source": "b", "target": "c", "capacity_mbps": 1000, "delay_us": 10}]}
      """;

  private Path directory;
  private Path topologyFile;
  private ClusterFile cluster;
  private String url;

  private record Result(int exitCode, String output) {}

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory.resolve("cluster");
    topologyFile = Files.writeString(temporaryDirectory.resolve("topology.json"), TOPOLOGY);
    cluster =
        LocalCluster.start(
            directory, new LocalCluster.Options(topologyFile, 3, null, 0, true), line -> {});
    url = cluster.controllers().getFirst().apiUrl();
  }

  @AfterAll
  void stopCluster() throws IOException {
    LocalCluster.stop(directory);
  }

  private Result runProcess(String... command) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(HOME.toFile()).redirectErrorStream(true);
    builder
        .environment()
        .putAll(
            Map.of(
                "NETQUORUM_AUTHORITY",
                cluster.authorityFile(),
                "NETQUORUM_TOKEN_FILE",
                cluster.tokenFile(),
                "NETQUORUM_URL",
                url,
                "LC_ALL",
                "C"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Result(process.waitFor(), output);
  }

  private static void assertOutput(Result result, int exitCode, String... texts) {
    assertEquals(exitCode, result.exitCode(), result.output());
    for (String text : texts) {
      assertTrue(result.output().contains(text), text + " is not in:\n" + result.output());
    }
  }

  private Result runCommand(String line) throws Exception {
    return runProcess("bash", "-c", "bin/netquorum " + line);
  }

  @Test
  void javaExampleReservesResizesAndReleases() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    assertOutput(
        runProcess(
            java,
            "-cp",
            System.getProperty("java.class.path"),
            "examples/ReservePath.java",
            url,
            "a",
            "c"),
        0,
        "INSTALLED: a -> b -> c",
        "resized to 200",
        "released java-example");
  }

  @Test
  void pythonExampleReservesResizesAndReleases() throws Exception {
    Prerequisites.requirePythonGrpc();
    assertOutput(
        runProcess(Prerequisites.PYTHON, "examples/reserve_path.py", url, "a", "c"),
        0,
        "INSTALLED: a -> b -> c",
        "resized to 200",
        "released python-example");
    assertOutput(
        runProcess(Prerequisites.PYTHON, "examples/reserve_path.py", url, "a", "nowhere"),
        1,
        "INVALID_ARGUMENT",
        "nowhere");
  }

  @Test
  void curlExampleReservesResizesAndReleases() throws Exception {
    assertOutput(
        runProcess("examples/reserve-path.sh", url, "a", "c"),
        0,
        "\"state\":\"INSTALLED\"",
        "\"bandwidth_mbps\":200",
        "{\"id\":\"curl-example\",\"confirmed\":true}");
  }

  @Test
  void commandsCoverTheLifeOfAReservation() throws Exception {
    String id = "$'caf\\xc3\\xa9'";
    assertOutput(
        runCommand(
            "reserve " + id + " --source c --destination a --bandwidth-mbps 600 --max-delay-us 20"),
        0,
        "caf\u00e9",
        "INSTALLED");
    assertOutput(
        runCommand("resize " + id + " --bandwidth-mbps 1001"), 1, "netquorum: NO_CAPACITY");
    assertOutput(runCommand("links --fullest 1 --json"), 0, "\"reserved_mbps\":600");
    assertOutput(runCommand("list"), 0, "caf\u00e9");
    assertOutput(runCommand("release " + id), 0, "released");
    assertOutput(runCommand("get " + id), 1, "netquorum: NOT_FOUND");
  }

  @Test
  void commandsShowTheNetwork() throws Exception {
    assertOutput(
        runCommand("topology load " + topologyFile), 0, "the inventory has 3 switches and 2 links");
    assertOutput(runCommand("topology --switch a"), 0, "UP", "age: ");
    assertOutput(runCommand("load --switch a"), 0, "a:1", "age: ");
    assertOutput(runCommand("owner b --json"), 0, "\"controller\":\"c");
    assertOutput(runCommand("quorum"), 0, "reservation", "adaptive");
    assertOutput(runCommand("status"), 0, "3 (3 owned, 0 unreachable)");
  }
}
