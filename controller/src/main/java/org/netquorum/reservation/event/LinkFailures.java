package org.netquorum.reservation.event;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.VersionRange;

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

  /** Counts a change, or returns false if {@code link} has no failure in progress. */
  boolean tryCount(
      DecisionCause cause, int link, long timeMillis, EventKind kind, int clusterVersion) {
    Counts counts = countsByKey.get(computeKey(cause, link));
    if (counts == null
        || Math.abs(
                timeMillis
                    - EventFormat.readLong(counts.page.data, counts.offset + EventFormat.LAST_TIME))
            > MAX_GAP_MILLIS) {
      return false;
    }
    byte[] data = counts.page.getExclusiveData();
    boolean isDown = kind == EventKind.DOWN;
    if (isDown || isMove(kind) || clusterVersion < VersionRange.SECOND_VERSION) {
      int offset = counts.offset + (isDown ? EventFormat.DOWN_COUNT : EventFormat.MOVED_COUNT);
      EventFormat.INT.set(data, offset, EventFormat.readInt(data, offset) + 1);
    }
    EventFormat.LONG.set(data, counts.offset + EventFormat.LAST_TIME, timeMillis);
    return true;
  }

  private static boolean isMove(EventKind kind) {
    return kind == EventKind.MOVED || kind == EventKind.PROMOTED || kind == EventKind.RESTORED;
  }

  void removeDiscardedFailures() {
    countsByKey.values().removeIf(counts -> counts.page.isDiscarded);
  }
}
