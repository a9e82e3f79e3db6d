package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.StoredHistory;

/**
 * The most recent completed requests, in a ring. Their outcomes make retries idempotent. Each also
 * raises the fence of its id, which stops a delayed attempt of an earlier write from undoing it. A
 * request is identified by its key and its id key, where {@link #NO_ID} matches every id.
 *
 * <p>Lookups also find the outcomes that have left the ring but remain in the {@link
 * RequestMemory}, or among the last applied requests.
 */
final class RequestHistory {
  static final long NO_ID = 0;

  // The longs of an entry.
  private static final int KEY = 0;
  private static final int ID_KEY = 1;
  private static final int SEQUENCE_AND_OUTCOME = 2;
  private static final int FENCE_OFFSET_AND_LOG_INDEX = 3;
  private static final int ENTRY_LENGTH = 4;

  private static final Outcome[] OUTCOMES = Outcome.values();

  final RequestMemory memory;

  private final int capacity;

  /** The number of applied requests that are kept however many refusals follow them. */
  private final int minAppliedCount;

  private final PagedLongArray entries;

  // The values of both indexes are offsets in entries.
  private final HashIndex entriesByKey;
  private final HashIndex lastEntriesByIdKey;

  /** The sequence numbers of applied requests that have left the ring, by their qualified keys. */
  private final Long2LongLinkedOpenHashMap evictedApplied;

  private int appliedEntryCount;
  private long addedCount;
  private long lastLogIndex;

  // The position of the newest evicted entry.
  private long horizonSequence;
  private long horizonLogIndex;

  RequestHistory(RequestLimits limits) {
    memory = new RequestMemory(limits);
    capacity = limits.historyCapacity();
    minAppliedCount = capacity / 4;
    entries = new PagedLongArray(ENTRY_LENGTH * capacity);
    entriesByKey = new HashIndex();
    lastEntriesByIdKey = new HashIndex();
    evictedApplied = new Long2LongLinkedOpenHashMap();
  }

  RequestHistory(RequestHistory original) {
    memory = new RequestMemory(original.memory);
    capacity = original.capacity;
    minAppliedCount = original.minAppliedCount;
    entries = original.entries.copy();
    entriesByKey = original.entriesByKey.copy();
    lastEntriesByIdKey = original.lastEntriesByIdKey.copy();
    evictedApplied = original.evictedApplied.clone();
    appliedEntryCount = original.appliedEntryCount;
    addedCount = original.addedCount;
    lastLogIndex = original.lastLogIndex;
    horizonSequence = original.horizonSequence;
    horizonLogIndex = original.horizonLogIndex;
  }

  /** Searches only the ring, and ignores ids. */
  @Nullable Outcome findOutcome(long key) {
    int entry = findRequest(key, NO_ID);
    return entry < 0 ? null : getOutcome(entry);
  }

  @Nullable Outcome findOutcome(long key, long idKey) {
    int entry = findRequest(key, idKey);
    if (entry >= 0) {
      return getOutcome(entry);
    }
    Outcome remembered = memory.findOutcome(ReservationKeys.qualifyKey(key, idKey));
    return remembered != null || findEvictedAppliedSequence(key, idKey) == 0
        ? remembered
        : Outcome.APPLIED;
  }

  /**
   * Returns whether the outcome of the request is stored with its id, which 0.1.0 often omitted.
   */
  boolean hasOutcomeWithId(long key, long idKey) {
    int entry = findRequest(key, idKey);
    long qualifiedKey = ReservationKeys.qualifyKey(key, idKey);
    return entry >= 0
        ? entries.get(entry + ID_KEY) == idKey
        : evictedApplied.containsKey(qualifiedKey) || memory.findOutcome(qualifiedKey) != null;
  }

  /** Returns the sequence number of the newest entry, or 0. */
  long getLastSequence() {
    return addedCount == 0 ? 0 : getSequence(ENTRY_LENGTH * (int) ((addedCount - 1) % capacity));
  }

  /** Returns a lower bound on the sequence numbers of the stored outcomes. */
  long getMinSequence() {
    return Math.min(
        memory.getMinSequence(),
        evictedApplied.values().longStream().min().orElse(horizonSequence));
  }

  /** Returns whether an outcome after {@code sequence} has been evicted. */
  boolean hasEvictedAfter(long sequence) {
    return horizonSequence > sequence;
  }

  /** Returns the sequence number of the outcome, or an upper bound if it has been evicted. */
  long getOutcomeSequence(long key, long idKey) {
    int entry = findRequest(key, idKey);
    long sequence =
        entry < 0
            ? Math.max(
                findEvictedAppliedSequence(key, idKey),
                memory.findSequence(ReservationKeys.qualifyKey(key, idKey)))
            : getSequence(entry);
    return sequence == 0 ? horizonSequence : sequence;
  }

  /** Returns an upper bound on the log index of the last completed write of {@code idKey}. */
  long getLastWriteIndex(long idKey) {
    int entry = findLastEntry(idKey);
    return entry < 0 ? horizonLogIndex : getLogIndex(entry);
  }

  /**
   * Returns an upper bound on the sequence number of the first attempt of every completed write of
   * {@code idKey}.
   */
  long getFenceSequence(long idKey) {
    int entry = findLastEntry(idKey);
    return entry < 0
        ? horizonSequence
        : Math.max(
            horizonSequence,
            getSequence(entry) - getFenceOffset(entries.get(entry + FENCE_OFFSET_AND_LOG_INDEX)));
  }

  /** Requires that the request has no outcome. */
  void add(
      long key, long idKey, long logIndex, long sequence, long fenceSequence, Outcome outcome) {
    int entry = ENTRY_LENGTH * (int) (addedCount % capacity);
    if (addedCount++ >= capacity) {
      horizonSequence = getSequence(entry);
      horizonLogIndex = getLogIndex(entry);
      entriesByKey.remove(entries.get(entry + KEY), entry);
      lastEntriesByIdKey.remove(entries.get(entry + ID_KEY), entry);
      if (getOutcome(entry) == Outcome.APPLIED && --appliedEntryCount < minAppliedCount) {
        evictedApplied.putAndMoveToLast(
            ReservationKeys.qualifyKey(entries.get(entry + KEY), entries.get(entry + ID_KEY)),
            horizonSequence);
      }
    }
    if (outcome == Outcome.APPLIED) {
      appliedEntryCount++;
      if (!evictedApplied.isEmpty()
          && appliedEntryCount + evictedApplied.size() > minAppliedCount) {
        evictedApplied.removeFirstLong();
      }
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
      int bucket = findIdBucket(idKey);
      if (bucket == HashIndex.NONE) {
        lastEntriesByIdKey.add(idKey, entry);
      } else {
        lastEntriesByIdKey.setValue(bucket, entry);
      }
    }
  }

  /**
   * Returns whether an advance of the logged time can expire an entry, or show that a retry is
   * younger than every evicted outcome.
   */
  boolean dependsOnLoggedTime() {
    return !memory.isEmpty()
        || hasEvictedAfter(memory.findSequenceOlderThan(memory.getLimits().retentionMillis()));
  }

  /**
   * Advances the logged time in decision {@code sequence}. The first advance adds all outcomes and
   * cancellations to the memory, since releases before 0.4.0 did not record which had a fence.
   */
  void advanceTime(long sequence, long elapsedMillis, CancelledReserves cancelledReserves) {
    if (!memory.isClockStarted()) {
      evictedApplied.forEach((Long key, Long appliedSequence) ->
          memory.importEntry(key, appliedSequence, Outcome.APPLIED, sequence));
      for (long number = Math.max(0, addedCount - capacity); number < addedCount; number++) {
        int entry = ENTRY_LENGTH * (int) (number % capacity);
        long idKey = entries.get(entry + ID_KEY);
        if (idKey != NO_ID) {
          long key = ReservationKeys.qualifyKey(entries.get(entry + KEY), idKey);
          memory.importEntry(key, getSequence(entry), getOutcome(entry), sequence);
        }
      }
      for (long key : cancelledReserves.copyKeys()) {
        memory.importEntry(key, sequence, Outcome.CANCELLED, sequence);
      }
    }
    memory.advanceTime(sequence, elapsedMillis);
  }

  /** See {@link BlockPrefetcher}. */
  long prefetchEntries(LongArrayList keys, LongArrayList idKeys) {
    long sum = 0;
    for (int index = 0; index < keys.size(); index++) {
      int evicted = ENTRY_LENGTH * (int) ((addedCount + index) % capacity);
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
    int size = (int) Math.min(addedCount, capacity);
    long first = addedCount - size;
    long[] captured = entries.toArray(ENTRY_LENGTH * size);
    long capturedLogIndex = lastLogIndex;
    long[] evictedKeys = evictedApplied.keySet().toLongArray();
    long[] evictedSequences = evictedApplied.values().toLongArray();
    StoredHistory.Builder stored =
        StoredHistory.newBuilder()
            .setHorizonSequence(horizonSequence)
            .setHorizonIndexOffset(horizonSequence - horizonLogIndex);
    if (memory.isClockStarted()) {
      stored.setMemory(memory.capture());
    }
    return () -> {
      byte[] outcomes = new byte[size];
      for (int position = 0; position < size; position++) {
        int entry = ENTRY_LENGTH * (int) ((first + position) % capacity);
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
      stored
          .addAllEvictedAppliedKeys(LongList.of(evictedKeys))
          .addAllEvictedAppliedSequences(LongList.of(evictedSequences));
      return stored.setOutcomes(ByteString.copyFrom(outcomes)).build();
    };
  }

  void load(StoredHistory stored) {
    memory.load(stored.getMemory());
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
    for (int position = 0; position < stored.getEvictedAppliedKeysCount(); position++) {
      evictedApplied.put(
          stored.getEvictedAppliedKeys(position), stored.getEvictedAppliedSequences(position));
    }
  }

  private int findRequest(long key, long idKey) {
    for (int bucket = entriesByKey.findFirst(key);
        bucket != HashIndex.NONE;
        bucket = entriesByKey.findNext(key, bucket)) {
      int entry = entriesByKey.getValue(bucket);
      long entryIdKey = entries.get(entry + ID_KEY);
      if (entries.get(entry + KEY) == key
          && (entryIdKey == idKey || entryIdKey == NO_ID || idKey == NO_ID)) {
        return entry;
      }
    }
    return -1;
  }

  /** Returns 0 if there is none. Release 0.1.0 stored applied requests without their ids. */
  private long findEvictedAppliedSequence(long key, long idKey) {
    return Math.max(
        evictedApplied.get(ReservationKeys.qualifyKey(key, idKey)),
        evictedApplied.get(ReservationKeys.qualifyKey(key, NO_ID)));
  }

  private int findLastEntry(long idKey) {
    int bucket = findIdBucket(idKey);
    return bucket == HashIndex.NONE ? -1 : lastEntriesByIdKey.getValue(bucket);
  }

  private int findIdBucket(long idKey) {
    int bucket = lastEntriesByIdKey.findFirst(idKey);
    while (bucket != HashIndex.NONE
        && entries.get(lastEntriesByIdKey.getValue(bucket) + ID_KEY) != idKey) {
      bucket = lastEntriesByIdKey.findNext(idKey, bucket);
    }
    return bucket;
  }

  private Outcome getOutcome(int entry) {
    return OUTCOMES[(byte) entries.get(entry + SEQUENCE_AND_OUTCOME)];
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
