package org.netquorum.reservation.state;

import org.netquorum.reservation.wire.Request;

/** Applies each request at most once, and rejects an attempt that is older than a tombstone. */
final class RequestRules {
  private final RequestHistory history;
  private final RecordRules recordRules;

  RequestRules(RequestHistory history, RecordRules recordRules) {
    this.history = history;
    this.recordRules = recordRules;
  }

  Outcome applyRequest(long index, Request request) {
    Outcome earlier = history.findOutcome(request.getRequestId());
    if (earlier != null) {
      return earlier;
    }
    if (request.hasIndexBeforeRequest()
        && history.isExpired(request.getRequestId(), request.getIndexBeforeRequest())) {
      return Outcome.EXPIRED;
    }
    long key = ReservationKeys.hashId(request.getId());
    boolean superseded = request.getCheckedIndex() < history.getTombstoneIndex(key);
    Outcome outcome = recordRules.applyRequest(index, request, superseded);
    if (outcome.isFinal()) {
      boolean needsTombstone =
          outcome != Outcome.APPLIED || request.getKind() == Request.Kind.RELEASE;
      history.add(
          request.getRequestId(),
          needsTombstone ? key : RequestHistory.NO_TOMBSTONE,
          index,
          outcome);
    }
    return outcome;
  }
}
