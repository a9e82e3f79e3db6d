package org.netquorum.reservation;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.installation.InstallTracker;
import org.netquorum.reservation.state.DecisionListener;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.WorkClass;

/**
 * Takes an admitted write to its outcome: proposes each attempt, resends a lost one, and starts
 * another after a conflict.
 *
 * <p>Refusals go through the log too. That makes them as new as the request, and raises the fence
 * that stops a delayed attempt of the same call.
 */
final class WriteCoordinator implements DecisionListener {
  private static final long TIMEOUT_NANOS = 4_800_000_000L;
  private static final long RETRY_NANOS = 20_000_000L;

  /**
   * For this long after its arrival, a request that is not cancelled is assumed to have a waiting
   * caller, so that every applied write precedes it or is concurrent with it.
   */
  private static final long RECHECK_NANOS = 1_000_000_000L;

  /** The time allowed after a pause for reading a queued request, and then its cancellation. */
  private static final long CANCELLATION_NANOS = 50_000_000L;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final AttemptPlanner attempts;
  private final WriteReplier replier;
  private final PauseDetector pauses;
  private final AppliedIndexHistory appliedIndexes;
  private final ReservationCounters counters;
  private final Long2ObjectLinkedOpenHashMap<PendingWrite> writes =
      new Long2ObjectLinkedOpenHashMap<>();
  private final ProposalProgress progress;

  WriteCoordinator(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      SearchScheduler searches,
      StateLimit stateLimit,
      PathPlanner planner,
      InstallTracker installs,
      ReservationCounters counters) {
    this.counters = counters;
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    attempts =
        new AttemptPlanner(
            log,
            state,
            scheduler,
            searches,
            stateLimit,
            planner,
            installs,
            counters,
            this::propose,
            this::startAttempt);
    replier = new WriteReplier(log, state, stateLimit, installs, this::removeWrite);
    pauses = new PauseDetector(scheduler, state::getLastSequence);
    appliedIndexes = new AppliedIndexHistory(scheduler, state::getLastSequence);
    progress = new ProposalProgress(scheduler.getNanos());
    scheduler.repeat(100_000_000L, () -> checkTimeouts(false));
    log.addLeaderListener(() -> checkTimeouts(true));
  }

  void submitWrite(
      WriteRequest request,
      CompletableFuture<Optional<ReservationView>> reply,
      AdmissionLimiter.Permit permit) {
    PendingWrite write =
        new PendingWrite(request, reply, permit, scheduler.getNanos(), state.getLastSequence());
    PendingWrite earlier = writes.get(write.historyKey);
    if (earlier != null && !earlier.reply.isDone()) {
      reply.completeExceptionally(
          new NetquorumException(
              Reason.OUTCOME_UNKNOWN,
              "another attempt with request_id "
                  + Long.toUnsignedString(request.requestId())
                  + " is in progress; repeat the request"));
      return;
    }
    if (log.isOverloaded()) {
      reply.completeExceptionally(ReservationLog.createOverloadError());
      return;
    }
    if (pauses.mayHaveBacklog()) {
      write.mayBeDelayed = true;
      write.checkedIndex = pauses.getIndexBeforePause();
    }
    if (request.retryAgeMillis() > 0) {
      write.indexBeforeRequest =
          appliedIndexes.getIndexBeforeRequest(
              pauses.getNanosBeforePause(), request.retryAgeMillis());
    }
    // Attempt numbers continue, so that a result for the earlier call is not taken for this one's.
    write.attempt = earlier == null ? 0 : earlier.attempt;
    writes.put(write.historyKey, write);
    WriteRequest.Endpoints endpoints = request.endpoints();
    if (endpoints == null || endpoints.isKnown(state.getInventory())) {
      startAttempt(write);
    } else {
      startAfterInventoryRead(write);
    }
  }

  /** The read has its own future, so that its timeout cannot refuse a write that is proposed. */
  private void startAfterInventoryRead(PendingWrite write) {
    CompletableFuture<Boolean> read = new CompletableFuture<>();
    read.whenComplete((_, failure) -> {
      if (failure instanceof NetquorumException error) {
        write.fail(error);
      }
    });
    log.read(
        ReplicatedLog.ALL_KEYS,
        read,
        () -> {
          read.complete(true);
          startAttempt(write);
        });
  }

  private void startAttempt(PendingWrite write) {
    if (!isActive(write) || !requireLeader(write, () -> startAttempt(write))) {
      return;
    }
    if (!write.awaitedCancellation && mayHaveUnreadCancellation(write)) {
      write.awaitedCancellation = true;
      scheduler.schedule(CANCELLATION_NANOS, () -> startAttempt(write));
      return;
    }
    if (write.attempt > 0 && !mayBeAbandoned(write)) {
      write.checkedIndex = state.getLastSequence();
    }
    attempts.planAttempt(write);
  }

  /**
   * Returns whether a pause has just ended, and the id has a write that may have completed in it.
   * The caller may then have given up first, and its cancellation follows the request in the
   * socket.
   */
  private boolean mayHaveUnreadCancellation(PendingWrite write) {
    return pauses.getNanosSincePause() < CANCELLATION_NANOS
        && state.getLastWriteIndex(write.request.id())
            > appliedIndexes.getIndexBeforeRequest(write.arrivalNanos, /* retryAgeMillis= */ 0);
  }

  private void propose(PendingWrite write, Request attempt) {
    write.proposal = null;
    if (!isActive(write) || !requireLeader(write, () -> propose(write, attempt))) {
      return;
    }
    switch (log.propose(
        attempt.getKind() == Request.Kind.RELEASE ? WorkClass.RELEASE : WorkClass.REQUEST,
        Proposal.newBuilder().setRequest(attempt))) {
      case ACCEPTED -> {
        write.proposal = attempt;
        write.proposalNanos = scheduler.getNanos();
        write.unresolvedCount++;
      }
      case NO_QUORUM -> scheduler.schedule(RETRY_NANOS, () -> propose(write, attempt));
      case OVERLOADED ->
          write.fail(
              new NetquorumException(
                  Reason.OVERLOADED, "the log's proposal queue is full; retry later"));
    }
  }

  @Override
  public void onRequestDecided(
      long requestId, int attemptNumber, long checkedSequence, Outcome outcome) {
    PendingWrite write = writes.get(requestId);
    if (write == null || write.decided || write.reply.isDone()) {
      return;
    }
    if (write.unresolvedCount == 1) {
      progress.recordApplied(write.proposalNanos, scheduler.getNanos());
    }
    if (outcome.isFinal()) {
      write.decided = true;
      write.proposal = null;
      counters.recordDecidedWrite(write.attempt);
      replier.sendReply(write, state.getLastIndex(), outcome);
      return;
    }
    if (!write.isAwaited(attemptNumber, checkedSequence)) {
      return;
    }
    Request attempt = Objects.requireNonNull(write.proposal);
    write.unresolvedCount = 0;
    write.proposal = null;
    if (outcome == Outcome.EXPIRED) {
      write.reply.completeExceptionally(write.createRefusal(outcome, state));
      return;
    }
    if (outcome == Outcome.RELEASE_UNCONFIRMED) {
      write.fail(
          new NetquorumException(
              Reason.OVERLOADED,
              "id \""
                  + attempt.getId()
                  + "\" may fit once a source switch has confirmed a release; retry later"));
      return;
    }
    counters.increment(getRetryCause(attempt, outcome));
    if (write.firstAttemptIndex == 0) {
      write.firstAttemptIndex = state.getLastSequence();
    }
    if (outcome == Outcome.SUPERSEDED && mayBeAbandoned(write)) {
      write.fail(
          new NetquorumException(
              Reason.OVERLOADED,
              "the request may have been delayed past a later write to id \""
                  + attempt.getId()
                  + "\", and was discarded; repeat it if it still applies"));
      return;
    }
    scheduler.execute(() -> startAttempt(write));
  }

  /** Returns whether the caller may have stopped waiting without a cancellation that was read. */
  private boolean mayBeAbandoned(PendingWrite write) {
    return write.mayBeDelayed || pauses.mayHaveBacklog() || getAgeNanos(write) > RECHECK_NANOS;
  }

  private static Counter getRetryCause(Request attempt, Outcome outcome) {
    if (outcome == Outcome.SUPERSEDED) {
      return Counter.SUPERSEDED;
    }
    if (attempt.getCandidatesCount() > 0) {
      return Counter.PATH_CONFLICT;
    }
    if (attempt.hasRefusal()) {
      return Counter.REFUSAL_CONFLICT;
    }
    return attempt.hasDemand() ? Counter.BARRIER : Counter.RESIZE_CONFLICT;
  }

  private void removeWrite(PendingWrite write) {
    writes.remove(write.historyKey, write);
  }

  /** Returns whether the write may make a proposal; one whose caller has gone must not. */
  private static boolean isActive(PendingWrite write) {
    if (!write.decided && write.request.isCancelled().getAsBoolean()) {
      write.fail(
          new NetquorumException(Reason.OUTCOME_UNKNOWN, "the caller cancelled the request"));
    }
    return !write.decided && !write.reply.isDone();
  }

  /** Returns whether the log is ready; otherwise schedules {@code retry} or fails the write. */
  private boolean requireLeader(PendingWrite write, Runnable retry) {
    if (log.isReady()) {
      return true;
    }
    if (log.expectsLeader()) {
      scheduler.schedule(RETRY_NANOS, retry);
    } else {
      write.fail(ReservationLog.createNoQuorumError());
    }
    return false;
  }

  private void checkTimeouts(boolean leaderChanged) {
    for (PendingWrite write : List.copyOf(writes.values())) {
      if (getAgeNanos(write) > TIMEOUT_NANOS) {
        write.fail(
            new NetquorumException(
                Reason.OVERLOADED,
                "the write did not complete within " + TIMEOUT_NANOS / 1_000_000 + " ms"));
      }
      if (write.reply.isDone()) {
        removeWrite(write);
      } else if (write.proposal != null
          && (leaderChanged || progress.isLost(write.proposalNanos, scheduler.getNanos()))) {
        counters.increment(Counter.RESEND);
        propose(write, write.proposal);
      }
    }
  }

  private long getAgeNanos(PendingWrite write) {
    return scheduler.getNanos() - write.arrivalNanos;
  }
}
