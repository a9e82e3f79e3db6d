package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Link;
import org.netquorum.api.Match;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.SwitchMessage.Meter;
import org.netquorum.southbound.openflow.TransitRules;

/**
 * WRONG-750. In a lost history, a reservation from a over x to b has grown from 10 to 900 Mbit/s,
 * and switch a does not connect. Further links lead from x to y and z.
 */
class LostTrafficTest extends ThreeRouteFixture {
  private static final int LINK_FROM_X_TO_B = 1;
  private static final int LINK_FROM_Z_TO_B = 5;
  private static final String ERROR_TEXT = "each switch has connected";

  private Reservation grown;

  private void startCluster(long capacityFromXToBMbps) {
    Topology.Builder topology = createTopology(2000);
    topology.getLinksBuilder(LINK_FROM_X_TO_B).setCapacityMbps(capacityFromXToBMbps);
    topology.addLinks(createLinkFromX("z", /* port= */ 3, 1000));
    topology.addLinks(createLinkFromX("y", /* port= */ 4, 100));
    startCluster(topology);
  }

  private static Link.Builder createLinkFromX(String target, int port, long capacityMbps) {
    return Link.newBuilder()
        .setSource("x")
        .setSourcePort(port)
        .setTarget(target)
        .setTargetPort(3)
        .setCapacityMbps(capacityMbps)
        .setDelayUs(3000);
  }

  private void startCluster(Topology.Builder topology) {
    startCluster(/* seed= */ 1, topology.build());
    deployment
        .getHosts()
        .forEach(host -> host.setRecoveryTime(Instant.parse("2030-01-01T00:01:00Z")));
    grown = reserve(createRequest("grown", 10, 2000));
  }

  private void loseGrowth() {
    loseGrowth(() -> {});
  }

  private void loseGrowth(Runnable earlierWrites) {
    loseHistory(() -> {
      earlierWrites.run();
      call(ReservationServiceGrpc.getResizeMethod(), createResize("grown", 900));
    });
  }

  private void loseHistory(Runnable lostWrites) {
    deployment.getEvents().runFor(1_000);
    List<Runnable> imageRestorers =
        deployment.getHosts().stream().map(ControllerHost::captureImage).toList();
    lostWrites.run();
    getSwitch("a").setControllers(List.of());
    imageRestorers.forEach(Runnable::run);
    deployment.getHosts().forEach(ControllerHost::deleteMembershipRecord);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getEvents().runFor(15_000);
  }

  @Test
  void bandwidthIsPromisedAgainOnceTheNeighborLimitsTheSource() {
    startCluster(1000);
    loseGrowth();
    assertEquals(900, getGrownMbps());
    watched.add(grown);
    List<Long> ratesBesideRequest = new ArrayList<>();
    deployment.addObserver(
        new DeploymentObserver() {
          @Override
          public void onForwardingChanged(int switchIndex) {
            if (getSwitch("x").getTables().listRules().stream()
                .anyMatch(rule -> rule.meterId() != 0)) {
              ratesBesideRequest.add(getGrownMbps());
            }
          }
        });
    ReserveRequest request = createRequest("added", "xb", 900, 1000);
    call(ReservationServiceGrpc.getReserveMethod(), request.toBuilder().setDryRun(true).build());
    deployment.getEvents().runFor(1_000);
    assertNull(findLimitRule());
    reserve(request);
    assertTrue(Collections.max(ratesBesideRequest) <= 100, ratesBesideRequest::toString);
    assertTrue(getGrownMbps() > 80);

    getSwitch("a").setControllers(MEMBER_IDS);
    deployment.getEvents().runFor(10_000);
    assertNull(findLimitRule());
    assertEquals(1, getSwitch("x").getTables().listMeters().size());
    assertEquals(List.of(), losses);
  }

  /** WRONG-872. The request shares no link with the grown reservation. */
  @Test
  void egressPortIsPromisedAgainOnceTheNeighborLimitsTheSource() {
    Topology.Builder topology = createTopology(2000);
    topology.getNodesBuilder(1).addAccessPortsBuilder().setPort(50).setCapacityMbps(1000);
    startCluster(topology);
    Match match = Match.newBuilder().setInPort(51).setEgressPort(50).build();
    grown = reserve(createRequest("toPort", 10, 2000).toBuilder().setMatch(match).build());
    loseHistory(() -> call(ReservationServiceGrpc.getResizeMethod(), createResize("toPort", 900)));
    assertEquals(900, getGrownMbps());

    reserve(createRequest("added", "zb", 500, 3000).toBuilder().setMatch(match).build());
    assertTrue(getGrownMbps() <= 500);
    call(ReservationServiceGrpc.getResizeMethod(), createResize("added", 900));
    assertTrue(isDelivered(grown) && getGrownMbps() <= 100);
  }

  @Test
  void limitFollowsTheBookingsAndOutlastsRestarts() {
    startCluster(1000);
    loseGrowth();
    reserve(createRequest("small", "xb", 5, 1000));
    assertTrue(getGrownMbps() > 800);
    call(ReservationServiceGrpc.getResizeMethod(), createResize("small", 988));
    assertEquals(12, getGrownMbps());

    for (boolean clearsTables : List.of(false, true)) {
      deployment.getHosts().forEach(ControllerHost::cutPower);
      if (clearsTables) {
        getSwitch("x").getTables().clear();
      }
      deployment.getHosts().forEach(ControllerHost::startProcess);
      deployment.getEvents().runFor(15_000);
      assertEquals(12, getGrownMbps());
      assertEquals(2, getSwitch("x").getTables().listMeters().size());
    }

    call(
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder().setId("small").build());
    deployment.getEvents().runFor(5_000);
    assertNull(findLimitRule());
  }

  @Test
  void linkWithoutBookingsIsClosedForARequestThatNeedsAllBandwidth() {
    startCluster(1000);
    reserve(createRequest("direct", "zb", 1000, 3000));
    reserve(createRequest("transit", "zb", 1, 4000));
    call(
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder().setId("grown").build());
    loseHistory(() -> grown = reserve(createRequest("lost", 900, 2000)));
    assertTrue(isDelivered(grown));
    reserve(createRequest("added", "xb", 999, 1000));
    assertTrue(findLimitRule().isDropRule());
    assertFalse(isDelivered(grown));
  }

  @Test
  void requestsPreferTheLinksAndTheBandwidthThatLostTrafficCannotReach() {
    startCluster(1500);
    loseGrowth();
    reserve(createRequest("reverse", "bx", 1500, 1000));
    reserve(createRequest("beside", "xb", 500, 1000));
    reserve(createRequest("detour", "xb", 900, 100_000));
    assertEquals("xzb", readPaths().get("detour"));
    assertNull(findLimitRule());
    reserve(createRequest("above", "xb", 1, 1000));
    assertNotNull(findLimitRule());
  }

  @Test
  void neighborWithoutAFreeMeterLeavesTheBandwidthWithheld() {
    Topology.Builder topology = createTopology(2000);
    topology.getNodesBuilder(2).setMaxMeters(0);
    topology.addLinks(createLinkFromX("z", /* port= */ 3, 1000));
    startCluster(topology);
    reserve(createRequest("kept", "zb", 1000, 3000));
    loseGrowth();
    assertReserveRefused(createRequest("added", "zb", 900, 100_000));
    assertNull(findLimitRule());
  }

  /** WRONG-875. Three links lead from a to x, and the third is too slow to need a limit. */
  @Test
  void reservesNeitherRemoveALimitNorTakeItsMeter() {
    Topology.Builder topology = createTopology(2000);
    topology.getNodesBuilder(2).setMaxMeters(8);
    topology.addLinks(createLinkFromX("z", /* port= */ 3, 1000));
    topology.addLinks(createLinkFromX("a", /* port= */ 4, 1000).setTargetPort(4));
    topology.addLinks(createLinkFromX("a", /* port= */ 5, 1).setTargetPort(5));
    startCluster(topology);
    loseGrowth();
    reserve(createRequest("added", "xb", 900, 1000));
    for (int index = 0; index < 5; index++) {
      reserve(createRequest("small" + index, "xz", 1, 3000));
    }
    assertReserveRefused(createRequest("last", "xz", 1, 3000).toBuilder().setDryRun(true).build());
    assertReserveRefused(createRequest("last", "xz", 1, 3000));
    deployment.getEvents().runFor(5_000);
    assertTrue(getGrownMbps() <= 100);
    assertEquals(8, getSwitch("x").getTables().listMeters().size());

    getSwitch("a").setControllers(MEMBER_IDS);
    deployment.getEvents().runFor(10_000);
    reserve(createRequest("last", "xz", 1, 3000));
  }

  /** WRONG-876. */
  @Test
  void portSpeedBoundsALinkWhoseCapacityTheLostHistoryHasRaised() {
    Topology.Builder topology = createTopology(2000);
    topology.getLinksBuilder(FIRST_LINK_OF_X).setCapacityMbps(100);
    startCluster(topology);
    getSwitch("x").setPortSpeed(/* port= */ 1, 1000);
    loseGrowth(() ->
        call(
            InventoryServiceGrpc.getLoadTopologyMethod(),
            Topology.newBuilder()
                .addLinks(createTopology(2000).getLinks(FIRST_LINK_OF_X))
                .build()));
    assertEquals(900, getGrownMbps());
    reserve(createRequest("added", "xb", 800, 1000));
    assertTrue(isDelivered(grown) && getGrownMbps() <= 200);
  }

  /** OUTAGE-877. */
  @Test
  void limitPassesTheBurstsOfAllReservationsOfItsLink() {
    startCluster(1000);
    IntStream.range(0, 9).forEach(index -> reserve(createRequest("r" + index, 10, 2000)));
    loseHistory(() -> {});
    reserve(createRequest("added", "xb", 880, 1000));
    long sourceKilobits =
        getSwitch("a").getTables().listMeters().stream().mapToLong(Meter::burstKilobits).sum();
    Meter limitMeter = findLimitMeter().orElseThrow();
    // The labels add a fifth to the shortest frames.
    assertTrue(5 * limitMeter.burstKilobits() >= 6 * sourceKilobits, limitMeter::toString);

    deployment.getHosts().forEach(ControllerHost::cutPower);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getEvents().runFor(15_000);
    assertEquals(limitMeter, findLimitMeter().orElseThrow());
  }

  @Test
  void lowestLimitPassesBandwidthThatIsBookedTowardAnotherLink() {
    Topology.Builder topology = createTopology(2000);
    topology.getLinksBuilder(FIRST_LINK_OF_Z).setCapacityMbps(100);
    topology.addLinks(createLinkFromX("z", /* port= */ 3, 1000));
    startCluster(topology);
    reserve(createRequest("side", "az", 800, 4000));
    reserve(createRequest("local", "xb", 900, 1000));
    loseGrowth(() -> {
      for (String id : List.of("side", "local")) {
        call(
            ReservationServiceGrpc.getReleaseMethod(),
            ReleaseRequest.newBuilder().setId(id).build());
      }
    });
    assertEquals("xb", readPaths().get("local"));
    expectFailure(
        "WRONG-750", "1800 Mbit/s", () -> assertTrue(getGrownMbps() <= 100, "1800 Mbit/s on 1000"));
  }

  @Test
  void requestThatNoLimitMakesFitChangesNothing() {
    startCluster(1000);
    reserve(createRequest("kept", "xb", 100, 1000));
    loseGrowth();
    call(ReservationServiceGrpc.getResizeMethod(), createResize("kept", 50));
    deployment.getEvents().runFor(1_000);
    long grownMbps = getGrownMbps();
    List<Reservation> before = listReservations();
    ReserveRequest request = createRequest("above", "xb", 939, 1000);
    assertReserveRefused(request.toBuilder().setDryRun(true).build());
    var refused =
        deployment
            .startCall(2, ReservationServiceGrpc.getReserveMethod(), request)
            .awaitCompletion();
    expectFailure(
        "OUTAGE-871",
        ERROR_TEXT,
        () -> assertTrue(refused.isSuccessful(), refused::getErrorMessage));
    assertCallRefused(
        Reason.OVERLOADED,
        ERROR_TEXT,
        ReservationServiceGrpc.getResizeMethod(),
        createResize("kept", 989));
    assertReserveRefused(createRequest("gold", "xb", 990, 1000).toBuilder().setPriority(0).build());
    assertEquals(before, listReservations());
    assertEquals(grownMbps, getGrownMbps());
  }

  @Test
  void pathOfTheBackupIsInstalledAgainBesideALimitedSource() {
    startCluster(1000);
    reserve(createRequest("released", "xb", 900, 1000));
    loseGrowth(() ->
        call(
            ReservationServiceGrpc.getReleaseMethod(),
            ReleaseRequest.newBuilder().setId("released").build()));
    assertEquals("xb", readPaths().get("released"));
    assertTrue(getGrownMbps() <= 100);
  }

  @Test
  void switchWithoutCarrierWithholdsNothing() {
    startCluster(1000);
    loseGrowth();
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(200);
    reserve(createRequest("added", "xb", 900, 1000));
  }

  @Test
  void brokenPathPrefersARouteWithoutLostTraffic() {
    startCluster(1000);
    reserve(createRequest("broken", "zb", 100, 100_000));
    loseGrowth();
    deployment.getDataPlane().setLinkCut(LINK_FROM_Z_TO_B, true);
    deployment.getEvents().runFor(5_000);
    assertEquals("zxyb", readPaths().get("broken"));
  }

  @Test
  void brokenPathWithoutAnotherRouteIsRestoredBesideALimitedSource() {
    startCluster(1000);
    reserve(createRequest("broken", "zb", 900, 100_000));
    loseGrowth();
    deployment.getDataPlane().setLinkCut(LINK_FROM_Z_TO_B, true);
    deployment.getEvents().runFor(5_000);
    assertEquals("zxb", readPaths().get("broken"));
    assertTrue(isDelivered(grown) && getGrownMbps() <= 100);
  }

  @Test
  void restorationPrecedesTheLimitThatItNeeds() {
    startCluster(1000);
    Reservation broken = reserve(createRequest("broken", "zb", 900, 100_000));
    loseGrowth();
    deployment.getDataPlane().setLinkCut(LINK_FROM_Z_TO_B, true);
    var oldTrace = deployment.getDataPlane().tracePacket(broken);
    for (int millis = 0;
        millis < 5_000 && oldTrace.equals(deployment.getDataPlane().tracePacket(broken));
        millis++) {
      deployment.getEvents().runFor(1);
    }
    expectFailure(
        "WRONG-750", "1800 Mbit/s", () -> assertTrue(getGrownMbps() <= 100, "1800 Mbit/s on 1000"));
  }

  @Test
  void victimPrefersADetourWithoutLostTraffic() {
    assertEquals("zxyb", preemptVictim(/* victimMbps= */ 100));
  }

  @Test
  void victimWithoutAnotherDetourIsMovedBesideALimitedSource() {
    assertEquals("zxb", preemptVictim(/* victimMbps= */ 900));
    assertTrue(isDelivered(grown) && getGrownMbps() <= 100);
  }

  /** Returns the path of the victim after its preemption on the link from z to b. */
  private String preemptVictim(long victimMbps) {
    startCluster(1000);
    loseGrowth();
    reserve(createRequest("victim", "zb", victimMbps, 100_000));
    reserve(createRequest("gold", "zb", 950, 3000).toBuilder().setPriority(0).build());
    deployment.getEvents().runFor(3_000);
    return readPaths().get("victim");
  }

  /** OUTAGE-831. The leader defers each of the refused writes for 1 s. */
  @Test
  void deferredWritesDoNotDelayTheRestorationOfADeadControllersShare() {
    startCluster(1000);
    loseGrowth();
    List<Reservation> reservations =
        IntStream.range(0, 12)
            .mapToObj(index -> reserve(createRequest("r" + index, "zb", 5, 100_000)))
            .toList();
    var calls =
        MEMBER_IDS.stream()
            .map(id ->
                deployment.startCall(
                    id,
                    ReservationServiceGrpc.getReserveMethod(),
                    createRequest("deferred" + id, "xb", 990, 1000)))
            .toList();
    calls.forEach(call -> assertEquals(Reason.OVERLOADED, call.awaitCompletion().getReason()));
    deployment.getEvents().runFor(100);
    DataPlane dataPlane = deployment.getDataPlane();
    var oldTraces = reservations.stream().map(dataPlane::tracePacket).toList();

    List.copyOf(deployment.getHosts()).getLast().cutPower();
    dataPlane.setLinkCut(LINK_FROM_Z_TO_B, true);
    deployment.getEvents().runFor(1_200);
    for (Reservation reservation : reservations) {
      assertFalse(
          oldTraces.contains(dataPlane.tracePacket(reservation)),
          reservation.getId() + " still uses the cut link");
      assertTrue(isDelivered(reservation));
    }
  }

  private static ReserveRequest createRequest(
      String id, String ends, long bandwidthMbps, long maxDelayMicros) {
    return createRequest(id, bandwidthMbps, maxDelayMicros).toBuilder()
        .setSource(ends.substring(0, 1))
        .setDestination(ends.substring(1))
        .build();
  }

  private static ResizeRequest createResize(String id, long bandwidthMbps) {
    return ResizeRequest.newBuilder().setId(id).setBandwidthMbps(bandwidthMbps).build();
  }

  private void assertReserveRefused(ReserveRequest request) {
    assertCallRefused(
        Reason.OVERLOADED, ERROR_TEXT, ReservationServiceGrpc.getReserveMethod(), request);
  }

  private FlowRule findLimitRule() {
    return getSwitch("x").getTables().findRule(TransitRules.getLimitKey(/* inPort= */ 1));
  }

  private Optional<Meter> findLimitMeter() {
    FlowRule limitRule = findLimitRule();
    return getSwitch("x").getTables().listMeters().stream()
        .filter(meter -> limitRule != null && meter.meterId() == limitRule.meterId())
        .findAny();
  }

  /** Returns the rate that the meters of a and x admit for the grown reservation. */
  private long getGrownMbps() {
    long limitKbps = findLimitMeter().map(Meter::rateKbps).orElse(Long.MAX_VALUE);
    return Math.min(limitKbps, deployment.getDataPlane().tracePacket(grown).rateKbps()) / 1000;
  }

  private boolean isDelivered(Reservation reservation) {
    DataPlane dataPlane = deployment.getDataPlane();
    return dataPlane.isDelivered(reservation, dataPlane.tracePacket(reservation));
  }
}
