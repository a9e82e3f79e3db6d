package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;

/** The reservation records, with the indexes, bookings and labels that are derived from them. */
final class RecordStore implements RecordTable {
  private static final int FIRST_LINK_LABEL = 16;
  private static final int FIRST_BINDING_LABEL = 1 << 19;
  static final int LINK_LABEL_COUNT = FIRST_BINDING_LABEL - FIRST_LINK_LABEL;

  /** The traffic that an ingress rule selects. */
  private record Selector(int source, TrafficMatch match) {}

  final LabelAllocator linkLabels =
      new LabelAllocator(FIRST_LINK_LABEL, LINK_LABEL_COUNT, this::findLinkLabels);
  final LabelAllocator bindingLabels =
      new LabelAllocator(FIRST_BINDING_LABEL, FIRST_BINDING_LABEL, this::findBindingLabels);
  final StateSize size = new StateSize();
  private final RecordPages records = new RecordPages();
  private final IdIndex ids = new IdIndex();
  private final Map<Selector, String> idBySelector = new HashMap<>();
  private final Long2IntOpenHashMap releasedSlotByRevision = new Long2IntOpenHashMap();
  private final BitSet usedSlots = new BitSet();

  private volatile LinkBookings bookings = new LinkBookings(Inventory.EMPTY, null);

  /** No slot below this one is free. */
  private int firstFreeSlotBound;

  /** The record that was last read or written; a transition reads it again. */
  private @Nullable ReservationRecord lastRecord;

  private int downCount;
  private int unsettledCount;

  @Override
  public LinkBookings getBookings() {
    return bookings;
  }

  void setBookings(LinkBookings replacement) {
    linkLabels.setScopeCount(replacement.getInventory().getDirectedLinkCount());
    bindingLabels.setScopeCount(replacement.getInventory().getSwitchCount());
    bookings = replacement;
  }

  @Override
  public @Nullable ReservationRecord getRecord(int slot) {
    if (lastRecord == null || lastRecord.slot() != slot) {
      lastRecord = records.getRecord(slot);
    }
    return lastRecord;
  }

  boolean usesAny(int slot, IntPredicate sources, IntPredicate links) {
    return records.usesAny(slot, sources, links);
  }

  @Override
  public @Nullable ReservationRecord findRecord(String id) {
    ReservationRecord record = getRecord(ids.findCandidateSlot(id));
    return record != null && record.id().equals(id) ? record : null;
  }

  @Override
  public @Nullable String findIdWithSameMatch(Demand demand) {
    return demand.match() == null ? null : idBySelector.get(createSelector(demand));
  }

  /** Returns the record that the request at {@code index} released, unless it is retired. */
  @Nullable ReservationRecord findReleasedRecord(long index) {
    int slot = releasedSlotByRevision.getOrDefault(index, -1);
    return slot < 0 ? null : getRecord(slot);
  }

  Stream<ReservationRecord> copyRecords() {
    return records.copyRecords(getSlotLimit());
  }

  @Override
  public int getRecordCount() {
    return size.getRecordCount();
  }

  int getSlotLimit() {
    return usedSlots.length();
  }

  @Override
  public int findFreeSlot() {
    firstFreeSlotBound = usedSlots.nextClearBit(firstFreeSlotBound);
    return firstFreeSlotBound;
  }

  ReservationCounts getCounts() {
    return new ReservationCounts(ids.getSize(), downCount, unsettledCount);
  }

  @Override
  public @Nullable ReservationRecord replaceRecord(int slot, @Nullable ReservationRecord after) {
    ReservationRecord before = getRecord(slot);
    records.setRecord(slot, after);
    lastRecord = after;
    usedSlots.set(slot, after != null);
    if (after == null) {
      firstFreeSlotBound = Math.min(firstFreeSlotBound, slot);
    }
    boolean sameBookings =
        before != null
            && after != null
            && before.revision() == after.revision()
            && before.paths().equals(after.paths());
    updateTotals(before, -1, sameBookings);
    updateTotals(after, 1, sameBookings);
    boolean wasNamed = before != null && before.phase() != Phase.RELEASED;
    boolean isNamed = after != null && after.phase() != Phase.RELEASED;
    if (after != null && !isNamed) {
      releasedSlotByRevision.put(after.revision(), slot);
    } else if (before != null && !wasNamed) {
      releasedSlotByRevision.remove(before.revision(), slot);
    }
    if (before != null && wasNamed && !isNamed) {
      ids.remove(before.id(), slot);
      if (before.demand().match() != null) {
        idBySelector.remove(createSelector(before.demand()));
      }
    } else if (after != null && isNamed && !wasNamed) {
      ids.add(after.id(), slot);
      if (after.demand().match() != null) {
        idBySelector.put(createSelector(after.demand()), after.id());
      }
    }
    return before;
  }

  private void updateTotals(@Nullable ReservationRecord record, int sign, boolean sameBookings) {
    if (record == null) {
      return;
    }
    size.countRecord(record, sign);
    downCount += record.phase() == Phase.DOWN ? sign : 0;
    unsettledCount += record.isSettled() ? 0 : sign;
    if (!sameBookings) {
      bookings.update(record, sign);
    }
  }

  private static Selector createSelector(Demand demand) {
    return new Selector(
        demand.source(), Objects.requireNonNull(demand.match()).withoutEgressPort());
  }

  private IntSet findLinkLabels(int link) {
    IntSet labels = new IntOpenHashSet();
    for (ReservationRecord record : findRecords(_ -> false, other -> other == link)) {
      for (PathVersion path : record.paths()) {
        for (int hop = 0; hop < path.links().length; hop++) {
          if (path.links()[hop] == link) {
            labels.add(path.labels()[hop]);
          }
        }
      }
    }
    return labels;
  }

  private IntSet findBindingLabels(int switchIndex) {
    IntSet labels = new IntOpenHashSet();
    for (ReservationRecord record : findRecords(source -> source == switchIndex, _ -> false)) {
      labels.add(record.bindingLabel());
    }
    return labels;
  }

  /** Returns the records that start at one of {@code sources} or cross one of {@code links}. */
  List<ReservationRecord> findRecords(IntPredicate sources, IntPredicate links) {
    return usedSlots.stream()
        .filter(slot -> records.usesAny(slot, sources, links))
        .mapToObj(slot -> Objects.requireNonNull(records.getRecord(slot)))
        .toList();
  }
}
