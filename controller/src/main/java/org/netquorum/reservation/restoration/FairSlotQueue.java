package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.BitSet;
import java.util.Objects;
import java.util.TreeMap;
import org.netquorum.model.DemandOptions;

/**
 * A queue of distinct slots, ordered by ascending key. The groups of one key take turns, so a large
 * group delays no other.
 */
final class FairSlotQueue {
  /** A key is a priority. With this offset, it puts a slot behind those of all priorities. */
  static final int LOW_KEY_OFFSET = DemandOptions.LOWEST_PRIORITY + 1;

  record Entry(int key, int group, int slot) {}

  private final TreeMap<Integer, Int2ObjectLinkedOpenHashMap<IntArrayFIFOQueue>> groupsByKey =
      new TreeMap<>();
  private final BitSet queuedSlots = new BitSet();
  private int size;

  /** Does nothing if {@code slot} is queued. */
  void addSlot(int key, int group, int slot) {
    if (!queuedSlots.get(slot)) {
      queuedSlots.set(slot);
      size++;
      groupsByKey
          .computeIfAbsent(key, _ -> new Int2ObjectLinkedOpenHashMap<>())
          .computeIfAbsent(group, _ -> new IntArrayFIFOQueue())
          .enqueue(slot);
    }
  }

  /** Undoes the removal of {@code entry}, unless its slot is queued again. */
  void restoreEntry(Entry entry) {
    if (queuedSlots.get(entry.slot())) {
      return;
    }
    queuedSlots.set(entry.slot());
    size++;
    var slotsByGroup =
        groupsByKey.computeIfAbsent(entry.key(), _ -> new Int2ObjectLinkedOpenHashMap<>());
    slotsByGroup.computeIfAbsent(entry.group(), _ -> new IntArrayFIFOQueue());
    slotsByGroup.getAndMoveToFirst(entry.group()).enqueueFirst(entry.slot());
  }

  /** Returns the lowest key above {@code key}, or else the first. The queue must not be empty. */
  int findNextKey(int key) {
    return Objects.requireNonNullElse(groupsByKey.higherKey(key), getFirstKey());
  }

  /** Requires that the queue contains {@code key}. */
  Entry removeNextEntry(int key) {
    var slotsByGroup = Objects.requireNonNull(groupsByKey.get(key));
    int group = slotsByGroup.firstIntKey();
    IntArrayFIFOQueue slots = slotsByGroup.getAndMoveToLast(group);
    int slot = slots.dequeueInt();
    if (slots.isEmpty()) {
      slotsByGroup.remove(group);
    }
    if (slotsByGroup.isEmpty()) {
      groupsByKey.remove(key);
    }
    queuedSlots.clear(slot);
    size--;
    return new Entry(key, group, slot);
  }

  /** Requires that the queue is not empty. */
  int getFirstKey() {
    return groupsByKey.firstKey();
  }

  boolean containsKey(int key) {
    return groupsByKey.containsKey(key);
  }

  boolean containsKeyAbove(int key) {
    return !groupsByKey.isEmpty() && groupsByKey.lastKey() > key;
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
