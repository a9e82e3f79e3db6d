package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;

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
    topology
        .addLinksBuilder()
        .setSource("x")
        .setSourcePort(3)
        .setTarget("z")
        .setTargetPort(3)
        .setCapacityMbps(1000)
        .setDelayUs(3000);
    topology
        .addLinksBuilder()
        .setSource("x")
        .setSourcePort(4)
        .setTarget("y")
        .setTargetPort(3)
        .setCapacityMbps(100)
        .setDelayUs(3000);
    startCluster(/* seed= */ 1, topology.build());
    deployment
        .getHosts()
        .forEach(host -> host.setRecoveryTime(Instant.parse("2030-01-01T00:01:00Z")));
    grown = reserve(createRequest("grown", 10, 2000));
  }

  private void loseGrowth() {
    deployment.getEvents().runFor(1_000);
    List<Runnable> imageRestorers =
        deployment.getHosts().stream().map(ControllerHost::captureImage).toList();
    call(ReservationServiceGrpc.getResizeMethod(), createResize("grown", 900));
    getSwitch("a").setControllers(List.of());
    imageRestorers.forEach(Runnable::run);
    deployment.getHosts().forEach(ControllerHost::deleteMembershipRecord);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getEvents().runFor(15_000);
  }

  @Test
  void bandwidthIsPromisedAgainOnlyOnceTheSourceHasConnected() {
    startCluster(1000);
    loseGrowth();
    ReserveRequest request = createRequest("added", "xb", 900, 1000);
    assertReserveRefused(request.toBuilder().setDryRun(true).build());
    assertReserveRefused(request);
    assertTrue(isDelivered(grown));

    getSwitch("a").setControllers(MEMBER_IDS);
    deployment.getEvents().runFor(10_000);
    reserve(request);
  }

  @Test
  void requestsUseTheLinksAndTheBandwidthThatLostTrafficCannotReach() {
    startCluster(1500);
    loseGrowth();
    reserve(createRequest("reverse", "bx", 1500, 1000));
    reserve(createRequest("beside", "xb", 490, 1000));
    assertReserveRefused(createRequest("above", "xb", 1, 1000));
    reserve(createRequest("detour", "xb", 900, 100_000));
    assertEquals("xzb", readPaths().get("detour"));
  }

  @Test
  void reservationShrinksButNeitherGrowsNorPreempts() {
    startCluster(1000);
    reserve(createRequest("kept", "xb", 100, 1000));
    loseGrowth();
    call(ReservationServiceGrpc.getResizeMethod(), createResize("kept", 50));
    assertCallRefused(
        Reason.OVERLOADED,
        ERROR_TEXT,
        ReservationServiceGrpc.getResizeMethod(),
        createResize("kept", 200));
    List<Reservation> before = listReservations();
    assertReserveRefused(createRequest("gold", "xb", 990, 1000).toBuilder().setPriority(0).build());
    assertEquals(before, listReservations());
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
  void brokenPathWithoutAnotherRouteIsRestoredBesideLostTraffic() {
    startCluster(1000);
    reserve(createRequest("broken", "zb", 900, 100_000));
    loseGrowth();
    deployment.getDataPlane().setLinkCut(LINK_FROM_Z_TO_B, true);
    deployment.getEvents().runFor(5_000);
    expectFailure(
        "WRONG-750",
        "1800 Mbit/s",
        () ->
            assertFalse(
                readPaths().get("broken").equals("zxb") && isDelivered(grown),
                "1800 Mbit/s on 1000"));
  }

  @Test
  void victimPrefersADetourWithoutLostTraffic() {
    assertEquals("zxyb", preemptVictim(/* victimMbps= */ 100));
  }

  @Test
  void victimWithoutAnotherDetourIsMovedBesideLostTraffic() {
    String detour = preemptVictim(/* victimMbps= */ 900);
    expectFailure(
        "WRONG-750",
        "1800 Mbit/s",
        () -> assertFalse(detour.equals("zxb") && isDelivered(grown), "1800 Mbit/s on 1000"));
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
                    createRequest("deferred" + id, "xb", 900, 1000)))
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

  private boolean isDelivered(Reservation reservation) {
    DataPlane dataPlane = deployment.getDataPlane();
    return dataPlane.isDelivered(reservation, dataPlane.tracePacket(reservation));
  }
}
