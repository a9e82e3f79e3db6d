package org.netquorum.view;

import org.netquorum.model.LinkState;

/** The bits that describe one end of a link, or with both ends combined, the link. */
final class PortFlags {
  static final byte DOWN = 1;
  static final byte DAMPED = 2;
  static final byte UNREACHABLE = 4;

  /** Local only: the end has no report within the age bound. */
  static final byte STALE = 8;

  /**
   * In a report, the upper bits count the port's failures in the epoch, modulo 16. A feed drops
   * superseded reports, so a replica may receive none in which the port is down.
   */
  static final int FAILURE_COUNT_SHIFT = 4;

  private PortFlags() {}

  /** Returns the number of failures between two reports of one epoch. */
  static int countFailures(byte previousFlags, byte flags) {
    return ((flags >> FAILURE_COUNT_SHIFT) - (previousFlags >> FAILURE_COUNT_SHIFT)) & 0xf;
  }

  static LinkState getLinkState(int flags) {
    if ((flags & DOWN) != 0) {
      return LinkState.DOWN;
    }
    if ((flags & STALE) != 0) {
      return LinkState.STALE;
    }
    if ((flags & UNREACHABLE) != 0) {
      return LinkState.UNREACHABLE;
    }
    return (flags & DAMPED) != 0 ? LinkState.DAMPED : LinkState.UP;
  }
}
