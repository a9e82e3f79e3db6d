package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.StoredHistory;

/**
 * The most recent completed requests: their outcomes, which make retries idempotent, and their
 * tombstones, which stop a delayed attempt from undoing a release or booking what was refused.
 */
final class RequestHistory {
  /**
   * Covers the client's 15 s of retries at up to 30,000 writes/s; a later retry is {@code EXPIRED}.
   */
  static final int CAPACITY = 1 << 19;

  static final long NO_TOMBSTONE = 0;
  private static final Outcome[] OUTCOMES = Outcome.values();

  private final long[] requestIds = new long[CAPACITY];
  private final long[] tombstoneKeys = new long[CAPACITY];
  private final long[] indexes = new long[CAPACITY];
  private final byte[] outcomes = new byte[CAPACITY];
  private final Long2IntOpenHashMap positionByRequestId = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap positionByTombstoneKey = new Long2IntOpenHashMap();
  private long addedCount;
  private long horizonIndex;

  @Nullable Outcome findOutcome(long requestId) {
    int position = positionByRequestId.getOrDefault(requestId, -1);
    return position < 0 ? null : OUTCOMES[outcomes[position]];
  }

  /** Returns whether the request has no outcome, but may have had one that was evicted. */
  boolean isExpired(long requestId, long indexBeforeRequest) {
    return horizonIndex > indexBeforeRequest && findOutcome(requestId) == null;
  }

  /** Requires that the request has an outcome. */
  long getOutcomeIndex(long requestId) {
    return indexes[positionByRequestId.get(requestId)];
  }

  /** Returns an upper bound on the index of the key's last tombstone. */
  long getTombstoneIndex(long key) {
    int position = positionByTombstoneKey.getOrDefault(key, -1);
    return position < 0 ? horizonIndex : indexes[position];
  }

  void add(long requestId, long tombstoneKey, long index, Outcome outcome) {
    int position = (int) (addedCount % CAPACITY);
    if (addedCount++ >= CAPACITY) {
      horizonIndex = indexes[position];
      positionByRequestId.remove(requestIds[position]);
      positionByTombstoneKey.remove(tombstoneKeys[position], position);
    }
    requestIds[position] = requestId;
    tombstoneKeys[position] = tombstoneKey;
    indexes[position] = index;
    outcomes[position] = (byte) outcome.ordinal();
    positionByRequestId.put(requestId, position);
    if (tombstoneKey != NO_TOMBSTONE) {
      positionByTombstoneKey.put(tombstoneKey, position);
    }
  }

  /** Copies the arrays now, and returns a function that encodes the copy on any thread. */
  Supplier<StoredHistory> capture() {
    int size = (int) Math.min(addedCount, CAPACITY);
    long first = addedCount - size;
    long[] capturedIds = Arrays.copyOf(requestIds, size);
    long[] capturedKeys = Arrays.copyOf(tombstoneKeys, size);
    long[] capturedIndexes = Arrays.copyOf(indexes, size);
    byte[] capturedOutcomes = Arrays.copyOf(outcomes, size);
    StoredHistory.Builder stored = StoredHistory.newBuilder().setHorizonIndex(horizonIndex);
    return () -> {
      byte[] orderedOutcomes = new byte[size];
      for (int offset = 0; offset < size; offset++) {
        int position = (int) ((first + offset) % CAPACITY);
        stored
            .addRequestIds(capturedIds[position])
            .addTombstoneKeys(capturedKeys[position])
            .addIndexes(capturedIndexes[position]);
        orderedOutcomes[offset] = capturedOutcomes[position];
      }
      return stored.setOutcomes(ByteString.copyFrom(orderedOutcomes)).build();
    };
  }

  void load(StoredHistory stored) {
    horizonIndex = stored.getHorizonIndex();
    for (int offset = 0; offset < stored.getRequestIdsCount(); offset++) {
      add(
          stored.getRequestIds(offset),
          stored.getTombstoneKeys(offset),
          stored.getIndexes(offset),
          OUTCOMES[stored.getOutcomes().byteAt(offset)]);
    }
  }
}
