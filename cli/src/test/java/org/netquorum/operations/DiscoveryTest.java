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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.ViewRequest;

/** An operator finds and loads cables of a local cluster, through the CLI and HTTP. */
@Tag("cluster")
@Timeout(300)
class DiscoveryTest {
  @Test
  void discoveredCablesAreLoadedAndVerified(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("found.json");
    try (TestCluster cluster = new TestCluster(directory);
        HttpClient http = TestCluster.createHttpClient()) {
      cluster.runCommand("topology", "discover", file).assertSuccess();
      assertContains(
          "links added: 0, values changed: 0",
          cluster.runCommand("topology", "load", file).assertSuccess());

      cluster.runCommand("topology", "remove-switch", "e").assertSuccess();
      cluster.runCommand("local", "cable", "a", 3, "--connect-to", "c:3").assertSuccess();
      String body =
          http.send(
                  HttpRequest.newBuilder(cluster.getUrl("c2").resolve("/v1/discovered-links"))
                      .build(),
                  HttpResponse.BodyHandlers.ofString())
              .body();
      assertContains("\"source_port\":3", body.replace(" ", ""));
      waitUntil(cluster.client::discoverLinks, found -> found.getLinksCount() == 2);
      assertContains(
          "links written: 2", cluster.runCommand("topology", "discover", file).assertSuccess());
      assertFalse(Files.readString(file).contains("delay_us"));
      assertEquals(4, cluster.client.getInventory().getLinksCount());

      assertContains(
          "switches added: 1, links added: 2",
          cluster.runCommand("topology", "load", file).assertSuccess());
      waitUntil(() -> countLinks(cluster, LinkStatus.Verification.VERIFIED), count -> count == 6);

      cluster
          .runCommand("local", "cable", "a", 1, "--swap-with", "a:2", "--carrier-loss")
          .assertSuccess();
      waitUntil(() -> countLinks(cluster, LinkStatus.Verification.MISCABLED), count -> count == 2);
      waitUntil(
          () -> cluster.runCommand("status").output(),
          text -> text.contains("a is miscabled: port 1 leads to d:2 instead of b:1"));
      assertContains(
          "not written: a:1 to d:2",
          cluster.runCommand("topology", "discover", file).assertSuccess());
      cluster.runCommand("topology", "load", file).assertSuccess();
      cluster
          .runCommand("topology", "discover", directory.resolve("found.gml"))
          .assertFailure("must be .json");
    }
  }

  private static long countLinks(TestCluster cluster, LinkStatus.Verification verification) {
    List<LinkStatus> links =
        cluster
            .client
            .getTopology(ViewRequest.newBuilder().setPartial(true).build())
            .getLinksList();
    return links.stream().filter(link -> link.getVerification() == verification).count();
  }

  private static void assertContains(String expected, String actual) {
    assertTrue(actual.contains(expected), actual);
  }
}
