package org.netquorum.cli;

import java.io.PrintWriter;
import org.netquorum.api.LinkLoad;
import org.netquorum.api.LoadView;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;

@Command(name = "load", description = "Show the measured traffic of links, per direction.")
final class LoadCommand extends ViewCommand<LoadView> {
  @Override
  LoadView sendRequest(NetquorumClient client) {
    return client.getLoad(createRequest());
  }

  @Override
  void printResponse(LoadView view, PrintWriter output) {
    Table table = new Table("SOURCE", "TARGET", "LOAD_MBPS", "UTILIZATION_PERCENT");
    for (LinkLoad link : view.getLinksList()) {
      table.addRow(
          Table.formatPort(link.getSource(), link.getSourcePort()),
          Table.formatPort(link.getTarget(), link.getTargetPort()),
          link.getLoadMbps(),
          link.getUtilization() * 100);
    }
    table.print(output);
    printAge(view.getAgeMs(), view.getInventoryAgeMs(), view.getStaleSwitchesList(), output);
  }
}
