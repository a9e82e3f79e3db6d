package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Exclusions;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Reason;
import org.netquorum.api.RerouteRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.api.Topology;

/** Edits, exclusions and reroutes. */
class EditTest extends ThreeRouteFixture {
  private static ResizeRequest.Builder createEdit() {
    return ResizeRequest.newBuilder().setId("r");
  }

  private static Exclusions excludeSwitches(String... ids) {
    return Exclusions.newBuilder().addAllSwitches(List.of(ids)).build();
  }

  private Reservation edit(ResizeRequest.Builder request) {
    Reservation edited = call(ReservationServiceGrpc.getResizeMethod(), request.build());
    assertEquals(List.of(edited), listReservations());
    return edited;
  }

  private void assertRefused(Reason expected, String text, ResizeRequest.Builder request) {
    List<Reservation> before = listReservations();
    var refused =
        deployment
            .startCall(2, ReservationServiceGrpc.getResizeMethod(), request.build())
            .awaitCompletion();
    assertEquals(expected, refused.getReason());
    assertTrue(refused.getErrorMessage().contains(text), refused.getErrorMessage());
    assertEquals(before, listReservations());
  }

  private void setRiskGroup(int port, String name) {
    Topology.Builder topology = Topology.newBuilder();
    topology.addLinks(
        deployment.getSettings().topology().getLinks(2 * port - 2).toBuilder().addRiskGroups(name));
    call(InventoryServiceGrpc.getLoadTopologyMethod(), topology.build());
  }

  @Test
  void loweredPriorityMakesAReservationAVictimWhichADryRunSpares() {
    startCluster();
    long capacityMbps = deployment.getSettings().topology().getLinks(0).getCapacityMbps();
    var onlyViaX = excludeSwitches("y", "z");
    reserve(createRequest("r", capacityMbps, 10_000).toBuilder().setExclude(onlyViaX).build());
    var winner = createRequest("winner", 1, 10_000).toBuilder().setExclude(onlyViaX);
    var reserveMethod = ReservationServiceGrpc.getReserveMethod();
    assertEquals(
        Reason.NO_CAPACITY,
        deployment.startCall(2, reserveMethod, winner.build()).awaitCompletion().getReason());
    assertRefused(Reason.INVALID_ARGUMENT, "priority", createEdit().setPriority(8));

    Reservation lowered = edit(createEdit().setPriority(5));
    assertEquals(5, lowered.getPriority());
    assertEquals(3, call(reserveMethod, winner.clone().setDryRun(true).build()).getPathCount());
    assertEquals(List.of(lowered), listReservations());

    reserve(winner.build());
    assertEquals(Reservation.DownReason.PREEMPTED, listReservations().getFirst().getDownReason());
  }

  @Test
  void editsMoveThePathOnlyIfItNoLongerFitsAndSurviveARestart() {
    startCluster();
    watched.add(reserve(createRequest("r", 10, 10_000)));
    assertEquals(10, edit(createEdit().setExclude(excludeSwitches("x", "y"))).getBandwidthMbps());
    assertEquals(Map.of("r", "azb"), readPaths());
    assertFalse(edit(createEdit().setExclude(excludeSwitches())).hasExclude());
    edit(createEdit().setMaxDelayUs(6000).setDescription("größer"));
    assertEquals(Map.of("r", "azb"), readPaths());
    Reservation edited = edit(createEdit().setMaxDelayUs(5999).setBandwidthMbps(200));
    assertEquals(Map.of("r", "axb"), readPaths());
    assertEquals(
        List.of(200L, 5999L, "größer"),
        List.of(edited.getBandwidthMbps(), edited.getMaxDelayUs(), edited.getDescription()));
    assertEquals(edited, edit(createEdit().setMaxDelayUs(5999)));
    assertEquals(List.of(), losses);

    deployment.getHosts().forEach(ControllerHost::killProcess);
    deployment.getHosts().forEach(ControllerHost::startProcess);
    deployment.getEvents().runFor(10_000);
    assertEquals(List.of(edited), listReservations());
  }

  @Test
  void refusedEditChangesNothing() {
    startCluster();
    Reservation created = reserve(createRequest("r", 200, 5000));
    assertRefused(Reason.NO_PATH, "2000", createEdit().setMaxDelayUs(1999).setDescription("d"));
    assertRefused(Reason.NO_CAPACITY, "100", createEdit().setExclude(excludeSwitches("x")));
    assertRefused(Reason.NO_PATH, "exclude", createEdit().setExclude(excludeSwitches("x", "y")));
    assertRefused(Reason.INVALID_ARGUMENT, "\"q\"", createEdit().setExclude(excludeSwitches("q")));
    assertRefused(Reason.INVALID_ARGUMENT, "end", createEdit().setExclude(excludeSwitches("b")));
    assertRefused(Reason.INVALID_ARGUMENT, "bandwidth_mbps", createEdit());
    edit(createEdit().setDescription("d").setExpectedRevision(created.getRevision()));
    assertRefused(
        Reason.REVISION_MISMATCH,
        "revision",
        createEdit().setDescription("e").setExpectedRevision(created.getRevision()));
  }

  @Test
  void restorationKeepsTheExclusionsUntilAnEditLiftsThem() {
    startCluster();
    setRiskGroup(2, "duct");
    Exclusions exclusions = excludeSwitches("z").toBuilder().addRiskGroups("duct").build();
    ReserveRequest request =
        createRequest("r", 1, 10_000).toBuilder().setExclude(exclusions).build();
    assertEquals(exclusions, reserve(request).getExclude());
    deployment.getDataPlane().setLinkCut(FIRST_LINK_OF_X, true);
    deployment.getEvents().runFor(3000);
    assertEquals(Reservation.DownReason.NO_PATH, listReservations().getFirst().getDownReason());
    assertEquals(ReservationState.DOWN, edit(createEdit().setDescription("d")).getState());
    edit(createEdit().setExclude(excludeSwitches("z")));
    assertEquals(Map.of("r", "ayb"), readPaths());
  }

  @Test
  void pathLeavesALinkThatJoinsAnExcludedRiskGroup() {
    startCluster();
    setRiskGroup(2, "duct");
    watched.add(
        reserve(
            createRequest("r", 1, 10_000).toBuilder()
                .setExclude(Exclusions.newBuilder().addRiskGroups("duct"))
                .build()));
    setRiskGroup(1, "duct");
    deployment.getEvents().runFor(TWO_MINUTES_MILLIS);
    assertEquals(Map.of("r", "azb"), readPaths());
    assertEquals(List.of(), losses);
  }

  @Test
  void rerouteTakesTheBestPathAtOnceAndOtherwiseChangesNothing() {
    startCluster(/* seed= */ 1, /* delayOfYMicros= */ 1050);
    watched.add(
        reserve(
            createRequest("r", 1, 10_000).toBuilder().setExclude(excludeSwitches("x")).build()));
    edit(createEdit().setExclude(excludeSwitches()));
    assertEquals(Map.of("r", "ayb"), readPaths());
    RerouteRequest request = RerouteRequest.newBuilder().setId("r").build();
    Reservation rerouted = call(ReservationServiceGrpc.getRerouteMethod(), request);
    assertEquals(Map.of("r", "axb"), readPaths());
    assertEquals(rerouted, call(ReservationServiceGrpc.getRerouteMethod(), request));
    assertEquals(List.of(), losses);
  }

  @Test
  void concurrentEditsOfDifferentValuesAllTakeEffect() {
    startCluster();
    reserve(createRequest("r", 10, 10_000));
    var method = ReservationServiceGrpc.getResizeMethod();
    List.of(
            deployment.retryCall(List.of(1), method, createEdit().setBandwidthMbps(200).build()),
            deployment.retryCall(
                List.of(2), method, createEdit().setExclude(excludeSwitches("x")).build()),
            deployment.retryCall(List.of(3), method, createEdit().setDescription("d").build()))
        .forEach(ClientCall::awaitResponse);
    deployment.getEvents().runFor(1000);
    Reservation edited = listReservations().getFirst();
    assertEquals(List.of(200L, "d"), List.of(edited.getBandwidthMbps(), edited.getDescription()));
    assertEquals(Map.of("r", "azb"), readPaths());
  }
}
