package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.wire.StoredRequestGeneration;
import org.netquorum.reservation.wire.StoredRequestMemory;

/**
 * The outcomes of writes without a fence, and the cancellations. Invariant: an entry stays for the
 * retention time of the {@link LoggedClock}, whatever is added. Admission bounds the size by
 * refusing writes (journal/request-memory.md).
 *
 * <p>New entries go to the open generation. Closed ones are immutable, and expire as a whole.
 */
public final class RequestMemory {
  /** Keeps each array below half of the smallest region of the G1 collector. */
  private static final int MAX_GENERATION_SIZE = 60_000;

  private static final Outcome[] OUTCOMES = Outcome.values();

  private final RequestLimits limits;
  private final LoggedClock clock;

  /** Oldest first. */
  private final List<RequestGeneration> closedGenerations = new ArrayList<>();

  /** Each value holds a sequence number and, in its low byte, an outcome. */
  private Long2LongLinkedOpenHashMap openEntries = new Long2LongLinkedOpenHashMap();

  private final Map<Long, Integer> openCountsByToken = new TreeMap<>();

  // These omit the entries that were imported from an earlier release.
  private final Long2IntOpenHashMap countsByToken = new Long2IntOpenHashMap();
  private int entryCount;

  RequestMemory(RequestLimits limits) {
    this.limits = limits;
    clock = new LoggedClock(limits.retentionMillis());
  }

  RequestMemory(RequestMemory original) {
    this(original.limits);
    original.closedGenerations.forEach(this::addClosedGeneration);
    load(original.captureOpenState().build());
  }

  /** Returns the part of {@code capacity} that any token may fill. */
  public static int computeSharedCount(int capacity) {
    return capacity - capacity / 3;
  }

  public RequestLimits getLimits() {
    return limits;
  }

  public boolean isEmpty() {
    return openEntries.isEmpty() && closedGenerations.isEmpty();
  }

  /** Returns the number of entries that count against a token. */
  public int getEntryCount() {
    return entryCount;
  }

  public int getEntryCount(long tokenId) {
    return countsByToken.get(tokenId);
  }

  /** False in a state that no write of release 0.4.0 or later has changed. */
  public boolean isClockStarted() {
    return clock.isStarted();
  }

  /** See {@link LoggedClock#findSequenceOlderThan}. */
  public long findSequenceOlderThan(long ageMillis) {
    return clock.findSequenceOlderThan(ageMillis);
  }

  @Nullable Outcome findOutcome(long key) {
    long value = findValue(key);
    return value == 0 ? null : OUTCOMES[(byte) value];
  }

  /** Returns the sequence number of the outcome, or 0. */
  long findSequence(long key) {
    return findValue(key) >> Byte.SIZE;
  }

  /** Returns a lower bound on the sequence numbers of the entries. */
  long getMinSequence() {
    long minSequence = getMinOpenSequence();
    for (RequestGeneration generation : closedGenerations) {
      minSequence = Math.min(minSequence, generation.getStored().getMinSequence());
    }
    return minSequence;
  }

  void addEntry(long tokenId, long key, long sequence, Outcome outcome) {
    if (!openEntries.containsKey(key)) {
      openCountsByToken.merge(tokenId, 1, Integer::sum);
      countEntries(tokenId, 1);
    }
    importEntry(key, sequence, outcome, sequence);
  }

  /** Adds, in decision {@code currentSequence}, an entry that counts against no token. */
  void importEntry(long key, long sequence, Outcome outcome, long currentSequence) {
    openEntries.putAndMoveToLast(key, sequence << Byte.SIZE | outcome.ordinal());
    if (openEntries.size() == MAX_GENERATION_SIZE) {
      closeGeneration(currentSequence);
    }
  }

  /** Advances the clock in decision {@code sequence}, and removes the expired generations. */
  void advanceTime(long sequence, long elapsedMillis) {
    clock.advanceTime(sequence, elapsedMillis);
    if (!openEntries.isEmpty()
        && openEntries.get(openEntries.firstLongKey()) >> Byte.SIZE
            <= clock.findSequenceOlderThan(limits.getGenerationMillis())) {
      closeGeneration(sequence);
    }
    long expiredSequence = clock.findSequenceOlderThan(limits.retentionMillis());
    while (!closedGenerations.isEmpty()
        && closedGenerations.getFirst().getStored().getClosingSequence() <= expiredSequence) {
      countGeneration(closedGenerations.removeFirst().getStored(), -1);
    }
  }

  /** Copies only the open generation. */
  StoredRequestMemory capture() {
    StoredRequestMemory.Builder stored = captureOpenState();
    closedGenerations.forEach(generation -> stored.addClosedGenerations(generation.getStored()));
    return stored.build();
  }

  /** Requires that the clock has not started, and that the open generation is empty. */
  void load(StoredRequestMemory stored) {
    clock.readCheckpoints(stored);
    stored
        .getClosedGenerationsList()
        .forEach(generation -> addClosedGeneration(new RequestGeneration(generation)));
    StoredRequestGeneration open = stored.getOpenGeneration();
    LongBuffer keys = open.getKeys().asReadOnlyByteBuffer().asLongBuffer();
    LongBuffer values = open.getValues().asReadOnlyByteBuffer().asLongBuffer();
    openEntries.ensureCapacity(keys.limit());
    while (keys.hasRemaining()) {
      openEntries.put(keys.get(), values.get());
    }
    for (int index = 0; index < open.getTokenIdsCount(); index++) {
      openCountsByToken.put(open.getTokenIds(index), open.getTokenEntryCounts(index));
    }
    countGeneration(open, 1);
  }

  private StoredRequestMemory.Builder captureOpenState() {
    StoredRequestMemory.Builder stored = StoredRequestMemory.newBuilder();
    clock.writeCheckpoints(stored);
    return stored.setOpenGeneration(
        describeOpenGeneration()
            .setKeys(RequestGeneration.encodeLongs(openEntries.keySet().toLongArray()))
            .setValues(RequestGeneration.encodeLongs(openEntries.values().toLongArray())));
  }

  private StoredRequestGeneration.Builder describeOpenGeneration() {
    return StoredRequestGeneration.newBuilder()
        .addAllTokenIds(openCountsByToken.keySet())
        .addAllTokenEntryCounts(openCountsByToken.values());
  }

  private long getMinOpenSequence() {
    return openEntries.values().longStream().min().orElse(Long.MAX_VALUE) >> Byte.SIZE;
  }

  private long findValue(long key) {
    long value = openEntries.get(key);
    for (int index = closedGenerations.size() - 1; value == 0 && index >= 0; index--) {
      value = closedGenerations.get(index).findValue(key);
    }
    return value;
  }

  private void closeGeneration(long sequence) {
    closedGenerations.add(
        RequestGeneration.createGeneration(
            describeOpenGeneration()
                .setMinSequence(getMinOpenSequence())
                .setClosingSequence(sequence),
            openEntries.keySet().toLongArray(),
            openEntries.values().toLongArray()));
    openEntries = new Long2LongLinkedOpenHashMap();
    openCountsByToken.clear();
  }

  private void addClosedGeneration(RequestGeneration generation) {
    closedGenerations.add(generation);
    countGeneration(generation.getStored(), 1);
  }

  private void countGeneration(StoredRequestGeneration generation, int sign) {
    for (int index = 0; index < generation.getTokenIdsCount(); index++) {
      countEntries(generation.getTokenIds(index), sign * generation.getTokenEntryCounts(index));
    }
  }

  private void countEntries(long tokenId, int count) {
    entryCount += count;
    countsByToken.addTo(tokenId, count);
    countsByToken.remove(tokenId, 0);
  }
}
