package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Exclusions;
import org.netquorum.api.Hop;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.server.ControllerAssembly;

/** The reply to an edit is about that edit. */
class EditReplyTest extends ThreeRouteFixture {
  /** WRONG-603. */
  @Test
  void retrySucceedsAfterItsExcludedSwitchIsRemovedUntilTheReservationIsReleased() {
    startCluster();
    reserve(createRequest("r", 10, 10_000));
    ResizeRequest.Builder edit = createEdit("x").setRequestId(7);
    var resizeMethod = ReservationServiceGrpc.getResizeMethod();
    long revision = call(resizeMethod, edit.build()).getRevision();
    call(
        InventoryServiceGrpc.getRemoveSwitchMethod(),
        RemoveSwitchRequest.newBuilder().setId("x").build());

    ResizeRequest retry = edit.setRetryAgeMs(1000).build();
    assertEquals(revision, call(resizeMethod, retry).getRevision());
    assertCallRefused(Reason.INVALID_ARGUMENT, "\"x\"", resizeMethod, createEdit("x").build());

    call(ReservationServiceGrpc.getReleaseMethod(), ReleaseRequest.newBuilder().setId("r").build());
    assertCallRefused(Reason.NOT_FOUND, "released", resizeMethod, retry);
    reserve(createRequest("r", 10, 10_000));
    assertCallRefused(Reason.NOT_FOUND, "released", resizeMethod, retry);
  }

  /** WRONG-604. A reroute changes no value of the reservation but its path. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replyIgnoresALaterWriteThatMovesThePath(boolean isReroute) {
    Topology.Builder topology = createTopology(/* delayOfYMicros= */ 2000);
    topology.getNodesBuilder(0).setFlowCacheLagMs(1500);
    startCluster(/* seed= */ 1, topology.build());
    reserve(createRequest("r", 10, 10_000));
    var first =
        deployment.startCall(1, ReservationServiceGrpc.getResizeMethod(), createEdit("x").build());
    deployment.getEvents().runFor(200);
    Reservation committed = listReservations().getFirst();
    assertEquals(
        List.of("a", "y", "b"), committed.getPathList().stream().map(Hop::getSwitch).toList());

    Reservation later;
    if (isReroute) {
      Topology.Builder fasterZ = Topology.newBuilder();
      fasterZ.addLinks(topology.getLinks(FIRST_LINK_OF_Z).toBuilder().setDelayUs(1));
      call(InventoryServiceGrpc.getLoadTopologyMethod(), fasterZ.build());
      later =
          call(
              ReservationServiceGrpc.getRerouteMethod(),
              RerouteRequest.newBuilder().setId("r").build());
    } else {
      later = call(ReservationServiceGrpc.getResizeMethod(), createEdit("y").build());
    }

    assertTrue(later.getRevision() > committed.getRevision());
    assertEquals(ReservationState.INSTALLED, later.getState());
    Reservation reply = first.awaitResponse();
    assertEquals(
        List.of(committed.getRevision(), committed.getExclude(), committed.getPathList()),
        List.of(reply.getRevision(), reply.getExclude(), reply.getPathList()));
  }

  /** WRONG-821. */
  @Test
  void rerouteAtALaggingControllerUsesTheLoadThatPrecededIt() {
    startCluster();
    reserve(createRequest("r", 10, 10_000));
    int leaderId = deployment.findLeader().orElseThrow().getId();
    int followerId = leaderId % MEMBER_IDS.size() + 1;
    int otherId = followerId % MEMBER_IDS.size() + 1;
    deployment.setDropFilter((_, receiverId, topic, _) ->
        receiverId == followerId && topic == ControllerAssembly.CONSENSUS_TOPIC);
    Topology.Builder fasterZ = Topology.newBuilder();
    for (int link : List.of(FIRST_LINK_OF_Z, FIRST_LINK_OF_Z + 1)) {
      fasterZ.addLinks(
          createTopology(/* delayOfYMicros= */ 2000).getLinks(link).toBuilder().setDelayUs(1));
    }
    deployment
        .startCall(otherId, InventoryServiceGrpc.getLoadTopologyMethod(), fasterZ.build())
        .awaitResponse();
    var reroute =
        deployment.startCall(
            followerId,
            ReservationServiceGrpc.getRerouteMethod(),
            RerouteRequest.newBuilder().setId("r").build());
    deployment.getEvents().runFor(20);
    deployment.setDropFilter(null);

    assertEquals(
        List.of("a", "z", "b"),
        reroute.awaitResponse().getPathList().stream().map(Hop::getSwitch).toList());
  }

  private static ResizeRequest.Builder createEdit(String excludedSwitch) {
    return ResizeRequest.newBuilder()
        .setId("r")
        .setExclude(Exclusions.newBuilder().addSwitches(excludedSwitch));
  }
}
