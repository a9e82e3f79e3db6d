package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * An open-addressing index of non-negative values, such as slots, by the hash of a key that is
 * stored elsewhere. A bucket holds 32 bits of the hash, so a lookup yields candidates, and the
 * caller compares their keys:
 *
 * <pre>
 * for (int bucket = findFirst(hash); bucket != NONE; bucket = findNext(hash, bucket))
 * </pre>
 */
final class HashIndex {
  static final int NONE = -1;

  private static final long EMPTY = 0;
  private static final int INITIAL_BUCKET_COUNT = 1 << 12;

  /**
   * Each holds a tag in its high half and the value plus 1 in its low half. At most half are used.
   */
  private PagedLongArray buckets;

  private int mask;
  private int size;

  HashIndex() {
    this(new PagedLongArray(INITIAL_BUCKET_COUNT), INITIAL_BUCKET_COUNT - 1, 0);
  }

  private HashIndex(PagedLongArray buckets, int mask, int size) {
    this.buckets = buckets;
    this.mask = mask;
    this.size = size;
  }

  HashIndex copy() {
    return new HashIndex(buckets.copy(), mask, size);
  }

  int getSize() {
    return size;
  }

  /** Returns the bucket of the first candidate, or {@link #NONE}. */
  int findFirst(long hash) {
    int tag = computeTag(hash);
    return findTag(tag, tag);
  }

  /** Returns the bucket of the candidate after that in {@code bucket}, or {@link #NONE}. */
  int findNext(long hash, int bucket) {
    return findTag(computeTag(hash), bucket + 1);
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchBucket(long hash) {
    // A probe sequence often continues into the next cache line.
    int tag = computeTag(hash);
    return buckets.get(tag & mask) + buckets.get((tag + 3) & mask);
  }

  int getValue(int bucket) {
    return (int) buckets.get(bucket) - 1;
  }

  void setValue(int bucket, int value) {
    buckets.set(bucket, createEntry(getTag(buckets.get(bucket)), value));
  }

  void add(long hash, int value) {
    if (2 * ++size > mask + 1) {
      doubleBuckets();
    }
    insertEntry(createEntry(computeTag(hash), value));
  }

  /** Does nothing if {@code value} is not stored under {@code hash}. */
  void remove(long hash, int value) {
    for (int bucket = findFirst(hash); bucket != NONE; bucket = findNext(hash, bucket)) {
      if (getValue(bucket) == value) {
        size--;
        clearBucket(bucket);
        return;
      }
    }
  }

  private int findTag(int tag, int start) {
    for (int bucket = start & mask; ; bucket = (bucket + 1) & mask) {
      long entry = buckets.get(bucket);
      if (entry == EMPTY) {
        return NONE;
      }
      if (getTag(entry) == tag) {
        return bucket;
      }
    }
  }

  private void insertEntry(long entry) {
    int bucket = getTag(entry) & mask;
    while (buckets.get(bucket) != EMPTY) {
      bucket = (bucket + 1) & mask;
    }
    buckets.set(bucket, entry);
  }

  /** Moves back each following entry whose probe sequence passes the gap. */
  private void clearBucket(int cleared) {
    int gap = cleared;
    for (int bucket = (gap + 1) & mask; ; bucket = (bucket + 1) & mask) {
      long entry = buckets.get(bucket);
      if (entry == EMPTY) {
        buckets.set(gap, EMPTY);
        return;
      }
      if (((bucket - getTag(entry)) & mask) >= ((bucket - gap) & mask)) {
        buckets.set(gap, entry);
        gap = bucket;
      }
    }
  }

  private void doubleBuckets() {
    PagedLongArray previous = buckets;
    int previousCount = mask + 1;
    buckets = new PagedLongArray(2 * previousCount);
    mask = 2 * previousCount - 1;
    for (int bucket = 0; bucket < previousCount; bucket++) {
      if (previous.get(bucket) != EMPTY) {
        insertEntry(previous.get(bucket));
      }
    }
  }

  private static int computeTag(long hash) {
    return (int) HashCommon.mix(hash);
  }

  private static int getTag(long entry) {
    return (int) (entry >> Integer.SIZE);
  }

  private static long createEntry(int tag, int value) {
    return (long) tag << Integer.SIZE | (value + 1L);
  }
}
