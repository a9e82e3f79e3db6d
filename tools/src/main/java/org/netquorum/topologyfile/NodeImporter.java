package org.netquorum.topologyfile;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Node;
import org.netquorum.config.InvalidFileException;

/** Validates a file's nodes and assigns missing dpids and regions. */
final class NodeImporter {
  /** A switch being imported; {@code coordinates} is null if the file gives none. */
  record ImportedNode(Node.Builder node, Element element, @Nullable Coordinates coordinates) {}

  private NodeImporter() {}

  /** Returns the switches by id, in file order. */
  static Map<String, ImportedNode> importNodes(
      List<Element> elements, ImportDefaults defaults, ImportSummary summary)
      throws InvalidFileException {
    Map<String, ImportedNode> nodes = new LinkedHashMap<>();
    Map<Long, Element> elementByDpid = new HashMap<>();
    for (Element element : elements) {
      Node.Builder node =
          Node.newBuilder()
              .setId(element.getText(Attribute.ID))
              .setDpid(parseDpid(element))
              .setRegion(Objects.requireNonNullElse(element.findText(Attribute.REGION), ""));
      ImportedNode sameId =
          nodes.put(node.getId(), new ImportedNode(node, element, parseCoordinates(element)));
      requireUnique(element, Attribute.ID, sameId == null ? null : sameId.element());
      if (node.getDpid() != 0) {
        requireUnique(element, Attribute.DPID, elementByDpid.put(node.getDpid(), element));
      }
    }
    long dpid = 0;
    for (ImportedNode imported : nodes.values()) {
      if (imported.node().getDpid() == 0) {
        do {
          dpid++;
        } while (elementByDpid.containsKey(dpid));
        imported.node().setDpid(dpid);
        summary.count("switches without dpid, given the lowest unused one");
      }
    }
    assignRegions(nodes.values(), defaults.regions(), summary);
    return nodes;
  }

  private static void requireUnique(Element element, Attribute attribute, @Nullable Element first)
      throws InvalidFileException {
    if (first != null) {
      throw element.createValueException(
          attribute, "is already used by the node at line " + first.getLine());
    }
  }

  private static void assignRegions(
      Collection<ImportedNode> nodes, List<String> regions, ImportSummary summary) {
    List<ImportedNode> westToEast =
        nodes.stream()
            .filter(imported -> imported.node().getRegion().isEmpty())
            .sorted(
                Comparator.comparing(
                    ImportedNode::coordinates,
                    Comparator.nullsLast(Comparator.comparingDouble(Coordinates::longitude))))
            .toList();
    for (int index = 0; index < westToEast.size(); index++) {
      String region = regions.get((int) ((long) index * regions.size() / westToEast.size()));
      westToEast.get(index).node().setRegion(region);
      summary.count("switches without region, assigned to \"" + region + "\"");
    }
  }

  private static @Nullable Coordinates parseCoordinates(Element element)
      throws InvalidFileException {
    BigDecimal longitude = element.findNumber(Attribute.LONGITUDE, -180, 360);
    BigDecimal latitude = element.findNumber(Attribute.LATITUDE, -90, 90);
    return longitude == null || latitude == null
        ? null
        : new Coordinates(longitude.doubleValue(), latitude.doubleValue());
  }

  /** Returns 0 if absent. Accepts decimal and the hexadecimal forms that switches print. */
  private static long parseDpid(Element element) throws InvalidFileException {
    String text = element.findText(Attribute.DPID);
    if (text == null) {
      return 0;
    }
    String digits = text.toLowerCase(Locale.ROOT).replaceFirst("^(0x|of:)", "").replace(":", "");
    boolean hexadecimal =
        digits.length() != text.length()
            || (digits.length() == 16 && digits.matches("0.*|.*[a-f].*"));
    try {
      long dpid =
          hexadecimal
              ? Long.parseUnsignedLong(digits, 16)
              : Long.parseUnsignedLong(digits.replaceFirst("\\.0+$", ""));
      if (dpid != 0) {
        return dpid;
      }
    } catch (NumberFormatException e) {
      // Reported below.
    }
    throw element.createValueException(
        Attribute.DPID, "must be a positive 64-bit integer, in decimal or with the prefix 0x");
  }
}
