package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.simulation.ReservationDirections.listDirections;

import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Match;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.TableKind;

/** Two-way reservations against the declared limits of one switch or access port. */
class TwoWayLimitsTest extends ThreeRouteFixture {
  private void startWithLimit(String switchId, Consumer<Node.Builder> limit) {
    startCluster();
    Topology.Builder topology = Topology.newBuilder();
    limit.accept(topology.addNodesBuilder().setId(switchId));
    call(InventoryServiceGrpc.getLoadTopologyMethod(), topology.build());
    Node node = topology.getNodes(0);
    if (node.hasMaxRules()) {
      getSwitch(switchId).getTables().model.setMaxRuleCount(node.getMaxRules());
    }
    if (node.hasMaxMeters()) {
      getSwitch(switchId).getTables().model.setMaxMeterCount(node.getMaxMeters());
    }
    deployment.getEvents().runFor(2000);
  }

  private static ReserveRequest createService(
      int vlan, int inPort, int egressPort, long bandwidthMbps) {
    return createRequest("r" + vlan, bandwidthMbps, 10_000).toBuilder()
        .setBidirectional(true)
        .setMatch(Match.newBuilder().setInPort(inPort).setVlan(vlan).setEgressPort(egressPort))
        .build();
  }

  /** Each service has ports of its own, so it shares no egress rule. Returns their number. */
  private int reserveUntilRefused(String limitName) {
    for (int count = 0; ; count++) {
      var call =
          deployment.retryCall(
              MEMBER_IDS,
              ReservationServiceGrpc.getReserveMethod(),
              createService(count + 1, 10 + count, 10 + count, 1));
      if (!call.isSuccessful()) {
        assertEquals(Reason.NO_CAPACITY, call.getReason(), call::toString);
        assertTrue(call.getErrorMessage().contains(limitName), call::toString);
        return count;
      }
    }
  }

  private void assertAllDeliver() {
    DataPlane dataPlane = deployment.getDataPlane();
    for (Reservation reservation : listReservations()) {
      assertEquals(ReservationState.INSTALLED, reservation.getState(), reservation::toString);
      for (Reservation direction : listDirections(reservation)) {
        assertTrue(dataPlane.isDelivered(direction, dataPlane.tracePacket(direction)));
      }
    }
  }

  private void checkRestorationAndReuse(int count, String limitName) {
    assertAllDeliver();
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(15_000);
    assertAllDeliver();
    for (Reservation reservation : listReservations()) {
      call(
          ReservationServiceGrpc.getReleaseMethod(),
          ReleaseRequest.newBuilder().setId(reservation.getId()).build());
    }
    deployment.getEvents().runFor(5000);
    assertEquals(count, reserveUntilRefused(limitName));
  }

  /** Consecutive limits leave each possible remainder for the last reservation. */
  @ParameterizedTest
  @CsvSource({"a, 31", "a, 32", "a, 33", "a, 34", "b, 31", "b, 32", "b, 33", "b, 34"})
  void eachEndBooksAnIngressAndAnEgress(String switchId, int furtherRuleCount) {
    startWithLimit(
        switchId, node -> node.setMaxRules(TableKind.FIXED_RULE_COUNT + furtherRuleCount));
    int count = reserveUntilRefused("max_rules");
    assertTrue(count >= 3, "count: " + count);
    assertFalse(getSwitch(switchId).hasRefusedAsFull());
    checkRestorationAndReuse(count, "max_rules");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void eachEndBooksAMeter(String switchId) {
    startWithLimit(switchId, node -> node.setMaxMeters(5));
    assertEquals(4, reserveUntilRefused("max_meters"));
    checkRestorationAndReuse(4, "max_meters");
  }

  @ParameterizedTest
  @CsvSource({"a, 10, true", "a, 10, false", "b, 11, true", "b, 11, false"})
  void accessPortIsBookedInBothDirections(String switchId, int port, boolean isInbound) {
    startWithLimit(
        switchId, node -> node.addAccessPortsBuilder().setPort(port).setCapacityMbps(100));
    Match.Builder match = Match.newBuilder().setVlan(9);
    ReserveRequest.Builder oneWay = createRequest("one-way", 40, 10_000).toBuilder();
    if (isInbound) {
      oneWay
          .setSource(switchId)
          .setDestination("x")
          .setMatch(match.setInPort(port).setEgressPort(20));
    } else {
      oneWay
          .setSource("x")
          .setDestination(switchId)
          .setMatch(match.setInPort(20).setEgressPort(port));
    }
    reserve(oneWay.build());
    String text = "port " + port;
    var reserveMethod = ReservationServiceGrpc.getReserveMethod();
    assertCallRefused(Reason.NO_CAPACITY, text, reserveMethod, createService(1, 10, 11, 61));
    reserve(createService(1, 10, 11, 50));
    var resizeMethod = ReservationServiceGrpc.getResizeMethod();
    ResizeRequest.Builder resize = ResizeRequest.newBuilder().setId("r1");
    assertCallRefused(Reason.NO_CAPACITY, text, resizeMethod, resize.setBandwidthMbps(61).build());
    call(resizeMethod, resize.setBandwidthMbps(60).build());
    assertAllDeliver();
    assertCallRefused(
        Reason.NO_CAPACITY,
        text,
        reserveMethod,
        oneWay.setId("late").setBandwidthMbps(1).setMatch(match.setVlan(10)).build());
  }
}
