package org.netquorum.reservation.restoration;

import java.util.function.IntConsumer;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.state.ReservationStateMachine;

/** Cycles through the records that have left their first path, and so may have a shorter one. */
final class DetourScanner {
  private static final int SLOTS_PER_SCAN = 4096;

  /** Each result costs a search. */
  private static final int RESULTS_PER_SCAN = 256;

  private final ReservationStateMachine state;
  private int nextSlot;

  DetourScanner(ReservationStateMachine state) {
    this.state = state;
  }

  /** Passes the next slots of {@code share} that hold such a record to {@code onFound}. */
  void scanSlots(FailureScanner.Share share, IntConsumer onFound) {
    int slot = nextSlot < state.getSlotLimit() ? nextSlot : 0;
    slot += Math.floorMod(share.rank() - slot, share.count());
    int endSlot = Math.min(state.getSlotLimit(), slot + SLOTS_PER_SCAN * share.count());
    for (int resultCount = 0;
        slot < endSlot && resultCount < RESULTS_PER_SCAN;
        slot += share.count()) {
      EncodedRecord record = state.getState().viewRecord(slot);
      if (record != null
          && record.getPhase() == Phase.ACTIVE
          && record.getPathRevision(record.getLastPath()) > record.getCreatedRevision()) {
        onFound.accept(slot);
        resultCount++;
      }
    }
    nextSlot = slot;
  }
}
