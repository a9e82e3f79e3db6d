package org.netquorum.reservation.admission;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Route;

/**
 * Checks the result of a search on the current inventory against the bookings, and books the first
 * candidate that fits. A method writes an operation only if it returns {@code APPLIED}.
 */
final class PathRules {
  private final DecisionLog log;
  private final ReplicaState state;

  PathRules(DecisionLog log) {
    this.log = log;
    state = log.getState();
  }

  Outcome createRecord(Request request, Demand demand, boolean isAwaited) {
    int[] links =
        selectCandidate(request.getCandidatesList(), request.getBandwidthMbps(), List.of());
    if (links == null) {
      return Outcome.CONFLICT;
    }
    int bindingLabel = state.findFreeBindingLabel(demand.source());
    int[] labels = state.findFreeLabels(links);
    if (bindingLabel < 0 || labels == null) {
      return Outcome.LABELS_EXHAUSTED;
    }
    log.getWriter()
        .addCreate(
            state.findFreeSlot(),
            request.getId(),
            demand,
            bindingLabel,
            request.getBandwidthMbps(),
            links,
            labels,
            isAwaited);
    return Outcome.APPLIED;
  }

  Outcome moveRecord(
      ReservationRecord record, long bandwidthMbps, List<Route> candidates, boolean isAwaited) {
    int[] links = selectCandidate(candidates, bandwidthMbps, record.paths());
    if (links == null || !record.canAddPath()) {
      return Outcome.CONFLICT;
    }
    int[] labels = state.findFreeLabels(links);
    if (labels == null) {
      return Outcome.LABELS_EXHAUSTED;
    }
    log.getWriter().addMove(record.slot(), bandwidthMbps, links, labels, isAwaited);
    return Outcome.APPLIED;
  }

  /** Returns {@code CONFLICT} unless every link that caused {@code refusal} is still full. */
  Outcome checkRefusal(Refusal refusal, long bandwidthMbps, List<PathVersion> heldPaths) {
    for (int index = 0; index < refusal.getFullLinksCount(); index++) {
      if (state.getBookings().canAddPath(refusal.getFullLinks(index), bandwidthMbps, heldPaths)) {
        return Outcome.CONFLICT;
      }
    }
    return refusal.getNoPath() ? Outcome.NO_PATH : Outcome.NO_CAPACITY;
  }

  private int @Nullable [] selectCandidate(
      List<Route> candidates, long bandwidthMbps, List<PathVersion> heldPaths) {
    LinkBookings bookings = state.getBookings();
    for (Route candidate : candidates) {
      int hopCount = 0;
      while (hopCount < candidate.getLinksCount()
          && bookings.canAddPath(candidate.getLinks(hopCount), bandwidthMbps, heldPaths)) {
        hopCount++;
      }
      if (hopCount == candidate.getLinksCount()) {
        int[] links = new int[hopCount];
        Arrays.setAll(links, candidate::getLinks);
        return links;
      }
    }
    return null;
  }
}
