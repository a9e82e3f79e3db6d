package org.netquorum.topologyfile;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.api.Link;
import org.netquorum.api.LinkOrBuilder;
import org.netquorum.api.NodeOrBuilder;
import org.netquorum.api.Topology;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.EdgeMerger.Edge;

/**
 * Completes the ports that edges omit: with those of the stored link that an edge describes, or
 * else with unused ones.
 */
final class PortAssigner {
  private final Topology stored;
  private final ImportSummary summary;
  private final Map<Port, Port> storedPeers = new HashMap<>();
  private final Set<Port> accessPorts = new HashSet<>();
  private final Map<Port, Element> elementByPort = new HashMap<>();
  private final Map<String, Integer> lastAssignedPorts = new HashMap<>();

  /** {@code fileNodes} are the switches of the file, whose access ports no link may take. */
  PortAssigner(Topology stored, Stream<NodeOrBuilder> fileNodes, ImportSummary summary) {
    Stream.concat(stored.getNodesList().stream(), fileNodes)
        .forEach(node ->
            node.getAccessPortsList()
                .forEach(port -> accessPorts.add(new Port(node.getId(), port.getPort()))));
    this.stored = stored;
    this.summary = summary;
    for (Link link : stored.getLinksList()) {
      storedPeers.put(Port.getSource(link), Port.getTarget(link));
      storedPeers.put(Port.getTarget(link), Port.getSource(link));
    }
  }

  boolean isStored(LinkOrBuilder link) {
    return Port.getTarget(link).equals(storedPeers.get(Port.getSource(link)));
  }

  void assignPorts(List<Edge> edges) throws InvalidFileException {
    Map<List<String>, List<Edge>> portlessEdges = new LinkedHashMap<>();
    for (Edge edge : edges) {
      Link.Builder link = edge.link;
      if (link.getSourcePort() == 0 && link.getTargetPort() == 0) {
        portlessEdges.computeIfAbsent(getSwitchPair(link), _ -> new ArrayList<>(1)).add(edge);
      } else if (link.getSourcePort() == 0) {
        link.setSourcePort(findStoredPeer(Port.getTarget(link), link.getSource()));
      } else if (link.getTargetPort() == 0) {
        link.setTargetPort(findStoredPeer(Port.getSource(link), link.getTarget()));
      }
      claimPorts(edge);
    }
    Map<List<String>, List<Link>> unlistedLinks =
        stored.getLinksList().stream()
            .filter(link -> !elementByPort.containsKey(Port.getSource(link)))
            .collect(groupingBy(PortAssigner::getSwitchPair, toList()));
    for (Map.Entry<List<String>, List<Edge>> entry : portlessEdges.entrySet()) {
      copyStoredPorts(entry.getValue(), unlistedLinks.getOrDefault(entry.getKey(), List.of()));
    }
    for (Edge edge : edges) {
      if (edge.link.getSourcePort() == 0) {
        edge.link.setSourcePort(assignPort(edge.link.getSource()));
      }
      if (edge.link.getTargetPort() == 0) {
        edge.link.setTargetPort(assignPort(edge.link.getTarget()));
      }
    }
  }

  private static List<String> getSwitchPair(LinkOrBuilder link) {
    return link.getSource().compareTo(link.getTarget()) < 0
        ? List.of(link.getSource(), link.getTarget())
        : List.of(link.getTarget(), link.getSource());
  }

  /** Returns the port of {@code switchId} that a stored link connects to {@code port}, or 0. */
  private int findStoredPeer(Port port, String switchId) {
    Port peer = storedPeers.get(port);
    return peer != null && peer.switchId().equals(switchId) ? peer.number() : 0;
  }

  /**
   * Pairs parallel edges with the stored links of the same switches: by their values if the file
   * changes none of those, and otherwise in the order of both, unless the values contradict that.
   */
  private void copyStoredPorts(List<Edge> edges, List<Link> links) throws InvalidFileException {
    List<Edge> pairedEdges = findUnchangedEdges(edges, links);
    if (pairedEdges.size() < links.size()) {
      if (edges.size() < links.size()
          || (edges.size() > links.size() && haveDifferentValues(edges))
          || isReordered(edges, links)) {
        throw edges
            .getFirst()
            .element
            .createException(
                "the inventory has %d links between \"%s\" and \"%s\"; state source_port to select one"
                    .formatted(
                        links.size(), links.getFirst().getSource(), links.getFirst().getTarget()));
      }
      pairedEdges = edges;
    }
    for (int index = 0; index < links.size(); index++) {
      Edge edge = pairedEdges.get(index);
      Link link = links.get(index);
      boolean isReversed = !link.getSource().equals(edge.link.getSource());
      edge.link
          .setSourcePort(isReversed ? link.getTargetPort() : link.getSourcePort())
          .setTargetPort(isReversed ? link.getSourcePort() : link.getTargetPort());
      claimPorts(edge);
    }
  }

  private static List<Edge> findUnchangedEdges(List<Edge> edges, List<Link> links) {
    List<Edge> unpairedEdges = new ArrayList<>(edges);
    List<Edge> pairedEdges = new ArrayList<>();
    for (Link link : links) {
      unpairedEdges.stream()
          .filter(edge -> hasSameValues(edge, link))
          .findFirst()
          .ifPresent(edge -> {
            unpairedEdges.remove(edge);
            pairedEdges.add(edge);
          });
    }
    return pairedEdges;
  }

  private static boolean hasSameValues(Edge edge, Link link) {
    return (edge.findCapacityMbps() < 0 || edge.findCapacityMbps() == link.getCapacityMbps())
        && (!edge.link.hasDelayUs() || edge.link.getDelayUs() == link.getDelayUs());
  }

  /** Returns whether an edge has the values of another changed link than the one at its index. */
  private static boolean isReordered(List<Edge> edges, List<Link> links) {
    int[] changedIndexes =
        IntStream.range(0, links.size())
            .filter(index -> !hasSameValues(edges.get(index), links.get(index)))
            .toArray();
    return IntStream.of(changedIndexes)
        .anyMatch(edgeIndex ->
            IntStream.of(changedIndexes)
                .anyMatch(linkIndex -> hasSameValues(edges.get(edgeIndex), links.get(linkIndex))));
  }

  private static boolean haveDifferentValues(List<Edge> edges) {
    return edges.stream()
            .map(edge -> List.of(edge.findCapacityMbps(), edge.link.getDelayUs()))
            .distinct()
            .count()
        > 1;
  }

  private void claimPorts(Edge edge) throws InvalidFileException {
    claimPort(edge.element, Attribute.SOURCE_PORT, Port.getSource(edge.link));
    claimPort(edge.element, Attribute.TARGET_PORT, Port.getTarget(edge.link));
  }

  private void claimPort(Element edge, Attribute attribute, Port port) throws InvalidFileException {
    Element first = port.number() == 0 ? null : elementByPort.put(port, edge);
    if (first != null) {
      throw edge.createValueException(
          attribute,
          "of switch \"%s\" is already used by the link at line %d"
              .formatted(port.switchId(), first.getLine()));
    }
  }

  private int assignPort(String switchId) {
    Port port = new Port(switchId, lastAssignedPorts.getOrDefault(switchId, 0) + 1);
    while (elementByPort.containsKey(port)
        || storedPeers.containsKey(port)
        || accessPorts.contains(port)) {
      port = new Port(switchId, port.number() + 1);
    }
    lastAssignedPorts.put(switchId, port.number());
    summary.count("link ends without port, given the switch's lowest unused one");
    return port.number();
  }
}
