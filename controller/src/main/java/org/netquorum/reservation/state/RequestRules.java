package org.netquorum.reservation.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;

/** Decides the outcome of a reserve, resize or release at its position in the log. */
final class RequestRules {
  private final RecordStore store;
  private final RequestHistory history;
  private final RecordTransitions transitions;

  RequestRules(RecordStore store, RequestHistory history, RecordTransitions transitions) {
    this.store = store;
    this.history = history;
    this.transitions = transitions;
  }

  Outcome applyRequest(long index, Request request) {
    Outcome earlier = history.findOutcome(request.getRequestId());
    if (earlier != null) {
      return earlier;
    }
    if (request.hasIndexBeforeRequest()
        && !history.isCompleteAfter(request.getIndexBeforeRequest())) {
      return Outcome.EXPIRED;
    }
    long key = ReservationKeys.hashId(request.getId());
    boolean superseded = request.getCheckedIndex() < history.getTombstoneIndex(key);
    ReservationRecord record = store.findRecord(request.getId());
    Outcome outcome =
        switch (request.getKind()) {
          case RESERVE -> reserve(index, request, record, superseded);
          case RESIZE -> resize(index, request, record, superseded);
          case RELEASE -> release(index, record, superseded);
          case UNRECOGNIZED -> Outcome.CONFLICT;
        };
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

  private Outcome reserve(
      long index, Request request, @Nullable ReservationRecord record, boolean superseded) {
    Demand demand = WireValues.decodeDemand(request.getDemand());
    if (record != null) {
      boolean sameBody =
          record.demand().equals(demand) && record.bandwidthMbps() == request.getBandwidthMbps();
      return sameBody ? Outcome.APPLIED : Outcome.ID_IN_USE;
    }
    if (store.findIdWithSameMatch(demand) != null) {
      return Outcome.MATCH_IN_USE;
    }
    if (!hasCurrentInventory(request)) {
      return Outcome.CONFLICT;
    }
    if (request.hasRefusal()) {
      return checkRefusal(request, List.of());
    }
    return superseded
        ? Outcome.SUPERSEDED
        : transitions.create(
            index,
            request.getId(),
            demand,
            request.getBandwidthMbps(),
            request.getCandidatesList());
  }

  private Outcome resize(
      long index, Request request, @Nullable ReservationRecord record, boolean superseded) {
    if (record == null) {
      return Outcome.NOT_FOUND;
    }
    if (superseded) {
      return Outcome.SUPERSEDED;
    }
    if (transitions.resizeInPlace(index, record, request.getBandwidthMbps())) {
      return Outcome.APPLIED;
    }
    // A search is valid only for the endpoints and delay bound for which it was made.
    if (!hasCurrentInventory(request)
        || !record.demand().equals(WireValues.decodeDemand(request.getDemand()))) {
      return Outcome.CONFLICT;
    }
    return request.hasRefusal()
        ? checkRefusal(request, record.paths())
        : transitions.move(index, record, request.getBandwidthMbps(), request.getCandidatesList());
  }

  private Outcome release(long index, @Nullable ReservationRecord record, boolean superseded) {
    if (record == null) {
      return Outcome.NOT_FOUND;
    }
    if (superseded) {
      return Outcome.SUPERSEDED;
    }
    transitions.deactivate(index, record, Phase.RELEASED);
    return Outcome.APPLIED;
  }

  private Outcome checkRefusal(Request request, List<PathVersion> heldPaths) {
    Refusal refusal = request.getRefusal();
    for (int position = 0; position < refusal.getFullLinksCount(); position++) {
      if (store
          .getBookings()
          .hasCapacity(refusal.getFullLinks(position), request.getBandwidthMbps(), heldPaths)) {
        return Outcome.CONFLICT;
      }
    }
    return refusal.getNoPath() ? Outcome.NO_PATH : Outcome.NO_CAPACITY;
  }

  private boolean hasCurrentInventory(Request request) {
    return request.getInventoryRevision() == store.getBookings().getInventory().getRevision();
  }
}
