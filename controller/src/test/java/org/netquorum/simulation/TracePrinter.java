package org.netquorum.simulation;

import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.Role;

/** Prints the events of a run, without changing it. */
final class TracePrinter implements DeploymentObserver {
  private final SimulatedDeployment deployment;
  private final PrintStream output;
  private List<Integer> leaderIds = List.of();

  TracePrinter(SimulatedDeployment deployment, PrintStream output) {
    this.deployment = deployment;
    this.output = output;
    output.println(deployment.getSettings().toString().replaceAll("\\s+", " "));
  }

  void printEvent(String event) {
    List<Integer> currentIds =
        deployment.getHosts().stream()
            .filter(ControllerHost::isLeader)
            .map(ControllerHost::getId)
            .toList();
    if (!currentIds.equals(leaderIds)) {
      leaderIds = currentIds;
      printEvent("leaders " + leaderIds);
    }
    output.printf(Locale.ROOT, "%10.3f %s%n", deployment.getNanos() / 1e6, event);
  }

  @Override
  public void onCallCompleted(ClientCall<?, ?> call) {
    printEvent("call " + call);
  }

  @Override
  public void onMasterAccepted(
      int switchIndex, int controllerId, long generation, long connectedNanos) {
    printEvent("s%d has master c%d in epoch %d".formatted(switchIndex, controllerId, generation));
  }

  @Override
  public void onCommandExecuted(
      int switchIndex, int controllerId, Role role, ControllerMessage.Command command) {
    printEvent("s%d executes for c%d: %s".formatted(switchIndex, controllerId, command));
  }
}
