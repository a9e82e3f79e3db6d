package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;
import static org.netquorum.operations.TestCluster.createRequest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Match;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;
import org.netquorum.local.FaultInjector.Fault;

/** Guards, confirmations and faults of reservations on one real cluster, through each interface. */
@Tag("cluster")
@Timeout(600)
class ReservationApiTest {
  private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(60);

  private static TestCluster cluster;
  private static NetquorumClient client;
  private static EmulatorClient emulators;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    client = cluster.client;
    emulators = EmulatorClient.connect(ClusterFile.read(directory));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (TestCluster _ = cluster) {
      emulators.close();
    }
  }

  /** Waits until every controller chooses the path a-b-c and shows no fault on it. */
  @BeforeEach
  void resetCluster() throws Exception {
    TestCluster.listReservations(client).keySet().forEach(ReservationApiTest::release);
    for (String id : TestCluster.CONTROLLERS) {
      waitUntil(
          () -> {
            Reservation probe = cluster.connect(id).reserve(createRequest("probe").build());
            release("probe");
            return probe;
          },
          probe -> isInstalledOn(probe, "abc") && probe.getFaultsCount() == 0);
    }
  }

  @Test
  void usageAndSimulateShowAReservationThatHasNoDetour() throws Exception {
    client.reserve(
        TestCluster.createRequest("leaf")
            .setSource("d")
            .setDestination("e")
            .setBandwidthMbps(37)
            .build());
    String usage = cluster.runCommand("usage", "leaf").assertSuccess();
    assertTrue(usage.matches("(?s).*forward +37 +37(\\.0+)? +0.*"), usage);
    String impact = cluster.runCommand("simulate", "--switch=d", "--port=3").assertSuccess();
    assertTrue(impact.matches("(?s).*leaf +DOWN.*"), impact);
    client.release(ReleaseRequest.newBuilder().setId("leaf").build());
  }

  @Test
  void pipelinedWritesOfOneIdAllSucceed() throws IOException {
    PipelinedRequests.assertAllSucceed(
        new Socket(cluster.getUrl("c2").getHost(), cluster.getUrl("c2").getPort()),
        "",
        30,
        "PUT /v1/reservations/r?source=a&destination=c&bandwidth_mbps=1&max_delay_us=1000",
        "DELETE /v1/reservations/r");
  }

  @Test
  void resizeThatTimedOutOnAPausedControllerDoesNotOverwriteALaterOne() throws Exception {
    client.reserve(createRequest("r").build());
    cluster.injectFault(Fault.PAUSE, "c3");
    try {
      assertThrows(
          HttpTimeoutException.class,
          () -> sendHttp("c3", "PATCH", "r?bandwidth_mbps=10", Duration.ofSeconds(1)));
      cluster
          .connect("c1")
          .resize(ResizeRequest.newBuilder().setId("r").setBandwidthMbps(900).build());
    } finally {
      cluster.injectFault(Fault.RESUME, "c3");
    }
    cluster.connect("c3").reserve(createRequest("later").build());
    assertEquals(900, getReservation("r").getBandwidthMbps());
  }

  @Test
  void descriptionIsStoredAsTextWithinItsLimit() throws Exception {
    String description = "\"é\"\n\u001b[2J<b>";
    Instant start = Instant.now().minusSeconds(1);
    Reservation reserved = client.reserve(createRequest("r").setDescription(description).build());
    assertTrue(Instant.parse(reserved.getChangedAt()).isAfter(start), reserved.getChangedAt());
    assertEquals(description, callHttp("GET", "r").path("description").asText());
    assertFalse(runCommand("get r").output().contains("\u001b"));
    assertRefused(Reason.ALREADY_EXISTS, () -> client.reserve(createRequest("r").build()));
    client.reserve(createRequest("long").setDescription("é".repeat(512)).build());
    assertRefused(
        Reason.INVALID_ARGUMENT,
        () ->
            client.reserve(createRequest("longer").setDescription("é".repeat(512) + "x").build()));
    runCommand(
        "reserve cli --source a --destination c --bandwidth-mbps 1 --max-delay-us 99 --description text");
    assertEquals("text", getReservation("cli").getDescription());
  }

  @Test
  void eachInterfaceFiltersListingsAndShowsTheDownReason() throws Exception {
    client.reserve(createRequest("r").build());
    client.reserve(createRequest("leaf").setDestination("e").build());
    emulators.setLinkUp("e", 1, false).get();
    try {
      waitUntil(
          () -> getReservation("leaf").getDownReason(), Reservation.DownReason.NO_PATH::equals);
      List<String> ids = new ArrayList<>();
      client.forEachReservation(
          ListReservationsRequest.newBuilder().setSwitch("b").setPort(1).build(),
          reservation -> ids.add(reservation.getId()));
      assertEquals(List.of("r"), ids);
      JsonNode page = callHttp("GET", "?state=DOWN&switch=e");
      assertEquals(List.of("leaf"), page.findValuesAsText("id"));
      assertEquals(List.of("NO_PATH"), page.findValuesAsText("down_reason"));
      String output = runCommand("list --state down").output();
      assertTrue(output.lines().count() == 2 && output.contains("NO_PATH"), output);
    } finally {
      emulators.setLinkUp("e", 1, true).get();
    }
    assertEquals("INVALID_ARGUMENT", callHttp("GET", "?port=1").path("reason").asText());
    assertEquals("INVALID_ARGUMENT", callHttp("GET", "?state=UP").path("reason").asText());
    assertEquals("NOT_FOUND", callHttp("GET", "?switch=z").path("reason").asText());
  }

  @Test
  void httpHasTheGuards() throws Exception {
    long revision = client.reserve(createRequest("r").build()).getRevision();
    JsonNode resized =
        callHttp("PATCH", "r?request_id=1&bandwidth_mbps=1&expected_revision=" + revision);
    assertTrue(resized.path("revision").asLong() > revision, resized.toString());
    waitUntil(() -> getReservation("r"), value -> isInstalledOn(value, "abc"));
    assertEquals(
        "REVISION_MISMATCH",
        callHttp("DELETE", "r?expected_revision=" + revision).path("reason").asText());
    waitUntil(
        () -> callHttp("DELETE", "r?request_id=2&cancel_request_id=18446744073709551615"),
        reply -> reply.path("confirmed").asBoolean());
    assertRefused(
        Reason.NOT_FOUND, () -> client.reserve(createRequest("r").setRequestId(-1).build()));
  }

  @Test
  void unaryAndMultiplexedCallsHaveTheGuards() throws Exception {
    try (NetquorumClient fresh =
        NetquorumClient.newBuilder(List.of(cluster.getUrl("c2"))).build()) {
      // The client starts with unary calls, and changes to the stream after 16.
      for (int round = 0; round < 5; round++) {
        ReserveRequest reserve = createRequest("r").setRequestId(100 + round).build();
        ReserveRequest cancelled = createRequest("r").setRequestId(200 + round).build();
        long revision = fresh.reserve(reserve).getRevision();
        ReleaseRequest.Builder release =
            ReleaseRequest.newBuilder().setId("r").setRequestId(300 + round);
        assertRefused(
            Reason.REVISION_MISMATCH,
            () -> fresh.release(release.setExpectedRevision(revision + 1).build()));
        waitUntil(
            () -> fresh.release(release.setExpectedRevision(revision).build()),
            reply -> reply.getConfirmed());
        assertRefused(Reason.NOT_FOUND, () -> fresh.reserve(reserve));
        release.setCancelRequestId(cancelled.getRequestId());
        assertRefused(Reason.NOT_FOUND, () -> fresh.release(release.build()));
        assertRefused(Reason.NOT_FOUND, () -> fresh.reserve(cancelled));
      }
    }
  }

  @Test
  void commandsHaveTheGuardsAndRefuseUnsafeMatches() {
    runCommand("release r --cancel-request-id 7").assertFailure("NOT_FOUND");
    String reserve = "reserve r --source a --destination c --bandwidth-mbps 1 --max-delay-us 999 ";
    runCommand(reserve + "--request-id 7").assertFailure("cancelled request_id 7");
    runCommand(reserve + "--egress-port 10").assertFailure("0.0.0.0/0");
    runCommand(reserve + "--in-port 70000").assertFailure("match.in_port 70000");
    runCommand(reserve + "--vlan 7 --egress-port 70000").assertFailure("match.egress_port 70000");
    runCommand(reserve + "--ipv4-destination 0.0.0.0/0 --wait-for committed").assertSuccess();
    runCommand("resize r --bandwidth-mbps 2 --expected-revision 1")
        .assertFailure("REVISION_MISMATCH");
    runCommand("release r --expected-revision 1").assertFailure("REVISION_MISMATCH");
  }

  @Test
  void commandsFailIfTheSourceSwitchCannotConfirm() throws Exception {
    for (String id : List.of("r", "other")) {
      client.reserve(createRequest(id).setSource("e").setBandwidthMbps(5).build());
    }
    emulators.setSwitchUp("e", false).get();
    try {
      waitUntil(() -> getReservation("r").getState(), ReservationState.DOWN::equals);
      waitForFaults("r", "SWITCH_UNREACHABLE e 0");
      runCommand("resize r --bandwidth-mbps 4 --wait-for committed").assertSuccess();
      runCommand("resize r --bandwidth-mbps 3").assertFailure("DOWN, not INSTALLED");
      assertEquals(3, getReservation("r").getBandwidthMbps());
      runCommand("release r").assertFailure("has not confirmed");
      assertFalse(callHttp("DELETE", "other?request_id=3").get("confirmed").asBoolean());
    } finally {
      emulators.setSwitchUp("e", true).get();
    }
  }

  @Test
  void faultsFollowPortStatesAndSpeeds() throws Exception {
    Match.Builder match = Match.newBuilder().setInPort(10).setEgressPort(99);
    client.reserve(createRequest("r").setBandwidthMbps(60).setMatch(match).build());
    waitForFaults("r", "ACCESS_PORT_DOWN c 99");
    emulators.addAccessPort("c", 99);
    emulators.setPortUp("a", 10, false);
    waitForFaults("r", "ACCESS_PORT_DOWN a 10");

    emulators.setPortSpeed("b", 1, 100);
    emulators.setPortUp("a", 10, true);
    waitForFaults("r");
    client.reserve(createRequest("other").setBandwidthMbps(60).build());
    emulators.setPortSpeed("c", 99, 10);
    waitForFaults("r", "PORT_TOO_SLOW b 1", "PORT_TOO_SLOW c 99");
    emulators.setPortSpeed("b", 1, 1_000_000);
  }

  private static ReserveRequest.Builder createEthernetRequest(String id) {
    return createRequest(id)
        .setBidirectional(true)
        .setMatch(Match.newBuilder().setInPort(10).setVlan(7).setEgressPort(11).setEgressVlan(9));
  }

  @Test
  void twoWayServicesAreTracedInBothDirectionsBeforeAndAfterARestoration() throws Exception {
    client.reserve(createEthernetRequest("ethernet").build());
    client.reserve(createRequest("labels").setBidirectional(true).build());
    client.reserve(
        createEthernetRequest("hairpin")
            .setDestination("a")
            .setMatch(
                Match.newBuilder().setInPort(12).setVlan(7).setEgressPort(12).setEgressVlan(9))
            .build());
    assertEquals(List.of("c 11 9", "a 10 7"), traceEgresses("ethernet"));
    assertEquals(List.of("c 0 0", "a 0 0"), traceEgresses("labels"));
    assertEquals(List.of("a 12 9", "a 12 7"), traceEgresses("hairpin"));
    String output = runCommand("trace ethernet").output();
    assertTrue(output.matches("(?s).*DELIVERED at c.*DELIVERED at a.*"), output);
    emulators.setLinkUp("b", 1, false).get();
    try {
      waitUntil(() -> getReservation("ethernet"), value -> isInstalledOn(value, "adc"));
      assertEquals(List.of("c 11 9", "a 10 7"), traceEgresses("ethernet"));
    } finally {
      emulators.setLinkUp("b", 1, true).get();
    }
  }

  /** Returns the switch, port and VLAN at which the packet of each direction is delivered. */
  private static List<String> traceEgresses(String id) {
    return emulators.tracePackets(EmulatorClient.createPackets(getReservation(id))).stream()
        .map(trace -> {
          assertEquals(Trace.Outcome.DELIVERED, trace.getOutcome(), trace::toString);
          TraceHop hop = trace.getHopsList().getLast();
          return hop.getSwitch() + " " + hop.getOutPort() + " " + hop.getOutVlan();
        })
        .toList();
  }

  @Test
  void smallMtuIsAFaultOfEthernetServicesOnly() throws Exception {
    waitUntil(() -> client.reserve(createEthernetRequest("r").setSource("e").build()), _ -> true);
    client.reserve(createRequest("ipv4").setSource("e").build());
    emulators.setMtu("e", 1, 1512);
    try {
      emulators.setOpenVSwitch("e", true); // The new connection probes the link.
      waitForFaults("r", "MTU_TOO_SMALL e 1");
      waitForFaults("ipv4");
    } finally {
      emulators.setMtu("e", 1, 0);
      emulators.setOpenVSwitch("e", true);
    }
    waitForFaults("r");
  }

  @Test
  void switchThatCannotEncapsulateIsAFaultAndStaysOpenToOtherReservations() throws Exception {
    emulators.setOpenVSwitch("c", false);
    try {
      ReserveRequest request =
          createEthernetRequest("r").setWaitFor(ReservationState.COMMITTED).build();
      waitUntil(() -> client.reserve(request), _ -> true);
      waitForFaults("r", "ETHERNET_UNSUPPORTED c 0");
      assertEquals(ReservationState.COMMITTED, getReservation("r").getState());
      assertEquals(
          ReservationState.INSTALLED, client.reserve(createRequest("ipv4").build()).getState());
      waitForFaults("ipv4");
    } finally {
      emulators.setOpenVSwitch("c", true);
    }
    waitUntil(() -> getReservation("r").getState(), ReservationState.INSTALLED::equals);
    waitForFaults("r");
  }

  @Test
  void pathsLeaveASwitchWithAFullTable() throws Exception {
    // The other direction, so that "r" needs a rule of b that does not exist yet.
    client.reserve(createRequest("old").setSource("c").setDestination("a").build());
    waitUntil(() -> getReservation("old"), value -> isInstalledOn(value, "cba"));
    emulators.setTableLimit("b", 0);
    try {
      client.reserve(createRequest("r").build());
      Reservation moved =
          waitUntil(() -> getReservation("r"), value -> isInstalledOn(value, "adc"));
      TestCluster.waitUntilDelivered(cluster.directory, List.of(moved, getReservation("old")));
      waitForFaults("old", "RULES_REFUSED b 0");
      Reservation later =
          client.reserve(createRequest("later").setWaitFor(ReservationState.COMMITTED).build());
      assertEquals("d", later.getPath(1).getSwitch());
    } finally {
      emulators.setTableLimit("b", Integer.MAX_VALUE);
    }
  }

  @Test
  void brokenPathIsRestoredAlthoughItsRuleFillsTheDestinationTable() throws Exception {
    client.reserve(createRequest("r").build());
    waitUntil(() -> getReservation("r"), value -> isInstalledOn(value, "abc"));
    emulators.setTableLimit("c", countStaticRules("c") + 1);
    try {
      emulators.setLinkUp("b", 1, false).get();
      Reservation moved =
          waitUntil(() -> getReservation("r"), value -> isInstalledOn(value, "adc"));
      TestCluster.waitUntilDelivered(cluster.directory, List.of(moved));
    } finally {
      emulators.setTableLimit("c", Integer.MAX_VALUE);
      emulators.setLinkUp("b", 1, true).get();
    }
  }

  @Test
  void reservationIsCommittedWhileAFullTableStopsItsRule() throws Exception {
    Match.Builder match = Match.newBuilder().setInPort(10);
    client.reserve(createRequest("wide").setMatch(match).build());
    waitUntil(() -> getReservation("wide"), value -> isInstalledOn(value, "abc"));
    // The table must stay full when the owner deletes its surplus sentinels.
    emulators.setTableLimit("a", 0);
    try {
      client.reserve(
          createRequest("narrow")
              .setMatch(match.setVlan(7))
              .setAllowOverlap(true)
              .setWaitFor(ReservationState.COMMITTED)
              .build());
      waitUntil(() -> getReservation("wide").getState(), ReservationState.COMMITTED::equals);
    } finally {
      emulators.setTableLimit("a", Integer.MAX_VALUE);
    }
    waitUntil(() -> getReservation("wide"), value -> isInstalledOn(value, "abc"));
  }

  @Test
  void foreignRuleAndDuplicateDpidAreFaults() throws Exception {
    client.reserve(createRequest("r").setMatch(Match.newBuilder().setInPort(10)).build());
    emulators.setDatapathId("e", 1);
    waitForFaults("r", "SWITCH_UNREACHABLE a 0", "DUPLICATE_DPID a 0");
    waitUntil(() -> runCommand("get r").output(), output -> output.contains("DUPLICATE_DPID at a"));
    waitUntil(
        () -> callHttp("PUT", "other?source=a&destination=c&bandwidth_mbps=1&max_delay_us=999"),
        reply -> reply.path("message").asText().contains("unreachable switch \"a\""));
    emulators.addForeignRule("a", 65_535, 10, 11);
    // The owner lists the rules of "a" again when the duplicate has gone.
    emulators.setDatapathId("e", 5);
    waitForFaults("r", "FOREIGN_RULE a 0");
    emulators.deleteForeignRules("a");
  }

  @Test
  void dampedLinkCarriesTheOnlyPath() throws Exception {
    ViewRequest link = ViewRequest.newBuilder().setSwitch("e").build();
    waitUntil(() -> client.reserve(createRequest("r").setSource("e").build()), _ -> true);
    LinkStatus status;
    do {
      emulators.setLinkUp("e", 1, false).get();
      waitUntil(() -> getReservation("r").getState(), ReservationState.DOWN::equals);
      emulators.setLinkUp("e", 1, true).get();
      waitUntil(() -> getReservation("r"), value -> isInstalledOn(value, "edc"));
      status = client.getTopology(link).getLinks(0);
    } while (!status.getDamped());
  }

  @Test
  void watchShowsAChangeOfDelay() throws Exception {
    client.reserve(createRequest("r").build());
    try (WatchReplica replica = new WatchReplica(client)) {
      replica.waitUntilEqual(client);
      Path file =
          Files.writeString(
              cluster.directory.resolve("slower.json"),
              TestCluster.TOPOLOGY.replace("\"delay_us\": 10}", "\"delay_us\": 11}"));
      cluster.runCommand("topology", "load", file).assertSuccess();
      waitUntil(
          () -> replica.reservations.get("r"), value -> value != null && value.getDelayUs() == 22);
    }
  }

  private static int countStaticRules(String switchId) {
    Map<String, Integer> counts = new ConcurrentHashMap<>();
    emulators.dumpTables(tables -> counts.put(tables.getSwitch(), tables.getStaticRulesCount()));
    return counts.get(switchId);
  }

  private static void waitForFaults(String id, String... expected) throws Exception {
    for (String controllerId : TestCluster.CONTROLLERS) {
      waitUntil(
          () ->
              TestCluster.listReservations(cluster.connect(controllerId))
                  .get(id)
                  .getFaultsList()
                  .stream()
                  .map(fault -> fault.getReason() + " " + fault.getSwitch() + " " + fault.getPort())
                  .toList(),
          List.of(expected)::equals);
    }
  }

  private static boolean isInstalledOn(Reservation reservation, String switchIds) {
    return reservation.getState() == ReservationState.INSTALLED
        && reservation.getPathList().stream()
            .map(Hop::getSwitch)
            .collect(Collectors.joining())
            .equals(switchIds);
  }

  private static Reservation getReservation(String id) {
    return client.getReservation(GetReservationRequest.newBuilder().setId(id).build());
  }

  private static void release(String id) {
    client.release(ReleaseRequest.newBuilder().setId(id).build());
  }

  private static void assertRefused(Reason expected, Executable call) {
    assertEquals(expected, assertThrows(NetquorumException.class, call).getReason());
  }

  private static CommandResult runCommand(String line) {
    return cluster.runCommand((Object[]) line.split(" "));
  }

  /** Repeats a request to c1 until it succeeds or gets a definite refusal. */
  private static JsonNode callHttp(String method, String target) throws Exception {
    return waitUntil(
        () -> sendHttp("c1", method, target, HTTP_TIMEOUT),
        reply -> !reply.path("reason").asText().matches("NO_QUORUM|OVERLOADED|OUTCOME_UNKNOWN"));
  }

  private static JsonNode sendHttp(
      String controllerId, String method, String target, Duration timeout) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                cluster
                    .getUrl(controllerId)
                    .resolve("/v1/reservations" + (target.startsWith("?") ? "" : "/") + target))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .version(HttpClient.Version.HTTP_1_1)
            .timeout(timeout)
            .build();
    try (HttpClient http = TestCluster.createHttpClient()) {
      return new ObjectMapper()
          .readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
  }
}
