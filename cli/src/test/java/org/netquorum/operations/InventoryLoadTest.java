package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumException;
import org.netquorum.topologyfile.ImportDefaults;
import org.netquorum.topologyfile.TopologyFiles;

/** Changes parts of a real cluster's inventory, through HTTP and the CLI. */
@Tag("cluster")
class InventoryLoadTest {
  @Test
  void defaultsReplaceNoValueThatWasStoredAfterTheRead(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      String link =
          "{'links': [{'source': 'a', 'source_port': 9, 'target': 'b', 'target_port': 9%s}]}";
      assertLoadKeepsConcurrentValues(cluster, link, ", 'capacity_mbps': 100, 'delay_us': 1");
      assertLoadKeepsConcurrentValues(
          cluster, "{'nodes': [{'id': 'f', 'dpid': 6%s}], 'links': []}", ", 'region': 'west'");
    }
  }

  /** {@code template} is a topology, into which the concurrent write inserts {@code values}. */
  private static void assertLoadKeepsConcurrentValues(
      TestCluster cluster, String template, String values) throws Exception {
    Path file =
        Files.writeString(
            cluster.directory.resolve("addition.json"), template.formatted("").replace('\'', '"'));
    Topology stored = cluster.client.getInventory();
    Topology request =
        TopologyFiles.read(file, ImportDefaults.STANDARD, stored).createLoadRequest(stored);
    assertContains("added_link_count", putInventory(cluster, "", template.formatted(values)));
    Topology expected = cluster.client.getInventory();

    assertEquals(
        Reason.ALREADY_EXISTS,
        assertThrows(NetquorumException.class, () -> cluster.client.loadTopology(request))
            .getReason());
    cluster.runCommand("topology", "load", file).assertSuccess();
    assertEquals(expected, cluster.client.getInventory());
  }

  @Test
  void omittedValuesAreKeptAndChangesAreShown(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.client.reserve(TestCluster.createRequest("r").setBandwidthMbps(100).build());
      Topology.Builder expected = cluster.client.getInventory().toBuilder();
      String ends = "'source': 'b', 'source_port': 1, 'target': 'a', 'target_port': 1";

      assertContains(
          "\"old_value\":\"1000000\",\"new_value\":\"500\"",
          putInventory(
              cluster,
              "",
              "{'nodes': [{'id': 'a'}], 'links': [{" + ends + ", 'capacity_mbps': 500}]}"));
      expected.getLinksBuilder(0).setCapacityMbps(500);
      assertContains(
          "\"changed_value_count\":1",
          putInventory(cluster, "?dry_run=true", "{'links': [{" + ends + ", 'delay_us': 0}]}"));
      assertContains(
          "less than the 100 Mbit/s booked",
          putInventory(
              cluster, "?dry_run=true", "{'links': [{" + ends + ", 'capacity_mbps': 99}]}"));
      assertContains(
          "delay_us is required for the new link",
          putInventory(
              cluster, "", "{'links': [{" + ends.replace('1', '9') + ", 'capacity_mbps': 9}]}"));
      assertContains(
          "dpid is required",
          putInventory(cluster, "", "{'nodes': [{'id': 'f', 'region': 'east'}]}"));
      assertContains(
          "another spelling",
          putInventory(cluster, "", "{'nodes': [{'id': 'a', 'region': 'East'}]}"));
      assertContains(
          "another spelling",
          putInventory(
              cluster,
              "",
              expected.getNodesList().stream()
                  .map(node -> "{'id': '" + node.getId() + "', 'region': 'East'}")
                  .collect(Collectors.joining(",", "{'nodes': [", "]}"))));
      assertContains(
          "without leading zeros",
          putInventory(
              cluster,
              "",
              "{'nodes': [{'id': 'f', 'dpid': '0000000000000010', 'region': 'east'}]}"));

      Path file =
          Files.writeString(
              directory.resolve("partial.json"),
              """
              {"nodes": [{"id": "f"}, {"id": "c"}],
               "links": [{"source": "c", "target": "b", "delay_us": 0}, {"source": "e", "target": "f"}]}
              """);
      String preview =
          cluster
              .runCommand("topology", "load", file, "--default-regions", "west", "--dry-run")
              .assertSuccess();
      assertContains(
          "b:2      delay_us  10   0\nswitches added: 1, links added: 1, values changed: 1",
          preview);
      assertEquals(expected.build(), cluster.client.getInventory());

      cluster.runCommand("topology", "load", file, "--default-regions", "west").assertSuccess();
      expected.getLinksBuilder(1).setDelayUs(0);
      expected
          .addNodes(Node.newBuilder().setId("f").setDpid(6).setRegion("west"))
          .addLinks(
              Link.newBuilder()
                  .setSource("e")
                  .setSourcePort(2)
                  .setTarget("f")
                  .setTargetPort(1)
                  .setCapacityMbps(10_000)
                  .setDelayUs(1_000));
      assertEquals(expected.build(), cluster.client.getInventory());
      assertContains(
          "switches added: 0, links added: 0, values changed: 0",
          cluster.runCommand("topology", "load", file).assertSuccess());
    }
  }

  private static void assertContains(String expected, String text) {
    assertTrue(text.contains(expected), text);
  }

  private static String putInventory(TestCluster cluster, String query, String body)
      throws Exception {
    try (HttpClient http = TestCluster.createHttpClient()) {
      return http.send(
              HttpRequest.newBuilder(cluster.getUrl("c2").resolve("/v1/inventory" + query))
                  .PUT(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                  .build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }
}
