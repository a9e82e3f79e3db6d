package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;

/** Regression test of WRONG-810: a transit switch of a new primary path confirms its rule late. */
class OverduePrimaryTest extends ThreeRouteFixture {
  @ParameterizedTest
  @ValueSource(longs = {700, 1100})
  void installedReservationSendsOnThePathOfItsReply(long pauseMillis) {
    startCluster();
    getSwitch("x").setPaused(true);
    deployment.getEvents().schedule(pauseMillis * 1_000_000, () -> getSwitch("x").setPaused(false));
    Reservation reply =
        deployment
            .startCall(
                1,
                ReservationServiceGrpc.getReserveMethod(),
                createRequest("r", 10, 100_000).toBuilder()
                    .setProtection(Protection.STANDBY)
                    .build())
            .awaitResponse();
    assertEquals(ReservationState.INSTALLED, reply.getState());
    DataPlane dataPlane = deployment.getDataPlane();
    assertEquals(dataPlane.getDirections(reply), dataPlane.tracePacket(reply).directions());
  }
}
