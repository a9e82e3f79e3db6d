package org.netquorum.reservation.restoration;

import org.netquorum.model.DecisionCause;

/**
 * What restoration must do for a record, and why.
 *
 * @param link the directed link that causes it, or {@link #NO_LINK}
 */
record RestorationAction(Kind kind, DecisionCause cause, int link) {
  static final int NO_LINK = -1;
  static final RestorationAction NONE = new RestorationAction(Kind.NONE, DecisionCause.UNKNOWN);

  enum Kind {
    NONE,
    /** The path is broken, and the confirmed standby path is not. Promote that without a search. */
    PROMOTE,
    /** The standby path is missing or broken. Find a new one, or else retire it. */
    PROTECT,
    /** The path is broken. Move the record, or else mark it down. */
    RESTORE,
    /**
     * No path of the record can deliver, and the current one does not fit the learned limit of a
     * switch. Move the record, or else mark it down, which frees its table entries.
     */
    EVICT,
    /** The path may work. Move the record, make before break, or else leave it. */
    MOVE,
    /** The record is down. Give it a path, or else keep its reason true. */
    RETRY
  }

  RestorationAction(Kind kind, DecisionCause cause) {
    this(kind, cause, NO_LINK);
  }

  boolean concernsPrimaryPath() {
    return kind != Kind.NONE && kind != Kind.PROTECT;
  }
}
