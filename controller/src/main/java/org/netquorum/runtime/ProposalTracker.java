package org.netquorum.runtime;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides when a proposal that was sent to the leader counts as lost. Confined to one thread.
 *
 * <p>Resending a proposal that only waits in a backlog would multiply the load that caused the
 * backlog (journal/wan-measurements.md). The leader takes one controller's proposals of one {@link
 * WorkClass} in order. An overdue proposal is therefore lost only if a later one of its class has
 * been decided, or none has for {@link #TIMEOUT_NANOS}. A change of leader loses all of them.
 */
public final class ProposalTracker {
  /** Several times a commit across a continent. */
  public static final long TIMEOUT_NANOS = WorkScheduler.MAX_DELAY_NANOS / 3;

  private static final long CHECK_PERIOD_NANOS = TIMEOUT_NANOS / 10;

  /** The sender of a proposal. It gets at most one of {@link #onLost} and {@link #onShed}. */
  public interface Proposer {
    /** Returns false once the proposal is decided or no longer matters. Called periodically. */
    boolean isAwaited(long proposalId);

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

  private record Entry(
      long id, WorkClass workClass, long deadlineNanos, boolean isResent, Proposer proposer) {}

  private final Scheduler scheduler;
  private final Long2ObjectLinkedOpenHashMap<Entry> entriesById =
      new Long2ObjectLinkedOpenHashMap<>();

  // Both are indexed by the ordinal of the work class.
  private final long[] newestDecidedIds = new long[WorkClass.values().length];
  private final long[] lastDecisionNanos = new long[WorkClass.values().length];

  private long lastId;
  private boolean isResending;

  public ProposalTracker(Scheduler scheduler) {
    this.scheduler = scheduler;
    Arrays.fill(lastDecisionNanos, scheduler.getNanos());
    scheduler.repeat(CHECK_PERIOD_NANOS, () -> checkProposals(/* areAllLost= */ false));
  }

  /** Records a proposal that is about to be sent, and returns its id, which is positive. */
  public long trackProposal(WorkClass workClass, Proposer proposer) {
    long deadlineNanos = scheduler.getNanos() + proposer.getTimeoutNanos();
    lastId++;
    entriesById.put(lastId, new Entry(lastId, workClass, deadlineNanos, isResending, proposer));
    return lastId;
  }

  /** Handles the leader's notice that it has discarded a proposal. */
  public void onProposalShed(long proposalId) {
    Entry entry = entriesById.get(proposalId);
    // Work of the other classes is repeated, and so waits for its timeout.
    if (entry != null && entry.workClass().isSheddable()) {
      entriesById.remove(proposalId);
      if (entry.proposer().isAwaited(proposalId)) {
        entry.proposer().onShed();
      }
    }
  }

  public void onLeaderChanged() {
    checkProposals(/* areAllLost= */ true);
  }

  private void checkProposals(boolean areAllLost) {
    long nowNanos = scheduler.getNanos();
    entriesById.values().removeIf(entry -> recordIfDecided(entry, nowNanos));
    List<Entry> lostEntries = new ArrayList<>();
    entriesById
        .values()
        .removeIf(entry -> (areAllLost || isLost(entry, nowNanos)) && lostEntries.add(entry));
    isResending = true;
    lostEntries.forEach(entry -> entry.proposer().onLost());
    isResending = false;
  }

  private boolean recordIfDecided(Entry entry, long nowNanos) {
    if (entry.proposer().isAwaited(entry.id())) {
      return false;
    }
    int ordinal = entry.workClass().ordinal();
    lastDecisionNanos[ordinal] = nowNanos;
    // The decision of a resent proposal may be that of its first copy, which overtook nothing.
    if (!entry.isResent()) {
      newestDecidedIds[ordinal] = Math.max(newestDecidedIds[ordinal], entry.id());
    }
    return true;
  }

  private boolean isLost(Entry entry, long nowNanos) {
    int ordinal = entry.workClass().ordinal();
    return nowNanos >= entry.deadlineNanos()
        && (newestDecidedIds[ordinal] > entry.id()
            || nowNanos - lastDecisionNanos[ordinal] >= TIMEOUT_NANOS);
  }
}
