package org.netquorum.model;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * A set of slots for each dense key. Each set is one int array: its size and owner, followed by a
 * hash table with linear probing that holds each slot plus 1. A change allocates only when its set
 * resizes, or is shared with a copy (journal/reservation-indexes.md).
 */
final class SlotMultimap {
  private static final int SIZE = 0;

  /** The {@link #ownerId} of the only instance that refers to the set, or an id that none has. */
  private static final int OWNER = 1;

  private static final int FIRST_BUCKET = 2;
  private static final int FREE = 0;
  private static final int MIN_CAPACITY = 4;

  /** A smaller table never shrinks, so that a steady load on small sets allocates nothing. */
  private static final int MIN_SHRINK_CAPACITY = 256;

  private static final int[] EMPTY_SET = new int[FIRST_BUCKET + MIN_CAPACITY];
  private static final AtomicInteger LAST_OWNER_ID = new AtomicInteger();

  private int[][] sets = new int[0][];

  private int ownerId = LAST_OWNER_ID.incrementAndGet();

  /** Returns an independent instance, which another thread may use. */
  SlotMultimap copy() {
    SlotMultimap copy = new SlotMultimap();
    copy.sets = sets.clone();
    ownerId = LAST_OWNER_ID.incrementAndGet();
    return copy;
  }

  int getSize(int key) {
    return getSet(key)[SIZE];
  }

  /** {@code action} must not change this instance. */
  void forEachSlot(int key, IntConsumer action) {
    int[] set = getSet(key);
    for (int index = FIRST_BUCKET; index < set.length; index++) {
      if (set[index] != FREE) {
        action.accept(set[index] - 1);
      }
    }
  }

  /**
   * Reads the memory that a change of each pair of a key and a slot needs, and returns a sum that
   * the caller must keep. Each loop overlaps its cache misses.
   */
  long prefetchBuckets(IntArrayList keys, IntArrayList slots) {
    long sum = 0;
    for (int index = 0; index < keys.size(); index++) {

      sum += getSet(keys.getInt(index))[SIZE];
    }
    for (int index = 0; index < keys.size(); index++) {
      int[] set = getSet(keys.getInt(index));
      sum += set[getFirstBucket(set, slots.getInt(index) + 1)];
    }
    return sum;
  }

  void addSlot(int key, int slot) {
    int[] set = getExclusiveSet(key);
    int index = findBucket(set, slot + 1);
    if (set[index] == FREE) {
      set[index] = slot + 1;
      if (4 * ++set[SIZE] > 3 * getCapacity(set)) {
        sets[key] = resizeSet(set, 2 * getCapacity(set));
      }
    }
  }

  void removeSlot(int key, int slot) {
    int[] set = getExclusiveSet(key);
    int gap = findBucket(set, slot + 1);
    if (set[gap] == FREE) {
      return;
    }
    int mask = getCapacity(set) - 1;
    for (int index = getNextBucket(set, gap);
        set[index] != FREE;
        index = getNextBucket(set, index)) {
      // An entry may move back into the gap unless that lies before its first bucket.
      if (((index - getFirstBucket(set, set[index])) & mask) >= ((index - gap) & mask)) {
        set[gap] = set[index];
        gap = index;
      }
    }
    set[gap] = FREE;
    if (--set[SIZE] < getCapacity(set) / 8 && getCapacity(set) >= MIN_SHRINK_CAPACITY) {
      sets[key] = resizeSet(set, getCapacity(set) / 2);
    }
  }

  private int[] getSet(int key) {
    return key >= 0 && key < sets.length ? sets[key] : EMPTY_SET;
  }

  private int[] getExclusiveSet(int key) {
    if (key >= sets.length) {
      int previousLength = sets.length;
      sets = Arrays.copyOf(sets, Math.max(key + 1, previousLength + previousLength / 2));
      Arrays.fill(sets, previousLength, sets.length, EMPTY_SET);
    }
    if (sets[key][OWNER] != ownerId) {
      sets[key] = sets[key].clone();
      sets[key][OWNER] = ownerId;
    }
    return sets[key];
  }

  private static int[] resizeSet(int[] set, int capacity) {
    int[] resized = new int[FIRST_BUCKET + capacity];
    System.arraycopy(set, 0, resized, 0, FIRST_BUCKET);
    for (int index = FIRST_BUCKET; index < set.length; index++) {
      if (set[index] != FREE) {
        resized[findBucket(resized, set[index])] = set[index];
      }
    }
    return resized;
  }

  /** Returns the index that holds {@code entry}, or the free one at which it would be added. */
  private static int findBucket(int[] set, int entry) {
    int index = getFirstBucket(set, entry);
    while (set[index] != FREE && set[index] != entry) {
      index = getNextBucket(set, index);
    }
    return index;
  }

  private static int getFirstBucket(int[] set, int entry) {
    return FIRST_BUCKET + (HashCommon.mix(entry) & (getCapacity(set) - 1));
  }

  private static int getNextBucket(int[] set, int index) {
    return index + 1 == set.length ? FIRST_BUCKET : index + 1;
  }

  private static int getCapacity(int[] set) {
    return set.length - FIRST_BUCKET;
  }
}
