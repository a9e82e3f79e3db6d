package org.netquorum.topologyfile;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The node and link attributes that the importer reads, with the keys that formats use. */
enum Attribute {
  ID("id"),
  LABEL("label", "name"),
  ROLE("role"),
  REGION("region"),
  DPID("dpid"),
  LONGITUDE("longitude", "lon", "lng"),
  LATITUDE("latitude", "lat"),
  SOURCE("source"),
  TARGET("target"),
  SOURCE_PORT("source_port"),
  TARGET_PORT("target_port"),
  CAPACITY_MBPS("capacity_mbps"),
  CAPACITY_BPS("LinkSpeedRaw"),
  DELAY_MICROS("delay_us"),
  DISTANCE_KM("dist"),
  DIRECTED("directed");

  private static final Map<String, Attribute> BY_KEY = new HashMap<>();

  static {
    for (Attribute attribute : values()) {
      for (String key : attribute.keys) {
        BY_KEY.put(key.toLowerCase(Locale.ROOT), attribute);
      }
    }
  }

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> keys;

  Attribute(String... keys) {
    this.keys = List.of(keys);
  }

  /** Returns the attribute for {@code key}, ignoring case, or null if the key is unknown. */
  static @Nullable Attribute find(String key) {
    return BY_KEY.get(key.strip().toLowerCase(Locale.ROOT));
  }

  @Override
  public String toString() {
    return keys.getFirst();
  }
}
