package org.netquorum.simulation.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.netquorum.api.Node;
import org.netquorum.api.Protection;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.EventQueue;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.TableKind;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.Topologies;

/**
 * During faults, {@code NO_PATH} is wrong if links that have been up form a path within the delay
 * bound. {@code NO_CAPACITY} is wrong if such links that never fill do, or if not even all links
 * do. {@link ExactAdmission} checks the refusals of a healthy cluster exactly.
 */
public final class TruthfulRefusals implements DeploymentObserver {
  /** A search may use a link state of this age. */
  private static final long MAX_VIEW_AGE_NANOS = 500 * EventQueue.MILLISECOND;

  private final DataPlane dataPlane;
  private final NetworkHistory networkHistory;
  private final Topology topology;
  private final SimulatedDeployment deployment;

  /** By id and {@code request_id}. */
  private final Map<List<Object>, ClientCall<?, ?>> firstAttempts = new HashMap<>();

  /** By switch, the last reply at which a controller's state had a learned limit for it. */
  private final Map<String, Long> learnedLimitNanos = new HashMap<>();

  public TruthfulRefusals(SimulatedDeployment deployment, NetworkHistory networkHistory) {
    this.deployment = deployment;
    this.networkHistory = networkHistory;
    topology = deployment.getSettings().topology();
    dataPlane = deployment.getDataPlane();
  }

  @Override
  public void onCallStarted(ClientCall<?, ?> call) {
    if (call.getRequest() instanceof ReserveRequest request) {
      firstAttempts.putIfAbsent(List.of(request.getId(), request.getRequestId()), call);
    }
  }

  private void recordLearnedLimits() {
    for (ControllerHost host : deployment.getHosts()) {
      if (!host.isReady()) {
        continue;
      }
      ReservationTable state = host.getAssembly().getReservations();
      for (int index = 0; index < state.getInventory().getSwitchCount(); index++) {
        if (state.getLearnedLimit(index, TableKind.RULES) != TableKind.NO_LIMIT) {
          learnedLimitNanos.put(state.getInventory().getSwitch(index).id(), deployment.getNanos());
        }
      }
    }
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    recordLearnedLimits();
    if (!(call.getRequest() instanceof ReserveRequest request)) {
      return;
    }
    long oldestNanos =
        call.getStartNanos()
            - request.getRetryAgeMs() * EventQueue.MILLISECOND
            - MAX_VIEW_AGE_NANOS;
    IntPredicate isUp = direction -> networkHistory.isUsableSince(direction / 2, oldestNanos);
    // A retry gets the stored refusal, whose message cannot name a learned limit that has ended.
    ClientCall<?, ?> first = firstAttempts.get(List.of(request.getId(), request.getRequestId()));
    IntPredicate hadLearnedLimit =
        switchIndex ->
            call != first
                && call.getErrorMessage().contains("but fits now")
                && dataPlane.getSwitch(switchIndex).hasRefusedAsFull()
                && learnedLimitNanos.getOrDefault(
                        topology.getNodes(switchIndex).getId(), Long.MIN_VALUE)
                    >= first.getStartNanos();
    IntPredicate mayRefuse =
        switchIndex ->
            hasLimit(switchIndex, request)
                || hadLearnedLimit.test(switchIndex)
                || call.getErrorMessage().contains("switch \"");
    // A search treats the links of a switch that refuses or delays rules as full.
    IntPredicate neverFills =
        direction ->
            dataPlane.getLink(direction / 2).getCapacityMbps() - request.getBandwidthMbps()
                    > Topologies.UNLIMITED_MBPS / 2
                && !mayRefuse.test(dataPlane.getSourceSwitch(direction))
                && !mayRefuse.test(dataPlane.getSourceSwitch(direction ^ 1));
    boolean isTruthful =
        switch (call.getReason()) {
          case NO_PATH -> !hasPath(request, isUp);
          case NO_CAPACITY ->
              request.getSource().equals(request.getDestination())
                  ? mayBeFull(dataPlane.getSwitchIndex(request.getSource()), request)
                  : hasPath(request, _ -> true) && !hasPath(request, isUp.and(neverFills));
          case INVALID_ARGUMENT -> false;
          default -> true;
        };
    InvariantViolation.check(isTruthful, this, () -> "the network contradicts " + call);
  }

  /** Ignores the error message, which names the switch in every refusal of a path without links. */
  private boolean mayBeFull(int switchIndex, ReserveRequest request) {
    return hasLimit(switchIndex, request) || dataPlane.getSwitch(switchIndex).hasRefusedAsFull();
  }

  /** Returns whether the switch declares a limit that may refuse the request. */
  private boolean hasLimit(int switchIndex, ReserveRequest request) {
    Node node = topology.getNodes(switchIndex);
    return node.hasMaxRules()
        || (node.getId().equals(request.getSource())
            && (node.hasMaxMeters()
                || node.getAccessPortsList().stream()
                    .anyMatch(port -> port.getPort() == request.getMatch().getInPort())));
  }

  private boolean hasPath(ReserveRequest request, IntPredicate isUsable) {
    if (request.getProtection() == Protection.STANDBY) {
      return dataPlane.hasPathPair(
          request.getSource(), request.getDestination(), request.getMaxDelayUs(), isUsable);
    }
    return dataPlane.computeMinDelayMicros(request.getSource(), request.getDestination(), isUsable)
        <= request.getMaxDelayUs();
  }
}
