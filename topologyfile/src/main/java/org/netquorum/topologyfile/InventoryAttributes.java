package org.netquorum.topologyfile;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.netquorum.api.AccessPort;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.config.InvalidFileException;
import org.netquorum.topologyfile.Element.Field;

/**
 * Reads and writes the attributes that have no default: table limits, access ports and risk groups.
 * A list is a JSON list, a repeated GML key, or text with commas.
 */
final class InventoryAttributes {
  static final long MAX_PORT = 0xffffff00L;
  static final String EMPTY_LIST = "[]";
  private static final Set<String> LIST_NAMES = Set.of("accessports", "riskgroups", "clear");
  private static final Pattern BRACKETED_TEXT = Pattern.compile("[\\[({].+[\\])}]", Pattern.DOTALL);

  // Keys that resemble an attribute. Ignoring one would leave its limit unset.
  private static final Pattern ACCESS_PORT_KEY =
      Pattern.compile("^access port\\b| access ports?\\b");
  private static final Pattern TABLE_LIMIT_KEY =
      Pattern.compile("^max (rule|meter)$| max (rule|meter)s?$");
  private static final Pattern LAG_KEY = Pattern.compile("\\bflow cache lag\\b");
  private static final Pattern RISK_GROUP_KEY =
      Pattern.compile("^risk group\\b| risk (link )?groups?\\b|\\bsrlgs?\\b");
  private static final Pattern NODE_RISK_GROUP_KEY =
      Pattern.compile("^risk groups\\b|" + RISK_GROUP_KEY.pattern());

  private InventoryAttributes() {}

  /** Returns the normalized name of the list that {@code key} belongs to, or else {@code key}. */
  static String getAttributeName(String key) {
    String name = Attribute.normalizeKey(key.split("\\.", 2)[0]);
    return LIST_NAMES.contains(name) ? name : key;
  }

  static void readNode(Element element, Node.Builder node) throws InvalidFileException {
    element.refuseUnreadField(ACCESS_PORT_KEY, "access_ports");
    element.refuseUnreadField(TABLE_LIMIT_KEY, "max_rules or max_meters");
    element.refuseUnreadField(LAG_KEY, "flow_cache_lag_ms");
    element.refuseUnreadField(NODE_RISK_GROUP_KEY, "risk_groups of each link of the switch");
    element.findInteger(Attribute.MAX_RULES, 0).ifPresent(node::setMaxRules);
    element.findInteger(Attribute.MAX_METERS, 0).ifPresent(node::setMaxMeters);
    element.findInteger(Attribute.FLOW_CACHE_LAG_MS, 0).ifPresent(node::setFlowCacheLagMs);
    if (element.findText(Attribute.SUPPORTS_OVERLAPPING_PREFIXES) != null) {
      node.setSupportsOverlappingPrefixes(
          element.readFlag(Attribute.SUPPORTS_OVERLAPPING_PREFIXES, false));
    }
    node.addAllAccessPorts(readAccessPorts(element)).addAllClear(readTexts(element, "clear"));
  }

  static void readLink(Element element, Link.Builder link) throws InvalidFileException {
    element.refuseUnreadField(RISK_GROUP_KEY, "risk_groups");
    link.addAllRiskGroups(readTexts(element, "risk_groups"))
        .addAllClear(readTexts(element, "clear"));
  }

  /** A load keeps the groups of a link that lists none, so an empty list must clear them. */
  static void clearEmptyRiskGroups(Element element, Link.Builder link) {
    if (link.getRiskGroupsCount() == 0
        && !findFields(element, "risk_groups").isEmpty()
        && !link.getClearList().contains("risk_groups")) {
      link.addClear("risk_groups");
    }
  }

  /** Returns the fields of the list {@code key}, those of its elements included. */
  private static List<Field> findFields(Element element, String key) {
    String expected = Attribute.normalizeKey(key);
    return element.getOtherFields().stream()
        .filter(field -> getAttributeName(field.key()).equals(expected))
        // NetworkX marks a GML list of one element with this value.
        .filter(field -> !field.value().equals("_networkx_list_start"))
        .toList();
  }

  private static List<String> readTexts(Element element, String key) throws InvalidFileException {
    List<String> texts = new ArrayList<>();
    for (Field field : findFields(element, key)) {
      if (!field.key().contains(".")) {
        texts.addAll(splitText(element, field));
      } else if (field.key().matches("[^.]*\\.[0-9]+")) {
        texts.add(field.value());
      } else {
        throw element.createValueException(
            field, "is nested; " + key + " must be a list of strings");
      }
    }
    return texts;
  }

  /** NetworkX writes an empty GML list as the text {@code []}. */
  private static List<String> splitText(Element element, Field field) throws InvalidFileException {
    if (BRACKETED_TEXT.matcher(field.value()).matches()) {
      throw element.createValueException(
          field,
          "is a list in brackets; state only its elements, with commas, as in a,b or 10:1000,11:1000");
    }
    if (field.value().contains(";")) {
      throw element.createValueException(
          field, "has a semicolon; separate the elements with commas, or use a list in JSON");
    }
    return Arrays.stream(field.value().split(","))
        .map(String::strip)
        .filter(text -> !text.isEmpty() && !text.equals(EMPTY_LIST))
        .toList();
  }

  private static List<AccessPort> readAccessPorts(Element element) throws InvalidFileException {
    List<AccessPort.Builder> ports = new ArrayList<>();
    String previousParent = "";
    for (Field field : findFields(element, "access_ports")) {
      int separator = field.key().lastIndexOf('.');
      String name = Attribute.normalizeKey(field.key().substring(separator + 1));
      if (name.equals("port") || name.equals("capacitymbps")) {
        String parent = field.key().substring(0, separator);
        boolean isPort = name.equals("port");
        // The elements of a GML list have one key, so only a repeated name separates them.
        if (!parent.equals(previousParent)
            || (isPort ? ports.getLast().getPort() != 0 : ports.getLast().hasCapacityMbps())) {
          ports.add(AccessPort.newBuilder());
        }
        previousParent = parent;
        if (isPort) {
          ports.getLast().setPort((int) parseInteger(element, field, 1, MAX_PORT));
        } else {
          ports.getLast().setCapacityMbps(parseInteger(element, field, 0, Integer.MAX_VALUE));
        }
      } else if (separator < 0) {
        for (String text : splitText(element, field)) {
          ports.add(parseAccessPort(element, new Field(field.key(), text)));
        }
      } else {
        throw element.createValueException(
            field, "is not read; each of access_ports has the keys port and capacity_mbps");
      }
    }
    if (!ports.stream().allMatch(InventoryAttributes::isComplete)) {
      throw element.createException("each of access_ports needs port and capacity_mbps");
    }
    return ports.stream().map(AccessPort.Builder::build).toList();
  }

  private static boolean isComplete(AccessPort.Builder port) {
    return port.getPort() != 0 && port.hasCapacityMbps();
  }

  private static AccessPort.Builder parseAccessPort(Element element, Field field)
      throws InvalidFileException {
    String[] parts = field.value().split(":", -1);
    if (parts.length != 2) {
      throw element.createValueException(field, "must have the form PORT:CAPACITY_MBPS");
    }
    return AccessPort.newBuilder()
        .setPort((int) parseInteger(element, new Field(field.key(), parts[0]), 1, MAX_PORT))
        .setCapacityMbps(
            parseInteger(element, new Field(field.key(), parts[1]), 0, Integer.MAX_VALUE));
  }

  private static long parseInteger(Element element, Field field, long minimum, long maximum)
      throws InvalidFileException {
    BigDecimal number = Element.parseNumber(field.value().strip());
    if (number == null
        || !Element.isInteger(number)
        || number.compareTo(BigDecimal.valueOf(minimum)) < 0
        || number.compareTo(BigDecimal.valueOf(maximum)) > 0) {
      throw element.createValueException(
          field, "must be an integer in the range " + minimum + " to " + maximum);
    }
    return number.longValue();
  }

  static void writeNode(Node node, JsonGenerator json) throws IOException {
    if (node.hasMaxRules()) {
      json.writeNumberField("max_rules", node.getMaxRules());
    }
    if (node.hasMaxMeters()) {
      json.writeNumberField("max_meters", node.getMaxMeters());
    }
    if (node.hasFlowCacheLagMs()) {
      json.writeNumberField("flow_cache_lag_ms", node.getFlowCacheLagMs());
    }
    if (node.hasSupportsOverlappingPrefixes()) {
      json.writeBooleanField(
          "supports_overlapping_prefixes", node.getSupportsOverlappingPrefixes());
    }
    if (node.getAccessPortsCount() > 0) {
      json.writeArrayFieldStart("access_ports");
      for (AccessPort port : node.getAccessPortsList()) {
        json.writeStartObject();
        json.writeNumberField("port", Integer.toUnsignedLong(port.getPort()));
        json.writeNumberField("capacity_mbps", port.getCapacityMbps());
        json.writeEndObject();
      }
      json.writeEndArray();
    }
    writeTexts("clear", node.getClearList(), json);
  }

  static void writeLink(Link link, JsonGenerator json) throws IOException {
    writeTexts("risk_groups", link.getRiskGroupsList(), json);
    writeTexts("clear", link.getClearList(), json);
  }

  private static void writeTexts(String key, List<String> texts, JsonGenerator json)
      throws IOException {
    if (!texts.isEmpty()) {
      json.writeFieldName(key);
      json.writeArray(texts.toArray(String[]::new), 0, texts.size());
    }
  }
}
