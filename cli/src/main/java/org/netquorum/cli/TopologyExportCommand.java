package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumClient;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write the inventory of a cluster as node-link JSON.")
@SuppressWarnings("NullAway.Init")
final class TopologyExportCommand extends ClientCommand<Topology> {
  @Parameters(index = "0", paramLabel = "FILE", description = "The JSON file to write.")
  private Path path;

  @Override
  Topology sendRequest(NetquorumClient client) throws IOException {
    Topology inventory = client.getInventory();
    TopologyFiles.write(new TopologyFile(inventory, Map.of(), Map.of(), List.of()), path);
    return inventory;
  }

  @Override
  void printResponse(Topology inventory, PrintWriter output) {
    output.printf(
        "switches: %d, links: %d%n", inventory.getNodesCount(), inventory.getLinksCount());
  }
}
