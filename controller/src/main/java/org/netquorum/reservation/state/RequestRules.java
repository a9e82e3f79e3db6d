package org.netquorum.reservation.state;

import org.netquorum.reservation.wire.Request;

/**
 * Applies each request at most once, and rejects an attempt whose caller may have stopped waiting
 * before another write of the id began (journal/abandoned-writes.md).
 */
final class RequestRules {
  private final RequestHistory history;
  private final CancelledReserves cancelledReserves;
  private final RecordRules recordRules;

  RequestRules(
      RequestHistory history, CancelledReserves cancelledReserves, RecordRules recordRules) {
    this.history = history;
    this.cancelledReserves = cancelledReserves;
    this.recordRules = recordRules;
  }

  Outcome applyRequest(long index, Request request) {
    Outcome earlier = history.findOutcome(request.getRequestId());
    if (earlier != null) {
      return earlier;
    }
    if (request.hasIndexBeforeRequest()
        && history.hasEvictedAfter(request.getIndexBeforeRequest())) {
      return Outcome.EXPIRED;
    }
    // After a rejection the origin may give a definite error, so every copy of that attempt must
    // be rejected too. Once this entry is evicted, the horizon supersedes the copies.
    long attemptKey =
        ReservationKeys.hashValues(
            request.getRequestId(), request.getAttempt(), request.getCheckedIndex());
    Outcome rejection = history.findOutcome(attemptKey);
    if (rejection != null) {
      return rejection;
    }
    long idKey = ReservationKeys.hashId(request.getId());
    long fenceIndex = history.getFenceIndex(idKey);
    Outcome outcome =
        cancelledReserves.contains(request.getId(), request.getCallerRequestId())
            ? Outcome.CANCELLED
            : recordRules.applyRequest(index, request, request.getCheckedIndex() < fenceIndex);
    if (outcome.isFinal()) {
      recordOutcome(index, request, outcome, idKey, fenceIndex);
    } else if (request.getVersion() > 0) {
      history.add(attemptKey, RequestHistory.NO_ID, index, index, outcome);
    }
    return outcome;
  }

  private void recordOutcome(
      long index, Request request, Outcome outcome, long idKey, long fenceIndex) {
    boolean raisesFence =
        request.getVersion() > 0
            || outcome != Outcome.APPLIED
            || request.getKind() == Request.Kind.RELEASE;
    // A caller that still waited after this write's first attempt is concurrent with it. A fence at
    // the final attempt would let only one of many concurrent writes pass per commit.
    long firstIndex = request.getFirstAttemptIndex() == 0 ? index : request.getFirstAttemptIndex();
    history.add(
        request.getRequestId(),
        raisesFence ? idKey : RequestHistory.NO_ID,
        index,
        Math.max(fenceIndex, firstIndex),
        outcome);
    if (request.getCancelRequestId() != 0 && outcome != Outcome.REVISION_MISMATCH) {
      cancelledReserves.add(request.getId(), request.getCancelRequestId());
    }
  }
}
