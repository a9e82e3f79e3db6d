package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;

/**
 * The applied records plus the predicted changes of entries that are ordered but not applied. A
 * prediction is undone when its entry is applied, so a wrong one lasts for only one commit.
 */
final class ProjectedRecords implements RecordTable {
  private record Change(
      long index,
      int slot,
      @Nullable ReservationRecord before,
      @Nullable ReservationRecord after) {}

  private final RecordStore applied;
  private final LinkBookings bookings;
  private final ArrayDeque<Change> changes = new ArrayDeque<>();
  private final Int2ObjectOpenHashMap<Change> newestChangeBySlot = new Int2ObjectOpenHashMap<>();
  private final Map<String, Change> creationById = new HashMap<>();
  private long currentIndex;

  ProjectedRecords(RecordStore applied) {
    this.applied = applied;
    bookings = applied.getBookings().copy();
  }

  long getCurrentIndex() {
    return currentIndex;
  }

  /** Undoes the predictions through {@code appliedIndex}; new ones belong to {@code index}. */
  void startEntry(long index, long appliedIndex) {
    currentIndex = index;
    while (!changes.isEmpty() && changes.element().index() <= appliedIndex) {
      Change change = changes.remove();
      updateBookings(change.after(), change.before());
      newestChangeBySlot.remove(change.slot(), change);
      if (change.before() == null && change.after() != null) {
        creationById.remove(change.after().id(), change);
      }
    }
  }

  /** Must also be called for each change of an applied record. */
  void updateBookings(@Nullable ReservationRecord removed, @Nullable ReservationRecord added) {
    if (hasSamePaths(removed, added)) {
      return;
    }
    if (removed != null) {
      bookings.update(removed, -1);
    }
    if (added != null) {
      bookings.update(added, 1);
    }
  }

  /** Only the free bandwidth is projected; the reserved bandwidth is meaningless. */
  @Override
  public LinkBookings getBookings() {
    return bookings;
  }

  @Override
  public @Nullable ReservationRecord getRecord(int slot) {
    Change change = newestChangeBySlot.get(slot);
    return change == null ? applied.getRecord(slot) : change.after();
  }

  @Override
  public @Nullable ReservationRecord findRecord(String id) {
    Change creation = creationById.get(id);
    ReservationRecord known = creation == null ? applied.findRecord(id) : creation.after();
    ReservationRecord record = known == null ? null : getRecord(known.slot());
    return record == null || record.phase() == Phase.RELEASED ? null : record;
  }

  @Override
  public @Nullable String findIdWithSameMatch(Demand demand) {
    return applied.findIdWithSameMatch(demand);
  }

  /** Ignores the entries that are not applied yet, which matter only at the limit. */
  @Override
  public int getRecordCount() {
    return applied.getRecordCount();
  }

  /** Returns a negative slot, which no applied record has; an entry creates at most one record. */
  @Override
  public int findFreeSlot() {
    return (int) currentIndex | Integer.MIN_VALUE;
  }

  @Override
  public @Nullable ReservationRecord replaceRecord(int slot, @Nullable ReservationRecord after) {
    ReservationRecord before = getRecord(slot);
    // The common retirement only confirms a new path, which no later rule depends on.
    if (before != null
        && after != null
        && before.revision() == after.revision()
        && hasSamePaths(before, after)) {
      return before;
    }
    Change change = new Change(currentIndex, slot, before, after);
    changes.add(change);
    newestChangeBySlot.put(slot, change);
    if (before == null && after != null) {
      creationById.put(after.id(), change);
    }
    updateBookings(before, after);
    return before;
  }

  private static boolean hasSamePaths(
      @Nullable ReservationRecord before, @Nullable ReservationRecord after) {
    return before != null && after != null && before.paths().equals(after.paths());
  }
}
