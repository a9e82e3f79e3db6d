package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.Reason;
import org.netquorum.api.TopologyView;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;

/** Long polls of one link on a real cluster, through each interface. */
@Tag("cluster")
@Timeout(300)
class TopologyLongPollTest {
  private static final ViewRequest SCOPE =
      ViewRequest.newBuilder().setSwitch("a").setPort(1).build();
  private static final int MAX_WAIT_MILLIS = 50_000;
  private static final int MAX_VERIFIED_MTU_BYTES = 1526;

  private static TestCluster cluster;
  private static EmulatorClient emulators;
  private String token;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    emulators = EmulatorClient.connect(ClusterFile.read(directory));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (TestCluster _ = cluster) {
      emulators.close();
    }
  }

  @BeforeEach
  void readWorkingLink() throws Exception {
    emulators.setLinkUp("a", 1, true).get();
    token =
        waitUntil(() -> cluster.connect("c1").getTopology(SCOPE), TopologyLongPollTest::isStable)
            .getSessionToken();
  }

  @Test
  void pollsAtAnotherControllerIgnoreOtherLinksAndReturnTheChange() throws Exception {
    NetquorumClient client = cluster.connect("c2");
    List<CompletableFuture<TopologyView>> polls =
        Stream.generate(() -> client.getTopologyAsync(createPoll(MAX_WAIT_MILLIS)))
            .limit(20)
            .toList();
    emulators.setLinkUp("c", 2, false).get();
    // This also outlasts the client's timeout for an attempt without a wait.
    cluster.connect("c3").withTimeout(Duration.ofSeconds(5)).getTopology(createPoll(7_000));
    assertFalse(polls.stream().anyMatch(CompletableFuture::isDone));
    emulators.setLinkUp("a", 1, false).get();
    for (CompletableFuture<TopologyView> poll : polls) {
      assertEquals(LinkStatus.State.DOWN, getState(poll.get()));
    }
  }

  @Test
  void slowClientGetsTheCurrentStateWithoutAWait() throws Exception {
    emulators.setLinkUp("a", 1, false).get();
    waitUntil(
        () -> getState(cluster.connect("c2").getTopology(SCOPE)), LinkStatus.State.DOWN::equals);
    long startNanos = System.nanoTime();
    TopologyView view = cluster.connect("c2").getTopology(createPoll(MAX_WAIT_MILLIS));
    assertEquals(LinkStatus.State.DOWN, getState(view));
    assertTrue(Duration.ofNanos(System.nanoTime() - startNanos).toMillis() < MAX_WAIT_MILLIS);
  }

  @Test
  void httpPollReturnsTheSameLinksWithAFreshAgeAfterItsWait() throws Exception {
    String path = "/v1/topology?switch=a&port=1&wait_for_change_ms=1000&session_token=" + token;
    long startNanos = System.nanoTime();
    try (HttpClient http = TestCluster.createHttpClient()) {
      HttpResponse<String> response =
          http.send(
              HttpRequest.newBuilder(cluster.getUrl("c3").resolve(path)).build(),
              HttpResponse.BodyHandlers.ofString());
      assertEquals(200, response.statusCode(), response.body());
      assertTrue(response.body().contains("\"UP\""), response.body());
    }
    assertTrue(Duration.ofNanos(System.nanoTime() - startNanos).toMillis() >= 1000);
  }

  @Test
  void commandReturnsTheChange() throws Exception {
    CompletableFuture<CommandResult> command =
        CompletableFuture.supplyAsync(() ->
            cluster.runCommand(
                "topology",
                "--switch=a",
                "--port=1",
                "--session-token=" + token,
                "--wait-for-change-ms=" + MAX_WAIT_MILLIS));
    cluster.connect("c1").getTopology(createPoll(1000));
    emulators.setLinkUp("a", 1, false).get();
    assertTrue(command.get().assertSuccess().contains("DOWN"));
  }

  @Test
  void waitAboveTheLimitOrOnALoadReadIsRefused() {
    for (Runnable read :
        List.<Runnable>of(
            () -> cluster.client.getTopology(createPoll(MAX_WAIT_MILLIS + 1)),
            () -> cluster.client.getLoad(createPoll(1)))) {
      NetquorumException refusal = assertThrows(NetquorumException.class, read::run);
      assertEquals(Reason.INVALID_ARGUMENT, refusal.getReason());
      assertTrue(refusal.getMessage().contains("wait_for_change_ms"), refusal.getMessage());
    }
  }

  @Test
  void cancelledPollsFreeTheirSlots() throws Exception {
    NetquorumClient client = cluster.connect("c1").withSingleAttempt();
    List<CompletableFuture<TopologyView>> polls = new ArrayList<>();
    while (polls.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
      for (int count = 0; count < 100; count++) {
        polls.add(client.getTopologyAsync(createPoll(MAX_WAIT_MILLIS)));
      }
      client.getTopology(SCOPE);
    }
    assertEquals(
        Reason.OVERLOADED,
        assertThrows(NetquorumException.class, () -> client.getTopology(createPoll(1)))
            .getReason());
    long startNanos = System.nanoTime();
    polls.forEach(poll -> poll.cancel(false));
    waitUntil(() -> client.getTopology(createPoll(1)), view -> view.getLinksCount() == 1);
    assertTrue(Duration.ofNanos(System.nanoTime() - startNanos).toMillis() < MAX_WAIT_MILLIS / 2);
  }

  private ViewRequest createPoll(int waitMillis) {
    return SCOPE.toBuilder().setSessionToken(token).setWaitForChangeMs(waitMillis).build();
  }

  /** A link is UP before its probes return, and a change of any of these fields ends a poll. */
  private static boolean isStable(TopologyView view) {
    LinkStatus link = view.getLinks(0);
    return link.getState() == LinkStatus.State.UP
        && !link.getDamped()
        && link.getVerification() == LinkStatus.Verification.VERIFIED
        && link.getVerifiedMtu() == MAX_VERIFIED_MTU_BYTES;
  }

  private static LinkStatus.State getState(TopologyView view) {
    return view.getLinks(0).getState();
  }
}
