package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.netquorum.api.ControllerStatus;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.client.NetquorumClient;
import org.netquorum.topologyfile.TopologyFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description = "Add the switches and links of a file to a cluster, or change them.")
@SuppressWarnings("NullAway.Init")
final class TopologyLoadCommand extends ClientCommand<LoadTopologyResponse> {
  @Parameters(index = "0", paramLabel = "FILE", description = "Node-link JSON, GraphML or GML.")
  private Path path;

  @Mixin private ImportOptions importOptions;

  @Override
  LoadTopologyResponse sendRequest(NetquorumClient client) throws IOException {
    if (!command.commandLine().getParseResult().hasMatchedOption("--default-regions")) {
      importOptions.regions =
          client.getStatus().getControllersList().stream()
              .map(ControllerStatus::getRegion)
              .distinct()
              .toList();
    }
    TopologyFile file = importOptions.readTopology(path);
    PrintWriter progress = command.commandLine().getErr();
    file.summary().forEach(line -> progress.println(Table.escapeText(line)));
    progress.printf(
        "loading %d switches and %d links%n",
        file.topology().getNodesCount(), file.topology().getLinksCount());
    return client.loadTopology(file.topology());
  }

  @Override
  void printResponse(LoadTopologyResponse response, PrintWriter output) {
    printSize(response, output);
  }

  static void printSize(LoadTopologyResponse response, PrintWriter output) {
    output.printf(
        "the inventory has %d switches and %d links%n",
        response.getSwitchCount(), response.getLinkCount());
  }
}
