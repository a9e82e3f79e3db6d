package org.netquorum.reservation.state;

import org.jspecify.annotations.Nullable;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Revisions;

/**
 * The leader's prediction of the state at the end of its log, made with the state machine's rules.
 * It ignores labels, the request history, inventory changes and the entries of earlier terms, so it
 * may be wrong: nothing but the choice of what to propose may depend on it.
 */
public final class Projection {
  private static final LabelPool UNLIMITED_LABELS =
      new LabelPool() {
        @Override
        public boolean isExhausted(int scope) {
          return false;
        }

        @Override
        public int allocateLabel(int scope) {
          return 0;
        }

        @Override
        public void releaseLabel(int scope, int label) {}
      };

  private final ProjectedRecords records;
  private final RecordRules rules;

  Projection(RecordStore applied) {
    records = new ProjectedRecords(applied);
    rules =
        new RecordRules(
            records,
            new RecordTransitions(
                records, UNLIMITED_LABELS, UNLIMITED_LABELS, new ReservationTable.Listener() {}));
  }

  /** Returns the index of the entry that is being predicted or was predicted last. */
  public long getCurrentIndex() {
    return records.getCurrentIndex();
  }

  /** Starts the prediction of entry {@code index}, which must exceed the current index. */
  public void startEntry(long index, long appliedIndex) {
    records.startEntry(index, appliedIndex);
  }

  /** Must be called for each change of an applied record. */
  public void onRecordApplied(
      @Nullable ReservationRecord before, @Nullable ReservationRecord after) {
    records.updateBookings(before, after);
  }

  public LinkBookings getBookings() {
    return records.getBookings();
  }

  public @Nullable ReservationRecord getRecord(int slot) {
    return records.getRecord(slot);
  }

  public @Nullable ReservationRecord findRecord(String id) {
    return records.findRecord(id);
  }

  /** A {@code CONFLICT} changes nothing, so another version of the request may follow it. */
  public Outcome applyRequest(Request request) {
    return rules.applyRequest(getCurrentIndex(), request, /* superseded= */ false);
  }

  /** Requires that the change was computed on the inventory of {@link #getBookings}. */
  public Outcome applyRestoration(Restore.Change change) {
    return rules.applyRestoration(getCurrentIndex(), change);
  }

  public void applyRetirements(Revisions retirements) {
    rules.applyRetirements(getCurrentIndex(), retirements);
  }
}
