package org.netquorum.reservation.restoration;

import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Passes once over a share of the slots after the network has changed, so that paths return to
 * better routes. A slot then stays pending, and gets a search in each further sweep, until one
 * finds no obstacle. Otherwise it costs nothing without a change, and with constant changes one
 * search per record and period.
 */
final class ReturnSweep {
  /** The wait-to-restore time. Failures come in bursts, so an earlier return often is undone. */
  static final long DELAY_NANOS = 30_000_000_000L;

  /** A sweep is spread over this many calls, which take as long as the delay. */
  private static final int CALL_COUNT = 120;

  private static final int MIN_SLOTS_PER_CALL = 64;

  /**
   * A sweep yields to a busy log until it is this many calls, or 14 s, behind. The delay and two
   * sweeps then still end within the two minutes in which paths return.
   */
  private static final int MAX_SKIPPED_CALL_COUNT = 56;

  private static final int NO_SWEEP = -1;

  private boolean isRequested;
  private long dueNanos;
  private int nextSlot = NO_SWEEP;
  private final BitSet pendingSlots = new BitSet();
  private boolean visitsAllSlots;
  private long retryNanos;
  private int skippedCallCount;

  /** A sweep will begin after this call, and pass over all slots. */
  void requestSweep(long nowNanos) {
    if (!isRequested) {
      isRequested = true;
      dueNanos = nowNanos + DELAY_NANOS;
    }
  }

  /** Each sweep of its share will select {@code slot} until {@link #removePendingSlot}. */
  void addPendingSlot(int slot) {
    pendingSlots.set(slot);
  }

  void removePendingSlot(int slot) {
    if (pendingSlots.get(slot)) {
      pendingSlots.clear(slot);
    }
  }

  void selectSlots(
      long nowNanos, SlotShare share, int slotLimit, boolean isLogBusy, IntConsumer onSelected) {
    if (nextSlot == NO_SWEEP) {
      visitsAllSlots = isRequested && nowNanos - dueNanos >= 0;
      if (pendingSlots.isEmpty()) {
        retryNanos = nowNanos + DELAY_NANOS;
      }
      // A requested sweep includes the pending slots, and must not wait for a retry of them.
      if (!visitsAllSlots && (isRequested || nowNanos - retryNanos < 0)) {
        return;
      }
      retryNanos = nowNanos + DELAY_NANOS;
      isRequested = false;
      nextSlot = 0;
      skippedCallCount = 0;
    }
    int count =
        Math.max(MIN_SLOTS_PER_CALL, Math.ceilDiv(share.estimateSlotCount(slotLimit), CALL_COUNT));
    if (isLogBusy && skippedCallCount < MAX_SKIPPED_CALL_COUNT) {
      skippedCallCount++;
      return;
    }
    if (!isLogBusy && skippedCallCount > 0) {
      skippedCallCount--;
      count *= 2;
    }
    int slot = share.findNextSlot(nextSlot);
    for (; slot < slotLimit && count > 0; slot = share.findNextSlot(slot + 1), count--) {
      if (visitsAllSlots || pendingSlots.get(slot)) {
        onSelected.accept(slot);
      }
    }
    nextSlot = slot < slotLimit ? slot : NO_SWEEP;
  }
}
