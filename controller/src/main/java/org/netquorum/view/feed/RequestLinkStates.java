package org.netquorum.view.feed;

import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.view.peer.ViewClock;

/**
 * The link states for a request that had arrived by {@code arrivalNanos}.
 *
 * <p>Invariant: each state is at least as new as a fresh table had to be at that time. The caller
 * therefore cannot tell a later search from one at the arrival of its request.
 */
record RequestLinkStates(TopologyTable table, LiveWatermarks watermarks, long arrivalNanos)
    implements LinkStateTable {
  /** Returns whether the feed in {@code slot} is recent enough for the request. */
  boolean coversSlot(int slot) {
    return getAgeNanos(watermarks.getVerifiedNanos(slot)) <= ViewClock.STALE_AGE_NANOS;
  }

  private long getAgeNanos(long verifiedNanos) {
    return ViewClock.addDrift(arrivalNanos - verifiedNanos);
  }

  @Override
  public boolean isCurrent() {
    return getAgeNanos(table.getOldestVerifiedNanos()) <= ViewClock.MAX_AGE_NANOS;
  }

  @Override
  public LinkState getState(int directedLink) {
    return table.getState(directedLink, this);
  }

  @Override
  public LinkState getReportedState(int directedLink) {
    return table.getReportedState(directedLink);
  }

  @Override
  public boolean isDamped(int directedLink) {
    return table.isDamped(directedLink);
  }

  @Override
  public boolean isMiscabled(int directedLink) {
    return table.isMiscabled(directedLink);
  }

  @Override
  public boolean isVerifiedOneWay(int directedLink) {
    return table.isVerifiedOneWay(directedLink);
  }

  @Override
  public int getVerifiedMtuBytes(int directedLink) {
    return table.getVerifiedMtuBytes(directedLink);
  }

  @Override
  public long getChangeCount() {
    return table.getChangeCount();
  }
}
