package org.netquorum.server.watch;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Grant;

/**
 * The most recent changes of one class, in log order. They are encoded in arrays that are reused,
 * so the garbage collector need not copy them. State thread only.
 */
final class ChangeBuffer<T> {
  /** The cache of decoded changes has one entry per this many of the buffer. */
  private static final int DECODED_DIVISOR = 32;

  /** A heavier change is not kept for other watchers, which bounds the memory of such caches. */
  static final int MAX_SHARED_WEIGHT = 4;

  /**
   * The changes after some index, complete through {@code throughIndex}. If {@code isPartial}, they
   * continue beyond that index, and end within an entry.
   */
  record Batch<T>(List<T> changes, long throughIndex, boolean isPartial) {}

  /** A batch of a backlog visits this many changes per unit of its target weight. */
  private static final int VISITS_PER_WEIGHT = 8;

  private static final WatchScope FULL_SCOPE = new WatchScope(Grant.UNRESTRICTED, "");

  /**
   * The changes after {@code afterIndex} and through {@code throughIndex} that a resumed watcher
   * has yet to visit: those from {@code startSequence} to before {@code endSequence}.
   */
  record Backlog(long afterIndex, long throughIndex, long startSequence, long endSequence) {}

  /** {@code remainder} is null after the last batch, which alone is not partial. */
  record BacklogBatch<T>(Batch<T> batch, @Nullable Backlog remainder) {}

  private record Decoded<T>(long sequence, T change) {}

  /** The recent changes that a watcher has read, for the other watchers. */
  private final List<@Nullable Decoded<T>> decodedChanges;

  private final long[] indexes;
  private final int[][] cells;
  private final Function<int[], T> decoder;
  private final ToIntFunction<T> weigher;
  private final long maxBytes;
  private @Nullable KeyChains chains;
  private long cellBytes;
  private long firstSequence;
  private long nextSequence;

  /** Every change after this index is in the buffer. */
  private long completeAfterIndex;

  /**
   * @param maxBytes bounds the encoded changes, as {@code capacity} bounds their number
   * @param decoder gets an array that begins with an encoded change
   * @param weigher returns the weight of a change in a batch
   */
  ChangeBuffer(int capacity, long maxBytes, Function<int[], T> decoder, ToIntFunction<T> weigher) {
    this.maxBytes = maxBytes;
    this.decoder = decoder;
    this.weigher = weigher;
    decodedChanges =
        new ArrayList<>(Collections.nCopies(Math.ceilDiv(capacity, DECODED_DIVISOR), null));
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
      discardThrough(indexes[position]);
      firstSequence++;
    }
    indexes[position] = index;
    if (length > cells[position].length || 4 * length < cells[position].length) {
      replaceCell(position, new int[length + length / 4]);
    }
    while (cellBytes > maxBytes && firstSequence < nextSequence - 1) {
      int oldestPosition = toPosition(firstSequence++);
      discardThrough(indexes[oldestPosition]);
      replaceCell(oldestPosition, IntArrays.EMPTY_ARRAY);
    }
    return cells[position];
  }

  private void replaceCell(int position, int[] cell) {
    cellBytes += (long) Integer.BYTES * (cell.length - cells[position].length);
    cells[position] = cell;
  }

  /** Records that the changes through {@code index} are no longer available. */
  void discardThrough(long index) {
    completeAfterIndex = Math.max(completeAfterIndex, index);
  }

  /**
   * Returns the changes after {@code afterIndex} and through {@code visibleIndex}, or null if the
   * buffer no longer holds them. The batch ends with the entry in which its weight reaches {@code
   * targetWeight}, or within that entry at twice the weight.
   *
   * @param skipCount the number of changes in the partial batches after {@code afterIndex}
   */
  @Nullable Batch<T> readChanges(
      long afterIndex, int skipCount, long visibleIndex, int targetWeight) {
    if (afterIndex < completeAfterIndex) {
      return null;
    }
    long sequence = findSequenceAfter(afterIndex) + skipCount;
    List<T> batch = new ArrayList<>();
    long lastIndex = afterIndex;
    int weight = 0;
    for (; sequence < nextSequence && indexes[toPosition(sequence)] <= visibleIndex; sequence++) {
      long index = indexes[toPosition(sequence)];
      if (weight >= targetWeight && index != lastIndex) {
        return new Batch<>(batch, lastIndex, false);
      }
      if (weight >= 2 * targetWeight) {
        return new Batch<>(batch, afterIndex, true);
      }
      batch.add(decodeChange(sequence));
      weight += weigher.applyAsInt(batch.getLast());
      lastIndex = index;
    }
    return skipCount > 0 && batch.isEmpty()
        ? null
        : new Batch<>(batch, Math.max(afterIndex, visibleIndex), false);
  }

  Backlog findBacklog(long afterIndex, long throughIndex) {
    long endIndex = Math.max(afterIndex, throughIndex);
    return new Backlog(
        afterIndex, endIndex, findSequenceAfter(afterIndex), findSequenceAfter(endIndex));
  }

  /**
   * Returns the next changes of {@code backlog} that are the last of their keys, or null if the
   * buffer no longer holds them. Its time is proportional to {@code targetWeight}, so a partial
   * batch may be empty.
   *
   * @param keyDecoder see {@link ChangeFeed#decodeKey}
   */
  @Nullable BacklogBatch<T> readBacklog(
      Backlog backlog,
      WatchScope scope,
      BiFunction<int[], WatchScope, @Nullable Object> keyDecoder,
      int targetWeight) {
    if (backlog.afterIndex() < completeAfterIndex) {
      return null;
    }
    long sequence = backlog.startSequence();
    long endSequence = backlog.endSequence();
    int visitBudget = VISITS_PER_WEIGHT * targetWeight;
    if (chains == null) {
      chains = new KeyChains(indexes.length);
    }
    if (sequence < endSequence
        && !chains.linkChanges(
            firstSequence,
            endSequence,
            visitBudget,
            linked -> Objects.hashCode(keyDecoder.apply(cells[toPosition(linked)], FULL_SCOPE)))) {
      return new BacklogBatch<>(new Batch<>(List.of(), backlog.afterIndex(), true), backlog);
    }
    List<T> batch = new ArrayList<>();
    int weight = 0;
    for (; sequence < endSequence && visitBudget-- > 0 && weight < 2 * targetWeight; sequence++) {
      Object key = keyDecoder.apply(cells[toPosition(sequence)], scope);
      if (key == null) {
        continue;
      }
      long later = chains.findNextSequence(sequence);
      while (later < endSequence
          && !key.equals(keyDecoder.apply(cells[toPosition(later)], scope))) {
        later = chains.findNextSequence(later);
        visitBudget--;
      }
      if (later >= endSequence) {
        batch.add(decodeChange(sequence));
        weight += weigher.applyAsInt(batch.getLast());
      }
    }
    return sequence == endSequence
        ? new BacklogBatch<>(new Batch<>(batch, backlog.throughIndex(), false), null)
        : new BacklogBatch<>(
            new Batch<>(batch, backlog.afterIndex(), true),
            new Backlog(backlog.afterIndex(), backlog.throughIndex(), sequence, endSequence));
  }

  private T decodeChange(long sequence) {
    int position = (int) (sequence % decodedChanges.size());
    Decoded<T> decoded = decodedChanges.get(position);
    if (decoded != null && decoded.sequence() == sequence) {
      return decoded.change();
    }
    T change = decoder.apply(cells[toPosition(sequence)]);
    if (weigher.applyAsInt(change) <= MAX_SHARED_WEIGHT) {
      decodedChanges.set(position, new Decoded<>(sequence, change));
    }
    return change;
  }

  private long findSequenceAfter(long index) {
    long low = firstSequence;
    long high = nextSequence;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (indexes[toPosition(middle)] > index) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private int toPosition(long sequence) {
    return (int) (sequence % indexes.length);
  }
}
