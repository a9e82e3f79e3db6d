package org.netquorum.reservation.event;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.netquorum.model.DecisionCause;

/** Finds the newest {@link EventKind#LINK_FAILED} of each link, and counts its reservations. */
final class LinkFailures {
  /** A reservation that leaves the link later than this after the last one starts a new failure. */
  private static final long MAX_GAP_MILLIS = 10_000;

  private record Counts(EventRing.Page page, int offset) {}

  private final Int2ObjectOpenHashMap<Counts> countsByKey = new Int2ObjectOpenHashMap<>();

  static boolean isLinkFailure(DecisionCause cause, int link) {
    return link != EventHistory.NO_LINK
        && (cause == DecisionCause.LINK_DOWN || cause == DecisionCause.LINK_SUSPECT);
  }

  /** Both directions of a link have the same key. */
  private static int computeKey(DecisionCause cause, int link) {
    return cause == DecisionCause.LINK_DOWN ? link & ~1 : link | 1;
  }

  /** Registers the event that ends at {@code endOffset} of {@code page}. */
  void addFailure(DecisionCause cause, int link, EventRing.Page page, int endOffset) {
    countsByKey.put(
        computeKey(cause, link), new Counts(page, endOffset - EventFormat.COUNTS_BYTES));
  }

  /** Counts a reservation, or returns false if {@code link} has no failure in progress. */
  boolean tryCount(DecisionCause cause, int link, long timeMillis, boolean isDown) {
    Counts counts = countsByKey.get(computeKey(cause, link));
    if (counts == null
        || timeMillis
                - EventFormat.readLong(counts.page.data, counts.offset + EventFormat.LAST_TIME)
            > MAX_GAP_MILLIS) {
      return false;
    }
    byte[] data = counts.page.getExclusiveData();
    int offset = counts.offset + (isDown ? EventFormat.DOWN_COUNT : EventFormat.MOVED_COUNT);
    EventFormat.INT.set(data, offset, EventFormat.readInt(data, offset) + 1);
    EventFormat.LONG.set(data, counts.offset + EventFormat.LAST_TIME, timeMillis);
    return true;
  }

  void removeDiscardedFailures() {
    countsByKey.values().removeIf(counts -> counts.page.isDiscarded);
  }
}
