package org.netquorum.server.watch;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.LongToIntFunction;

/**
 * Links each change of a {@link ChangeBuffer} to the next one whose key is in the same hash bucket.
 * All resuming watchers share the links, which are added only when one of them needs them.
 */
final class KeyChains {
  static final long NO_SEQUENCE = Long.MAX_VALUE;

  /** By position in the buffer: the distance to the next change of the chain, or 0. */
  private final int[] distances;

  private final long[] lastSequencesByBucket;

  /** The changes before this one are linked. */
  private long linkedSequence;

  /** {@code capacity} is that of the buffer. */
  KeyChains(int capacity) {
    distances = new int[capacity];
    lastSequencesByBucket = new long[capacity];
    Arrays.fill(lastSequencesByBucket, -1);
  }

  /**
   * Links at most {@code maxCount} further changes, and returns whether all from {@code
   * firstSequence}, the oldest of the buffer, to before {@code endSequence} are linked.
   */
  boolean linkChanges(
      long firstSequence, long endSequence, int maxCount, LongToIntFunction keyHashes) {
    linkedSequence = Math.max(linkedSequence, firstSequence);
    long limit = Math.min(endSequence, linkedSequence + maxCount);
    for (; linkedSequence < limit; linkedSequence++) {
      int bucket =
          Math.floorMod(HashCommon.mix(keyHashes.applyAsInt(linkedSequence)), distances.length);
      long previous = lastSequencesByBucket[bucket];
      if (previous >= firstSequence) {
        distances[toPosition(previous)] = (int) (linkedSequence - previous);
      }
      distances[toPosition(linkedSequence)] = 0;
      lastSequencesByBucket[bucket] = linkedSequence;
    }
    return linkedSequence >= endSequence;
  }

  /** Returns the next linked change that may have the key of {@code sequence}, if there is one. */
  long findNextSequence(long sequence) {
    int distance = distances[toPosition(sequence)];
    return distance == 0 ? NO_SEQUENCE : sequence + distance;
  }

  private int toPosition(long sequence) {
    return (int) (sequence % distances.length);
  }
}
