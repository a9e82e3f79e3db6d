package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.BitSet;

/** A queue of distinct slots that serves its groups in turn, so a large group delays no other. */
final class FairSlotQueue {
  private final Int2ObjectLinkedOpenHashMap<IntArrayFIFOQueue> slotsByGroup =
      new Int2ObjectLinkedOpenHashMap<>();
  private final BitSet queuedSlots = new BitSet();
  private int size;

  /** Does nothing if {@code slot} is queued. */
  void addSlot(int group, int slot) {
    if (!queuedSlots.get(slot)) {
      queuedSlots.set(slot);
      size++;
      slotsByGroup.computeIfAbsent(group, _ -> new IntArrayFIFOQueue()).enqueue(slot);
    }
  }

  /** Requires that the queue is not empty. */
  int removeNextSlot() {
    int group = slotsByGroup.firstIntKey();
    IntArrayFIFOQueue slots = slotsByGroup.getAndMoveToLast(group);
    int slot = slots.dequeueInt();
    if (slots.isEmpty()) {
      slotsByGroup.remove(group);
    }
    queuedSlots.clear(slot);
    size--;
    return slot;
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
