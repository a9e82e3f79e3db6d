package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.StoredHistory;

/**
 * The most recent completed requests, in a ring. Their outcomes make retries idempotent. Each also
 * raises the fence of its id, which stops a delayed attempt of an earlier write from undoing it.
 */
final class RequestHistory {
  /**
   * Covers the client's 15 s of retries at up to 30,000 writes/s; a later retry is {@code EXPIRED}.
   */
  static final int CAPACITY = 1 << 19;

  static final long NO_ID = 0;

  // The longs of an entry.
  private static final int KEY = 0;
  private static final int ID_KEY = 1;
  private static final int SEQUENCE_AND_OUTCOME = 2;
  private static final int FENCE_OFFSET_AND_LOG_INDEX = 3;
  private static final int ENTRY_LENGTH = 4;

  private static final Outcome[] OUTCOMES = Outcome.values();

  private final PagedLongArray entries;

  // The values of both indexes are offsets in entries.
  private final HashIndex entriesByKey;
  private final HashIndex lastEntriesByIdKey;

  private long addedCount;
  private long lastLogIndex;

  // The position of the newest evicted entry.
  private long horizonSequence;
  private long horizonLogIndex;

  RequestHistory() {
    entries = new PagedLongArray(ENTRY_LENGTH * CAPACITY);
    entriesByKey = new HashIndex();
    lastEntriesByIdKey = new HashIndex();
  }

  RequestHistory(RequestHistory original) {
    entries = original.entries.copy();
    entriesByKey = original.entriesByKey.copy();
    lastEntriesByIdKey = original.lastEntriesByIdKey.copy();
    addedCount = original.addedCount;
    lastLogIndex = original.lastLogIndex;
    horizonSequence = original.horizonSequence;
    horizonLogIndex = original.horizonLogIndex;
  }

  @Nullable Outcome findOutcome(long key) {
    int entry = findEntry(entriesByKey, KEY, key);
    return entry < 0 ? null : OUTCOMES[(byte) entries.get(entry + SEQUENCE_AND_OUTCOME)];
  }

  /** Returns the sequence number of the newest entry, or 0. */
  long getLastSequence() {
    return addedCount == 0 ? 0 : getSequence(ENTRY_LENGTH * (int) ((addedCount - 1) % CAPACITY));
  }

  /** Returns whether an outcome after {@code sequence} has been evicted. */
  boolean hasEvictedAfter(long sequence) {
    return horizonSequence > sequence;
  }

  /** Returns the sequence number of the outcome, or an upper bound if it has been evicted. */
  long getOutcomeSequence(long key) {
    int entry = findEntry(entriesByKey, KEY, key);
    return entry < 0 ? horizonSequence : getSequence(entry);
  }

  /** Returns an upper bound on the log index of the last completed write of {@code idKey}. */
  long getLastWriteIndex(long idKey) {
    int entry = findEntry(lastEntriesByIdKey, ID_KEY, idKey);
    return entry < 0 ? horizonLogIndex : getLogIndex(entry);
  }

  /**
   * Returns an upper bound on the sequence number of the first attempt of every completed write of
   * {@code idKey}.
   */
  long getFenceSequence(long idKey) {
    int entry = findEntry(lastEntriesByIdKey, ID_KEY, idKey);
    return entry < 0
        ? horizonSequence
        : Math.max(
            horizonSequence,
            getSequence(entry) - getFenceOffset(entries.get(entry + FENCE_OFFSET_AND_LOG_INDEX)));
  }

  /** Requires that {@code key} has no outcome. */
  void add(
      long key, long idKey, long logIndex, long sequence, long fenceSequence, Outcome outcome) {
    int entry = ENTRY_LENGTH * (int) (addedCount % CAPACITY);
    if (addedCount++ >= CAPACITY) {
      horizonSequence = getSequence(entry);
      horizonLogIndex = getLogIndex(entry);
      entriesByKey.remove(entries.get(entry + KEY), entry);
      lastEntriesByIdKey.remove(entries.get(entry + ID_KEY), entry);
    }
    lastLogIndex = logIndex;
    long fenceOffset = Math.clamp(sequence - fenceSequence, 0, Integer.MAX_VALUE);
    entries.set(entry + KEY, key);
    entries.set(entry + ID_KEY, idKey);
    entries.set(entry + SEQUENCE_AND_OUTCOME, sequence << Byte.SIZE | outcome.ordinal());
    entries.set(
        entry + FENCE_OFFSET_AND_LOG_INDEX,
        fenceOffset << Integer.SIZE | Integer.toUnsignedLong((int) logIndex));
    entriesByKey.add(key, entry);
    if (idKey != NO_ID) {
      int bucket = findBucket(lastEntriesByIdKey, ID_KEY, idKey);
      if (bucket == HashIndex.NONE) {
        lastEntriesByIdKey.add(idKey, entry);
      } else {
        lastEntriesByIdKey.setValue(bucket, entry);
      }
    }
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchEntries(LongArrayList keys, LongArrayList idKeys) {
    long sum = 0;
    for (int index = 0; index < keys.size(); index++) {
      int evicted = ENTRY_LENGTH * (int) ((addedCount + index) % CAPACITY);
      sum +=
          entriesByKey.prefetchBucket(keys.getLong(index))
              + entriesByKey.prefetchBucket(entries.get(evicted + KEY))
              + lastEntriesByIdKey.prefetchBucket(idKeys.getLong(index))
              + lastEntriesByIdKey.prefetchBucket(entries.get(evicted + ID_KEY));
    }
    for (int index = 0; index < idKeys.size(); index++) {
      int bucket = lastEntriesByIdKey.findFirst(idKeys.getLong(index));
      sum +=
          bucket == HashIndex.NONE ? 0 : entries.get(lastEntriesByIdKey.getValue(bucket) + ID_KEY);
    }
    return sum;
  }

  /**
   * Copies the entries now, and returns a function that encodes the copy on any thread. Sharing the
   * pages instead would replace the whole ring in the old generation after each snapshot.
   */
  Supplier<StoredHistory> capture() {
    int size = (int) Math.min(addedCount, CAPACITY);
    long first = addedCount - size;
    long[] captured = entries.toArray(ENTRY_LENGTH * size);
    long capturedLogIndex = lastLogIndex;
    StoredHistory.Builder stored =
        StoredHistory.newBuilder()
            .setHorizonSequence(horizonSequence)
            .setHorizonIndexOffset(horizonSequence - horizonLogIndex);
    return () -> {
      byte[] outcomes = new byte[size];
      for (int position = 0; position < size; position++) {
        int entry = ENTRY_LENGTH * (int) ((first + position) % CAPACITY);
        long sequence = captured[entry + SEQUENCE_AND_OUTCOME] >> Byte.SIZE;
        long packed = captured[entry + FENCE_OFFSET_AND_LOG_INDEX];
        stored
            .addKeys(captured[entry + KEY])
            .addIdKeys(captured[entry + ID_KEY])
            .addSequences(sequence)
            .addFenceOffsets(getFenceOffset(packed))
            .addIndexOffsets(sequence - expandLogIndex(packed, capturedLogIndex));
        outcomes[position] = (byte) captured[entry + SEQUENCE_AND_OUTCOME];
      }
      return stored.setOutcomes(ByteString.copyFrom(outcomes)).build();
    };
  }

  void load(StoredHistory stored) {
    horizonSequence = stored.getHorizonSequence();
    horizonLogIndex = horizonSequence - stored.getHorizonIndexOffset();
    for (int position = 0; position < stored.getKeysCount(); position++) {
      long sequence = stored.getSequences(position);
      add(
          stored.getKeys(position),
          stored.getIdKeys(position),
          sequence - (stored.getIndexOffsetsCount() == 0 ? 0 : stored.getIndexOffsets(position)),
          sequence,
          sequence - (stored.getFenceOffsetsCount() == 0 ? 0 : stored.getFenceOffsets(position)),
          OUTCOMES[stored.getOutcomes().byteAt(position)]);
    }
  }

  private int findEntry(HashIndex index, int field, long key) {
    int bucket = findBucket(index, field, key);
    return bucket == HashIndex.NONE ? -1 : index.getValue(bucket);
  }

  private int findBucket(HashIndex index, int field, long key) {
    int bucket = index.findFirst(key);
    while (bucket != HashIndex.NONE && entries.get(index.getValue(bucket) + field) != key) {
      bucket = index.findNext(key, bucket);
    }
    return bucket;
  }

  private long getSequence(int entry) {
    return entries.get(entry + SEQUENCE_AND_OUTCOME) >> Byte.SIZE;
  }

  private long getLogIndex(int entry) {
    return expandLogIndex(entries.get(entry + FENCE_OFFSET_AND_LOG_INDEX), lastLogIndex);
  }

  private static int getFenceOffset(long packed) {
    return (int) (packed >> Integer.SIZE);
  }

  /**
   * Returns the highest index up to {@code lastLogIndex} that has the low 32 bits of {@code
   * packed}.
   */
  private static long expandLogIndex(long packed, long lastLogIndex) {
    return lastLogIndex - Integer.toUnsignedLong((int) (lastLogIndex - packed));
  }
}
