package org.netquorum.server.watch;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The most recent changes of one class, in log order. They are encoded in arrays that are reused,
 * so the garbage collector need not copy them. State thread only.
 */
final class ChangeBuffer<T> {
  /** The changes after some index, complete through {@code throughIndex}. */
  record Batch<T>(List<T> changes, long throughIndex) {}

  private final long[] indexes;
  private final int[][] cells;
  private final Function<int[], T> decoder;
  private long firstSequence;
  private long nextSequence;

  /** Every change after this index is in the buffer. */
  private long completeAfterIndex;

  /** {@code decoder} gets an array that begins with an encoded change. */
  ChangeBuffer(int capacity, Function<int[], T> decoder) {
    this.decoder = decoder;
    indexes = new long[capacity];
    cells = new int[capacity][];
    Arrays.fill(cells, IntArrays.EMPTY_ARRAY);
  }

  /**
   * Adds a change at log {@code index}. The caller writes its {@code length} values to the result.
   */
  int[] allocateChange(long index, int length) {
    int position = toPosition(nextSequence);
    if (nextSequence++ - firstSequence == indexes.length) {
      completeAfterIndex = Math.max(completeAfterIndex, indexes[position]);
      firstSequence++;
    }
    indexes[position] = index;
    if (length > cells[position].length || 4 * length < cells[position].length) {
      cells[position] = new int[length + length / 4];
    }
    return cells[position];
  }

  /** Records that the changes through {@code index} were replaced by a snapshot. */
  void discardThrough(long index) {
    completeAfterIndex = Math.max(completeAfterIndex, index);
  }

  /**
   * Returns about {@code limit} changes after {@code afterIndex}, without splitting an entry or
   * passing {@code visibleIndex}; null if the buffer no longer holds them.
   */
  @Nullable Batch<T> readChanges(long afterIndex, long visibleIndex, int limit) {
    if (afterIndex < completeAfterIndex) {
      return null;
    }
    long sequence = nextSequence;
    while (sequence > firstSequence && indexes[toPosition(sequence - 1)] > afterIndex) {
      sequence--;
    }
    List<T> batch = new ArrayList<>();
    long lastIndex = afterIndex;
    for (; sequence < nextSequence && indexes[toPosition(sequence)] <= visibleIndex; sequence++) {
      long index = indexes[toPosition(sequence)];
      if (batch.size() >= limit && index != lastIndex) {
        return new Batch<>(batch, lastIndex);
      }
      batch.add(decoder.apply(cells[toPosition(sequence)]));
      lastIndex = index;
    }
    return new Batch<>(batch, Math.max(afterIndex, visibleIndex));
  }

  private int toPosition(long sequence) {
    return (int) (sequence % indexes.length);
  }
}
