package org.netquorum.ownership;

/** Why a switch changes owner, as the leader logs it. */
enum MoveReason {
  /** The switch is new. */
  UNOWNED,
  /** The owner failed, restarted or was removed. */
  OWNER_FAILED,
  /** The owner lost its connection. */
  OWNER_DISCONNECTED,
  /** No controller is connected, so the new owner only reports the switch as unreachable. */
  INTERIM,
  /** A controller has connected to a switch that had an interim owner. */
  CONNECTED,
  OWNER_DRAINED,
  /** The owner is degraded, or lags the log. */
  OWNER_SLOW,
  OWNER_OVERLOADED,
  /** The owner's round trip to the switch is too long, and that of the new owner is not. */
  OWNER_DISTANT,
  /** The owner leads a large cluster. */
  OWNER_LEADS,
  /** The new owner is in the switch's region, and the previous one is not. */
  REGION,
  BALANCE
}
