package org.netquorum.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.GetReservationRequest;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReservationState;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;

/** A write without a fence from its caller waits at a paused controller, which derives one. */
class PausedWriteTest {
  private final SimulatedDeployment deployment =
      new SimulatedDeployment(
          DeploymentSettings.create(3, Topologies.drawRingWithChords(3, new SplittableRandom(1))),
          new SplittableRandom(1));
  private ControllerHost leader;
  private ControllerHost origin;

  @BeforeEach
  void createReservation() {
    deployment.loadInventory();
    leader = deployment.findLeader().orElseThrow();
    origin = deployment.getHost(leader.getId() % 3 + 1);
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      simulatedSwitch.setControllers(List.of(leader.getId()));
      simulatedSwitch.dialControllers();
    }
    deployment.getEvents().runFor(5_000);
    deployment
        .startCall(
            leader.getId(),
            ReservationServiceGrpc.getReserveMethod(),
            ReserveRequest.newBuilder()
                .setId("r")
                .setSource("s0")
                .setDestination("s1")
                .setBandwidthMbps(1)
                .setMaxDelayUs(1_000_000)
                .build())
        .awaitResponse();
  }

  @ParameterizedTest
  @CsvSource({"20, true", "100, true", "350, false", "1000, false", "3000, false"})
  void abandonedWriteDoesNotOverwriteALaterOne(long timeoutMillis, boolean isCancelled) {
    origin.getProcess().pause();
    var abandoned = startResize(origin, 2);
    deployment.getEvents().runFor(timeoutMillis);
    if (isCancelled) {
      abandoned.abandon();
    }
    startResize(leader, 3).awaitResponse();

    // The controller catches up with the log before it reads the queued request.
    origin.getProcess().resume();
    origin.getApiThread().pause();
    deployment.getEvents().runFor(500);
    origin.getApiThread().resume();
    deployment.getEvents().runFor(5_000);
    assertEquals(3, readBandwidthMbps());
  }

  /** LOSS-601: the later write is applied within the limit of the renewal. */
  @ParameterizedTest
  @ValueSource(longs = {1, 5, 20})
  void lostCancellationDoesNotRenewTheFence(long timeoutMillis) {
    origin.getApiThread().pause();
    var abandoned = startResize(origin, 2);
    deployment.getEvents().runFor(timeoutMillis);
    abandoned.abandonWithoutCancellation();
    startResize(leader, 3).awaitResponse();

    origin.getApiThread().resume();
    deployment.getEvents().runFor(5_000);
    assertEquals(3, readBandwidthMbps());
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 100, 350})
  void writeThatFollowsAnotherTakesEffectAfterThePause(long pauseMillis) {
    startResize(leader, 3).awaitResponse();
    origin.getProcess().pause();
    var queued = startResize(origin, 2);
    deployment.getEvents().runFor(pauseMillis);
    origin.getProcess().resume();

    queued.awaitResponse();
    assertEquals(2, readBandwidthMbps());
  }

  private ClientCall<ResizeRequest, Reservation> startResize(
      ControllerHost host, long bandwidthMbps) {
    return deployment.startCall(
        host.getId(),
        ReservationServiceGrpc.getResizeMethod(),
        ResizeRequest.newBuilder()
            .setId("r")
            .setBandwidthMbps(bandwidthMbps)
            .setWaitFor(ReservationState.COMMITTED)
            .build());
  }

  private long readBandwidthMbps() {
    return deployment
        .startCall(
            leader.getId(),
            ReservationServiceGrpc.getGetReservationMethod(),
            GetReservationRequest.newBuilder().setId("r").build())
        .awaitResponse()
        .getBandwidthMbps();
  }
}
