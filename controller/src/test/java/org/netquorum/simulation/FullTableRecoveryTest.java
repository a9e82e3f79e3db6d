package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Hop;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.RemoveLinkRequest;
import org.netquorum.api.RemoveSwitchRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;
import org.netquorum.model.SentinelBudget;
import org.netquorum.model.TableKind;
import org.netquorum.southbound.SwitchTables;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.PurgeRules;
import org.netquorum.southbound.openflow.TestRules;
import org.netquorum.southbound.openflow.TransitRules;
import org.netquorum.switchmodel.SwitchModel;

/**
 * Whole controllers on small flow tables, in virtual time. Paths from a to b cross x, whose links
 * have 100 Mbit/s, or the slower y, whose links have 1,000.
 */
class FullTableRecoveryTest {
  private static final int MAX_RULE_COUNT = 24 + SentinelBudget.MIN_COUNT;
  private static final int DECLARED_RULE_COUNT =
      TableKind.FIXED_RULE_COUNT + 15 + SentinelBudget.MIN_COUNT;
  private static final int FIRST_LINK_OF_X = 0;
  private static final int FIRST_LINK_OF_Y = 2;

  private SimulatedDeployment deployment;
  private final List<String> ids = new ArrayList<>();

  /** Paths with segments share their rules, so they fill no transit or egress table. */
  private boolean allowsSegments;

  private boolean isOpenVSwitch;
  private String openVSwitchVersion = SwitchModel.DEFAULT_OPEN_VSWITCH_VERSION;

  /** Each switch of {@code limitedIds} holds only a few rules besides the static ones. */
  private void startCluster(boolean isDeclared, String... limitedIds) {
    Topology.Builder topology = Topology.newBuilder();
    for (String id : List.of("a", "b", "x", "y")) {
      var node = topology.addNodesBuilder().setId(id);
      if (isDeclared && List.of(limitedIds).contains(id)) {
        node.setMaxRules(DECLARED_RULE_COUNT);
      }
    }
    for (int port = 1; port <= 2; port++) {
      for (String end : List.of("a", "b")) {
        topology
            .addLinksBuilder()
            .setSource(end)
            .setSourcePort(port)
            .setTarget(port == 1 ? "x" : "y")
            .setTargetPort(end.equals("a") ? 1 : 2)
            .setCapacityMbps(port == 1 ? 100 : 1000)
            .setDelayUs(port * Topologies.DELAY_UNIT_MICROS);
      }
    }
    deployment =
        new SimulatedDeployment(
            DeploymentSettings.create(3, topology.build()), new SplittableRandom(1));
    deployment.loadInventory();
    for (String id : limitedIds) {
      getSwitch(id)
          .getTables()
          .model
          .setMaxRuleCount(isDeclared ? DECLARED_RULE_COUNT : MAX_RULE_COUNT);
    }
    for (int link = 0; !allowsSegments && link < topology.getLinksCount(); link++) {
      DataPlane dataPlane = deployment.getDataPlane();
      dataPlane.getCabling().setMtu(dataPlane.getSourcePort(2 * link), 1504);
    }
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      if (isOpenVSwitch) {
        simulatedSwitch.getTables().model.setOpenVSwitchVersion(openVSwitchVersion);
        simulatedSwitch.enableUserspaceDatapath();
      }
      simulatedSwitch.setControllers(List.of(1, 2, 3));
      simulatedSwitch.dialControllers();
    }
    deployment.getEvents().runFor(5_000);
  }

  private SimulatedSwitch getSwitch(String id) {
    return deployment.getDataPlane().getSwitch(deployment.getDataPlane().getSwitchIndex(id));
  }

  /** Leaves {@code freeCount} entries besides those that the switch holds now. */
  private void shrinkTable(String id, int freeCount) {
    var tables = getSwitch(id).getTables();
    tables.model.setMaxRuleCount(tables.listAllRules().size() + freeCount);
  }

  private ClientCall<ReserveRequest, Reservation> startReserve(String id, ReservationState state) {
    return deployment.startCall(
        1,
        ReservationServiceGrpc.getReserveMethod(),
        ReserveRequest.newBuilder()
            .setId(id)
            .setSource("a")
            .setDestination("b")
            .setBandwidthMbps(1)
            .setMaxDelayUs(1_000_000)
            .setWaitFor(state)
            .build());
  }

  private void reservePaths(int count) {
    while (ids.size() < count) {
      ids.add(startReserve("r" + ids.size(), ReservationState.INSTALLED).awaitResponse().getId());
    }
  }

  private void reserveUntilRefused() {
    while (true) {
      var call = startReserve("r" + ids.size(), ReservationState.INSTALLED).awaitCompletion();
      if (!call.isSuccessful()) {
        assertEquals(Reason.NO_CAPACITY, call.getReason());
        assertTrue(ids.size() >= 2, ids.toString());
        return;
      }
      ids.add(call.getResponse().getId());
    }
  }

  /** Only the links of y have that bandwidth. */
  private void resizeAllOntoY() {
    ids.stream()
        .map(id ->
            deployment.startCall(
                1,
                ReservationServiceGrpc.getResizeMethod(),
                ResizeRequest.newBuilder()
                    .setId(id)
                    .setBandwidthMbps(200)
                    .setWaitFor(ReservationState.COMMITTED)
                    .build()))
        .toList()
        .forEach(ClientCall::awaitResponse);
  }

  private List<Reservation> readReservations() {
    return ids.stream()
        .map(id ->
            deployment
                .startCall(
                    1,
                    ReservationServiceGrpc.getGetReservationMethod(),
                    GetReservationRequest.newBuilder().setId(id).build())
                .awaitResponse())
        .toList();
  }

  private void assertAllDeliverThroughY() {
    DataPlane dataPlane = deployment.getDataPlane();
    for (Reservation reservation : readReservations()) {
      assertEquals(ReservationState.INSTALLED, reservation.getState(), reservation.getId());
      assertEquals(
          List.of("a", "y", "b"), reservation.getPathList().stream().map(Hop::getSwitch).toList());
      assertTrue(dataPlane.isDelivered(reservation, dataPlane.tracePacket(reservation)));
    }
  }

  /** OUTAGE-65: the static rules are booked, so they take no entry that a restoration needs. */
  @Test
  void fullDestinationKeepsItsStaticRulesAndAllPathsAreRestored() {
    startCluster(/* isDeclared= */ true, "b");
    reserveUntilRefused();
    var tables = getSwitch("b").getTables();
    tables.loseRule(Pipeline.createMplsDropRule(Pipeline.MPLS_DROP_PRIORITY).getKey());
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(20_000);
    assertAllDeliverThroughY();
    assertTrue(tables.listAllRules().stream().anyMatch(Pipeline::isMplsDropRule));
  }

  /** Restarts the controllers on a full table with the one static rule of release 0.3.0. */
  private void upgradeWithFullTable(String id) {
    var tables = getSwitch(id).getTables();
    restartControllers(() -> {
      deleteStaticRules(id);
      tables.putRule(Pipeline.createMplsDropRule(39_999));
      shrinkTable(id, 0);
    });
  }

  /** Omits the sentinels and the purge rule, which keep changing. */
  private List<FlowRule> listStaticRules(String id) {
    return getSwitch(id).getTables().listAllRules().stream()
        .filter(rule -> rule.hasCookieOf(0) && !isPurgeRule(rule))
        .toList();
  }

  private void deleteStaticRules(String id) {
    var tables = getSwitch(id).getTables();
    tables.listAllRules().stream()
        .filter(SwitchTables::isStaticRule)
        .forEach(rule -> tables.loseRule(rule.getKey()));
  }

  private void restartControllers(Runnable whileStopped) {
    deployment.getHosts().forEach(ControllerHost::killProcess);
    whileStopped.run();
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getEvents().runFor(5_000);
    deployment.getDataPlane().getSwitches().forEach(SimulatedSwitch::dialControllers);
    deployment.getEvents().runFor(20_000);
  }

  /** OUTAGE-80. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void staticRulesLeaveTheFreedEntriesOfADestinationToItsRestorations(
      boolean raisesLimitWhileDown) {
    startCluster(/* isDeclared= */ false);
    reservePaths(7);
    upgradeWithFullTable("b");
    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.setLinkCut(FIRST_LINK_OF_X, true);
    dataPlane.setLinkCut(FIRST_LINK_OF_Y, true);
    deployment.getEvents().runFor(15_000);
    if (!raisesLimitWhileDown) {
      dataPlane.setLinkCut(FIRST_LINK_OF_Y, false);
      deployment.getEvents().runFor(10_000);
      assertAllDeliverThroughY();
    }
    shrinkTable("b", 100);
    deployment.getEvents().runFor(15_000);
    assertTrue(
        getSwitch("b").getTables().listAllRules().contains(TestRules.PIPELINE.createHandoffRule()));
  }

  /** OUTAGE-80. Release 0.4.0 wrote all static rules of Open vSwitch but the optional ones. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newOwnerLeavesTheFreedEntriesOfADestinationToItsRestorations(boolean hasRequiredRules) {
    isOpenVSwitch = hasRequiredRules;
    startCluster(/* isDeclared= */ false);
    reservePaths(7);
    var tables = getSwitch("b").getTables();
    List<FlowRule> staticRules = listStaticRules("b");
    if (hasRequiredRules) {
      restartControllers(() -> {
        staticRules.stream()
            .filter(rule -> TransitRules.isOptionalRule(TestRules.PIPELINE, rule))
            .forEach(rule -> tables.loseRule(rule.getKey()));
        shrinkTable("b", 0);
      });
    } else {
      upgradeWithFullTable("b");
    }
    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.setLinkCut(FIRST_LINK_OF_X, true);
    dataPlane.setLinkCut(FIRST_LINK_OF_Y, true);
    deployment.getEvents().runFor(15_000);
    restartControllers(() -> {});
    dataPlane.setLinkCut(FIRST_LINK_OF_Y, false);
    deployment.getEvents().runFor(10_000);
    assertAllDeliverThroughY();
    shrinkTable("b", 100);
    deployment.getEvents().runFor(15_000);
    assertTrue(tables.listAllRules().containsAll(staticRules));
  }

  /** OUTAGE-862: the userspace datapath of this version needs the purge rule. */
  @Test
  void newOwnerOfAFullSourceWaitsForNoWithheldPurgeRule() {
    isOpenVSwitch = true;
    openVSwitchVersion = "3.1.0";
    startCluster(/* isDeclared= */ false);
    reservePaths(3);
    var tables = getSwitch("a").getTables();
    assertTrue(tables.listAllRules().stream().anyMatch(FullTableRecoveryTest::isPurgeRule));
    restartControllers(() -> {
      tables.listAllRules().stream()
          .filter(rule ->
              isPurgeRule(rule)
                  || TransitRules.isOptionalRule(TestRules.PIPELINE, rule)
                  || TestRules.PIPELINE.findSentinelIndex(rule.getKey()) >= 0)
          .forEach(rule -> tables.loseRule(rule.getKey()));
      shrinkTable("a", 0);
    });
    restartControllers(() -> {});
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(15_000);
    assertAllDeliverThroughY();
    shrinkTable("a", 100);
    deployment.getEvents().runFor(15_000);
    assertTrue(tables.listAllRules().stream().anyMatch(FullTableRecoveryTest::isPurgeRule));
  }

  private static boolean isPurgeRule(FlowRule rule) {
    return PurgeRules.findIndex(rule.getKey()) >= 0;
  }

  /** A lost rule that traffic depends on is no refused one, however full the table is. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listingRepairsTheDeletedProbeRulesOfAnOverbookedDestination(boolean isSilent) {
    startCluster(/* isDeclared= */ false);
    shrinkTable("b", 1);
    IntStream.range(0, 6)
        .mapToObj(index -> startReserve("r" + index, ReservationState.COMMITTED))
        .toList()
        .forEach(ClientCall::awaitResponse);
    deployment.getEvents().runFor(15_000);
    var tables = getSwitch("b").getTables();
    List<FlowRule> staticRules = listStaticRules("b");
    tables.listAllRules().stream()
        .filter(rule -> rule.priority() == Pipeline.PROBE_PRIORITY + 1)
        .map(FlowRule::getKey)
        .forEach(isSilent ? tables::loseRule : key -> tables.executeMessage(new DeleteRule(key)));
    deployment.getEvents().runFor(15_000);
    if (isSilent) {
      // The retries of refused rules take the entries before an audit finds the loss.
      expectFailure(
          "OUTAGE-80",
          "lacks static rules",
          () ->
              assertTrue(
                  tables.listAllRules().containsAll(staticRules), "the switch lacks static rules"));
      shrinkTable("b", 100);
      deployment.getEvents().runFor(15_000);
    }
    assertTrue(tables.listAllRules().containsAll(staticRules));
  }

  @Test
  void transitSwitchWithoutItsStaticRulesTakesBackItsPaths() {
    startCluster(/* isDeclared= */ false);
    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(1_000);
    reservePaths(4);
    upgradeWithFullTable("y");
    dataPlane.setLinkCut(FIRST_LINK_OF_Y, true);
    deployment.getEvents().runFor(15_000);
    dataPlane.setLinkCut(FIRST_LINK_OF_Y, false);
    deployment.getEvents().runFor(10_000);
    expectFailure("OUTAGE-80", "expected: <INSTALLED>", this::assertAllDeliverThroughY);
  }

  /** OUTAGE-80: the source holds what release 0.3.0 wrote, and has no further entry. */
  @Test
  void sourceWithoutEntriesForItsStaticRulesIsRestoredAndKeepsDroppingUnknownLabels() {
    startCluster(/* isDeclared= */ false);
    reservePaths(4);
    var tables = getSwitch("a").getTables();
    upgradeWithFullTable("a");

    DataPlane dataPlane = deployment.getDataPlane();
    dataPlane.setLinkCut(FIRST_LINK_OF_X, true);
    dataPlane.setLinkCut(FIRST_LINK_OF_Y, true);
    deployment.getEvents().runFor(5_000);
    for (Reservation reservation : readReservations()) {
      assertEquals(
          Reservation.DownReason.NO_PATH, reservation.getDownReason(), reservation.toString());
    }
    dataPlane.setLinkCut(FIRST_LINK_OF_Y, false);
    deployment.getEvents().runFor(10_000);
    assertAllDeliverThroughY();
    assertEquals(
        List.of(Pipeline.createMplsDropRule(39_999)),
        tables.listAllRules().stream().filter(SwitchTables::isStaticRule).toList());
  }

  /** OUTAGE-480: release 0.3.0 wrote no drop rule on a switch without foreign rules. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "a b"})
  void fullEndsWithoutADropRuleRestoreAllPaths(String fullIds) {
    startCluster(/* isDeclared= */ false);
    reservePaths(3);
    restartControllers(() -> {
      for (String id : fullIds.split(" ", -1)) {
        deleteStaticRules(id);
        shrinkTable(id, 0);
      }
    });
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(22_000);
    assertAllDeliverThroughY();
  }

  /** SECURITY-863: only the drop rule keeps labels from an entry rule for the host filters. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropRuleTakesAFreedEntryOfADestinationWhoseForeignRuleForwardsLabels(boolean isEntryRule) {
    startCluster(/* isDeclared= */ false);
    reservePaths(3);
    var tables = getSwitch("b").getTables();
    restartControllers(() -> {
      deleteStaticRules("b");
      tables.putRule(
          isEntryRule
              ? TestRules.createForeignRule(
                      0, Pipeline.FILTER_ENTRY_PRIORITY, 0, FlowMatch.ANY.withInPort(9))
                  .withInstructions(List.of(new Instruction.GotoTable(100)))
              : TestRules.createForeignRule(0, 1, 0, FlowMatch.ANY));
      shrinkTable("b", 0);
    });
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(22_000);
    assertTrue(tables.listAllRules().stream().anyMatch(Pipeline::isMplsDropRule));
    assertEquals(
        2,
        readReservations().stream()
            .filter(reservation -> reservation.getState() == ReservationState.INSTALLED)
            .count());
  }

  /** SECURITY-863: another writer's rule could take that entry, and would get unknown labels. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void dropRuleTakesTheEntryOfAReleasedReservation(String fullId) {
    startCluster(/* isDeclared= */ false);
    reservePaths(3);
    restartControllers(() -> {
      deleteStaticRules(fullId);
      shrinkTable(fullId, 0);
    });
    deployment
        .startCall(
            1,
            ReservationServiceGrpc.getReleaseMethod(),
            ReleaseRequest.newBuilder().setId(ids.removeLast()).build())
        .awaitResponse();
    deployment.getEvents().runFor(15_000);
    assertEquals(
        List.of(Pipeline.createMplsDropRule(Pipeline.MPLS_DROP_PRIORITY)), listStaticRules(fullId));
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(22_000);
    assertAllDeliverThroughY();
  }

  /** SECURITY-863. */
  @Test
  void labelFilterTakesAFreedEntryOfADestination() {
    startCluster(/* isDeclared= */ false);
    reservePaths(3);
    var tables = getSwitch("b").getTables();
    tables.putRule(TestRules.createForeignRule(0, 41_000, 0, FlowMatch.ANY.withInPort(9)));
    upgradeWithFullTable("b");
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(22_000);
    assertTrue(tables.listAllRules().stream().anyMatch(IsolationRules::isLabelFilter));
  }

  @Test
  void foreignRuleInTheEntryOfADownReservationLeavesNoneToTheDropRule() {
    startCluster(/* isDeclared= */ false);
    reservePaths(1);
    var tables = getSwitch("b").getTables();
    restartControllers(() -> {
      deleteStaticRules("b");
      shrinkTable("b", 0);
    });
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_Y, true);
    deployment.getEvents().runFor(15_000);
    tables.putRule(TestRules.createForeignRule(0, 1, 0, FlowMatch.ANY));
    deployment.getEvents().runFor(15_000);
    expectFailure(
        "SECURITY-23",
        "lacks the drop rule",
        () ->
            assertTrue(
                tables.listAllRules().stream().anyMatch(Pipeline::isMplsDropRule),
                "the switch lacks the drop rule"));
  }

  /** OUTAGE-481: without sentinels, a confirmation takes longer than the wait for an eviction. */
  @Test
  void pathsOfAFullSourceAreRestoredOnceAndKeepDelivering() {
    startCluster(/* isDeclared= */ false);
    reservePaths(3);
    var tables = getSwitch("a").getTables();
    restartControllers(() -> {
      deleteStaticRules("a");
      for (var rule : tables.listAllRules()) {
        tables.loseRule(rule.getKey());
        tables.putRule(TestRules.toLegacyRule(rule));
      }
      shrinkTable("a", 1);
    });
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(1_000);
    List<Long> expected = readReservations().stream().map(Reservation::getRevision).toList();
    deployment.getEvents().runFor(20_000);
    assertEquals(expected, readReservations().stream().map(Reservation::getRevision).toList());
    assertAllDeliverThroughY();
  }

  @Test
  void restorationThatFirstShowsTheLimitOfItsDestinationCompletes() {
    startCluster(/* isDeclared= */ false);
    reservePaths(4);
    deployment.getEvents().runFor(2_000);
    shrinkTable("b", 0);
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(20_000);
    assertAllDeliverThroughY();
  }

  /** OUTAGE-57: each move needs the destination's entry that an unused rule holds. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesWhoseEarlierPathsLoseTheirTransitRulesDeliver(boolean isDeclared) {
    if (isDeclared) {
      startCluster(/* isDeclared= */ true, "b");
      reservePaths(2);
    } else {
      startCluster(/* isDeclared= */ false);
      reservePaths(2);
      shrinkTable("b", 0);
    }
    // No hop of y is confirmed before the loss.
    getSwitch("y").setSlowdown(200);
    resizeAllOntoY();
    var transit = getSwitch("x").getTables();
    transit.listRules().forEach(rule -> transit.loseRule(rule.getKey()));
    shrinkTable("x", 0);
    deployment.getEvents().runFor(30_000);
    assertAllDeliverThroughY();
  }

  @Test
  void moveBeyondALearnedLimitKeepsItsEarlierPathUntilTheIngressLosesItsRule() {
    startCluster(/* isDeclared= */ false);
    reservePaths(1);
    Reservation installed = readReservations().getFirst();
    shrinkTable("b", 0);
    resizeAllOntoY();
    DataPlane dataPlane = deployment.getDataPlane();
    deployment.getEvents().runFor(20_000);
    assertTrue(dataPlane.isDelivered(installed, dataPlane.tracePacket(installed)));
    var ingress = getSwitch("a").getTables();
    ingress.listRules().forEach(rule -> ingress.loseRule(rule.getKey()));
    deployment.getEvents().runFor(20_000);
    assertAllDeliverThroughY();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void moveWhoseMeterIsRefusedKeepsItsEarlierPathUntilThatFails(boolean losesRule) {
    startCluster(/* isDeclared= */ false);
    reservePaths(1);
    Reservation installed = readReservations().getFirst();
    getSwitch("a").getTables().model.setMaxMeterCount(1);
    resizeAllOntoY();
    DataPlane dataPlane = deployment.getDataPlane();
    deployment.getEvents().runFor(20_000);
    assertTrue(dataPlane.isDelivered(installed, dataPlane.tracePacket(installed)));
    if (losesRule) {
      var transit = getSwitch("x").getTables();
      transit.listRules().forEach(rule -> transit.loseRule(rule.getKey()));
      shrinkTable("x", 0);
    } else {
      dataPlane.setLinkCut(FIRST_LINK_OF_X, true);
    }
    deployment.getEvents().runFor(30_000);
    assertAllDeliverThroughY();
  }

  /** MINOR-17: nothing tears down a refused move, so no teardown can race with its acceptance. */
  @ParameterizedTest
  @ValueSource(ints = {50, 200, 400, 1000, 3000})
  void refusedMoveDeliversThroughoutWheneverTheTableAcceptsIt(int refusalMillis) {
    startCluster(/* isDeclared= */ true, "b");
    reservePaths(1);
    Reservation installed = readReservations().getFirst();
    shrinkTable("b", 0);
    resizeAllOntoY();
    deployment.getEvents().schedule(refusalMillis * 1_000_000L, () -> shrinkTable("b", 4));
    long endNanos = deployment.getNanos() + 10_000_000_000L;
    DataPlane dataPlane = deployment.getDataPlane();
    while (deployment.getNanos() < endNanos) {
      assertNotEquals(ReservationState.DOWN, readReservations().getFirst().getState());
      assertEquals(PacketTrace.Result.DELIVERED, dataPlane.tracePacket(installed).result());
      deployment.getEvents().runFor(10);
    }
    assertAllDeliverThroughY();
  }

  /** WRONG-220: the port of a removed link leads to the shared rules until its paths have left. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void removalDeliversThroughoutAndThenDeletesTheStaticRulesOfItsPorts(
      boolean hasSegments, boolean removesSwitch) {
    allowsSegments = hasSegments;
    startCluster(/* isDeclared= */ false);
    reservePaths(1);
    Reservation installed = readReservations().getFirst();
    // The move outlasts the periodic update of the static rules.
    getSwitch("y").setSlowdown(75_000);
    if (removesSwitch) {
      deployment.startCall(
          1,
          InventoryServiceGrpc.getRemoveSwitchMethod(),
          RemoveSwitchRequest.newBuilder().setId("x").build());
    } else {
      deployment.startCall(
          1,
          InventoryServiceGrpc.getRemoveLinkMethod(),
          RemoveLinkRequest.newBuilder().setSwitch("a").setPort(1).build());
    }
    DataPlane dataPlane = deployment.getDataPlane();
    for (int millis = 0; millis < 10_000; millis += 5) {
      assertEquals(PacketTrace.Result.DELIVERED, dataPlane.tracePacket(installed).result());
      deployment.getEvents().runFor(5);
    }
    assertAllDeliverThroughY();
    assertEquals(
        List.of(),
        getSwitch("x").getTables().listAllRules().stream()
            .filter(rule -> removesSwitch || rule.match().inPort() == 1)
            .toList());
  }

  /** MINOR-24. */
  @Test
  void reservationsThatAFullDestinationRefusesComeToRestAndAreInstalledOnceItAccepts() {
    startCluster(/* isDeclared= */ false);
    Map.of("b", 0, "x", 2, "y", 2).forEach(this::shrinkTable);
    IntStream.range(0, 6)
        .mapToObj(index -> startReserve("r" + index, ReservationState.COMMITTED))
        .toList()
        .forEach(call -> ids.add(call.awaitResponse().getId()));
    deployment.getEvents().runFor(15_000);
    List<Long> expected = readReservations().stream().map(Reservation::getRevision).toList();
    deployment.getEvents().runFor(60_000);
    assertEquals(expected, readReservations().stream().map(Reservation::getRevision).toList());
    assertEquals(
        Reason.NO_CAPACITY,
        startReserve("late", ReservationState.COMMITTED).awaitCompletion().getReason());

    List.of("b", "x", "y").forEach(id -> shrinkTable(id, 100));
    deployment.getEvents().runFor(15_000);
    for (Reservation reservation : readReservations()) {
      assertEquals(ReservationState.INSTALLED, reservation.getState());
    }
    startReserve("late", ReservationState.INSTALLED).awaitResponse();
  }
}
