package org.netquorum.reservation.admission;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Drains;
import org.netquorum.model.Demand;
import org.netquorum.model.DownReason;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.SearchBudget;

/**
 * Plans and makes the decisions of every preemption, in admission and in simulations. Invariant: no
 * victim is touched unless the rules that later admit the winner accept its whole change.
 */
final class PreemptionPlanner {
  /** For all detours of one preemption. Restoration finds those of the remaining victims. */
  private static final int DETOUR_SEARCH_SWITCH_COUNT = 32_768;

  /**
   * The change that lacks bandwidth.
   *
   * @param isRestoration see {@link PathSearch#findRoute}
   * @param isUsable tests a directed link, whatever is booked on it
   * @param preview returns the outcome of the change to a route once that has the bandwidth
   */
  record Winner(
      String id,
      PathRequirement path,
      boolean isRestoration,
      IntPredicate isUsable,
      Function<Route, Outcome> preview) {
    Winner(
        String id, PathRequirement path, boolean isRestoration, Function<Route, Outcome> preview) {
      this(id, path, isRestoration, _ -> true, preview);
    }

    /** Any thread. */
    PreemptiveSearch.@Nullable Result findRoute(
        PreemptiveSearch preemptiveSearch, PathSearch search, LinkBookings bookings) {
      return preemptiveSearch.findRoute(
          bookings,
          path,
          fits -> search.findRoute(bookings, path, fits.and(isUsable), isRestoration));
    }
  }

  sealed interface Plan {}

  /** The winner is admitted once the victims of {@code selector} have left {@code route}. */
  record Eviction(Route route, VictimSelector selector) implements Plan {}

  /** Something other than bandwidth refuses the winner. */
  record Refusal(Outcome outcome) implements Plan {}

  /** The link needs higher victims than the search has assumed. */
  record Shortage(VictimSelector.ShortLink shortLink) implements Plan {}

  private final DecisionLog log;
  private final ReplicaState state;
  private final PathSearch search;
  private final PathRules pathRules;
  private final SwitchStateTable switchStates;
  private final VictimIndex victimIndex;
  private final Supplier<@Nullable LostTraffic> lostTraffic;

  PreemptionPlanner(
      DecisionLog log,
      PathSearch search,
      SwitchStateTable switchStates,
      Supplier<@Nullable LostTraffic> lostTraffic) {
    this.lostTraffic = lostTraffic;
    this.log = log;
    this.search = search;
    this.switchStates = switchStates;
    state = log.getState();
    pathRules = new PathRules(log, search::getVerifiedMtuBytes);
    victimIndex = new VictimIndex(state, this::isResponsive);
  }

  /** Returns the winner for the primary path of {@code record}, which is broken or down. */
  Winner createRestorationWinner(MemoryBudget budget, ReservationRecord record) {
    return new Winner(
        record.id(),
        PathRequirement.ofMove(record, record.bandwidthMbps()),
        /* isRestoration= */ true,
        route -> pathRules.previewMove(budget, record, record.bandwidthMbps(), route));
  }

  /**
   * Returns the winner for a new standby path of an active {@code record}, or else for a move off a
   * path that may work. Neither enters a drain or a stale link. The search for a standby path may
   * cross a stale link, so that nothing is preempted while its report would give a better route. It
   * may likewise cross drains if one has caused the loss, since a drain preempts nothing.
   */
  Winner createOptionalWinner(MemoryBudget budget, ReservationRecord record, boolean isStandby) {
    Drains drains = state.getInventory().getDrains();
    boolean avoidsDrains = isStandby && !state.getIndex().mayLackStandbyDueToDrain(record.slot());
    Demand demand = record.demand();
    return new Winner(
        record.id(),
        isStandby
            ? PathRequirement.ofProtection(record)
            : PathRequirement.ofMove(record, record.bandwidthMbps()),
        /* isRestoration= */ isStandby,
        link -> !avoidsDrains || !drains.containsLink(link, demand.source(), demand.destination()),
        route ->
            Routes.entersDrain(state.getInventory(), record, List.of(route))
                    || !areNewLinksUp(record, route)
                ? Outcome.NO_CAPACITY
                : pathRules.previewMove(budget, record, record.bandwidthMbps(), route));
  }

  /** Returns the winner for a move off a flapping link, which must not lead onto another. */
  Winner createStableWinner(MemoryBudget budget, ReservationRecord record) {
    Winner move = createOptionalWinner(budget, record, /* isStandby= */ false);
    return new Winner(
        move.id(),
        move.path(),
        move.isRestoration(),
        link -> !search.isDamped(link),
        move.preview());
  }

  private boolean areNewLinksUp(ReservationRecord record, Route route) {
    int[] currentLinks = record.getCurrentLinks();
    return search.areLinksUp(
        Arrays.stream(Routes.getAllLinks(route))
            .filter(link -> !Ints.contains(currentLinks, link))
            .toArray());
  }

  /** Changes nothing. */
  Plan planPreemption(Winner winner, PreemptiveSearch.Result found) {
    Outcome outcome = winner.preview().apply(found.route());
    if (outcome != Outcome.APPLIED) {
      return new Refusal(outcome);
    }
    var selector = new VictimSelector(state, victimIndex, winner.path());
    VictimSelector.ShortLink shortLink =
        selector.selectVictims(
            listDirectedLinks(winner.path(), found.route()), found.victimPriority());
    return shortLink == null ? new Eviction(found.route(), selector) : new Shortage(shortLink);
  }

  /** Frees the memory that earlier plans have left for later ones. */
  void clearVictimIndex() {
    victimIndex.clear();
  }

  boolean canConfirm(EncodedRecord record) {
    return LinkVictims.canConfirm(record, state.getInventory(), this::isResponsive);
  }

  private boolean isResponsive(int switchIndex) {
    return UnconfirmableBookings.isResponsive(switchStates, switchIndex);
  }

  static int[] listDirectedLinks(PathRequirement path, Route route) {
    int[] links = Routes.getAllLinks(route);
    return path.isBidirectional()
        ? Arrays.stream(links).flatMap(link -> IntStream.of(link, link ^ 1)).toArray()
        : links;
  }

  /** Holds what {@code path} lacks on {@code route}, or frees it if {@code sign} is -1. */
  void changeHeldBandwidth(PathRequirement path, Route route, int sign) {
    for (int link : Routes.getAllLinks(route)) {
      state.getBookings().changeHeldBandwidth(link, path, sign);
    }
  }

  /**
   * Returns the action that moves one victim of {@code selector}, or marks it down. The winner's
   * bandwidth must be held, and the caller must end each decision.
   */
  Consumer<ReservationRecord> createEvictor(MemoryBudget budget, VictimSelector selector) {
    BooleanSupplier isExhausted = SearchBudget.createSwitchBudget(DETOUR_SEARCH_SWITCH_COUNT);
    return victim -> {
      // A further detour could be refused too. Restoration finds one once the link is free.
      if (!victim.isPathConfirmed(/* isStandby= */ false)
          && victimIndex.hasRefusedMove(Objects.requireNonNull(state.viewRecord(victim.slot())))) {
        log.getWriter().addMarkDown(victim.slot(), DownReason.PREEMPTED);
        return;
      }
      Route detour = selector.findRemainingPath(victim, search);
      if (detour == null && !isExhausted.getAsBoolean()) {
        detour = SearchBudget.runWithinBudget(isExhausted, () -> findDetour(victim, selector));
      }
      if (detour == null
          || pathRules.moveRecord(
                  budget, victim, victim.bandwidthMbps(), List.of(detour), /* isAwaited= */ false)
              != Outcome.APPLIED) {
        log.getWriter().addMarkDown(victim.slot(), DownReason.PREEMPTED);
      }
    };
  }

  /** Like a restoration, a detour shares a link with lost traffic only without another route. */
  private @Nullable Route findDetour(ReservationRecord victim, VictimSelector selector) {
    LinkBookings bookings = state.getBookings();
    PathRequirement path = PathRequirement.ofMove(victim, victim.bandwidthMbps());
    IntPredicate fits = selector.createDetourFilter(bookings, victim);
    Route detour = search.findRoute(bookings, path, fits, /* isRestoration= */ true);
    LostTraffic traffic = lostTraffic.get();
    return detour != null && traffic != null && traffic.blocksAnyRoute(List.of(detour), path)
        ? Objects.requireNonNullElse(traffic.findRoute(search, path, fits), detour)
        : detour;
  }
}
