package org.netquorum.routing;

import java.util.Arrays;

/** A binary min-heap of int values by long key. It has no decrease-key; callers add duplicates. */
final class MinHeap {
  private long[] keys = new long[64];
  private int[] values = new int[64];
  private int size;

  int getSize() {
    return size;
  }

  /** Returns {@link Weights#INFINITY} if the heap is empty. */
  long getMinKey() {
    return size == 0 ? Weights.INFINITY : keys[0];
  }

  void clear() {
    size = 0;
  }

  void add(long key, int value) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      values = Arrays.copyOf(values, 2 * size);
    }
    int index = size++;
    while (index > 0 && keys[(index - 1) >> 1] > key) {
      index = moveEntry((index - 1) >> 1, index);
    }
    keys[index] = key;
    values[index] = value;
  }

  int removeMin() {
    int minValue = values[0];
    long key = keys[--size];
    int index = 0;
    for (int child = 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && keys[child + 1] < keys[child]) {
        child++;
      }
      if (keys[child] >= key) {
        break;
      }
      index = moveEntry(child, index);
    }
    moveEntry(size, index);
    return minValue;
  }

  private int moveEntry(int from, int to) {
    keys[to] = keys[from];
    values[to] = values[from];
    return from;
  }
}
