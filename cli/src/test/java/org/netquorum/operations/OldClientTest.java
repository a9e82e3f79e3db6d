package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.Match;

/** The expected failure of the known issue WRONG-711, with the real CLI of 0.3.0. */
@Tag("cluster")
@Timeout(300)
class OldClientTest {
  @Test
  void matchConflictIsReportedAsAnUnknownOutcome(@TempDir Path directory) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Prerequisites.requireRelease("0.3.0").toString());
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.client.reserve(
          TestCluster.createRequest("wide").setMatch(Match.newBuilder().setInPort(10)).build());
      command.addAll(
          List.of(
              "reserve",
              "narrow",
              "--source=a",
              "--destination=c",
              "--bandwidth-mbps=1",
              "--max-delay-us=1000",
              "--in-port=10",
              "--vlan=5",
              "--url=" + cluster.getUrl("c1")));
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

      assertTrue(output.contains("OUTCOME_UNKNOWN"), "unexpected pass of WRONG-711: " + output);
      assertEquals(Set.of("wide"), TestCluster.listReservations(cluster.client).keySet());
    }
  }
}
