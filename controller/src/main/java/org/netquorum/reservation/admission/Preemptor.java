package org.netquorum.reservation.admission;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.admission.PreemptionPlanner.Eviction;
import org.netquorum.reservation.admission.PreemptionPlanner.Refusal;
import org.netquorum.reservation.admission.PreemptionPlanner.Shortage;
import org.netquorum.reservation.admission.PreemptionPlanner.Winner;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.wire.Route;
import org.netquorum.runtime.Scheduler;

/**
 * Makes room for a request or restoration that lacks bandwidth (journal/preemption.md). It moves
 * the victims or marks them down, and <em>holds</em> the winner's bandwidth until their ingresses
 * have confirmed. The winner is then admitted like any other path, so no link is ever overbooked.
 *
 * <p>Holds are not logged. A new leader has none, and the winner's origin proposes again.
 */
final class Preemptor {
  /**
   * The time for which a hold waits for the next confirmation. It exceeds the timeout of a write,
   * so a caller whose victims were interrupted in vain gets {@code OUTCOME_UNKNOWN}, not a refusal.
   */
  private static final long VICTIM_TIMEOUT_NANOS = 3_000_000_000L + FlowCacheLag.MAX.toNanos();

  private static final long POLL_PERIOD_NANOS = 5_000_000L;

  /** Keeps the visits of all holds to a fraction of the thread. */
  private static final long VISIT_INTERVAL_NANOS_PER_HOLD = 5_000L;

  /** Bounds the time for which evictions keep the thread from other proposals. */
  private static final int VICTIMS_PER_POLL = 1024;

  private static final long VICTIM_INDEX_LIFETIME_NANOS = 10_000_000_000L;
  private static final int MAX_HOLD_COUNT = 4096;
  private static final int MAX_DEFERRED_COUNT = 1 << 16;

  /** The preemption for one proposal. */
  static final class Progress {
    private final PreemptiveSearch search = new PreemptiveSearch();

    /** The result of the last search, until it is used. */
    private PreemptiveSearch.@Nullable Result found;

    private @Nullable Outcome finalOutcome;
  }

  private static final class Hold {
    final PendingProposal pending;
    final PathRequirement path;
    final Route route;
    final int[] directedLinks;
    final Consumer<@Nullable Route> retry;

    /**
     * Null once the victims are decided. Otherwise the hold of a lower priority, whose winner may
     * become a victim once it is admitted.
     */
    final @Nullable Hold predecessor;

    /** Null if there is a {@link #predecessor}. */
    @Nullable VictimSelector selector;

    /** That of the winner, and then those of the victims. */
    final List<String> ids = new ArrayList<>();

    /** The ids of the victims that are not decided yet. */
    final ArrayDeque<String> evictions = new ArrayDeque<>(0);

    Consumer<String> evictVictim = _ -> {};

    final List<Runnable> deferredTasks = new ArrayList<>();
    long deadlineNanos;

    /** The highest sum of the links' free bandwidth since an earlier winner took some. */
    long freeMbps = Long.MIN_VALUE;

    boolean isCancelled;
    boolean hasEnded;

    Hold(
        PendingProposal pending,
        PathRequirement path,
        Route route,
        Consumer<@Nullable Route> retry,
        @Nullable Hold predecessor) {
      this.pending = pending;
      this.path = path;
      this.route = route;
      this.retry = retry;
      this.predecessor = predecessor;
      directedLinks = PreemptionPlanner.listDirectedLinks(path, route);
    }
  }

  private final DecisionLog log;
  private final ReplicaState state;
  private final Scheduler scheduler;
  private final PathSearchQueue searches;
  private final PreemptionPlanner planner;
  private final Map<String, Hold> holdsById = new HashMap<>();
  private List<Hold> holds = new ArrayList<>();
  private int deferredCount;
  private long nextEarlyVisitNanos;
  private boolean isPollScheduled;
  private boolean isIndexExpiryScheduled;

  /** The victims that may be decided before the next poll. It is 0 while a hold has evictions. */
  private int victimAllowance = VICTIMS_PER_POLL;

  /** The retries of the winners that have a route, and wait until {@link #canAddHold}. */
  private final ArrayDeque<Runnable> waitingWinners = new ArrayDeque<>();

  Preemptor(
      DecisionLog log,
      Scheduler scheduler,
      PathSearchQueue searches,
      SwitchStateTable switchStates,
      LostTrafficTracker lostTraffic) {
    this.log = log;
    this.scheduler = scheduler;
    this.searches = searches;
    state = log.getState();
    nextEarlyVisitNanos = scheduler.getNanos();
    planner =
        new PreemptionPlanner(
            log, searches.getPathSearch(), switchStates, lostTraffic::findLostTraffic);
  }

  PreemptionPlanner getPlanner() {
    return planner;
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
      Objects.requireNonNull(holdsById.get(id)).deferredTasks.add(task);
    }
  }

  /** Returns the proposal of the preemption that {@code id} is the winner of, or null. */
  @Nullable PendingProposal findWinnerProposal(String id) {
    Hold hold = holdsById.get(id);
    return hold != null && hold.ids.getFirst().equals(id) ? hold.pending : null;
  }

  /**
   * Ends the hold of the winner {@code id} at the next visit, and spares its undecided victims.
   * Then {@code task} runs first. The winner's proposal starts over after it, as under a new
   * leader.
   */
  void cancelHold(String id, Runnable task) {
    Hold hold = Objects.requireNonNull(holdsById.get(id));
    hold.isCancelled = true;
    hold.evictions.clear();
    deferredCount++;
    hold.deferredTasks.addFirst(task);
  }

  /** Returns the selection of the preemption that {@code id} is a victim of, or null. */
  @Nullable VictimSelector findVictimSelector(String id) {
    Hold hold = holdsById.get(id);
    return hold == null || hold.ids.getFirst().equals(id) ? null : hold.selector;
  }

  /**
   * Takes the next step of the preemption for {@code winner}. No decision may be open.
   *
   * @param retry decides the proposal again; with the route that now fits, or else as before
   * @return null if {@code retry} will be called, {@code APPLIED} for a dry run that would succeed,
   *     {@code RELEASE_UNCONFIRMED} if a search or the victims took too long, or the refusal
   */
  @Nullable Outcome preemptVictims(
      PendingProposal pending, Winner winner, Consumer<@Nullable Route> retry) {
    LinkBookings bookings = state.getBookings();
    if (!PreemptiveSearch.mayHaveVictims(bookings, winner.path())) {
      return Outcome.NO_CAPACITY;
    }
    if (pending.preemption == null) {
      pending.preemption = new Progress();
    }
    Progress progress = pending.preemption;
    if (progress.finalOutcome != null) {
      return progress.finalOutcome;
    }
    if (waitingWinners.size() >= MAX_DEFERRED_COUNT
        || (holds.size() >= MAX_HOLD_COUNT && !pending.proposal.hasRestore())) {
      return Outcome.RELEASE_UNCONFIRMED;
    }
    PreemptiveSearch.Result found = progress.found;
    if (found != null && !canAddHold()) {
      deferWinner(pending, progress, found, retry);
      return null;
    }
    progress.found = null;
    scheduleIndexExpiry();
    boolean isDryRun = pending.proposal.getRequest().getDryRun();
    switch (found == null ? null : planner.planPreemption(winner, found)) {
      case null -> {}
      case Refusal(Outcome outcome) -> {
        // After a conflict, the route is outdated.
        if (outcome != Outcome.CONFLICT) {
          return outcome;
        }
      }
      case Eviction(Route route, VictimSelector selector) -> {
        if (isDryRun) {
          return Outcome.APPLIED;
        }
        progress.finalOutcome = Outcome.RELEASE_UNCONFIRMED;
        Hold hold =
            addHold(
                winner.id(),
                new Hold(pending, winner.path(), route, retry, /* predecessor= */ null));
        pending.reportDeferral();
        addEvictions(hold, pending, selector);
        runEvictions(hold);
        return null;
      }
      case Shortage(VictimSelector.ShortLink shortLink) -> {
        Hold predecessor = findLowerHold(shortLink);
        if (predecessor == null) {
          progress.search.requireVictimPriority(shortLink.link(), shortLink.victimPriority());
        } else if (isDryRun) {
          return Outcome.APPLIED;
        } else {
          pending.reportDeferral();
          progress.found = found;
          pending.searchCount = 0;
          addHold(
              winner.id(),
              new Hold(
                  pending,
                  winner.path(),
                  Objects.requireNonNull(found).route(),
                  retry,
                  predecessor));
          return null;
        }
      }
    }
    boolean isSearching =
        searches.<Optional<PreemptiveSearch.Result>>trySearchForPreemption(
            pending,
            search -> Optional.ofNullable(winner.findRoute(progress.search, search, bookings)),
            result -> {
              progress.found = result.orElse(null);
              progress.finalOutcome = result.isEmpty() ? Outcome.NO_CAPACITY : null;
              retry.accept(null);
            },
            () -> retry.accept(null));
    return isSearching ? null : Outcome.RELEASE_UNCONFIRMED;
  }

  /** A selection must see the victims of all earlier ones as decided. */
  private boolean canAddHold() {
    return victimAllowance > 0 && holds.size() < MAX_HOLD_COUNT;
  }

  private void deferWinner(
      PendingProposal pending,
      Progress progress,
      PreemptiveSearch.Result found,
      Consumer<@Nullable Route> retry) {
    pending.searchCount = 0;
    pending.reportDeferral();
    waitingWinners.add(() -> {
      if (!searches.getPathSearch().areLinksUp(Routes.getAllLinks(found.route()))) {
        progress.found = null;
      }
      retry.accept(null);
    });
    schedulePoll();
  }

  private void scheduleIndexExpiry() {
    if (!isIndexExpiryScheduled) {
      isIndexExpiryScheduled = true;
      scheduler.schedule(
          VICTIM_INDEX_LIFETIME_NANOS,
          () -> {
            isIndexExpiryScheduled = false;
            planner.clearVictimIndex();
          });
    }
  }

  /** A victim may be released, or moved by an inventory change, before its task runs. */
  private void addEvictions(Hold hold, PendingProposal pending, VictimSelector selector) {
    hold.selector = selector;
    Consumer<ReservationRecord> evictor =
        planner.createEvictor(pending.getMemoryBudget(), selector);
    hold.evictVictim =
        id -> {
          EncodedRecord victim = viewVictim(selector, id);
          if (victim != null) {
            evictor.accept(victim.decode());
            log.addKey(ReservationKeys.hashId(id));
            log.endDecision(DecisionCause.PREEMPTION, pending);
          }
        };
    for (int slot : selector.listVictimSlots()) {
      String id = Objects.requireNonNull(state.viewRecord(slot)).decodeId();
      addId(hold, id);
      hold.evictions.add(id);
    }
  }

  private @Nullable EncodedRecord viewVictim(VictimSelector selector, String id) {
    EncodedRecord victim = state.viewRecord(state.findSlot(id));
    return victim != null && selector.isStillVictim(victim) ? victim : null;
  }

  /** Decides again about the victims whose detours a table has refused. No decision may be open. */
  void onLimitLearned() {
    for (Hold hold : holds) {
      VictimSelector selector = hold.selector;
      if (selector != null && !hold.isCancelled) {
        hold.evictions.clear();
        hold.ids.stream()
            .skip(1)
            .filter(id -> viewVictim(selector, id) != null)
            .forEach(hold.evictions::add);
        runEvictions(hold);
      }
    }
  }

  private void runEvictions(Hold hold) {
    while (victimAllowance > 0 && !hold.evictions.isEmpty()) {
      victimAllowance--;
      hold.evictVictim.accept(hold.evictions.removeFirst());
    }
  }

  /**
   * Returns the last hold on the link whose priority is below that of the victims that it needs.
   */
  private @Nullable Hold findLowerHold(VictimSelector.ShortLink shortLink) {
    return holds.reversed().stream()
        .filter(hold -> hold.path.getPriority() > shortLink.victimPriority())
        .filter(hold -> Ints.contains(hold.directedLinks, shortLink.link()))
        .findFirst()
        .orElse(null);
  }

  private Hold addHold(String id, Hold hold) {
    addId(hold, id);
    extendDeadline(hold, IntSet.of());
    keepHold(hold);
    schedulePoll();
    return hold;
  }

  private void keepHold(Hold hold) {
    holds.add(hold);
    planner.changeHeldBandwidth(hold.path, hold.route, 1);
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      scheduler.schedule(
          Math.max(POLL_PERIOD_NANOS, VISIT_INTERVAL_NANOS_PER_HOLD * holds.size()),
          this::pollHolds);
    }
  }

  private void addId(Hold hold, String id) {
    hold.ids.add(id);
    holdsById.put(id, hold);
  }

  /**
   * A switch confirms many victims one after another, so each gain restarts the timeout. Earlier
   * winners take the first gains, on {@code servedLinks}.
   */
  private void extendDeadline(Hold hold, IntSet servedLinks) {
    long freeMbps = 0;
    boolean hasAdvanced = false;
    for (int link : hold.directedLinks) {
      freeMbps += Math.min(hold.path.bandwidthMbps(), state.getBookings().getFreeMbps(link));
      hasAdvanced |= servedLinks.contains(link);
    }
    if (freeMbps > hold.freeMbps || hasAdvanced) {
      hold.freeMbps = freeMbps;
      hold.deadlineNanos = scheduler.getNanos() + VICTIM_TIMEOUT_NANOS;
    }
  }

  /**
   * Admits the winners in the block that frees their bandwidth. Origins see no holds, and would
   * otherwise propose other paths for that bandwidth, in vain.
   */
  void onConfirmationsDecided() {
    if (!holds.isEmpty() && scheduler.getNanos() - nextEarlyVisitNanos >= 0) {
      nextEarlyVisitNanos = scheduler.getNanos() + VISIT_INTERVAL_NANOS_PER_HOLD * holds.size();
      visitHolds(/* renewsAllowance= */ false);
    }
  }

  private void pollHolds() {
    isPollScheduled = false;
    if (!log.isClosed()) {
      visitHolds(/* renewsAllowance= */ log.isWritable());
    }
  }

  /** A winner yields only to earlier holds, so that later ones cannot starve it. */
  private void visitHolds(boolean renewsAllowance) {
    List<Hold> waiting = holds;
    List<Hold> successors = new ArrayList<>();
    List<Runnable> deferredTasks = new ArrayList<>();
    IntSet servedLinks = new IntOpenHashSet();
    holds = new ArrayList<>();
    waiting.forEach(hold -> planner.changeHeldBandwidth(hold.path, hold.route, -1));
    for (Hold hold : waiting) {
      LinkBookings bookings = state.getBookings();
      boolean fits =
          Arrays.stream(Routes.getAllLinks(hold.route))
              .allMatch(link -> bookings.hasCapacity(link, hold.path));
      extendDeadline(hold, servedLinks);
      hold.hasEnded =
          hold.isCancelled
              || (hold.predecessor == null
                  ? fits || scheduler.getNanos() - hold.deadlineNanos >= 0
                  : hold.predecessor.hasEnded);
      if (!hold.hasEnded) {
        keepHold(hold);
        continue;
      }
      hold.ids.forEach(id -> holdsById.remove(id, hold));
      deferredTasks.addAll(hold.deferredTasks);
      deferredCount -= hold.deferredTasks.size();
      if (hold.isCancelled) {
        hold.pending.preemption = null;
        hold.pending.searchCount = 0;
        deferredTasks.add(() -> hold.retry.accept(null));
      } else if (hold.predecessor == null) {
        if (fits) {
          servedLinks.addAll(IntList.of(hold.directedLinks));
        }
        hold.retry.accept(fits ? hold.route : null);
      } else {
        successors.add(hold);
      }
    }
    // Detours and the selection of victims must see all holds.
    if (renewsAllowance) {
      victimAllowance = VICTIMS_PER_POLL;
      holds.forEach(this::runEvictions);
    }
    successors.forEach(hold -> hold.retry.accept(null));
    while (canAddHold() && !waitingWinners.isEmpty()) {
      waitingWinners.removeFirst().run();
    }
    deferredTasks.forEach(Runnable::run);
    if (!holds.isEmpty() || !waitingWinners.isEmpty()) {
      schedulePoll();
    }
  }
}
