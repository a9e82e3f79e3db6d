package org.netquorum.openvswitch;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.openvswitch.DiamondNetwork.LONG_PATH;
import static org.netquorum.openvswitch.DiamondNetwork.SHORT_PATH;
import static org.netquorum.openvswitch.DiamondNetwork.SWITCHES;
import static org.netquorum.openvswitch.Frames.VLAN_7;
import static org.netquorum.openvswitch.Frames.createFrame;
import static org.netquorum.operations.Polling.waitUntil;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.LinkLoad;
import org.netquorum.api.Match;
import org.netquorum.api.MoveForeignRulesRequest;
import org.netquorum.api.Protection;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.api.ViewRequest;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.model.Member;
import org.netquorum.openvswitch.Testbed.FrameStream;

/** Runs the contract on the userspace datapath, and the tests that do not depend on a datapath. */
class UserspaceDatapathTest extends IsolationContract {
  @AutoClose private final OpenFlowRelay relay = new OpenFlowRelay();

  UserspaceDatapathTest() {
    super(Datapath.USERSPACE);
  }

  @Override
  List<String> createControlNetwork(String switchId, List<Member> members) throws IOException {
    return relay.listenForSwitch(directory, switchId, members);
  }

  @ParameterizedTest
  @CsvSource({
    "ip link set s2-2 down, ip link set s2-2 up",
    "ovs-ofctl -O OpenFlow13 mod-port s2 2 no-forward, ovs-ofctl -O OpenFlow13 mod-port s2 2 forward"
  })
  void portFailureMovesTheReservation(String failureScript, String repairScript) throws Exception {
    assertRestoredAfter(() -> changeNetwork("s2", failureScript, repairScript));
    waitUntil(() -> network.listRules("s2"), List::isEmpty);
  }

  /** WRONG-55. The defect depends on the order of a revalidation, so there are many pairs. */
  @Test
  void addressThatIsReservedAgainInsideAPrefixLeavesItsCachedFlow() throws Exception {
    setOverlapSupport(true);
    List<String> subnets = IntStream.rangeClosed(1, 10).mapToObj(index -> "10.0." + index).toList();
    reservePrefix("10.0.0.0/24", TO_H3);
    subnets.forEach(subnet -> reservePrefix(subnet + ".0/24", TO_H3));
    subnets.forEach(subnet -> reservePrefix(subnet + ".1/32", TO_H2));
    // The datapath searches its flows of /24 first if they are the older and busier ones.
    startFlow("10.0.0.9", /* framesPerSecond= */ 300);
    for (String subnet : subnets) {
      startFlow(subnet + ".1", /* framesPerSecond= */ 10);
    }
    subnets.forEach(subnet -> releaseReservation(client, subnet + ".1"));
    for (String subnet : subnets) {
      startFlow(subnet + ".9", /* framesPerSecond= */ 10);
    }

    subnets.forEach(subnet -> reservePrefix(subnet + ".1/32", TO_H2));
    for (String subnet : subnets) {
      assertDelivered("h2", Frames.createFrameTo(subnet + ".1"));
    }
  }

  private void reservePrefix(String prefix, Match match) {
    reservePath(
        prefix.replaceAll("/.*", ""), 1, match.toBuilder().setIpv4Destination(prefix).build());
  }

  private void startFlow(String destination, int framesPerSecond) throws Exception {
    FrameStream stream =
        testbed.startStream("h1", Frames.createFrameTo(destination), framesPerSecond);
    repairs.add(stream::close);
    waitUntilSent(stream, 2);
  }

  /** LOSS-660. */
  @Test
  void groupThatReturnsPacketsToTableZeroPreventsTheMove() throws Exception {
    String ofctl = "ovs-ofctl -O OpenFlow13 ";
    String group = " s2 'group_id=7,type=all,bucket=output:21,bucket=resubmit(,%d)'";
    changeNetwork(
        "s2",
        ofctl
            + "add-group"
            + group.formatted(0)
            + " && "
            + ofctl
            + "add-flow s2 in_port=20,actions=group:7",
        ofctl + "del-groups s2 group_id=7");
    var request = MoveForeignRulesRequest.newBuilder().setId("s2").setDryRun(true).build();
    String message =
        assertThrows(NetquorumException.class, () -> client.moveForeignRules(request)).getMessage();
    assertTrue(message.contains("the group 7 returns packets to table 0"), message);
    network.runOfctl("s2", "mod-group" + group.formatted(5));
    assertEquals(1, client.moveForeignRules(request).getRuleCount());
  }

  @Test
  void protectedServiceMovesToItsStandbyAndGetsANewOneAfterTheRepair() throws Exception {
    reserveProtected(createRequest("protected", 1).setBidirectional(true));
    changeNetwork("s2", "ip link set s2-2 down", "ip link set s2-2 up");
    waitUntilInstalled("protected", LONG_PATH);
    assertCarried("h1", createFrame(), "h2", createFrame());

    try (FrameStream stream = startConformingStream(createFrame())) {
      undoChanges();
      waitUntil(
          () -> getReservation(client, "protected"),
          each -> each.getState() == ReservationState.INSTALLED && each.getStandbyPathCount() > 0);
      stopAndAssertDelivered("h2", stream);
    }
  }

  @Test
  void ingressSwitchesOverWhileItsOwnerIsTheOnlyRunningController() throws Exception {
    reserveProtected(createRequest("protected", 1));
    String ownerId =
        client.getOwner(GetOwnerRequest.newBuilder().setId("s1").build()).getController();
    for (int index = 0; index < controllers.size(); index++) {
      if (!Member.formatId(index + 1).equals(ownerId)) {
        Process controller = controllers.get(index);
        sendSignal(controller, "STOP");
        repairs.add(() -> sendSignal(controller, "CONT"));
      }
    }
    changeNetwork("s2", "ip link set s2-1 down", "ip link set s2-1 up");
    try (FrameStream stream = startConformingStream(createFrame())) {
      waitUntil(stream::countFrames, counts -> counts.getReceivedCount("h2") > 0);
    }
    assertDelivered("h2", createFrame());
    undoChanges();
    waitUntil(
        () -> getReservation(client, "protected").getState(), ReservationState.INSTALLED::equals);
  }

  private void reserveProtected(ReserveRequest.Builder request) {
    Reservation reservation =
        client.reserve(request.setMatch(TO_H2).setProtection(Protection.STANDBY).build());
    assertEquals(ReservationState.INSTALLED, reservation.getState());
    assertEquals(SHORT_PATH, listSwitches(reservation));
    assertEquals(LONG_PATH, reservation.getStandbyPathList().stream().map(Hop::getSwitch).toList());
  }

  private static void sendSignal(Process process, String signal) {
    ProcessBuilder command =
        new ProcessBuilder("bash", "-c", "kill -" + signal + " " + process.pid());
    assertEquals(0, assertDoesNotThrow(() -> command.start().waitFor()));
  }

  @Test
  void rulesAndMetersThatAnOperatorDeletesAreRestored() throws Exception {
    reservePath("restored", 1, TO_H2);
    int ruleCount = network.listAllRules().size();
    for (String command : List.of("del-flows s1", "del-flows s2", "del-meters s1")) {
      network.runOfctl(command.substring(command.indexOf(' ') + 1), command);
      waitUntil(network::listAllRules, rules -> rules.size() == ruleCount);
      assertDelivered("h2", createFrame());
    }
  }

  /** Open vSwitch counts the cached flows of patch and tunnel ports only when it revalidates. */
  @Test
  void constantTrafficOnAPatchPortReadsAsItsRate() throws Exception {
    int framesPerSecond = 500;
    double expectedMbps = framesPerSecond * createFrame().length * 8 / 1e6;
    network.addBridge("s1", "patched", 5);
    changeNetwork(
        "s1",
        """
        ovs-vsctl add-port s1 near -- set interface near type=patch options:peer=far ofport_request=5
        ovs-vsctl add-port patched far -- set interface far type=patch options:peer=near ofport_request=1
        """,
        "ovs-vsctl del-port near -- del-br patched");
    Topology.Builder topology = Topology.newBuilder();
    topology.addNodesBuilder().setId("patched").setDpid(5).setRegion("west");
    topology
        .addLinksBuilder()
        .setSource("s1")
        .setSourcePort(5)
        .setTarget("patched")
        .setTargetPort(1)
        .setCapacityMbps(100)
        .setDelayUs(1);
    client.loadTopology(topology.build());
    try (FrameStream stream = testbed.startStream("h1", createFrame(), framesPerSecond)) {
      waitUntil(client::getStatus, status -> status.getFreshLinkCount() == 5);
      waitUntil(client::getStatus, status -> status.getProblemsCount() == 0);
      client.reserve(
          createRequest("patched", 20)
              .setDestination("patched")
              .setMatch(Match.newBuilder().setInPort(DiamondNetwork.H1_PORT))
              .build());
      ViewRequest request = ViewRequest.newBuilder().setSwitch("s1").setPort(5).build();
      int endCount = stream.countFrames().sentCount() + 5 * framesPerSecond;
      while (stream.countFrames().sentCount() < endCount) {
        LinkLoad load =
            client.getLoad(request).getLinksList().stream()
                .filter(link -> link.getSource().equals("s1"))
                .findFirst()
                .orElseThrow();
        assertEquals(expectedMbps, load.getLoadMbps(), expectedMbps / 4);
      }
    } finally {
      client.removeSwitch(
          RemoveSwitchRequest.newBuilder().setId("patched").setReleaseReservations(true).build());
    }
  }

  @Test
  void deposedOwnersWriteIsRejectedAndValidRulesSurviveTheTakeover() throws Exception {
    reservePath("kept", 1, VLAN_7_TO_H2);
    assertDelivered("h2", createFrame(VLAN_7));

    long keptNanos = System.nanoTime();
    List<String> keptRules = network.listAllRules();
    OpenFlowRelay.DelayedFlowMod delayed = relay.delayNextFlowMod();
    client.reserve(createRequest("stale", 1).setWaitFor(ReservationState.COMMITTED).build());
    int ownerId = delayed.sender().get(2, TimeUnit.MINUTES);
    signalController("STOP", ownerId);
    try {
      NetquorumClient survivor = client.withController(apiUrls.get(ownerId % apiUrls.size()));
      for (String id : SWITCHES) {
        waitUntil(
            () -> survivor.getOwner(GetOwnerRequest.newBuilder().setId(id).build()),
            owner -> !owner.getController().equals(Member.formatId(ownerId)));
      }
      waitUntil(
          () -> getReservation(survivor, "stale").getState(), ReservationState.INSTALLED::equals);
      releaseReservation(survivor, "stale");
      waitUntil(network::listAllRules, keptRules::equals);

      int rejectedCount = relay.getRejectedWriteCount();
      delayed.delivery().complete(null);
      waitUntil(relay::getRejectedWriteCount, count -> count > rejectedCount);
      assertEquals(keptRules, network.listAllRules());
    } finally {
      delayed.delivery().complete(null);
      signalController("CONT", ownerId);
    }
    double minimumAgeSeconds = (System.nanoTime() - keptNanos) / 1e9;
    SWITCHES.forEach(id -> assertMinimumRuleAge(id, minimumAgeSeconds));
    assertDelivered("h2", createFrame(VLAN_7));
  }

  private void signalController(String signal, int controllerId) throws Exception {
    String command = "kill -%s %d".formatted(signal, controllers.get(controllerId - 1).pid());
    assertEquals(0, new ProcessBuilder("bash", "-c", command).start().waitFor());
  }
}
