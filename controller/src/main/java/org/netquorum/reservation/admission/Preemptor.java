package org.netquorum.reservation.admission;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.DownReason;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.SearchBudget;
import org.netquorum.runtime.Scheduler;

/**
 * Makes room for a request or restoration that lacks bandwidth (journal/preemption.md). It moves
 * the victims or marks them down, and <em>holds</em> the winner's bandwidth until their ingresses
 * have confirmed. The winner is then admitted like any other path, so no link is ever overbooked.
 *
 * <p>Holds are not logged. A new leader has none, and the winner's origin proposes again.
 */
final class Preemptor {
  /** Leaves a request the time for its commit. */
  private static final long VICTIM_TIMEOUT_NANOS = 3_000_000_000L;

  private static final long POLL_PERIOD_NANOS = 5_000_000L;
  private static final int MAX_HOLD_COUNT = 4096;
  private static final int MAX_DEFERRED_COUNT = 1 << 16;

  /** For all detours of one preemption. Restoration finds those of the remaining victims. */
  private static final int DETOUR_SEARCH_SWITCH_COUNT = 32_768;

  enum Result {
    /** The proposal's retry will be called. */
    DEFERRED,
    /** No victims would make the path fit. */
    IMPOSSIBLE,
    /** A search or the victims took too long, so a later attempt may succeed. */
    INCONCLUSIVE
  }

  /** The preemption for one proposal. */
  static final class Progress {
    /** The result of the last search, until it is used. */
    private @Nullable Route route;

    /** The links whose victims do not suffice. */
    private final BitSet excludedLinks = new BitSet();

    private @Nullable Result finalResult;
  }

  /** {@code ids} are those of the winner and the victims. */
  private record Hold(
      PathRequirement path,
      Route route,
      int[] links,
      long deadlineNanos,
      Consumer<@Nullable Route> retry,
      List<String> ids,
      List<Runnable> deferredTasks) {}

  private final DecisionLog log;
  private final ReplicaState state;
  private final Scheduler scheduler;
  private final PathSearchQueue searches;
  private final PathRules pathRules;
  private final SwitchStateTable switchStates;
  private final Map<String, Hold> holdsById = new HashMap<>();
  private List<Hold> holds = new ArrayList<>();
  private int deferredCount;
  private boolean isPollScheduled;

  Preemptor(
      DecisionLog log,
      Scheduler scheduler,
      PathSearchQueue searches,
      SwitchStateTable switchStates) {
    this.log = log;
    this.scheduler = scheduler;
    this.searches = searches;
    this.switchStates = switchStates;
    state = log.getState();
    pathRules = new PathRules(log, searches.getPathSearch()::getVerifiedMtuBytes);
  }

  /** Returns whether {@code id} is that of a winner or victim whose preemption is in progress. */
  boolean isInvolved(String id) {
    return !holdsById.isEmpty() && holdsById.containsKey(id);
  }

  /**
   * Runs {@code task} after the preemption that {@code id} is involved in. A victim would otherwise
   * return to the path that it still books, and a copy of the winner's proposal would preempt
   * again. Beyond a limit the task is dropped, like a lost proposal.
   */
  void deferTask(String id, Runnable task) {
    if (deferredCount < MAX_DEFERRED_COUNT) {
      deferredCount++;
      Objects.requireNonNull(holdsById.get(id)).deferredTasks().add(task);
    }
  }

  /**
   * Takes the next step of the preemption for {@code path}. No decision may be open.
   *
   * @param retry decides the proposal again; with the route that now fits, or else as before
   */
  Result preemptVictims(
      PendingProposal pending, String id, PathRequirement path, Consumer<@Nullable Route> retry) {
    LinkBookings bookings = state.getBookings();
    if (!PreemptiveSearch.mayHaveVictims(bookings, path)) {
      return Result.IMPOSSIBLE;
    }
    if (pending.preemption == null) {
      pending.preemption = new Progress();
    }
    Progress progress = pending.preemption;
    if (progress.finalResult != null) {
      return progress.finalResult;
    }
    if (holds.size() >= MAX_HOLD_COUNT) {
      return Result.INCONCLUSIVE;
    }
    Route route = progress.route;
    progress.route = null;
    if (route != null && pathRules.isValidRoute(route, path)) {
      var selector = new VictimSelector(state, path, state.findSlot(id), this::canConfirm);
      int shortLink = selector.selectVictims(listDirectedLinks(path, route));
      if (shortLink == VictimSelector.NO_LINK) {
        progress.finalResult = Result.INCONCLUSIVE;
        evictVictims(pending, selector, addHold(id, path, route, retry));
        return Result.DEFERRED;
      }
      progress.excludedLinks.set(shortLink);
      if (path.isBidirectional()) {
        progress.excludedLinks.set(shortLink ^ 1);
      }
    }
    boolean isSearching =
        searches.<Optional<Route>>trySearch(
            pending,
            search ->
                Optional.ofNullable(
                    PreemptiveSearch.findRoute(
                        bookings,
                        path,
                        fits ->
                            search.findRoute(
                                bookings,
                                path,
                                link -> !progress.excludedLinks.get(link) && fits.test(link),
                                pending.proposal.hasRestore()))),
            found -> {
              progress.route = found.orElse(null);
              progress.finalResult = found.isEmpty() ? Result.IMPOSSIBLE : null;
              retry.accept(null);
            },
            () -> retry.accept(null));
    return isSearching ? Result.DEFERRED : Result.INCONCLUSIVE;
  }

  /** Counting on a record that is stuck would break the other victims at each retry, in vain. */
  private boolean canConfirm(EncodedRecord record) {
    if (!isResponsive(record.getSource())
        || (record.isBidirectional() && !isResponsive(record.getDestination()))) {
      return false;
    }
    return record.getPathCount() <= record.getLegCount()
        || Arrays.stream(record.decode().getCurrentLinks())
            .map(state.getInventory()::getTarget)
            .allMatch(this::isResponsive);
  }

  private boolean isResponsive(int switchIndex) {
    return switchStates.getSwitchState(switchIndex) != SwitchState.UNREACHABLE
        && !switchStates.hasCondition(switchIndex, SwitchCondition.UNANSWERED_BARRIER);
  }

  static int[] listDirectedLinks(PathRequirement path, Route route) {
    int[] links = Routes.getAllLinks(route);
    return path.isBidirectional()
        ? Arrays.stream(links).flatMap(link -> IntStream.of(link, link ^ 1)).toArray()
        : links;
  }

  private Hold addHold(
      String id, PathRequirement path, Route route, Consumer<@Nullable Route> retry) {
    Hold hold =
        new Hold(
            path,
            route,
            Routes.getAllLinks(route),
            scheduler.getNanos() + VICTIM_TIMEOUT_NANOS,
            retry,
            new ArrayList<>(),
            new ArrayList<>());
    holds.add(hold);
    addId(hold, id);
    changeHeldBandwidth(hold, 1);
    schedulePoll();
    return hold;
  }

  private void addId(Hold hold, String id) {
    hold.ids().add(id);
    holdsById.put(id, hold);
  }

  /** The winner shares what it already books on a link. */
  private void changeHeldBandwidth(Hold hold, int sign) {
    LinkBookings bookings = state.getBookings();
    for (int link : hold.links()) {
      bookings.changeHeldBandwidth(link, hold.path(), sign);
    }
  }

  private void evictVictims(PendingProposal pending, VictimSelector selector, Hold hold) {
    BooleanSupplier isExhausted = SearchBudget.createSwitchBudget(DETOUR_SEARCH_SWITCH_COUNT);
    for (int slot : selector.listVictimSlots()) {
      ReservationRecord victim = Objects.requireNonNull(state.getRecord(slot));
      Route detour = selector.findRemainingPath(victim, searches.getPathSearch());
      if (detour == null && !isExhausted.getAsBoolean()) {
        detour = SearchBudget.runWithinBudget(isExhausted, () -> findDetour(victim, selector));
      }
      if (detour == null
          || pathRules.moveRecord(
                  pending.getMemoryBudget(),
                  victim,
                  victim.bandwidthMbps(),
                  List.of(detour),
                  /* isAwaited= */ false)
              != Outcome.APPLIED) {
        log.getWriter().addMarkDown(slot, DownReason.PREEMPTED);
      }
      addId(hold, victim.id());
      log.addKey(ReservationKeys.hashId(victim.id()));
      log.endDecision(DecisionCause.PREEMPTION, pending);
    }
  }

  private @Nullable Route findDetour(ReservationRecord victim, VictimSelector selector) {
    LinkBookings bookings = state.getBookings();
    PathRequirement path = PathRequirement.ofMove(victim, victim.bandwidthMbps());
    return searches
        .getPathSearch()
        .findRoute(
            bookings,
            path,
            link -> !selector.isShortLink(victim, link) && bookings.canAddPath(link, path),
            /* isRestoration= */ true);
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      scheduler.schedule(POLL_PERIOD_NANOS, this::pollHolds);
    }
  }

  /** A winner yields only to earlier holds, so that later ones cannot starve it. */
  private void pollHolds() {
    isPollScheduled = false;
    if (log.isClosed()) {
      return;
    }
    List<Hold> waiting = holds;
    List<Runnable> deferredTasks = new ArrayList<>();
    holds = new ArrayList<>();
    waiting.forEach(hold -> changeHeldBandwidth(hold, -1));
    for (Hold hold : waiting) {
      LinkBookings bookings = state.getBookings();
      boolean fits =
          Arrays.stream(hold.links()).allMatch(link -> bookings.hasCapacity(link, hold.path()));
      if (!fits && scheduler.getNanos() - hold.deadlineNanos() < 0) {
        holds.add(hold);
        changeHeldBandwidth(hold, 1);
        schedulePoll();
        continue;
      }
      hold.ids().stream().filter(id -> hold.equals(holdsById.get(id))).forEach(holdsById::remove);
      deferredTasks.addAll(hold.deferredTasks());
      hold.retry().accept(fits ? hold.route() : null);
    }
    deferredCount -= deferredTasks.size();
    deferredTasks.forEach(Runnable::run);
  }
}
