package org.netquorum.simulation.checker;

import java.util.function.IntPredicate;
import org.netquorum.api.Node;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.Topology;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.EventQueue;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;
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

  public TruthfulRefusals(DataPlane dataPlane, NetworkHistory networkHistory, Topology topology) {
    this.topology = topology;
    this.dataPlane = dataPlane;
    this.networkHistory = networkHistory;
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    if (!(call.getRequest() instanceof ReserveRequest request)) {
      return;
    }
    long oldestNanos =
        call.getStartNanos()
            - request.getRetryAgeMs() * EventQueue.MILLISECOND
            - MAX_VIEW_AGE_NANOS;
    IntPredicate isUp = direction -> networkHistory.isUsableSince(direction / 2, oldestNanos);
    // A retry gets the stored refusal, whose message cannot name a learned limit that has ended.
    IntPredicate hadLearnedLimit =
        direction ->
            call.getErrorMessage().contains("but fits now")
                && dataPlane.getSwitch(dataPlane.getSourceSwitch(direction)).hasRefusedAsFull();
    // A search treats the links of a switch that refuses or delays rules as full.
    IntPredicate neverFills =
        direction ->
            dataPlane.getLink(direction / 2).getCapacityMbps() - request.getBandwidthMbps()
                    > Topologies.UNLIMITED_MBPS / 2
                && !hasLimit(direction, request)
                && !hasLimit(direction ^ 1, request)
                && !hadLearnedLimit.test(direction)
                && !hadLearnedLimit.test(direction ^ 1)
                && !call.getErrorMessage().contains("switch \"");
    boolean isTruthful =
        switch (call.getReason()) {
          case NO_PATH -> !hasPath(request, isUp);
          case NO_CAPACITY ->
              hasPath(request, _ -> true) && !hasPath(request, isUp.and(neverFills));
          case INVALID_ARGUMENT -> false;
          default -> true;
        };
    InvariantViolation.check(isTruthful, this, () -> "the network contradicts " + call);
  }

  /**
   * Returns whether the source of {@code direction} declares a limit that may refuse the request.
   */
  private boolean hasLimit(int direction, ReserveRequest request) {
    Node node = topology.getNodes(dataPlane.getSourceSwitch(direction));
    return node.hasMaxRules()
        || (node.getId().equals(request.getSource())
            && (node.hasMaxMeters()
                || node.getAccessPortsList().stream()
                    .anyMatch(port -> port.getPort() == request.getMatch().getInPort())));
  }

  private boolean hasPath(ReserveRequest request, IntPredicate isUsable) {
    return dataPlane.computeMinDelayMicros(request.getSource(), request.getDestination(), isUsable)
        <= request.getMaxDelayUs();
  }
}
