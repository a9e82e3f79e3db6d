package org.netquorum.cli;

import java.io.PrintWriter;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.TopologyView;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "topology",
    description =
        "Show which links are up; convert, discover, export, generate or load a topology file; or drain or remove a link or switch.",
    subcommands = {
      DrainCommands.Start.class,
      DrainCommands.End.class,
      DrainCommands.ListAll.class,
      TopologyConvertCommand.class,
      TopologyDiscoverCommand.class,
      TopologyExportCommand.class,
      TopologyGenerateCommand.class,
      TopologyLoadCommand.class,
      TopologyRemoveCommands.RemoveLink.class,
      TopologyRemoveCommands.RemoveSwitch.class
    })
final class TopologyCommand extends ViewCommand<TopologyView> {
  @Option(
      names = "--wait-for-change-ms",
      paramLabel = "MS",
      description = "Wait up to this long while the links are as in the reply of --session-token.")
  private int waitForChangeMillis;

  @Override
  TopologyView sendRequest(NetquorumClient client) {
    return client.getTopology(
        createRequest().toBuilder().setWaitForChangeMs(waitForChangeMillis).build());
  }

  @Override
  void printResponse(TopologyView view, PrintWriter output) {
    Table table = new Table("SOURCE", "TARGET", "STATE", "DAMPED", "VERIFICATION", "MTU");
    for (LinkStatus link : view.getLinksList()) {
      table.addRow(
          Table.formatPort(link.getSource(), link.getSourcePort()),
          Table.formatPort(link.getTarget(), link.getTargetPort()),
          link.getState(),
          link.getDamped(),
          link.getVerification(),
          link.getVerifiedMtu() == 0 ? "-" : link.getVerifiedMtu());
    }
    table.print(output);
    printAge(view.getAgeMs(), view.getInventoryAgeMs(), view.getStaleSwitchesList(), output);
  }
}
