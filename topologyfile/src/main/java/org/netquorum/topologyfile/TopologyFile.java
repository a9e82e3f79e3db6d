package org.netquorum.topologyfile;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;

/**
 * A topology with the attributes that files carry and the inventory does not.
 *
 * @param roles by switch id, for the switches that have one
 * @param labels by switch id, for the switches that have one; labels may repeat
 * @param summary the size of the topology, then one line for each kind of derived or default value
 */
public record TopologyFile(
    Topology topology,
    Map<String, String> roles,
    Map<String, String> labels,
    List<String> summary) {

  /**
   * Sets {@code expect_new} on the elements that are not in {@code stored}, the inventory that the
   * import used. Their defaults then replace no value that another client stores meanwhile.
   */
  public Topology createLoadRequest(Topology stored) {
    Set<String> storedIds = stored.getNodesList().stream().map(Node::getId).collect(toSet());
    Set<Port> storedPorts = new HashSet<>();
    for (Link link : stored.getLinksList()) {
      storedPorts.add(new Port(link.getSource(), link.getSourcePort()));
      storedPorts.add(new Port(link.getTarget(), link.getTargetPort()));
    }
    Topology.Builder request = topology.toBuilder();
    request.getNodesBuilderList().stream()
        .filter(node -> !storedIds.contains(node.getId()))
        .forEach(node -> node.setExpectNew(true));
    request.getLinksBuilderList().stream()
        .filter(link -> !storedPorts.contains(new Port(link.getSource(), link.getSourcePort())))
        .forEach(link -> link.setExpectNew(true));
    return request.build();
  }

  static String describeSize(Topology topology) {
    return "switches: %d, links: %d, regions: %d"
        .formatted(
            topology.getNodesCount(),
            topology.getLinksCount(),
            topology.getNodesList().stream()
                .map(node -> node.getRegion())
                .filter(region -> !region.isEmpty())
                .distinct()
                .count());
  }
}
