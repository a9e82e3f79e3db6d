package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.TestCluster.createRequest;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.Match;
import org.netquorum.api.Node;
import org.netquorum.api.Protection;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.ReservationState;
import org.netquorum.api.Tenant;
import org.netquorum.api.Topology;
import org.netquorum.cli.BrowserFixture;
import org.netquorum.client.NetquorumClient;
import org.netquorum.local.TestMembers;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** An operator follows a failure in the web page of a running cluster. */
@Tag("cluster")
@Timeout(300)
class ConsoleTest extends BrowserFixture {
  private static final String MARKUP_ID = "../<img src=x>";

  @Test
  void failedLinkLeadsToItsReservationsAndTheirHistory(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.client.reserve(createRequest("protected").setProtection(Protection.STANDBY).build());
      cluster.client.reserve(createRequest(MARKUP_ID).build());
      cluster.client.reserve(createRequest("urgent").setMaxDelayUs(20).build());
      browser.get(cluster.getUrl("c1").toString());
      waitForMapLabels("edge.current", "a>b", "b>c");
      waitForMapLabels("edge.standby", "a>d", "d>c");

      cluster.runCommand("local", "network", "down", "b", "2").assertSuccess();
      waitForMapLabels("edge.failed", "b>c");
      waitForMapLabels("edge.current", "a>d", "d>c");
      waitForText("events", "2 moved, 1 down");
      // A new problem in the status can move the map away from under the mouse.
      while (!getText("#impact-subject").equals("b:2 \u2013 c:1")) {
        clickMap("edge.failed");
      }
      waitForText("impact", "urgent down (no path) DOWN (NO_PATH)");
      waitForText("impact", "protected promoted INSTALLED");
      waitForText("impact", MARKUP_ID + " moved INSTALLED");
      String downLinks = cluster.runCommand("links", "--down").assertSuccess();
      assertEquals(3, downLinks.lines().count(), downLinks);

      clickButton("#impact button[value^='..']");
      cluster.client.release(ReleaseRequest.newBuilder().setId(MARKUP_ID).build());
      waitForText("path", "RELEASED");
      assertTrue(
          getText("#history").matches(".*released.*moved.*link down: b:2.*reserved.*"),
          getText("#history"));
      assertEquals(List.of("a>d", "d>c"), listMapLabels("edge.previous"));
      waitForText("impact", MARKUP_ID + " moved released");
      assertEquals(0, countElements("img"));

      clickButton("#impact-down");
      while (getText("#impact").contains("promoted")) {
        Thread.sleep(50);
      }
      assertTrue(getText("#impact").contains("urgent"));

      cluster.client.removeSwitch(RemoveSwitchRequest.newBuilder().setId("e").build());
      waitForMapLabels("node", "a", "b", "c", "d");
      String log = browser.manage().logs().get("browser").getAll().toString();
      assertFalse(log.contains("Uncaught") || log.contains("Content Security"), log);
    }
  }

  @Test
  void tenantSeesNoHealthThatItsStatusOmits(@TempDir Path directory) throws Exception {
    try (SecuredCluster cluster =
        new SecuredCluster(directory, TestMembers.createMembers(1, "east"))) {
      cluster.startControllers(List.of("c1"));
      cluster.waitUntilReady(List.of("c1"), cluster.operatorToken);
      NetquorumClient operator = cluster.connect("c1", cluster.operatorToken);
      operator.loadTopology(
          Topology.newBuilder()
              .addNodes(Node.newBuilder().setId("a").setDpid(1).setRegion("east"))
              .build());
      operator.putTenant(Tenant.newBuilder().setName("red").build());
      operator.reserve(
          createRequest("red:service")
              .setDestination("a")
              .setBidirectional(true)
              .setMatch(Match.newBuilder().setInPort(10).setEgressPort(11))
              .setWaitFor(ReservationState.COMMITTED)
              .build());
      String secret =
          cluster
              .runCommand(
                  "c1",
                  cluster.operatorToken,
                  "token",
                  "create",
                  "red",
                  "--role=reader",
                  "--tenant=red")
              .assertSuccess()
              .strip();

      browser.get(cluster.getUrl("c1").toString());
      waitForText("token-form", "needs a token");
      browser.findElement(By.id("token")).sendKeys(secret, Keys.ENTER);
      waitForText("reservations", "service");
      waitForText("identity", "seen from c1");
      assertEquals("ready, problems unknown", getText("#readiness"));
      assertFalse(getText("#identity").contains("term"));
      assertEquals(0, countElements(".good, .controller, #totals *"));
      String script =
          "import('./api.js').then(api => api.fetchWithFaults('v1/reservations', new AbortController().signal)).then(([, areFaultsKnown]) => arguments[0](areFaultsKnown))";
      assertEquals(false, browser.executeAsyncScript(script));
    }
  }
}
