package org.netquorum.topologyfile;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Link;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.NodeImporter.ImportedNode;

/** Validates a file's edges and derives missing capacities, delays and ports. */
final class LinkImporter {
  static final long MAX_CAPACITY_MBPS = 1_000_000_000;
  static final long MAX_DELAY_MICROS = 10_000_000;

  private static final long MAX_DISTANCE_KILOMETERS = 1_000_000;

  private record Port(String switchId, int number) {}

  /** One direction of a link; a port is 0 if the file gives none. */
  private record Direction(Port source, Port target) {}

  private final Map<String, ImportedNode> nodes;
  private final ImportDefaults defaults;
  private final ImportSummary summary;
  private final Map<Port, Element> elementByPort = new HashMap<>();
  private final Map<String, Integer> lastAssignedPorts = new HashMap<>();
  private final Map<Direction, ArrayDeque<Link.Builder>> unpairedEdges = new HashMap<>();

  LinkImporter(Map<String, ImportedNode> nodes, ImportDefaults defaults, ImportSummary summary) {
    this.nodes = nodes;
    this.defaults = defaults;
    this.summary = summary;
  }

  List<Link> importLinks(ParsedGraph graph) throws InvalidFileException {
    List<Link.Builder> links = new ArrayList<>();
    for (Element edge : graph.edges()) {
      ImportedNode source = getEndpoint(edge, Attribute.SOURCE);
      ImportedNode target = getEndpoint(edge, Attribute.TARGET);
      if (source.node().getId().equals(target.node().getId())) {
        summary.count("self-loops, omitted because no path can use them");
        continue;
      }
      Link.Builder link =
          Link.newBuilder()
              .setSource(source.node().getId())
              .setTarget(target.node().getId())
              .setSourcePort(edge.findPositiveInteger(Attribute.SOURCE_PORT))
              .setTargetPort(edge.findPositiveInteger(Attribute.TARGET_PORT))
              .setCapacityMbps(computeCapacityMbps(edge))
              .setDelayUs(computeDelayMicros(edge, source.coordinates(), target.coordinates()));
      Port sourcePort = new Port(link.getSource(), link.getSourcePort());
      Port targetPort = new Port(link.getTarget(), link.getTargetPort());
      String directed = edge.findText(Attribute.DIRECTED);
      if ((directed == null ? graph.directed() : Boolean.parseBoolean(directed))
          && mergeWithReverse(link, sourcePort, targetPort)) {
        continue;
      }
      claimPort(edge, Attribute.SOURCE_PORT, sourcePort);
      claimPort(edge, Attribute.TARGET_PORT, targetPort);
      links.add(link);
    }
    unpairedEdges.values().stream()
        .flatMap(Collection::stream)
        .forEach(_ -> summary.count("directed edges without a reverse edge, made bidirectional"));
    for (Link.Builder link : links) {
      if (link.getSourcePort() == 0) {
        link.setSourcePort(assignPort(link.getSource()));
      }
      if (link.getTargetPort() == 0) {
        link.setTargetPort(assignPort(link.getTarget()));
      }
    }
    return links.stream().map(Link.Builder::build).toList();
  }

  private ImportedNode getEndpoint(Element edge, Attribute attribute) throws InvalidFileException {
    ImportedNode node = nodes.get(edge.getText(attribute));
    if (node == null) {
      throw edge.createValueException(attribute, "is not the id of a node");
    }
    return node;
  }

  /** Returns true if an earlier edge is the reverse of {@code link}, which then adds no link. */
  private boolean mergeWithReverse(Link.Builder link, Port source, Port target) {
    ArrayDeque<Link.Builder> candidates = unpairedEdges.get(new Direction(target, source));
    Link.Builder reverse = candidates == null ? null : candidates.poll();
    if (reverse == null) {
      unpairedEdges
          .computeIfAbsent(new Direction(source, target), _ -> new ArrayDeque<>(1))
          .add(link);
      return false;
    }
    reverse.setCapacityMbps(Math.min(reverse.getCapacityMbps(), link.getCapacityMbps()));
    reverse.setDelayUs(Math.max(reverse.getDelayUs(), link.getDelayUs()));
    summary.count("pairs of directed edges, merged with the lower capacity and the higher delay");
    return true;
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
    int number = lastAssignedPorts.getOrDefault(switchId, 0) + 1;
    while (elementByPort.containsKey(new Port(switchId, number))) {
      number++;
    }
    lastAssignedPorts.put(switchId, number);
    summary.count("link ends without port, given the switch's lowest unused one");
    return number;
  }

  private long computeCapacityMbps(Element edge) throws InvalidFileException {
    BigDecimal mbps = edge.findNumber(Attribute.CAPACITY_MBPS, 0, MAX_CAPACITY_MBPS);
    if (mbps == null) {
      BigDecimal bps = edge.findNumber(Attribute.CAPACITY_BPS, 0, MAX_CAPACITY_MBPS * 1_000_000);
      if (bps == null) {
        summary.count("links without capacity, set to " + defaults.capacityMbps() + " Mbit/s");
        return defaults.capacityMbps();
      }
      summary.count("links with capacity from LinkSpeedRaw");
      mbps = bps.movePointLeft(6);
    }
    return roundValue(mbps, RoundingMode.FLOOR, "links with capacity rounded down to whole Mbit/s");
  }

  private long computeDelayMicros(
      Element edge, @Nullable Coordinates source, @Nullable Coordinates target)
      throws InvalidFileException {
    BigDecimal micros = edge.findNumber(Attribute.DELAY_MICROS, 0, MAX_DELAY_MICROS);
    if (micros != null) {
      return roundValue(micros, RoundingMode.CEILING, "links with delay rounded up to whole us");
    }
    BigDecimal kilometers = edge.findNumber(Attribute.DISTANCE_KM, 0, MAX_DISTANCE_KILOMETERS);
    if (kilometers != null) {
      summary.count("links with delay from dist, at 5 us/km");
      return Math.round(kilometers.doubleValue() * Coordinates.MICROS_PER_KILOMETER);
    }
    if (source != null && target != null) {
      summary.count("links with delay from coordinates, at 5 us/km");
      return Math.round(source.computeKilometers(target) * Coordinates.MICROS_PER_KILOMETER);
    }
    summary.count("links without delay or coordinates, set to " + defaults.delayMicros() + " us");
    return defaults.delayMicros();
  }

  private long roundValue(BigDecimal value, RoundingMode mode, String description) {
    if (!Element.isInteger(value)) {
      summary.count(description);
    }
    return value.setScale(0, mode).longValueExact();
  }
}
