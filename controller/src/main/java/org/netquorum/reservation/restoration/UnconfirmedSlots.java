package org.netquorum.reservation.restoration;

import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;

/**
 * The active records that have an unconfirmed path. A partition can make the links of most records
 * unreachable, which concerns only these few. State thread only.
 */
final class UnconfirmedSlots {
  private final ReservationTable reservations;

  /** A superset after a snapshot, until the next {@link #forEachOnLinks}. */
  private final BitSet slots = new BitSet();

  UnconfirmedSlots(ReservationTable reservations) {
    this.reservations = reservations;
  }

  void updateSlot(int slot, @Nullable EncodedRecord record) {
    if (record != null && record.getPhase() == Phase.ACTIVE && !record.arePathsConfirmed()) {
      slots.set(slot);
    } else if (slots.get(slot)) {
      slots.clear(slot);
    }
  }

  void onSnapshotLoaded() {
    slots.clear();
    slots.set(0, reservations.getSlotLimit());
  }

  /** Visits the slots whose record has a path across a link that {@code isSelected}. */
  void forEachOnLinks(IntPredicate isSelected, IntConsumer action) {
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      EncodedRecord record = reservations.viewRecord(slot);
      updateSlot(slot, record);
      if (record != null && slots.get(slot) && crossesLink(record, isSelected)) {
        action.accept(slot);
      }
    }
  }

  private static boolean crossesLink(EncodedRecord record, IntPredicate isSelected) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      for (int hop = 0; hop < record.getHopCount(path); hop++) {
        if (isSelected.test(record.getLink(path, hop))) {
          return true;
        }
      }
    }
    return false;
  }
}
