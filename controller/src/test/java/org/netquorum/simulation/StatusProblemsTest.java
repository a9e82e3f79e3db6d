package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.GetStatusRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Link;
import org.netquorum.api.Match;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.WorkerPool;

/** The status of every controller has a problem while a reservation has a fault. */
class StatusProblemsTest {
  private static final String PORTS_DOWN = "access ports of reservations that are down or absent: ";
  private static final Link LINK =
      Link.newBuilder()
          .setSource("a")
          .setSourcePort(1)
          .setTarget("b")
          .setTargetPort(1)
          .setCapacityMbps(1000)
          .setDelayUs(100)
          .build();

  private SimulatedDeployment deployment;
  private SimulatedSwitch source;
  private SimulatedSwitch destination;

  @BeforeEach
  void startCluster() {
    Topology.Builder topology = Topology.newBuilder().addLinks(LINK);
    topology.addNodesBuilder().setId("a");
    topology.addNodesBuilder().setId("b");
    // The small limits make a controller with an empty disk load a snapshot.
    var limits = new ConsensusOptions.Limits(1000, 100, 2000, 16);
    deployment =
        new SimulatedDeployment(
            new DeploymentSettings(
                3,
                0,
                1,
                0,
                100,
                limits,
                topology.build(),
                FlowCacheLag.DEFAULT,
                RequestLimits.DEFAULT,
                ReservationStateMachine.MAX_LINK_LABEL_COUNT),
            new SplittableRandom(1));
    source = deployment.getDataPlane().getSwitches().getFirst();
    destination = deployment.getDataPlane().getSwitches().getLast();
    for (SimulatedSwitch simulatedSwitch : List.of(source, destination)) {
      simulatedSwitch.setPortUp(10, true);
      simulatedSwitch.setControllers(List.of(1, 2, 3));
      simulatedSwitch.dialPeriodically();
    }
    deployment.loadInventory();
    deployment.getEvents().runFor(10_000);
    reservePath("r1", 1, 10);
    assertProblems();
  }

  @Test
  void healthCheckNeedsNoScanOfTheNetwork() {
    deployment.getHost(1).getPoolThread(WorkerPool.SEARCH).pause();
    ClusterStatus status =
        deployment
            .startCall(
                1,
                ClusterServiceGrpc.getGetStatusMethod(),
                GetStatusRequest.newBuilder().setReadinessOnly(true).build())
            .awaitResponse();
    assertTrue(
        status.getReady() && status.getServing() && status.getReadinessOnly(), status.toString());
    assertEquals(0, status.getSwitchCount());
  }

  @Test
  void onlyTheDeadAccessPortsOfReservationsAreProblems() {
    source.setPortUp(11, false);
    assertProblems();
    source.setPortUp(10, false);
    destination.setPortUp(10, false);
    assertProblems(PORTS_DOWN + "2 (a:10, b:10)");
    source.setPortUp(10, true);
    assertProblems(PORTS_DOWN + "1 (b:10)");
    reservePath("r2", 2, 10);
    releaseReservation("r1");
    assertProblems(PORTS_DOWN + "1 (b:10)");
    releaseReservation("r2");
    assertProblems();
  }

  @Test
  void reservationToAnAbsentPortIsAProblemAlsoAfterASnapshotIsLoaded() {
    reservePath("r2", 2, 99);
    assertProblems(PORTS_DOWN + "1 (b:99)");
    for (int vlan = 3; vlan < 40; vlan++) {
      reservePath("filler" + vlan, vlan, 10);
    }
    deployment.getHost(2).wipeDisk();
    deployment.getHost(2).startProcess();
    deployment.getEvents().runFor(15_000);
    assertProblems(PORTS_DOWN + "1 (b:99)");
  }

  @Test
  void portThatRecoversWhileItsSwitchIsDisconnectedIsNoProblemAfterwards() {
    destination.setPortUp(10, false);
    assertProblems(PORTS_DOWN + "1 (b:10)");
    destination.setPaused(true);
    deployment.getEvents().runFor(5_000);
    destination.setPortUp(10, true);
    destination.setPaused(false);
    deployment.getEvents().runFor(15_000);
    assertProblems();
  }

  @Test
  void linkOnTheInPortOfAReservationIsAProblem() {
    destination.setPortUp(11, true);
    Link added = LINK.toBuilder().setSourcePort(10).setTargetPort(11).build();
    deployment
        .startCall(
            1,
            InventoryServiceGrpc.getLoadTopologyMethod(),
            Topology.newBuilder().addLinks(added).build())
        .awaitResponse();
    deployment.getEvents().runFor(2_000);
    List<String> problems = deployment.readStatus(2).getProblemsList();
    assertTrue(
        problems.contains("ports of links that reservations name as in_port: 1 (a:10)"),
        problems::toString);
  }

  @Test
  void pathAboveItsDelayBoundIsAProblemUntilItIsDownAndThenRestored() {
    setLinkDelay(5000);
    assertEquals(
        List.of("reservations whose path exceeds max_delay_us or has a removed link: 1 (r1)"),
        deployment.readStatus(1).getProblemsList());
    deployment.getEvents().runFor(5_000);
    assertProblems("reservations that are DOWN, waiting for a repair or for capacity: 1");
    setLinkDelay(100);
    deployment.getEvents().runFor(10_000);
    assertProblems();
  }

  private void assertProblems(String... expectedProblems) {
    deployment.getEvents().runFor(500);
    for (int id = 1; id <= 3; id++) {
      assertEquals(List.of(expectedProblems), deployment.readStatus(id).getProblemsList());
    }
  }

  private void setLinkDelay(int delayMicros) {
    deployment
        .startCall(
            1,
            InventoryServiceGrpc.getLoadTopologyMethod(),
            Topology.newBuilder()
                .addLinks(LINK.toBuilder().setDelayUs(delayMicros))
                .setForce(true)
                .build())
        .awaitResponse();
  }

  private void reservePath(String id, int vlan, int egressPort) {
    deployment
        .startCall(
            1,
            ReservationServiceGrpc.getReserveMethod(),
            ReserveRequest.newBuilder()
                .setId(id)
                .setSource("a")
                .setDestination("b")
                .setBandwidthMbps(1)
                .setMaxDelayUs(1000)
                .setMatch(Match.newBuilder().setInPort(10).setVlan(vlan).setEgressPort(egressPort))
                .build())
        .awaitResponse();
  }

  private void releaseReservation(String id) {
    deployment
        .startCall(
            1,
            ReservationServiceGrpc.getReleaseMethod(),
            ReleaseRequest.newBuilder().setId(id).build())
        .awaitResponse();
  }
}
