package org.netquorum.cli;

import java.io.PrintWriter;
import org.netquorum.api.LinkStatus;
import org.netquorum.api.TopologyView;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;

@Command(
    name = "topology",
    description =
        "Show which links are up; convert, generate or load a topology file; or remove a link or switch.",
    subcommands = {
      TopologyConvertCommand.class,
      TopologyGenerateCommand.class,
      TopologyLoadCommand.class,
      TopologyRemoveCommands.RemoveLink.class,
      TopologyRemoveCommands.RemoveSwitch.class
    })
final class TopologyCommand extends ViewCommand<TopologyView> {
  @Override
  TopologyView sendRequest(NetquorumClient client) {
    return client.getTopology(createRequest());
  }

  @Override
  void printResponse(TopologyView view, PrintWriter output) {
    Table table = new Table("SOURCE", "TARGET", "STATE", "DAMPED");
    for (LinkStatus link : view.getLinksList()) {
      table.addRow(
          Table.formatPort(link.getSource(), link.getSourcePort()),
          Table.formatPort(link.getTarget(), link.getTargetPort()),
          link.getState(),
          link.getDamped());
    }
    table.print(output);
    printAge(view.getAgeMs(), view.getInventoryAgeMs(), view.getStaleSwitchesList(), output);
  }
}
