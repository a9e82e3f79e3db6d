package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationIndex;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.admission.PreemptionPlanner.Eviction;
import org.netquorum.reservation.admission.PreemptionPlanner.Shortage;
import org.netquorum.reservation.admission.PreemptionPlanner.Winner;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.reservation.state.Routes;
import org.netquorum.reservation.state.SwitchShortage;
import org.netquorum.reservation.wire.Route;

/**
 * Runs the restoration after one failure to its end, in a copy of the state: by priority, with
 * promotions, preemptions and new standby paths, and with switches that confirm at once
 * (journal/failure-simulation.md). An instance belongs to one thread, which may be any.
 */
public final class FailureSimulator {
  /** The searches that restoration makes besides those of {@link PathSearch}. */
  public interface BackgroundSearch {
    List<Route> findProtectionRoutes(LinkBookings bookings, ReservationRecord record);

    /** Returns the full links that keep {@code record} down. */
    int[] findBlockingLinks(LinkBookings bookings, ReservationRecord record);

    /** Returns the routes that an active {@code record} would take to leave a blocking link. */
    List<Route> findUnblockingRoutes(
        LinkBookings bookings, ReservationRecord record, BitSet blockingLinks);
  }

  private final ReplicaState state;
  private final MemoryBudget budget;
  private final PathSearch search;
  private final BackgroundSearch backgroundSearch;
  private final PreemptionPlanner preemptions;
  private final BooleanSupplier isCancelled;
  private final RestorationSimulator restorations;
  private final DecisionLog log;
  private final BitSet affectedSlots = new BitSet();

  /** The records in {@link #queue} that still need a path. */
  private final BitSet brokenSlots = new BitSet();

  private final BitSet downSlots = new BitSet();

  /** The records that have been {@code DOWN} at some time, or may be until a move is confirmed. */
  private final BitSet interruptedSlots = new BitSet();

  /** The records that have preempted for a path. They stay active while they wait for victims. */
  private final BitSet winnerSlots = new BitSet();

  /** The records that were {@code DOWN} before. The result omits them, but has their victims. */
  private final BitSet initialDownSlots = new BitSet();

  /** The protected records that lack a standby path. */
  private final BitSet unprotectedSlots = new BitSet();

  /**
   * The records that await a search, as they were at the failure or at their preemption. Promotions
   * come first.
   */
  private final PriorityQueue<ReservationRecord> queue =
      new PriorityQueue<>(
          Comparator.<ReservationRecord, Boolean>comparing(
                  record -> record.getStandbyPath() == null)
              .thenComparingInt(record -> record.demand().options().priority())
              .thenComparingInt(ReservationRecord::slot));

  /** Changes {@code copy}. Both searches must treat the failed links as down. */
  public FailureSimulator(
      ReplicaState copy,
      MemoryBudget budget,
      PathSearch search,
      BackgroundSearch backgroundSearch,
      SwitchStateTable switchStates,
      BooleanSupplier isCancelled) {
    this.backgroundSearch = backgroundSearch;
    this.budget = budget;
    state = copy;
    this.search = search;
    this.isCancelled = isCancelled;
    restorations = new RestorationSimulator(copy, budget, search::getVerifiedMtuBytes);
    log = restorations.getLog();
    preemptions = new PreemptionPlanner(log, search, switchStates, /* lostTraffic= */ () -> null);
  }

  /**
   * Returns the slots of the records that have left their paths. Each is then active or {@code
   * DOWN} in the copy.
   */
  public BitSet simulateFailure(BitSet directedLinks) {
    addWaitingRecords();
    for (int slot : findSlotsOnLinks(directedLinks)) {
      if (Arrays.stream(Routes.getStandbyLinks(getRecord(slot))).anyMatch(directedLinks::get)) {
        retireStandby(getRecord(slot));
      }
    }
    return restoreRecords(restorations.findRecordsOnLinks(directedLinks.stream()));
  }

  /**
   * Like {@link #simulateFailure}, for a copy that has an inventory change and its detours.
   *
   * @param brokenRecords those that have no detour
   */
  public BitSet simulateAfterChange(BitSet degradedLinks, List<ReservationRecord> brokenRecords) {
    int[] slots = findSlotsOnLinks(degradedLinks);
    addWaitingRecords();
    if (brokenRecords.isEmpty()
        && downSlots.isEmpty()
        && unprotectedSlots.isEmpty()
        && Arrays.stream(slots).noneMatch(this::mayPreemptForStandby)) {
      return affectedSlots;
    }
    // Restoration does not wait for the confirmations that are assumed below.
    brokenRecords.stream()
        .filter(record ->
            SwitchShortage.findForMove(state.getBookings(), record, record.bandwidthMbps()) != null)
        .forEach(record -> interruptedSlots.set(record.slot()));
    for (int slot : slots) {
      checkCancellation();
      ReservationRecord record = getRecord(slot);
      PathVersion standby = record.getStandbyPath();
      if (record.phase() != Phase.ACTIVE) {
        continue;
      }
      if (standby != null && !restorations.isValidPath(standby, record)) {
        retireStandby(record);
      } else {
        restorations.confirmRecord(slot);
        recordMove(record);
      }
    }
    restoreRecords(brokenRecords);
    brokenRecords.stream()
        .mapToInt(ReservationRecord::slot)
        .filter(slot -> !winnerSlots.get(slot))
        .forEach(interruptedSlots::set);
    return affectedSlots;
  }

  /**
   * Returns the slots of the records that go {@code DOWN} in {@link #simulateAfterChange},
   * including those that are restored later.
   */
  public BitSet getInterruptedSlots() {
    return interruptedSlots;
  }

  /**
   * Adds the records that already lack a path or a standby path and may preempt for it. Restoration
   * retries them, and the loss of a link can free their route or end their wait for a drain.
   */
  private void addWaitingRecords() {
    int lowestPriority = DemandOptions.LOWEST_PRIORITY;
    while (lowestPriority > 0 && !state.getBookings().isPriorityInUse(lowestPriority)) {
      lowestPriority--;
    }
    boolean standbyPathsPreempt = state.getClusterVersion() >= VersionRange.SECOND_VERSION;
    ReservationIndex index = state.getIndex();
    for (int slot = 0; slot < state.getSlotLimit(); slot++) {
      boolean isDown = index.hasState(slot, ReservationIndex.State.DOWN);
      if ((isDown || (standbyPathsPreempt && index.lacksStandby(slot)))
          && Objects.requireNonNull(state.viewRecord(slot)).getPriority() < lowestPriority) {
        (isDown ? initialDownSlots : unprotectedSlots).set(slot);
      }
    }
    downSlots.or(initialDownSlots);
  }

  private boolean mayPreemptForStandby(int slot) {
    ReservationRecord record = getRecord(slot);
    return record.demand().isProtected()
        && PreemptiveSearch.mayHaveVictims(
            state.getBookings(), PathRequirement.ofProtection(record));
  }

  private int[] findSlotsOnLinks(BitSet links) {
    BitSet slots = new BitSet();
    links.stream().forEach(link -> state.getIndex().forEachOnLink(link, slots::set));
    return slots.stream().toArray();
  }

  /** Frees its bandwidth on the links that still work. */
  private void retireStandby(ReservationRecord record) {
    tryMove(
        record,
        List.of(Routes.createRoute(Objects.requireNonNull(record.getCurrentPath()).links())));
  }

  private BitSet restoreRecords(List<ReservationRecord> brokenRecords) {
    brokenRecords.forEach(this::enqueueRecord);
    restoreQueuedRecords();
    // The paths of the records that went DOWN later may have been in the way of earlier ones.
    do {
      downSlots.stream().forEach(slot -> enqueueRecord(getRecord(slot)));
      restoreQueuedRecords();
    } while (moveOffBlockingLinks());
    // A victim has a lower priority than its winner, so it is visited later.
    for (int priority = 0; priority <= DemandOptions.LOWEST_PRIORITY; priority++) {
      for (int slot : unprotectedSlots.stream().toArray()) {
        if (Objects.requireNonNull(state.viewRecord(slot)).getPriority() == priority) {
          addStandby(getRecord(slot));
        }
      }
    }
    affectedSlots.andNot(initialDownSlots);
    return affectedSlots;
  }

  private void enqueueRecord(ReservationRecord record) {
    brokenSlots.set(record.slot());
    queue.add(record);
  }

  private void restoreQueuedRecords() {
    while (!queue.isEmpty()) {
      checkCancellation();
      int slot = queue.remove().slot();
      if (!brokenSlots.get(slot)) {
        continue; // A preemption has moved it meanwhile, or queued it twice.
      }
      brokenSlots.clear(slot);
      affectedSlots.set(slot);
      ReservationRecord record = getRecord(slot);
      boolean isRestored =
          tryMove(record, search.findRestorationRoutes(state.getBookings(), record));
      if (!isRestored && tryPreempt(slot, preemptions.createRestorationWinner(budget, record))) {
        isRestored = true;
        winnerSlots.set(slot);
      }
      downSlots.set(slot, !isRestored);
      if (!isRestored) {
        markDown(slot, DownReason.NO_PATH);
      }
    }
  }

  /** Returns whether a path has moved. Each move lowers the total delay, so the moves end. */
  private boolean moveOffBlockingLinks() {
    BitSet blockingLinks = new BitSet();
    for (int slot : downSlots.stream().toArray()) {
      checkCancellation();
      Arrays.stream(backgroundSearch.findBlockingLinks(state.getBookings(), getRecord(slot)))
          .forEach(blockingLinks::set);
    }
    boolean hasMoved = false;
    for (int slot : findSlotsOnLinks(blockingLinks)) {
      checkCancellation();
      ReservationRecord record = getRecord(slot);
      hasMoved |=
          record.phase() == Phase.ACTIVE
              && tryMove(
                  record,
                  backgroundSearch.findUnblockingRoutes(
                      state.getBookings(), record, blockingLinks));
    }
    return hasMoved;
  }

  /** The primary path moves if it blocks every new standby path. */
  private void addStandby(ReservationRecord record) {
    checkCancellation();
    if (record.phase() == Phase.ACTIVE
        && !tryMove(record, backgroundSearch.findProtectionRoutes(state.getBookings(), record))) {
      tryPreempt(
          record.slot(), preemptions.createOptionalWinner(budget, record, /* isStandby= */ true));
      restoreQueuedRecords();
    }
  }

  /** Gives {@code record} the first of {@code routes} that fits, and confirms it. */
  private boolean tryMove(ReservationRecord record, List<Route> routes) {
    for (Route route : routes) {
      if (restorations.tryMove(record, route)) {
        restorations.confirmRecord(record.slot());
        recordMove(record);
        return true;
      }
    }
    return false;
  }

  /** {@code before} is the earlier version of an active record. */
  private void recordMove(ReservationRecord before) {
    ReservationRecord after = getRecord(before.slot());
    PathVersion oldPath = before.getCurrentPath();
    if (oldPath == null
        || !Arrays.equals(
            Objects.requireNonNull(after.getCurrentPath()).links(), oldPath.links())) {
      affectedSlots.set(after.slot());
      brokenSlots.clear(after.slot());
    }
    unprotectedSlots.set(
        after.slot(), after.demand().isProtected() && after.getStandbyPath() == null);
  }

  private void checkCancellation() {
    if (isCancelled.getAsBoolean()) {
      throw new ApiException(Reason.OVERLOADED, "the caller has cancelled the simulation");
    }
  }

  private boolean tryPreempt(int slot, Winner winner) {
    if (!PreemptiveSearch.mayHaveVictims(state.getBookings(), winner.path())) {
      return false;
    }
    var preemptiveSearch = new PreemptiveSearch();
    for (int index = 0; index < PathSearchQueue.MAX_SEARCHES_PER_PROPOSAL; index++) {
      PreemptiveSearch.Result found =
          winner.findRoute(preemptiveSearch, search, state.getBookings());
      switch (found == null ? null : preemptions.planPreemption(winner, found)) {
        case Shortage(VictimSelector.ShortLink(int link, int priority)) ->
            preemptiveSearch.requireVictimPriority(link, priority);
        case Eviction(Route route, VictimSelector selector) -> {
          evictVictims(winner.path(), route, selector);
          return tryMove(getRecord(slot), List.of(route));
        }
        case null, default -> {
          return false;
        }
      }
    }
    return false;
  }

  /** Also confirms the earlier releases and moves on {@code route} that the selection counts on. */
  private void evictVictims(PathRequirement path, Route route, VictimSelector selector) {
    preemptions.changeHeldBandwidth(path, route, 1);
    Consumer<ReservationRecord> evictor = preemptions.createEvictor(budget, selector);
    for (int slot : selector.listVictimSlots()) {
      ReservationRecord victim = getRecord(slot);
      evictor.accept(victim);
      log.endDecision();
      restorations.confirmRecord(slot);
      ReservationRecord evicted = getRecord(slot);
      if (evicted.phase() == Phase.ACTIVE) {
        recordMove(victim);
      } else {
        interruptedSlots.set(slot);
        enqueueRecord(evicted);
      }
    }
    preemptions.changeHeldBandwidth(path, route, -1);
    LinkBookings bookings = state.getBookings();
    IntList retiringSlots = new IntArrayList();
    state.forEachRetiringRecord(
        IntOpenHashSet.toSet(
            Arrays.stream(PreemptionPlanner.listDirectedLinks(path, route))
                .filter(link -> bookings.getBookedMbps(link) > bookings.getReservedMbps(link))),
        record -> {
          if (preemptions.canConfirm(record)) {
            retiringSlots.add(record.getSlot());
          }
        });
    retiringSlots.forEach(restorations::confirmRecord);
  }

  private void markDown(int slot, DownReason reason) {
    interruptedSlots.set(slot);
    if (getRecord(slot).phase() == Phase.ACTIVE) {
      log.getWriter().addMarkDown(slot, reason);
      log.endDecision();
      restorations.confirmRecord(slot);
    }
  }

  private ReservationRecord getRecord(int slot) {
    return Objects.requireNonNull(state.getRecord(slot));
  }
}
