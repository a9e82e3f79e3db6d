package org.netquorum.model;

/** The state of a switch in the local view. */
public enum SwitchState {
  /** The switch has no report within the age bound. */
  STALE,
  REACHABLE,
  /** The owner has no working connection to the switch. */
  UNREACHABLE
}
