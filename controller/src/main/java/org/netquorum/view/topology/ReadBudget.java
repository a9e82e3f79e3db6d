package org.netquorum.view.topology;

import java.util.ArrayDeque;
import java.util.Queue;
import org.netquorum.view.read.ViewRead;
import org.netquorum.view.read.ViewScope;

/**
 * Limits the links that wide topology reads copy per tick. Hundreds of waiting reads can become
 * ready at once, and running them all would delay the switch thread until its own feed is stale
 * (journal/wide-reads.md).
 */
final class ReadBudget {
  /** Also the most that the watches of one controller can read in a tick. */
  private static final int LINKS_PER_TICK = 1 << 20;

  /** Smaller reads are exempt: all that can be pending cost at most one more budget. */
  private static final int MAX_EXEMPT_LINK_COUNT = LINKS_PER_TICK / ViewRead.MAX_PENDING_COUNT;

  /** Bounded by the read permits. Empty unless the budget is spent. */
  private final Queue<Runnable> deferredReads = new ArrayDeque<>();

  private int remainingLinkCount = LINKS_PER_TICK;

  boolean isAvailable(ViewScope scope) {
    return remainingLinkCount > 0 || isExempt(scope);
  }

  void chargeRead(ViewScope scope) {
    remainingLinkCount -= isExempt(scope) ? 0 : scope.links().length;
  }

  void deferRead(Runnable retry) {
    deferredReads.add(retry);
  }

  void refill() {
    remainingLinkCount = LINKS_PER_TICK;
  }

  void runDeferredReads() {
    while (remainingLinkCount > 0 && !deferredReads.isEmpty()) {
      deferredReads.remove().run();
    }
  }

  private static boolean isExempt(ViewScope scope) {
    return scope.links().length <= MAX_EXEMPT_LINK_COUNT;
  }
}
