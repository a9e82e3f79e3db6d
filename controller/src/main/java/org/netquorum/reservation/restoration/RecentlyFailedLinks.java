package org.netquorum.reservation.restoration;

import java.util.BitSet;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/**
 * The links that have failed, until they have been up for one to two periods. Flap damping ends
 * within seconds, which is too soon to move a working path.
 */
final class RecentlyFailedLinks {
  private static final long PERIOD_NANOS = ReturnSweep.DELAY_NANOS / 2;

  private final LinkStateTable linkStates;

  // By link index: those that were not up at some time of this period, and of the previous one.
  private BitSet currentLinks = new BitSet();
  private BitSet previousLinks = new BitSet();
  private long polledFailureCount;
  private long periodStartNanos;

  RecentlyFailedLinks(LinkStateTable linkStates) {
    this.linkStates = linkStates;
  }

  void pollFailures(long nowNanos, int linkCount) {
    long failureCount = linkStates.getFailureCount();
    for (long number = polledFailureCount; number < failureCount; number++) {
      int link = linkStates.getFailedLink(number);
      if (link < 0) {
        currentLinks.set(0, linkCount);
        break;
      }
      currentLinks.set(link / 2);
    }
    polledFailureCount = failureCount;
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      previousLinks = currentLinks;
      currentLinks = new BitSet();
      previousLinks.stream()
          .filter(index -> linkStates.getState(2 * index) != LinkState.UP)
          .forEach(currentLinks::set);
    }
  }

  boolean containsLink(int directedLink) {
    return currentLinks.get(directedLink / 2) || previousLinks.get(directedLink / 2);
  }
}
