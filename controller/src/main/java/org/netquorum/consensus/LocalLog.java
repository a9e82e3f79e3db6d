package org.netquorum.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.EntryPayload;

/**
 * This controller's vote and entries, and how much of them is durable. One sync is in progress at a
 * time, so everything that arrives meanwhile shares the next one.
 */
final class LocalLog {
  private final LogStorage storage;
  private final List<EntryObserver> observers;
  private final EntryCache cache = new EntryCache();
  private final NavigableMap<Long, Long> termByFirstIndex = new TreeMap<>(Map.of(0L, 0L));
  private Runnable durabilityListener = () -> {};
  private BiConsumer<LogEntry, Command> commandListener = (_, _) -> {};
  private Vote vote = Vote.NONE;
  private Vote durableVote = Vote.NONE;
  private long baseIndex;
  private long lastTerm;
  private long durableIndex;
  private long syncingIndex;
  private boolean syncing;
  private long syncTickCount;
  private long previousSyncTickCount;

  LocalLog(LogStorage storage, List<EntryObserver> observers) {
    this.storage = storage;
    this.observers = observers;
  }

  void setDurabilityListener(Runnable listener) {
    durabilityListener = listener;
  }

  /** {@code listener} is called for each appended command, but not for recovered ones. */
  void setCommandListener(BiConsumer<LogEntry, Command> listener) {
    commandListener = listener;
  }

  /** Takes over the stored state; the snapshot, if any, has been passed to {@link #startAfter}. */
  void restore(LogStorage.Recovery recovery) {
    recovery.entries().forEach(entry -> addEntry(entry, WireCodec.parseStoredPayload(entry)));
    durableIndex = getLastIndex();
    // A snapshot can outlive the vote that preceded it, and a vote file can be damaged.
    vote = recovery.vote().term() >= lastTerm ? recovery.vote() : new Vote(lastTerm, 0, 0);
    durableVote = vote;
  }

  Vote getVote() {
    return vote;
  }

  long getCurrentTerm() {
    return vote.term();
  }

  /** Returns whether the current term and vote survive a crash; every promise requires it. */
  boolean isVoteDurable() {
    return vote.equals(durableVote);
  }

  /** Returns the index before the first entry that can be read; its term is known. */
  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return cache.getLastIndex();
  }

  long getLastTerm() {
    return lastTerm;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  void onTick() {
    syncTickCount += syncing ? 1 : 0;
  }

  /**
   * Returns whether the local disk can be the cause of a stall. An entry waits for up to two syncs,
   * so either of the last two must have taken half of the stall timeout.
   */
  boolean isDiskSlow() {
    return Math.max(syncTickCount, previousSyncTickCount) * Timing.TICK_NANOS
        >= Timing.STALL_TIMEOUT_NANOS / 2;
  }

  EntryCache getCache() {
    return cache;
  }

  /** Returns the term of the entry at {@code index}, or -1 outside the base and last indexes. */
  long getTermAt(long index) {
    if (index < baseIndex || index > getLastIndex()) {
      return -1;
    }
    return Objects.requireNonNull(termByFirstIndex.floorEntry(index)).getValue();
  }

  /**
   * Returns the last index through {@code maxIndex} whose term is at most {@code maxTerm}. A result
   * below the base index means that there is none.
   */
  long findLastIndex(long maxIndex, long maxTerm) {
    long index = Math.min(maxIndex, getLastIndex());
    while (index >= baseIndex && getTermAt(index) > maxTerm) {
      index = Objects.requireNonNull(termByFirstIndex.floorKey(index)) - 1;
    }
    return index;
  }

  void saveVote(Vote newVote) {
    vote = newVote;
    storage.saveVote(newVote);
    requestSync();
  }

  /** Runs {@code action} once everything saved so far is durable. */
  void runWhenDurable(Runnable action) {
    storage.sync(action);
  }

  /** Appends {@code entries}; {@code payloads} holds their parsed payloads. */
  void append(List<LogEntry> entries, List<EntryPayload> payloads) {
    for (int position = 0; position < entries.size(); position++) {
      addEntry(entries.get(position), payloads.get(position));
    }
    storage.append(entries);
    requestSync();
    for (int position = 0; position < entries.size(); position++) {
      if (payloads.get(position).hasCommand()) {
        commandListener.accept(entries.get(position), payloads.get(position).getCommand());
      }
    }
  }

  /** Appends new entries of the current term and returns the last index. */
  long appendAsLeader(List<EntryPayload> payloads) {
    List<LogEntry> entries = new ArrayList<>(payloads.size());
    long index = getLastIndex();
    for (EntryPayload payload : payloads) {
      entries.add(new LogEntry(++index, vote.term(), payload.toByteString()));
    }
    append(entries, payloads);
    return index;
  }

  void truncateFrom(long index) {
    cache.truncateFrom(index);
    termByFirstIndex.tailMap(index, true).clear();
    lastTerm = getTermAt(index - 1);
    durableIndex = Math.min(durableIndex, index - 1);
    syncingIndex = Math.min(syncingIndex, index - 1);
    observers.forEach(observer -> observer.onTruncated(index));
    storage.truncateFrom(index);
  }

  /** Makes the log continue a durable snapshot; entries that follow it are kept. */
  void installSnapshot(SnapshotInfo snapshot) {
    if (getTermAt(snapshot.index()) == snapshot.term()) {
      compactThrough(snapshot.index());
    } else {
      startAfter(snapshot);
      storage.resetTo(snapshot.index() + 1);
    }
  }

  /** Empties the log in memory, so that its next entry follows {@code snapshot}. */
  void startAfter(SnapshotInfo snapshot) {
    observers.forEach(observer -> observer.onTruncated(1));
    cache.resetTo(snapshot.index() + 1);
    termByFirstIndex.clear();
    termByFirstIndex.put(snapshot.index(), snapshot.term());
    baseIndex = snapshot.index();
    lastTerm = snapshot.term();
    durableIndex = baseIndex;
    syncingIndex = baseIndex;
  }

  /** Releases the entries through {@code index}, which a durable snapshot covers. */
  void compactThrough(long index) {
    if (index > baseIndex) {
      baseIndex = index;
      durableIndex = Math.max(durableIndex, index);
      cache.evict(index, 0);
      termByFirstIndex.headMap(Objects.requireNonNull(termByFirstIndex.floorKey(index))).clear();
      storage.compactThrough(index);
    }
  }

  /** Reads a batch of entries that are no longer cached; it is empty if they are unreadable. */
  void readEvictedEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    storage.readEntries(fromIndex, cache.getFirstIndex() - 1, maxBytes, callback);
  }

  private void addEntry(LogEntry entry, EntryPayload payload) {
    cache.append(entry);
    if (entry.term() != lastTerm) {
      lastTerm = entry.term();
      termByFirstIndex.put(entry.index(), lastTerm);
    }
    for (EntryObserver observer : observers) {
      observer.onAppended(entry.index(), payload);
    }
  }

  private void requestSync() {
    if (syncing || (isVoteDurable() && durableIndex == getLastIndex())) {
      return;
    }
    syncing = true;
    previousSyncTickCount = syncTickCount;
    syncTickCount = 0;
    syncingIndex = getLastIndex();
    Vote syncingVote = vote;
    storage.sync(() -> {
      syncing = false;
      durableVote = syncingVote;
      durableIndex = Math.max(durableIndex, syncingIndex);
      requestSync();
      durabilityListener.run();
    });
  }
}
