package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.Exclusions;
import org.netquorum.api.Hop;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Protection;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;

/** A path that should move does so once it can (WRONG-681, WRONG-682, OUTAGE-684, OUTAGE-732). */
class PendingMoveTest extends ThreeRouteFixture {
  private static final Exclusions DUCT = Exclusions.newBuilder().addRiskGroups("duct").build();

  @Test
  void pathLeavesAnExcludedLinkOnceAReleaseFreesTheDetour() {
    startCluster();
    addToRiskGroup(FIRST_LINK_OF_Z);
    watched.add(reserve(createRequest("r", 60, 10_000).toBuilder().setExclude(DUCT).build()));
    reserve(createRequest("bulk", 60, 10_000).toBuilder().setDestination("y").build());
    addToRiskGroup(FIRST_LINK_OF_X, FIRST_LINK_OF_Z);
    advanceMillis(TWO_MINUTES_MILLIS);
    assertEquals("axb", readPaths().get("r"));
    release("bulk");
    advanceMillis(60_000);
    assertEquals(Map.of("r", "ayb"), readPaths());
    assertEquals(List.of(), losses);
  }

  @Test
  void pathReturnsOnceAReleaseFreesTheRepairedRoute() {
    startCluster();
    reserve(createRequest("r", 600, 10_000));
    setLinkCut(FIRST_LINK_OF_X + 1, true);
    reserve(createRequest("bulk", 600, 10_000).toBuilder().setDestination("x").build());
    setLinkCut(FIRST_LINK_OF_X + 1, false);
    advanceMillis(TWO_MINUTES_MILLIS);
    assertEquals("azb", readPaths().get("r"));
    release("bulk");
    advanceMillis(60_000);
    assertEquals(Map.of("r", "axb"), readPaths());
  }

  @Test
  void standbyReturnsAlthoughThePrimaryPathHasNoReasonTo() {
    startCluster(/* seed= */ 1, /* delayOfYMicros= */ 1050);
    reserve(createProtected().build());
    setLinkCut(FIRST_LINK_OF_X, true);
    assertEquals("ayb+azb", readPair());
    setLinkCut(FIRST_LINK_OF_X, false);
    advanceMillis(TWO_MINUTES_MILLIS);
    assertEquals("ayb+axb", readPair());
  }

  @Test
  void standbyIsRetiredIfBothPathsJoinAnExcludedRiskGroup() {
    startCluster();
    addToRiskGroup(FIRST_LINK_OF_Z);
    watched.add(reserve(createProtected().setExclude(DUCT).build()));
    addToRiskGroup(FIRST_LINK_OF_X, FIRST_LINK_OF_Y, FIRST_LINK_OF_Z);
    advanceMillis(60_000);
    assertEquals("axb+", readPair());
    assertEquals(List.of(), losses);
  }

  @Test
  void resizesDelayNeitherADrainNorTheNextStandbyPath() {
    startCluster();
    reserve(createProtected().build());
    // The source answers more slowly than the resizes come.
    getSwitch("a").setSlowdown(2000);
    for (int step = 0; step < 500; step++) {
      deployment.startCall(
          1,
          ReservationServiceGrpc.getResizeMethod(),
          ResizeRequest.newBuilder().setId("r").setBandwidthMbps(11 + step % 80).build());
      if (step == 25) {
        deployment.startCall(
            2,
            InventoryServiceGrpc.getStartDrainMethod(),
            DrainElementRequest.newBuilder().setSwitch("x").build());
      }
      advanceMillis(20);
    }
    assertEquals("ayb+azb", readPair());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainEndsInAPartialPartition(boolean cutsOffLeader) {
    startCluster();
    assertDrainEndsInAPartialPartition(cutsOffLeader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainEndsInAPartialPartitionBeforeTheFinalization(boolean cutsOffLeader) throws IOException {
    startFirstVersionCluster();
    assertDrainEndsInAPartialPartition(cutsOffLeader);
  }

  private void assertDrainEndsInAPartialPartition(boolean cutsOffLeader) {
    for (int index = 0; index < 6; index++) {
      reserve(createRequest("r" + index, 1, 10_000));
    }
    int leaderId = deployment.findLeader().orElseThrow().getId();
    deployment
        .getNetwork()
        .partition(
            List.of(leaderId % 3 + 1), List.of(cutsOffLeader ? leaderId : (leaderId + 1) % 3 + 1));
    advanceMillis(10_000);
    call(
        InventoryServiceGrpc.getStartDrainMethod(),
        DrainElementRequest.newBuilder().setSwitch("x").build());
    advanceMillis(20_000);
    assertEquals(List.of("ayb"), readPaths().values().stream().distinct().toList());
  }

  private static ReserveRequest.Builder createProtected() {
    return createRequest("r", 10, 10_000).toBuilder().setProtection(Protection.STANDBY);
  }

  private void addToRiskGroup(int... linkIndexes) {
    Topology.Builder topology = deployment.getSettings().topology().toBuilder();
    for (int index : linkIndexes) {
      topology.getLinksBuilder(index).addRiskGroups("duct");
    }
    call(InventoryServiceGrpc.getLoadTopologyMethod(), topology.build());
  }

  private void setLinkCut(int linkIndex, boolean isCut) {
    deployment.getDataPlane().setLinkCut(linkIndex, isCut);
    advanceMillis(5000);
  }

  private void release(String id) {
    call(ReservationServiceGrpc.getReleaseMethod(), ReleaseRequest.newBuilder().setId(id).build());
  }

  private void advanceMillis(long millis) {
    deployment.getEvents().runFor(millis);
  }

  private String readPair() {
    Reservation reservation = listReservations().getFirst();
    return formatHops(reservation.getPathList())
        + "+"
        + formatHops(reservation.getStandbyPathList());
  }

  private static String formatHops(List<Hop> hops) {
    return hops.stream().map(Hop::getSwitch).collect(Collectors.joining());
  }
}
