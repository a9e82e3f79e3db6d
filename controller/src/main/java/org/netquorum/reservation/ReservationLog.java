package org.netquorum.reservation;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.HeldReplies;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.admission.ProposalChannel;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Heap;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;

/**
 * The replicated log as the reservation class uses it, with bounds on the replies that wait for it.
 */
public final class ReservationLog {
  /**
   * Longer than an election, so that a change of leader delays requests instead of failing them.
   */
  private static final long LEADER_TIMEOUT_NANOS = 1_500_000_000L;

  private static final long READ_TIMEOUT_NANOS = 3_000_000_000L;
  private static final int MAX_HELD_REPLIES = 50_000;

  private record PendingRead(CompletableFuture<?> reply, long deadlineNanos) {}

  private final ReplicatedLog log;
  private final ReservationStateMachine state;
  private final ProposalChannel proposals;
  private final ProposalTracker tracker;
  private final Scheduler scheduler;
  private final Supplier<Heap> smallestHeap;
  private final ArrayDeque<PendingRead> reads = new ArrayDeque<>();
  private final HeldReplies heldReplies;
  private final RemovalBarrier removals;

  private long lastReadyNanos;
  private int heldReplyCount;

  public ReservationLog(
      ReplicatedLog log,
      ReservationStateMachine state,
      RemovalBarrier removals,
      ProposalChannel proposals,
      Scheduler scheduler,
      Supplier<Heap> smallestHeap) {
    this.smallestHeap = smallestHeap;
    this.proposals = proposals;
    this.log = log;
    this.state = state;
    heldReplies = new HeldReplies(log, StateClass.RESERVATION);
    this.removals = removals;
    this.scheduler = scheduler;
    tracker = new ProposalTracker(scheduler);
    proposals.setShedListener(tracker::onProposalShed);
    proposals.setDeferralListener(tracker::onProposalDeferred);
    log.addListener(
        new ReplicatedLog.Listener() {
          @Override
          public void onProposalTargetChanged() {
            tracker.onLeaderChanged();
          }
        });
    lastReadyNanos = scheduler.getNanos();
    scheduler.repeat(
        100_000_000L,
        () -> {
          expectsLeader();
          expireReads();
        });
  }

  public static ApiException createNoQuorumError() {
    return new ApiException(
        Reason.NO_QUORUM,
        "this controller has no quorum; \"netquorum status\" names the controllers awaited");
  }

  public static ApiException createOverloadError() {
    return new ApiException(
        Reason.OVERLOADED, MAX_HELD_REPLIES + " replies already wait for a quorum");
  }

  public boolean isReady() {
    return log.isReady();
  }

  /**
   * Returns whether the log is ready, or may soon be: a majority is alive, and an election or this
   * controller's start is recent.
   */
  public boolean expectsLeader() {
    if (log.isReady()) {
      lastReadyNanos = scheduler.getNanos();
      return true;
    }
    return scheduler.getNanos() - lastReadyNanos < LEADER_TIMEOUT_NANOS
        && log.isMajorityReachable();
  }

  public List<String> getMemberRegions() {
    return log.getMembers().stream().map(Member::region).toList();
  }

  public boolean isOverloaded() {
    return heldReplyCount + heldReplies.getCount() >= MAX_HELD_REPLIES;
  }

  public long getAppliedIndex() {
    return log.getAppliedIndex();
  }

  /**
   * Sends {@code proposal} to the leader, and returns its id. Without a proposal target it is lost,
   * which {@code proposer} learns like any other loss.
   */
  public long propose(
      WorkClass workClass, Proposal.Builder proposal, ProposalTracker.Proposer proposer) {
    long id = tracker.trackProposal(workClass, proposer);
    int targetId = log.getProposalTargetId();
    if (targetId != 0) {
      proposal.setSmallestHeapBytes(smallestHeap.get().getSizeBytes());
      proposals.send(targetId, proposal.setId(id).setWorkClass(workClass.ordinal()).build());
    }
    return id;
  }

  /** See {@link ProposalTracker#getDecisionLatencyNanos}. */
  public long getDecisionLatencyNanos() {
    return tracker.getDecisionLatencyNanos();
  }

  /** Runs {@code action} once the whole local state is linearizable, or fails {@code reply}. */
  public void readState(CompletableFuture<?> reply, Runnable action) {
    read(ReplicatedLog.ALL_KEYS, state::hasUnconfirmedRecords, reply, action);
  }

  /** As {@link #readState}, for the record of {@code id}. */
  public void readRecord(String id, CompletableFuture<?> reply, Runnable action) {
    read(ReservationKeys.hashId(id), () -> isUnconfirmed(id), reply, action);
  }

  private boolean isUnconfirmed(String id) {
    EncodedRecord record = state.viewRecord(state.getState().findSlot(id));
    return record != null && !record.isConfirmed();
  }

  /**
   * A write is answered as soon as its confirmation is committed. So a read that finds a record
   * unconfirmed must cover the committed entries, not only the visible ones.
   */
  private void read(
      long key, BooleanSupplier isUnconfirmed, CompletableFuture<?> reply, Runnable action) {
    if (isOverloaded()) {
      reply.completeExceptionally(createOverloadError());
      return;
    }
    heldReplyCount++;
    reads.add(new PendingRead(reply, scheduler.getNanos() + READ_TIMEOUT_NANOS));
    log.read(
        StateClass.RESERVATION,
        key,
        isUnconfirmed,
        confirmed -> {
          heldReplyCount--;
          if (confirmed) {
            action.run();
          } else {
            reply.completeExceptionally(createNoQuorumError());
          }
        });
  }

  /** Fails the reads whose state the write quorum has not acknowledged in time. */
  private void expireReads() {
    while (!reads.isEmpty()
        && (reads.peek().reply().isDone()
            || reads.peek().deadlineNanos() <= scheduler.getNanos())) {
      CompletableFuture<?> reply = reads.remove().reply();
      if (!reply.isDone()) {
        reply.completeExceptionally(createNoQuorumError());
      }
    }
  }

  /**
   * Discards {@code action} if {@code reply} completes before the write quorum holds {@code index}.
   */
  public void runWhenVisible(long index, CompletableFuture<?> reply, Runnable action) {
    heldReplies.runWhenVisible(index, reply, action);
  }

  /** For a reply that reveals the inventory; see {@link RemovalBarrier}. */
  public void runWhenVisibleInBothClasses(long index, CompletableFuture<?> reply, Runnable action) {
    removals.runAfterRemovals(() -> runWhenVisible(index, reply, action));
  }

  /** See {@link RemovalBarrier#runAfterPause}. */
  public void runAfterRemovalPause(Runnable action) {
    removals.runAfterPause(action);
  }
}
