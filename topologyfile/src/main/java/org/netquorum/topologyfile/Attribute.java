package org.netquorum.topologyfile;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The node and link attributes that the importer reads, with the keys that formats use. */
enum Attribute {
  ID("id"),
  LABEL("label", "name", "Edge Label", "edgegraphics"),
  ROLE("role"),
  REGION("region"),
  DPID("dpid", "datapath_id"),
  MAX_RULES("max_rules"),
  MAX_METERS("max_meters"),
  FLOW_CACHE_LAG_MS("flow_cache_lag_ms"),
  SUPPORTS_OVERLAPPING_PREFIXES("supports_overlapping_prefixes"),
  LONGITUDE("longitude", "lon", "lng"),
  LATITUDE("latitude", "lat"),
  POSITION_X("pos.0"),
  POSITION_Y("pos.1"),
  SOURCE("source"),
  TARGET("target"),
  SOURCE_PORT("source_port", "src_port", "port1"),
  TARGET_PORT("target_port", "dst_port", "port2"),
  SOURCE_SWITCH("source_switch", "node1"),
  LINK_SPEED_UNITS("LinkSpeedUnits"),
  LINK_LABEL("LinkLabel"),
  LINK_TYPE("LinkType"),
  DIRECTED("directed");

  private static final Map<String, Attribute> BY_KEY = new HashMap<>();

  static {
    for (Attribute attribute : values()) {
      for (String key : attribute.keys) {
        BY_KEY.put(normalizeKey(key), attribute);
      }
    }
  }

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> keys;

  Attribute(String... keys) {
    this.keys = List.of(keys);
  }

  /**
   * Returns the attribute for {@code key}, ignoring case and punctuation, or null if the key is
   * unknown.
   */
  static @Nullable Attribute find(String key) {
    return BY_KEY.get(normalizeKey(key));
  }

  /** Returns {@code key} in lower case, with only its letters and digits. */
  static String normalizeKey(String key) {
    StringBuilder normalized = new StringBuilder(key.length());
    for (int index = 0; index < key.length(); index++) {
      if (Character.isLetterOrDigit(key.charAt(index))) {
        normalized.append(Character.toLowerCase(key.charAt(index)));
      }
    }
    return normalized.toString();
  }

  /** GraphML files have an id in XML and another as data, and a label beside a name. */
  boolean allowsSeveralValues() {
    return this == ID || this == LABEL || this == ROLE || this == SOURCE || this == TARGET;
  }

  @Override
  public String toString() {
    return keys.getFirst();
  }
}
