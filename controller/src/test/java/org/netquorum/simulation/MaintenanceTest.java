package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Drain;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListDrainsRequest;
import org.netquorum.api.ListDrainsResponse;
import org.netquorum.api.Reason;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.Topology;

/** Drains, and the return of paths. */
class MaintenanceTest extends ThreeRouteFixture {
  private static DrainElementRequest createElement(String switchId, int port) {
    return DrainElementRequest.newBuilder().setSwitch(switchId).setPort(port).build();
  }

  private ListDrainsResponse setDrained(String switchId, int port, boolean isDrained) {
    return call(
        isDrained
            ? InventoryServiceGrpc.getStartDrainMethod()
            : InventoryServiceGrpc.getEndDrainMethod(),
        createElement(switchId, port));
  }

  private List<Drain> listDrains() {
    return call(InventoryServiceGrpc.getListDrainsMethod(), ListDrainsRequest.getDefaultInstance())
        .getDrainsList();
  }

  @ParameterizedTest
  @CsvSource({"x, 0", "a, 1", "x, 2"})
  void drainMovesWhatFitsListsTheRestAndItsEndReturnsThePaths(String switchId, int port) {
    startCluster();
    watched.add(reserve(createRequest("small", 10, 10_000)));
    watched.add(reserve(createRequest("large", 200, 10_000)));
    watched.add(reserve(createRequest("urgent", 1, 2000)));
    setDrained(switchId, port, true);
    deployment.getEvents().runFor(3000);
    assertEquals(Map.of("small", "ayb", "large", "azb", "urgent", "axb"), readPaths());
    Drain drain = listDrains().getFirst();
    assertEquals(List.of(switchId, port), List.of(drain.getSwitch(), drain.getPort()));
    assertEquals(1, drain.getRemainingCount());
    assertEquals(List.of("urgent"), drain.getRemainingIdsList());
    assertTrue(drain.getBlocked());

    assertEquals(List.of(), setDrained(switchId, port, false).getDrainsList());
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertEquals(Map.of("small", "axb", "large", "axb", "urgent", "axb"), readPaths());
    assertEquals(List.of(), losses);
  }

  @ParameterizedTest
  @CsvSource({"x, 2", "b, 1"})
  void drainCountsAPathThatStillCrossesItsRemovedLink(String switchId, int port) {
    startCluster();
    reserve(createRequest("r", 1, 10_000));
    SimulatedSwitch source = deployment.getDataPlane().getSwitches().getFirst();
    source.setPaused(true);
    setDrained(switchId, port, true);
    call(
        InventoryServiceGrpc.getRemoveLinkMethod(),
        RemoveLinkRequest.newBuilder().setSwitch("x").setPort(2).setForce(true).build());
    assertEquals(List.of("r"), listDrains().getFirst().getRemainingIdsList());

    source.setPaused(false);
    deployment.getEvents().runFor(10_000);
    assertEquals(Map.of("r", "ayb"), readPaths());
    assertEquals(0, listDrains().getFirst().getRemainingCount());
  }

  @Test
  void drainSurvivesAReloadAndARestartAndEitherEndOfItsLinkEndsIt() {
    startCluster();
    setDrained("a", 1, true);
    assertEquals(1, setDrained("x", 1, true).getDrainsCount());
    Topology.Builder topology = deployment.getSettings().topology().toBuilder();
    topology.getNodesBuilder(0).setMaxRules(1000);
    call(InventoryServiceGrpc.getLoadTopologyMethod(), topology.build());
    deployment.getHosts().forEach(ControllerHost::killProcess);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    assertEquals(
        List.of(
            Drain.newBuilder().setSwitch("a").setPort(1).setTarget("x").setTargetPort(1).build()),
        listDrains());
    assertEquals(List.of(), setDrained("x", 1, false).getDrainsList());
    for (DrainElementRequest absent : List.of(createElement("a", 9), createElement("q", 0))) {
      var refused =
          deployment.retryCall(MEMBER_IDS, InventoryServiceGrpc.getStartDrainMethod(), absent);
      assertEquals(Reason.NOT_FOUND, refused.awaitCompletion().getReason());
    }
  }

  @Test
  void requestsAvoidADrainButMayEndAtADrainedSwitch() {
    startCluster();
    setDrained("x", 0, true);
    reserve(createRequest("new", 1, 10_000));
    var refused =
        deployment
            .startCall(1, ReservationServiceGrpc.getReserveMethod(), createRequest("r", 1, 2000))
            .awaitCompletion();
    assertEquals(Reason.NO_PATH, refused.getReason());
    assertTrue(refused.getErrorMessage().contains("drained"), refused.getErrorMessage());
    reserve(createRequest("ending", 1, 10_000).toBuilder().setDestination("x").build());
    deployment.getEvents().runFor(3000);
    assertEquals(Map.of("new", "ayb", "ending", "ax"), readPaths());
    assertEquals(List.of("ending"), listDrains().getFirst().getRemainingIdsList());
    assertTrue(listDrains().getFirst().getBlocked());
  }

  @Test
  void restorationUsesADrainOnlyAsItsLastResortAndLeavesItAfterTheRepair() {
    startCluster();
    setDrained("x", 0, true);
    reserve(createRequest("relaxed", 1, 10_000));
    reserve(createRequest("strict", 1, 4000));
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_Y, true);
    deployment.getEvents().runFor(3000);
    assertEquals(Map.of("relaxed", "azb", "strict", "axb"), readPaths());
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_Y, false);
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertEquals(Map.of("relaxed", "ayb", "strict", "ayb"), readPaths());
    assertEquals(0, listDrains().getFirst().getRemainingCount());
  }

  /** The path that was created during the failure has never moved. */
  @ParameterizedTest
  @CsvSource({"2000, axb", "1050, ayb"})
  void pathsReturnAfterARepairIfThatIsClearlyBetterAndThenStay(long delayOfYMicros, String path) {
    startCluster(/* seed= */ 1, delayOfYMicros);
    reserve(createRequest("restored", 1, 10_000));
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(3000);
    reserve(createRequest("created", 1, 10_000));
    watched.addAll(listReservations());
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, false);
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertEquals(Map.of("restored", path, "created", path), readPaths());
    List<Reservation> returned = listReservations();
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertEquals(returned, listReservations());
    assertEquals(List.of(), losses);
  }

  @Test
  void pathDoesNotReturnToALinkThatKeepsFlapping() {
    startCluster();
    reserve(createRequest("r", 1, 10_000));
    List<Reservation> restored = List.of();
    for (int flap = 0; flap < 40; flap++) {
      deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
      deployment.getEvents().runFor(1000);
      restored = flap == 0 ? listReservations() : restored;
      deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, false);
      deployment.getEvents().runFor(4000);
    }
    assertEquals(restored, listReservations());
  }

  /** Requests race with the drain, and controllers fail meanwhile. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void emptyDrainCanBeUnpluggedWithoutLoss(long seed) {
    startCluster(seed, /* delayOfYMicros= */ 2000);
    var random = deployment.getRandom();
    for (int index = 0; index < 10; index++) {
      watched.add(reserve(createRequest("old" + index, 15, 10_000)));
    }
    var start =
        deployment.retryCall(
            MEMBER_IDS, InventoryServiceGrpc.getStartDrainMethod(), createElement("x", 0));
    for (int index = 0; index < 20; index++) {
      deployment.retryCall(
          MEMBER_IDS,
          ReservationServiceGrpc.getReserveMethod(),
          createRequest("new" + index, 1, 10_000));
      deployment.getEvents().runFor(random.nextInt(20));
    }
    ControllerHost victim = deployment.drawElement(deployment.getHosts());
    victim.killProcess();
    assertFalse(start.awaitResponse().getDrainsList().isEmpty());
    for (int poll = 0; listDrains().getFirst().getRemainingCount() > 0; poll++) {
      assertTrue(poll < 3000, listDrains().toString());
      deployment.getEvents().runFor(10);
    }
    deployment
        .getDataPlane()
        .setSwitchPowered(deployment.getDataPlane().getSwitchIndex("x"), false);
    recordLosses();
    assertFalse(readPaths().containsValue("axb"));
    victim.startProcess();
    deployment.getEvents().runFor(10_000);
    assertEquals(0, listDrains().getFirst().getRemainingCount());
    assertEquals(30, readPaths().values().stream().filter(path -> path.matches("a[yz]b")).count());
    assertEquals(List.of(), losses);
  }
}
