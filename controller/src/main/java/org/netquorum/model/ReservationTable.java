package org.netquorum.model;

import org.jspecify.annotations.Nullable;

/** The committed reservation class in the local replica. Log thread only, unless stated. */
public interface ReservationTable {
  /** Callable from any thread. */
  Inventory getInventory();

  @Nullable ReservationRecord getRecord(int slot);

  /** Returns a copy of all records, indexed by slot, which any thread may then read. */
  @Nullable ReservationRecord[] copyRecords();

  void addListener(Listener listener);

  /** Called on the log thread, in log order, after the table has changed. */
  interface Listener {
    /** {@code before} is null for a new record and {@code after} is null for a removed one. */
    default void onRecordChanged(
        @Nullable ReservationRecord before, @Nullable ReservationRecord after) {}

    default void onInventoryChanged(Inventory inventory) {}

    /** A snapshot replaced all records, without {@link #onRecordChanged} calls. */
    default void onSnapshotLoaded() {}
  }
}
