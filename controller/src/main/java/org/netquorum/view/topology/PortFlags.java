package org.netquorum.view.topology;

import org.netquorum.model.LinkState;

/** The bits that describe one end of a link, or with both ends combined, the link. */
public final class PortFlags {
  public static final byte DOWN = 1;
  public static final byte DAMPED = 2;
  public static final byte UNREACHABLE = 4;

  /** Local only: the end has no report within the age bound. */
  static final byte STALE = 8;

  private static final int FAILURE_NUMBER_SHIFT = 4;
  private static final int MAX_FAILURE_NUMBER = 15;

  private PortFlags() {}

  /**
   * Returns the upper bits of a reported port: 0 until its first failure in the epoch, and then a
   * cyclic number that changes with each. A feed drops superseded reports, so a replica may receive
   * none in which the port is down.
   */
  static int getFailureNumber(byte reportedFlags) {
    return Byte.toUnsignedInt(reportedFlags) >> FAILURE_NUMBER_SHIFT;
  }

  /** Returns {@code flags} as they are reported after {@code previousReportedFlags}. */
  public static byte addFailureNumber(byte flags, byte previousReportedFlags) {
    int number = getFailureNumber(previousReportedFlags);
    if ((flags & ~previousReportedFlags & DOWN) != 0) {
      number = number % MAX_FAILURE_NUMBER + 1;
    }
    return (byte) (number << FAILURE_NUMBER_SHIFT | flags);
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
