package org.netquorum.model;

/** Why the leader made a decision. Ordinals are stored on disk. */
public enum DecisionCause {
  /** A release before 0.4.0 made the decision. */
  UNKNOWN,
  /** An application's reserve, resize or release. */
  REQUEST,
  /** An operator's change of the inventory. */
  INVENTORY_CHANGE,
  /** A switch confirmed a change, or listed its rules. */
  SWITCH_REPORT,
  /** A link of the path is down or removed. */
  LINK_DOWN,
  /** The path exceeds its delay bound. */
  DELAY_EXCEEDED,
  /** A switch of the path does not install or keep its rules. */
  SWITCH_FAULT,
  /** Another search for a {@code DOWN} reservation. */
  RESTORATION_RETRY,
  /** A working path is replaced by a better one. */
  REOPTIMIZATION,
  /** The leader's own upkeep of the state. */
  MAINTENANCE,
  /** The probes of a link of the path do not return. */
  LINK_SUSPECT,
  /** The operator has drained a link or switch of the path. */
  DRAIN,
  /** A reservation of a higher priority needs the bandwidth. */
  PREEMPTION,
  /** A protected reservation lacks a standby path. */
  PROTECTION
}
