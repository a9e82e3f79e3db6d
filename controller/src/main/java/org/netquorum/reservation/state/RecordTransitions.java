package org.netquorum.reservation.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.wire.Route;

/**
 * The transitions of one record, each at log index {@code index}. No transition books more than a
 * link has free, and only {@link #retire} frees bandwidth or labels.
 */
final class RecordTransitions {

  private final RecordTable store;
  private final LabelPool linkLabels;
  private final LabelPool bindingLabels;
  private final ReservationTable.Listener listener;

  RecordTransitions(
      RecordTable store,
      LabelPool linkLabels,
      LabelPool bindingLabels,
      ReservationTable.Listener listener) {
    this.store = store;
    this.linkLabels = linkLabels;
    this.bindingLabels = bindingLabels;
    this.listener = listener;
  }

  Outcome create(long index, String id, Demand demand, long bandwidthMbps, List<Route> candidates) {
    int[] links = selectCandidate(candidates, bandwidthMbps, List.of());
    if (links == null) {
      return Outcome.CONFLICT;
    }
    if (bindingLabels.isExhausted(demand.source()) || lacksLabels(links)) {
      return Outcome.LABELS_EXHAUSTED;
    }
    int slot = store.findFreeSlot();
    publish(
        slot,
        new ReservationRecord(
            id,
            slot,
            index,
            demand,
            bindingLabels.allocateLabel(demand.source()),
            Phase.ACTIVE,
            bandwidthMbps,
            index,
            0,
            index,
            List.of(createPath(index, links, bandwidthMbps))));
    return Outcome.APPLIED;
  }

  /** Changes only the bandwidth, which must fit the current path if the record has one. */
  void resizeInPlace(long index, ReservationRecord record, long bandwidthMbps) {
    PathVersion current = record.getCurrentPath();
    List<PathVersion> paths = new ArrayList<>(record.paths());
    if (current != null) {
      paths.set(
          paths.size() - 1, withBooking(current, Math.max(current.bookedMbps(), bandwidthMbps)));
    }
    revise(index, record, record.phase(), bandwidthMbps, paths);
  }

  /** Adds the first candidate that fits as the current path. The older paths stay booked. */
  Outcome move(long index, ReservationRecord record, long bandwidthMbps, List<Route> candidates) {
    int[] links = selectCandidate(candidates, bandwidthMbps, record.paths());
    if (links == null || !record.canAddPath()) {
      return Outcome.CONFLICT;
    }
    if (lacksLabels(links)) {
      return Outcome.LABELS_EXHAUSTED;
    }
    List<PathVersion> paths = new ArrayList<>(record.paths());
    paths.add(createPath(index, links, bandwidthMbps));
    revise(index, record, Phase.ACTIVE, bandwidthMbps, paths);
    return Outcome.APPLIED;
  }

  /** Moves the record to {@code DOWN} or {@code RELEASED}. */
  void deactivate(long index, ReservationRecord record, Phase phase) {
    revise(index, record, phase, record.bandwidthMbps(), record.paths());
  }

  /** Frees what the ingress can no longer use, given that it reflects {@code revision}. */
  void retire(long index, ReservationRecord record, long revision) {
    if (revision < record.createdIndex()
        || revision <= record.retiredRevision()
        || revision > record.revision()) {
      return;
    }
    List<PathVersion> paths = record.paths();
    boolean settles = revision == record.revision();
    // The ingress at an earlier revision may use the last path created at or before that revision.
    int firstKept = 0;
    while (firstKept + 1 < paths.size() && paths.get(firstKept + 1).revision() <= revision) {
      firstKept++;
    }
    if (settles && record.phase() != Phase.ACTIVE) {
      firstKept = paths.size();
    }
    for (int pathIndex = 0; pathIndex < firstKept; pathIndex++) {
      PathVersion path = paths.get(pathIndex);
      for (int hop = 0; hop < path.links().length; hop++) {
        linkLabels.releaseLabel(path.links()[hop], path.labels()[hop]);
      }
    }
    if (settles && record.phase() == Phase.RELEASED) {
      bindingLabels.releaseLabel(record.demand().source(), record.bindingLabel());
      publish(record.slot(), null);
      return;
    }
    List<PathVersion> kept =
        firstKept == 0 ? paths : List.copyOf(paths.subList(firstKept, paths.size()));
    if (settles && !kept.isEmpty() && kept.getLast().bookedMbps() != record.bandwidthMbps()) {
      kept = List.of(withBooking(kept.getLast(), record.bandwidthMbps()));
    }
    publish(
        record.slot(),
        new ReservationRecord(
            record.id(),
            record.slot(),
            record.createdIndex(),
            record.demand(),
            record.bindingLabel(),
            record.phase(),
            record.bandwidthMbps(),
            record.revision(),
            revision,
            index,
            kept));
  }

  private void revise(
      long index,
      ReservationRecord record,
      Phase phase,
      long bandwidthMbps,
      List<PathVersion> paths) {
    publish(
        record.slot(),
        new ReservationRecord(
            record.id(),
            record.slot(),
            record.createdIndex(),
            record.demand(),
            record.bindingLabel(),
            phase,
            bandwidthMbps,
            index,
            record.retiredRevision(),
            index,
            List.copyOf(paths)));
  }

  private void publish(int slot, @Nullable ReservationRecord record) {
    listener.onRecordChanged(store.replaceRecord(slot, record), record);
  }

  private int @Nullable [] selectCandidate(
      List<Route> candidates, long bandwidthMbps, List<PathVersion> heldPaths) {
    for (Route candidate : candidates) {
      int[] links = WireValues.toArray(candidate.getLinksCount(), candidate::getLinks);
      if (store.getBookings().hasCapacity(links, bandwidthMbps, heldPaths)) {
        return links;
      }
    }
    return null;
  }

  private boolean lacksLabels(int[] links) {
    for (int link : links) {
      if (linkLabels.isExhausted(link)) {
        return true;
      }
    }
    return false;
  }

  private PathVersion createPath(long index, int[] links, long bandwidthMbps) {
    int[] labels = new int[links.length];
    for (int hop = 0; hop < links.length; hop++) {
      labels[hop] = linkLabels.allocateLabel(links[hop]);
    }
    return new PathVersion(index, links, labels, bandwidthMbps);
  }

  private static PathVersion withBooking(PathVersion path, long bookedMbps) {
    return new PathVersion(path.revision(), path.links(), path.labels(), bookedMbps);
  }
}
