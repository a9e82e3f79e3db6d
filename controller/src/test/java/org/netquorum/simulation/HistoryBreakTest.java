package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.AcceptDisksRequest;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.DrainElementRequest;
import org.netquorum.api.Event;
import org.netquorum.api.EventServiceGrpc;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.ListDrainsRequest;
import org.netquorum.api.ListEventsRequest;
import org.netquorum.api.Match;
import org.netquorum.api.Payload;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.backup.Backup;
import org.netquorum.backup.InitialState;
import org.netquorum.model.MeterIds;
import org.netquorum.model.VersionRange;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.SnapshotHeader;
import org.netquorum.server.ControllerAssembly;

/** Each way of returning to an earlier state continues above the identifiers of the lost one. */
class HistoryBreakTest extends ThreeRouteFixture {
  private static final Instant FIRST_RECOVERY_TIME = Instant.parse("2030-01-01T00:01:00Z");

  enum BreakKind {
    RESTORE,
    ACCEPTED_DISKS,
    OLD_DIRECTORIES
  }

  private InitialState restoredState;
  private List<Runnable> imageRestorers;

  @BeforeEach
  void startWithRecoveryTime() {
    startCluster();
    setRecoveryTime(FIRST_RECOVERY_TIME);
  }

  @ParameterizedTest
  @EnumSource
  void noIdentifierOfTheLostHistoryIsIssuedAgain(BreakKind kind) throws IOException {
    Reservation kept = reserve(createRequest("kept", 10, 100_000));
    reserve(createRequest("down", 10, 2000));
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(5_000);
    assertEquals(Map.of("kept", "ayb", "down", "DOWN"), readPaths());
    ResizeRequest resize =
        ResizeRequest.newBuilder()
            .setId("kept")
            .setBandwidthMbps(20)
            .setExpectedRevision(readReservations().get("kept").getRevision())
            .build();
    saveState();
    call(ReservationServiceGrpc.getResizeMethod(), resize);
    Reservation lost = reserve(createRequest("lost", 10, 100_000));
    restartEachController();
    long lostEpoch = readEpoch();
    Event lastLostEvent = listEvents().getLast();

    returnToSavedState(kind);
    assertEquals(Map.of("kept", "ayb", "down", "DOWN"), readPaths());
    assertTrue(readEpoch() > lostEpoch);
    for (Reservation reservation : listReservations()) {
      assertTrue(reservation.getRevision() > lastLostEvent.getRevision());
      List<Event> events =
          listEvents().stream()
              .filter(event -> event.getReservationId().equals(reservation.getId()))
              .toList();
      assertEquals(reservation.getRevision(), events.getLast().getRevision());
      assertEquals(reservation.getChangedAt(), events.getLast().getTime());
      assertTrue(events.getLast().getNumber() > lastLostEvent.getNumber());
    }
    assertCallRefused(
        Reason.REVISION_MISMATCH, "revision", ReservationServiceGrpc.getResizeMethod(), resize);
    assertNotEquals(
        lost.getBindingLabel(), reserve(createRequest("new", 10, 100_000)).getBindingLabel());
    DataPlane dataPlane = deployment.getDataPlane();
    assertFalse(dataPlane.isDelivered(lost, dataPlane.tracePacket(lost)));
    assertEquals(kept.getBindingLabel(), readReservations().get("kept").getBindingLabel());
  }

  @Test
  void secondStartOfOneRestoredStateContinuesAboveTheFirst() throws IOException {
    saveState();
    returnToSavedState(BreakKind.RESTORE);
    Reservation lost = reserve(createRequest("lost", 10, 100_000));
    long lostEpoch = readEpoch();

    setRecoveryTime(FIRST_RECOVERY_TIME.plusSeconds(60));
    returnToSavedState(BreakKind.RESTORE);
    assertTrue(reserve(createRequest("new", 10, 100_000)).getRevision() > lost.getRevision());
    assertTrue(readEpoch() > lostEpoch);
  }

  @Test
  void switchesAcceptARestoredClusterAlthoughTheLostHistoryHadAFastClock() throws IOException {
    reserve(createRequest("kept", 10, 100_000));
    saveState();
    setRecoveryTime(FIRST_RECOVERY_TIME.plusSeconds(300));
    returnToSavedState(BreakKind.ACCEPTED_DISKS);
    long lostEpoch = readEpoch();

    setRecoveryTime(FIRST_RECOVERY_TIME);
    returnToSavedState(BreakKind.RESTORE);
    assertEquals(Map.of("kept", "axb"), readPaths());
    assertTrue(readEpoch() > lostEpoch);
    Reservation added = reserve(createRequest("new", 10, 100_000));
    assertEquals(ReservationState.INSTALLED, added.getState());
    assertTrue(isDelivered(added));
    for (ControllerHost host : deployment.getHosts()) {
      ClusterStatus status =
          deployment
              .startCall(
                  host.getId(),
                  ClusterServiceGrpc.getGetStatusMethod(),
                  GetStatusRequest.getDefaultInstance())
              .awaitResponse();
      assertEquals(List.of(), status.getProblemsList());
    }
  }

  @Test
  void deletedRecordsAreRememberedAcrossAPowerLossBeforeTheElection() throws IOException {
    saveState();
    Reservation lost = reserve(createRequest("lost", 10, 100_000));
    imageRestorers.forEach(Runnable::run);
    for (ControllerHost host : deployment.getHosts()) {
      host.deleteMembershipRecord();
      host.startProcess();
      deployment.getEvents().runFor(1_000);
      host.cutPower();
    }

    startControllers();
    assertTrue(
        reserve(createRequest("new", 10, 100_000)).getRevision() > 1000 * lost.getRevision());
    assertPowerLossChangesNothing();
  }

  @Test
  void powerLossIsNoBreakEvenIfAMinorityLacksItsRecord() {
    reserve(createRequest("kept", 10, 100_000));
    assertPowerLossChangesNothing();
    deployment.getHost(1).deleteMembershipRecord();
    assertPowerLossChangesNothing();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "x", "y"})
  void switchThatConnectsLateCostsNoStandbyPath(String lateSwitchId) throws IOException {
    Reservation before =
        reserve(
            createRequest("r", 10, 100_000).toBuilder().setProtection(Protection.STANDBY).build());
    saveState();
    SimulatedSwitch lateSwitch = getSwitch(lateSwitchId);
    lateSwitch.setControllers(List.of());
    watched.add(before);

    returnToSavedState(BreakKind.RESTORE);
    deployment.getEvents().runFor(30_000);
    lateSwitch.setControllers(MEMBER_IDS);
    deployment.getEvents().runFor(10_000);
    Reservation after = readReservations().get("r");
    assertEquals(ReservationState.INSTALLED, after.getState());
    assertEquals(before.getPathList(), after.getPathList());
    assertEquals(before.getStandbyPathList(), after.getStandbyPathList());
    assertEquals(
        List.of(Event.Kind.RESERVED, Event.Kind.REVISED),
        listEvents().stream()
            .filter(event -> event.getReservationId().equals("r"))
            .map(Event::getKind)
            .toList());
    assertEquals(List.of(), losses);
  }

  /** OUTAGE-770. The lost history has moved the path to z, and deleted its rules on x and y. */
  @ParameterizedTest
  @ValueSource(strings = {"x", "y", "x,y"})
  void protectedReservationDeliversWhileTransitSwitchesStayAbsent(String absentSwitchIds)
      throws IOException {
    Reservation moved =
        reserve(
            createRequest("r", 10, 100_000).toBuilder().setProtection(Protection.STANDBY).build());
    saveState();
    List<Integer> cutLinks = List.of(FIRST_LINK_OF_X, FIRST_LINK_OF_Y);
    cutLinks.forEach(link -> deployment.getDataPlane().setLinkCut(link, true));
    deployment.getEvents().runFor(5_000);
    assertEquals(Map.of("r", "azb"), readPaths());
    List<SimulatedSwitch> absentSwitches =
        Stream.of(absentSwitchIds.split(",")).map(this::getSwitch).toList();
    absentSwitches.forEach(absent -> absent.setControllers(List.of()));
    cutLinks.forEach(link -> deployment.getDataPlane().setLinkCut(link, false));

    returnToSavedState(BreakKind.RESTORE);
    assertTrue(isDelivered(moved));
    watched.add(moved);
    absentSwitches.forEach(absent -> absent.setControllers(MEMBER_IDS));
    deployment.getEvents().runFor(20_000);
    Reservation after = readReservations().get("r");
    assertEquals(ReservationState.INSTALLED, after.getState());
    assertFalse(after.getStandbyPathList().isEmpty());
    assertEquals(List.of(), losses);
  }

  /** WRONG-750. */
  @Test
  void restoreLimitsAnUnconnectedSourceBeforeItReusesItsBandwidth() throws IOException {
    Reservation grown = reserve(createRequest("grown", 10, 2000));
    saveState();
    call(
        ReservationServiceGrpc.getResizeMethod(),
        ResizeRequest.newBuilder().setId("grown").setBandwidthMbps(900).build());
    getSwitch("a").setControllers(List.of());
    returnToSavedState(BreakKind.RESTORE);

    reserve(createRequest("added", 900, 1000).toBuilder().setSource("x").build());
    assertEquals(
        List.of(89_000L, 900_000L),
        getSwitch("x").getTables().listMeters().stream()
            .map(meter -> meter.rateKbps())
            .sorted()
            .toList());
    assertTrue(isDelivered(grown));
  }

  @ParameterizedTest
  @EnumSource
  void movedPathIsCutUntilItsSourceConnects(BreakKind kind) throws IOException {
    Reservation moved = loseMove();
    returnToSavedState(kind);
    expectFailure("OUTAGE-751", "is cut", () -> assertTrue(isDelivered(moved), "the path is cut"));

    getSwitch("a").setControllers(MEMBER_IDS);
    deployment.getEvents().runFor(10_000);
    assertEquals(Map.of("moved", "axb"), readPaths());
    assertEquals(List.of(), getSwitch("y").getTables().listRules());
    assertTrue(isDelivered(moved));
  }

  @Test
  void movedPathIsCutUntilItsDestinationConnects() throws IOException {
    Reservation moved = loseMove();
    getSwitch("a").setControllers(MEMBER_IDS);
    getSwitch("b").setControllers(List.of());
    returnToSavedState(BreakKind.RESTORE);
    expectFailure("OUTAGE-751", "is cut", () -> assertTrue(isDelivered(moved), "the path is cut"));

    getSwitch("b").setControllers(MEMBER_IDS);
    deployment.getEvents().runFor(10_000);
    assertTrue(isDelivered(moved));
  }

  /** WRONG-870. */
  @Test
  void drainCountsTheReservationsThatMayHaveMovedOntoItsElement() throws IOException {
    Reservation moved = loseMove();
    getSwitch("y").setControllers(List.of());
    getSwitch("b").setControllers(List.of());
    returnToSavedState(BreakKind.RESTORE);
    assertTrue(isDelivered(moved));
    var request = DrainElementRequest.newBuilder().setSwitch("y").setPort(2);
    call(InventoryServiceGrpc.getStartDrainMethod(), request.build());
    call(InventoryServiceGrpc.getStartDrainMethod(), request.setSwitch("z").build());
    assertEquals(List.of(List.of("moved"), List.of("moved")), readRemainingIds());
    getSwitch("b").setControllers(MEMBER_IDS);
    deployment.getEvents().runFor(10_000);
    assertEquals(List.of(List.of("moved"), List.of()), readRemainingIds());

    getSwitch("a").setControllers(MEMBER_IDS);
    deployment.getEvents().runFor(10_000);
    assertEquals(List.of(List.of(), List.of()), readRemainingIds());
  }

  private List<List<String>> readRemainingIds() {
    return call(InventoryServiceGrpc.getListDrainsMethod(), ListDrainsRequest.getDefaultInstance())
        .getDrainsList()
        .stream()
        .map(drain -> List.copyOf(drain.getRemainingIdsList()))
        .toList();
  }

  /** SECURITY-873. The backup has the service rule of the port, but no transit rule on x. */
  @ParameterizedTest
  @EnumSource(names = {"IPV4", "ETHERNET"})
  void lostPathDoesNotReachAPortThatARestoredReservationUses(Payload payload) throws IOException {
    Reservation lost = loseServiceBesideRestoredOne(payload, /* keptSource= */ "z");
    assertFalse(isDelivered(lost));
    assertEquals(List.of(), getSwitch("x").getTables().listRules());
  }

  @Test
  void lostServiceReachesANewOneOverTheRulesOfTheBackup() throws IOException {
    Reservation lost = loseServiceBesideRestoredOne(Payload.ETHERNET, /* keptSource= */ "a");
    expectFailure("SECURITY-874", "delivers", () -> assertFalse(isDelivered(lost), "it delivers"));
  }

  /** Returns a lost service of the absent switch a, whose VLAN at b belongs to a new one. */
  private Reservation loseServiceBesideRestoredOne(Payload payload, String keptSource)
      throws IOException {
    Reservation kept = reserve(createService("kept", keptSource, payload, /* vlan= */ 200));
    saveState();
    Reservation lost = reserve(createService("lost", "a", payload, /* vlan= */ 100));
    assertTrue(isDelivered(lost));
    getSwitch("a").setControllers(List.of());
    returnToSavedState(BreakKind.RESTORE);
    Reservation added = reserve(createService("new", "y", payload, /* vlan= */ 100));
    assertTrue(isDelivered(kept) && isDelivered(added));
    return lost;
  }

  private static ReserveRequest createService(String id, String source, Payload payload, int vlan) {
    boolean isEthernet = payload == Payload.ETHERNET;
    Match.Builder match = Match.newBuilder().setInPort(10).setVlan(vlan).setEgressPort(10);
    return createRequest(id, 10, 100_000).toBuilder()
        .setSource(source)
        .setPayload(payload)
        .setBidirectional(isEthernet)
        .setMatch(isEthernet ? match.setEgressVlan(vlan) : match)
        .build();
  }

  /** Returns a reservation that has left x for y since the saved state. Its source is absent. */
  private Reservation loseMove() throws IOException {
    Reservation moved = reserve(createRequest("moved", 10, 100_000));
    saveState();
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(5_000);
    assertEquals(Map.of("moved", "ayb"), readPaths());
    getSwitch("a").setControllers(List.of());
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, false);
    return moved;
  }

  @Test
  void restoreKeepsTheLostReservationsOfSwitchesThatTheBackupLacks() throws IOException {
    saveState();
    Reservation lost = reserve(createRequest("lost", 10, 100_000));
    restoredState =
        InitialState.restoreBackup(
            new Backup(
                VersionRange.SECOND_VERSION,
                1,
                0,
                MeterIds.DEFAULT_FIRST_ID,
                MeterIds.DEFAULT_FIRST_ID,
                new ReservationStateMachine(1).captureSnapshot()),
            MeterIds.DEFAULT_FIRST_ID);
    returnToSavedState(BreakKind.RESTORE);
    expectFailure("MINOR-758", "delivers", () -> assertFalse(isDelivered(lost), "it delivers"));
  }

  @Test
  void raisedFirstMeterIdFreesTheLowerMetersWithoutLoss() throws IOException {
    watched.add(reserve(createRequest("kept", 10, 100_000)));
    saveState(/* firstMeterId= */ 1000);
    returnToSavedState(BreakKind.RESTORE);
    assertEquals(
        List.of(1000),
        getSwitch("a").getTables().listMeters().stream().map(meter -> meter.meterId()).toList());
    assertEquals(Map.of("kept", "axb"), readPaths());
    assertEquals(List.of(), losses);
  }

  private boolean isDelivered(Reservation reservation) {
    DataPlane dataPlane = deployment.getDataPlane();
    return dataPlane.isDelivered(reservation, dataPlane.tracePacket(reservation));
  }

  private void assertPowerLossChangesNothing() {
    List<Reservation> before = listReservations();
    deployment.getHosts().forEach(ControllerHost::cutPower);
    startControllers();
    assertEquals(before, listReservations());
  }

  private void setRecoveryTime(Instant time) {
    deployment.getHosts().forEach(host -> host.setRecoveryTime(time));
  }

  private void saveState() throws IOException {
    saveState(MeterIds.DEFAULT_FIRST_ID);
  }

  /** The backup has the cluster version 4, as those of release 0.4.0 do. */
  private void saveState(int firstMeterId) throws IOException {
    deployment.getEvents().runFor(1_000);
    imageRestorers = deployment.getHosts().stream().map(ControllerHost::captureImage).toList();
    ControllerAssembly leader = deployment.findLeader().orElseThrow().getAssembly();
    var reservations = (ReservationStateMachine) leader.getReservations();
    ByteString.Output snapshot = ByteString.newOutput();
    reservations.captureSnapshot().writeTo(snapshot);
    InputStream input = snapshot.toByteString().newInput();
    SnapshotHeader header =
        SnapshotHeader.parseDelimitedFrom(input).toBuilder().clearClusterVersion().build();
    restoredState =
        InitialState.restoreBackup(
            new Backup(
                VersionRange.FIRST_VERSION,
                Math.max(leader.getLog().getAppliedIndex(), reservations.getLastSequence()),
                ((OwnershipStateMachine) leader.getOwners()).getMaxEpoch(),
                MeterIds.DEFAULT_FIRST_ID,
                MeterIds.DEFAULT_FIRST_ID,
                output -> {
                  header.writeDelimitedTo(output);
                  input.transferTo(output);
                }),
            firstMeterId);
  }

  private void returnToSavedState(BreakKind kind) {
    imageRestorers.forEach(Runnable::run);
    switch (kind) {
      case RESTORE ->
          deployment
              .getHosts()
              .forEach(host ->
                  host.installState(restoredState, deployment.getSettings().createMembers(3)));
      case OLD_DIRECTORIES -> deployment.getHosts().forEach(ControllerHost::deleteMembershipRecord);
      case ACCEPTED_DISKS -> {
        List.of(1, 2).forEach(id -> deployment.getHost(id).startProcess());
        deployment.getEvents().runFor(3_000);
        deployment
            .startCall(
                1,
                ClusterServiceGrpc.getAcceptDisksMethod(),
                AcceptDisksRequest.getDefaultInstance())
            .awaitResponse();
        deployment.getHost(3).startProcess();
        deployment.getEvents().runFor(15_000);
        return;
      }
    }
    startControllers();
  }

  private void startControllers() {
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getEvents().runFor(15_000);
  }

  private void restartEachController() {
    for (ControllerHost host : deployment.getHosts()) {
      host.killProcess();
      deployment.getEvents().runFor(3_000);
      host.startProcess();
      deployment.getEvents().runFor(5_000);
    }
  }

  private long readEpoch() {
    return deployment.findLeader().orElseThrow().getAssembly().getOwners().getOwner(0).epoch();
  }

  private Map<String, Reservation> readReservations() {
    Map<String, Reservation> reservationsById = new HashMap<>();
    listReservations().forEach(each -> reservationsById.put(each.getId(), each));
    return reservationsById;
  }

  private List<Event> listEvents() {
    return call(EventServiceGrpc.getListEventsMethod(), ListEventsRequest.getDefaultInstance())
        .getEventsList();
  }
}
