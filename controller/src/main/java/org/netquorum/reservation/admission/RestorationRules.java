package org.netquorum.reservation.admission;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.DownReason;
import org.netquorum.model.Leg;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.reservation.state.ExcludedLinks;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Route;

/** Decides one change of a restoration: moves its record, renews a path, or marks it down. */
final class RestorationRules {
  private final DecisionLog log;
  private final ReplicaState state;
  private final PathRules pathRules;
  private final PathSearchQueue searches;
  private final Preemptor preemptor;
  private final PathSearch pathSearch;
  private final RemovalHolds removalHolds;
  private final LostTrafficTracker lostTraffic;
  private final RestorationContexts contexts;

  RestorationRules(
      DecisionLog log,
      PathSearchQueue searches,
      Preemptor preemptor,
      PathSearch pathSearch,
      RemovalHolds removalHolds,
      LostTrafficTracker lostTraffic,
      RestorationContexts contexts) {
    this.lostTraffic = lostTraffic;
    this.contexts = contexts;
    this.removalHolds = removalHolds;
    this.log = log;
    this.searches = searches;
    this.preemptor = preemptor;
    this.pathSearch = pathSearch;
    state = log.getState();
    pathRules = new PathRules(log, pathSearch::getVerifiedMtuBytes);
  }

  void decideRestoration(PendingProposal pending) {
    Restore.Change change = getChange(pending);
    if (change.getRenewedPathRevision() == 0) {
      decideChange(pending, change.getCandidatesList());
    } else {
      decideReinstall(pending, change);
    }
  }

  /** A path that is newer than the inventory counts as valid in it, so it is checked again. */
  private void decideReinstall(PendingProposal pending, Restore.Change change) {
    ReservationRecord record = state.getRecord(change.getSlot());
    long pathRevision = change.getRenewedPathRevision();
    List<Leg> legs = record == null ? List.of() : record.listReinstallableLegs(pathRevision);
    if (record != null
        && !legs.isEmpty()
        && legs.stream()
            .filter(leg -> !leg.role().isReverse())
            .allMatch(
                leg -> pathRules.isIntactPath(leg.paths().getLast().links(), record.demand()))) {
      log.addKey(ReservationKeys.hashId(record.id()));
      legs.forEach(
          leg -> log.getWriter().addReinstallPath(record.slot(), leg.role(), pathRevision));
      log.endDecision(DecisionCause.SWITCH_FAULT, pending);
    }
  }

  private static Restore.Change getChange(PendingProposal pending) {
    return pending.proposal.getRestore().getChanges(pending.changeIndex);
  }

  private void decideChange(PendingProposal pending, List<Route> proposed) {
    Restore.Change change = getChange(pending);
    ReservationRecord record = state.getRecord(change.getSlot());
    boolean isInvolved = record != null && preemptor.isInvolved(record.id());
    List<Route> candidates =
        record != null && isInvolved ? selectRoutesDuringHold(record, proposed) : proposed;
    Outcome outcome;
    if (record == null
        || !record.hasSamePathSince(change.getExpectedRevision())
        || record.phase() == Phase.RELEASED
        || (change.hasExpectedFirstLink() && change.getExpectedFirstLink() != record.getFirstLink())
        || repeatsRetirement(change, record)
        || (change.getIsEviction() && !isEvictable(record))) {
      outcome = Outcome.SUPERSEDED;
    } else if (isInvolved && (candidates.isEmpty() || !isRestoration(pending))) {
      deferChange(pending, record, () -> decideChange(pending, proposed));
      return;
    } else if (isOptional(change) && Routes.entersDrain(state.getInventory(), record, candidates)) {
      outcome = Outcome.CONFLICT;
    } else if (isImprovement(change)
        && (removalHolds.entersVacatedLink(candidates) || meetsLostTraffic(record, candidates))) {
      outcome = Outcome.CONFLICT;
    } else if (candidates.isEmpty()
        && pending.proposal.getRestore().getInventoryRevision()
            != state.getInventory().getRevision()) {
      // The newer inventory may have a path.
      outcome = Outcome.CONFLICT;
    } else if (candidates.isEmpty() && leavesFlappingLink(change)) {
      outcome =
          preemptVictims(
              pending,
              preemptor.getPlanner().createStableWinner(pending.getMemoryBudget(), record));
      if (outcome == null) {
        return;
      }
    } else if (candidates.isEmpty() && keepsPathOnFailure(change)) {
      outcome =
          change.getCause() == DecisionCause.LINK_SUSPECT.ordinal() && hasWorkingPath(record)
              ? Outcome.CONFLICT
              : preemptVictims(
                  pending,
                  preemptor
                      .getPlanner()
                      .createOptionalWinner(
                          pending.getMemoryBudget(), record, change.getChangesStandby()));
      if (outcome == null) {
        return;
      }
    } else if (candidates.isEmpty() && !change.getIsEviction() && hasWorkingPath(record)) {
      // The failure has ended, or the leader has not learned of it yet. The origin checks again.
      outcome = Outcome.CONFLICT;
    } else if (candidates.isEmpty() && change.getMayPreempt() && tryPreempt(pending, record)) {
      return;
    } else if (candidates.isEmpty()) {
      outcome = Outcome.APPLIED;
      writeDownReason(record, DownReason.values()[change.getDownReason()]);
    } else if (change.getChangesStandby() && retiresStandbyOfExcludedPath(record, candidates)) {
      outcome = Outcome.APPLIED;
      log.getWriter().addRetireStandby();
      log.getWriter().addResize(record.slot(), record.bandwidthMbps(), /* isAwaited= */ false);
    } else if (!change.getChangesStandby() && tryAvoidLostTraffic(pending, record, candidates)) {
      return;
    } else {
      outcome =
          pathRules.moveRecord(
              pending.getMemoryBudget(),
              record,
              record.bandwidthMbps(),
              candidates,
              /* isAwaited= */ false);
      if (outcome == Outcome.CONFLICT
          && !isImprovement(change)
          && !change.getChangesStandby()
          && trySearch(pending, record, candidates)) {
        return;
      }
      if (record.phase() == Phase.DOWN
          && outcome != Outcome.APPLIED
          && outcome != Outcome.CONFLICT) {
        // The origin has found a path, but cannot see the limit that refuses it.
        writeDownReason(record, DownReason.NO_CAPACITY);
      }
    }
    if (record != null && outcome == Outcome.APPLIED) {
      log.addKey(ReservationKeys.hashId(record.id()));
    }
    log.getWriter()
        .addRestorationResult(
            pending.origin.id(), change.getSlot(), change.getExpectedRevision(), outcome);
    log.endDecision(contexts.createContext(pending, change, state.getInventory()));
  }

  /** A winner may take none of {@code routes}, and a victim those without a link it must leave. */
  private List<Route> selectRoutesDuringHold(ReservationRecord record, List<Route> routes) {
    VictimSelector selector = preemptor.findVictimSelector(record.id());
    return selector == null
        ? List.of()
        : routes.stream()
            .filter(route ->
                Arrays.stream(Routes.getAllLinks(route))
                    .noneMatch(link -> selector.isShortLink(record, link)))
            .toList();
  }

  /**
   * Runs {@code retry} after the preemption that {@code record} is involved in. A broken path does
   * not wait: it cancels its own preemption for another purpose, and a victim gets a detour.
   */
  private void deferChange(PendingProposal pending, ReservationRecord record, Runnable retry) {
    PendingProposal winner = preemptor.findWinnerProposal(record.id());
    boolean isBroken = isRestoration(pending) && record.phase() == Phase.ACTIVE;
    if (isBroken && winner != null && !isRestoration(winner)) {
      preemptor.cancelHold(record.id(), retry);
    } else if (!isBroken || !trySearchForVictim(pending, record, retry)) {
      pending.reportDeferral();
      preemptor.deferTask(record.id(), retry);
    }
  }

  /** The origin sees no holds, so its candidates may all return to the winner's links. */
  private boolean trySearchForVictim(
      PendingProposal pending, ReservationRecord record, Runnable onFailure) {
    VictimSelector selector = preemptor.findVictimSelector(record.id());
    if (selector == null || getChange(pending).getCandidatesCount() == 0 || !record.canAddPath()) {
      return false;
    }
    LinkBookings bookings = state.getBookings();
    PathRequirement path = PathRequirement.ofMove(record, record.bandwidthMbps());
    return searches.<Route>trySearch(
        pending,
        search ->
            search.findRoute(
                bookings,
                path,
                selector.createDetourFilter(bookings, record),
                /* isRestoration= */ true),
        route -> decideChange(pending, List.of(route)),
        onFailure);
  }

  /** Returns whether {@code pending} is the change of a record that carries no traffic. */
  private static boolean isRestoration(PendingProposal pending) {
    return pending.proposal.hasRestore() && !keepsPathOnFailure(getChange(pending));
  }

  private boolean meetsLostTraffic(ReservationRecord record, List<Route> candidates) {
    LostTraffic traffic = lostTraffic.findLostTraffic();
    return traffic != null
        && traffic.blocksAnyRoute(
            candidates, PathRequirement.ofMove(record, record.bandwidthMbps()));
  }

  /** Without another route, a path that is broken takes {@code candidates} nevertheless. */
  private boolean tryAvoidLostTraffic(
      PendingProposal pending, ReservationRecord record, List<Route> candidates) {
    if (!meetsLostTraffic(record, candidates)) {
      return false;
    }
    LostTraffic traffic = Objects.requireNonNull(lostTraffic.findLostTraffic());
    return searches.<Route>trySearch(
        pending,
        search -> traffic.findRoute(search, PathRequirement.ofMove(record, record.bandwidthMbps())),
        route -> decideChange(pending, List.of(route)),
        () -> decideChange(pending, candidates));
  }

  /** Returns whether another decision has retired the standby path that {@code change} gives up. */
  private static boolean repeatsRetirement(Restore.Change change, ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    // Only the change of a record with a standby path has an expected first link.
    return change.hasExpectedFirstLink()
        && path != null
        && record.getStandbyPath() == null
        && change.getCandidatesList().contains(Routes.createRoute(path.links()));
  }

  /** Only its origin can tell whether another route is an improvement too. */
  private static boolean isImprovement(Restore.Change change) {
    return change.getCause() == DecisionCause.REOPTIMIZATION.ordinal()
        || change.getCause() == DecisionCause.DRAIN.ordinal();
  }

  /** Returns whether the path that {@code change} replaces may work. */
  private static boolean isOptional(Restore.Change change) {
    return isImprovement(change)
        || change.getChangesStandby()
        || change.getCause() == DecisionCause.LINK_SUSPECT.ordinal();
  }

  /** A path that has joined an exclusion is no valid candidate, but stays until a detour fits. */
  private boolean retiresStandbyOfExcludedPath(ReservationRecord record, List<Route> candidates) {
    PathVersion path = record.getCurrentPath();
    return path != null
        && record.getStandbyPath() != null
        && ExcludedLinks.findFirst(state.getInventory(), record.demand(), path.links()) >= 0
        && candidates.contains(Routes.createRoute(path.links()));
  }

  /** Returns whether a {@code change} without candidates only asks for a preemption. */
  private static boolean keepsPathOnFailure(Restore.Change change) {
    return isOptional(change)
        || (change.getCause() == DecisionCause.SWITCH_FAULT.ordinal() && !change.getIsEviction());
  }

  /** Such a change has no reason to mark its record down, since the link keeps returning. */
  private static boolean leavesFlappingLink(Restore.Change change) {
    return change.getCause() == DecisionCause.LINK_DOWN.ordinal()
        && change.getMayPreempt()
        && !change.getChangesStandby()
        && change.getDownReason() == DownReason.NONE.ordinal();
  }

  /** Returns whether the change is deferred. Otherwise the origin's next retry repeats this. */
  private boolean tryPreempt(PendingProposal pending, ReservationRecord record) {
    return preemptVictims(
            pending,
            preemptor.getPlanner().createRestorationWinner(pending.getMemoryBudget(), record))
        == null;
  }

  /** Returns null if the change is deferred. */
  private @Nullable Outcome preemptVictims(
      PendingProposal pending, PreemptionPlanner.Winner winner) {
    return preemptor.preemptVictims(
        pending,
        winner,
        route -> decideChange(pending, route == null ? List.of() : List.of(route)));
  }

  private void writeDownReason(ReservationRecord record, DownReason reason) {
    if (record.phase() == Phase.ACTIVE) {
      log.getWriter().addMarkDown(record.slot(), reason);
    } else if (!record.downReason().implies(reason)) {
      log.addKey(ReservationKeys.hashId(record.id()));
      log.getWriter().addSetDownReason(record.slot(), reason);
    }
  }

  private boolean isEvictable(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path != null
        && !record.isPathConfirmed(/* isStandby= */ false)
        && state.getBookings().crossesOverbookedSwitch(record.demand(), path.links());
  }

  private boolean hasWorkingPath(ReservationRecord record) {
    PathVersion path = record.getCurrentPath();
    return path != null
        && pathSearch.areLinksUp(path.links())
        && pathRules.isIntactPath(path.links(), record.demand());
  }

  private boolean trySearch(
      PendingProposal pending, ReservationRecord record, List<Route> candidates) {
    LinkBookings bookings = state.getBookings();
    return record.canAddPath()
        && searches.<List<Route>>trySearch(
            pending,
            search -> {
              List<Route> routes = search.findRestorationRoutes(bookings, record);
              return routes.isEmpty() ? null : routes;
            },
            routes -> decideChange(pending, routes),
            () -> decideChange(pending, candidates));
  }
}
