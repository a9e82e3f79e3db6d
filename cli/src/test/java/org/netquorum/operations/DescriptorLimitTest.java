package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.local.FaultInjector.Fault;

@Timeout(300)
@Tag("cluster")
class DescriptorLimitTest {
  private static final String PROBLEM = "out of file descriptors";

  @Test
  void controllerWithMoreSwitchesThanDescriptorsReportsItAndIsNotReady(@TempDir Path directory)
      throws Exception {
    Path topologyFile = directory.resolve("generated.json");
    CommandResult.runCommand(
            "topology", "generate", topologyFile, "--switches", 400, "--regions", 1)
        .assertSuccess();
    try (TestCluster cluster = new TestCluster(directory, Files.readString(topologyFile));
        HttpClient http = TestCluster.createHttpClient()) {
      cluster.injectFault(Fault.KILL, "c1");
      Process process =
          cluster.startController(
              "c1", List.of("bash", "-c", "ulimit -n 512 && exec \"$@\"", "bash"));

      waitUntil(
          cluster.connect("c1")::getStatus,
          status ->
              status.getServing()
                  && !status.getReady()
                  && status.getProblemsList().toString().contains(PROBLEM));

      URI readinessUrl = cluster.getUrl("c1").resolve("/readyz");
      waitUntil(
          () -> http.send(HttpRequest.newBuilder(readinessUrl).build(), BodyHandlers.discarding()),
          response -> response.statusCode() == 503);
      String log = Files.readString(cluster.getLogFile("c1"));
      assertTrue(process.isAlive() && log.contains(PROBLEM), log);
      assertFalse(log.contains("Too many open files"), log);
    }
  }
}
