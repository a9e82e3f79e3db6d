package org.netquorum.reservation.admission;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.RequestMemory;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.wire.Request;
import org.netquorum.runtime.Scheduler;

/**
 * Divides the {@link RequestMemory} among the tokens, writes its entries, and advances its clock,
 * for the duration of one leadership.
 *
 * <p>Any token may add entries while the memory is less than two thirds full. The last third is for
 * the tokens that hold less than their guaranteed share. The shares add up to half of it, which
 * leaves the other half for tokens that are created while older entries remain.
 */
final class RequestMemoryRules {
  /** A logged duration is a lower bound even if the leader's clock is 1% fast. */
  private static final long NANOS_PER_LOGGED_MILLISECOND = 1_010_000;

  private final DecisionLog log;
  private final RequestMemory memory;
  private final TenantRules tenantRules;
  private final Scheduler scheduler;
  private final IntSupplier tokenCount;

  /** The start of the time that this leadership has not logged. */
  private long unloggedSinceNanos;

  RequestMemoryRules(DecisionLog log, Scheduler scheduler, IntSupplier tokenCount) {
    this.log = log;
    this.scheduler = scheduler;
    this.tokenCount = tokenCount;
    memory = log.getState().getRequestMemory();
    tenantRules = new TenantRules(log.getState());
    unloggedSinceNanos = scheduler.getMonotonicNanos();
    scheduleAdvance();
  }

  /** Returns whether the memory has room for all entries that {@code request} can add. */
  boolean canStoreOutcome(PendingProposal pending, Request request) {
    int addedCount =
        (request.getIsUnguarded() ? 1 : 0) + (request.getCancelRequestId() != 0 ? 1 : 0);
    if (addedCount == 0) {
      return true;
    }
    int capacity = pending.getMemoryBudget().getRequestMemoryCapacity(memory.getLimits());
    int sharedCount = RequestMemory.computeSharedCount(capacity);
    int totalCount = memory.getEntryCount() + addedCount;
    return totalCount <= sharedCount
        || (totalCount <= capacity
            && memory.getEntryCount(pending.proposal.getTokenId()) + addedCount
                <= (capacity - sharedCount) / (2 * Math.max(1, tokenCount.getAsInt())));
  }

  /** Call it before a history entry, which could evict one that the start of the clock imports. */
  void startClock() {
    if (!memory.isClockStarted()) {
      writeAdvance();
    }
  }

  /** Adds the entries of the final {@code outcome} to the decision that is being written. */
  void writeEntries(PendingProposal pending, Request request, long idKey, Outcome outcome) {
    long tokenId = pending.proposal.getTokenId();
    if (request.getIsUnguarded()) {
      log.getWriter()
          .addMemoryEntry(
              tokenId,
              ReservationKeys.qualifyKey(tenantRules.computeOutcomeKey(request), idKey),
              outcome);
    }
    if (request.getCancelRequestId() != 0 && outcome != Outcome.REVISION_MISMATCH) {
      long key = tenantRules.computeCancellationKey(request);
      log.getWriter().addCancellation(key);
      log.getWriter().addMemoryEntry(tokenId, key, Outcome.CANCELLED);
    }
  }

  private void scheduleAdvance() {
    scheduler.schedule(
        TimeUnit.MILLISECONDS.toNanos(memory.getLimits().getClockPeriodMillis()),
        () -> {
          if (log.isClosed()) {
            return;
          }
          if (log.getState().dependsOnLoggedTime()) {
            writeAdvance();
            log.endDecision();
          }
          scheduleAdvance();
        });
  }

  private void writeAdvance() {
    long nowNanos = scheduler.getMonotonicNanos();
    log.getWriter().addAdvanceTime((nowNanos - unloggedSinceNanos) / NANOS_PER_LOGGED_MILLISECOND);
    unloggedSinceNanos = nowNanos;
  }
}
