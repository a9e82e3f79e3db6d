package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/** Finds the slot of an id through its hash, and so keeps no string per reservation. */
final class IdIndex {
  static final int NO_SLOT = -1;

  private final Long2IntOpenHashMap slotByHash = new Long2IntOpenHashMap();

  /** The ids whose hash was taken by another id when they were added. */
  private final Map<String, Integer> slotByCollidingId = new HashMap<>();

  /**
   * Returns the only slot that can hold {@code id}, or {@link #NO_SLOT}; it may hold another id.
   */
  int findCandidateSlot(String id) {
    Integer slot = slotByCollidingId.isEmpty() ? null : slotByCollidingId.get(id);
    return slot != null ? slot : slotByHash.getOrDefault(ReservationKeys.hashId(id), NO_SLOT);
  }

  /** Requires that {@code id} is absent. */
  void add(String id, int slot) {
    long hash = ReservationKeys.hashId(id);
    if (slotByHash.containsKey(hash)) {
      slotByCollidingId.put(id, slot);
    } else {
      slotByHash.put(hash, slot);
    }
  }

  void remove(String id, int slot) {
    if (!slotByHash.remove(ReservationKeys.hashId(id), slot)) {
      slotByCollidingId.remove(id);
    }
  }

  int getSize() {
    return slotByHash.size() + slotByCollidingId.size();
  }
}
