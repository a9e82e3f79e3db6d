package org.netquorum.reservation.restoration;

import java.util.BitSet;
import java.util.function.IntConsumer;
import org.netquorum.reservation.state.ReservationStateMachine;

/** Cycles through the records on the <em>blocking links</em>: full links that keep one down. */
final class BlockerScanner {
  private static final int SLOTS_PER_SCAN = 32_768;

  /** Each result costs a search. */
  private static final int RESULTS_PER_SCAN = 256;

  private final ReservationStateMachine state;
  private BitSet currentLinks = new BitSet();

  /** The links of the next cycle. Each failed retry reports its links again. */
  private BitSet nextLinks = new BitSet();

  private int nextSlot;

  BlockerScanner(ReservationStateMachine state) {
    this.state = state;
  }

  void addBlockingLink(int link) {
    nextLinks.set(link);
  }

  boolean isBlockingLink(int link) {
    return currentLinks.get(link);
  }

  /** Passes the next slots, of any share, that cross a blocking link to {@code onFound}. */
  void scanSlots(IntConsumer onFound) {
    if (currentLinks.isEmpty() || nextSlot >= state.getSlotLimit()) {
      currentLinks = nextLinks;
      nextLinks = new BitSet();
      nextSlot = 0;
    }
    int endSlot =
        currentLinks.isEmpty() ? 0 : Math.min(state.getSlotLimit(), nextSlot + SLOTS_PER_SCAN);
    for (int resultCount = 0; nextSlot < endSlot && resultCount < RESULTS_PER_SCAN; nextSlot++) {
      if (state.usesAny(nextSlot, _ -> false, this::isBlockingLink)) {
        onFound.accept(nextSlot);
        resultCount++;
      }
    }
  }
}
