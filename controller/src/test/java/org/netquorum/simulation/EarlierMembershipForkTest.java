package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.netquorum.api.AddControllerRequest;
import org.netquorum.api.ClusterServiceGrpc;
import org.netquorum.api.RemoveControllerRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.ownership.OwnershipStateMachine;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;

/** LOSS-9: hosts with images from before a membership change get no switch. */
class EarlierMembershipForkTest extends ThreeRouteFixture {
  private static final List<Integer> ADDED_IDS = List.of(4, 5, 6, 7);

  @Test
  void forkDeletesNoRuleOfTheSurvivors() {
    deployment =
        new SimulatedDeployment(
            new DeploymentSettings(
                MEMBER_IDS.size(),
                ADDED_IDS.size(),
                1,
                0,
                100,
                ConsensusOptions.Limits.DEFAULT,
                createTopology(2000).build(),
                FlowCacheLag.DEFAULT,
                RequestLimits.DEFAULT,
                ReservationStateMachine.MAX_LINK_LABEL_COUNT),
            new SplittableRandom(1));
    deployment.loadInventory();
    List<SimulatedSwitch> switches = deployment.getDataPlane().getSwitches();
    // No added member gets a switch, so only a renewal raises its generation.
    for (SimulatedSwitch simulatedSwitch : switches) {
      simulatedSwitch.setControllers(MEMBER_IDS);
      simulatedSwitch.dialPeriodically();
    }
    deployment.getEvents().runFor(10_000);
    observeLosses();
    watched.add(reserve(createRequest("earlier", 10, 100_000)));
    List<Runnable> imageRestorers =
        MEMBER_IDS.stream().map(id -> deployment.getHost(id).captureImage()).toList();

    ADDED_IDS.forEach(this::addController);
    watched.add(reserve(createRequest("later", 10, 100_000)));
    deployment.getEvents().runFor(5_000);

    deployment.getNetwork().partition(MEMBER_IDS, ADDED_IDS);
    // Each start of the fork raises its epochs.
    imageRestorers.forEach(Runnable::run);
    for (int startCount = 0; startCount < 3; startCount++) {
      MEMBER_IDS.forEach(id -> deployment.getHost(id).killProcess());
      MEMBER_IDS.forEach(id -> deployment.getHost(id).startProcess());
      deployment.getEvents().runFor(12_000);
    }

    assertEquals(List.of("earlier"), listReservations().stream().map(Reservation::getId).toList());
    assertEquals(List.of(), losses);
    switches.forEach(each -> each.setControllers(List.of(1, 2, 3, 4, 5, 6, 7)));
    deployment.getEvents().runFor(10_000);
    var addition =
        deployment.retryCall(
            ADDED_IDS,
            ReservationServiceGrpc.getReserveMethod(),
            createRequest("last", 10, 100_000));
    assertEquals(ReservationState.INSTALLED, addition.awaitResponse().getState());
    assertEquals(List.of(), losses);
  }

  @Test
  void changeAtVersion4RaisesNoLowerBound() throws IOException {
    startFirstVersionCluster();
    long maxEpoch = getOwners(1).getMaxEpoch();
    call(
        ClusterServiceGrpc.getRemoveControllerMethod(),
        RemoveControllerRequest.newBuilder().setId("c3").build());
    deployment.getEvents().runFor(10_000);
    assertEquals(maxEpoch + 1, getOwners(1).getMaxEpoch());
  }

  private OwnershipStateMachine getOwners(int controllerId) {
    return (OwnershipStateMachine) deployment.getHost(controllerId).getAssembly().getOwners();
  }

  private void addController(int id) {
    call(
        ClusterServiceGrpc.getAddControllerMethod(),
        AddControllerRequest.newBuilder()
            .setId("c" + id)
            .setRegion("region0")
            .setHost("host" + id)
            .setPeerPort(1)
            .setApiPort(2)
            .setOpenflowPort(3)
            .build());
  }
}
