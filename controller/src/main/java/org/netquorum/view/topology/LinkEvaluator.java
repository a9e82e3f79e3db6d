package org.netquorum.view.topology;

import java.util.Objects;
import org.netquorum.api.LinkStatus;
import org.netquorum.view.feed.RecentFailures;
import org.netquorum.view.feed.TopologyTable;
import org.netquorum.view.peer.ViewClock;
import org.netquorum.view.read.ReplicatedState;
import org.netquorum.view.read.SessionToken;
import org.netquorum.view.read.StateVerifier;
import org.netquorum.view.read.ViewRead;

/**
 * Decides whether a read or watch may show the state that the topology table has for a link. Path
 * computation uses the table directly, since it has no session and states no age.
 */
public final class LinkEvaluator {
  private final ViewClock clock;
  private final TopologyTable table;
  private final ReplicatedState state;
  private final StateVerifier verifier;

  public LinkEvaluator(
      ViewClock clock, TopologyTable table, ReplicatedState state, StateVerifier verifier) {
    this.clock = clock;
    this.table = table;
    this.state = state;
    this.verifier = verifier;
  }

  /** Returns whether {@code read} must wait before it shows {@code linkState}. */
  boolean needsConfirmation(int directedLink, LinkStatus.State linkState, ViewRead<?> read) {
    return switch (linkState) {
      case UP -> mayRepeatOutage(directedLink, read.token());
      case UNREACHABLE ->
          clock.getNanos() - getUnreachableNanos(directedLink) > ViewClock.RECENT_AGE_NANOS
              && !verifier.getEpochVerification().isOverdue();
      case STALE ->
          !read.partial()
              && (table.isUnreported(directedLink) || table.isUnreported(directedLink ^ 1));
      default -> false;
    };
  }

  /** Returns a time at or after which the link, which is reported as unreachable, was so. */
  long getUnreachableNanos(int directedLink) {
    verifier.getEpochVerification().requestShortPeriod();
    return Math.max(
        getSourceUnreachableNanos(directedLink), getSourceUnreachableNanos(directedLink ^ 1));
  }

  /**
   * The ends of a link have different feeds, so one can report a whole outage before the other
   * reports its start. A session that may have seen a failure is therefore shown the recovery only
   * once both ends have confirmed their ports since (journal/view-sessions.md).
   */
  private boolean mayRepeatOutage(int directedLink, SessionToken token) {
    long receiptNanos =
        table.getRecentFailures().findReceiptNanos(directedLink, token::getTopologySequence);
    if (receiptNanos == RecentFailures.NONE) {
      return false;
    }
    long confirmedNanos =
        Math.min(
            getSourceEntry(directedLink).getVerifiedNanos(),
            getSourceEntry(directedLink ^ 1).getVerifiedNanos());
    // An upper bound is compared with a lower bound, so a clock step confirms nothing.
    return clock.getAgeNanos(confirmedNanos) > clock.getMinimumElapsedNanos(receiptNanos);
  }

  /**
   * An owner that was replaced behind a partition keeps reporting its lost connection, so such a
   * report is only as recent as the knowledge that its epoch is the newest.
   */
  private long getSourceUnreachableNanos(int directedLink) {
    TopologyTable.Entry entry = getSourceEntry(directedLink);
    if (entry.epoch >= state.getEpoch(table.getInventory().getSource(directedLink))) {
      entry.epochVerifiedNanos = verifier.getEpochVerification().getVerifiedNanos();
    }
    return entry.isUnreachable() ? entry.epochVerifiedNanos : ViewClock.NEVER;
  }

  private TopologyTable.Entry getSourceEntry(int directedLink) {
    return Objects.requireNonNull(table.findEntry(table.getInventory().getSource(directedLink)));
  }
}
