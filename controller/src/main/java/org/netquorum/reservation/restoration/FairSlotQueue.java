package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.BitSet;
import java.util.TreeMap;

/**
 * A queue of distinct slots, ordered by priority. The groups of one priority take turns, so a large
 * group delays no other.
 */
final class FairSlotQueue {
  private final TreeMap<Integer, Int2ObjectLinkedOpenHashMap<IntArrayFIFOQueue>> groupsByPriority =
      new TreeMap<>();
  private final BitSet queuedSlots = new BitSet();
  private int size;

  /** Does nothing if {@code slot} is queued. */
  void addSlot(int priority, int group, int slot) {
    if (!queuedSlots.get(slot)) {
      queuedSlots.set(slot);
      size++;
      groupsByPriority
          .computeIfAbsent(priority, _ -> new Int2ObjectLinkedOpenHashMap<>())
          .computeIfAbsent(group, _ -> new IntArrayFIFOQueue())
          .enqueue(slot);
    }
  }

  /** Requires that the queue is not empty. */
  int removeNextSlot() {
    var slotsByGroup = groupsByPriority.firstEntry().getValue();
    int group = slotsByGroup.firstIntKey();
    IntArrayFIFOQueue slots = slotsByGroup.getAndMoveToLast(group);
    int slot = slots.dequeueInt();
    if (slots.isEmpty()) {
      slotsByGroup.remove(group);
    }
    if (slotsByGroup.isEmpty()) {
      groupsByPriority.pollFirstEntry();
    }
    queuedSlots.clear(slot);
    size--;
    return slot;
  }

  /** Requires that the queue is not empty. */
  int getHighestPriority() {
    return groupsByPriority.firstKey();
  }

  boolean containsSlot(int slot) {
    return queuedSlots.get(slot);
  }

  int getSize() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }
}
