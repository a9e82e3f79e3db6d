package org.netquorum.reservation.state;

/**
 * The operations of which a decision consists. The log stores the ordinal plus 1 as the tag, so new
 * operations go at the end. {@link BlockWriter} documents the fields of each one.
 */
public enum Operation {
  CREATE,
  MOVE,
  RESIZE,
  RELEASE,
  MARK_DOWN,
  SUPERSEDE,
  CONFIRM,
  HISTORY_ENTRY,
  CANCELLATION,
  INVENTORY_CHUNK,
  REQUEST_RESULT,
  RESTORATION_RESULT,
  LOWER_BOOKING,
  LOST_LABELS,
  /** Only logs of release 0.3.0 have it. */
  TRUNCATE_PATH,
  REINSTALL_PATH,
  CLOSE_NOTICES,
  SET_DOWN_REASON,
  MEMORY_ENTRY,
  ADVANCE_TIME,
  LEARN_LIMIT,
  SET_GATES,
  SET_DEMAND,
  KEEP_CONFIRMATIONS,
  SWAP_LEGS,
  RETIRE_STANDBY,
  /** This and all later operations need cluster version 5. */
  RAISE_VERSION,
  SET_LOST_TRAFFIC
}
