package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.api.LinkStatus.Verification.MISCABLED;
import static org.netquorum.api.LinkStatus.Verification.SUSPECT;
import static org.netquorum.api.LinkStatus.Verification.VERIFIED;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.DiscoverLinksRequest;
import org.netquorum.api.DiscoveredLinks;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.LinkStatus.Verification;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationFault;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.api.ViewRequest;
import org.netquorum.api.ViewServiceGrpc;
import org.netquorum.southbound.SwitchTables;
import org.netquorum.switchmodel.Cabling;
import org.netquorum.switchmodel.PortId;

/** Link {@code i} of the triangle leads from port 1 of switch {@code i} to port 2 of the next. */
class LinkProbeTest {
  private static final long PERIOD_MILLIS = 65_000;
  private static final List<Integer> CONTROLLER_IDS = List.of(1, 2, 3);

  private final SimulatedDeployment deployment =
      new SimulatedDeployment(
          DeploymentSettings.create(3, createTriangle()), new SplittableRandom(1));
  private final DataPlane dataPlane = deployment.getDataPlane();
  private final Cabling cabling = dataPlane.getCabling();
  private List<Integer> liveIds = CONTROLLER_IDS;

  @Test
  void cablesThatAreSwappedFromTheStartCarryNoPath() {
    cabling.swapCables(new PortId(0, 1), new PortId(0, 2));
    startNetwork();

    waitUntilVerification(2000, MISCABLED, VERIFIED, MISCABLED);
    assertEquals(LinkStatus.State.DOWN, listLinks().getFirst().getState());
    assertProblem(
        "s0 is miscabled: port 1 leads to s2:1 instead of s1:2; port 2 leads to s1:2 instead of s2:1");
    assertFalse(
        deployment
            .retryCall(liveIds, ReservationServiceGrpc.getReserveMethod(), createRequest(100_000))
            .isSuccessful());
    assertEquals(List.of("s0:1 s2:1", "s0:2 s1:2"), formatLinks(discoverLinks()));

    cabling.swapCables(new PortId(0, 1), new PortId(0, 2));
    waitUntilVerification(3000, VERIFIED, VERIFIED, VERIFIED);
    assertEquals(List.of(), deployment.readStatus(1).getProblemsList());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2000})
  void swapUnderTrafficDeliversNothingElsewhere(long downMillis) {
    startVerifiedNetwork();
    Reservation first = reservePath(100_000);
    call(
        ReservationServiceGrpc.getReserveMethod(),
        createRequest(100_000).toBuilder().setId("other").setDestination("s2").build());

    if (downMillis == 0) {
      cabling.swapCables(new PortId(0, 1), new PortId(0, 2));
    } else {
      dataPlane.swapCablesWithCarrierLoss(0, 5, downMillis);
    }

    waitUntil(
        downMillis == 0 ? PERIOD_MILLIS : 1000,
        () -> {
          assertFalse(dataPlane.tracePacket(first).result() == PacketTrace.Result.DELIVERED);
          return listVerifications().equals(List.of(MISCABLED, VERIFIED, MISCABLED));
        });
    waitUntil(3000, () -> getReservation().getState() == ReservationState.DOWN);
  }

  @Test
  void pathConvertsWithoutLossToTheFormThatItsLinkCarries() {
    cabling.setMtu(new PortId(0, 1), 1504);
    startVerifiedNetwork();
    Reservation reservation = reservePath(100_000);
    // The ingress rule and the path's own egress rule.
    assertEquals(2, dataPlane.tracePacket(reservation).pathRules().size());

    cabling.setMtu(new PortId(0, 1), 1516);
    deliverUntilConverted(reservation, /* expectedRuleCount= */ 3);
    cabling.setMtu(new PortId(0, 1), 1504);
    deliverUntilConverted(reservation, /* expectedRuleCount= */ 2);
  }

  /** LOSS-640. */
  @ParameterizedTest
  @CsvSource({"1530, 3", "9000, 3", "9004, 2", "9011, 2", "9012, 3", "9216, 3"})
  void newPathHasOneLabelIfOnlyThatFitsAboveJumboPackets(int mtuBytes, int expectedRuleCount) {
    cabling.setMtu(new PortId(0, 1), mtuBytes);
    startVerifiedNetwork();
    deployment.getEvents().runFor(1000);
    assertEquals(expectedRuleCount, dataPlane.tracePacket(reservePath(100_000)).pathRules().size());
  }

  /** LOSS-640. A new owner knows no MTU until it has measured one. */
  @Test
  void restartOfAllControllersConvertsNoPathOnALinkForJumboPackets() {
    cabling.setMtu(new PortId(0, 1), 9004);
    startVerifiedNetwork();
    deployment.getEvents().runFor(1000);
    Reservation reservation = reservePath(100_000);
    deployment.getHosts().forEach(ControllerHost::killProcess);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getEvents().runFor(5000);
    dataPlane.getSwitches().forEach(SimulatedSwitch::dialControllers);
    deployment.getEvents().runFor(2 * PERIOD_MILLIS);
    assertEquals(List.of(VERIFIED, VERIFIED, VERIFIED), listVerifications());
    assertEquals(reservation.getRevision(), getReservation().getRevision());
    assertEquals(2, dataPlane.tracePacket(reservation).pathRules().size());
  }

  /** LOSS-640. */
  @ParameterizedTest
  @ValueSource(ints = {1530, 2000, 9000})
  void pathGetsOneLabelOnceItsLinkIsRaisedWithoutACarrierLoss(int mtuBytes) {
    cabling.setMtu(new PortId(0, 1), mtuBytes);
    startVerifiedNetwork();
    deployment.getEvents().runFor(10_000);
    Reservation reservation = reservePath(100_000);
    assertEquals(3, dataPlane.tracePacket(reservation).pathRules().size());
    cabling.setMtu(new PortId(0, 1), 9004);
    deployment.getEvents().runFor(PERIOD_MILLIS + 20_000);
    assertEquals(2, dataPlane.tracePacket(reservation).pathRules().size());
  }

  /** LOSS-640. */
  @Test
  void pathGetsOneLabelOnceTheLargestMtuIsLoweredWithoutACarrierLoss() {
    cabling.setMtu(new PortId(0, 1), 9300);
    startVerifiedNetwork();
    deployment.getEvents().runFor(10_000);
    Reservation reservation = reservePath(100_000);
    assertEquals(3, dataPlane.tracePacket(reservation).pathRules().size());
    cabling.setMtu(new PortId(0, 1), 9004);
    deployment.getEvents().runFor(220_000);
    assertEquals(2, dataPlane.tracePacket(reservation).pathRules().size());
  }

  /** The link has 4 bytes more than the packets of 9,100 bytes that its hosts may send. */
  @Test
  void linkForJumboPacketsOfAnotherSizeGetsSegmentsWithoutAFault() {
    cabling.setMtu(new PortId(0, 1), 9104);
    startVerifiedNetwork();
    deployment.getEvents().runFor(10_000);
    PacketTrace trace = dataPlane.tracePacket(reservePath(100_000));
    assertEquals(List.of(), getReservation().getFaultsList());
    expectFailure(
        "LOSS-640",
        "expected: <2> but was: <3>",
        () -> assertEquals(2, trace.pathRules().size(), "rules of a path with one label"));
  }

  /** WRONG-641. */
  @ParameterizedTest
  @CsvSource({"1400, true", "1500, true", "1504, false"})
  void linkThatDropsFullSizePacketsIsAFault(int mtuBytes, boolean isFault) {
    cabling.setMtu(new PortId(0, 1), mtuBytes);
    startVerifiedNetwork();
    reservePath(100_000);
    deployment.getEvents().runFor(5000);
    assertEquals(
        isFault ? List.of(ReservationFault.Reason.MTU_TOO_SMALL) : List.of(),
        getReservation().getFaultsList().stream().map(ReservationFault::getReason).toList());
  }

  /** Traces a packet every millisecond, until the rules of the earlier form are deleted too. */
  private void deliverUntilConverted(Reservation reservation, int expectedRuleCount) {
    for (int millis = 0, convertedMillis = 0; convertedMillis < 3000; millis++) {
      assertTrue(millis < PERIOD_MILLIS + 20_000, "the path is not converted");
      PacketTrace trace = dataPlane.tracePacket(reservation);
      assertTrue(dataPlane.isDelivered(reservation, trace), trace::toString);
      convertedMillis += trace.pathRules().size() == expectedRuleCount ? 1 : 0;
      deployment.getEvents().runFor(1);
    }
    assertEquals(ReservationState.INSTALLED, getReservation().getState());
  }

  @Test
  void cableToAPortWithoutALinkIsMiscabled() {
    cabling.removeCable(new PortId(0, 1));
    dataPlane.addCable(new PortId(0, 1), new PortId(1, 7));
    startNetwork();

    waitUntilVerification(5000, MISCABLED, VERIFIED, VERIFIED);
    assertProblem("port 1 leads to a port of s1 that has no link instead of s1:2");
    assertEquals(List.of("s0:1 s1:7"), formatLinks(discoverLinks()));
  }

  @Test
  void pathLeavesALinkThatLosesItsProbes() {
    startVerifiedNetwork();
    reservePath(100_000);
    cabling.setDropping(new PortId(0, 1), true);

    waitUntilVerification(PERIOD_MILLIS, SUSPECT, VERIFIED, VERIFIED);
    assertEquals(LinkStatus.State.UP, listLinks().getFirst().getState());
    assertProblem("links that have a carrier but lose their probes: 1 (s0:1 to s1:2)");
    waitUntil(
        3000,
        () ->
            getReservation().getState() == ReservationState.INSTALLED
                && getReservation().getPathCount() == 3);

    cabling.setDropping(new PortId(0, 1), false);
    waitUntilVerification(4000, VERIFIED, VERIFIED, VERIFIED);
  }

  @Test
  void lossAloneTakesNoReservationDown() {
    startVerifiedNetwork();
    long revision = reservePath(100).getRevision();
    cabling.setDropping(new PortId(0, 1), true);

    waitUntilVerification(PERIOD_MILLIS, SUSPECT, VERIFIED, VERIFIED);
    deployment.getEvents().runFor(10_000);

    assertEquals(revision, getReservation().getRevision());
    assertEquals(
        List.of(ReservationFault.Reason.LINK_SUSPECT),
        getReservation().getFaultsList().stream().map(ReservationFault::getReason).toList());
  }

  @Test
  void linkCarriesNoPathAfterACarrierLossUntilAProbeReturns() {
    startVerifiedNetwork();
    reservePath(100);
    dataPlane.setLinkCut(0, true);
    cabling.setDropping(new PortId(0, 1), true);
    waitUntil(2000, () -> getReservation().getState() == ReservationState.DOWN);
    long revision = getReservation().getRevision();

    dataPlane.setLinkCut(0, false);
    deployment.getEvents().runFor(10_000);
    assertEquals(revision, getReservation().getRevision());

    cabling.setDropping(new PortId(0, 1), false);
    waitUntil(6000, () -> getReservation().getState() == ReservationState.INSTALLED);
  }

  @Test
  void verifiedMtuIsTheLargestThatPasses() {
    cabling.setMtu(new PortId(1, 1), 1520);
    cabling.setMtu(new PortId(2, 1), 1504);
    startVerifiedNetwork();
    deployment.getEvents().runFor(4000);

    assertEquals(
        List.of(1526, 1512, 0), listLinks().stream().map(LinkStatus::getVerifiedMtu).toList());
  }

  @Test
  void takeoverKeepsEveryLinkVerified() {
    startVerifiedNetwork();
    long revision = reservePath(100_000).getRevision();
    int ownerId = deployment.getHost(1).getAssembly().getOwners().getOwner(0).controllerId();
    deployment.getHost(ownerId).killProcess();
    liveIds = CONTROLLER_IDS.stream().filter(id -> id != ownerId).toList();

    for (int count = 0; count < 200; count++) {
      deployment.getEvents().runFor(20);
      assertEquals(0, deployment.readStatus(liveIds.getFirst()).getPendingLinkCount());
    }
    assertEquals(List.of(VERIFIED, VERIFIED, VERIFIED), listVerifications());
    assertEquals(revision, getReservation().getRevision());
  }

  /** The switches have the tables of release 0.3.0, and one of them reconnects much later. */
  @Test
  void switchWithoutProbeRulesMovesNoPath() {
    startVerifiedNetwork();
    Reservation reservation = reservePath(100_000);
    deployment.getHosts().forEach(ControllerHost::killProcess);
    for (SimulatedSwitch simulatedSwitch : dataPlane.getSwitches()) {
      SwitchTables tables = simulatedSwitch.getTables();
      tables.listAllRules().stream()
          .filter(SwitchTables::isStaticRule)
          .forEach(rule -> tables.loseRule(rule.getKey()));
    }
    dataPlane.getSwitch(1).setControllers(List.of());
    deployment.getHosts().forEach(ControllerHost::startProcess);
    dataPlane.getSwitches().forEach(SimulatedSwitch::dialPeriodically);
    deployment.getEvents().runFor(20_000);
    assertEquals(VERIFIED, listVerifications().getLast());
    connectSwitches();

    waitUntilVerification(3000, VERIFIED, VERIFIED, VERIFIED);
    assertEquals(reservation.getRevision(), getReservation().getRevision());
    assertTrue(dataPlane.isDelivered(reservation, dataPlane.tracePacket(reservation)));
  }

  @Test
  void unknownNetworkIsDiscoveredAndLeftUnchanged() {
    deployment.runUntil(
        10_000, "ready", () -> deployment.getHosts().stream().allMatch(ControllerHost::isReady));
    connectSwitches();
    deployment.getEvents().runFor(2000);

    DiscoveredLinks discovered = discoverLinks();

    assertEquals(3, discovered.getNodesCount());
    assertEquals(
        List.of("1:1 2:2", "1:2 3:1", "2:1 3:2"),
        formatLinks(discovered).stream().map(text -> text.replaceAll("dpid-0*", "")).toList());
    deployment.getEvents().runFor(100);
    dataPlane
        .getSwitches()
        .forEach(each -> assertEquals(List.of(), each.getTables().listAllRules()));
  }

  /** WRONG-703. */
  @Test
  void discoveryFindsAllCablesUnderAPacketInLimit() {
    addParallelCables(/* packetInLimit= */ 10);
    DiscoveredLinks discovered = discoverLinks();
    assertEquals(48, discovered.getLinksCount());
    assertEquals(List.of(), discovered.getSkippedSwitchesList());
  }

  @Test
  void discoveryNamesTheSwitchesAtWhichFramesStillArrive() {
    addParallelCables(/* packetInLimit= */ 2);
    assertEquals(List.of("s0", "s1"), discoverLinks().getSkippedSwitchesList());
  }

  private void addParallelCables(int packetInLimit) {
    startVerifiedNetwork();
    for (int port = 10; port < 58; port++) {
      dataPlane.addCable(new PortId(0, port), new PortId(1, port));
    }
    deployment.getEvents().runFor(1000);
    dataPlane.getSwitches().forEach(each -> each.setPacketInLimit(packetInLimit));
  }

  @Test
  void discoveryListsOnlyCablesThatWorkBothWaysAndNamesUnreachableSwitches() {
    startVerifiedNetwork();
    int ruleCount = dataPlane.getSwitch(0).getTables().listAllRules().size();
    dataPlane.addCable(new PortId(0, 7), new PortId(1, 7));
    dataPlane.addCable(new PortId(0, 8), new PortId(1, 8));
    cabling.setDropping(new PortId(0, 8), true);
    dataPlane.getSwitch(2).setControllers(List.of());
    dataPlane.getSwitch(2).closeConnections();
    deployment.getEvents().runFor(1000);

    DiscoveredLinks discovered = discoverLinks();

    assertEquals(List.of("s0:7 s1:7"), formatLinks(discovered));
    assertEquals(List.of("s2"), discovered.getSkippedSwitchesList());
    assertEquals(3, listLinks().size());
    waitUntil(3000, () -> dataPlane.getSwitch(0).getTables().listAllRules().size() == ruleCount);

    call(
        InventoryServiceGrpc.getLoadTopologyMethod(),
        Topology.newBuilder()
            .addLinks(discovered.getLinks(0).toBuilder().setCapacityMbps(1).setDelayUs(1))
            .build());
    waitUntil(
        1000, () -> listVerifications().size() == 4 && listVerifications().getLast() == VERIFIED);
  }

  private static Topology createTriangle() {
    Topology.Builder topology = Topologies.createSwitches(3).toBuilder();
    for (int index = 0; index < 3; index++) {
      topology
          .addLinksBuilder()
          .setSource("s" + index)
          .setSourcePort(1)
          .setTarget("s" + (index + 1) % 3)
          .setTargetPort(2)
          .setCapacityMbps(100)
          .setDelayUs(100);
    }
    return topology.build();
  }

  private void startNetwork() {
    deployment.loadInventory();
    connectSwitches();
  }

  private void connectSwitches() {
    for (SimulatedSwitch simulatedSwitch : dataPlane.getSwitches()) {
      simulatedSwitch.setControllers(CONTROLLER_IDS);
      simulatedSwitch.dialControllers();
    }
  }

  private void startVerifiedNetwork() {
    startNetwork();
    waitUntilVerification(5000, VERIFIED, VERIFIED, VERIFIED);
    deployment.getEvents().runFor(1000);
  }

  private void waitUntilVerification(long timeoutMillis, Verification... expected) {
    waitUntil(timeoutMillis, () -> listVerifications().equals(List.of(expected)));
  }

  private void waitUntil(long timeoutMillis, BooleanSupplier condition) {
    long deadlineNanos = deployment.getNanos() + timeoutMillis * 1_000_000;
    while (!condition.getAsBoolean()) {
      assertTrue(deployment.getNanos() < deadlineNanos, () -> "timed out with " + listLinks());
      deployment.getEvents().runFor(Math.min(timeoutMillis / 100, 200));
    }
  }

  private void assertProblem(String expected) {
    deployment.getEvents().runFor(100);
    String problems = deployment.readStatus(1).getProblemsList().toString();
    assertTrue(problems.contains(expected), problems);
  }

  private List<Verification> listVerifications() {
    return listLinks().stream().map(LinkStatus::getVerification).toList();
  }

  private List<LinkStatus> listLinks() {
    return call(
            ViewServiceGrpc.getGetTopologyMethod(),
            ViewRequest.newBuilder().setPartial(true).build())
        .getLinksList();
  }

  private DiscoveredLinks discoverLinks() {
    return call(
        InventoryServiceGrpc.getDiscoverLinksMethod(), DiscoverLinksRequest.getDefaultInstance());
  }

  private static List<String> formatLinks(DiscoveredLinks discovered) {
    return discovered.getLinksList().stream()
        .map(link ->
            "%s:%d %s:%d"
                .formatted(
                    link.getSource(), link.getSourcePort(), link.getTarget(), link.getTargetPort()))
        .toList();
  }

  private static ReserveRequest createRequest(long maxDelayMicros) {
    return ReserveRequest.newBuilder()
        .setId("r")
        .setSource("s0")
        .setDestination("s1")
        .setBandwidthMbps(1)
        .setMaxDelayUs(maxDelayMicros)
        .build();
  }

  private Reservation reservePath(long maxDelayMicros) {
    return call(ReservationServiceGrpc.getReserveMethod(), createRequest(maxDelayMicros));
  }

  private Reservation getReservation() {
    return call(
        ReservationServiceGrpc.getGetReservationMethod(),
        GetReservationRequest.newBuilder().setId("r").build());
  }

  private <Q extends Message, R extends Message> R call(MethodDescriptor<Q, R> method, Q request) {
    return deployment.retryCall(liveIds, method, request).awaitResponse();
  }
}
