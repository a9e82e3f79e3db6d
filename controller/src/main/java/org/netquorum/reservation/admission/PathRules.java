package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.state.BlockWriter;
import org.netquorum.reservation.state.ExcludedLinks;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.NewPath;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.state.StateSize;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.wire.Refusal;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.Risk;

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
    if (SwitchShortage.findForReserve(state.getBookings(), demand, bandwidthMbps) != null) {
      return Outcome.NO_CAPACITY;
    }
    PathRequirement path = PathRequirement.ofRequest(demand, bandwidthMbps, null);
    LinkBookings bookings = state.getBookings();
    IntPredicate hasBandwidth =
        request.getDryRun() && PreemptiveSearch.mayHaveVictims(bookings, path)
            ? link -> bookings.hasCapacityAfterPreemption(link, path, path.getPriority() + 1)
            : link -> bookings.hasCapacity(link, path);
    PathChange change = null;
    for (int index = 0; change == null && index < request.getCandidatesCount(); index++) {
      change = checkRoute(/* record= */ null, request.getCandidates(index), path, hasBandwidth);
    }
    if (change == null
        || state.awaitsLostLabels(demand.source())
        || (path.isBidirectional() && state.awaitsLostLabels(demand.destination()))) {
      return Outcome.CONFLICT;
    }
    if (demand.getDirectionCount()
            * (StateSize.estimateRecordBytes(
                    request.getIdBytes().size(), demand.match() != null, change.countNewHops())
                + StateSize.estimateOptionBytes(demand.options().toFields().length))
        > budget.computeFreeBytes(state)) {
      return Outcome.STATE_FULL;
    }
    int bindingLabel = state.findFreeBindingLabel(demand.source());
    int reverseBindingLabel =
        path.isBidirectional()
            ? state.findFreeBindingLabel(
                demand.destination(), change.countNewHops() == 0 ? bindingLabel : -1)
            : 0;
    List<NewPath> paths =
        labeler.labelPaths(budget, demand, change, /* record= */ null, /* mayUseHeadroom= */ false);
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

  /**
   * Gives {@code record} the paths of the first candidate that fits. A promotion needs no
   * resources.
   */
  Outcome moveRecord(
      MemoryBudget budget,
      ReservationRecord record,
      long bandwidthMbps,
      List<Route> candidates,
      boolean isAwaited) {
    return decideMove(budget, record, bandwidthMbps, candidates, isAwaited, /* isPreview= */ false);
  }

  /**
   * Returns the outcome of {@link #moveRecord} once the links have the bandwidth. Writes nothing.
   */
  Outcome previewMove(
      MemoryBudget budget, ReservationRecord record, long bandwidthMbps, Route route) {
    return decideMove(
        budget,
        record,
        bandwidthMbps,
        List.of(route),
        /* isAwaited= */ false,
        /* isPreview= */ true);
  }

  private Outcome decideMove(
      MemoryBudget budget,
      ReservationRecord record,
      long bandwidthMbps,
      List<Route> candidates,
      boolean isAwaited,
      boolean isPreview) {
    LinkBookings bookings = state.getBookings();
    boolean hasShortage = SwitchShortage.findForMove(bookings, record, bandwidthMbps) != null;
    Outcome refusal = hasShortage ? Outcome.NO_CAPACITY : Outcome.CONFLICT;
    for (Route route : candidates) {
      PathRequirement path =
          route.getStandbyLinksCount() == 0
              ? PathRequirement.ofMove(record, bandwidthMbps)
              : PathRequirement.ofPair(record, bandwidthMbps, List.of());
      PathChange change =
          checkRoute(record, route, path, link -> isPreview || bookings.hasCapacity(link, path));
      if (change == null
          || (change.addsPath() && !record.canAddPath())
          || (hasShortage && (change.addsPath() || bandwidthMbps > record.bandwidthMbps()))) {
        continue;
      }
      Outcome outcome = writeChange(budget, record, path, change, isAwaited, isPreview);
      if (outcome == Outcome.APPLIED) {
        return outcome;
      }
      refusal = refusal == Outcome.CONFLICT ? outcome : refusal;
    }
    return refusal;
  }

  private Outcome writeChange(
      MemoryBudget budget,
      ReservationRecord record,
      PathRequirement path,
      PathChange change,
      boolean isAwaited,
      boolean isPreview) {
    List<NewPath> paths = List.of();
    if (change.addsPath()) {
      if (!(path.mayUseHeadroom()
          ? budget.canAddPath(state, record, change.countNewHops())
          : budget.canAddStandby(state, record, change.countNewHops()))) {
        return Outcome.STATE_FULL;
      }
      paths = labeler.labelPaths(budget, record.demand(), change, record, path.mayUseHeadroom());
      if (paths == null) {
        return Outcome.LABELS_EXHAUSTED;
      }
      if (!labeler.fitsEgresses(record, paths, path.mayUseHeadroom())) {
        return Outcome.NO_CAPACITY;
      }
    }
    if (isPreview) {
      return Outcome.APPLIED;
    }
    BlockWriter writer = log.getWriter();
    // The record of an edit has the new demand.
    if (!record
        .demand()
        .equals(Objects.requireNonNull(state.viewRecord(record.slot())).decodeDemand())) {
      writer.addSetDemand(record.demand());
    }
    if (change.swapsLegs()) {
      writer.addSwapLegs();
    }
    if (change.retiresStandby()) {
      writer.addRetireStandby();
    }
    if (paths.isEmpty()) {
      writer.addResize(record.slot(), path.bandwidthMbps(), isAwaited);
    } else {
      writer.addMove(record.slot(), path.bandwidthMbps(), paths, isAwaited);
    }
    return Outcome.APPLIED;
  }

  /**
   * Moves a current path onto its own links, if it then gets segments exactly if {@code toSegments}
   * is true. Returns whether it wrote that operation.
   */
  boolean convertRecord(
      MemoryBudget budget, ReservationRecord record, boolean isStandby, boolean toSegments) {
    int[] links = record.listCurrentPaths().get(isStandby ? 1 : 0).links();
    long bandwidthMbps = record.bandwidthMbps();
    PathRequirement path = PathRequirement.ofMove(record, bandwidthMbps);
    if (labeler.carriesSegments(record.demand(), links, /* replacesOneLabel= */ toSegments)
            != toSegments
        || !isValidPath(links, record.demand())
        || SwitchShortage.findForMove(state.getBookings(), record, bandwidthMbps) != null
        || !Arrays.stream(links).allMatch(link -> state.getBookings().canAddPath(link, path))
        || !budget.canAddPath(state, record, links.length)) {
      return false;
    }
    List<NewPath> paths =
        labeler.labelConversion(
            budget, record.demand(), PathChange.ofConversion(links, isStandby), toSegments);
    if (paths == null || !labeler.fitsEgresses(record, paths, /* mayUseHeadroom= */ true)) {
      return false;
    }
    log.getWriter().addMove(record.slot(), bandwidthMbps, paths, /* isAwaited= */ false);
    return true;
  }

  /** Returns {@code CONFLICT} unless every link that caused {@code refusal} is still full. */
  Outcome checkRefusal(Refusal refusal, PathRequirement path) {
    if (refusal.getIsOfPair() && !path.needsStandby()) {
      return Outcome.CONFLICT;
    }
    for (int index = 0; index < refusal.getFullLinksCount(); index++) {
      int link = refusal.getFullLinks(index);
      if (!isKnownLink(link) || state.getBookings().canAddPath(link, path)) {
        return Outcome.CONFLICT;
      }
    }
    return refusal.getNoPath() ? Outcome.NO_PATH : Outcome.NO_CAPACITY;
  }

  /**
   * Returns the change that leads to {@code route}, or null unless that is valid, {@code
   * hasBandwidth} accepts all its links, and those of its new paths have labels and table entries.
   */
  private @Nullable PathChange checkRoute(
      @Nullable ReservationRecord record,
      Route route,
      PathRequirement path,
      IntPredicate hasBandwidth) {
    if (!isValidRoute(route, path)
        || (path.needsStandby() && record != null && record.getCurrentPath() == null)) {
      return null;
    }
    PathChange change = PathChange.of(record, route);
    IntPredicate fits =
        link -> hasBandwidth.test(link) && state.getBookings().hasLabelAndRule(link, path);
    return matchesAllLinks(Routes.getLinks(route), change.newLinks() == null ? hasBandwidth : fits)
            && (!path.needsStandby()
                || matchesAllLinks(
                    Routes.getStandbyLinks(route),
                    change.newStandbyLinks() == null ? hasBandwidth : fits))
        ? change
        : null;
  }

  private static boolean matchesAllLinks(int[] links, IntPredicate condition) {
    for (int link : links) {
      if (!condition.test(link)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether {@code route} has the valid paths that {@code path} asks for, and they are
   * disjoint.
   */
  private boolean isValidRoute(Route route, PathRequirement path) {
    Demand demand = path.demand();
    int[] links = Routes.getLinks(route);
    int[] standbyLinks = Routes.getStandbyLinks(route);
    return isValidPath(links, demand)
        && (path.needsStandby()
            ? demand.isProtected()
                && isValidPath(standbyLinks, demand)
                && Risk.areDisjoint(state.getInventory(), links, standbyLinks)
            : standbyLinks.length == 0);
  }

  /**
   * Returns whether {@code links} are a loop-free path of the inventory that meets {@code demand}.
   */
  boolean isValidPath(int[] links, Demand demand) {
    return isIntactPath(links, demand)
        && ExcludedLinks.findFirst(state.getInventory(), demand, links) < 0;
  }

  /** Ignores the exclusions, since a path that has joined one stays until a detour fits. */
  boolean isIntactPath(int[] links, Demand demand) {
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
        && switchIndex == demand.destination()
        && !visitedSwitches.contains(switchIndex)
        && inventory.getPathDelayMicros(links) <= demand.maxDelayMicros();
  }

  private boolean isKnownLink(int link) {
    return link >= 0 && link < state.getInventory().getDirectedLinkCount();
  }
}
