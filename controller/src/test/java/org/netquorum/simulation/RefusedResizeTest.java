package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;

/** A full table that refuses the new path of a resize does not stop the old one (OUTAGE-686). */
class RefusedResizeTest extends ThreeRouteFixture {
  @Test
  void unconfirmedEarlierPathSurvivesTheFailureOfItsSourcesOwner() {
    Topology.Builder topology = Topology.newBuilder();
    List.of("a", "b", "x").forEach(id -> topology.addNodesBuilder().setId(id));
    topology.getNodesBuilder(0).setFlowCacheLagMs(1500);
    topology
        .addLinksBuilder()
        .setSource("a")
        .setSourcePort(1)
        .setTarget("x")
        .setTargetPort(3)
        .setCapacityMbps(1000)
        .setDelayUs(100);
    for (int port = 1; port <= 2; port++) {
      topology
          .addLinksBuilder()
          .setSource("x")
          .setSourcePort(port)
          .setTarget("b")
          .setTargetPort(port)
          .setCapacityMbps(port == 1 ? 10 : 100)
          .setDelayUs(100L * port);
    }
    startCluster(/* seed= */ 1, topology.build());
    int ownerId = deployment.getHost(1).getAssembly().getOwners().getOwner(0).controllerId();
    Reservation reservation =
        call(
            ReservationServiceGrpc.getReserveMethod(),
            createRequest("r", 5, 10_000).toBuilder()
                .setWaitFor(ReservationState.COMMITTED)
                .build());
    deployment.getEvents().runFor(300);
    watched.add(reservation);
    limitTable("x", /* freeCount= */ 0);
    call(
        ReservationServiceGrpc.getResizeMethod(),
        ResizeRequest.newBuilder()
            .setId("r")
            .setBandwidthMbps(50)
            .setWaitFor(ReservationState.COMMITTED)
            .build());
    deployment.getEvents().runFor(100);
    deployment.getHost(ownerId).killProcess();
    deployment.getEvents().runFor(20_000);
    recordLosses();
    assertEquals(List.of(), losses);
    assertEquals(ReservationState.COMMITTED, listReservations().getFirst().getState());
  }
}
