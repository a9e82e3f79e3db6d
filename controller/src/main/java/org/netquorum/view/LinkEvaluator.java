package org.netquorum.view;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LinkState;

/**
 * The states of links as reads and watches show them. Path computation uses the topology table
 * directly, since it has no session and states no age.
 */
final class LinkEvaluator {
  private final TopologyTable table;
  private final ReplicatedState state;
  private final StateVerifier verifier;

  LinkEvaluator(TopologyTable table, ReplicatedState state, StateVerifier verifier) {
    this.table = table;
    this.state = state;
    this.verifier = verifier;
  }

  byte getLinkFlags(int directedLink) {
    byte flags = table.getLinkFlags(directedLink);
    return findEndedFailure(directedLink, flags) == null ? flags : (byte) (flags | PortFlags.DOWN);
  }

  /**
   * Returns a time at or after which the link had the state of {@link #getLinkFlags}, if the
   * watermarks do not prove that state, and otherwise {@link Long#MAX_VALUE}.
   */
  long getVerifiedNanos(int directedLink, SessionToken token) {
    byte flags = table.getLinkFlags(directedLink);
    if (PortFlags.getLinkState(flags) == LinkState.UNREACHABLE) {
      verifier.requestShortPeriod();
      return Math.max(getUnreachableNanos(directedLink), getUnreachableNanos(directedLink ^ 1));
    }
    UnmatchedFailures.Failure failure = findEndedFailure(directedLink, flags);
    if (failure == null) {
      return Long.MAX_VALUE;
    }
    // Another controller may already have shown the session the end of this outage.
    return failure.number > token.getArrivalFailureCount() ? failure.downNanos : ViewClock.NEVER;
  }

  /** Returns whether {@link #getVerifiedNanos} is likely to advance within the age bound. */
  boolean isVerificationPending(int directedLink) {
    return table.getState(directedLink) != LinkState.UNREACHABLE || !verifier.isOverdue();
  }

  /** Returns the unmatched failure of a link whose ends both report it as up. */
  private UnmatchedFailures.@Nullable Failure findEndedFailure(int directedLink, byte flags) {
    return (flags & ~PortFlags.DAMPED) == 0
        ? table.getUnmatchedFailures().findFailure(directedLink)
        : null;
  }

  /**
   * An owner that was replaced behind a partition keeps reporting its lost connection, so such a
   * report is only as recent as the knowledge that its epoch is the newest.
   */
  private long getUnreachableNanos(int directedLink) {
    int switchIndex = table.getInventory().getSource(directedLink);
    TopologyTable.Entry entry = Objects.requireNonNull(table.findEntry(switchIndex));
    if (entry.epoch >= state.getEpoch(switchIndex)) {
      entry.epochVerifiedNanos = verifier.getVerifiedNanos();
    }
    return entry.isUnreachable() ? entry.epochVerifiedNanos : ViewClock.NEVER;
  }
}
