package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.model.Gate;
import org.netquorum.model.PortGates;

/** WRONG-240: a removed link that has a carrier delivers until its paths have left. */
class RemovalContinuityTest extends ThreeRouteFixture {
  /** Makes each command take 3 s. */
  private static final int DETOUR_SLOWDOWN = 150_000;

  private void startWithWatchedPath(boolean hasSegments) {
    startCluster();
    DataPlane dataPlane = deployment.getDataPlane();
    if (!hasSegments) {
      for (int link = 0; link < dataPlane.getLinkCount(); link++) {
        dataPlane.getCabling().setMtu(dataPlane.getSourcePort(2 * link), 1504);
      }
      deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    }
    watched.add(reserve(createRequest("r", 10, 4000)));
    deployment.getEvents().runFor(2000);
  }

  private void removeFirstLinkOfX() {
    call(
        InventoryServiceGrpc.getRemoveLinkMethod(),
        RemoveLinkRequest.newBuilder().setSwitch("a").setPort(1).build());
  }

  private PortGates getGates() {
    return deployment.getHost(1).getAssembly().getReservations().getGates();
  }

  private void assertMovedWithoutLoss() {
    deployment.getEvents().runFor(30_000);
    assertEquals(List.of(), losses);
    assertEquals(Map.of("r", "ayb"), readPaths());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ingressThatStopsAnsweringKeepsItsPathUntilTheLinkIsUnplugged(boolean unplugsLink) {
    startWithWatchedPath(/* hasSegments= */ true);
    getSwitch("y").setSlowdown(DETOUR_SLOWDOWN);
    removeFirstLinkOfX();
    getSwitch("a").setPaused(true);
    getSwitch("y").setSlowdown(1);
    deployment.getEvents().runFor(10_000);
    assertEquals(List.of(), losses);
    if (unplugsLink) {
      deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
      deployment.getEvents().runFor(5000);
      assertEquals(Gate.State.CLOSED, getGates().getGate(2 * FIRST_LINK_OF_X).state());
    } else {
      getSwitch("a").setPaused(false);
      assertMovedWithoutLoss();
    }
  }

  @Test
  void gateOfARemovedSwitchWaitsForThePathsInTransit() {
    startWithWatchedPath(/* hasSegments= */ true);
    reserve(createRequest("from-x", 10, 4000).toBuilder().setSource("x").build());
    getSwitch("x").setControllers(List.of());
    deployment.getEvents().runFor(2000);
    getSwitch("y").setSlowdown(DETOUR_SLOWDOWN);
    call(
        InventoryServiceGrpc.getRemoveSwitchMethod(),
        RemoveSwitchRequest.newBuilder().setId("x").setReleaseReservations(true).build());
    getSwitch("y").setSlowdown(1);
    assertMovedWithoutLoss();
    assertFalse(getGates().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detourWithAFullTableLeavesThePathOnTheRemovedLink(boolean hasSegments) {
    startWithWatchedPath(hasSegments);
    limitTable("y", 0);
    removeFirstLinkOfX();
    deployment.getEvents().runFor(20_000);
    assertEquals(Map.of("r", "COMMITTED"), readPaths());
    limitTable("y", 100);
    assertMovedWithoutLoss();
  }

  @Test
  void unpluggingTheRemovedLinkFreesTheEntryThatTheDetourNeeds() {
    startWithWatchedPath(/* hasSegments= */ false);
    limitTable("b", 0);
    removeFirstLinkOfX();
    deployment.getEvents().runFor(20_000);
    assertEquals(List.of(), losses);
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(5000);
    assertEquals(Map.of("r", "ayb"), readPaths());
  }
}
