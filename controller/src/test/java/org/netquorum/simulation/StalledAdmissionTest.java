package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.api.Reason;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.model.EventQueue;
import org.netquorum.runtime.ControllerThread;

/** The admission thread of a follower hangs while its other threads run. */
class StalledAdmissionTest {
  private final SimulatedDeployment deployment =
      new SimulatedDeployment(
          DeploymentSettings.create(3, Topologies.drawRingWithChords(3, new SplittableRandom(1))),
          new SplittableRandom(1));
  private ControllerHost follower;

  @BeforeEach
  void connectSwitches() {
    deployment.loadInventory();
    int leaderId = deployment.findLeader().orElseThrow().getId();
    follower = deployment.getHost(leaderId % 3 + 1);
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      simulatedSwitch.setControllers(List.of(leaderId));
      simulatedSwitch.dialControllers();
    }
    deployment.getEvents().runFor(5_000);
  }

  @Test
  void followerRefusesWritesUntilItsAdmissionThreadResumes() {
    follower.getThread(ControllerThread.ADMISSION).pause();
    deployment.runUntil(1_200, "the follower is not ready", () -> !follower.isReady());
    assertEquals(0, follower.getAssembly().getLog().getProposalTargetId());
    String status = deployment.readStatus(follower.getId()).toString();
    assertTrue(status.contains("the admission thread of this controller is stalled"), status);

    // For 1.5 s after the loss of readiness, a write waits for a possible election.
    deployment.getEvents().runFor(1_600);
    ClientCall<?, ?> refused = startReserve().awaitCompletion();
    assertEquals(Reason.NO_QUORUM, refused.getReason());
    assertTrue(refused.getEndNanos() - refused.getStartNanos() < 10 * EventQueue.MILLISECOND);

    follower.getThread(ControllerThread.ADMISSION).resume();
    deployment.runUntil(200, "the follower is ready", follower::isReady);
    assertTrue(startReserve().awaitCompletion().isSuccessful());
  }

  @Test
  void followerStaysReadyDuringAStallBelowTheTimeout() {
    follower.getThread(ControllerThread.ADMISSION).pause();
    ClientCall<?, ?> delayed = startReserve();
    deployment.getEvents().runFor(800);
    assertTrue(follower.isReady());
    follower.getThread(ControllerThread.ADMISSION).resume();
    assertTrue(delayed.awaitCompletion().isSuccessful());
  }

  private ClientCall<?, ?> startReserve() {
    return deployment.startCall(
        follower.getId(),
        ReservationServiceGrpc.getReserveMethod(),
        ReserveRequest.newBuilder()
            .setId("r")
            .setSource("s0")
            .setDestination("s1")
            .setBandwidthMbps(1)
            .setMaxDelayUs(1_000_000)
            .setWaitFor(ReservationState.COMMITTED)
            .setRequestId(1)
            .build());
  }
}
