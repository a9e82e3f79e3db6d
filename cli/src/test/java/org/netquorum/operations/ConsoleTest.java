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
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.RevokeTokenRequest;
import org.netquorum.api.Tenant;
import org.netquorum.api.Topology;
import org.netquorum.cli.BrowserFixture;
import org.netquorum.client.NetquorumClient;
import org.netquorum.local.TestMembers;
import org.openqa.selenium.By;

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
      waitForText("impact", "protected promoted INSTALLED, UNPROTECTED");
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
      waitForText("impact-table", "urgent");
      assertFalse(getText("#impact").contains("promoted"));

      cluster.client.removeSwitch(RemoveSwitchRequest.newBuilder().setId("e").build());
      waitForMapLabels("node", "a", "b", "c", "d");
      assertNoScriptErrors();
    }
  }

  @Test
  void pageShowsOnlyWhatItsCurrentTokenMayRead(@TempDir Path directory) throws Exception {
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
      operator.putTenant(Tenant.newBuilder().setName("blue").build());
      String redSecret = createReaderToken(cluster, "red");

      browser.get(cluster.getUrl("c1").toString());
      waitForText("token-form", "needs a token");
      enterToken(cluster.operatorToken);
      waitForText("path", "Mbit/s from a to a");
      waitForText("events", "tenant added");
      waitForMapLabels("node", "a");

      enterToken(redSecret);
      waitForText("reservations", "service");
      waitForText("events", "reserved service");
      waitForText("path", "Mbit/s from a to a");
      waitForText("identity", "seen from c1");
      assertEquals("ready, problems unknown", getText("#readiness"));
      assertFalse(getText("#identity").contains("term"));
      assertEquals(0, countElements(".good, .controller, #totals *"));
      assertEquals(List.of(), listMapLabels("node"));
      assertFalse(
          getText("body").matches("(?s).*(tenant added|faults unknown|PERMISSION_DENIED).*"));
      clickButton("#path .hops button");
      waitForText("remaining-table", "service");

      waitForReload(() ->
          operator.revokeToken(RevokeTokenRequest.newBuilder().setName("red-reader").build()));
      waitForText("status", "UNAUTHENTICATED");
      assertFalse(getText("body").contains("service"));
      assertEquals("", browser.findElement(By.id("reservation-id")).getDomProperty("value"));

      enterToken(createReaderToken(cluster, "blue"));
      waitForText(
          "reservations", "None.\nThis token lists only the reservations of the tenant blue.");
      assertFalse(getText("body").contains("service"));

      enterToken(createReaderToken(cluster, "default"));
      waitForText("totals", "Reservations of all tenants\n1");
      waitForText("reservations", "only the reservations of the tenant default.");

      waitForReload(() -> clickButton("#token-removal"));
      waitForText("status", "UNAUTHENTICATED");
      assertEquals(0, countElements("#totals *"));
      assertEquals(0L, browser.executeScript("return sessionStorage.length"));
      assertNoScriptErrors();
    }
  }

  private static String createReaderToken(SecuredCluster cluster, String tenant) throws Exception {
    return cluster
        .runCommand(
            "c1",
            cluster.operatorToken,
            "token",
            "create",
            tenant + "-reader",
            "--role=reader",
            "--tenant=" + tenant)
        .assertSuccess()
        .strip();
  }

  @Test
  void failureListsItsOwnReservationsAndTheVictimsOfTheirRestorations(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.client.reserve(createRequest("earlier").build());
      browser.get(cluster.getUrl("c1").toString());
      cluster.runCommand("local", "network", "down", "b", "2").assertSuccess();
      waitForText("events", "1 moved, 0 down");
      cluster.client.release(ReleaseRequest.newBuilder().setId("earlier").build());
      cluster.runCommand("local", "network", "up", "b", "2").assertSuccess();
      // Hits within 10 s belong to one failure.
      Thread.sleep(10_500);
      cluster.waitUntilHealthy(TestCluster.CONTROLLERS);
      cluster.client.reserve(
          createRequest("urgent")
              .setPriority(0)
              .setBandwidthMbps(600_000)
              .setMaxDelayUs(20)
              .build());
      // The first bound selects the repaired link even if it is damped.
      cluster.client.resize(ResizeRequest.newBuilder().setId("urgent").setMaxDelayUs(1000).build());
      cluster.client.reserve(
          createRequest("victim").setPriority(7).setBandwidthMbps(600_000).build());
      cluster.runCommand("local", "network", "down", "b", "2").assertSuccess();
      while (countElements("#events .kind.bad") < 2) {
        Thread.sleep(50);
      }

      clickButton("#events tr:nth-child(2) button");
      waitForText("impact-table", "urgent");
      waitForText("preemption-table", "victim down (preempted)");
      assertFalse(getText("#impact").contains("earlier"));
      clickButton("#events tr:nth-child(3) button");
      waitForText("impact-table", "earlier moved released");
      assertFalse(getText("#impact-table").contains("urgent"));

      cluster.client.reserve(createRequest("leaf").setDestination("e").build());
      cluster.client.removeLink(
          RemoveLinkRequest.newBuilder().setSwitch("e").setPort(1).setForce(true).build());
      waitForText("events", "link removed");
      clickButton("#events button[value*=removalTime]");
      waitForText("impact-table", "leaf down");
      assertNoScriptErrors();
    }
  }
}
