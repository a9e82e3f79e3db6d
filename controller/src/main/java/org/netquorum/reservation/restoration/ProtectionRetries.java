package org.netquorum.reservation.restoration;

import java.util.BitSet;

/**
 * Paces the searches for standby paths. A record gets at most one per period. After a failed one,
 * it waits for a change of itself, of a link state or of the inventory, or for freed bandwidth,
 * which only a timeout reveals.
 */
final class ProtectionRetries {
  static final long PERIOD_NANOS = 1_000_000_000L;
  private static final int FAILURE_PERIOD_COUNT = 10;

  private final BitSet attemptedSlots = new BitSet();
  private final BitSet failedSlots = new BitSet();
  private long seenChangeCount;
  private long seenInventoryRevision;
  private int unchangedPeriodCount;

  /** Returns whether {@code slot} may get a search now. */
  boolean tryStartAttempt(int slot) {
    if (attemptedSlots.get(slot) || failedSlots.get(slot)) {
      return false;
    }
    attemptedSlots.set(slot);
    return true;
  }

  void recordFailure(int slot) {
    failedSlots.set(slot);
  }

  void onRecordChanged(int slot) {
    if (failedSlots.get(slot)) {
      failedSlots.clear(slot);
    }
  }

  /** {@code changeCount} is that of the link states. */
  void startPeriod(long changeCount, long inventoryRevision) {
    attemptedSlots.clear();
    if (changeCount != seenChangeCount
        || inventoryRevision != seenInventoryRevision
        || ++unchangedPeriodCount == FAILURE_PERIOD_COUNT) {
      failedSlots.clear();
      unchangedPeriodCount = 0;
    }
    seenChangeCount = changeCount;
    seenInventoryRevision = inventoryRevision;
  }
}
