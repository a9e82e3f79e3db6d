package org.netquorum.model;

/** The state of one port of a switch, whether or not a link of the inventory uses it. */
public enum PortState {
  /** The switch is stale or unreachable. */
  UNKNOWN,
  UP,
  DOWN,
  /** The switch has no port with this number. */
  ABSENT;

  public boolean isFailed() {
    return this == DOWN || this == ABSENT;
  }
}
