package org.netquorum.simulation.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.netquorum.api.SwitchOwner;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.model.Member;
import org.netquorum.simulation.ClientCall;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.Role;

/**
 * P3: an epoch of a switch has one owner, and only a master writes. An epoch that was replaced
 * before a connection or a read began appears in neither, even if the switch has forgotten its
 * generation.
 */
public final class SingleOwner implements DeploymentObserver {
  private record EpochOwner(String controller, long firstSeenNanos) {}

  private final SimulatedDeployment deployment;
  private final Map<Integer, NavigableMap<Long, EpochOwner>> epochsBySwitch = new HashMap<>();

  public SingleOwner(SimulatedDeployment deployment) {
    this.deployment = deployment;
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    if (call.getResponse() instanceof SwitchOwner owner) {
      checkEpoch(
          deployment.getDataPlane().getSwitchIndex(owner.getSwitch()),
          owner.getController(),
          owner.getEpoch(),
          call.getStartNanos());
    }
  }

  @Override
  public void onMasterAccepted(
      int switchIndex, int controllerId, long generation, long connectedNanos) {
    checkEpoch(switchIndex, Member.formatId(controllerId), generation, connectedNanos);
  }

  @Override
  public void onCommandExecuted(
      int switchIndex, int controllerId, Role role, ControllerMessage.Command command) {
    InvariantViolation.check(
        role == Role.MASTER,
        this,
        () ->
            "c%d wrote to s%d in the role %s: %s"
                .formatted(controllerId, switchIndex, role, command));
  }

  private void checkEpoch(int switchIndex, String controller, long epoch, long startNanos) {
    NavigableMap<Long, EpochOwner> epochs =
        epochsBySwitch.computeIfAbsent(switchIndex, _ -> new TreeMap<>());
    EpochOwner known =
        epochs.computeIfAbsent(epoch, _ -> new EpochOwner(controller, deployment.getNanos()));
    InvariantViolation.check(
        known.controller().equals(controller),
        this,
        () ->
            "epoch %d of s%d has the owners %s and %s"
                .formatted(epoch, switchIndex, known.controller(), controller));
    InvariantViolation.check(
        epochs.tailMap(epoch, false).values().stream()
            .allMatch(later -> later.firstSeenNanos() >= startNanos),
        this,
        () ->
            "the stale epoch %d of s%d was used after %d ns; its epochs are %s"
                .formatted(epoch, switchIndex, startNanos, epochs));
  }
}
