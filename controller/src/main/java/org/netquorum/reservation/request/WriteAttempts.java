package org.netquorum.reservation.request;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.DemandEdit;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.PathPlanner.Plan;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.WireValues;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.routing.PathResult;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.WorkClass;

/**
 * Encodes the attempts of one write, and sends their copies to the leader. Invariant: an attempt
 * starts only when no earlier one can take effect. State thread only.
 */
final class WriteAttempts {
  private final WriteContext context;
  private final ReservationStateMachine state;
  private final WriteRequest request;
  private final WriteStart start;
  private final long historyKey;

  /** The sequence number of the first rejected attempt, or 0. */
  private long firstAttemptSequence;

  private int attemptCount;

  /** The attempt that awaits its decision, and the id of its latest copy. */
  private @Nullable Request proposal;

  private long proposalId;

  /** The copies of the current attempt that may take effect. A rejection applies to all of them. */
  private int unresolvedCount;

  WriteAttempts(WriteContext context, WriteRequest request, WriteStart start, long historyKey) {
    this.context = context;
    this.request = request;
    this.start = start;
    this.historyKey = historyKey;
    state = context.state();
  }

  boolean mayHaveEffect() {
    return unresolvedCount > 0;
  }

  long getProposalId() {
    return proposalId;
  }

  /** Returns an attempt without a path. {@code demand} is required in a reserve. */
  Request.Builder createAttempt(int attemptId, @Nullable Demand demand) {
    Request.Builder attempt =
        Request.newBuilder()
            .setKind(request.kind())
            .setId(request.id())
            .setRequestId(historyKey)
            .setAttempt(attemptId)
            .setCheckedSequence(start.fence().sequence())
            .setFirstAttemptSequence(firstAttemptSequence)
            .setExpectedRevision(request.expectedRevision())
            .setCancelRequestId(request.cancelRequestId())
            .setBandwidthMbps(request.bandwidthMbps())
            .setWaitsForInstall(request.waitsForInstall())
            .setCallId(start.callId())
            .setHighestPriority(request.grant().highestPriority())
            .setHasCallerFence(start.fence().isFromCaller())
            .setIsUnguarded(
                start.hasRequestId() && !start.fence().isFromCaller() && !request.isDryRun())
            .setDryRun(request.isDryRun());
    if (request.grant().tenant() != null) {
      attempt.setTenant(request.grant().tenant());
    }
    if (start.fence().isFromCaller() && !start.hasRequestId()) {
      attempt.setBodyKey(request.hashBody(0));
    }
    if (request.retryAgeMillis() > 0) {
      attempt.setSequenceBeforeRequest(findSequenceBeforeRequest());
    }
    if (request.kind() == Request.Kind.RESERVE) {
      attempt
          .setCallerRequestId(request.requestId())
          .setDemand(WireValues.encodeDemand(Objects.requireNonNull(demand)));
    } else if (request.kind() == Request.Kind.RESIZE) {
      attempt.setInventoryRevision(state.getInventory().getRevision());
      if (!request.edit().equals(DemandEdit.NONE)) {
        attempt.setEdit(WireValues.encodeEdit(request.edit()));
      }
    }
    return attempt;
  }

  /** Returns an attempt with the paths or the refusal that {@code search} found. */
  Request.Builder createAttempt(int attemptId, WriteSearch search, Plan plan) {
    Request.Builder attempt = createAttempt(attemptId, search.demand());
    switch (plan.result()) {
      case PathResult.Found _, PathResult.FoundPair _ ->
          attempt.addAllCandidates(
              request.isDryRun() ? plan.candidates().subList(0, 1) : plan.candidates());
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
    if (attempt.hasRefusal()) {
      attempt.getRefusalBuilder().setIsOfPair(search.getRequirement().needsStandby());
    }
    if (search.getRecord() != null) {
      attempt.setDemand(WireValues.encodeDemand(search.demand()));
    }
    return attempt
        .setIgnoresUncertainLinks(search.ignoresUncertainLinks())
        .setInventoryRevision(plan.inventoryRevision());
  }

  /** Makes {@code attempt} the current one, which {@link #sendCopy} sends. */
  void startAttempt(Request attempt) {
    if (unresolvedCount > 0) {
      throw new IllegalStateException(
          "attempt " + attemptCount + " starts while an earlier one may take effect");
    }
    proposal = attempt;
    attemptCount++;
  }

  void sendCopy(ProposalTracker.Proposer proposer) {
    boolean isRetry = request.getWorkClass() == WorkClass.REQUEST && firstAttemptSequence > 0;
    unresolvedCount++;
    proposalId =
        context
            .log()
            .propose(
                isRetry ? WorkClass.RETRY : request.getWorkClass(),
                WireValues.createProposal(start.fence())
                    .setRequest(Objects.requireNonNull(proposal)),
                proposer);
  }

  /** Returns whether {@code trackedId} is the last copy of an attempt that has no decision. */
  boolean isUndecided(long trackedId) {
    return proposal != null && trackedId == proposalId;
  }

  /** Records that the leader has discarded one copy without a decision. */
  void recordShedCopy() {
    unresolvedCount--;
  }

  /**
   * Ends the current attempt if the decision that is being applied is its own, and returns whether
   * it is. That of an earlier call with the same request may be older than a reply that preceded
   * this call.
   */
  boolean tryEndAttempt(int attemptId, long checkedSequence, Outcome outcome) {
    Request attempt = proposal;
    if (attempt == null
        || attemptId != attempt.getAttempt()
        || checkedSequence != start.fence().sequence()) {
      return false;
    }
    proposal = null;
    if (outcome.isFinal()) {
      context.counters().recordDecidedWrite(attemptCount);
      return true;
    }
    unresolvedCount = 0;
    if (outcome == Outcome.SUPERSEDED) {
      context.counters().increment(Counter.SUPERSEDED);
    } else if (outcome == Outcome.CONFLICT) {
      context.counters().increment(getConflictCause(attempt));
      if (firstAttemptSequence == 0) {
        firstAttemptSequence = state.getLastSequence();
      }
    }
    return true;
  }

  /** The logged time also covers what this process has not seen, as before a restart. */
  private long findSequenceBeforeRequest() {
    long ageMillis =
        Math.ceilDiv(context.stateThread().getNanos() - start.firstSentNanos(), 1_000_000);
    long loggedSequence = state.getState().getRequestMemory().findSequenceOlderThan(ageMillis);
    return Math.max(
        start.sequenceBeforeRequest(), Math.min(start.fence().firstSequence(), loggedSequence));
  }

  /**
   * Returns whether the local state justifies {@code NO_CAPACITY}, so that the leader need not
   * check it. After a rejected attempt, that state is as new as the request. All {@code fullLinks}
   * must be full in it, since the search read each of them at another time.
   */
  private boolean isRefusalProved(WriteSearch search, int[] fullLinks) {
    ReservationRecord record = search.getRecord();
    return firstAttemptSequence > 0
        && (record == null
            ? state.findRecord(request.id()) == null
            : state.findSameRevision(record) != null)
        && search.isBasedOn(state.getInventory())
        && state.getBookings().areAllFull(fullLinks, search.getRequirement());
  }

  private static Counter getConflictCause(Request attempt) {
    if (attempt.getCandidatesCount() > 0) {
      return Counter.PATH_CONFLICT;
    }
    if (attempt.hasRefusal()) {
      return Counter.REFUSAL_CONFLICT;
    }
    return attempt.hasDemand() ? Counter.BARRIER : Counter.RESIZE_CONFLICT;
  }
}
