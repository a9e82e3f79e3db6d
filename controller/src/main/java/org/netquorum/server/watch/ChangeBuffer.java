package org.netquorum.server.watch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The most recent changes of one class, in log order. Log thread only. */
final class ChangeBuffer<T> {
  /** The changes after some index, complete through {@code throughIndex}. */
  record Batch<T>(List<T> changes, long throughIndex) {}

  private final long[] indexes;
  private final List<@Nullable T> changes;
  private long firstSequence;
  private long nextSequence;

  /** Every change after this index is in the buffer. */
  private long completeAfterIndex;

  ChangeBuffer(int capacity) {
    indexes = new long[capacity];
    changes = new ArrayList<>(Collections.nCopies(capacity, null));
  }

  void add(long index, T change) {
    int position = toPosition(nextSequence);
    if (nextSequence++ - firstSequence == indexes.length) {
      completeAfterIndex = Math.max(completeAfterIndex, indexes[position]);
      firstSequence++;
    }
    indexes[position] = index;
    changes.set(position, change);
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
      batch.add(Objects.requireNonNull(changes.get(toPosition(sequence))));
      lastIndex = index;
    }
    return new Batch<>(batch, Math.max(afterIndex, visibleIndex));
  }

  private int toPosition(long sequence) {
    return (int) (sequence % indexes.length);
  }
}
