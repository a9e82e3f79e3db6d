package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Hop;
import org.netquorum.api.Match;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;

/**
 * Paths with segments at undeclared table limits. {@link FullTableRecoveryTest} has per-hop ones.
 */
class FullTableSegmentTest extends ThreeRouteFixture {
  private static final int PATH_COUNT = 4;

  /** Each reservation has a service rule of its own. */
  private static ReserveRequest.Builder createToPort(int port) {
    return createRequest("r" + port, 1, 10_000).toBuilder()
        .setMatch(Match.newBuilder().setInPort(port).setEgressPort(port));
  }

  private void startWithPaths() {
    startCluster();
    for (int index = 0; index < PATH_COUNT; index++) {
      reserve(createToPort(10 + index).build());
    }
    deployment.getEvents().runFor(2000);
  }

  private void commitAndRelease(ReserveRequest.Builder request) {
    call(
        ReservationServiceGrpc.getReserveMethod(),
        request.setWaitFor(ReservationState.COMMITTED).build());
    deployment.getEvents().runFor(2000);
    call(
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder().setId(request.getId()).build());
  }

  private void assertAllDeliverThrough(String transitId) {
    DataPlane dataPlane = deployment.getDataPlane();
    List<Reservation> reservations = listReservations();
    assertEquals(PATH_COUNT, reservations.size());
    for (Reservation reservation : reservations) {
      assertEquals(ReservationState.INSTALLED, reservation.getState(), reservation::toString);
      assertEquals(
          List.of("a", transitId, "b"),
          reservation.getPathList().stream().map(Hop::getSwitch).toList());
      assertTrue(dataPlane.isDelivered(reservation, dataPlane.tracePacket(reservation)));
    }
  }

  @ParameterizedTest
  @CsvSource({"a, false", "a, true", "b, false", "b, true"})
  void restorationNeedsNoFreeEntryAtEitherEnd(String switchId, boolean isDownFirst) {
    startWithPaths();
    limitTable(switchId, 0);
    commitAndRelease(createToPort(20));
    assertTrue(getSwitch(switchId).hasRefusedAsFull());
    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.setLinkCut(FIRST_LINK_OF_Y + 2, true);
    dataPlane.setLinkCut(FIRST_LINK_OF_Y, isDownFirst);
    dataPlane.setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(5000);
    dataPlane.setLinkCut(FIRST_LINK_OF_Y, false);
    deployment.getEvents().runFor(10_000);
    assertAllDeliverThrough("y");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restorationLeavesATransitSwitchThatRefusesItsSegment(boolean isLastDetour) {
    startWithPaths();
    limitTable("y", 0);
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_Y + 2, isLastDetour);
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(10_000);
    if (isLastDetour) {
      limitTable("y", 100);
      deployment.getEvents().runFor(15_000);
    }
    assertAllDeliverThrough(isLastDetour ? "y" : "z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "b"})
  void noReservationStaysInstalledWithoutASharedRuleThatItsSwitchRefuses(String switchId) {
    startWithPaths();
    var tables = getSwitch(switchId).getTables();
    getSwitch(switchId).setTableFull(true);
    tables.listRules().forEach(rule -> tables.loseRule(rule.getKey()));
    deployment.getEvents().runFor(10_000);
    if (switchId.equals("b")) {
      assertTrue(
          listReservations().stream()
              .noneMatch(reservation -> reservation.getState() == ReservationState.INSTALLED));
      getSwitch(switchId).setTableFull(false);
      deployment.getEvents().runFor(15_000);
    }
    assertAllDeliverThrough(switchId.equals("b") ? "x" : "y");
  }
}
