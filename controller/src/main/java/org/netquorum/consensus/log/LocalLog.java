package org.netquorum.consensus.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.LogPosition;

/**
 * This controller's vote and entries, and how much of them is durable. One sync is in progress at a
 * time, so everything that arrives meanwhile shares the next one.
 */
public final class LocalLog {
  private final LogStorage storage;
  private final List<EntryObserver> observers;
  private final EntryCache cache = new EntryCache();
  private final TermHistory terms = new TermHistory();
  private BiConsumer<Vote, LogPosition> promiseRecorder = (_, _) -> {};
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

  public LocalLog(LogStorage storage, List<EntryObserver> observers) {
    this.storage = storage;
    this.observers = observers;
  }

  public void setDurabilityListener(Runnable listener) {
    durabilityListener = listener;
  }

  /**
   * {@code recorder} gets the durable vote and the last durable entry now and at each change: after
   * the sync and before any message that depends on it, and before a truncation reaches the disk.
   */
  public void setPromiseRecorder(BiConsumer<Vote, LogPosition> recorder) {
    promiseRecorder = recorder;
    recordPromises();
  }

  /** {@code listener} is called for each appended command, but not for recovered ones. */
  public void setCommandListener(BiConsumer<LogEntry, Command> listener) {
    commandListener = listener;
  }

  /** Takes over the stored state; the snapshot, if any, has been passed to {@link #startAfter}. */
  public void restore(LogStorage.Recovery recovery) {
    recovery.entries().forEach(entry -> addEntry(entry, WireCodec.parseStoredPayload(entry)));
    durableIndex = getLastIndex();
    // A snapshot can outlive the vote that preceded it, and a vote file can be damaged.
    vote = recovery.vote().term() >= lastTerm ? recovery.vote() : new Vote(lastTerm, 0, 0);
    durableVote = vote;
  }

  public Vote getVote() {
    return vote;
  }

  public long getCurrentTerm() {
    return vote.term();
  }

  /** Returns whether the current term and vote survive a crash; every promise requires it. */
  public boolean isVoteDurable() {
    return vote.equals(durableVote);
  }

  /** Returns the index before the first entry that can be read; its term is known. */
  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return cache.getLastIndex();
  }

  public long getLastTerm() {
    return lastTerm;
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  public void onTick() {
    syncTickCount += syncing ? 1 : 0;
  }

  /**
   * Returns whether the local disk can be the cause of a stall. An entry waits for up to two syncs,
   * so either of the last two must have taken half of the stall timeout.
   */
  public boolean isDiskSlow() {
    return Math.max(syncTickCount, previousSyncTickCount) * Timing.TICK_NANOS
        >= Timing.STALL_TIMEOUT_NANOS / 2;
  }

  public EntryCache getCache() {
    return cache;
  }

  /** Returns the term of the entry at {@code index}, or -1 outside the base and last indexes. */
  public long getTermAt(long index) {
    if (index < baseIndex || index > getLastIndex()) {
      return -1;
    }
    return terms.getTermStart(index).getTerm();
  }

  public TermHistory getTerms() {
    return terms;
  }

  /** Returns the position of an entry that the term history covers, compacted or not. */
  public LogPosition getPosition(long index) {
    return terms.getTermStart(index).toBuilder().setIndex(index).build();
  }

  public LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  /**
   * Returns whether the log or its snapshot has the entry; true if it precedes the term history.
   */
  public boolean containsEntry(LogPosition position) {
    long index = position.getIndex();
    return index < terms.getFirstIndex()
        || (index <= getLastIndex() && getPosition(index).equals(position));
  }

  /**
   * Returns whether {@code index} is between the base and last indexes, and is of the given term.
   */
  public boolean matchesTerm(long index, long term, long termId) {
    return getTermAt(index) == term && terms.getTermStart(index).getTermId() == termId;
  }

  /**
   * Returns the last index through {@code maxIndex} whose term is at most {@code maxTerm}. A result
   * below the base index means that there is none.
   */
  public long findLastIndex(long maxIndex, long maxTerm) {
    long index = Math.min(maxIndex, getLastIndex());
    while (index >= baseIndex && getTermAt(index) > maxTerm) {
      index = terms.getTermStart(index).getIndex() - 1;
    }
    return index;
  }

  public void saveVote(Vote newVote) {
    vote = newVote;
    storage.saveVote(newVote);
    requestSync();
  }

  /** Runs {@code action} once everything saved so far is durable. */
  public void runWhenDurable(Runnable action) {
    Vote syncingVote = vote;
    storage.sync(() -> {
      durableVote = syncingVote;
      recordPromises();
      action.run();
    });
  }

  /** Appends {@code entries}; {@code payloads} holds their parsed payloads. */
  public void append(List<LogEntry> entries, List<EntryPayload> payloads) {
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
  public long appendAsLeader(List<EntryPayload> payloads) {
    List<LogEntry> entries = new ArrayList<>(payloads.size());
    long index = getLastIndex();
    for (EntryPayload payload : payloads) {
      entries.add(new LogEntry(++index, vote.term(), payload.toByteString()));
    }
    append(entries, payloads);
    return index;
  }

  public void truncateFrom(long index) {
    cache.truncateFrom(index);
    terms.truncateFrom(index);
    lastTerm = getTermAt(index - 1);
    durableIndex = Math.min(durableIndex, index - 1);
    syncingIndex = Math.min(syncingIndex, index - 1);
    observers.forEach(observer -> observer.onTruncated(index));
    recordPromises();
    storage.truncateFrom(index);
  }

  /**
   * Replaces the log, which ends before a durable received {@code snapshot}, with that snapshot.
   */
  public void installSnapshot(SnapshotInfo snapshot, List<LogPosition> termStarts) {
    startAfter(snapshot, termStarts);
    recordPromises();
    storage.resetTo(snapshot.index() + 1);
  }

  /** Empties the log in memory, so that its next entry follows {@code snapshot}. */
  public void startAfter(SnapshotInfo snapshot, List<LogPosition> termStarts) {
    observers.forEach(observer -> observer.onTruncated(1));
    cache.resetTo(snapshot.index() + 1);
    terms.restore(snapshot, termStarts);
    baseIndex = snapshot.index();
    lastTerm = snapshot.term();
    durableIndex = baseIndex;
    syncingIndex = baseIndex;
  }

  /** Releases the entries through {@code index}, which a durable snapshot covers. */
  public void compactThrough(long index) {
    if (index > baseIndex) {
      baseIndex = index;
      durableIndex = Math.max(durableIndex, index);
      cache.evict(index, 0);
      terms.compactThrough(index);
      recordPromises();
      storage.compactThrough(index);
    }
  }

  /** Reads a batch of entries that are no longer cached; it is empty if they are unreadable. */
  public void readEvictedEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    storage.readEntries(fromIndex, cache.getFirstIndex() - 1, maxBytes, callback);
  }

  private void addEntry(LogEntry entry, EntryPayload payload) {
    cache.append(entry);
    if (entry.term() != lastTerm) {
      lastTerm = entry.term();
      terms.addTerm(
          LogPosition.newBuilder()
              .setTerm(lastTerm)
              .setIndex(entry.index())
              .setTermId(payload.getTermId())
              .build());
    }
    for (EntryObserver observer : observers) {
      observer.onAppended(entry.index(), payload);
    }
  }

  private void recordPromises() {
    promiseRecorder.accept(durableVote, getPosition(durableIndex));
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
      recordPromises();
      requestSync();
      durabilityListener.run();
    });
  }
}
