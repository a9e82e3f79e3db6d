package org.netquorum.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.netquorum.api.DiscoveredLinks;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.client.NetquorumClient;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.TopologyFile;
import org.netquorum.topologyfile.TopologyFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "discover",
    description =
        "Find the links and switches that the inventory lacks, and write them for topology load.")
@SuppressWarnings("NullAway.Init")
final class TopologyDiscoverCommand extends ClientCommand<DiscoveredLinks> {
  private static final int MAX_LISTED_COUNT = 10;

  @Parameters(index = "0", paramLabel = "FILE", description = "The .json file to write.")
  private Path path;

  /** The file leaves these out, since a port can have only one link. */
  private final List<Link> conflictingLinks = new ArrayList<>();

  @Override
  DiscoveredLinks sendRequest(NetquorumClient client) throws IOException {
    if (!path.toString().toLowerCase(Locale.ROOT).endsWith(".json")) {
      throw new InvalidFileException(path, "the extension must be .json");
    }
    DiscoveredLinks discovered = client.discoverLinks();
    Topology stored = client.getInventory();
    Set<List<Object>> storedPorts = new HashSet<>();
    stored.getLinksList().forEach(link -> storedPorts.addAll(listPorts(link)));
    Topology.Builder topology = Topology.newBuilder().addAllNodes(discovered.getNodesList());
    for (Link link : discovered.getLinksList()) {
      if (listPorts(link).stream().anyMatch(storedPorts::contains)) {
        conflictingLinks.add(link);
      } else {
        topology.addLinks(link);
      }
    }
    // A file needs a node to be loaded, and this one changes nothing.
    if (topology.getNodesCount() == 0 && stored.getNodesCount() > 0) {
      Node known = stored.getNodes(0);
      topology.addNodes(Node.newBuilder().setId(known.getId()).setDpid(known.getDpid()));
    }
    if (topology.getNodesCount() == 0) {
      throw new InvalidFileException(path, "was not written, since no switch is connected");
    }
    TopologyFiles.write(new TopologyFile(topology.build(), Map.of(), Map.of(), List.of()), path);
    return discovered;
  }

  private static List<List<Object>> listPorts(Link link) {
    return List.of(
        List.of(link.getSource(), link.getSourcePort()),
        List.of(link.getTarget(), link.getTargetPort()));
  }

  @Override
  void printResponse(DiscoveredLinks discovered, PrintWriter output) {
    output.printf(
        "links written: %d, switches: %d%n",
        discovered.getLinksCount() - conflictingLinks.size(), discovered.getNodesCount());
    for (Link link : conflictingLinks) {
      output.println(
          Table.escapeText(
              "not written: %s to %s; the inventory has another link on one of these ports"
                  .formatted(
                      Table.formatPort(link.getSource(), link.getSourcePort()),
                      Table.formatPort(link.getTarget(), link.getTargetPort()))));
    }
    List<String> skipped = discovered.getSkippedSwitchesList();
    if (!skipped.isEmpty()) {
      output.println(
          Table.escapeText(
              "switches that took no part: %d (%s%s)"
                  .formatted(
                      skipped.size(),
                      String.join(
                          ", ", skipped.subList(0, Math.min(skipped.size(), MAX_LISTED_COUNT))),
                      skipped.size() > MAX_LISTED_COUNT ? ", ..." : "")));
    }
    if (discovered.getLinksCount() > conflictingLinks.size()) {
      output.println("probes measure no delay: add delay_us to the links before you load the file");
    }
  }
}
