package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.server.ControllerAssembly;

/**
 * A retry reaches the controller of its first attempt before that controller has applied the
 * attempt.
 */
class LaggingOriginTest {
  private final SimulatedDeployment deployment =
      new SimulatedDeployment(
          DeploymentSettings.create(3, Topologies.drawRingWithChords(3, new SplittableRandom(1))),
          new SplittableRandom(1));

  @ParameterizedTest(name = "restart: {0}")
  @ValueSource(booleans = {false, true})
  void retryReturnsNoRevisionOlderThanAnEarlierReply(boolean restartsOrigin) {
    deployment.loadInventory();
    ControllerHost leader = deployment.findLeader().orElseThrow();
    ControllerHost origin = deployment.getHost(leader.getId() % 3 + 1);
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      simulatedSwitch.setControllers(List.of(leader.getId()));
      simulatedSwitch.dialControllers();
    }
    deployment.getEvents().runFor(5_000);

    // An origin that lags for 1 s refuses the retry, so the first attempt is decided shortly before
    // its timeout.
    deployment.setDropFilter((senderId, _, topic, _) ->
        senderId == origin.getId() && topic != ControllerAssembly.CONSENSUS_TOPIC);
    ReserveRequest request =
        ReserveRequest.newBuilder()
            .setId("r")
            .setSource("s0")
            .setDestination("s1")
            .setBandwidthMbps(1)
            .setMaxDelayUs(1_000_000)
            .setWaitFor(ReservationState.COMMITTED)
            .setRequestId(1)
            .build();
    var firstAttempt =
        deployment.startCall(origin.getId(), ReservationServiceGrpc.getReserveMethod(), request);
    deployment.getEvents().runFor(3_900);
    deployment.setDropFilter((_, receiverId, topic, message) ->
        receiverId == origin.getId() && PeerMessages.carriesEntries(topic, message));
    deployment.getEvents().runFor(700);
    Reservation resized =
        deployment
            .startCall(
                leader.getId(),
                ReservationServiceGrpc.getResizeMethod(),
                ResizeRequest.newBuilder().setId("r").setBandwidthMbps(2).setRequestId(2).build())
            .awaitResponse();
    if (restartsOrigin) {
      origin.killProcess();
      origin.startProcess();
    }
    assertEquals(Reason.OUTCOME_UNKNOWN, firstAttempt.awaitCompletion().getReason());

    var retry =
        deployment.startCall(
            origin.getId(),
            ReservationServiceGrpc.getReserveMethod(),
            request.toBuilder().setRetryAgeMs((int) ClientCall.TIMEOUT_MILLIS).build());
    deployment.getEvents().runFor(20);
    deployment.setDropFilter(null);
    assertEquals(resized.getRevision(), retry.awaitResponse().getRevision());
  }
}
