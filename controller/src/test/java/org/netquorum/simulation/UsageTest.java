package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.GetUsageRequest;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationUsage;
import org.netquorum.api.ResizeRequest;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;

/** Usage reads. A simulated meter is offered exactly its rate. */
class UsageTest extends ThreeRouteFixture {
  private static final GetUsageRequest REQUEST = GetUsageRequest.newBuilder().setId("r").build();

  private ClientCall<GetUsageRequest, ReservationUsage> startRead(
      int controllerId, GetUsageRequest request) {
    return deployment.startCall(controllerId, ReservationServiceGrpc.getGetUsageMethod(), request);
  }

  @Test
  void everyControllerMeasuresBothDirectionsInOneSession() {
    startCluster();
    reserve(createRequest("other", 7, 9000));
    reserve(createRequest("r", 30, 9000).toBuilder().setBidirectional(true).build());
    String sessionToken = "";
    for (int controllerId : MEMBER_IDS) {
      ReservationUsage usage =
          startRead(controllerId, REQUEST.toBuilder().setSessionToken(sessionToken).build())
              .awaitResponse();
      assertEquals(30, usage.getRateMbps(), 1e-6);
      assertEquals(30, usage.getReverseRateMbps(), 1e-6);
      assertEquals(0, usage.getDroppedMbps());
      assertTrue(usage.getAgeMs() > 0 && usage.getAgeMs() < 100, usage::toString);
      sessionToken = usage.getSessionToken();
      assertFalse(sessionToken.isEmpty());
    }
  }

  @Test
  void busyTokenLeavesSlotsOfTheIngressToOthers() {
    startCluster();
    reserve(createRequest("r", 30, 9000));
    deployment.setBearerToken("busy");
    var busyReads = Stream.generate(() -> startRead(1, REQUEST)).limit(200).toList();
    deployment.getEvents().runFor(100);
    deployment.setBearerToken("quiet");

    assertEquals(30, startRead(2, REQUEST).awaitResponse().getRateMbps(), 1e-6);
    assertEquals(
        200 - 64,
        busyReads.stream()
            .filter(read -> read.awaitCompletion().getReason() == Reason.OVERLOADED)
            .count());
  }

  @Test
  void resizeDuringAMeasurementStartsItAgain() {
    startCluster();
    reserve(createRequest("r", 30, 9000));
    var read = startRead(1, REQUEST);
    deployment.getEvents().runFor(50);
    call(
        ReservationServiceGrpc.getResizeMethod(),
        ResizeRequest.newBuilder().setId("r").setBandwidthMbps(50).build());
    assertEquals(50, read.awaitResponse().getRateMbps(), 1e-6);
    assertFalse(read.awaitResponse().hasReverseRateMbps());
  }

  @Test
  void downReservationForwardsNothing() {
    startCluster();
    reserve(createRequest("r", 30, 2000));
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(3000);
    assertEquals(0, startRead(2, REQUEST).awaitResponse().getRateMbps());
  }

  @Test
  void unreachableIngressAndAnotherTenantGetNoFigures() {
    startCluster();
    reserve(createRequest("r", 30, 9000));
    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.getSwitch(dataPlane.getSwitchIndex("a")).setControllers(List.of());
    var method = ReservationServiceGrpc.getGetUsageMethod();
    assertCallRefused(Reason.STALE_VIEW, "ingress switch", method, REQUEST);
    deployment.setGrant(new Grant("red", DemandOptions.DEFAULT_PRIORITY));
    assertCallRefused(Reason.NOT_FOUND, "\"r\"", method, REQUEST);
  }

  @Test
  void clockStepAtTheOwnerDoesNotHideTheAge() {
    startCluster();
    reserve(createRequest("r", 30, 9000));
    for (int controllerId : MEMBER_IDS) {
      var read = startRead(controllerId, REQUEST);
      deployment.getEvents().runFor(100);
      MEMBER_IDS.stream()
          .filter(id -> id != controllerId)
          .forEach(id -> deployment.getHost(id).getProcess().stepClock(100_000_000));
      assertTrue(read.awaitResponse().getAgeMs() > 0);
      deployment.getEvents().runFor(1000);
    }
  }
}
