package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.netquorum.api.ControllerStatus;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.client.NetquorumClient;
import org.netquorum.topologyfile.ImportDefaults;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "load",
    description = "Add the switches and links of a file to a cluster, or change them.")
@SuppressWarnings("NullAway.Init")
final class TopologyLoadCommand extends ClientCommand<LoadTopologyResponse> {
  @Parameters(index = "0", paramLabel = "FILE", description = "Node-link JSON, GraphML or GML.")
  private Path path;

  @Override
  LoadTopologyResponse sendRequest(NetquorumClient client) throws IOException {
    List<String> regions =
        client.getStatus().getControllersList().stream()
            .map(ControllerStatus::getRegion)
            .distinct()
            .toList();
    TopologyFile file = TopologyFiles.read(path, ImportDefaults.STANDARD.withRegions(regions));
    PrintWriter progress = command.commandLine().getErr();
    file.summary().forEach(line -> progress.println(Table.escapeText(line)));
    progress.printf(
        "loading %d switches and %d links%n",
        file.topology().getNodesCount(), file.topology().getLinksCount());
    return client.loadTopology(file.topology());
  }

  @Override
  void printResponse(LoadTopologyResponse response, PrintWriter output) {
    output.printf(
        "the inventory has %d switches and %d links%n",
        response.getSwitchCount(), response.getLinkCount());
  }
}
