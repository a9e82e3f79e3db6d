package org.netquorum.southbound.rules;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.rules.CommandWriter.SentCommand;
import org.netquorum.southbound.rules.TableEntry.Stage;

/**
 * Counts our rules or meters on one switch, and hands out its free entries.
 *
 * <p>Admission keeps what the log implies within the limit, but unused entries outlive their
 * booking. An addition at the limit therefore waits until those are deleted. If none is left it is
 * sent all the same, since only the switch can refuse it.
 */
final class TableOccupancy {
  private record Deferral(TableEntry entry, long dueNanos) {
    boolean isCancelled() {
      return entry.stage != Stage.DEFERRED || entry.dueNanos != dueNanos;
    }
  }

  private final TableLimit limit;
  private final ArrayDeque<Deferral> deferred = new ArrayDeque<>(0);
  private final EntryQueue waiting = new EntryQueue();
  private int installedCount;
  private int inFlightAdditionCount;
  private int inFlightDeletionCount;
  private int freedCount;

  /** The unused entries whose deletion waits for the revalidation of the flow cache. */
  private int cachedCount;

  /** The deletions in flight, and the additions in flight that got a free entry. */
  private int awaitedCount;

  /** The sentinels among {@code installedCount}, and the free entries that they need. */
  private int sentinelCount;

  private int reservedCount;

  TableOccupancy(TableLimit limit) {
    this.limit = limit;
  }

  /** {@code count} excludes the sentinels. */
  void setListedCount(int count) {
    installedCount = count + sentinelCount;
  }

  void setSentinelCounts(int heldCount, int missingCount) {
    installedCount += heldCount - sentinelCount;
    sentinelCount = heldCount;
    reservedCount = missingCount;
  }

  TableLimit getLimit() {
    return limit;
  }

  int getSentinelCount() {
    return sentinelCount;
  }

  int getInstalledCount() {
    return installedCount;
  }

  /** Returns the free entries that the sentinels do not need. */
  int getFreeCount() {
    return getFreeCountWithReserve() - reservedCount;
  }

  /** Returns the entries below the limit that nothing holds or is being added to. */
  int getFreeCountWithReserve() {
    return limit.get() - installedCount - inFlightAdditionCount;
  }

  /** Returns whether an entry will become free without a further decision of the log. */
  boolean hasUnusedEntries() {
    return inFlightDeletionCount + cachedCount > 0 || peekDeferred() != null || limit.isProbing();
  }

  /** Returns whether additions must wait for the answer to this command while the table is full. */
  boolean onSent(TableChange change) {
    boolean isAwaited = change.entryDelta() < 0 || (change.entryDelta() > 0 && getFreeCount() > 0);
    countInFlight(change, isAwaited, 1);
    return isAwaited;
  }

  void onAnswered(SentCommand sent) {
    countInFlight(sent.change, sent.isAwaited, -1);
    if (sent.hasSucceeded()) {
      installedCount += sent.change.entryDelta();
      freedCount += sent.change.entryDelta() < 0 ? 1 : 0;
      if (sent.change.entryDelta() > 0) {
        // A deletion in flight may have made room for this addition.
        limit.onAccepted(installedCount - inFlightDeletionCount);
      }
    }
  }

  void addCachedCount(int change) {
    cachedCount += change;
  }

  /** Returns the number of successful deletions since the last call. */
  int takeFreedCount() {
    int count = freedCount;
    freedCount = 0;
    return count;
  }

  private void countInFlight(TableChange change, boolean isAwaited, int sign) {
    inFlightAdditionCount += change.entryDelta() > 0 ? sign : 0;
    inFlightDeletionCount += change.entryDelta() < 0 ? sign : 0;
    awaitedCount += isAwaited ? sign : 0;
  }

  /** Returns whether {@code entry}, which needs a free entry, must wait for one. */
  boolean tryAddWaiting(TableEntry entry) {
    if (getFreeCount() > 0 || entry.getPriority() == EntryPriority.PROBE) {
      return false;
    }
    limit.cancelProbe();
    if (!mustWait()) {
      return false;
    }
    addWaiting(entry);
    return true;
  }

  void addWaiting(TableEntry entry) {
    entry.stage = Stage.WAITING;
    waiting.add(entry, entry.getPriority());
  }

  private boolean mustWait() {
    return getFreeCount() <= 0 && (awaitedCount + cachedCount > 0 || peekDeferred() != null);
  }

  boolean hasWaitingEntries() {
    return !waiting.isEmpty();
  }

  /** Removes a waiting entry that may send now, or else an unused one whose entry is needed. */
  @Nullable TableEntry pollWaitingOrDeferred() {
    while (!waiting.isEmpty() && !mustWait()) {
      TableEntry entry = waiting.poll();
      if (entry != null && entry.stage == Stage.WAITING) {
        return entry;
      }
    }
    return !waiting.isEmpty()
            && waiting.getSize() > getFreeCount() + inFlightDeletionCount
            && peekDeferred() != null
        ? removeDeferred()
        : null;
  }

  void addDeferred(TableEntry entry, boolean isDue) {
    Deferral deferral = new Deferral(entry, entry.dueNanos);
    if (isDue) {
      deferred.addFirst(deferral);
    } else {
      deferred.addLast(deferral);
    }
  }

  boolean hasDeletionDue(long nanos) {
    Deferral first = peekDeferred();
    return first != null && nanos - first.dueNanos() >= 0;
  }

  /** Returns whether the first deletion of this table is due before that of {@code other}. */
  boolean hasOlderDeletion(TableOccupancy other) {
    Deferral first = peekDeferred();
    return first != null && !other.hasDeletionDue(first.dueNanos());
  }

  /** The caller has checked that there is one. */
  TableEntry removeDeferred() {
    return deferred.remove().entry();
  }

  private @Nullable Deferral peekDeferred() {
    while (!deferred.isEmpty() && deferred.element().isCancelled()) {
      deferred.remove();
    }
    return deferred.peek();
  }
}
