package org.netquorum.reservation;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.client.NetquorumException;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.state.CommandListener;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Command;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.routing.PathResult;

/**
 * Takes a reserve, resize or release from its arrival to its reply: plans a path, proposes it,
 * plans again after a conflict, and replies once the outcome is visible.
 *
 * <p>Refusals go through the log too. That makes them as new as the request, and leaves the
 * tombstone that stops a delayed attempt of the same call.
 */
final class WriteCoordinator implements CommandListener {
  private static final int MAX_PENDING_WRITES = 4096;
  private static final int MAX_PENDING_SEARCHES = 1024;

  private static final long TIMEOUT_NANOS = 4_800_000_000L;
  private static final long RETRY_NANOS = 20_000_000L;
  private static final long STALE_VIEW_TIMEOUT_NANOS = 1_500_000_000L;
  private static final long STALE_VIEW_RETRY_NANOS = 100_000_000L;

  /**
   * A tombstone that a request meets this soon after its arrival precedes it or is concurrent with
   * it.
   */
  private static final long RECHECK_NANOS = 1_000_000_000L;

  /** New writes are refused while this many have waited {@link #LATE_NANOS} for the log. */
  private static final int MAX_LATE_WRITES = 32;

  private static final long LATE_NANOS = 1_000_000_000L;

  /** Concurrent writes are assumed to take up to this fraction of a link's capacity. */
  private static final int CONTENDED_CAPACITY_DIVISOR = 50;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final Executor searchPool;
  private final PathPlanner planner;
  private final WriteReplier replier;
  private final PauseDetector pauses;
  private final AppliedIndexHistory appliedIndexes;
  private final ReservationCounters counters;
  private final Long2ObjectLinkedOpenHashMap<PendingWrite> writes =
      new Long2ObjectLinkedOpenHashMap<>();
  private final ProposalProgress progress;
  private int pendingSearchCount;
  private int lateWriteCount;

  WriteCoordinator(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      Executor searchPool,
      PathPlanner planner,
      InstallTracker installs,
      ReservationCounters counters) {
    this.counters = counters;
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.searchPool = searchPool;
    this.planner = planner;
    replier = new WriteReplier(log, state, installs, this::removeWrite);
    pauses = new PauseDetector(scheduler, log::getAppliedIndex);
    appliedIndexes = new AppliedIndexHistory(scheduler, log::getAppliedIndex);
    progress = new ProposalProgress(scheduler.getNanos());
    scheduler.repeat(100_000_000L, () -> checkTimeouts(false));
    log.addLeaderListener(() -> checkTimeouts(true));
  }

  void submitWrite(WriteRequest request, CompletableFuture<Optional<ReservationView>> reply) {
    PendingWrite write =
        new PendingWrite(request, reply, scheduler.getNanos(), log.getAppliedIndex());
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
    if (writes.size() >= MAX_PENDING_WRITES
        || pendingSearchCount >= MAX_PENDING_SEARCHES
        || (lateWriteCount >= MAX_LATE_WRITES && log.isReady())
        || log.isOverloaded()) {
      reply.completeExceptionally(
          new NetquorumException(
              Reason.OVERLOADED,
              "this controller has " + writes.size() + " writes in progress; retry later"));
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
    WriteRequest request = write.request;
    if (!isActive(write) || !requireLeader(write, () -> startAttempt(write))) {
      return;
    }
    ReservationRecord record = state.findRecord(request.id());
    try {
      write.demand =
          request.endpoints() != null
              ? request.endpoints().resolve(state.getInventory())
              : record == null ? null : record.demand();
      // Every attempt checks, since the inventory may have changed after the previous one.
      if (request.endpoints() != null && record == null) {
        request.endpoints().checkEgressPort(state.getInventory());
      }
    } catch (NetquorumException invalidEndpoints) {
      write.fail(invalidEndpoints);
      return;
    }
    Demand demand = write.demand;
    Request.Builder attempt =
        Request.newBuilder()
            .setKind(request.kind())
            .setId(request.id())
            .setRequestId(write.historyKey)
            .setAttempt(++write.attempt)
            .setCheckedIndex(write.checkedIndex)
            .setBandwidthMbps(request.bandwidthMbps());
    if (request.retryAgeMillis() > 0) {
      attempt.setIndexBeforeRequest(write.indexBeforeRequest);
    }
    boolean needsSearch = needsSearch(request, record);
    if (demand != null && (needsSearch || request.kind() == Request.Kind.RESERVE)) {
      attempt.setDemand(WireValues.encodeDemand(demand));
    }
    if (demand == null || !needsSearch) {
      propose(write, attempt.build());
      return;
    }
    if (record != null && !record.canAddPath()) {
      counters.increment(Counter.PATH_LIMIT);
      scheduler.schedule(5 * RETRY_NANOS, () -> startAttempt(write));
      return;
    }
    LinkBookings bookings = state.getBookings();
    pendingSearchCount++;
    searchPool.execute(() -> {
      PathPlanner.Plan plan =
          planner.planPath(
              bookings,
              demand,
              request.bandwidthMbps(),
              record == null ? List.of() : record.paths(),
              link -> bookings.getInventory().getCapacityMbps(link) / CONTENDED_CAPACITY_DIVISOR);
      scheduler.execute(() -> {
        pendingSearchCount--;
        boolean hasPath = record != null && record.getCurrentPath() != null;
        proposePlan(write, attempt, plan, hasPath);
      });
    });
  }

  private boolean needsSearch(WriteRequest request, @Nullable ReservationRecord record) {
    if (record == null || request.kind() != Request.Kind.RESIZE) {
      return record == null && request.kind() == Request.Kind.RESERVE;
    }
    PathVersion current = record.getCurrentPath();
    return current == null
        || !state
            .getBookings()
            .hasCapacity(current.links(), request.bandwidthMbps(), record.paths());
  }

  /**
   * {@code hasPath} is true for a resize of a reservation that has a path within its delay bound.
   */
  private void proposePlan(
      PendingWrite write, Request.Builder attempt, PathPlanner.Plan plan, boolean hasPath) {
    switch (plan.result()) {
      case PathResult.Found _ -> attempt.addAllCandidates(plan.candidates());
      case PathResult.NoPath _ -> attempt.setRefusal(Refusal.newBuilder().setNoPath(!hasPath));
      case PathResult.NoCapacity(int[] fullLinks) -> {
        // The links prove a refusal that was computed on older state. After a barrier none are
        // needed.
        if (write.passedBarrier) {
          attempt.setRefusal(Refusal.getDefaultInstance());
        } else if (fullLinks.length <= PathPlanner.MAX_REFUSAL_LINKS) {
          attempt.setRefusal(PathPlanner.createRefusal(fullLinks));
        }
      }
      case PathResult.StaleView _ -> {
        if (getAgeNanos(write) < STALE_VIEW_TIMEOUT_NANOS) {
          counters.increment(Counter.STALE_VIEW);
          // A search that meets stale links is long, and overload is a common cause of them.
          scheduler.schedule(
              STALE_VIEW_RETRY_NANOS + getAgeNanos(write) / 2, () -> startAttempt(write));
        } else {
          write.fail(
              log.isReady()
                  ? new NetquorumException(
                      Reason.STALE_VIEW,
                      "links whose state is older than 500 ms might hold a path for id \""
                          + write.request.id()
                          + "\"")
                  : ReservationLog.createNoQuorumError());
        }
        return;
      }
    }
    propose(write, attempt.setInventoryRevision(plan.inventoryRevision()).build());
  }

  private void propose(PendingWrite write, Request attempt) {
    write.proposal = null;
    if (!isActive(write) || !requireLeader(write, () -> propose(write, attempt))) {
      return;
    }
    switch (log.propose(
        new long[] {ReservationKeys.hashId(attempt.getId())},
        Command.newBuilder().setRequest(attempt))) {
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
  public void onRequestApplied(
      long index, Request attempt, Outcome outcome, @Nullable ReservationRecord before) {
    PendingWrite write = writes.get(attempt.getRequestId());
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
      replier.sendReply(write, index, outcome, before);
      return;
    }
    if (!write.isAwaited(attempt)) {
      return;
    }
    write.unresolvedCount--;
    write.proposal = null;
    if (outcome == Outcome.EXPIRED) {
      write.reply.completeExceptionally(write.createRefusal(outcome, state));
      return;
    }
    counters.increment(getRetryCause(attempt, outcome));
    write.passedBarrier |= attempt.getCandidatesCount() == 0;
    if (outcome == Outcome.SUPERSEDED) {
      if (write.mayBeDelayed || getAgeNanos(write) > RECHECK_NANOS) {
        write.fail(
            new NetquorumException(
                Reason.OVERLOADED,
                "the request was delayed past a later release or refusal of id \""
                    + attempt.getId()
                    + "\", and was discarded"));
        return;
      }
      write.checkedIndex = index;
    }
    scheduler.execute(() -> startAttempt(write));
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
    lateWriteCount = 0;
    for (PendingWrite write : List.copyOf(writes.values())) {
      if (getAgeNanos(write) > TIMEOUT_NANOS) {
        write.fail(
            new NetquorumException(
                Reason.OVERLOADED,
                "the write did not complete within " + TIMEOUT_NANOS / 1_000_000 + " ms"));
      }
      if (write.reply.isDone()) {
        removeWrite(write);
      } else if (write.proposal != null) {
        lateWriteCount += getAgeNanos(write) > LATE_NANOS ? 1 : 0;
        if (leaderChanged || progress.isLost(write.proposalNanos, scheduler.getNanos())) {
          counters.increment(Counter.RESEND);
          propose(write, write.proposal);
        }
      }
    }
  }

  private long getAgeNanos(PendingWrite write) {
    return scheduler.getNanos() - write.arrivalNanos;
  }
}
