package org.netquorum.reservation.inventory;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.netquorum.api.AccessPort;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.inventory.LinkAttributes;
import org.netquorum.inventory.SwitchAttributes;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.reservation.Arguments;

/** Converts the attributes of switches and links to and from their form in the API. */
public final class ApiAttributes {
  private static final int MAX_TABLE_LIMIT = 1_000_000_000;
  private static final int MAX_ACCESS_PORTS = 4096;
  private static final int MAX_RISK_GROUPS = 64;

  private ApiAttributes() {}

  public static Node.Builder encodeSwitch(SwitchAttributes attributes) {
    Node.Builder node = Node.newBuilder();
    Optional.ofNullable(attributes.maxRules()).ifPresent(node::setMaxRules);
    Optional.ofNullable(attributes.maxMeters()).ifPresent(node::setMaxMeters);
    Optional.ofNullable(attributes.flowCacheLagMillis()).ifPresent(node::setFlowCacheLagMs);
    if (attributes.supportsOverlappingPrefixes()) {
      node.setSupportsOverlappingPrefixes(true);
    }
    attributes
        .accessCapacitiesMbps()
        .forEach((port, capacityMbps) ->
            node.addAccessPorts(
                AccessPort.newBuilder().setPort(port).setCapacityMbps(capacityMbps)));
    return node;
  }

  /** Returns {@code stored} without what {@code listed} clears, and with what it states. */
  static SwitchAttributes mergeSwitch(String prefix, SwitchAttributes stored, Node listed) {
    Node.Builder node = encodeSwitch(stored);
    Map<Integer, Long> capacitiesMbps = new HashMap<>(stored.accessCapacitiesMbps());
    for (String name : listed.getClearList()) {
      switch (name) {
        case "max_rules" -> node.clearMaxRules();
        case "max_meters" -> node.clearMaxMeters();
        case "flow_cache_lag_ms" -> node.clearFlowCacheLagMs();
        case "supports_overlapping_prefixes" -> node.clearSupportsOverlappingPrefixes();
        case "access_ports" -> capacitiesMbps.clear();
        default -> capacitiesMbps.remove(parseClearedPort(prefix, name));
      }
    }
    node.mergeFrom(listed);
    Arguments.checkRange(prefix + "max_rules", node.getMaxRules(), 0, MAX_TABLE_LIMIT);
    Arguments.checkRange(prefix + "max_meters", node.getMaxMeters(), 0, MAX_TABLE_LIMIT);
    Arguments.checkRange(
        prefix + "flow_cache_lag_ms", node.getFlowCacheLagMs(), 0, FlowCacheLag.MAX_MILLIS);
    mergeAccessPorts(prefix, listed, capacitiesMbps);
    return new SwitchAttributes(
        node.hasMaxRules() ? node.getMaxRules() : null,
        node.hasMaxMeters() ? node.getMaxMeters() : null,
        node.hasFlowCacheLagMs() ? node.getFlowCacheLagMs() : null,
        node.getSupportsOverlappingPrefixes(),
        capacitiesMbps,
        stored.drainedPorts());
  }

  private static int parseClearedPort(String prefix, String name) {
    if (!Arguments.checkName(prefix + "clear", name).matches("access_ports\\.[0-9]{1,10}")) {
      throw Arguments.createError(
          "%sclear \"%s\" must be max_rules, max_meters, flow_cache_lag_ms, supports_overlapping_prefixes, access_ports or access_ports.N"
              .formatted(prefix, name));
    }
    long port = Long.parseLong(name.substring(name.indexOf('.') + 1));
    return (int) Arguments.checkRange(prefix + "clear: port", port, 1, Arguments.MAX_PORT);
  }

  private static void mergeAccessPorts(
      String prefix, Node listed, Map<Integer, Long> capacitiesMbps) {
    Set<Integer> listedPorts = new HashSet<>();
    for (AccessPort port : listed.getAccessPortsList()) {
      String field = prefix + "access_ports[" + listedPorts.size() + "].";
      long number = Integer.toUnsignedLong(port.getPort());
      Arguments.checkRange(field + "port", number, 1, Arguments.MAX_PORT);
      if (!listedPorts.add(port.getPort())) {
        throw Arguments.createError(field + "port " + number + " is listed twice");
      }
      if (!port.hasCapacityMbps()) {
        throw Arguments.createError(field + "capacity_mbps is required");
      }
      capacitiesMbps.put(
          port.getPort(),
          Arguments.checkRange(
              field + "capacity_mbps",
              port.getCapacityMbps(),
              0,
              TopologyMerger.MAX_CAPACITY_MBPS));
      Arguments.checkRange(
          prefix + "access_ports: the count", capacitiesMbps.size(), 0, MAX_ACCESS_PORTS);
    }
  }

  /** As {@link #mergeSwitch}. */
  static LinkAttributes mergeLink(String prefix, LinkAttributes stored, Link listed) {
    for (String name : listed.getClearList()) {
      if (!Arguments.checkName(prefix + "clear", name).equals("risk_groups")) {
        throw Arguments.createError(prefix + "clear \"" + name + "\" must be risk_groups");
      }
    }
    if (listed.getRiskGroupsCount() == 0) {
      return listed.getClearCount() == 0 ? stored : LinkAttributes.NONE;
    }
    Arguments.checkRange(
        prefix + "risk_groups: the count", listed.getRiskGroupsCount(), 0, MAX_RISK_GROUPS);
    listed.getRiskGroupsList().forEach(name -> Arguments.checkName(prefix + "risk_groups", name));
    return new LinkAttributes(listed.getRiskGroupsList());
  }
}
