package org.netquorum.topologyfile;

import java.util.List;
import java.util.Map;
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
