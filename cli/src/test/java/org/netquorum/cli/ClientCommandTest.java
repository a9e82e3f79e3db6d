package org.netquorum.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.cli.CommandResult.runInProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Drain;
import org.netquorum.api.DrainRequest;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.api.Match;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.SetQuorumRequest;
import org.netquorum.client.NetquorumException;
import org.netquorum.server.api.ApiServer;

@Timeout(60)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClientCommandTest {
  private final StubServices services = new StubServices();
  private ApiServer server;

  @BeforeAll
  void startServer() throws IOException {
    server = services.startServer(null);
    services.apiUrl = "http://127.0.0.1:" + server.getPort();
  }

  @BeforeEach
  void resetServices() {
    services.requests.clear();
    services.hasQuorum = true;
    services.replyOverride = _ -> null;
  }

  @AfterAll
  void stopServer() {
    server.close();
  }

  private CommandResult runCommand(String line) {
    return runInProcess(
        line.replace("URL", "--url http://127.0.0.1:" + server.getPort()).split(" "));
  }

  @Test
  void reserveSendsItsOptions() throws IOException {
    CommandResult result =
        runCommand(
            "reserve @r1 --source a --destination b --bandwidth-mbps 10 --max-delay-us 20 --vlan 7 --wait-for committed --json URL");
    assertEquals("@r1", result.parseJson().get("id").textValue());
    assertEquals(
        ReserveRequest.newBuilder()
            .setId("@r1")
            .setSource("a")
            .setDestination("b")
            .setBandwidthMbps(10)
            .setMaxDelayUs(20)
            .setMatch(Match.newBuilder().setVlan(7))
            .setWaitFor(ReservationState.COMMITTED)
            .build(),
        ((ReserveRequest) services.requests.getFirst()).toBuilder().clearRequestId().build());
  }

  @ParameterizedTest
  @ValueSource(strings = {"drain c1 URL", "drain c1 --cancel URL", "finalize-upgrade URL"})
  void idempotentWriteIsRepeatedAfterAnUnknownOutcome(String line) {
    services.drainFailures.addAll(List.of(Reason.OUTCOME_UNKNOWN, Reason.OUTCOME_UNKNOWN));
    CommandResult result = runCommand(line);
    assertEquals(0, result.exitCode(), result.error());
    assertTrue(services.drainFailures.isEmpty());
  }

  @Test
  void refusalOfADrainIsDefiniteOnlyWithoutAnEarlierUnknownOutcome() {
    services.drainFailures.addAll(
        List.of(Reason.INVALID_ARGUMENT, Reason.OUTCOME_UNKNOWN, Reason.INVALID_ARGUMENT));
    assertEquals(
        "netquorum: INVALID_ARGUMENT: injected failure\n", runCommand("drain c1 URL").error());
    assertEquals(
        "netquorum: OUTCOME_UNKNOWN: an earlier attempt may have taken effect; the last one failed with INVALID_ARGUMENT: injected failure\n",
        runCommand("drain c1 URL").error());
  }

  @ParameterizedTest
  @ValueSource(strings = {"drain c1 URL", "topology drain a URL"})
  void refusedPollOfAStartedDrainIsNoDefiniteRefusal(String line) {
    var isStarted = new AtomicBoolean();
    services.replyOverride =
        request -> {
          if (request instanceof GetStatusRequest) {
            return null;
          }
          if (isStarted.getAndSet(true)) {
            throw new NetquorumException(Reason.INVALID_ARGUMENT, "injected failure");
          }
          return request instanceof DrainRequest
              ? DrainResponse.newBuilder().setOwnedSwitchCount(1).build()
              : ListDrainsResponse.newBuilder()
                  .addDrains(Drain.newBuilder().setSwitch("a").setRemainingCount(1))
                  .build();
        };
    String error = runCommand(line).error();
    assertTrue(error.contains("netquorum: OUTCOME_UNKNOWN: the drain has started"), error);
    assertTrue(error.contains("INVALID_ARGUMENT: injected failure"), error);
  }

  @Test
  void listReadsEveryPage() throws IOException {
    assertEquals(
        StubServices.RESERVATION_COUNT,
        runCommand("list --json URL").parseJson().get("reservations").size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"get r1 URL", "links URL", "status URL"})
  void tablesEscapeControlCharacters(String line) {
    CommandResult result = runCommand(line);
    assertEquals(0, result.exitCode(), result.error());
    assertTrue(result.output().contains("<img src=x>\\u001b[31m"), result.output());
    assertFalse(result.output().contains("\u001b"));
  }

  @Test
  void refusalIsOneLineOnStderrAndJsonOnStdout() throws IOException {
    CommandResult result = runCommand("get missing\nid --json URL");
    assertEquals(1, result.exitCode());
    assertEquals(
        "netquorum: NOT_FOUND: no reservation has the id missing\\u000aid\n", result.error());
    assertEquals("NOT_FOUND", result.parseJson().get("reason").textValue());
  }

  @ParameterizedTest
  @CsvSource({
    "missing/output.json,no such file or directory",
    "topology.json/output.json,not a directory",
    "directory,is a directory"
  })
  void unwritableOutputFileIsReportedWithItsPathAndCause(
      String name, String cause, @TempDir Path directory) throws IOException {
    Path topology = directory.resolve("topology.json");
    assertEquals(
        0, runCommand("topology generate --switches 20 --regions 1 " + topology).exitCode());
    Files.createDirectory(directory.resolve("directory"));
    Path file = directory.resolve(name);
    for (String command :
        List.of(
            "backup URL",
            "topology generate --switches 20 --regions 1",
            "topology convert " + topology,
            "bench trace --duration 1 --rate 10 --topology " + topology + " --output")) {
      CommandResult result = runCommand(command + " " + file);
      assertEquals(1, result.exitCode(), command);
      assertTrue(
          result
              .error()
              .matches(
                  "(?i)netquorum: " + Pattern.quote(file.toString()) + "[: (]+" + cause + "\\)?\n"),
          result.error());
    }
    try (Stream<Path> files = Files.list(directory)) {
      assertEquals(2, files.count(), "a temporary file remains");
    }
  }

  @Test
  void truncatedBackupIsReportedWithItsPathAndKeepsTheOldFile(@TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("saved"), "old");
    assertEquals(
        "netquorum: "
            + file
            + ": the export is not a complete netquorum backup: unexpected end of file\n",
        runCommand("backup URL " + file).error());
    assertEquals("old", Files.readString(file));
  }

  @Test
  void statusFailsWithoutAQuorum() {
    services.hasQuorum = false;
    CommandResult result = runCommand("status URL");
    assertEquals(1, result.exitCode());
    assertTrue(result.output().contains("c1 (not ready)"), result.output());
  }

  @Test
  void quorumPinsOneClass() {
    assertEquals(
        0, runCommand("quorum ownership --write-quorum 43 --read-quorum 6 URL").exitCode());
    assertEquals(
        List.of(
            SetQuorumRequest.newBuilder()
                .setClass_("ownership")
                .setWriteQuorum(43)
                .setReadQuorum(6)
                .build()),
        services.requests);
  }

  @ParameterizedTest
  @CsvSource({
    "get r1 --url localhost:1,1,localhost:1",
    "get r1 --timeout 0 URL,2,--timeout",
    "get r1 --directory /nonexistent,1,cluster.json",
    "get r1 --token-file /nonexistent URL,1,/nonexistent: cannot be read (No such file or directory)",
    "resize r1 --bandwidth-mbps fast URL,2,fast",
    "quorum reservation --write-quorum 3 URL,2,--read-quorum",
    "quorum --adaptive URL,2,CLASS",
    "reserv,2,reserv"
  })
  void badArgumentsGiveOneLineAndSendNothing(String line, int exitCode, String text) {
    CommandResult result = runCommand(line);
    assertEquals(exitCode, result.exitCode(), result.error());
    assertEquals(1, result.error().lines().count(), result.error());
    assertTrue(result.error().contains(text), result.error());
    assertEquals(List.of(), services.requests);
  }
}
