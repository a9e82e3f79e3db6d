package org.netquorum.openvswitch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.openvswitch.DiamondNetwork.*;
import static org.netquorum.openvswitch.Frames.*;
import static org.netquorum.operations.Polling.waitUntil;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Match;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.openvswitch.Testbed.FrameStream;

/** The guarantees of Ethernet services, segments and gates, on the network of the superclass. */
abstract class ServiceContract extends DatapathContract {
  private static final Match H4_TO_H3 =
      Match.newBuilder().setInPort(H4_PORT).setEgressPort(H3_PORT).build();

  /** {@link Frames#VLAN_7} with the id 9. */
  private static final String VLAN_9 = "8100a009";

  private static final String GATE = "table=0,priority=65535,mpls";

  ServiceContract(Datapath datapath) {
    super(datapath);
  }

  @Test
  void ethernetServiceCarriesFramesOfAnyTypeInBothDirections() throws Exception {
    reserveService(createRequest("port", 2), H4_TO_H3);
    // IPv4, LLDP, the type of probes, and a tag with a priority.
    for (String headers : List.of("0800", "88cc", "88b5", VLAN_7 + "0800")) {
      assertCarried("h4", encodeFrame(headers), "h3", encodeFrame(headers));
    }
    byte[] lldp = encodeFrame("88cc");
    System.arraycopy(new byte[] {1, (byte) 0x80, (byte) 0xc2, 0, 0, 0x0e}, 0, lldp, 0, 6);
    assertCarried("h4", lldp, "h3", lldp);
    assertDropped(createFrame());
  }

  @Test
  void hostsOfAnEthernetServiceNeedNoNeighborEntries() throws Exception {
    reserveService(createRequest("port", 30), H4_TO_H3);
    testbed.runScript("h4", "ping -c 1 -w 60 -M do -s 1472 " + H3_ADDRESS);
    testbed.runScript("h4", "ping -c 1 -w 60 fe80::ff:fe00:3%eth0");
    testbed.runScript("h3", "iperf3 --server --one-off --daemon");
    waitUntil(() -> testbed.runScript("h3", "ss -ltn"), sockets -> sockets.contains(":5201"));
    String report =
        testbed.runScript("h4", "iperf3 --bytes 1M --window 32K --client " + H3_ADDRESS);
    assertTrue(report.contains("receiver"), report);
  }

  @Test
  void vlanIsTranslatedAddedAndRemoved() throws Exception {
    reserveService(
        createRequest("translated", 1), H4_TO_H3.toBuilder().setVlan(7).setEgressVlan(9).build());
    reserveService(
        createRequest("added", 1),
        TO_H2.toBuilder().setEgressPort(H3_PORT).setEgressVlan(8).build());
    assertCarried("h4", createFrame(VLAN_7), "h3", createFrame(VLAN_9));
    assertCarried("h1", createFrame(), "h3", createFrame(VLAN_8));
    // The other direction removes the whole tag, with its priority.
    try (FrameStream stream =
        testbed.startStream(
            "h1", createFrame("8100a000"), createFrame("8100a008"), CONFORMING_FRAMES_PER_SECOND)) {
      waitUntilSent(stream, 10);
      stopAndAssertDelivered("h3", stream);
    }
  }

  @Test
  void serviceJoinsTwoPortsOfOneSwitch() throws Exception {
    reserveService(
        createRequest("local", 1).setDestination("s1"),
        VLAN_7_TO_H2.toBuilder().setEgressPort(H4_PORT).setEgressVlan(9).build());
    assertCarried("h1", createFrame(VLAN_7), "h4", createFrame(VLAN_9));
    assertCarried("h1", createFrame(VLAN_7, VLAN_8), "h4", createFrame(VLAN_9, VLAN_8));
  }

  @Test
  void framesWithTwoTagsOrALabelAreDroppedAndCounted() throws Exception {
    int label = client.reserve(createRequest("label", 1).build()).getBindingLabel();
    reserveService(createRequest("port", 1), TO_H2);
    assertDroppedAndCounted("h1", createFrame(SERVICE_VLAN_7, VLAN_8), "s1", "table=94,priority=2");
    assertDroppedAndCounted("h1", createFrame(VLAN_7, VLAN_8), "s1", "table=94,priority=2");
    assertDroppedAndCounted("h1", createLabeledFrame(label), "s1", "table=94,priority=3");
    assertDelivered("h2", createFrame());
  }

  @Test
  void moveOfAnEthernetServiceLosesNoFrameInEitherDirection() throws Exception {
    assertEquals(SHORT_PATH, listSwitches(reserveService(createRequest("moved", 3), TO_H2)));
    try (FrameStream forward = startConformingStream(createFrame(VLAN_7));
        FrameStream reverse =
            testbed.startStream("h2", createFrame(), CONFORMING_FRAMES_PER_SECOND)) {
      waitUntilSent(reverse, 30);
      assertEquals(LONG_PATH, listSwitches(resizeReservation("moved", 4)));
      waitUntil(() -> network.listFlows("s2"), List::isEmpty);
      waitUntilSent(reverse, 30);
      stopAndAssertDelivered("h2", forward);
      stopAndAssertDelivered("h1", reverse);
    }
  }

  @Test
  void pathsShareTheirTransitRulesAndAHostCannotSendTheirLabels() throws Exception {
    reservePath("first", 1, VLAN_7_TO_H2);
    reservePath("second", 1, TO_H2.toBuilder().setVlan(8).build());
    assertEquals(
        1, network.listFlows("s2").stream().filter(rule -> rule.contains("table=93")).count());
    assertDelivered("h2", createFrame(VLAN_7));
    assertDelivered("h2", createFrame(VLAN_8, VLAN_7));

    // h3 is attached to s4, which has the rules for these labels.
    int[] labels =
        Stream.of("table=92", "table=93")
            .flatMap(table -> network.listFlows("s4").stream().filter(rule -> rule.contains(table)))
            .mapToInt(rule -> Integer.parseInt(rule.replaceAll(".*mpls_label=(\\d+).*", "$1")))
            .toArray();
    assertEquals(2, labels.length);
    assertDroppedAndCounted("h3", createLabeledFrame(labels), "s4", "table=0,priority=39900");
  }

  @Test
  void linkWhoseMtuIsTooSmallForSegmentsCarriesFullSizePacketsWithOneLabel() throws Exception {
    leaveRoomForOneLabel();
    assertEquals(SHORT_PATH, listSwitches(reservePath("small", 1, VLAN_7_TO_H2)));
    assertDelivered("h2", createFrame(VLAN_7));
    assertEquals(LONG_PATH, listSwitches(reserveService(createRequest("ethernet", 1), H4_TO_H3)));
    assertCarried("h4", createFrame(VLAN_7), "h3", createFrame(VLAN_7));
  }

  @Test
  void gateStopsAnIngressThatNoControllerReaches() throws Exception {
    assertEquals(SHORT_PATH, listSwitches(reservePath("stale", 1, TO_H2)));
    // A bridge without any controller would lose its rules.
    testbed.runScript("s1", "ovs-vsctl set-controller s1 unix:absent.sock");
    repairs.add(() -> network.connectBridge("s1", "s1", 1));
    changeNetwork("s2", "ip link set s2-1 down", "ip link set s2-1 up");
    client.release(
        ReleaseRequest.newBuilder().setId("stale").setWaitFor(ReservationState.COMMITTED).build());
    waitUntil(() -> network.listFlows("s4"), List::isEmpty);

    testbed.runScript("s2", "ip link set s2-1 up");
    try (FrameStream stream = startConformingStream(createFrame())) {
      waitUntil(() -> countPackets("s2", GATE), count -> count >= 10);
      assertEquals(Map.of(), stream.countFrames().receivedCounts());
    }
    undoChanges();
    waitUntil(() -> listCounters("s2", GATE), List::isEmpty);
    assertEquals(
        List.of(),
        network.listFlows("s1").stream().filter(rule -> rule.contains("output")).toList());
  }

  Reservation reserveService(ReserveRequest.Builder request, Match match) {
    Reservation reservation =
        client.reserve(request.setBidirectional(true).setMatch(match).build());
    assertEquals(ReservationState.INSTALLED, reservation.getState());
    return reservation;
  }

  /** Asserts that each host's frame reaches the other host as that host's frame. */
  void assertCarried(String host, byte[] frame, String otherHost, byte[] otherFrame)
      throws Exception {
    try (FrameStream forward =
            testbed.startStream(host, frame, otherFrame, CONFORMING_FRAMES_PER_SECOND);
        FrameStream reverse =
            testbed.startStream(otherHost, otherFrame, frame, CONFORMING_FRAMES_PER_SECOND)) {
      waitUntilSent(reverse, 10);
      stopAndAssertDelivered(otherHost, forward);
      stopAndAssertDelivered(host, reverse);
    }
  }

  private void assertDroppedAndCounted(String host, byte[] frame, String switchId, String rule)
      throws Exception {
    long initialCount = countPackets(switchId, rule);
    try (FrameStream stream = testbed.startStream(host, frame, CONFORMING_FRAMES_PER_SECOND)) {
      waitUntilSent(stream, 10);
      stream.stop();
      long expectedCount = initialCount + stream.countFrames().sentCount();
      waitUntil(() -> countPackets(switchId, rule), count -> count >= expectedCount);
      assertEquals(Map.of(), stream.countFrames().receivedCounts());
    }
  }

  long countPackets(String switchId, String rule) {
    return listCounters(switchId, rule).stream().mapToLong(count -> count).sum();
  }

  /** {@code rule} has the form {@code table=N,priority=N}. */
  private List<Long> listCounters(String switchId, String rule) {
    String[] fields = rule.split(",", 2);
    return network.runOfctl(switchId, "dump-flows %s %s".formatted(switchId, fields[0])).stream()
        .filter(line -> line.contains(fields[1] + ","))
        .map(line -> Long.parseLong(line.replaceAll(".*n_packets=(\\d+).*", "$1")))
        .toList();
  }
}
