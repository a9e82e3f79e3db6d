package org.netquorum.view.feed;

import org.netquorum.api.LinkStatus;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.LinkState;
import org.netquorum.model.PathOverhead;
import org.netquorum.model.ProbeResult;

/** The bits that describe one end of a link, or with both ends combined, the link. */
public final class PortFlags {
  public static final byte DOWN = 1;
  public static final byte DAMPED = 2;
  public static final byte UNREACHABLE = 4;

  /** Local only: the end has no report within the age bound. */
  public static final byte STALE = 8;

  /** The bits that a report's port byte shares with the local flags. */
  private static final int CARRIER_MASK = 15;

  // Local only: derived from a ProbeResult, so that the OR of both ends is the worse result.
  static final int UNVERIFIED = 1 << 4;
  static final int SUSPECT = 1 << 5;
  static final int BLOCKED = 1 << 6;
  static final int MISCABLED = 1 << 7;
  private static final int BELOW_LARGEST_MTU = 1 << 8;
  private static final int BELOW_SMALLEST_MTU = 1 << 9;
  static final int UNPREPARED = 1 << 10;

  public static final int BIT_COUNT = 11;

  /** The flags of one end also hold the index of its MTU, which an OR does not combine. */
  static final int END_BIT_COUNT = BIT_COUNT + 4;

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

  /** Returns the local flags of an end. What an unreachable end has found is no longer evidence. */
  static int combine(byte reportedFlags, ProbeResult result) {
    int stateFlags =
        switch (result.state()) {
          case VERIFIED -> 0;
          case UNPREPARED -> UNVERIFIED | UNPREPARED;
          case PENDING -> UNVERIFIED;
          case LOST -> SUSPECT;
          case LOST_AFTER_CARRIER_LOSS -> SUSPECT | BLOCKED;
          case MISCABLED -> MISCABLED;
        };
    return (reportedFlags & CARRIER_MASK)
        | ((reportedFlags & UNREACHABLE) != 0 ? UNVERIFIED : stateFlags)
        | (result.getMtuClass() > 0 ? BELOW_LARGEST_MTU : 0)
        | (result.getMtuClass() > 1 ? BELOW_SMALLEST_MTU : 0)
        | result.getMtuIndex() << BIT_COUNT;
  }

  /** Returns the state for path computation. */
  static LinkState getLinkState(int flags) {
    if ((flags & (DOWN | BLOCKED | MISCABLED)) != 0) {
      return LinkState.DOWN;
    }
    if ((flags & SUSPECT) != 0) {
      return LinkState.SUSPECT;
    }
    if ((flags & STALE) != 0) {
      return LinkState.STALE;
    }
    if ((flags & UNREACHABLE) != 0) {
      return LinkState.UNREACHABLE;
    }
    if ((flags & UNVERIFIED) != 0) {
      return LinkState.UNVERIFIED;
    }
    return (flags & DAMPED) != 0 ? LinkState.DAMPED : LinkState.UP;
  }

  /**
   * Loss at one end may only mean that the far switch has restarted and awaits its rules. It
   * therefore moves paths, by the reported state, but justifies no refusal until both ends agree.
   */
  static LinkState getLinkState(int sourceFlags, int targetFlags) {
    int flags = sourceFlags | targetFlags;
    if (((sourceFlags ^ targetFlags) & SUSPECT) != 0) {
      flags = (flags & ~(SUSPECT | BLOCKED)) | UNVERIFIED;
    }
    return getLinkState(flags);
  }

  /** Returns the state for clients, which missing or lost probes do not affect. */
  public static LinkStatus.State getViewState(int flags) {
    if ((flags & (DOWN | MISCABLED)) != 0) {
      return LinkStatus.State.DOWN;
    }
    if ((flags & STALE) != 0) {
      return LinkStatus.State.STALE;
    }
    return (flags & UNREACHABLE) != 0 ? LinkStatus.State.UNREACHABLE : LinkStatus.State.UP;
  }

  public static LinkStatus.Verification getVerification(int flags) {
    if ((flags & MISCABLED) != 0) {
      return LinkStatus.Verification.MISCABLED;
    }
    if ((flags & SUSPECT) != 0) {
      return LinkStatus.Verification.SUSPECT;
    }
    return (flags & (UNVERIFIED | STALE | DOWN)) != 0
        ? LinkStatus.Verification.PENDING
        : LinkStatus.Verification.VERIFIED;
  }

  /** Returns the MTU for path computation. */
  static int getMtuBytes(int sourceFlags, int targetFlags) {
    return ((sourceFlags | targetFlags) & STALE) != 0
        ? 0
        : PathOverhead.MTUS_BYTES.get(Math.max(sourceFlags, targetFlags) >> BIT_COUNT);
  }

  /** Returns the MTU for clients. */
  public static int getViewMtuBytes(int flags) {
    return (flags & (BELOW_SMALLEST_MTU | STALE)) != 0
        ? 0
        : PathOverhead.getRequiredMtuBytes(
            (flags & BELOW_LARGEST_MTU) != 0 ? Payload.IPV4 : Payload.ETHERNET,
            /* hasSegments= */ true);
  }
}
