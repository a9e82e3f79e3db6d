package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.Exclusions;
import org.netquorum.api.Hop;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListDrainsRequest;
import org.netquorum.api.ListLinksRequest;
import org.netquorum.api.ListReservationsRequest;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.ReservationRecord;
import org.netquorum.simulation.checker.BookedForwarding;

/** The control plane of standby paths. A protected reservation reads as "axb+ayb". */
class StandbyTest extends ThreeRouteFixture {
  private static final int FIRST_LINK_OF_Z = 4;
  private static final long SETTLING_MILLIS = 5000;

  @Override
  void startCluster(long seed, long delayOfYMicros) {
    super.startCluster(seed, delayOfYMicros);
    deployment.addObserver(new BookedForwarding(deployment));
  }

  @AfterEach
  void assertNoLossAndExactBookings() {
    assertEquals(List.of(), losses);
    deployment.getEvents().runFor(SETTLING_MILLIS);
    StandbyFaultTest.assertExactBookings(
        listReservations(),
        call(InventoryServiceGrpc.getListLinksMethod(), ListLinksRequest.getDefaultInstance())
            .getLinksList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyIsPromotedReplacedAndFoundAgainAndThePathsReturn(boolean isBidirectional) {
    startCluster();
    Reservation reservation =
        reserve(createProtected("r", 10, 10_000).setBidirectional(isBidirectional).build());
    assertEquals("axb+ayb", formatPaths(reservation));
    assertEquals(
        List.of(2000L, 4000L), List.of(reservation.getDelayUs(), reservation.getStandbyDelayUs()));
    assertPathsAfterCut(FIRST_LINK_OF_X, true, "ayb+azb");
    assertPathsAfterCut(FIRST_LINK_OF_Z, true, "ayb");
    assertPathsAfterCut(FIRST_LINK_OF_Y, true, "DOWN");
    assertPathsAfterCut(FIRST_LINK_OF_Z, false, "azb");
    watched.addAll(ReservationDirections.listDirections(reservation));
    assertPathsAfterCut(FIRST_LINK_OF_X, false, "azb+axb");
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertPaths("axb+azb");
    assertPathsAfterCut(FIRST_LINK_OF_Y, false, "axb+azb");
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertPaths("axb+ayb");
    List<Reservation> returned = listReservations();
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertEquals(returned, listReservations());
  }

  @Test
  void brokenStandbyIsReplacedWithoutMovingTheTraffic() {
    startCluster();
    watched.add(reserve(createProtected("r", 10, 10_000).build()));
    assertPathsAfterCut(FIRST_LINK_OF_Y, true, "axb+azb");
  }

  /** A search would choose the shorter y, which was full at the reserve. */
  @Test
  void promotionNeedsNoNewRuleOnTheWay() {
    startCluster();
    reserve(
        createRequest("other", 100, 10_000).toBuilder()
            .setExclude(Exclusions.newBuilder().addSwitches("x"))
            .build());
    assertEquals("axb+azb", formatPaths(reserve(createProtected("r", 10, 10_000).build())));
    call(
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder().setId("other").build());
    getSwitch("z").setTableFull(true);
    assertPathsAfterCut(FIRST_LINK_OF_X, true, "azb+ayb");
  }

  @Test
  void refusalsNameWhatPreventsAPair() {
    startCluster();
    assertRefused(
        Reason.NO_PATH,
        "at least delay_us 4000, above max_delay_us 3999",
        createProtected("r", 1, 3999));
    assertRefused(
        Reason.NO_PATH, "at least delay_us 4000, above max_delay_us 5", createProtected("r", 1, 5));
    assertRefused(
        Reason.NO_CAPACITY,
        "no pair of disjoint paths from \"a\" to \"b\" within max_delay_us 4000; at most 100 Mbit/s fit",
        createProtected("r", 101, 4000));
    assertRefused(
        Reason.NO_PATH,
        "every usable path crosses switch \"x\"",
        createProtected("r", 1, 10_000)
            .setExclude(Exclusions.newBuilder().addSwitches("y").addSwitches("z")));
    assertRefused(
        Reason.INVALID_ARGUMENT,
        "protection 7 must be",
        createProtected("r", 1, 10_000).setProtectionValue(7));
    setRiskGroup(0, 3, 5);
    assertRefused(
        Reason.NO_PATH,
        "every usable path has risk group \"duct\"",
        createProtected("r", 1, 10_000));
    assertEquals(List.of(), listReservations());
  }

  @Test
  void dryRunShowsBothPathsAndBooksNone() {
    startCluster();
    Reservation preview =
        call(
            ReservationServiceGrpc.getReserveMethod(),
            createProtected("r", 200, 10_000).setDryRun(true).build());
    assertEquals(
        List.of("axb", "azb"),
        List.of(formatHops(preview.getPathList()), formatHops(preview.getStandbyPathList())));
    assertEquals(List.of(), listReservations());
  }

  @Test
  void standbyLeavesALaterRiskGroupOfItsPrimary() {
    startCluster();
    watched.add(reserve(createProtected("r", 10, 10_000).build()));
    setRiskGroup(0, 3);
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertPaths("axb+azb");
  }

  @Test
  void editsKeepTheProtectionOrChangeNothing() {
    startCluster();
    watched.add(reserve(createRequest("r", 10, 10_000)));
    assertEquals("axb+ayb", edit(createEdit().setProtection(Protection.STANDBY)));
    assertEquals("axb+ayb", edit(createEdit().setBandwidthMbps(100)));
    assertEquals("axb+azb", edit(createEdit().setBandwidthMbps(101)));
    List<Reservation> before = listReservations();
    assertCallRefused(
        Reason.NO_CAPACITY,
        "no pair",
        ReservationServiceGrpc.getResizeMethod(),
        createEdit().setMaxDelayUs(4000).build());
    assertCallRefused(
        Reason.NO_PATH,
        "two disjoint paths",
        ReservationServiceGrpc.getResizeMethod(),
        createEdit().setMaxDelayUs(3000).build());
    assertEquals(before, listReservations());
    assertEquals(
        "azb+ayb",
        edit(
            createEdit()
                .setBandwidthMbps(50)
                .setExclude(Exclusions.newBuilder().addSwitches("x"))));
    assertEquals("ayb+azb", reroute());
    assertEquals("ayb+azb", edit(createEdit().setExclude(Exclusions.getDefaultInstance())));
    assertEquals("axb+ayb", reroute());
    before = listReservations();
    assertEquals("axb+ayb", reroute());
    assertEquals(before, listReservations());
    assertEquals(
        "axb",
        edit(
            createEdit().setProtection(Protection.NONE).setBandwidthMbps(900).setMaxDelayUs(2000)));
    before = listReservations();
    assertCallRefused(
        Reason.NO_PATH,
        "two disjoint paths",
        ReservationServiceGrpc.getResizeMethod(),
        createEdit().setProtection(Protection.STANDBY).build());
    assertEquals(before, listReservations());
  }

  @Test
  void unprotectedReservationCanBeResizedAndGetsAStandbyOnceThatFits() {
    startCluster();
    watched.add(reserve(createProtected("r", 10, 4000).build()));
    assertPathsAfterCut(FIRST_LINK_OF_Y, true, "axb");
    assertCallRefused(
        Reason.NO_PATH,
        "two disjoint paths",
        ReservationServiceGrpc.getResizeMethod(),
        createEdit().setBandwidthMbps(500).setProtection(Protection.STANDBY).build());
    assertEquals("axb", edit(createEdit().setBandwidthMbps(500)));
    assertPathsAfterCut(FIRST_LINK_OF_Y, false, "axb");
    edit(createEdit().setBandwidthMbps(100));
    assertSettledPaths("axb+ayb");
  }

  @ParameterizedTest
  @CsvSource({"x, 10000, ayb+azb", "y, 10000, axb+azb", "x, 4000, ayb", "y, 4000, axb"})
  void drainEmptiesWithoutLossEvenIfThatEndsTheProtection(
      String switchId, long maxDelayMicros, String expected) {
    startCluster();
    watched.add(reserve(createProtected("r", 10, maxDelayMicros).build()));
    var element = DrainElementRequest.newBuilder().setSwitch(switchId).build();
    assertEquals(
        1,
        call(
                ReservationServiceGrpc.getListReservationsMethod(),
                ListReservationsRequest.newBuilder().setSwitch(switchId).setPort(1).build())
            .getReservationsCount());
    assertFalse(
        call(InventoryServiceGrpc.getStartDrainMethod(), element).getDrains(0).getBlocked());
    assertSettledPaths(expected);
    assertEquals(
        0,
        call(InventoryServiceGrpc.getListDrainsMethod(), ListDrainsRequest.getDefaultInstance())
            .getDrains(0)
            .getRemainingCount());
    call(InventoryServiceGrpc.getEndDrainMethod(), element);
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertPaths("axb+ayb");
  }

  @ParameterizedTest
  @CsvSource({"x, ayb+azb, 1", "y, axb+azb, 0"})
  void removalOfALinkMovesOnlyTheTrafficOnIt(
      String switchId, String expected, int expectedMovedCount) {
    startCluster();
    watched.add(reserve(createProtected("r", 10, 10_000).build()));
    assertEquals(
        expectedMovedCount,
        call(
                InventoryServiceGrpc.getRemoveLinkMethod(),
                RemoveLinkRequest.newBuilder().setSwitch(switchId).setPort(2).build())
            .getMovedCount());
    assertSettledPaths(expected);
  }

  @Test
  void inventoryChangesRespectTheStandbyAndReplaceItIfTheyBreakIt() {
    startCluster();
    watched.add(reserve(createProtected("r", 10, 10_000).setBidirectional(true).build()));
    Topology.Builder topology = deployment.getSettings().topology().toBuilder();
    topology.getLinksBuilder(FIRST_LINK_OF_Y).setCapacityMbps(9);
    assertCallRefused(
        Reason.NO_CAPACITY,
        "\"r\"",
        InventoryServiceGrpc.getLoadTopologyMethod(),
        topology.build());
    topology.getLinksBuilder(FIRST_LINK_OF_Y).setCapacityMbps(10).setDelayUs(9000);
    call(InventoryServiceGrpc.getLoadTopologyMethod(), topology.build());
    assertSettledPaths("axb+azb");
    call(
        InventoryServiceGrpc.getRemoveSwitchMethod(),
        RemoveSwitchRequest.newBuilder().setId("z").build());
    assertSettledPaths("axb");
  }

  @Test
  void standbyThatJoinedAnExcludedRiskGroupIsNotPromoted() {
    startCluster();
    reserveExcludingRiskGroupOfZ();
    setRiskGroup(FIRST_LINK_OF_Y);
    assertPathsAfterCut(FIRST_LINK_OF_X, true, "DOWN");
  }

  @Test
  void failedStandbyIsRetiredAlthoughThePathJoinedAnExcludedRiskGroup() {
    startCluster();
    watched.add(reserveExcludingRiskGroupOfZ());
    setRiskGroup(FIRST_LINK_OF_X);
    assertPathsAfterCut(FIRST_LINK_OF_Y, true, "axb");
  }

  @Test
  void removalOfTheSourceFreesBothPaths() {
    startCluster();
    reserve(createProtected("r", 10, 10_000).setBidirectional(true).build());
    deployment
        .getDataPlane()
        .setSwitchPowered(deployment.getDataPlane().getSwitchIndex("a"), false);
    call(
        InventoryServiceGrpc.getRemoveSwitchMethod(),
        RemoveSwitchRequest.newBuilder().setId("a").setReleaseReservations(true).build());
    deployment.getEvents().runFor(SETTLING_MILLIS);
    assertEquals(
        0, deployment.findLeader().orElseThrow().getAssembly().getReservations().getSlotLimit());
  }

  @ParameterizedTest
  @CsvSource({"1000, 2000, x, ayb", "100, 4000, y, axb"})
  void victimLosesOnlyThePathThatTheWinnerNeeds(
      long bandwidthMbps, long maxDelayMicros, String transitId, String expected) {
    startCluster();
    watched.add(reserve(createProtected("r", 10, 4000).build()));
    reserve(
        createRequest("winner", bandwidthMbps, maxDelayMicros).toBuilder()
            .setPriority(1)
            .setExclude(Exclusions.newBuilder().addSwitches(transitId.equals("x") ? "y" : "x"))
            .build());
    assertSettledPaths(expected);
    call(
        ReservationServiceGrpc.getReleaseMethod(),
        ReleaseRequest.newBuilder().setId("winner").build());
    // Only a periodic search finds the freed bandwidth.
    deployment.getEvents().runFor(10_000 + SETTLING_MILLIS);
    assertEquals(3, listReservations().getFirst().getStandbyPathCount());
  }

  /** By size alone, the plain reservation would be the victim. */
  @Test
  void idleStandbyIsPreemptedBeforeAnOnlyPath() {
    startCluster();
    watched.add(reserve(createProtected("r", 60, 4000).build()));
    var onY =
        createRequest("plain", 40, 4000).toBuilder()
            .setExclude(Exclusions.newBuilder().addSwitches("x"));
    watched.add(reserve(onY.build()));
    reserve(onY.setId("winner").setPriority(1).build());
    assertSettledPaths("axb");
  }

  @Test
  void standbyGetsPerHopRulesAndSegmentsAsTheMtuOfItsLinkChanges() {
    startCluster();
    watched.add(reserve(createProtected("r", 10, 4000).build()));
    for (int mtuBytes : new int[] {1504, 1530}) {
      deployment
          .getDataPlane()
          .getCabling()
          .setMtu(deployment.getDataPlane().getSourcePort(2 * FIRST_LINK_OF_Y), mtuBytes);
      deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
      assertPaths("axb+ayb");
      ReservationRecord record =
          deployment.findLeader().orElseThrow().getAssembly().getReservations().getRecord(0);
      assertEquals(
          List.of(true, mtuBytes == 1530),
          record.listCurrentPaths().stream().map(path -> path.segments() != null).toList());
    }
  }

  @Test
  void requestAndALaterStandbyPreemptForBothPaths() {
    startCluster();
    reserve(createRequest("onX", 1000, 2000));
    reserve(createRequest("onY", 100, 4000));
    ReserveRequest.Builder winner = createProtected("r", 10, 4000).setPriority(1);
    assertEquals(
        3,
        call(ReservationServiceGrpc.getReserveMethod(), winner.clone().setDryRun(true).build())
            .getStandbyPathCount());
    assertEquals("axb+ayb", formatPaths(reserve(winner.build())));
    // The reply does not wait for the restoration of a victim.
    deployment.getEvents().runFor(SETTLING_MILLIS);
    assertEquals(Map.of("onX", "DOWN", "onY", "axb", "r", "axb"), readPaths());
    edit(createEdit().setMaxDelayUs(10_000));
    reserve(createRequest("onZ", 1000, 10_000));
    assertPathsAfterCut(FIRST_LINK_OF_Y, true, "axb+azb");
    assertEquals("DOWN", readPaths().get("onZ"));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5, 20, 60, 200, 400})
  void newLeaderCompletesThePromotionAndTheReplacement(long delayMillis) {
    startCluster(/* seed= */ delayMillis, /* delayOfYMicros= */ 2000);
    Reservation reservation =
        reserve(createProtected("r", 10, 10_000).setBidirectional(true).build());
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(delayMillis);
    deployment.findLeader().orElseThrow().killProcess();
    deployment.getEvents().runFor(SETTLING_MILLIS);
    assertSettledPaths("ayb+azb");
    watched.addAll(ReservationDirections.listDirections(reservation));
    recordLosses();
  }

  @Test
  void standbySurvivesARestartOfAllControllersAndEndsWithItsRelease() {
    startCluster();
    reserve(createProtected("r", 10, 10_000).setBidirectional(true).build());
    deployment.getHosts().forEach(ControllerHost::killProcess);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    assertSettledPaths("axb+ayb");
    assertPathsAfterCut(FIRST_LINK_OF_X, true, "ayb+azb");
    assertTrue(
        call(
                ReservationServiceGrpc.getReleaseMethod(),
                ReleaseRequest.newBuilder().setId("r").build())
            .getConfirmed());
  }

  private static ReserveRequest.Builder createProtected(
      String id, long bandwidthMbps, long maxDelayMicros) {
    return createRequest(id, bandwidthMbps, maxDelayMicros).toBuilder()
        .setProtection(Protection.STANDBY);
  }

  private Reservation reserveExcludingRiskGroupOfZ() {
    setRiskGroup(FIRST_LINK_OF_Z);
    return reserve(
        createProtected("r", 10, 10_000)
            .setExclude(Exclusions.newBuilder().addRiskGroups("duct"))
            .build());
  }

  private static ResizeRequest.Builder createEdit() {
    return ResizeRequest.newBuilder().setId("r");
  }

  private String edit(ResizeRequest.Builder request) {
    return formatPaths(call(ReservationServiceGrpc.getResizeMethod(), request.build()));
  }

  private String reroute() {
    return formatPaths(
        call(
            ReservationServiceGrpc.getRerouteMethod(),
            RerouteRequest.newBuilder().setId("r").build()));
  }

  private void setRiskGroup(int... linkIndexes) {
    Topology.Builder topology = deployment.getSettings().topology().toBuilder();
    for (int index : linkIndexes) {
      topology.getLinksBuilder(index).addRiskGroups("duct");
    }
    call(InventoryServiceGrpc.getLoadTopologyMethod(), topology.build());
  }

  private void assertRefused(Reason expected, String text, ReserveRequest.Builder request) {
    assertCallRefused(expected, text, ReservationServiceGrpc.getReserveMethod(), request.build());
  }

  private void assertPathsAfterCut(int linkIndex, boolean isCut, String expected) {
    deployment.getDataPlane().setLinkCut(linkIndex, isCut);
    assertSettledPaths(expected);
  }

  private void assertSettledPaths(String expected) {
    deployment.getEvents().runFor(SETTLING_MILLIS);
    assertPaths(expected);
  }

  private void assertPaths(String expected) {
    assertEquals(
        List.of(expected),
        listReservations().stream()
            .filter(reservation -> reservation.getId().equals("r"))
            .map(StandbyTest::formatPaths)
            .toList());
  }

  private static String formatPaths(Reservation reservation) {
    if (reservation.getState() != ReservationState.INSTALLED) {
      return reservation.getState().name();
    }
    return formatHops(reservation.getPathList())
        + (reservation.getStandbyPathCount() == 0
            ? ""
            : "+" + formatHops(reservation.getStandbyPathList()));
  }

  private static String formatHops(List<Hop> hops) {
    return hops.stream().map(Hop::getSwitch).collect(Collectors.joining());
  }
}
