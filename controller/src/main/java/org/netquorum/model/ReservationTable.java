package org.netquorum.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;

/** The committed reservation class in the local replica. State thread only, unless stated. */
public interface ReservationTable extends IsolationState {
  /** Callable from any thread. */
  Inventory getInventory();

  /**
   * Returns whether release 0.2.0 may have answered {@code INSTALLED} for an unconfirmed revision.
   */
  default boolean mayHaveOpenNotices() {
    return false;
  }

  /** Returns false only if the ingress of every record has confirmed its revision. */
  default boolean hasUnconfirmedRecords() {
    return true;
  }

  /** Decodes the record, so two calls return distinct objects and arrays. */
  @Nullable ReservationRecord getRecord(int slot);

  /** Returns a view that is valid until the next call or change. */
  default @Nullable EncodedRecord viewRecord(int slot) {
    ReservationRecord record = getRecord(slot);
    return record == null ? null : new RecordBuffer().encode(record);
  }

  /** Returns the current record in the slot of {@code earlier}, if it has the same revision. */
  default @Nullable ReservationRecord findSameRevision(ReservationRecord earlier) {
    ReservationRecord record = getRecord(earlier.slot());
    return record != null && record.revision() == earlier.revision() ? record : null;
  }

  /** Returns the current record in the slot of {@code earlier}, if it has the same path. */
  default @Nullable ReservationRecord findSamePath(ReservationRecord earlier) {
    ReservationRecord record = getRecord(earlier.slot());
    return record != null && record.hasSamePathSince(earlier) ? record : null;
  }

  /** Returns the sequence number of the decision that is being applied or was applied last. */
  long getLastSequence();

  /** Returns a watch position minus its log index. Accepted disks can repeat a log index. */
  default long getWatchPositionOffset() {
    return 0;
  }

  /**
   * Returns whether the switch may hold rules of lost reservations whose binding labels are not
   * logged yet. Callable from any thread.
   */
  default boolean awaitsLostLabels(int switchIndex) {
    return false;
  }

  /** Callable from any thread. */
  default LostTrafficPolicy getLostTrafficPolicy() {
    return LostTrafficPolicy.NONE;
  }

  /** Returns the current index, which loading a snapshot replaces. */
  ReservationIndex getIndex();

  /** Returns the current shared rules, which loading a snapshot replaces. */
  default SharedRuleTable getSharedRules() {
    return SharedRuleTable.EMPTY;
  }

  /** Returns the rules of a path that the table has, in the order in which a packet meets them. */
  default List<LabelRule> listRules(ReservationRecord record, LegRole role, PathVersion path) {
    return path.listRules(
        getInventory(), getSharedRules(), LabelRule.Deliver.of(record.demand(), role));
  }

  /** Returns the logged limit of the switch, or {@link TableKind#NO_LIMIT}. Any thread. */
  default int getLearnedLimit(int switchIndex, TableKind kind) {
    return TableKind.NO_LIMIT;
  }

  /** Callable from any thread. */
  default PortGates getGates() {
    return PortGates.NONE;
  }

  /** Returns whether the switch has more rules booked than its limit. Any thread. */
  default boolean isOverbooked(int switchIndex) {
    return false;
  }

  /** Returns the rules that reservations book on the switch. Any thread. */
  default int getPathRuleCount(int switchIndex) {
    return 0;
  }

  /** Returns whether a path, also a retired one, may cross the link. Any thread. */
  default boolean isLinkBooked(int directedLink) {
    return true;
  }

  /** Returns a number above the revisions from before the last break in the history. Any thread. */
  default long getRecoverySequence() {
    return 0;
  }

  /** Returns the highest used slot plus 1. */
  int getSlotLimit();

  /** Returns the current records in slot order; any one thread may read them later. */
  Stream<ReservationRecord> copyRecords();

  /** Returns the current records, which several threads may read later. */
  RecordCopy copyEncodedRecords();

  void addListener(Listener listener);

  /** Called on the state thread, in log order, after the table has changed. */
  interface Listener {
    /** Every replica calls it for every change, so it must decode only what it needs. */
    default void onRecordChanged(RecordChange change) {}

    /** Precedes the change of the record that first refers to the shared {@code rule}. */
    default void onSharedRuleAdded(LabelRule rule) {}

    /** Follows the change of the record that last referred to the shared {@code rule}. */
    default void onSharedRuleRemoved(LabelRule rule) {}

    /** Follows the changes of the records whose paths the new {@code gates} free. */
    default void onGatesChanged(List<Gate> gates) {}

    /** The graph has changed. A change of attributes alone causes no call. */
    default void onInventoryChanged(Inventory inventory) {}

    /**
     * A snapshot replaced all records and shared rules, without other calls, or the log may have
     * lost entries.
     */
    default void onSnapshotLoaded() {}
  }
}
