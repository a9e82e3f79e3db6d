package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.api.GetInventoryRequest;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.config.ControllerConfig.Credentials;
import org.netquorum.security.CertificateAuthority;
import org.netquorum.security.PemFiles;
import org.netquorum.security.Role;
import org.netquorum.security.TokenFile;
import org.netquorum.server.api.ApiServer;
import org.netquorum.topologyfile.Shape;
import org.netquorum.topologyfile.TopologyGenerator;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WindowType;

/** Drives the web page in headless Chromium. */
@Timeout(120)
@Tag("cluster")
class WebPageTest extends BrowserFixture {
  private final StubServices services = new StubServices();

  @Test
  void pageShowsTheClusterAndKeepsUserTextAsText() throws Exception {
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("problems", "unknown switch <img src=x>");
      waitForText("quorums", "reservation: W 43, R 6, adaptive");
      waitForText("links", "95.0%");
      waitForText("path", "via-r0");
      assertEquals(48, countElements(".controller"));
      assertEquals(1, countElements(".controller.bad"));
      assertEquals(8, countElements("#quorum-charts .series"));
      assertEquals(8, countElements("#reservations td button"));

      clickButton("button[value=r3]");
      waitForText("path", "via-r3");
      showReservation("missing/../<img src=x>");
      waitForText("path", "NOT_FOUND: no reservation has the id missing/../<img src=x>");
      waitForText("events", "<img src=x>");
      waitForText("map-children", "<img src=x>");
      assertEquals(0, countElements("img"));

      services.hasQuorum = false;
      waitForText("links", "NO_QUORUM: 20 of 48");
      waitForText("readiness", "not ready");
    }
  }

  @Test
  void pageShowsTheFaultsOfTheSelectedReservationAndNoLateError() throws Exception {
    CompletableFuture<Void> lateReply = new CompletableFuture<>();
    services.replyGate =
        request ->
            request instanceof GetReservationRequest get && get.getId().equals("missing")
                ? lateReply
                : CompletableFuture.completedFuture(null);
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("path", "via-r0");
      showReservation("missing");
      showReservation("faulty");
      waitForText("path", "via-faulty");
      lateReply.complete(null);
      Thread.sleep(500);
      assertFalse(getText("#path").contains("NOT_FOUND"));
      assertTrue(getText("#path").contains("ACCESS_PORT_DOWN at b port 99"));
      assertEquals("INSTALLED, 1 fault", getText("#path strong.bad"));
    }
  }

  @Test
  void reservationIsGreenOnlyWhileTheViewIsFresh() throws Exception {
    services.viewAgeMillis = 900;
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("path", "via-r0");
      assertEquals(0, countElements("#reservations .good, #path .good"));
      assertEquals("INSTALLED, faults unknown", getText("#path strong"));

      services.viewAgeMillis = 120;
      while (countElements("#reservations .good") == 0 || countElements("#path .good") == 0) {
        Thread.sleep(50);
      }
      assertEquals("INSTALLED", getText("#path strong"));
    }
  }

  @Test
  void dataOfAPausedControllerIsMarkedAsOldAndLeavesAGapInTheChart() throws Exception {
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("readiness", "ready");
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      services.replyGate = _ -> resumed;
      Thread.sleep(4500);
      assertEquals("no status", getText("#readiness"));
      assertTrue(getText("#status .error").startsWith("No update since"));
      assertEquals("0.4", browser.findElement(By.id("problems")).getCssValue("opacity"));

      resumed.complete(null);
      waitForText("readiness", "ready");
      assertEquals(
          2L,
          browser.executeScript(
              "return document.querySelector('.age .series').getAttribute('d').match(/M/g).length"));
    }
  }

  @Test
  void headerIsGreenOnlyWithoutProblems() throws Exception {
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("readiness", "ready, 1 problem");
      assertEquals(1, countElements("#readiness.bad"));
      services.problems = List.of();
      while (countElements("#readiness.good") == 0) {
        Thread.sleep(50);
      }
      assertEquals("ready", getText("#readiness"));
    }
  }

  @Test
  void onlyATableThatOmitsRowsSaysSo() throws Exception {
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("reservations", "Showing the first 8 of 25,000.");
      waitForText("links", "95.0%");
      waitForText("quorums", "adaptive");
      assertEquals(1, countElements(".row-note"));
    }
  }

  @Test
  void downReservationShowsItsReasonAndNoDelay() throws Exception {
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("path", "via-r0");
      showReservation("down");
      waitForText("path", "DOWN");
      assertEquals("DOWN (NO_CAPACITY)", getText("#path strong.bad"));
      assertFalse(getText("#path").contains("delay 0"), getText("#path"));
    }
  }

  @Test
  void everySectionShowsTheAgeOfItsDataAfterTheControllerHasStopped() throws Exception {
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("path", "via-r0");
      waitForText("links", "95.0%");
      waitForText("quorums", "adaptive");
      waitForText("readiness", "ready");
      waitForText("breadcrumbs", "Network");
      waitForText("failures", "b:0");
      waitForText("events", "token created");
    }
    for (String id :
        List.of(
            "status", "quorums", "links", "reservations", "path", "map", "failures", "events")) {
      waitForText(id, "The controller that serves this page does not answer. No update since");
      assertTrue(getText("#" + id + " .data-age").matches(" \\(the data is \\d+ s old\\)"));
    }
    assertEquals("no status", getText("#readiness"));
    assertFalse(getText("main").contains("fetch"));
  }

  @Test
  void tabThatReturnsFromTheBackgroundShowsNoOldHealth() throws Exception {
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("readiness", "ready");
      browser.executeScript(
          """
          window.observations = [];
          document.addEventListener("visibilitychange", () => observations.push(
            document.hidden ? "hidden" : document.getElementById("readiness").textContent));\
          """);
      String pageHandle = browser.getWindowHandle();
      browser.switchTo().newWindow(WindowType.TAB);
      CompletableFuture<Void> resumed = new CompletableFuture<>();
      services.replyGate = _ -> resumed;
      Thread.sleep(4000);
      browser.switchTo().window(pageHandle);
      while (browser
          .executeScript("return observations.length < 2 && observations.length > 0")
          .equals(true)) {
        Thread.sleep(50);
      }
      assertEquals(List.of("hidden", "no status"), browser.executeScript("return observations"));
      resumed.complete(null);
      waitForText("readiness", "ready");
    }
  }

  @ParameterizedTest
  @EnumSource
  void mapOfThirtyThousandSwitchesLeadsToASwitchThroughSmallLevels(Shape shape) throws Exception {
    services.inventory = TopologyGenerator.generate(30_000, 8, shape, 1).topology();
    try (ApiServer server = services.startServer(null)) {
      browser.get("http://127.0.0.1:" + server.getPort());
      waitForText("breadcrumbs", "Network");
      assertEquals(8, listMapLabels("node").size());
      while (!listMapLabels("node.group.inside").isEmpty()) {
        clickMap("node.group.inside");
        assertTrue(listMapLabels("node.inside").size() <= 48);
      }
      assertFalse(listMapLabels("node.switch.inside").isEmpty());

      browser.findElement(By.id("switch-id")).sendKeys("miami-edge-700", Keys.ENTER);
      assertEquals(List.of("edge-700"), listMapLabels("node.marked"));
      assertTrue(getText("#breadcrumbs").startsWith("Networkmiami"));
      assertEquals(
          1, services.requests.stream().filter(GetInventoryRequest.class::isInstance).count());
    }
  }

  @Test
  void securedPageAsksForAToken(@TempDir Path directory) throws Exception {
    CertificateAuthority.create("authority", Files.createDirectory(directory.resolve("authority")))
        .issueCertificate("c1", List.of("127.0.0.1"), directory);
    Path certificate = directory.resolve(PemFiles.CERTIFICATE);
    Path tokens =
        Files.writeString(
            directory.resolve("tokens.json"), TokenFile.format(Map.of(Role.READER, "secret")));
    try (ApiServer server =
        services.startServer(
            new Credentials(
                certificate,
                certificate,
                directory.resolve(PemFiles.PRIVATE_KEY),
                tokens,
                certificate))) {
      browser.get("https://127.0.0.1:" + server.getPort());
      waitForText("token-form", "needs a token");
      assertEquals(List.of(), services.requests);
      enterToken("\u201csecret\u201d");
      waitForText("readiness", "no status");
      assertTrue(browser.findElement(By.id("token-form")).isDisplayed());

      // Without a majority, a controller cannot tell whether an unknown token is wrong.
      services.hasQuorum = false;
      enterToken("mistyped");
      waitForText("status", "NO_QUORUM");
      assertTrue(browser.findElement(By.id("token-form")).isDisplayed());

      services.hasQuorum = true;
      enterToken("secret");
      waitForText("regions", "c20 leader");
      assertFalse(browser.findElement(By.id("token-form")).isDisplayed());
    }
  }
}
