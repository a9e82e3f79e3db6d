package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeout;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;
import static org.netquorum.operations.TestCluster.CONTROLLERS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationEvents;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Token;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.client.Watch;
import org.netquorum.local.TestMembers;

/** The tests share one cluster, and each leaves it with c1 to c3 and one operator token. */
@Tag("cluster")
@Timeout(600)
class TokenTest {
  private static final List<String> SECRETS = new ArrayList<>();
  private static SecuredCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecuredCluster(directory, TestMembers.createMembers(3, "east"));
    cluster.startControllers(CONTROLLERS);
  }

  @BeforeEach
  void waitUntilReady() throws Exception {
    cluster.waitUntilReady(CONTROLLERS, cluster.operatorToken);
  }

  @AfterAll
  static void stopClusterAndSearchFilesForSecrets() throws IOException {
    cluster.close();
    try (Stream<Path> paths = Files.walk(cluster.directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (!file.startsWith(cluster.directory.resolve("client"))) {
          String content = Files.readString(file, StandardCharsets.ISO_8859_1);
          assertFalse(SECRETS.stream().anyMatch(content::contains), file + " contains a secret");
        }
      }
    }
  }

  @Test
  void pipelinedChangesOfOneTokenAllSucceed() throws Exception {
    PipelinedRequests.assertAllSucceed(
        cluster.openSocket("c2"),
        "Authorization: Bearer " + cluster.operatorToken + "\r\n",
        10,
        "PUT /v1/tokens/pipelined {\"role\": \"application\"}",
        "DELETE /v1/tokens/pipelined");
  }

  @Test
  void changeTakesEffectOnEveryControllerAndEndsOpenStreams() throws Exception {
    JsonNode created = sendRequest("PUT", "tokens/caf%C3%A9", "{\"role\": \"application\"}");
    String secret = created.get("secret").asText();
    SECRETS.add(secret);
    assertEffect(created, secret, "");
    assertTrue(
        cluster
            .connect("c3", cluster.operatorToken)
            .listTokens()
            .getTokensList()
            .contains(
                Token.newBuilder()
                    .setName("café")
                    .setRole("application")
                    .setTenant("default")
                    .build()));

    NetquorumClient client = cluster.connect("c2", secret);
    assertReason(Reason.PERMISSION_DENIED, client::listTokens);
    GetReservationRequest request = GetReservationRequest.newBuilder().setId("absent").build();
    // The later calls share one multiplexed stream.
    for (int callCount = 0; callCount < 40; callCount++) {
      assertReason(Reason.NOT_FOUND, () -> client.getReservation(request));
    }
    CompletableFuture<ReservationEvents> firstEvents = new CompletableFuture<>();
    try (Watch watch = client.watchReservations(0, firstEvents::complete)) {
      firstEvents.get();
      assertEffect(sendRequest("DELETE", "tokens/caf%C3%A9", ""), secret, "UNAUTHENTICATED");
      assertReason(Reason.UNAUTHENTICATED, () -> client.getReservation(request));
      assertReason(Reason.UNAUTHENTICATED, () -> NetquorumClient.await(watch.getTermination()));
    }
    createToken("café", "reader");
    assertEquals("UNAUTHENTICATED", getReason("c1", secret, "status"));
  }

  /** SECURITY-618. */
  @Test
  void revocationEndsAnOpenLongPoll() throws Exception {
    String secret = createToken("poller", "reader");
    String sessionToken =
        waitUntil(
                () -> cluster.sendRequest("c1", secret, "GET", "topology", ""),
                reply -> reply.has("session_token"))
            .get("session_token")
            .asText();
    var poll =
        new FutureTask<>(() ->
            getReason(
                "c1", secret, "topology?wait_for_change_ms=20000&session_token=" + sessionToken));
    Thread.startVirtualThread(poll);
    assertThrows(TimeoutException.class, () -> poll.get(1, TimeUnit.SECONDS));
    sendRequest("DELETE", "tokens/poller", "");
    assertEquals("UNAUTHENTICATED", poll.get());
  }

  @Test
  void priorityAboveTheDefaultNeedsAnOperatorOrAGrant() throws Exception {
    runCommand("token", "create", "x", "--role=reader", "--highest-priority=1")
        .assertFailure("requires the role application");
    runCommand("token", "create", "x", "--role=application", "--highest-priority=5")
        .assertFailure("highest_priority");
    String goldSecret =
        runCommand("token", "create", "gold", "--role=application", "--highest-priority=2")
            .assertSuccess()
            .strip();
    SECRETS.add(goldSecret);
    assertHighestPriority(4, createToken("plain", "application"));
    assertHighestPriority(2, goldSecret);
    assertHighestPriority(0, cluster.operatorToken);
    runCommand("token", "revoke", "gold").assertSuccess();
    runCommand("token", "revoke", "plain").assertSuccess();
  }

  private static void assertHighestPriority(int priority, String secret) throws Exception {
    NetquorumClient client = cluster.connect("c2", secret);
    var resize = ResizeRequest.newBuilder().setId("absent");
    assertReason(Reason.NOT_FOUND, () -> client.resize(resize.setPriority(priority).build()));
    if (priority > 0) {
      var reserve =
          ReserveRequest.newBuilder()
              .setId("absent")
              .setSource("a")
              .setDestination("b")
              .setBandwidthMbps(1)
              .setMaxDelayUs(1);
      assertReason(
          Reason.PERMISSION_DENIED, () -> client.resize(resize.setPriority(priority - 1).build()));
      assertReason(
          Reason.PERMISSION_DENIED,
          () -> client.reserve(reserve.setPriority(priority - 1).build()));
    }
  }

  @Test
  void invalidChangesAreRefused() throws Exception {
    String before = runCommand("token", "list").assertSuccess();
    runCommand("token", "revoke", "operator").assertFailure("is the last operator token");
    runCommand("token", "revoke", "absent").assertFailure("NOT_FOUND");
    runCommand("token", "create", "operator", "--role=reader").assertFailure("ALREADY_EXISTS");
    runCommand("token", "create", "x", "--role=root").assertFailure("role \"root\" must be");
    runCommand("token", "create", "a\nb", "--role=reader").assertFailure("control character");
    assertEquals("role is required", sendRequest("PUT", "tokens/x", "").get("message").asText());
    assertEquals(before, runCommand("token", "list").assertSuccess());
  }

  @Test
  void revokedTokensDoNotReturnWithOldOrEmptyDisks() throws Exception {
    List<String> secrets =
        List.of(
            Files.readString(cluster.directory.resolve("client/application.token")).strip(),
            createToken("contractor", "operator"));
    Path dataDirectory = cluster.directory.resolve("c3/data");
    cluster.killProcesses(List.of("c3"));
    Path oldDisk = Files.move(dataDirectory, cluster.directory.resolve("old-disk"));
    for (String name : List.of("application", "contractor")) {
      String output = runCommand("token", "revoke", name).assertSuccess();
      assertTrue(output.matches("(?s).*No confirmation from .*c3.*"), output);
    }

    cluster.startControllers(List.of("c3"));
    assertNeverAccepted("c3", secrets, "UNAUTHENTICATED");

    cluster.initializeControllers(TestMembers.createMembers(1, "east"), "--add");
    cluster.startControllers(List.of("c4"));
    assertNeverAccepted("c4", secrets, "NO_QUORUM");
    runCommand("add-controller", cluster.getConfigFile("c4")).assertSuccess();
    assertNeverAccepted("c4", secrets, "UNAUTHENTICATED");
    runCommand("remove-controller", "c4").assertSuccess();

    String newSecret = createToken("second-operator", "operator");
    cluster.killProcesses(List.of("c1", "c2", "c3", "c4"));
    Files.move(dataDirectory, cluster.directory.resolve("replaced-disk"));
    Files.move(oldDisk, dataDirectory);
    cluster.startControllers(List.of("c3"));
    assertNeverAccepted("c3", secrets, "NO_QUORUM");
    waitUntil(
        () -> cluster.sendRequest("c3", newSecret, "GET", "status", "").get("message").asText(),
        message -> message.endsWith("no answer from c1, c2"));
    // Retries would last for the command's timeout, 60 s.
    assertTimeout(Duration.ofSeconds(45), () -> cluster.runCommand("c3", newSecret, "status"))
        .assertFailure("no answer from c1, c2");
    cluster.killProcesses(List.of("c3"));

    // Two rebooted controllers of three elect no leader by themselves.
    cluster.startControllers(List.of("c1", "c2"));
    assertNeverAccepted("c1", secrets, "UNAUTHENTICATED");
    assertEquals("", cluster.connect("c2", newSecret).getStatus().getLeader());
    cluster.runCommand("c1", secrets.getLast(), "accept-disks").assertFailure("UNAUTHENTICATED");
    cluster.runCommand("c1", newSecret, "accept-disks").assertSuccess();
    cluster.startControllers(List.of("c3"));
    assertNeverAccepted("c3", secrets, "UNAUTHENTICATED");
    runCommand("token", "revoke", "second-operator").assertSuccess();
  }

  @Test
  void pausedControllerAdmitsTheRemovalOfAPinThatStallsOwnership() throws Exception {
    // An election leaves the outcome of the pin unknown; any other failure fails the test.
    waitUntil(
            () -> runCommand("quorum", "ownership", "--write-quorum=3", "--read-quorum=1"),
            result -> !result.output().contains("OUTCOME_UNKNOWN: the leader changed"))
        .assertSuccess();
    cluster.killProcesses(List.of("c3"));
    // The log commits this change, and no read of the tokens completes until it is visible.
    JsonNode reply = sendRequest("PUT", "tokens/stalled", "{\"role\": \"reader\"}");
    assertEquals("OUTCOME_UNKNOWN", reply.path("reason").asText());
    cluster.pauseProcess("c1", Duration.ofSeconds(2));
    try {
      waitUntil(
          () -> sendRequest("PUT", "quorums/ownership", "{\"adaptive\": true}"),
          quorum -> quorum.path("adaptive").asBoolean());
      cluster.connect("c1", cluster.operatorToken).listTokens();
    } finally {
      cluster.startControllers(List.of("c3"));
    }
  }

  @Test
  void lostOperatorTokenIsReplacedOnTheHostOfAController() throws Exception {
    String secret =
        CommandResult.runCommand(
                "token", "recover", "rescue", "--config", cluster.getConfigFile("c2"))
            .assertSuccess()
            .strip();
    SECRETS.add(secret);
    cluster.runCommand("c2", secret, "token", "revoke", "rescue").assertSuccess();
  }

  /** A controller that has confirmed a change shows it at once, and any other later. */
  private static void assertEffect(JsonNode reply, String secret, String expectedReason)
      throws Exception {
    for (String id : CONTROLLERS) {
      if (reply.get("unconfirmed_controllers").toString().contains(id)) {
        waitUntil(() -> getReason(id, secret, "status"), expectedReason::equals);
      }
      assertEquals(expectedReason, getReason(id, secret, "status"), id);
    }
  }

  /** Sends requests from the start of the controller until all get {@code finalReason}. */
  private static void assertNeverAccepted(String id, List<String> secrets, String finalReason)
      throws Exception {
    waitUntil(
        () -> {
          List<String> reasons = new ArrayList<>();
          for (String secret : secrets) {
            reasons.add(getReason(id, secret, "status"));
            reasons.add(getReason(id, secret, "quorums"));
          }
          assertFalse(reasons.contains(""), id + " accepted a revoked token");
          return reasons;
        },
        reasons -> reasons.stream().allMatch(finalReason::equals));
  }

  /** Returns the empty string if the request succeeds. */
  private static String getReason(String id, String secret, String path) throws Exception {
    try {
      return cluster.sendRequest(id, secret, "GET", path, "").path("reason").asText();
    } catch (IOException notListening) {
      return notListening.toString();
    }
  }

  private static void assertReason(Reason expected, Executable call) {
    NetquorumException error = assertThrows(NetquorumException.class, call);
    assertEquals(expected, error.getReason(), error.getMessage());
  }

  private static String createToken(String name, String role) throws IOException {
    SECRETS.add(runCommand("token", "create", name, "--role", role).assertSuccess().strip());
    return SECRETS.getLast();
  }

  private static CommandResult runCommand(Object... arguments) throws IOException {
    return cluster.runCommand("c1", cluster.operatorToken, arguments);
  }

  private static JsonNode sendRequest(String method, String path, String body) throws Exception {
    return waitUntil(
        () -> cluster.sendRequest("c1", cluster.operatorToken, method, path, body),
        reply -> !reply.path("reason").asText().equals("NO_QUORUM"));
  }
}
