package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.ExcludedLinks;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.NewPath;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.StateSize;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Route;

/**
 * Checks the result of a search against the inventory, the bookings and the memory budget, and
 * books the first candidate that fits. A method writes an operation only if it returns {@code
 * APPLIED}.
 */
final class PathRules {
  private final DecisionLog log;
  private final ReplicaState state;
  private final PathLabeler labeler;

  /** See {@link PathLabeler} for {@code verifiedMtuBytes}. */
  PathRules(DecisionLog log, IntUnaryOperator verifiedMtuBytes) {
    this.log = log;
    state = log.getState();
    labeler = new PathLabeler(state, verifiedMtuBytes);
  }

  Outcome createRecord(MemoryBudget budget, Request request, Demand demand, boolean isAwaited) {
    long bandwidthMbps = request.getBandwidthMbps();
    if (SwitchShortage.findForRequest(state.getBookings(), demand, bandwidthMbps, null) != null) {
      return Outcome.NO_CAPACITY;
    }
    PathRequirement path = PathRequirement.ofRequest(demand, bandwidthMbps, null);
    LinkBookings bookings = state.getBookings();
    int[] links =
        request.getDryRun() && PreemptiveSearch.mayHaveVictims(bookings, path)
            ? selectCandidate(
                request.getCandidatesList(),
                demand,
                link -> bookings.fitsAfterPreemption(link, path, path.getPriority() + 1))
            : selectCandidate(request.getCandidatesList(), demand, path);
    if (links == null
        || state.awaitsLostLabels(demand.source())
        || (path.isBidirectional() && state.awaitsLostLabels(demand.destination()))) {
      return Outcome.CONFLICT;
    }
    if (demand.getDirectionCount()
            * (StateSize.estimateRecordBytes(
                    request.getIdBytes().size(), demand.match() != null, links.length)
                + StateSize.estimateOptionBytes(demand.options().toFields().length))
        > budget.computeFreeBytes(state)) {
      return Outcome.STATE_FULL;
    }
    int bindingLabel = state.findFreeBindingLabel(demand.source());
    int reverseBindingLabel =
        path.isBidirectional()
            ? state.findFreeBindingLabel(
                demand.destination(), links.length == 0 ? bindingLabel : -1)
            : 0;
    List<NewPath> paths = labeler.labelPaths(budget, demand, links, /* isMove= */ false);
    if (bindingLabel < 0 || reverseBindingLabel < 0 || paths == null) {
      return Outcome.LABELS_EXHAUSTED;
    }
    if (request.getDryRun()) {
      return Outcome.APPLIED;
    }
    log.getWriter()
        .addCreate(
            state.findFreeSlot(),
            request.getId(),
            demand,
            bindingLabel,
            reverseBindingLabel,
            request.getBandwidthMbps(),
            paths,
            isAwaited);
    return Outcome.APPLIED;
  }

  Outcome moveRecord(
      MemoryBudget budget,
      ReservationRecord record,
      long bandwidthMbps,
      List<Route> candidates,
      boolean isAwaited) {
    if (SwitchShortage.findForMove(state.getBookings(), record, bandwidthMbps) != null) {
      return Outcome.NO_CAPACITY;
    }
    int[] links =
        selectCandidate(candidates, record.demand(), PathRequirement.ofMove(record, bandwidthMbps));
    if (links == null || !record.canAddPath()) {
      return Outcome.CONFLICT;
    }
    if (!budget.canAddPath(state, record, links.length)) {
      return Outcome.STATE_FULL;
    }
    List<NewPath> paths = labeler.labelPaths(budget, record.demand(), links, /* isMove= */ true);
    if (paths == null) {
      return Outcome.LABELS_EXHAUSTED;
    }
    if (!labeler.fitsEgresses(record, paths)) {
      return Outcome.NO_CAPACITY;
    }
    // The record of an edit has the new demand.
    if (!record
        .demand()
        .equals(Objects.requireNonNull(state.viewRecord(record.slot())).decodeDemand())) {
      log.getWriter().addSetDemand(record.demand());
    }
    log.getWriter().addMove(record.slot(), bandwidthMbps, paths, isAwaited);
    return Outcome.APPLIED;
  }

  /**
   * Moves an active record onto its own links, if its paths then get segments exactly if {@code
   * toSegments} is true. Returns whether it wrote that operation.
   */
  boolean convertRecord(MemoryBudget budget, ReservationRecord record, boolean toSegments) {
    int[] links = record.paths().getLast().links();
    long bandwidthMbps = record.bandwidthMbps();
    PathRequirement path = PathRequirement.ofMove(record, bandwidthMbps);
    if (labeler.carriesSegments(record.demand(), links) != toSegments
        || !isValidPath(links, record.demand())
        || SwitchShortage.findForMove(state.getBookings(), record, bandwidthMbps) != null
        || !Arrays.stream(links).allMatch(link -> state.getBookings().canAddPath(link, path))
        || !budget.canAddPath(state, record, links.length)) {
      return false;
    }
    List<NewPath> paths = labeler.labelConversion(budget, record.demand(), links, toSegments);
    if (paths == null || !labeler.fitsEgresses(record, paths)) {
      return false;
    }
    log.getWriter().addMove(record.slot(), bandwidthMbps, paths, /* isAwaited= */ false);
    return true;
  }

  /** Returns {@code CONFLICT} unless every link that caused {@code refusal} is still full. */
  Outcome checkRefusal(Refusal refusal, PathRequirement path) {
    for (int index = 0; index < refusal.getFullLinksCount(); index++) {
      int link = refusal.getFullLinks(index);
      if (!isKnownLink(link) || state.getBookings().canAddPath(link, path)) {
        return Outcome.CONFLICT;
      }
    }
    return refusal.getNoPath() ? Outcome.NO_PATH : Outcome.NO_CAPACITY;
  }

  private int @Nullable [] selectCandidate(
      List<Route> candidates, Demand demand, PathRequirement path) {
    LinkBookings bookings = state.getBookings();
    return selectCandidate(candidates, demand, link -> bookings.canAddPath(link, path));
  }

  private int @Nullable [] selectCandidate(
      List<Route> candidates, Demand demand, IntPredicate fits) {
    for (Route candidate : candidates) {
      int[] links = new int[candidate.getLinksCount()];
      Arrays.setAll(links, candidate::getLinks);
      if (isValidPath(links, demand) && Arrays.stream(links).allMatch(fits)) {
        return links;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code links} are a loop-free path of the inventory that meets {@code demand}.
   */
  boolean isValidPath(int[] links, Demand demand) {
    Inventory inventory = state.getInventory();
    IntSet visitedSwitches = new IntOpenHashSet(links.length);
    int switchIndex = demand.source();
    for (int link : links) {
      if (!isKnownLink(link)
          || inventory.isLinkRemoved(link)
          || state.getGates().blocksLink(link)
          || inventory.getSource(link) != switchIndex
          || !visitedSwitches.add(switchIndex)) {
        return false;
      }
      switchIndex = inventory.getTarget(link);
    }
    return (links.length > 0 || demand.isEthernet())
        && ExcludedLinks.findFirst(inventory, demand, links) < 0
        && switchIndex == demand.destination()
        && !visitedSwitches.contains(switchIndex)
        && inventory.getPathDelayMicros(links) <= demand.maxDelayMicros();
  }

  private boolean isKnownLink(int link) {
    return link >= 0 && link < state.getInventory().getDirectedLinkCount();
  }

  /** Returns whether a candidate crosses a drain that the path of {@code record} does not. */
  static boolean entersDrain(
      Inventory inventory, @Nullable ReservationRecord record, List<Route> candidates) {
    Drains drains = inventory.getDrains();
    if (drains.isEmpty()) {
      return false;
    }
    PathVersion path = record == null ? null : record.getCurrentPath();
    int[] currentLinks = path == null ? new int[0] : path.links();
    return candidates.stream()
        .map(route -> route.getLinksList().stream().mapToInt(Integer::intValue).toArray())
        .anyMatch(links -> drains.crossesFurtherDrain(links, currentLinks));
  }
}
