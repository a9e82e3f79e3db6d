package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Exclusions;
import org.netquorum.api.FailureImpact;
import org.netquorum.api.FailureScenario;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Match;
import org.netquorum.api.Protection;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Tenant;
import org.netquorum.api.TenantServiceGrpc;
import org.netquorum.api.Topology;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.Grant;

/** The simulation of a failure predicts what the controllers then do. */
class FailureImpactTest extends ThreeRouteFixture {
  private static final FailureScenario.Builder FIRST_LINK =
      FailureScenario.newBuilder().setSwitch("a").setPort(1);

  private FailureImpact simulateFailure(FailureScenario.Builder scenario) {
    return call(ReservationServiceGrpc.getGetFailureImpactMethod(), scenario.build());
  }

  private void assertPrediction(Set<String> expectedMovedIds, Set<String> expectedDownIds) {
    assertPrediction(FIRST_LINK_OF_X, expectedMovedIds, expectedDownIds);
  }

  private void assertPrediction(
      int link, Set<String> expectedMovedIds, Set<String> expectedDownIds) {
    int port = deployment.getSettings().topology().getLinks(link).getSourcePort();
    List<Reservation> before = listReservations();
    Map<String, String> oldPaths = readPaths();
    FailureImpact impact = simulateFailure(FIRST_LINK.clone().setPort(port));
    assertEquals(before, listReservations());
    assertEquals(expectedMovedIds, Set.copyOf(impact.getMovedIdsList()));
    assertEquals(expectedDownIds, Set.copyOf(impact.getDownIdsList()));
    assertEquals(
        List.of(expectedMovedIds.size(), expectedDownIds.size(), 0),
        List.of(impact.getMovedCount(), impact.getDownCount(), impact.getUncertainCount()));

    deployment.getDataPlane().setLinkCut(link, true);
    deployment.getEvents().runFor(5000);
    assertEquals(
        Map.of(false, expectedMovedIds, true, expectedDownIds),
        readPaths().entrySet().stream()
            .filter(path -> !path.getValue().equals(oldPaths.get(path.getKey())))
            .collect(
                Collectors.partitioningBy(
                    path -> path.getValue().equals("DOWN"),
                    Collectors.mapping(Map.Entry::getKey, Collectors.toSet()))));
  }

  @Test
  void higherPriorityGetsTheOnlyDetour() {
    startCluster();
    reserve(createRequest("low", 60, 4000).toBuilder().setPriority(5).build());
    reserve(createRequest("high", 60, 4000).toBuilder().setBidirectional(true).build());
    reserve(createRequest("tight", 1, 2000));
    reserve(createRequest("loose", 500, 6000));
    assertPrediction(Set.of("high", "loose"), Set.of("low", "tight"));
  }

  @Test
  void victimsOfPreemptionsAreIncluded() {
    startCluster();
    reserve(createRequest("filler", 910, 2000));
    reserve(createRequest("winner", 90, 4000).toBuilder().setPriority(1).build());
    reserve(createRequest("movable", 40, 6000).toBuilder().setPriority(7).build());
    reserve(createRequest("stuck", 50, 4000).toBuilder().setPriority(7).build());
    assertPrediction(Set.of("winner", "movable"), Set.of("filler", "stuck"));
  }

  @Test
  void failedStandbyPathFreesItsOtherLinks() {
    startCluster();
    reserve(createProtected("protected", 100).build());
    reserve(
        createRequest("other", 100, 9000).toBuilder().setSource("y").setDestination("a").build());
    assertPrediction(FIRST_LINK_OF_Y, Set.of("other"), Set.of());
  }

  @Test
  void victimThatLosesOnlyItsStandbyPathStays() {
    startCluster();
    reserve(
        createRequest("winner", 100, 6000).toBuilder()
            .setPriority(1)
            .setExclude(Exclusions.newBuilder().addSwitches("x"))
            .build());
    reserve(createProtected("victim", 950).setPriority(7).build());
    assertPrediction(FIRST_LINK_OF_Y, Set.of("winner"), Set.of());
  }

  @Test
  void pathThatBlocksEveryNewStandbyPathMoves() {
    // The shortest path, a-x-y-b, shares a link with both a-x-b and a-y-b.
    Topology.Builder topology = createTopology(/* delayOfYMicros= */ 1000);
    topology.getLinksBuilder(FIRST_LINK_OF_X + 1).setDelayUs(3000);
    topology.getLinksBuilder(FIRST_LINK_OF_Y).setDelayUs(3000);
    topology
        .addLinksBuilder()
        .setSource("x")
        .setSourcePort(3)
        .setTarget("y")
        .setTargetPort(3)
        .setCapacityMbps(1000)
        .setDelayUs(500);
    startCluster(/* seed= */ 1, topology.build());
    reserve(createProtected("protected", 10).build());
    assertEquals(Map.of("protected", "axyb"), readPaths());
    assertPrediction(FIRST_LINK_OF_Z, Set.of("protected"), Set.of());
  }

  private static ReserveRequest.Builder createProtected(String id, long bandwidthMbps) {
    return createRequest(id, bandwidthMbps, 6000).toBuilder().setProtection(Protection.STANDBY);
  }

  @Test
  void failedSwitchTakesItsEndpointsAndLocalServicesDown() {
    startCluster();
    reserve(createRequest("transit", 1, 9000));
    reserve(createRequest("ending", 1, 9000).toBuilder().setDestination("x").build());
    reserve(
        createRequest("local", 1, 9000).toBuilder()
            .setSource("x")
            .setDestination("x")
            .setBidirectional(true)
            .setMatch(Match.newBuilder().setInPort(10).setEgressPort(11))
            .build());
    FailureImpact impact = simulateFailure(FailureScenario.newBuilder().setSwitch("x"));
    assertEquals(List.of("transit"), impact.getMovedIdsList());
    assertEquals(List.of("ending", "local"), impact.getDownIdsList());
  }

  @Test
  void riskGroupFailsAllItsLinksAndOtherTenantsAreOmitted() {
    startCluster();
    Topology.Builder topology = Topology.newBuilder();
    for (int index : List.of(FIRST_LINK_OF_X, FIRST_LINK_OF_Y)) {
      topology.addLinks(
          deployment.getSettings().topology().getLinks(index).toBuilder().addRiskGroups("duct"));
    }
    call(InventoryServiceGrpc.getLoadTopologyMethod(), topology.build());
    call(TenantServiceGrpc.getPutTenantMethod(), Tenant.newBuilder().setName("red").build());
    reserve(createRequest("r", 1, 4000));
    reserve(createRequest("red:r", 1, 4000));
    FailureScenario.Builder scenario = FailureScenario.newBuilder().setRiskGroup("duct");
    assertEquals(List.of("r", "red:r"), simulateFailure(scenario).getDownIdsList());

    deployment.setGrant(new Grant(Grant.DEFAULT_TENANT, DemandOptions.DEFAULT_PRIORITY));
    assertEquals(
        FailureImpact.newBuilder().addDownIds("r").setDownCount(1).build(),
        simulateFailure(scenario));
  }

  @Test
  void scenarioMustNameOneKnownElement() {
    startCluster();
    var method = ReservationServiceGrpc.getGetFailureImpactMethod();
    assertCallRefused(
        Reason.INVALID_ARGUMENT, "either", method, FIRST_LINK.clone().setRiskGroup("g").build());
    assertCallRefused(Reason.NOT_FOUND, "port 9", method, FIRST_LINK.clone().setPort(9).build());
    assertCallRefused(
        Reason.NOT_FOUND,
        "risk_group",
        method,
        FailureScenario.newBuilder().setRiskGroup("g").build());
    assertEquals(FailureImpact.getDefaultInstance(), simulateFailure(FIRST_LINK));
  }
}
