package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Exclusions;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ResizeRequest;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;

/** An edit takes no bandwidth with a priority that its token lacks (MINOR-211). */
class PriorityGrantTest extends ThreeRouteFixture {
  private static ResizeRequest.Builder createEdit() {
    return ResizeRequest.newBuilder().setId("high");
  }

  private void resize(ResizeRequest.Builder request) {
    call(ReservationServiceGrpc.getResizeMethod(), request.build());
  }

  @Test
  void onlyATokenWithTheStoredPriorityGrowsOrConstrainsAReservation() {
    startCluster();
    reserve(createRequest("high", 10, 2000).toBuilder().setPriority(1).build());
    reserve(createRequest("low", 600, 2000).toBuilder().setPriority(3).build());

    deployment.setGrant(new Grant(Grant.DEFAULT_TENANT, DemandOptions.DEFAULT_PRIORITY));
    for (ResizeRequest.Builder edit :
        List.of(
            createEdit().setBandwidthMbps(1000),
            createEdit().setMaxDelayUs(9000),
            createEdit().setProtection(Protection.STANDBY),
            createEdit().setProtection(Protection.NONE),
            createEdit().setProtection(Protection.NONE).setPriority(4),
            createEdit().setPriority(4),
            createEdit().setExclude(Exclusions.newBuilder().addSwitches("y")))) {
      assertCallRefused(
          Reason.PERMISSION_DENIED,
          "highest_priority 4",
          ReservationServiceGrpc.getResizeMethod(),
          edit.build());
    }
    resize(createEdit().setBandwidthMbps(5).setDescription("smaller"));
    assertEquals(Map.of("high", "axb", "low", "axb"), readPaths());

    deployment.setGrant(new Grant(Grant.DEFAULT_TENANT, 1));
    resize(createEdit().setBandwidthMbps(1000));
    assertEquals(Map.of("high", "axb", "low", "DOWN"), readPaths());
  }
}
