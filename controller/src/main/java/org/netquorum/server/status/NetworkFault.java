package org.netquorum.server.status;

import java.util.Locale;

/** A kind of fault of a link or a switch. */
public enum NetworkFault {
  LINK_DOWN(true, "links that are down"),
  LINK_SUSPECT(true, "links that have a carrier but lose their probes"),
  PORT_TOO_SLOW(true, "links whose capacity_mbps exceeds the speed of a port"),
  SWITCH_UNREACHABLE(false, "switches that their owner cannot reach"),
  SWITCH_STALE(false, "switches without a fresh report"),
  SWITCH_CONDITION(false, "switches with a problem");

  final boolean concernsLink;
  final String description;

  NetworkFault(boolean concernsLink, String description) {
    this.concernsLink = concernsLink;
    this.description = description;
  }

  public String getMetricLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
