package org.netquorum.reservation.inventory;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;

/**
 * Collects the ids that one decision releases, since the removal of a switch may have deleted their
 * records by the time its result is reported. State thread only.
 */
final class ReleaseTracker implements ReservationTable.Listener {
  private final ReservationTable table;
  private final BooleanSupplier isEnabled;
  private List<String> ids = new ArrayList<>();
  private long sequence;

  ReleaseTracker(ReservationTable table, BooleanSupplier isEnabled) {
    this.table = table;
    this.isEnabled = isEnabled;
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    EncodedRecord before = change.getBefore();
    EncodedRecord after = change.getAfter();
    if (isEnabled.getAsBoolean()
        && before != null
        && before.getPhase() != Phase.RELEASED
        && (after == null || after.getPhase() == Phase.RELEASED)) {
      getCurrentIds().add(before.decodeId());
    }
  }

  /** Returns the ids that the decision that is being applied has released so far. */
  List<String> getCurrentIds() {
    if (sequence != table.getLastSequence()) {
      sequence = table.getLastSequence();
      ids = new ArrayList<>();
    }
    return ids;
  }
}
