package org.netquorum.reservation.restoration;

import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Route;

/**
 * Selects working paths that should move for the sake of other reservations. Those on a
 * <em>blocking link</em>, a full one that keeps a record down, move to paths with less delay. While
 * the memory for reservations is nearly full, detours move to paths with fewer hops.
 */
final class Reoptimizer {
  /** Each result costs a search. */
  private static final int RESULTS_PER_CALL = 256;

  private static final int DETOUR_SLOTS_PER_CALL = 4096;

  private final ReservationStateMachine state;
  private final PathHealth pathHealth;
  private final BooleanSupplier isMemoryNearlyFull;
  private BitSet blockingLinks = new BitSet();

  /** The blocking links of the next cycle. Each failed retry reports its links again. */
  private BitSet nextBlockingLinks = new BitSet();

  /** The records on {@link #blockingLinks} that this cycle has not selected yet. */
  private final BitSet blockingSlots = new BitSet();

  private int nextDetourSlot;

  Reoptimizer(
      ReservationStateMachine state, PathHealth pathHealth, BooleanSupplier isMemoryNearlyFull) {
    this.state = state;
    this.pathHealth = pathHealth;
    this.isMemoryNearlyFull = isMemoryNearlyFull;
  }

  void addBlockingLink(int link) {
    nextBlockingLinks.set(link);
  }

  /** Passes the next slots to search for. Those on blocking links may belong to any share. */
  void selectSlots(FailureScanner.Share share, IntConsumer onSelected) {
    if (blockingSlots.isEmpty()) {
      blockingLinks = nextBlockingLinks;
      nextBlockingLinks = new BitSet();
      blockingLinks.stream()
          .forEach(link -> state.getIndex().forEachOnLink(link, blockingSlots::set));
    }
    for (int slot : blockingSlots.stream().limit(RESULTS_PER_CALL).toArray()) {
      blockingSlots.clear(slot);
      onSelected.accept(slot);
    }
    if (isMemoryNearlyFull.getAsBoolean()) {
      selectDetours(share, onSelected);
    }
  }

  boolean isImprovement(ReservationRecord record, Route route) {
    return (isMemoryNearlyFull.getAsBoolean() && pathHealth.hasFewerHops(record, route))
        || pathHealth.freesBlockingLink(record, route, blockingLinks::get);
  }

  /** Cycles through the records that have left their first path. */
  private void selectDetours(FailureScanner.Share share, IntConsumer onSelected) {
    int slot = share.findNextSlot(nextDetourSlot < state.getSlotLimit() ? nextDetourSlot : 0);
    int endSlot = Math.min(state.getSlotLimit(), slot + DETOUR_SLOTS_PER_CALL * share.count());
    for (int resultCount = 0;
        slot < endSlot && resultCount < RESULTS_PER_CALL;
        slot += share.count()) {
      EncodedRecord record = state.getState().viewRecord(slot);
      if (record != null
          && record.getPhase() == Phase.ACTIVE
          && record.getPathRevision(record.getLastPath()) > record.getCreatedRevision()) {
        onSelected.accept(slot);
        resultCount++;
      }
    }
    nextDetourSlot = slot;
  }
}
