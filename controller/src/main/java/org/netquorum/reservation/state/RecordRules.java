package org.netquorum.reservation.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Revisions;
import org.netquorum.reservation.wire.Route;

/** Decides what a request, a restoration or a retirement does to the records at its log index. */
final class RecordRules {
  private final RecordTable store;
  private final RecordTransitions transitions;

  RecordRules(RecordTable store, RecordTransitions transitions) {
    this.store = store;
    this.transitions = transitions;
  }

  /** {@code superseded} is true if the request is older than the fence index of its id. */
  Outcome applyRequest(long index, Request request, boolean superseded) {
    ReservationRecord record = store.findRecord(request.getId());
    if (record != null
        && request.getExpectedRevision() != 0
        && request.getExpectedRevision() != record.revision()) {
      return Outcome.REVISION_MISMATCH;
    }
    return switch (request.getKind()) {
      case RESERVE -> reserve(index, request, record, superseded);
      case RESIZE -> resize(index, request, record, superseded);
      case RELEASE -> release(index, record, superseded);
      case UNRECOGNIZED -> Outcome.CONFLICT;
    };
  }

  /** Requires that the change was computed on the current inventory. */
  Outcome applyRestoration(long index, Restore.Change change) {
    ReservationRecord record = store.getRecord(change.getSlot());
    if (record == null
        || record.revision() != change.getExpectedRevision()
        || record.phase() == Phase.RELEASED) {
      return Outcome.SUPERSEDED;
    }
    if (change.getCandidatesCount() > 0) {
      return transitions.move(index, record, record.bandwidthMbps(), change.getCandidatesList());
    }
    if (record.phase() == Phase.ACTIVE) {
      transitions.deactivate(index, record, Phase.DOWN);
    }
    return Outcome.APPLIED;
  }

  void applyRetirements(long index, Revisions retirements) {
    for (int position = 0; position < retirements.getSlotsCount(); position++) {
      ReservationRecord record = store.getRecord(retirements.getSlots(position));
      if (record != null) {
        transitions.retire(index, record, retirements.getRevisions(position));
      }
    }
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
    if (request.hasMaxRecordCount() && store.getRecordCount() >= request.getMaxRecordCount()) {
      return Outcome.STATE_FULL;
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
            index, request.getId(), demand, request.getBandwidthMbps(), getCandidates(request));
  }

  private Outcome resize(
      long index, Request request, @Nullable ReservationRecord record, boolean superseded) {
    if (record == null) {
      return Outcome.NOT_FOUND;
    }
    if (superseded) {
      return Outcome.SUPERSEDED;
    }
    long bandwidthMbps = request.getBandwidthMbps();
    if (!store.getBookings().fitsCurrentPath(record, bandwidthMbps)) {
      Outcome outcome = moveRecord(index, request, record);
      // Restoration finds a path for the smaller bandwidth later.
      boolean needsNoPath = request.getVersion() > 0 && record.canResizeWithoutPath(bandwidthMbps);
      if (outcome == Outcome.APPLIED || !needsNoPath) {
        return outcome;
      }
    }
    // Of two writes with one expected_revision, only the first may succeed.
    if (bandwidthMbps != record.bandwidthMbps() || request.getExpectedRevision() != 0) {
      transitions.resizeInPlace(index, record, bandwidthMbps);
    }
    return Outcome.APPLIED;
  }

  private Outcome moveRecord(long index, Request request, ReservationRecord record) {
    // A search is valid only for the endpoints and delay bound for which it was made.
    if (!hasCurrentInventory(request)
        || !record.demand().equals(WireValues.decodeDemand(request.getDemand()))) {
      return Outcome.CONFLICT;
    }
    return request.hasRefusal()
        ? checkRefusal(request, record.paths())
        : transitions.move(index, record, request.getBandwidthMbps(), getCandidates(request));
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
    LinkBookings bookings = store.getBookings();
    for (int position = 0; position < refusal.getFullLinksCount(); position++) {
      int link = refusal.getFullLinks(position);
      if (bookings.hasCapacity(link, request.getBandwidthMbps(), heldPaths)
          && !lacksLabel(request, link)) {
        return Outcome.CONFLICT;
      }
    }
    return refusal.getNoPath() ? Outcome.NO_PATH : Outcome.NO_CAPACITY;
  }

  /** Omits a candidate whose link ran out of labels after the search, so that it conflicts. */
  private List<Route> getCandidates(Request request) {
    List<Route> candidates = new ArrayList<>(request.getCandidatesList());
    candidates.removeIf(route -> {
      for (int hop = 0; hop < route.getLinksCount(); hop++) {
        if (lacksLabel(request, route.getLinks(hop))) {
          return true;
        }
      }
      return false;
    });
    return candidates;
  }

  /** A request of version 0 gets {@code LABELS_EXHAUSTED} on such a link instead. */
  private boolean lacksLabel(Request request, int link) {
    return request.getVersion() > 0 && !store.getBookings().hasFreeLabel(link);
  }

  private boolean hasCurrentInventory(Request request) {
    return request.getInventoryRevision() == store.getBookings().getInventory().getRevision();
  }
}
