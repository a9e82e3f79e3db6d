package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.StoredHistory;

/**
 * The most recent completed requests. Their outcomes make retries idempotent. Each also raises the
 * fence index of its id, which stops a delayed attempt of an earlier write from undoing it.
 */
final class RequestHistory {
  /**
   * Covers the client's 15 s of retries at up to 30,000 writes/s; a later retry is {@code EXPIRED}.
   */
  static final int CAPACITY = 1 << 19;

  static final long NO_ID = 0;
  private static final Outcome[] OUTCOMES = Outcome.values();

  private final long[] requestIds = new long[CAPACITY];
  private final long[] idKeys = new long[CAPACITY];
  private final long[] indexes = new long[CAPACITY];
  private final int[] fenceOffsets = new int[CAPACITY];
  private final byte[] outcomes = new byte[CAPACITY];
  private final Long2IntOpenHashMap positionByRequestId = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap positionByIdKey = new Long2IntOpenHashMap();
  private long addedCount;
  private long horizonIndex;

  @Nullable Outcome findOutcome(long requestId) {
    int position = positionByRequestId.getOrDefault(requestId, -1);
    return position < 0 ? null : OUTCOMES[outcomes[position]];
  }

  /** Returns whether an outcome after {@code index} has been evicted. */
  boolean hasEvictedAfter(long index) {
    return horizonIndex > index;
  }

  /** Requires that the request has an outcome. */
  long getOutcomeIndex(long requestId) {
    return indexes[positionByRequestId.get(requestId)];
  }

  /** Returns an upper bound on the index of the last completed write of the id with {@code key}. */
  long getLastWriteIndex(long key) {
    int position = positionByIdKey.getOrDefault(key, -1);
    return position < 0 ? horizonIndex : indexes[position];
  }

  /**
   * Returns an upper bound on the index of the first attempt of every completed write of the id
   * with {@code key}.
   */
  long getFenceIndex(long key) {
    int position = positionByIdKey.getOrDefault(key, -1);
    return position < 0
        ? horizonIndex
        : Math.max(horizonIndex, indexes[position] - fenceOffsets[position]);
  }

  void add(long requestId, long idKey, long index, long fenceIndex, Outcome outcome) {
    int position = (int) (addedCount % CAPACITY);
    if (addedCount++ >= CAPACITY) {
      horizonIndex = indexes[position];
      positionByRequestId.remove(requestIds[position]);
      positionByIdKey.remove(idKeys[position], position);
    }
    requestIds[position] = requestId;
    idKeys[position] = idKey;
    indexes[position] = index;
    fenceOffsets[position] = Math.clamp(index - fenceIndex, 0, Integer.MAX_VALUE);
    outcomes[position] = (byte) outcome.ordinal();
    positionByRequestId.put(requestId, position);
    if (idKey != NO_ID) {
      positionByIdKey.put(idKey, position);
    }
  }

  /** Copies the arrays now, and returns a function that encodes the copy on any thread. */
  Supplier<StoredHistory> capture() {
    int size = (int) Math.min(addedCount, CAPACITY);
    long first = addedCount - size;
    long[] capturedIds = Arrays.copyOf(requestIds, size);
    long[] capturedKeys = Arrays.copyOf(idKeys, size);
    long[] capturedIndexes = Arrays.copyOf(indexes, size);
    int[] capturedOffsets = Arrays.copyOf(fenceOffsets, size);
    byte[] capturedOutcomes = Arrays.copyOf(outcomes, size);
    StoredHistory.Builder stored = StoredHistory.newBuilder().setHorizonIndex(horizonIndex);
    return () -> {
      byte[] orderedOutcomes = new byte[size];
      for (int offset = 0; offset < size; offset++) {
        int position = (int) ((first + offset) % CAPACITY);
        stored
            .addRequestIds(capturedIds[position])
            .addIdKeys(capturedKeys[position])
            .addIndexes(capturedIndexes[position])
            .addFenceOffsets(capturedOffsets[position]);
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
          stored.getIdKeys(offset),
          stored.getIndexes(offset),
          stored.getIndexes(offset)
              - (stored.getFenceOffsetsCount() == 0 ? 0 : stored.getFenceOffsets(offset)),
          OUTCOMES[stored.getOutcomes().byteAt(offset)]);
    }
  }
}
