package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.TableBooking;
import org.netquorum.client.NetquorumClient;
import org.netquorum.emulator.ClusterFile;
import org.netquorum.emulator.EmulatorClient;

/** Table limits, access ports and overlaps on one real cluster, through the command line. */
@Tag("cluster")
@Timeout(300)
class SwitchBookingsTest {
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

  @AfterEach
  void releaseReservations() {
    TestCluster.listReservations(client)
        .keySet()
        .forEach(id -> client.release(ReleaseRequest.newBuilder().setId(id).build()));
  }

  @Test
  void accessPortIsBookedListedAndExported() throws Exception {
    loadNode("{'id': 'c', 'access_ports': [{'port': 11, 'capacity_mbps': 100}]}");
    reserve("first", 60, "--vlan 1 --egress-port 11").assertSuccess();
    reserve("second", 41, "--vlan 2 --egress-port 11")
        .assertFailure("egress_port 11 of switch \"c\" has capacity_mbps 100");
    String bookings = runCommand("links --switch c --port 11").output();
    assertTrue(bookings.matches("(?s).*c:11 +out +100 +60 +0.*"), bookings);
    Path exported = cluster.directory.resolve("exported.json");
    cluster.runCommand("topology", "export", exported).assertSuccess();
    loadNode("{'id': 'c', 'clear': ['access_ports']}");
    reserve("second", 41, "--vlan 2 --egress-port 11").assertSuccess();
    cluster.runCommand("topology", "load", exported).assertFailure("less than the 101 Mbit/s");
  }

  @Test
  void overlapNeedsTheOptionAndASwitchThatSupportsIt() throws Exception {
    reserve("port", 1, "--in-port 10").assertSuccess();
    reserve("subnet", 1, "--ipv4-destination 10.0.0.0/24").assertFailure("reservation \"port\"");
    reserve("subnet", 1, "--ipv4-destination 10.0.0.0/24 --allow-overlap").assertSuccess();
    emulators.setOpenVSwitchVersion("a", "3.1.0");
    try {
      waitForOverlapProblem(true);
      reserve("host", 1, "--ipv4-destination 10.0.0.1 --allow-overlap").assertFailure("WRONG-55");
      loadNode("{'id': 'a', 'supports_overlapping_prefixes': true}");
      waitForOverlapProblem(false);
      reserve("host", 1, "--ipv4-destination 10.0.0.1 --allow-overlap").assertSuccess();
    } finally {
      loadNode("{'id': 'a', 'clear': ['supports_overlapping_prefixes']}");
      emulators.setOpenVSwitchVersion("a", "3.5.0");
    }
    waitForOverlapProblem(false);
  }

  @Test
  void portOfALinkAsInPortIsAFault() {
    String output = reserve("r", 1, "--in-port 2").assertSuccess();
    assertTrue(output.contains("IN_PORT_ON_LINK at a"), output);
  }

  @Test
  void declaredLimitSendsPathsElsewhereAndThenRefuses() throws Exception {
    // Three entries are headroom.
    for (String id : List.of("b", "d")) {
      loadNode(
          "{'id': '%s', 'max_rules': %d}".formatted(id, readRuleBooking(id).getBookedCount() + 4));
    }
    try {
      reserve("first", 1, "--vlan 1").assertSuccess();
      reserve("second", 1, "--vlan 2").assertSuccess();
      reserve("third", 1, "--vlan 3").assertFailure("has max_rules");
      assertEquals(
          List.of("b", "d"), List.of(getTransitSwitch("first"), getTransitSwitch("second")));
      emulators.setLinkUp("b", 1, false).get();
      waitUntil(() -> getTransitSwitch("first"), "d"::equals);
    } finally {
      emulators.setLinkUp("b", 1, true).get();
      loadNode("{'id': 'b', 'clear': 'max_rules'}, {'id': 'd', 'clear': 'max_rules'}");
    }
  }

  @Test
  void limitIsLearnedFromAFullSwitchAndWithdrawn() throws Exception {
    emulators.setTableLimit("c", 0);
    try {
      reserve("first", 1, "--vlan 1 --wait-for committed").assertSuccess();
      waitUntil(() -> readRuleBooking("c"), TableBooking::hasLearnedLimit);
      reserve("second", 1, "--vlan 2").assertFailure("switch \"c\" has a learned max_rules");
    } finally {
      emulators.setTableLimit("c", Integer.MAX_VALUE);
    }
    waitUntil(() -> readRuleBooking("c"), booking -> !booking.hasLearnedLimit());
    reserve("second", 1, "--vlan 2").assertSuccess();
  }

  private static void waitForOverlapProblem(boolean isExpected) throws Exception {
    for (String id : TestCluster.CONTROLLERS) {
      waitUntil(
          () -> cluster.connect(id).getStatus().getProblemsList(),
          problems ->
              isExpected
                  ? problems.stream().anyMatch(problem -> problem.contains("WRONG-55"))
                  : problems.isEmpty());
    }
  }

  private static TableBooking readRuleBooking(String switchId) {
    return client.listLinks(ListLinksRequest.newBuilder().setSwitch(switchId).build()).getTables(0);
  }

  private static String getTransitSwitch(String id) {
    Reservation reservation = TestCluster.listReservations(client).get(id);
    return reservation.getState() == ReservationState.INSTALLED
        ? reservation.getPath(1).getSwitch()
        : "";
  }

  /** Single quotes in {@code nodes} stand for double quotes. */
  private static void loadNode(String nodes) throws IOException {
    String content = "{'nodes': [%s], 'links': []}".formatted(nodes).replace('\'', '"');
    Path file = Files.writeString(cluster.directory.resolve("change.json"), content);
    cluster.runCommand("topology", "load", file).assertSuccess();
  }

  private static CommandResult reserve(String id, long bandwidthMbps, String options) {
    return runCommand(
        "reserve %s --source a --destination c --max-delay-us 1000 --bandwidth-mbps %d %s"
            .formatted(id, bandwidthMbps, options));
  }

  private static CommandResult runCommand(String line) {
    return cluster.runCommand((Object[]) line.split(" "));
  }
}
