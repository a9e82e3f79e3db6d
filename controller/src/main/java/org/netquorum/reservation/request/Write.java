package org.netquorum.reservation.request;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.PathPlanner.Plan;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.state.ExcludedLinks;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.Resize;
import org.netquorum.reservation.wire.Request;
import org.netquorum.routing.PathResult;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.InFlightWindow;
import org.netquorum.runtime.Job;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.WorkClass;

/**
 * The state machine of one reserve, resize or release at the controller that received it.
 *
 * <pre>{@code
 *                 +---- rejected attempt -----+
 *                 v                           |
 * QUEUED --> (start an attempt) ---------> PROPOSED --> DECIDED
 *               ^  |       |                  ^
 *               |  v       v                  |
 *             WAITING <-- SEARCHING ----------+
 * }</pre>
 *
 * <p>An error or the timeout leads from every phase to {@code FAILED}.
 *
 * <p>An API thread creates the write, and a search thread runs its {@link SearchJob}s. Everything
 * else happens on the state thread. A reserve is searched as it leaves the queue, so it normally
 * arrives there with its path. Refusals are proposed too: that makes them as new as the request,
 * and raises the fence that stops a delayed attempt of the same call.
 *
 * <p>{@link WriteAttempts} talks to the leader, {@link WriteReply} answers the caller, and {@link
 * WritePermit} is the flow control.
 */
final class Write implements ProposalTracker.Proposer {
  /** Leaves time to send the reply within the 5 s that the API promises. */
  static final long TIMEOUT_NANOS = 4_800_000_000L;

  private static final long LEADER_POLL_NANOS = 10_000_000L;
  private static final long RETRY_DELAY_NANOS = 100_000_000L;

  /** A search that fails across stale regions visits all switches on its side of them. */
  private static final long LONG_SEARCH_RETRY_DELAY_NANOS = 500_000_000L;

  private enum Phase {
    /** In the scheduler's queue, or in its first {@link SearchJob}. */
    QUEUED,
    /** Waits for a timer or a read, after which it starts an attempt. */
    WAITING,
    SEARCHING,
    /** An attempt is on its way through the leader and the log. */
    PROPOSED,
    /** The outcome is final. The reply waits for the switches or for the write quorum. */
    DECIDED,
    FAILED
  }

  private final WriteContext context;
  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final WriteDispatcher dispatcher;
  private final WriteStart start;
  private final ClientId client;
  private final WriteRequest request;
  private final WriteKeys keys;
  private final WritePermit permit;
  private final WriteAttempts attempts;
  private final WriteReply reply;

  /** Follows the arrival of the request, which {@code start.nanos()} can precede by a pause. */
  private final long arrivalNanos;

  private Phase phase = Phase.QUEUED;
  private @Nullable Demand demand;
  private long proposalNanos;

  /** Whether it has tried to preempt on the fresh links, after a free path stayed uncertain. */
  private boolean hasIgnoredUncertainLinks;

  /** The result of the last search that was proposed. */
  private @Nullable Plan proposedPlan;

  Write(
      WriteContext context,
      WriteDispatcher dispatcher,
      ClientId client,
      WriteRequest request,
      WriteStart start,
      CompletableFuture<Optional<ReservationView>> future) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.start = start;
    this.client = client;
    this.request = request;
    arrivalNanos = context.stateThread().getNanos();
    log = context.log();
    state = context.state();
    keys = WriteKeys.computeKeys(request);
    permit =
        new WritePermit(
            context, dispatcher.getSwitchLimits(), dispatcher.getTakeovers(), client, request);
    attempts = new WriteAttempts(context, request, start, keys.historyKey());
    reply = new WriteReply(context, request, keys, permit, start.nanos(), future);
  }

  long getQualifiedKey() {
    return keys.getQualifiedKey();
  }

  boolean isAnswered() {
    return reply.isSent();
  }

  String describeProgress() {
    return permit.isHeld() ? phase.name() : phase + " without a slot";
  }

  boolean hasEnded() {
    return isAnswered() && !permit.isHeld();
  }

  /** Throws {@code OVERLOADED} if the client has filled its share of the queue. */
  void enqueue() {
    if (!new SearchJob(null, /* isLong= */ false, /* acquiresSlot= */ true).trySubmit()) {
      throw WriteErrors.createQueueFullError();
    }
  }

  /** One visit to a search pool. It uses only the final fields of the write there. */
  private final class SearchJob implements Job {
    private final boolean isLong;

    /** Whether the job waits for a slot of the window, which the write then holds. */
    private final boolean acquiresSlot;

    private @Nullable WriteSearch search;

    /** Null if there was no search, or it exceeded its budget. */
    private @Nullable Plan plan;

    private int @Nullable [] awaitedLinks;

    /** {@code search} is null in the first job, which derives it from a reserve's endpoints. */
    SearchJob(@Nullable WriteSearch search, boolean isLong, boolean acquiresSlot) {
      this.search = search;
      this.isLong = isLong;
      this.acquiresSlot = acquiresSlot;
    }

    boolean trySubmit() {
      return (isLong ? context.longSearches() : context.searches())
          .trySubmit(acquiresSlot ? request.getWorkClass() : WorkClass.RETRY, client, this);
    }

    @Override
    public void run() {
      if (request.isCancelled().getAsBoolean()) {
        return;
      }
      if (search == null && request.endpoints() != null) {
        LinkBookings bookings = state.getBookings();
        Demand resolved = request.endpoints().findDemand(bookings.getInventory());
        if (resolved != null) {
          search =
              new WriteSearch(
                  bookings,
                  resolved,
                  request.bandwidthMbps(),
                  null,
                  request.grant().highestPriority(),
                  /* ignoresUncertainLinks= */ false);
        }
      }
      if (search != null) {
        PathPlanner planner = context.planner().withAgesAt(arrivalNanos);
        plan =
            isLong
                ? search.runLongSearch(planner, context.stateThread()::getNanos, request.isDryRun())
                : search.runShortSearch(planner, request.isDryRun());
        if (plan != null && plan.result() instanceof PathResult.StaleView) {
          awaitedLinks = search.findAwaitedLinks(planner);
        }
      }
    }

    @Override
    public void onCompleted() {
      if (acquiresSlot) {
        permit.acquireSlot();
      }
      if (phase == Phase.QUEUED) {
        startWrite(this);
      } else if (phase != Phase.SEARCHING) {
        permit.suspendSlot();
      } else if (checkMayPropose()) {
        finishSearch(this);
      }
    }

    @Override
    public void onShed() {
      if (phase == Phase.QUEUED || phase == Phase.SEARCHING) {
        failWrite(
            log.isReady()
                ? WriteErrors.createShedError(isLong ? "a long path search" : "this controller")
                : ReservationLog.createNoQuorumError());
      }
    }
  }

  // QUEUED

  private void startWrite(SearchJob firstJob) {
    Write earlier = dispatcher.findWrite(getQualifiedKey());
    if (earlier != null && !earlier.reply.isDone()) {
      failWrite(WriteErrors.createInProgressError(request));
      return;
    }
    dispatcher.addWrite(this);
    if (log.isOverloaded()) {
      failWrite(ReservationLog.createOverloadError());
      return;
    }
    // A name may be refused, or a path called the best, only in a state as new as the request.
    if ((request.endpoints() == null
            ? request.edit().exclusions() != null || request.edit().reroutes()
            : firstJob.search == null)
        && !request.isCancelled().getAsBoolean()) {
      readInventory();
    } else {
      startAttempt(firstJob);
    }
  }

  // WAITING

  /** The read has its own future, so that its timeout cannot refuse a write that is proposed. */
  private void readInventory() {
    phase = Phase.WAITING;
    CompletableFuture<Boolean> read = new CompletableFuture<>();
    read.whenComplete((_, failure) -> {
      if (failure instanceof ApiException error) {
        failWrite(error);
      }
    });
    log.readState(
        read,
        () -> {
          read.complete(true);
          endWait();
        });
  }

  private void startAttemptAfter(long delayNanos) {
    phase = Phase.WAITING;
    context.stateThread().schedule(delayNanos, this::endWait);
  }

  private void endWait() {
    if (phase == Phase.WAITING) {
      startAttempt(null);
    }
  }

  /** Uses the search of {@code firstJob} if the attempt needs one and the inventory is the same. */
  private void startAttempt(@Nullable SearchJob firstJob) {
    if (!checkMayPropose()) {
      return;
    }
    LinkBookings bookings = state.getBookings();
    Inventory inventory = bookings.getInventory();
    WriteSearch finished = firstJob == null ? null : firstJob.search;
    if (finished != null && !finished.isBasedOn(inventory)) {
      finished = null;
    }
    WriteRequest.Endpoints endpoints = request.endpoints();
    Resize resize = findResize();
    ReservationRecord record = resize == null ? null : resize.record();
    if (endpoints == null) {
      demand = resize == null ? null : resize.record().demand();
      String problem =
          demand == null || request.edit().exclusions() == null
              ? null
              : ExcludedLinks.describeWrongName(inventory, demand);
      if (problem != null) {
        if (wasApplied()) {
          // The names were valid for an earlier attempt, whose outcome the leader repeats.
          proposeAttempt(attempts.createAttempt(dispatcher.allocateAttemptId(), demand));
        } else {
          refuseNames(Arguments.createError(problem));
        }
        return;
      }
    } else {
      record = findOwnRecord();
      try {
        demand = finished == null ? endpoints.resolve(inventory) : finished.demand();
        if (record == null) {
          endpoints.checkPorts(inventory, context.planner().getSwitchStates());
        }
      } catch (ApiException error) {
        refuseEndpoints(error);
        return;
      }
      int blockedSwitch =
          record == null ? dispatcher.getSwitchLimits().findBlockedEndpoint(demand, client) : -1;
      if (blockedSwitch >= 0) {
        failWrite(WriteErrors.createBlockedError(inventory.getSwitch(blockedSwitch).id()));
        return;
      }
    }
    if (demand == null || !(endpoints == null ? needsSearch(resize) : record == null)) {
      proposeAttempt(attempts.createAttempt(dispatcher.allocateAttemptId(), demand));
    } else if (record != null && !record.canAddPath()) {
      context.counters().increment(Counter.PATH_LIMIT);
      waitForConfirmation();
    } else if (firstJob != null && finished != null) {
      finishSearch(firstJob);
    } else {
      startSearch(createSearch(demand), /* isLong= */ false);
    }
  }

  /** Returns whether the write may go on now. If not, it has failed or waits for a leader. */
  private boolean checkMayPropose() {
    if (request.isCancelled().getAsBoolean()) {
      failWrite(new ApiException(Reason.OUTCOME_UNKNOWN, "the caller cancelled the request"));
    } else if (getAgeNanos() > TIMEOUT_NANOS) {
      failWrite(WriteErrors.createTimeoutError());
    } else if (log.isReady()) {
      return true;
    } else if (!log.expectsLeader()) {
      failWrite(ReservationLog.createNoQuorumError());
    } else if (phase == Phase.PROPOSED) {
      long lostProposalId = attempts.getProposalId();
      context.stateThread().schedule(LEADER_POLL_NANOS, () -> resendProposal(lostProposalId));
    } else {
      startAttemptAfter(LEADER_POLL_NANOS);
    }
    return false;
  }

  /** Refuses a reserve whose endpoints no existing reservation can have. */
  private void refuseEndpoints(ApiException error) {
    if (wasApplied()) {
      // An earlier attempt took effect, and its reservation ended before the inventory changed.
      phase = Phase.DECIDED;
      reply.sendReleasedError();
    } else {
      refuseNames(error);
    }
  }

  private void refuseNames(ApiException error) {
    phase = Phase.WAITING;
    reply.runWhenVisible(state.getInventory().getLogIndex(), () -> failWrite(error));
  }

  private boolean wasApplied() {
    return state.wasApplied(keys.computeOutcomeKey(state.getState()), keys.idKey());
  }

  /** The record of another tenant must not influence the reply. */
  private @Nullable ReservationRecord findOwnRecord() {
    ReservationRecord record = state.findRecord(request.id());
    return record != null && request.grant().includesTenant(record.demand().options().tenant())
        ? record
        : null;
  }

  /** Returns null unless this is a resize of a record that exists. */
  private @Nullable Resize findResize() {
    ReservationRecord record = request.kind() == Request.Kind.RESIZE ? findOwnRecord() : null;
    return record == null ? null : Resize.of(record, request.bandwidthMbps(), request.edit());
  }

  private WriteSearch createSearch(Demand searched) {
    Resize resize = findResize();
    return new WriteSearch(
        state.getBookings(),
        searched,
        resize == null ? request.bandwidthMbps() : resize.bandwidthMbps(),
        resize,
        request.grant().highestPriority(),
        /* ignoresUncertainLinks= */ false);
  }

  private boolean needsSearch(@Nullable Resize resize) {
    if (resize == null) {
      return false;
    }
    ReservationRecord record = resize.record();
    long expectedRevision = request.expectedRevision();
    boolean isOutdated =
        expectedRevision != 0
            && expectedRevision < record.revision()
            && !record.matchesRevision(expectedRevision);
    return !isOutdated
        && !resize.keepsPath(state.getBookings())
        && (record.canAddPath() || !resize.isPathOptional());
  }

  /**
   * Waits for the source switch to confirm a path. Overload delays that too, so the write leaves
   * its window at once only if an endpoint is known to be unreachable.
   */
  private void waitForConfirmation() {
    if (findUnreachableEndpoint() >= 0 || getAgeNanos() > InFlightWindow.TARGET_LATENCY_NANOS) {
      permit.suspendSlot();
    }
    startAttemptAfter(RETRY_DELAY_NANOS);
  }

  // SEARCHING

  private void startSearch(WriteSearch search, boolean isLong) {
    phase = Phase.SEARCHING;
    if (isLong) {
      // Long searches have their own bounded queue, and would otherwise fill the window.
      permit.suspendSlot();
    }
    // The writes that have left the window may all continue at once, so they queue for it again.
    if (!new SearchJob(search, isLong, /* acquiresSlot= */ !isLong && !permit.isHeld())
        .trySubmit()) {
      failWrite(WriteErrors.createQueueFullError());
    }
  }

  private void finishSearch(SearchJob job) {
    WriteSearch search = Objects.requireNonNull(job.search);
    Resize resize = search.resize();
    Plan plan = job.plan;
    if (plan == null && job.isLong) {
      failWrite(WriteErrors.createSearchTimeoutError());
    } else if (plan == null) {
      startSearch(search, /* isLong= */ true);
    } else if (plan.result() instanceof PathResult.StaleView
        && (resize == null || !resize.isPathOptional())) {
      waitForFreshView(search, job);
    } else {
      Inventory inventory = search.bookings().getInventory();
      int blockedSwitch =
          resize == null && !plan.candidates().isEmpty()
              ? dispatcher
                  .getSwitchLimits()
                  .findBlockedHop(plan.candidates().getFirst(), inventory, client)
              : -1;
      if (blockedSwitch >= 0) {
        failWrite(WriteErrors.createBlockedError(inventory.getSwitch(blockedSwitch).id()));
        return;
      }
      proposedPlan = plan;
      proposeAttempt(attempts.createAttempt(dispatcher.allocateAttemptId(), search, plan));
    }
  }

  /** The write has started no work yet, so it holds no slot meanwhile. */
  private void waitForFreshView(WriteSearch search, SearchJob job) {
    long ageNanos = getAgeNanos();
    if (ageNanos < PathPlanner.STALE_VIEW_TIMEOUT_NANOS) {
      context.counters().increment(Counter.STALE_VIEW);
      permit.suspendSlot();
      phase = Phase.WAITING;
      dispatcher
          .getFreshViewWaits()
          .addWait(
              search.demand(),
              job.awaitedLinks,
              arrivalNanos,
              (job.isLong ? LONG_SEARCH_RETRY_DELAY_NANOS : RETRY_DELAY_NANOS) + ageNanos / 2,
              PathPlanner.STALE_VIEW_TIMEOUT_NANOS - ageNanos,
              this::endWait);
    } else if (!hasIgnoredUncertainLinks
        && search.mayPreempt()
        && state.getState().getClusterVersion() >= VersionRange.SECOND_VERSION) {
      hasIgnoredUncertainLinks = true;
      startSearch(search.ignoreUncertainLinks(), /* isLong= */ false);
    } else {
      failWrite(
          WriteErrors.createStaleViewError(
              request, state.getInventory(), findUnreachableEndpoint()));
    }
  }

  // PROPOSED

  private void proposeAttempt(Request.Builder attempt) {
    attempts.startAttempt(attempt.build());
    phase = Phase.PROPOSED;
    proposalNanos = context.stateThread().getNanos();
    permit.resumeSlot();
    attempts.sendCopy(this);
  }

  @Override
  public boolean isAwaited(long trackedId) {
    return phase == Phase.PROPOSED && trackedId == attempts.getProposalId();
  }

  @Override
  public boolean isAbandoned(long trackedId) {
    return attempts.isUndecided(trackedId);
  }

  @Override
  public void onLost() {
    resendProposal(attempts.getProposalId());
  }

  private void resendProposal(long lostProposalId) {
    if (isAwaited(lostProposalId) && checkMayPropose()) {
      context.counters().increment(Counter.RESEND);
      attempts.sendCopy(this);
    }
  }

  @Override
  public void onShed() {
    attempts.recordShedCopy();
    failWrite(WriteErrors.createShedError("the leader"));
  }

  /** Call it while the decision is applied. */
  void onDecided(int attemptId, long checkedSequence, Outcome outcome) {
    if (phase != Phase.PROPOSED || !attempts.tryEndAttempt(attemptId, checkedSequence, outcome)) {
      return;
    }
    if (outcome == Outcome.APPLIED) {
      phase = Phase.DECIDED;
      if (request.isDryRun()) {
        reply.sendPreview(Objects.requireNonNull(demand), proposedPlan);
      } else {
        reply.sendResult(demand, proposalNanos);
      }
    } else if (outcome.isFinal()) {
      phase = Phase.DECIDED;
      sendRefusal(outcome);
    } else if (outcome == Outcome.CONFLICT) {
      // The next attempt should see the rest of the block.
      phase = Phase.WAITING;
      context.stateThread().execute(this::endWait);
    } else if (outcome == Outcome.SUPERSEDED) {
      failWrite(start.fence().createRefusal("id \"" + request.getCallerId() + "\""));
    } else {
      failWrite(WriteErrors.createRefusal(outcome, request, context));
    }
  }

  // DECIDED

  private void sendRefusal(Outcome outcome) {
    long index = state.getLastIndex();
    if (demand == null || (outcome != Outcome.NO_PATH && outcome != Outcome.NO_CAPACITY)) {
      reply.sendRefusal(index, WriteErrors.createRefusal(outcome, request, context));
      return;
    }
    var analysis = new RefusalAnalysis(context.planner(), createSearch(demand), proposedPlan);
    Reason reason = outcome == Outcome.NO_PATH ? Reason.NO_PATH : Reason.NO_CAPACITY;
    dispatcher
        .getExplainer()
        .explainRefusal(analysis, reason, client, request.isDryRun())
        // The figures reveal the bookings up to now.
        .thenAccept(error ->
            reply.sendRefusal(
                state.getLastIndex(),
                request.grant().canReadNetwork()
                    ? error
                    : TenantErrors.hideNetwork(error, request, analysis.needsStandby())));
  }

  // FAILED

  /** Answers {@code error} if the write certainly has no effect, else {@code OUTCOME_UNKNOWN}. */
  private void failWrite(ApiException error) {
    boolean mayHaveEffect =
        !request.isDryRun() && (attempts.mayHaveEffect() || phase == Phase.DECIDED);
    if (!reply.isSent()) {
      dispatcher.recordFailure(error.getReason() + " while " + phase);
    }
    phase = Phase.FAILED;
    reply.sendFailure(
        mayHaveEffect ? WriteErrors.createUnknownOutcomeError(request, error) : error);
  }

  /** Enforces the timeout. See {@link WritePermit#checkProgress} for {@code slotKeys}. */
  void checkProgress(long nowNanos, IntSet slotKeys) {
    long ageNanos = nowNanos - start.nanos();
    if (ageNanos > TIMEOUT_NANOS) {
      failWrite(WriteErrors.createTimeoutError());
    } else {
      permit.checkProgress(ageNanos, slotKeys);
    }
  }

  /** Returns the index of the source or the destination, or -1. */
  private int findUnreachableEndpoint() {
    Demand endpoints = Objects.requireNonNull(demand);
    if (context.isUnreachable(endpoints.source())) {
      return endpoints.source();
    }
    return context.isUnreachable(endpoints.destination()) ? endpoints.destination() : -1;
  }

  private long getAgeNanos() {
    return context.stateThread().getNanos() - start.nanos();
  }
}
