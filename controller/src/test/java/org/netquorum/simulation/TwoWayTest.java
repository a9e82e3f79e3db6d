package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.simulation.ReservationDirections.listDirections;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Match;
import org.netquorum.api.Payload;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;

/** Two-way reservations, and the admission of Ethernet services. */
class TwoWayTest extends ThreeRouteFixture {
  private static ReserveRequest createTwoWay(String id, long bandwidthMbps, long maxDelayMicros) {
    return createRequest(id, bandwidthMbps, maxDelayMicros).toBuilder()
        .setBidirectional(true)
        .build();
  }

  private static ReserveRequest.Builder createEthernet(String id, int vlan, int egressVlan) {
    return createTwoWay(id, 1, 10_000).toBuilder()
        .setWaitFor(ReservationState.COMMITTED)
        .setMatch(
            Match.newBuilder()
                .setInPort(10)
                .setVlan(vlan)
                .setEgressPort(11)
                .setEgressVlan(egressVlan));
  }

  private long countDeliveringDirections(Reservation labeled) {
    DataPlane dataPlane = deployment.getDataPlane();
    return listDirections(labeled).stream()
        .filter(direction -> dataPlane.isDelivered(direction, dataPlane.tracePacket(direction)))
        .count();
  }

  private Reservation commit(ReserveRequest.Builder request) {
    return call(ReservationServiceGrpc.getReserveMethod(), request.build());
  }

  private void assertRefused(Reason expected, String text, ReserveRequest.Builder request) {
    assertCallRefused(expected, text, ReservationServiceGrpc.getReserveMethod(), request.build());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void pairsThatShareADetourWithRoomForOneKeepBothDirectionsOrNone(long seed) {
    startCluster(seed, /* delayOfYMicros= */ 2000);
    reserve(createTwoWay("first", 60, 4000));
    reserve(
        createTwoWay("second", 60, 4000).toBuilder().setSource("b").setDestination("a").build());
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(3000);
    assertEquals(
        Map.of(ReservationState.INSTALLED, 2L, ReservationState.DOWN, 0L),
        listReservations().stream()
            .collect(Collectors.toMap(Reservation::getState, this::countDeliveringDirections)));
  }

  @Test
  void bothDirectionsAreResizedMovedAndReleasedTogether() {
    startCluster();
    Reservation created = reserve(createTwoWay("r", 10, 10_000));
    watched.addAll(listDirections(created));
    recordLosses();
    reserve(
        createRequest("back", 900, 2000).toBuilder().setSource("b").setDestination("a").build());
    call(
        ReservationServiceGrpc.getResizeMethod(),
        ResizeRequest.newBuilder().setId("r").setBandwidthMbps(200).build());
    assertEquals(Map.of("r", "azb", "back", "bxa"), readPaths());
    for (Reservation direction : watched) {
      assertEquals(200_000, deployment.getDataPlane().tracePacket(direction).rateKbps());
    }
    assertEquals(List.of(), losses);
    watched.clear();
    ReleaseRequest release = ReleaseRequest.newBuilder().setId("r").build();
    assertTrue(call(ReservationServiceGrpc.getReleaseMethod(), release).getConfirmed());
    assertEquals(0, countDeliveringDirections(created));
  }

  @Test
  void installationAndReleaseNeedTheIngressOfTheReverseDirection() {
    startCluster();
    reserve(createTwoWay("r", 10, 10_000));
    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.getSwitch(dataPlane.getSwitchIndex("b")).setControllers(List.of());
    ResizeRequest resize = ResizeRequest.newBuilder().setId("r").setBandwidthMbps(5).build();
    assertEquals(
        ReservationState.COMMITTED,
        call(ReservationServiceGrpc.getResizeMethod(), resize).getState());
    ReleaseRequest release = ReleaseRequest.newBuilder().setId("r").build();
    assertFalse(call(ReservationServiceGrpc.getReleaseMethod(), release).getConfirmed());
  }

  @Test
  void nothingMayOverlapAnEthernetSelectorAtEitherEnd() {
    startCluster();
    Reservation service = commit(createEthernet("service", 7, 8));
    assertEquals(Payload.ETHERNET, service.getPayload());
    assertEquals(service.getMatch(), commit(createEthernet("service", 7, 8)).getMatch());
    assertRefused(Reason.ALREADY_EXISTS, "different body", createEthernet("service", 7, 9));
    assertRefused(Reason.ALREADY_EXISTS, "\"service\"", createEthernet("other", 9, 8));
    assertRefused(
        Reason.MATCH_CONFLICT, "\"service\"", createEthernet("other", 9, 0).setAllowOverlap(true));
    ReserveRequest.Builder fromB =
        createRequest("other", 1, 10_000).toBuilder()
            .setSource("b")
            .setDestination("a")
            .setAllowOverlap(true)
            .setMatch(Match.newBuilder().setInPort(11).setVlan(8));
    assertRefused(Reason.MATCH_CONFLICT, "\"service\"", fromB);
    commit(createEthernet("swapped", 8, 7));
    call(
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder()
            .setId("service")
            .setWaitFor(ReservationState.COMMITTED)
            .build());
    commit(fromB);
    assertRefused(Reason.MATCH_CONFLICT, "\"other\"", createEthernet("service", 7, 8));
  }

  private static ReserveRequest.Builder createFromX(Payload payload, int vlan, String destination) {
    return createRequest("from-x-" + payload + vlan, 1, 10_000).toBuilder()
        .setSource("x")
        .setDestination(destination)
        .setPayload(payload)
        .setMatch(
            Match.newBuilder()
                .setInPort(20 + payload.getNumber())
                .setVlan(vlan)
                .setEgressPort(destination.equals("a") ? 10 : 11));
  }

  /** MINOR-201. */
  @Test
  void nothingElseDeliversToThePortAndVlanOfAnEthernetService() {
    startCluster();
    commit(createEthernet("service", 7, 8));
    for (Payload payload : List.of(Payload.IPV4, Payload.ETHERNET)) {
      assertRefused(Reason.MATCH_CONFLICT, "\"service\"", createFromX(payload, 7, "a"));
      assertRefused(Reason.MATCH_CONFLICT, "\"service\"", createFromX(payload, 8, "b"));
      assertRefused(Reason.MATCH_CONFLICT, "\"service\"", createFromX(payload, 0, "b"));
    }
    commit(createFromX(Payload.IPV4, 9, "b"));
    commit(createFromX(Payload.IPV4, 9, "b").setId("second").setSource("y"));
    assertRefused(Reason.MATCH_CONFLICT, "\"from-x-IPV49\"", createEthernet("other", 1, 9));
    commit(createFromX(Payload.ETHERNET, 7, "b"));
  }

  @Test
  void portIsReusedRightAfterAnUnconfirmedRelease() {
    startCluster();
    commit(createEthernet("old", 7, 8));
    call(
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder().setId("old").setWaitFor(ReservationState.COMMITTED).build());
    deployment
        .startCall(
            2, ReservationServiceGrpc.getReserveMethod(), createEthernet("new", 7, 8).build())
        .awaitResponse();
  }

  /** MINOR-201. */
  @Test
  void portIsNotReusedUntilTheFarEndOfItsReleasedServiceIsStopped() {
    startCluster();
    commit(createEthernet("old", 7, 8).clearWaitFor());
    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.getSwitch(dataPlane.getSwitchIndex("b")).setControllers(List.of());
    ReleaseRequest release = ReleaseRequest.newBuilder().setId("old").build();
    assertFalse(call(ReservationServiceGrpc.getReleaseMethod(), release).getConfirmed());
    ReserveRequest.Builder moved = createEthernet("new", 7, 8).setDestination("z").clearWaitFor();
    assertRefused(Reason.OVERLOADED, "reservation \"old\" is released", moved);

    dataPlane.setLinkCut(FIRST_LINK_OF_X + 1, true);
    deployment.getEvents().runFor(5000);
    assertEquals(ReservationState.INSTALLED, commit(moved).getState());
  }

  @Test
  void ethernetNeedsTwoAccessPortsAndKeepsLinksOffThem() {
    startCluster();
    ReserveRequest.Builder onLink = createEthernet("r", 0, 0);
    onLink.getMatchBuilder().setInPort(1);
    assertRefused(Reason.INVALID_ARGUMENT, "match.in_port 1 must be an access port", onLink);
    onLink.getMatchBuilder().setInPort(0);
    assertRefused(Reason.INVALID_ARGUMENT, "needs match.in_port", onLink);
    onLink.getMatchBuilder().setInPort(11);
    assertRefused(Reason.INVALID_ARGUMENT, "two VLANs", onLink.setDestination("a"));

    assertEquals(1, commit(createEthernet("local", 0, 0).setDestination("a")).getPathCount());
    Topology.Builder topology = Topology.newBuilder();
    topology.addLinks(
        deployment.getSettings().topology().getLinks(0).toBuilder()
            .setSourcePort(10)
            .setTargetPort(10));
    var refused =
        deployment
            .startCall(1, InventoryServiceGrpc.getLoadTopologyMethod(), topology.build())
            .awaitCompletion();
    assertTrue(refused.getErrorMessage().contains("match.in_port of reservation \"local\""));
  }

  @Test
  void ethernetAvoidsALinkWhoseMtuIsTooSmall() {
    startCluster();
    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.getCabling().setMtu(dataPlane.getSourcePort(2 * FIRST_LINK_OF_X), 1512);
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertEquals("y", commit(createEthernet("r", 1, 1)).getPath(1).getSwitch());
    assertEquals("x", reserve(createTwoWay("ipv4", 1, 2000)).getPath(1).getSwitch());
    assertRefused(Reason.NO_PATH, "MTU below 1526", createEthernet("s", 2, 2).setMaxDelayUs(2000));
  }
}
