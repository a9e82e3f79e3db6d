package org.netquorum.runtime;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides when a proposal that was sent to the leader counts as lost. Confined to one thread.
 *
 * <p>Resending a proposal that only waits in a backlog would multiply the load that caused the
 * backlog (journal/wan-measurements.md). The leader takes one controller's proposals of one {@link
 * WorkClass} in order. An overdue proposal is therefore lost only if a later one of its class was
 * decided 200 ms ago, or none has for twice {@link #getDecisionLatencyNanos}. A change of leader
 * loses all of them.
 */
public final class ProposalTracker {
  /** The minimum timeout, several times a commit across a continent. */
  public static final long TIMEOUT_NANOS = WorkScheduler.MAX_DELAY_NANOS / 3;

  /** The leader's longest queueing delay and a commit. A write can still be resent once. */
  private static final long MAX_TIMEOUT_NANOS = WorkScheduler.MAX_DELAY_NANOS + TIMEOUT_NANOS;

  private static final long CHECK_PERIOD_NANOS = TIMEOUT_NANOS / 10;

  /** The latency estimate decays by an eighth of the elapsed time. */
  private static final long LATENCY_DECAY_NANOS = CHECK_PERIOD_NANOS / 8;

  /** The sender of a proposal. It gets at most one of {@link #onLost} and {@link #onShed}. */
  public interface Proposer {
    /** Returns false once the proposal is decided or no longer matters. Called periodically. */
    boolean isAwaited(long proposalId);

    /** Returns whether a proposal that is no longer awaited has ended without its decision. */
    default boolean isAbandoned(long proposalId) {
      return false;
    }

    /** The proposal should be sent again. This copy may nevertheless still take effect. */
    void onLost();

    /** Returns the time before which only a change of leader loses the proposal. */
    default long getTimeoutNanos() {
      return TIMEOUT_NANOS;
    }

    /** The leader has discarded this copy, which will never take effect. */
    default void onShed() {
      onLost();
    }
  }

  /** The leader decides a proposal after later ones if it searches for it or defers it. */
  private static final int REORDERING_CHECK_COUNT = 3;

  private static final class Entry {
    final long id;
    final WorkClass workClass;
    final long sentNanos;
    final boolean isResent;
    final Proposer proposer;

    /** The checks that have found a later proposal of the class decided. */
    int overtakenCheckCount;

    /** The leader has deferred the decision, so its time is no latency sample. */
    boolean isDeferred;

    Entry(long id, WorkClass workClass, long sentNanos, boolean isResent, Proposer proposer) {
      this.id = id;
      this.workClass = workClass;
      this.sentNanos = sentNanos;
      this.isResent = isResent;
      this.proposer = proposer;
    }
  }

  private final Scheduler scheduler;
  private final Long2ObjectLinkedOpenHashMap<Entry> entriesById =
      new Long2ObjectLinkedOpenHashMap<>();

  // Both are indexed by the ordinal of the work class.
  private final long[] newestDecidedIds = new long[WorkClass.values().length];
  private final long[] lastDecisionNanos = new long[WorkClass.values().length];

  /** The oldest proposal of each class that timed out after the last decision of that class. */
  private final Map<WorkClass, Entry> timedOutEntries = new EnumMap<>(WorkClass.class);

  private long decisionLatencyNanos;
  private long lastId;
  private boolean isResending;

  public ProposalTracker(Scheduler scheduler) {
    this.scheduler = scheduler;
    Arrays.fill(lastDecisionNanos, scheduler.getNanos());
    scheduler.repeat(
        CHECK_PERIOD_NANOS,
        () -> {
          decisionLatencyNanos = Math.max(0, decisionLatencyNanos - LATENCY_DECAY_NANOS);
          checkProposals(/* areAllLost= */ false);
        });
  }

  /**
   * Returns the recent peak of the time from a proposal to its applied decision, or to the notice
   * of its deferral. It is up to 67 ms too high, and at most {@link #MAX_TIMEOUT_NANOS}.
   */
  public long getDecisionLatencyNanos() {
    return decisionLatencyNanos;
  }

  /** Records a proposal that is about to be sent, and returns its id, which is positive. */
  public long trackProposal(WorkClass workClass, Proposer proposer) {
    lastId++;
    entriesById.put(
        lastId, new Entry(lastId, workClass, scheduler.getNanos(), isResending, proposer));
    return lastId;
  }

  /** Handles the leader's notice that it has discarded a proposal. */
  public void onProposalShed(long proposalId) {
    Entry entry = entriesById.get(proposalId);
    // Work of the other classes is repeated, and so waits for its timeout.
    if (entry != null && entry.workClass.isSheddable()) {
      entriesById.remove(proposalId);
      if (entry.proposer.isAwaited(proposalId)) {
        entry.proposer.onShed();
      }
    }
  }

  /** Handles the leader's notice that the decision of a proposal waits for another event. */
  public void onProposalDeferred(long proposalId) {
    Entry entry = entriesById.get(proposalId);
    if (entry != null && !entry.isDeferred && entry.proposer.isAwaited(proposalId)) {
      // The time so far was spent in the network and in the leader's queue.
      recordLatency(entry, scheduler.getNanos());
      entry.isDeferred = true;
    }
  }

  public void onLeaderChanged() {
    checkProposals(/* areAllLost= */ true);
    timedOutEntries.clear();
    decisionLatencyNanos = 0;
  }

  private void checkProposals(boolean areAllLost) {
    long nowNanos = scheduler.getNanos();
    entriesById.values().removeIf(entry -> recordIfDecided(entry, nowNanos));
    List<Entry> lostEntries = new ArrayList<>();
    entriesById
        .values()
        .removeIf(entry -> (areAllLost || recordIfLost(entry, nowNanos)) && lostEntries.add(entry));
    isResending = true;
    lostEntries.forEach(entry -> entry.proposer.onLost());
    isResending = false;
  }

  private boolean recordIfDecided(Entry entry, long nowNanos) {
    if (entry.proposer.isAwaited(entry.id)) {
      return false;
    }
    // A timeout or a cancellation says nothing about the proposals before it.
    if (entry.proposer.isAbandoned(entry.id)) {
      return true;
    }
    int ordinal = entry.workClass.ordinal();
    lastDecisionNanos[ordinal] = nowNanos;
    if (!entry.isDeferred) {
      recordLatency(entry, nowNanos);
    }
    // The decision of a resent proposal may be that of its first copy, which overtook nothing.
    if (!entry.isResent) {
      newestDecidedIds[ordinal] = Math.max(newestDecidedIds[ordinal], entry.id);
    }
    return true;
  }

  private void recordLatency(Entry entry, long nowNanos) {
    // The decision may be that of a copy that timed out. Without that sample, a latency above the
    // timeout would never be measured.
    Entry timedOutEntry = timedOutEntries.remove(entry.workClass);
    long latencyNanos = nowNanos - Objects.requireNonNullElse(timedOutEntry, entry).sentNanos;
    // The leader delays background work on purpose.
    if (entry.workClass != WorkClass.BACKGROUND) {
      decisionLatencyNanos = Math.clamp(latencyNanos, decisionLatencyNanos, MAX_TIMEOUT_NANOS);
    }
  }

  private boolean recordIfLost(Entry entry, long nowNanos) {
    long ageNanos = nowNanos - entry.sentNanos;
    int ordinal = entry.workClass.ordinal();
    entry.overtakenCheckCount += newestDecidedIds[ordinal] > entry.id ? 1 : 0;
    if (ageNanos < entry.proposer.getTimeoutNanos()) {
      return false;
    }
    if (entry.overtakenCheckCount > REORDERING_CHECK_COUNT) {
      return true;
    }
    long timeoutNanos = Math.clamp(2 * decisionLatencyNanos, TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
    if (ageNanos < timeoutNanos || nowNanos - lastDecisionNanos[ordinal] < timeoutNanos) {
      return false;
    }
    if (!entry.isDeferred) {
      timedOutEntries.putIfAbsent(entry.workClass, entry);
    }
    return true;
  }
}
