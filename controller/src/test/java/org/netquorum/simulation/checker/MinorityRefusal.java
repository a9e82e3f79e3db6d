package org.netquorum.simulation.checker;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.api.ReleaseRequest;
import org.netquorum.api.ReserveRequest;
import org.netquorum.api.ResizeRequest;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.ControllerHost;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedOperator;

/**
 * P5: a controller that is cut off from a majority throughout a write neither acknowledges nor
 * decides it.
 */
public final class MinorityRefusal implements DeploymentObserver {
  private final SimulatedDeployment deployment;
  private final SimulatedOperator operator;
  private final List<ClientCall<?, ?>> isolatedCalls = new ArrayList<>();

  public MinorityRefusal(SimulatedDeployment deployment, SimulatedOperator operator) {
    this.deployment = deployment;
    this.operator = operator;
    deployment
        .getNetwork()
        .addChangeListener(
            () -> isolatedCalls.removeIf(call -> !isInMinority(call.getControllerId())));
  }

  /** A retry is left out, since its outcome may have been decided before the partition. */
  @Override
  public void onCallStarted(ClientCall<?, ?> call) {
    boolean isFirstAttempt =
        switch (call.getRequest()) {
          case ReserveRequest request -> request.getRetryAgeMs() == 0;
          case ResizeRequest request -> request.getRetryAgeMs() == 0;
          case ReleaseRequest request -> request.getRetryAgeMs() == 0;
          default -> false;
        };
    if (isFirstAttempt && isInMinority(call.getControllerId())) {
      isolatedCalls.add(call);
    }
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    if (isolatedCalls.remove(call) && isInMinority(call.getControllerId())) {
      InvariantViolation.check(call.isRetryable(), this, () -> "a minority decided " + call);
    }
  }

  /**
   * Controllers relay entries, so a side includes every controller that a message can reach
   * indirectly.
   */
  private boolean isInMinority(int controllerId) {
    List<Integer> side = new ArrayList<>(List.of(controllerId));
    for (int index = 0; index < side.size(); index++) {
      for (ControllerHost host : deployment.getHosts()) {
        if (!side.contains(host.getId())
            && !deployment.getNetwork().isBlocked(side.get(index), host.getId())) {
          side.add(host.getId());
        }
      }
    }
    return operator.getPossibleMemberships().stream()
        .allMatch(ids -> 2 * ids.stream().filter(side::contains).count() <= ids.size());
  }
}
