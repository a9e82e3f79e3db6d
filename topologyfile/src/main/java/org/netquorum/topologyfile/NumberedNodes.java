package org.netquorum.topologyfile;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.NodeImporter.ImportedNode;
import org.netquorum.topologyfile.ParsedGraph.Producer;

/**
 * NetworkX in GML, and igraph, number the nodes of each file from 0, and write their names as
 * labels. So the same id can be another switch in a file with a part of the network.
 */
final class NumberedNodes {
  private NumberedNodes() {}

  /** Refuses a node that has only its number in common with a stored switch. */
  static void requireKnownIdentity(
      ParsedGraph graph, Map<String, ImportedNode> nodes, Topology stored)
      throws InvalidFileException {
    if ((graph.producer() != Producer.NETWORKX_GML && graph.producer() != Producer.IGRAPH)
        || containsNetwork(graph, nodes, stored)) {
      return;
    }
    Set<String> storedIds = stored.getNodesList().stream().map(Node::getId).collect(toSet());
    for (Map.Entry<String, ImportedNode> entry : nodes.entrySet()) {
      Element element = entry.getValue().element();
      String label = element.findText(Attribute.LABEL);
      if (storedIds.contains(entry.getKey())
          && label != null
          && !label.equals(entry.getKey())
          && element.findText(Attribute.DPID) == null) {
        throw element.createValueException(
            Attribute.ID,
            "may be another switch than the stored one, since this format numbers the nodes of each file; state its dpid, or list all stored switches and links");
      }
    }
  }

  private static boolean containsNetwork(
      ParsedGraph graph, Map<String, ImportedNode> nodes, Topology stored)
      throws InvalidFileException {
    Set<List<String>> pairs = new HashSet<>();
    for (Element edge : graph.edges()) {
      pairs.add(List.of(edge.getText(Attribute.SOURCE), edge.getText(Attribute.TARGET)));
      pairs.add(List.of(edge.getText(Attribute.TARGET), edge.getText(Attribute.SOURCE)));
    }
    return stored.getNodesList().stream().allMatch(node -> nodes.containsKey(node.getId()))
        && stored.getLinksList().stream()
            .allMatch(link -> pairs.contains(List.of(link.getSource(), link.getTarget())));
  }
}
