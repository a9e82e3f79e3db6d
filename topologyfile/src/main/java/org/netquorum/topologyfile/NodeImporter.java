package org.netquorum.topologyfile;

import static java.util.stream.Collectors.toSet;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.config.InvalidFileException;
import org.netquorum.inventory.RegionNames;

/** Validates a file's nodes and assigns missing dpids and regions. */
final class NodeImporter {
  /** A switch being imported; {@code position} is its {@code pos}, if that holds degrees. */
  record ImportedNode(Node.Builder node, Element element, @Nullable Coordinates position) {
    /** Returns null if the file gives none. Only the coordinates that are used need be valid. */
    @Nullable Coordinates parseCoordinates() throws InvalidFileException {
      Coordinates stated =
          createCoordinates(
              element.findNumber(Attribute.LONGITUDE, -180, 360),
              element.findNumber(Attribute.LATITUDE, -90, 90));
      return stated == null ? position : stated;
    }
  }

  private static final Pattern DPID_KEY = Pattern.compile("dpid|datapath ?id");

  private NodeImporter() {}

  /** Returns the switches by id, in file order. Those of {@code stored} get no defaults. */
  static Map<String, ImportedNode> importNodes(
      ParsedGraph graph, ImportDefaults defaults, Topology stored, ImportSummary summary)
      throws InvalidFileException {
    List<Element> elements = graph.nodes();
    Map<String, ImportedNode> nodes = new LinkedHashMap<>();
    Map<Long, Element> elementByDpid = new HashMap<>();
    boolean hasPositions = hasGeographicPositions(elements, summary);
    for (Element element : elements) {
      Node.Builder node =
          Node.newBuilder()
              .setId(element.getText(Attribute.ID))
              .setRegion(Objects.requireNonNullElse(element.findText(Attribute.REGION), ""));
      InventoryAttributes.readNode(element, node);
      ImportedNode sameId =
          nodes.put(
              node.getId(),
              new ImportedNode(node, element, hasPositions ? parsePosition(element) : null));
      requireUnique(element, Attribute.ID, sameId == null ? null : sameId.element());
      if (element.findText(Attribute.DPID) == null) {
        element.refuseUnreadField(DPID_KEY, "dpid");
      } else {
        node.setDpid(parseDpid(element, graph.producer()));
        requireUnique(element, Attribute.DPID, elementByDpid.put(node.getDpid(), element));
      }
    }
    checkRegionSpellings(nodes.values(), defaults);
    Set<String> storedIds = stored.getNodesList().stream().map(Node::getId).collect(toSet());
    Set<Long> storedDpids =
        Stream.concat(stored.getNodesList().stream(), stored.getRemovedNodesList().stream())
            .map(Node::getDpid)
            .collect(toSet());
    Map<String, Long> removedDpids = new HashMap<>();
    stored.getRemovedNodesList().forEach(node -> removedDpids.put(node.getId(), node.getDpid()));
    List<ImportedNode> newNodes =
        nodes.values().stream()
            .filter(imported -> !storedIds.contains(imported.node().getId()))
            .toList();
    long dpid = 0;
    for (ImportedNode imported : newNodes) {
      Long previousDpid = removedDpids.get(imported.node().getId());
      if (!imported.node().hasDpid() && previousDpid != null) {
        imported.node().setDpid(previousDpid);
        summary.count("switches without dpid, given the one from before their removal");
      } else if (!imported.node().hasDpid()) {
        do {
          dpid++;
        } while (elementByDpid.containsKey(dpid) || storedDpids.contains(dpid));
        imported.node().setDpid(dpid);
        summary.count("switches without dpid, given the lowest unused one");
      }
    }
    assignRegions(newNodes, defaults.regions(), summary);
    return nodes;
  }

  private static void requireUnique(Element element, Attribute attribute, @Nullable Element first)
      throws InvalidFileException {
    if (first != null) {
      throw element.createValueException(
          attribute, "is already used by the node at line " + first.getLine());
    }
  }

  private static void checkRegionSpellings(Collection<ImportedNode> nodes, ImportDefaults defaults)
      throws InvalidFileException {
    RegionNames regions =
        new RegionNames(
            Stream.concat(
                nodes.stream().map(imported -> imported.node().getRegion()),
                defaults.regions().stream()));
    for (ImportedNode imported : nodes) {
      String conflict = regions.describeConflict(imported.node().getRegion());
      if (conflict != null && !defaults.regions().contains(imported.node().getRegion())) {
        throw imported.element().createValueException(Attribute.REGION, conflict);
      }
    }
  }

  private static void assignRegions(
      Collection<ImportedNode> nodes, List<String> regions, ImportSummary summary)
      throws InvalidFileException {
    record LocatedNode(Node.Builder node, double longitude) {}
    List<LocatedNode> westToEast = new ArrayList<>();
    for (ImportedNode imported : nodes) {
      if (imported.node().getRegion().isEmpty()) {
        Coordinates coordinates = regions.size() > 1 ? imported.parseCoordinates() : null;
        westToEast.add(
            new LocatedNode(
                imported.node(),
                coordinates == null ? Double.POSITIVE_INFINITY : coordinates.longitude()));
      }
    }
    westToEast.sort(Comparator.comparingDouble(LocatedNode::longitude));
    for (int index = 0; index < westToEast.size(); index++) {
      String region = regions.get((int) ((long) index * regions.size() / westToEast.size()));
      westToEast.get(index).node().setRegion(region);
      summary.count("switches without region, assigned to \"" + region + "\"");
    }
  }

  /**
   * Returns whether {@code pos} holds degrees. Layout tools use the same key, for values in [-1, 1]
   * or in pixels.
   */
  private static boolean hasGeographicPositions(List<Element> elements, ImportSummary summary) {
    List<Coordinates> positions =
        elements.stream().flatMap(element -> Stream.ofNullable(parsePosition(element))).toList();
    if (areWithin(positions, 1.001, 1.001) || !areWithin(positions, 180, 90)) {
      positions.forEach(_ -> summary.count("switches whose pos is a drawing layout, not degrees"));
      return false;
    }
    return true;
  }

  private static boolean areWithin(List<Coordinates> positions, double longitude, double latitude) {
    return positions.stream()
        .allMatch(position ->
            Math.abs(position.longitude()) <= longitude
                && Math.abs(position.latitude()) <= latitude);
  }

  private static @Nullable Coordinates parsePosition(Element element) {
    String x = element.findText(Attribute.POSITION_X);
    String y = element.findText(Attribute.POSITION_Y);
    return x == null || y == null
        ? null
        : createCoordinates(Element.parseNumber(x), Element.parseNumber(y));
  }

  private static @Nullable Coordinates createCoordinates(
      @Nullable BigDecimal longitude, @Nullable BigDecimal latitude) {
    return longitude == null || latitude == null
        ? null
        : new Coordinates(longitude.doubleValue(), latitude.doubleValue());
  }

  /** Accepts decimal and the hexadecimal forms that switches print. */
  private static long parseDpid(Element element, ParsedGraph.Producer producer)
      throws InvalidFileException {
    String text = element.getText(Attribute.DPID);
    String digits = text.toLowerCase(Locale.ROOT).replaceFirst("^(0x|of:)", "").replace(":", "");
    boolean hexadecimal =
        digits.length() != text.length()
            || (digits.length() == 16 && digits.matches("0.*|.*[a-f].*"));
    boolean isNumber =
        element.hasNumericDpid()
            || (producer == ParsedGraph.Producer.NETWORKX_GML && !digits.startsWith("0"));
    if (!hexadecimal && !isNumber && digits.matches("[0-9]{16}|0+[1-9][0-9]+")) {
      throw element.createValueException(
          Attribute.DPID,
          "may be decimal or hexadecimal; add the prefix 0x, or write a decimal dpid as a number and not as a string");
    }
    try {
      return hexadecimal
          ? Long.parseUnsignedLong(digits, 16)
          : Long.parseUnsignedLong(digits.replaceFirst("\\.0+$", ""));
    } catch (NumberFormatException e) {
      throw element.createValueException(
          Attribute.DPID,
          "must be a positive 64-bit integer or 0, in decimal or with the prefix 0x");
    }
  }
}
