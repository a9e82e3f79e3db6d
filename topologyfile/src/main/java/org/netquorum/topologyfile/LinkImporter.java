package org.netquorum.topologyfile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Link;
import org.netquorum.api.Topology;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.EdgeMerger.Edge;
import org.netquorum.topologyfile.NodeImporter.ImportedNode;

/** Turns a file's edges into links, and gives new links the values that the file omits. */
final class LinkImporter {
  private static final Pattern PORT_KEY =
      Pattern.compile(
          "\\b(ports\\b|ofport|[sd]port$|port( no| num(ber)?| id| index| [abz]| src| dst| source| target)? ?$)");

  private final Map<String, ImportedNode> nodes;

  /** The switches of the file in its order, and then the other stored switches. */
  private final Map<String, Integer> switchIndexes = new HashMap<>();

  private final Set<String> nodeLabels = new HashSet<>();
  private final ImportDefaults defaults;
  private final ImportSummary summary;
  private final LinkValues values;
  private final PortAssigner ports;

  LinkImporter(
      Map<String, ImportedNode> nodes,
      ImportDefaults defaults,
      Topology stored,
      ImportSummary summary) {
    this.nodes = nodes;
    this.defaults = defaults;
    this.summary = summary;
    values = new LinkValues(defaults.units(), summary);
    ports = new PortAssigner(stored, nodes.values().stream().map(ImportedNode::node), summary);
    nodes
        .values()
        .forEach(node ->
            Optional.ofNullable(node.element().findText(Attribute.LABEL))
                .ifPresent(nodeLabels::add));
    nodes.keySet().forEach(id -> switchIndexes.put(id, switchIndexes.size()));
    stored
        .getNodesList()
        .forEach(node -> switchIndexes.putIfAbsent(node.getId(), switchIndexes.size()));
  }

  List<Link> importLinks(ParsedGraph graph) throws InvalidFileException {
    boolean mayHaveSwappedEnds =
        !defaults.portsAsWritten()
            && switch (graph.producer()) {
              case NETWORKX, NETWORKX_GML -> isSortedByNode(graph.edges());
              case IGRAPH -> true;
              case OTHER -> false;
            };
    List<Edge> edges = new ArrayList<>();
    for (Element element : graph.edges()) {
      Link.Builder link = readEnds(element, graph.producer());
      if (link.getSource().equals(link.getTarget())) {
        summary.count("self-loops, omitted because no path can use them");
        continue;
      }
      boolean isDirected = element.readFlag(Attribute.DIRECTED, graph.directed());
      if (mayHaveSwappedEnds && !isDirected) {
        requireKnownOrientation(element, link);
      }
      Optional.ofNullable(values.readCapacityMbps(element)).ifPresent(link::setCapacityMbps);
      Optional.ofNullable(values.readDelayMicros(element)).ifPresent(link::setDelayUs);
      InventoryAttributes.readLink(element, link);
      edges.add(new Edge(link, element, isDirected));
    }
    edges =
        new EdgeMerger(summary).mergeEdges(edges, graph.isMultigraph(), defaults.portsAsWritten());
    ports.assignPorts(edges);
    for (Edge edge : edges) {
      if (ports.isStored(edge.link)) {
        InventoryAttributes.clearEmptyRiskGroups(edge.element, edge.link);
      } else {
        applyLabelRates(edge);
        applyDefaults(edge.link);
      }
    }
    return edges.stream().map(edge -> edge.link.build()).toList();
  }

  private Link.Builder readEnds(Element edge, ParsedGraph.Producer producer)
      throws InvalidFileException {
    getSwitchIndex(edge, Attribute.SOURCE);
    getSwitchIndex(edge, Attribute.TARGET);
    String source = edge.getText(Attribute.SOURCE);
    String target = edge.getText(Attribute.TARGET);
    String portOwner = edge.findText(Attribute.SOURCE_SWITCH);
    boolean isSwapped = portOwner != null && hasName(target, portOwner, producer);
    if (portOwner != null
        && isSwapped == hasName(source, portOwner, producer)
        && !source.equals(target)) {
      throw edge.createValueException(
          Attribute.SOURCE_SWITCH,
          isSwapped
              ? "is the id or label of both source and target"
              : "is neither source nor target");
    }
    Link.Builder link =
        Link.newBuilder()
            .setSource(isSwapped ? target : source)
            .setTarget(isSwapped ? source : target)
            .setSourcePort(edge.findPort(Attribute.SOURCE_PORT))
            .setTargetPort(edge.findPort(Attribute.TARGET_PORT));
    if (link.getSourcePort() == 0 || link.getTargetPort() == 0) {
      edge.refuseUnreadField(PORT_KEY, "source_port or target_port");
    }
    return link;
  }

  /** In GML, NetworkX numbers the nodes and writes their names as labels. */
  private boolean hasName(String switchId, String name, ParsedGraph.Producer producer) {
    ImportedNode node = nodes.get(switchId);
    return (name.equals(switchId)
            && (producer != ParsedGraph.Producer.NETWORKX_GML || !nodeLabels.contains(name)))
        || (node != null && name.equals(node.element().findText(Attribute.LABEL)));
  }

  private int getSwitchIndex(Element edge, Attribute attribute) throws InvalidFileException {
    Integer index = switchIndexes.get(edge.getText(attribute));
    if (index == null) {
      throw edge.createValueException(attribute, "is not the id of a node");
    }
    return index;
  }

  /**
   * NetworkX writes each undirected edge from the end that it lists first among the nodes,
   * whichever end the program passed first. A minority of the edges may have been added by hand.
   */
  private boolean isSortedByNode(List<Element> edges) throws InvalidFileException {
    int previous = 0;
    int unsortedCount = 0;
    for (Element edge : edges) {
      int source = getSwitchIndex(edge, Attribute.SOURCE);
      if (source < previous || source > getSwitchIndex(edge, Attribute.TARGET)) {
        unsortedCount++;
      }
      previous = source;
    }
    return 2 * unsortedCount < edges.size();
  }

  private void requireKnownOrientation(Element edge, Link.Builder link)
      throws InvalidFileException {
    if (link.getSourcePort() != link.getTargetPort()
        && edge.findText(Attribute.SOURCE_SWITCH) == null
        && !ports.isStored(link)) {
      throw createOrientationException(
          edge, link, "NetworkX reorders the ends of undirected edges, as does igraph");
    }
  }

  static InvalidFileException createOrientationException(
      Element edge, Link.Builder link, String cause) {
    return edge.createValueException(
        link.getSourcePort() == 0 ? Attribute.TARGET_PORT : Attribute.SOURCE_PORT,
        "may belong to \"%s\" or \"%s\", since %s; add source_switch to name the switch of source_port, or pass --ports-as-written to topology load or convert"
            .formatted(link.getSource(), link.getTarget(), cause));
  }

  /** Free text gives a capacity only to a new link that states none. */
  private void applyLabelRates(Edge edge) throws InvalidFileException {
    if (edge.link.hasCapacityMbps() || edge.labelRates.isEmpty()) {
      return;
    }
    long mbps = Long.MAX_VALUE;
    for (LabelRates rates : edge.labelRates) {
      mbps = Math.min(mbps, rates.requireMbps());
    }
    edge.link.setCapacityMbps(mbps);
    summary.count(
        "links with capacity from " + Attribute.find(edge.labelRates.getFirst().field().key()));
  }

  private void applyDefaults(Link.Builder link) throws InvalidFileException {
    if (!link.hasCapacityMbps()) {
      summary.count("links without capacity, set to " + defaults.capacityMbps() + " Mbit/s");
      link.setCapacityMbps(defaults.capacityMbps());
    }
    if (link.hasDelayUs()) {
      return;
    }
    Coordinates source = findCoordinates(link.getSource());
    Coordinates target = findCoordinates(link.getTarget());
    if (source != null && target != null) {
      summary.count("links with delay from coordinates, at 5 us/km");
      link.setDelayUs(
          Math.round(source.computeKilometers(target) * Coordinates.MICROS_PER_KILOMETER));
    } else {
      summary.count("links without delay or coordinates, set to " + defaults.delayMicros() + " us");
      link.setDelayUs(defaults.delayMicros());
    }
  }

  private @Nullable Coordinates findCoordinates(String switchId) throws InvalidFileException {
    ImportedNode node = nodes.get(switchId);
    return node == null ? null : node.parseCoordinates();
  }
}
