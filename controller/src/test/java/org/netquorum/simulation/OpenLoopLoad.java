package org.netquorum.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationServiceGrpc;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.model.EventQueue;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.reservation.state.ReservationStateMachine;

/**
 * Reserves between random switches at a fixed rate. Like the Java client, it avoids the controllers
 * that are not ready, takes its calls away from them, and repeats a transient failure at another
 * one.
 */
final class OpenLoopLoad {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long HEALTH_CHECK_NANOS = 250 * EventQueue.MILLISECOND;
  private static final long BACKOFF_NANOS = 10 * EventQueue.MILLISECOND;

  /** {@code controllerId} took the first attempt. */
  record Result(
      long startNanos,
      long latencyMillis,
      int controllerId,
      ReserveRequest request,
      Reason reason) {}

  private final SimulatedDeployment deployment;
  private final List<Result> results = new ArrayList<>();
  private int startedCount;

  OpenLoopLoad(SimulatedDeployment deployment) {
    this.deployment = deployment;
  }

  /** The switches have no flow cache, whose delay would hide those of the controllers. */
  static SimulatedDeployment createDeployment(int memberCount, int regionCount, int switchCount) {
    return new SimulatedDeployment(
        new DeploymentSettings(
            memberCount,
            /* spareCount= */ 0,
            regionCount,
            /* regionSpacingMillis= */ 10,
            /* maxJitterMicros= */ 100,
            ConsensusOptions.Limits.DEFAULT,
            createTopology(switchCount),
            FlowCacheLag.NONE,
            RequestLimits.DEFAULT,
            ReservationStateMachine.MAX_LINK_LABEL_COUNT),
        new SplittableRandom(1));
  }

  /** Returns a ring with chords that never fill, so every reserve is feasible. */
  private static Topology createTopology(int switchCount) {
    Topology.Builder topology = Topologies.createSwitches(switchCount).toBuilder();
    List<Integer> offsets = List.of(1, 2, 3, 4);
    for (int index = 0; index < switchCount; index++) {
      for (int offset : offsets) {
        topology
            .addLinksBuilder()
            .setSource(Topologies.formatSwitchId(index))
            .setSourcePort(offset)
            .setTarget(Topologies.formatSwitchId((index + offset) % switchCount))
            .setTargetPort(offsets.size() + offset)
            .setCapacityMbps(Topologies.UNLIMITED_MBPS)
            .setDelayUs(100);
      }
    }
    return topology.build();
  }

  /** Loads the inventory, and connects each switch to the controllers for its index. */
  void connectSwitches(IntFunction<List<Integer>> controllerIds) {
    deployment.loadInventory();
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      simulatedSwitch.setControllers(controllerIds.apply(simulatedSwitch.getIndex()));
      simulatedSwitch.dialControllers();
      simulatedSwitch.dialPeriodically();
    }
    deployment.getEvents().runFor(4_000);
  }

  /** Starts the reserves of the next {@code durationMillis}, and runs the simulation that long. */
  void runLoad(long durationMillis, int ratePerSecond) {
    for (long index = 0; index < durationMillis * ratePerSecond / 1000; index++) {
      deployment.getEvents().schedule(index * 1_000_000_000 / ratePerSecond, this::startReserve);
    }
    deployment.getEvents().runFor(durationMillis);
  }

  /** Waits for the outstanding reserves, and returns the results that {@code filter} selects. */
  List<Result> awaitResults(Predicate<Result> filter) {
    deployment.runUntil(
        2 * TIMEOUT_MILLIS, "all reserves have ended", () -> results.size() == startedCount);
    return results.stream().filter(filter).toList();
  }

  static long computeP99Millis(List<Result> selected) {
    return selected.stream()
        .mapToLong(Result::latencyMillis)
        .sorted()
        .toArray()[selected.size() * 99 / 100];
  }

  static List<Result> selectFailures(List<Result> selected) {
    return selected.stream()
        .filter(result -> result.reason() != Reason.REASON_UNSPECIFIED)
        .toList();
  }

  private void startReserve() {
    int switchCount = deployment.getSettings().topology().getNodesCount();
    int source = deployment.getRandom().nextInt(switchCount);
    int destination = (source + deployment.getRandom().nextInt(1, switchCount)) % switchCount;
    ReserveRequest request =
        ReserveRequest.newBuilder()
            .setId("r" + ++startedCount)
            .setRequestId(startedCount)
            .setSource(Topologies.formatSwitchId(source))
            .setDestination(Topologies.formatSwitchId(destination))
            .setBandwidthMbps(1)
            .setMaxDelayUs(1_000_000)
            .build();
    int controllerId = selectController();
    sendAttempt(request, deployment.getNanos(), controllerId, controllerId);
  }

  private void sendAttempt(ReserveRequest request, long startNanos, int firstId, int controllerId) {
    ClientCall<ReserveRequest, Reservation> call =
        deployment.startCall(controllerId, ReservationServiceGrpc.getReserveMethod(), request);
    scheduleHealthCheck(call);
    call.addCallback(() -> {
      long latencyMillis = (deployment.getNanos() - startNanos) / EventQueue.MILLISECOND;
      if (call.isRetryable() && latencyMillis < TIMEOUT_MILLIS) {
        deployment
            .getEvents()
            .schedule(
                BACKOFF_NANOS, () -> sendAttempt(request, startNanos, firstId, selectController()));
      } else {
        results.add(new Result(startNanos, latencyMillis, firstId, request, call.getReason()));
      }
    });
  }

  private void scheduleHealthCheck(ClientCall<?, ?> call) {
    deployment
        .getEvents()
        .schedule(
            HEALTH_CHECK_NANOS,
            () -> {
              if (!deployment.getHost(call.getControllerId()).getAssembly().getLog().isReady()
                  && deployment.getHosts().stream().anyMatch(ControllerHost::isReady)) {
                call.abandon();
              } else if (!call.isComplete()) {
                scheduleHealthCheck(call);
              }
            });
  }

  private int selectController() {
    List<Integer> ids =
        IntStream.rangeClosed(1, deployment.getSettings().memberCount()).boxed().toList();
    List<Integer> readyIds = ids.stream().filter(id -> deployment.getHost(id).isReady()).toList();
    return deployment.drawElement(readyIds.isEmpty() ? ids : readyIds);
  }
}
