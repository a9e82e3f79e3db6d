package org.netquorum.reservation.request;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchState;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.PathPlanner.Plan;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Refusal;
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
 * QUEUED --> (start an attempt) ---------> PROPOSED --> DECIDED --> ANSWERED
 *               ^  |       |                  ^
 *               |  v       v                  |
 *             WAITING <-- SEARCHING ----------+
 * }</pre>
 *
 * <p>An error or the timeout leads from every phase to {@code ANSWERED}.
 *
 * <p>An API thread creates the write, and a search thread runs its {@link SearchJob}s. Everything
 * else happens on the state thread. A reserve is searched as it leaves the queue, so it normally
 * arrives there with its path. Refusals are proposed too: that makes them as new as the request,
 * and raises the fence that stops a delayed attempt of the same call.
 */
final class Write implements ProposalTracker.Proposer {
  /** Leaves time to send the reply within the 5 s that the API promises. */
  static final long TIMEOUT_NANOS = 4_800_000_000L;

  /** Leaves time for a {@code COMMITTED} reply to become visible. */
  private static final long INSTALL_TIMEOUT_NANOS = TIMEOUT_NANOS - 300_000_000L;

  private static final long LEADER_POLL_NANOS = 10_000_000L;
  private static final long RETRY_DELAY_NANOS = 100_000_000L;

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
    ANSWERED
  }

  private final WriteContext context;
  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final WriteDispatcher dispatcher;
  private final WriteStart start;
  private final ClientId client;
  private final WriteRequest request;
  private final CompletableFuture<Optional<ReservationView>> reply;
  private final WorkClass workClass;
  private final long historyKey;
  private final long idKey;
  private final long arrivalNanos;

  private Phase phase = Phase.QUEUED;

  /** Whether the write counts in the {@link InFlightWindow} of {@link #workClass}. */
  private boolean occupiesWindow;

  private long windowEntryNanos;

  /** The part of the installation that waits for the flow cache of the source switch. */
  private long flowCacheDelayNanos;

  /** The sequence number of the first rejected attempt, or 0. */
  private long firstAttemptSequence;

  private int attemptCount;
  private @Nullable Demand demand;

  /** See {@link Plan}. */
  private @Nullable String blockingSwitchId;

  /** The current attempt in phase {@code PROPOSED}, and the id of its latest copy. */
  private @Nullable Request proposal;

  private long proposalId;

  /** The copies of the current attempt that may take effect. A rejection applies to all of them. */
  private int unresolvedCount;

  /** The record whose revision this write created, while the write waits for its installation. */
  private @Nullable ReservationRecord appliedRecord;

  /** The switch in whose limit the write counts instead of the window, or -1. */
  private int refusingSwitch = -1;

  Write(
      WriteContext context,
      WriteDispatcher dispatcher,
      ClientId client,
      WriteRequest request,
      WriteStart start,
      CompletableFuture<Optional<ReservationView>> reply) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.start = start;
    this.client = client;
    this.request = request;
    this.reply = reply;
    log = context.log();
    state = context.state();
    workClass = request.kind() == Request.Kind.RELEASE ? WorkClass.RELEASE : WorkClass.REQUEST;
    historyKey = request.computeHistoryKey();
    idKey = ReservationKeys.hashId(request.id());
    arrivalNanos = start.nanos();
  }

  /** Returns the key by which a decision names the request. */
  long getQualifiedKey() {
    return ReservationKeys.qualifyKey(historyKey, idKey);
  }

  boolean isAnswered() {
    return phase == Phase.ANSWERED;
  }

  boolean hasEnded() {
    return isAnswered() && !occupiesWindow && refusingSwitch < 0;
  }

  /** Throws {@code OVERLOADED} if the client has filled its share of the queue. */
  void enqueue() {
    if (!context
        .searches()
        .trySubmit(workClass, client, new SearchJob(null, /* isLong= */ false))) {
      throw WriteErrors.createQueueFullError();
    }
  }

  /** One visit to a search pool. It uses only the final fields of the write there. */
  private final class SearchJob implements Job {
    private final boolean isLong;
    private @Nullable WriteSearch search;

    /** Null if there was no search, or it exceeded its budget. */
    private @Nullable Plan plan;

    /** {@code search} is null in the first job, which derives it from a reserve's endpoints. */
    SearchJob(@Nullable WriteSearch search, boolean isLong) {
      this.search = search;
      this.isLong = isLong;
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
          search = new WriteSearch(bookings, resolved, request.bandwidthMbps(), null);
        }
      }
      if (search != null) {
        plan = isLong ? search.runLongSearch(context) : search.runShortSearch(context);
      }
    }

    @Override
    public void onCompleted() {
      if (phase == Phase.QUEUED) {
        startWrite(this);
      } else if (phase == Phase.SEARCHING && checkMayPropose()) {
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
    occupiesWindow = true;
    windowEntryNanos = context.stateThread().getNanos();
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
    if (request.endpoints() != null
        && firstJob.search == null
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
    log.read(
        ReplicatedLog.ALL_KEYS,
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
    ReservationRecord record =
        request.kind() == Request.Kind.RELEASE ? null : state.findRecord(request.id());
    WriteRequest.Endpoints endpoints = request.endpoints();
    if (endpoints == null) {
      demand = record == null ? null : record.demand();
    } else {
      try {
        demand = finished == null ? endpoints.resolve(inventory) : finished.demand();
        if (record == null) {
          endpoints.checkPorts(inventory, context.planner().getSwitchStates());
        }
      } catch (ApiException error) {
        refuseEndpoints(error);
        return;
      }
      int blockedSwitch = record == null ? dispatcher.findBlockedEndpoint(demand, client) : -1;
      if (blockedSwitch >= 0) {
        failWrite(WriteErrors.createBlockedError(inventory.getSwitch(blockedSwitch).id()));
        return;
      }
    }
    if (demand == null || !needsSearch(record)) {
      proposeAttempt(createAttempt());
    } else if (record != null && !record.canAddPath()) {
      context.counters().increment(Counter.PATH_LIMIT);
      waitForSwitches(RETRY_DELAY_NANOS);
    } else if (firstJob != null && finished != null) {
      finishSearch(firstJob);
    } else {
      startSearch(
          new WriteSearch(bookings, demand, request.bandwidthMbps(), record), /* isLong= */ false);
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
      long lostProposalId = proposalId;
      context.stateThread().schedule(LEADER_POLL_NANOS, () -> resendProposal(lostProposalId));
    } else {
      startAttemptAfter(LEADER_POLL_NANOS);
    }
    return false;
  }

  private void refuseEndpoints(ApiException error) {
    if (state.wasApplied(historyKey, idKey)) {
      // An earlier attempt took effect, and its reservation ended before the inventory changed.
      phase = Phase.DECIDED;
      sendErrorWhenVisible(
          log.getAppliedIndex(),
          state.hasOutcomeWithId(historyKey, idKey)
              ? WriteErrors.createReleasedError(request)
              : WriteErrors.createAmbiguousOutcomeError(request));
    } else {
      phase = Phase.WAITING;
      log.runWhenVisibleInBothClasses(
          state.getInventory().getLogIndex(), reply, () -> failWrite(error));
    }
  }

  private boolean needsSearch(@Nullable ReservationRecord record) {
    if (record == null || request.kind() != Request.Kind.RESIZE) {
      return record == null && request.kind() == Request.Kind.RESERVE;
    }
    long bandwidthMbps = request.bandwidthMbps();
    long expectedRevision = request.expectedRevision();
    boolean isOutdated =
        expectedRevision != 0
            && expectedRevision < record.revision()
            && !record.matchesRevision(expectedRevision);
    return !isOutdated
        && !state.getBookings().fitsCurrentPath(record, bandwidthMbps)
        && (record.canAddPath() || !record.canResizeWithoutPath(bandwidthMbps));
  }

  /**
   * Waits for switches to report or confirm. Overload delays them too, so the write leaves its
   * window at once only if an endpoint is known to be unreachable.
   */
  private void waitForSwitches(long delayNanos) {
    if (findUnreachableEndpoint() >= 0 || getAgeNanos() > InFlightWindow.TARGET_LATENCY_NANOS) {
      leaveWindow(/* isCompleted= */ false);
    }
    startAttemptAfter(delayNanos);
  }

  // SEARCHING

  private void startSearch(WriteSearch search, boolean isLong) {
    phase = Phase.SEARCHING;
    if (isLong) {
      // Long searches have their own bounded queue, and would otherwise fill the window.
      leaveWindow(/* isCompleted= */ false);
    }
    if (!(isLong ? context.longSearches() : context.searches())
        .trySubmit(WorkClass.RETRY, client, new SearchJob(search, isLong))) {
      failWrite(WriteErrors.createQueueFullError());
    }
  }

  private void finishSearch(SearchJob job) {
    WriteSearch search = Objects.requireNonNull(job.search);
    ReservationRecord record = search.record();
    Plan plan = job.plan;
    if (plan == null && job.isLong) {
      failWrite(WriteErrors.createSearchTimeoutError());
    } else if (plan == null) {
      startSearch(search, /* isLong= */ true);
    } else if (plan.result() instanceof PathResult.StaleView
        && (record == null || !record.canResizeWithoutPath(request.bandwidthMbps()))) {
      waitForFreshView();
    } else {
      Inventory inventory = search.bookings().getInventory();
      int blockedSwitch =
          record == null && !plan.candidates().isEmpty()
              ? dispatcher.findBlockedHop(plan.candidates().getFirst(), inventory, client)
              : -1;
      if (blockedSwitch >= 0) {
        failWrite(WriteErrors.createBlockedError(inventory.getSwitch(blockedSwitch).id()));
        return;
      }
      blockingSwitchId = plan.blockingSwitchId();
      proposeAttempt(addPlan(createAttempt(), search, plan));
    }
  }

  private void waitForFreshView() {
    long ageNanos = getAgeNanos();
    if (ageNanos < PathPlanner.STALE_VIEW_TIMEOUT_NANOS) {
      context.counters().increment(Counter.STALE_VIEW);
      // A search that meets stale links is long, and overload is a common cause of them.
      waitForSwitches(RETRY_DELAY_NANOS + ageNanos / 2);
    } else {
      failWrite(
          WriteErrors.createStaleViewError(
              request, state.getInventory(), findUnreachableEndpoint()));
    }
  }

  // PROPOSED

  private Request.Builder createAttempt() {
    Request.Builder attempt =
        Request.newBuilder()
            .setKind(request.kind())
            .setId(request.id())
            .setRequestId(historyKey)
            .setAttempt(dispatcher.allocateAttemptId())
            .setCheckedSequence(start.fence().sequence())
            .setFirstAttemptSequence(firstAttemptSequence)
            .setExpectedRevision(request.expectedRevision())
            .setCancelRequestId(request.cancelRequestId())
            .setBandwidthMbps(request.bandwidthMbps())
            .setWaitsForInstall(request.waitsForInstall())
            .setCallId(start.callId())
            .setHasCallerFence(start.fence().isFromCaller());
    if (start.fence().isFromCaller() && !start.hasRequestId()) {
      attempt.setBodyKey(request.hashBody(0));
    }
    if (request.retryAgeMillis() > 0) {
      attempt.setSequenceBeforeRequest(start.sequenceBeforeRequest());
    }
    if (request.kind() == Request.Kind.RESERVE) {
      attempt
          .setCallerRequestId(request.requestId())
          .setDemand(WireValues.encodeDemand(Objects.requireNonNull(demand)));
    } else if (request.kind() == Request.Kind.RESIZE) {
      attempt.setInventoryRevision(state.getInventory().getRevision());
    }
    return attempt;
  }

  private Request.Builder addPlan(Request.Builder attempt, WriteSearch search, Plan plan) {
    switch (plan.result()) {
      case PathResult.Found _ -> attempt.addAllCandidates(plan.candidates());
      case PathResult.NoPath _ -> attempt.setRefusal(Refusal.newBuilder().setNoPath(true));
      case PathResult.NoCapacity(int[] fullLinks) -> {
        // Without candidates or a refusal, the leader searches itself.
        if (isRefusalProved(search, fullLinks)) {
          attempt.setRefusal(Refusal.getDefaultInstance());
        } else if (fullLinks.length <= PathPlanner.MAX_REFUSAL_LINKS) {
          attempt.setRefusal(PathPlanner.createRefusal(fullLinks));
        }
      }
      case PathResult.StaleView _ -> {}
    }
    if (search.record() != null) {
      attempt.setDemand(WireValues.encodeDemand(search.demand()));
    }
    return attempt.setInventoryRevision(plan.inventoryRevision());
  }

  /**
   * Returns whether the local state justifies {@code NO_CAPACITY}, so that the leader need not
   * check it. After a rejected attempt, that state is as new as the request. All {@code fullLinks}
   * must be full in it, since the search read each of them at another time.
   */
  private boolean isRefusalProved(WriteSearch search, int[] fullLinks) {
    ReservationRecord record = search.record();
    return firstAttemptSequence > 0
        && (record == null
            ? state.findRecord(request.id()) == null
            : state.findSameRevision(record) != null)
        && search.isBasedOn(state.getInventory())
        && state
            .getBookings()
            .areAllFull(fullLinks, request.bandwidthMbps(), search.getHeldPaths());
  }

  private void proposeAttempt(Request.Builder attempt) {
    if (unresolvedCount > 0) {
      throw new IllegalStateException(
          "attempt " + attemptCount + " starts while an earlier one may take effect");
    }
    phase = Phase.PROPOSED;
    proposal = attempt.build();
    attemptCount++;
    if (!occupiesWindow) {
      occupiesWindow = true;
      windowEntryNanos = context.stateThread().getNanos();
      context.searches().resumeWork(workClass);
    }
    sendProposal();
  }

  private void sendProposal() {
    boolean isRetry = workClass == WorkClass.REQUEST && firstAttemptSequence > 0;
    unresolvedCount++;
    proposalId =
        log.propose(
            isRetry ? WorkClass.RETRY : workClass,
            WireValues.createProposal(start.fence()).setRequest(Objects.requireNonNull(proposal)),
            this);
  }

  @Override
  public boolean isAwaited(long trackedId) {
    return phase == Phase.PROPOSED && trackedId == proposalId;
  }

  @Override
  public void onLost() {
    resendProposal(proposalId);
  }

  private void resendProposal(long lostProposalId) {
    if (isAwaited(lostProposalId) && checkMayPropose()) {
      context.counters().increment(Counter.RESEND);
      sendProposal();
    }
  }

  @Override
  public void onShed() {
    unresolvedCount--;
    failWrite(WriteErrors.createShedError("the leader"));
  }

  /**
   * Call it while the decision is applied. Only the decision of the current attempt counts. That of
   * an earlier call with the same request may be older than a reply that preceded this call.
   */
  void onDecided(int attemptId, long attemptCheckedSequence, Outcome outcome) {
    Request attempt = proposal;
    if (phase != Phase.PROPOSED
        || attempt == null
        || attemptId != attempt.getAttempt()
        || attemptCheckedSequence != start.fence().sequence()) {
      return;
    }
    proposal = null;
    if (outcome.isFinal()) {
      phase = Phase.DECIDED;
      context.counters().recordDecidedWrite(attemptCount);
      prepareReply(outcome);
    } else {
      handleRejection(attempt, outcome);
    }
  }

  private void handleRejection(Request attempt, Outcome outcome) {
    unresolvedCount = 0;
    if (outcome != Outcome.CONFLICT && outcome != Outcome.SUPERSEDED) {
      failWrite(createRefusal(outcome));
      return;
    }
    context.counters().increment(getRetryCause(attempt, outcome));
    if (outcome == Outcome.SUPERSEDED) {
      failWrite(start.fence().createRefusal("id \"" + request.id() + "\""));
      return;
    }
    if (firstAttemptSequence == 0) {
      firstAttemptSequence = state.getLastSequence();
    }
    // The next attempt should see the rest of the block.
    phase = Phase.WAITING;
    context.stateThread().execute(this::endWait);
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

  // DECIDED

  private void prepareReply(Outcome outcome) {
    long index = state.getLastIndex();
    if (outcome != Outcome.APPLIED) {
      sendErrorWhenVisible(index, createRefusal(outcome));
      return;
    }
    // In a retry, the outcome is that of an earlier decision.
    long outcomeSequence = state.getOutcomeSequence(historyKey, idKey);
    ReservationRecord record =
        request.kind() == Request.Kind.RELEASE
            ? state.findReleasedRecord(outcomeSequence)
            : state.findRecord(request.id());
    if (request.kind() == Request.Kind.RELEASE
        && record == null
        && state.mayHaveAbandonedRelease(outcomeSequence)) {
      sendViewWhenVisible(
          ReservationView.createAbandonedRelease(request.id(), outcomeSequence), index);
      return;
    }
    boolean isReleased = record == null || record.createdRevision() > outcomeSequence;
    if (!state.hasOutcomeWithId(historyKey, idKey) && (isReleased || !hasRequestedValues(record))) {
      sendErrorWhenVisible(index, WriteErrors.createAmbiguousOutcomeError(request));
      return;
    }
    if (record == null || isReleased) {
      sendViewWhenVisible(null, index);
      return;
    }
    long deadlineNanos = arrivalNanos + INSTALL_TIMEOUT_NANOS;
    if (record.revision() == state.getLastSequence()) {
      trackInstallation(record, index, deadlineNanos);
    } else if (!record.isSettled()) {
      leaveWindow(/* isCompleted= */ false);
    }
    context
        .installs()
        .awaitReply(
            record, request.waitsForInstall(), index, deadlineNanos, this::sendViewWhenVisible);
  }

  /**
   * Keeps the write in the window or in a switch's limit until {@code record} is installed. Only
   * the write that created a revision counts for it, since a repetition adds no switch command.
   */
  private void trackInstallation(ReservationRecord record, long index, long deadlineNanos) {
    appliedRecord = record;
    flowCacheDelayNanos = context.flowCacheLag().getDelayNanos(record);
    if (isUnreachable(record.demand().source())) {
      leaveWindow(/* isCompleted= */ false);
    } else {
      moveToSwitchLimit(dispatcher::hasBacklog);
    }
    if (!request.waitsForInstall()) {
      // The switches' work is part of the write: otherwise their backlog would have no bound.
      context
          .installs()
          .awaitReply(
              record,
              /* waitsForInstall= */ true,
              index,
              deadlineNanos,
              (_, _) -> endInstallation());
    }
  }

  private boolean hasRequestedValues(@Nullable ReservationRecord record) {
    return record != null
        && record.bandwidthMbps() == request.bandwidthMbps()
        && (request.endpoints() == null || record.demand().equals(demand));
  }

  private void sendViewWhenVisible(@Nullable ReservationView view, long index) {
    if (view == null && request.kind() != Request.Kind.RELEASE) {
      sendErrorWhenVisible(index, WriteErrors.createReleasedError(request));
      return;
    }
    log.runWhenVisible(
        index,
        reply,
        () -> {
          markAnswered();
          reply.complete(Optional.ofNullable(view));
        });
  }

  private void sendErrorWhenVisible(long index, ApiException error) {
    log.runWhenVisibleInBothClasses(
        index,
        reply,
        () -> {
          markAnswered();
          reply.completeExceptionally(error);
        });
  }

  private ApiException createRefusal(Outcome outcome) {
    return WriteErrors.createRefusal(outcome, request, demand, blockingSwitchId, context);
  }

  // ANSWERED

  private void markAnswered() {
    phase = Phase.ANSWERED;
    if (appliedRecord == null || request.waitsForInstall()) {
      endInstallation();
    }
  }

  private void endInstallation() {
    appliedRecord = null;
    leaveSwitchLimit();
    if (phase == Phase.ANSWERED) {
      leaveWindow(/* isCompleted= */ getAgeNanos() < INSTALL_TIMEOUT_NANOS);
    }
  }

  /** Answers {@code error} if the write certainly has no effect, else {@code OUTCOME_UNKNOWN}. */
  private void failWrite(ApiException error) {
    if (phase != Phase.ANSWERED) {
      boolean mayHaveEffect = unresolvedCount > 0 || phase == Phase.DECIDED;
      phase = Phase.ANSWERED;
      leaveWindow(/* isCompleted= */ false);
      leaveSwitchLimit();
      reply.completeExceptionally(
          mayHaveEffect ? WriteErrors.createUnknownOutcomeError(request, error) : error);
    }
  }

  /** Enforces the timeout, and frees the window of a write that no capacity would speed up. */
  void checkProgress(long nowNanos, IntSet slotKeys) {
    long ageNanos = nowNanos - arrivalNanos;
    if (ageNanos > TIMEOUT_NANOS) {
      failWrite(WriteErrors.createTimeoutError());
    } else if (occupiesWindow && ageNanos > InFlightWindow.TARGET_LATENCY_NANOS / 2) {
      if (findAwaitedSwitch(this::isUnreachable) >= 0 || sharesWindowSlot(slotKeys)) {
        leaveWindow(/* isCompleted= */ false);
      } else {
        moveToSwitchLimit(switchIndex ->
            dispatcher.hasBacklog(switchIndex)
                || (request.kind() != Request.Kind.RELEASE && installsNoRules(switchIndex)));
      }
    }
  }

  /**
   * The overdue resizes in place of one switch share a slot, and so do its releases, since their
   * queue there is bounded by its reservations. {@code slotKeys} collects the slots that are taken.
   */
  private boolean sharesWindowSlot(IntSet slotKeys) {
    if (appliedRecord == null) {
      return false;
    }
    int source = appliedRecord.demand().source();
    return request.kind() == Request.Kind.RELEASE
        ? !slotKeys.add(~source)
        : isResizeInPlace(appliedRecord) && !slotKeys.add(source);
  }

  private boolean isResizeInPlace(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return request.kind() == Request.Kind.RESIZE
        && path != null
        && path.revision() < record.revision();
  }

  /**
   * Leaves the window if an awaited switch meets {@code condition}. A reserve then counts against
   * that switch.
   */
  private void moveToSwitchLimit(IntPredicate condition) {
    int switchIndex = findAwaitedSwitch(condition);
    if (switchIndex >= 0) {
      if (request.kind() == Request.Kind.RESERVE) {
        refusingSwitch = switchIndex;
        dispatcher.addBlockedReserves(switchIndex, client, 1);
      }
      leaveWindow(/* isCompleted= */ false);
    }
  }

  /** Returns a switch of the path that the write waits for, or -1. */
  private int findAwaitedSwitch(IntPredicate condition) {
    if (appliedRecord == null) {
      return -1;
    }
    PathVersion path = appliedRecord.getCurrentPath();
    for (int link : path == null ? new int[0] : path.links()) {
      int target = state.getInventory().getTarget(link);
      if (condition.test(target)) {
        return target;
      }
    }
    int source = appliedRecord.demand().source();
    return condition.test(source) ? source : -1;
  }

  private boolean installsNoRules(int switchIndex) {
    Map<SwitchCondition, String> conditions =
        context.planner().getSwitchStates().getConditions(switchIndex);
    return conditions.containsKey(SwitchCondition.REFUSED_RULE)
        || conditions.containsKey(SwitchCondition.UNANSWERED_BARRIER)
        || conditions.containsKey(SwitchCondition.DUPLICATE_DPID)
        || (conditions.containsKey(SwitchCondition.REFUSED_METER)
            && switchIndex == Objects.requireNonNull(appliedRecord).demand().source());
  }

  private void leaveSwitchLimit() {
    if (refusingSwitch >= 0) {
      dispatcher.addBlockedReserves(refusingSwitch, client, -1);
      refusingSwitch = -1;
    }
  }

  private void leaveWindow(boolean isCompleted) {
    if (occupiesWindow) {
      occupiesWindow = false;
      context.searches().endWork(workClass, windowEntryNanos, isCompleted, flowCacheDelayNanos);
    }
  }

  /** Returns the index of the source or the destination, or -1. */
  private int findUnreachableEndpoint() {
    Demand endpoints = Objects.requireNonNull(demand);
    if (isUnreachable(endpoints.source())) {
      return endpoints.source();
    }
    return isUnreachable(endpoints.destination()) ? endpoints.destination() : -1;
  }

  private boolean isUnreachable(int switchIndex) {
    return context.planner().getSwitchStates().getSwitchState(switchIndex)
        == SwitchState.UNREACHABLE;
  }

  private long getAgeNanos() {
    return context.stateThread().getNanos() - arrivalNanos;
  }
}
