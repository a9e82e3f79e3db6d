package org.netquorum.reservation.state;

import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;

/** The records that the rules read and change: the applied ones, or the leader's projection. */
interface RecordTable {
  LinkBookings getBookings();

  @Nullable ReservationRecord getRecord(int slot);

  /** Returns the record with this id that is not released. */
  @Nullable ReservationRecord findRecord(String id);

  /** Returns the id of the reservation that selects the same traffic as {@code demand}. */
  @Nullable String findIdWithSameMatch(Demand demand);

  /** Includes released records. */
  int getRecordCount();

  int findFreeSlot();

  /** Replaces the record in {@code slot} and its bookings, and returns the previous one. */
  @Nullable ReservationRecord replaceRecord(int slot, @Nullable ReservationRecord after);
}
