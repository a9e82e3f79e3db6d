package org.netquorum.simulation.checker;

import org.netquorum.api.AccessPort;
import org.netquorum.api.Node;
import org.netquorum.consensus.simulation.InvariantViolation;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.DeploymentObserver;
import org.netquorum.simulation.PacketTrace;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedSwitch;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.Role;
import org.netquorum.switchmodel.Lookup;

/**
 * A switch never holds more rules or meters than it declares, and the meters of an access port
 * never admit more than its capacity. The switches enforce none of these limits themselves.
 */
public final class SwitchCapacity implements DeploymentObserver {
  private final SimulatedDeployment deployment;

  public SwitchCapacity(SimulatedDeployment deployment) {
    this.deployment = deployment;
  }

  @Override
  public void onCommandExecuted(
      int switchIndex, int controllerId, Role role, ControllerMessage.Command command) {
    Node node = deployment.getSettings().topology().getNodes(switchIndex);
    DataPlane dataPlane = deployment.getDataPlane();
    SimulatedSwitch device = dataPlane.getSwitch(switchIndex);
    if (node.hasMaxRules()) {
      checkLimit(node, "rules", device.getTables().listAllRules().size(), node.getMaxRules());
    }
    if (node.hasMaxMeters()) {
      checkLimit(node, "meters", device.getTables().listMeters().size(), node.getMaxMeters());
    }
    for (AccessPort port : node.getAccessPortsList()) {
      long admittedKbps =
          dataPlane.traceIngressRules(device, Lookup.TABLES).stream()
              .filter(trace -> trace.result() == PacketTrace.Result.DELIVERED)
              .filter(trace -> trace.ingressRule().match().inPort() == port.getPort())
              .mapToLong(PacketTrace::rateKbps)
              .sum();
      checkLimit(node, "kbit/s from its access port", admittedKbps, 1000 * port.getCapacityMbps());
    }
  }

  private void checkLimit(Node node, String unit, long value, long limit) {
    InvariantViolation.check(
        value <= limit,
        this,
        () -> "switch %s has %d %s, above %d".formatted(node.getId(), value, unit, limit));
  }
}
