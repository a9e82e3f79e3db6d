package org.netquorum.cli;

import java.io.PrintWriter;
import org.netquorum.api.ClusterStatus;
import org.netquorum.api.ControllerStatus;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;

@Command(
    name = "status",
    description =
        "Show the cluster's state and problems. Exits with 1 if the controller is not ready.")
final class StatusCommand extends ClientCommand<ClusterStatus> {
  @Override
  ClusterStatus sendRequest(NetquorumClient client) {
    return client.probeStatus();
  }

  @Override
  int getExitCode(ClusterStatus status) {
    return status.getReady() ? 0 : 1;
  }

  private static String formatCounts(ClusterStatus status, String counts) {
    return status.getCaughtUp() ? counts : "unknown";
  }

  private static String formatVersions(int min, int max) {
    return max == 0 ? "unknown" : min == max ? Integer.toString(max) : min + "-" + max;
  }

  @Override
  void printResponse(ClusterStatus status, PrintWriter output) {
    if (status.getReadinessOnly()) {
      output.println(status.getController() + (status.getReady() ? " is ready" : " is not ready"));
      return;
    }
    new Table("cluster", status.getClusterId())
        .addRow(
            "answered by",
            status.getController() + (status.getReady() ? " (ready)" : " (not ready)"))
        .addRow(
            "leader",
            "%s (term %d, applied index %d)"
                .formatted(
                    status.getLeader().isEmpty() ? "none" : status.getLeader(),
                    status.getTerm(),
                    status.getAppliedIndex()))
        .addRow("version", formatVersions(status.getClusterVersion(), status.getClusterVersion()))
        .addRow(
            "switches",
            formatCounts(
                status,
                "%d (%d owned, %d unreachable)"
                    .formatted(
                        status.getSwitchCount(),
                        status.getOwnedSwitchCount(),
                        status.getUnreachableSwitchCount())))
        .addRow(
            "links",
            formatCounts(
                status,
                "%d (%d down, %d fresh, view age %s ms)"
                    .formatted(
                        status.getLinkCount(),
                        status.getDownLinkCount(),
                        status.getFreshLinkCount(),
                        Table.formatCell(status.getViewAgeMs()))))
        .addRow(
            "reservations",
            formatCounts(
                status,
                "%d (%d down, %d pending)"
                    .formatted(
                        status.getReservationCount(),
                        status.getDownReservationCount(),
                        status.getPendingReservationCount())))
        .print(output);
    output.println();
    Table table =
        new Table(
            "CONTROLLER",
            "REGION",
            "ALIVE",
            "CONFIRMED",
            "DRAINED",
            "SWITCHES",
            "ROUND_TRIP_MS",
            "VERSIONS",
            "URL");
    for (ControllerStatus controller : status.getControllersList()) {
      table.addRow(
          controller.getId(),
          controller.getRegion(),
          controller.getAlive(),
          controller.getConfirmed(),
          controller.getDrained(),
          controller.getOwnedSwitchCount(),
          controller.getRoundTripMs(),
          formatVersions(controller.getMinVersion(), controller.getMaxVersion()),
          controller.getApiUrl());
    }
    table.print(output);
    output.println(status.getProblemsCount() == 0 ? "\nno problems" : "\nproblems:");
    status.getProblemsList().forEach(problem -> output.println("  " + Table.escapeText(problem)));
  }
}
