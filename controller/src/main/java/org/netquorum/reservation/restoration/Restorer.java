package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.BlockedIngressListener;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.PathPlanner;
import org.netquorum.reservation.ReservationCounters;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.StateLimit;
import org.netquorum.reservation.installation.RenewalProposer;
import org.netquorum.reservation.restoration.RestorationPlanner.Plan;
import org.netquorum.reservation.state.DecisionListener;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Route;
import org.netquorum.runtime.ClientId;
import org.netquorum.runtime.InFlightWindow;
import org.netquorum.runtime.Job;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;
import org.netquorum.runtime.WorkScheduler;

/**
 * Moves the reservations that {@link FailureScanner} reports to new paths, or marks them down, in
 * batches. It leaves room for new requests at every stage (journal/restoration-pacing.md).
 *
 * <p>Detours can fill the memory for reservations. While it is nearly full, they therefore move to
 * paths with fewer hops once those exist. Paths on the full links that keep a record down move to
 * ones with less delay.
 */
public final class Restorer
    implements BlockedIngressListener,
        DecisionListener,
        ReservationTable.Listener,
        FailureScanner.Sink {
  private static final int BATCH_SIZE = 64;

  /**
   * The sum of all controllers' base windows. A burst of them restores the paths of a spine at
   * once.
   */
  private static final int CLUSTER_WINDOW_SIZE = 4096;

  /** Keeps an unreachable switch from occupying the window. */
  private static final long INSTALL_TIMEOUT_NANOS = WorkScheduler.MAX_DELAY_NANOS;

  private static final long EXPIRY_PERIOD_NANOS = 50_000_000L;
  private static final long STALE_RETRY_PERIOD_NANOS = 250_000_000L;
  private static final long DETOUR_SCAN_PERIOD_NANOS = 250_000_000L;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final WorkScheduler<Job> searches;
  private final PathHealth pathHealth;
  private final RenewalProposer renewals;
  private final FailureScanner scanner;
  private final ReservationCounters counters;
  private final InFlightWindow window;
  private final StateLimit stateLimit;
  private final Supplier<FlowCacheLag> flowCacheLag;
  private final DetourScanner detours;
  private final BlockerScanner blockers;

  /** Records whose current path is broken. */
  private final PlanningQueue brokenRecords;

  /** Records that are down, or cannot be installed since a switch is unreachable. */
  private final PlanningQueue retriedRecords;

  /** Records whose path works, but may be longer than necessary. */
  private final PlanningQueue detouredRecords;

  /** The slots in the window: first until their change is decided. */
  private final Int2ObjectOpenHashMap<ProposedBatch> proposalsBySlot =
      new Int2ObjectOpenHashMap<>();

  /** Then until their new path is installed, with the time of the proposal. */
  private final Int2LongLinkedOpenHashMap installationsBySlot = new Int2LongLinkedOpenHashMap();

  /** The installations that have left the window unconfirmed. */
  private final BitSet expiredSlots = new BitSet();

  private final RestorationWaits waits = new RestorationWaits();

  /** The moves that the ingresses of this controller cannot complete at present. */
  private final Int2ObjectOpenHashMap<BlockedIngress> blockedIngressesBySlot =
      new Int2ObjectOpenHashMap<>();

  public Restorer(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      WorkScheduler<Job> searches,
      PathPlanner planner,
      PathHealth pathHealth,
      RenewalProposer renewals,
      ReservationCounters counters,
      StateLimit stateLimit,
      Supplier<FlowCacheLag> flowCacheLag,
      Function<FailureScanner.Sink, FailureScanner> createScanner) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.searches = searches;
    this.pathHealth = pathHealth;
    this.renewals = renewals;
    this.counters = counters;
    this.stateLimit = stateLimit;
    this.flowCacheLag = flowCacheLag;
    detours = new DetourScanner(state);
    blockers = new BlockerScanner(state);
    brokenRecords =
        new PlanningQueue(planner, /* isRetry= */ false, pathHealth::needsPath, this::proposeBatch);
    retriedRecords =
        new PlanningQueue(
            planner,
            /* isRetry= */ true,
            record -> pathHealth.needsPath(record) || isBlockedByOwnRules(record),
            this::proposeBatch);
    detouredRecords =
        new PlanningQueue(
            planner,
            /* isRetry= */ true,
            record -> record.getCurrentPath() != null && !pathHealth.hasFullDestination(record),
            this::proposeShortcuts);
    scanner = createScanner.apply(this);

    window =
        new InFlightWindow(
            () -> Math.ceilDiv(CLUSTER_WINDOW_SIZE, scanner.getLiveControllerCount()));
    state.addListener(scanner);

    scheduler.repeat(
        EXPIRY_PERIOD_NANOS,
        () -> {
          expireInstallations();
          requestBatches();
        });
    scheduler.repeat(STALE_RETRY_PERIOD_NANOS, this::retryWaitingRecords);
    scheduler.repeat(DETOUR_SCAN_PERIOD_NANOS, this::scanDetours);
  }

  private void scanDetours() {
    if (!detouredRecords.hasSlots() && !detouredRecords.isPlanning) {
      IntConsumer addSlot = slot -> detouredRecords.slots.addSlot(/* group= */ 0, slot);
      blockers.scanSlots(addSlot);
      if (stateLimit.isNearlyFull()) {
        detours.scanSlots(scanner.getShare(), addSlot);
      }
    }
  }

  @Override
  public void addAffected(ReservationRecord record) {
    if (!proposalsBySlot.containsKey(record.slot())) {
      (pathHealth.isBroken(record) ? brokenRecords : retriedRecords).addRecord(record);
      requestBatches();
    }
  }

  @Override
  public boolean isQueued(int slot) {
    return brokenRecords.slots.containsSlot(slot);
  }

  @Override
  public void onBlockedIngressChanged(int slot, @Nullable BlockedIngress blocked) {
    if (blocked == null) {
      blockedIngressesBySlot.remove(slot);
    } else {
      blockedIngressesBySlot.put(slot, blocked);
    }
  }

  /** Adds nothing to a backlog, which would otherwise never end, and which suspends rescans. */
  private void retryWaitingRecords() {
    waits.retainIf(this::isStillBroken);
    if (!hasBacklog()) {
      waits.forEachRecord(this::addAffected);
      blockedIngressesBySlot.values().stream()
          .map(BlockedIngress::record)
          .filter(record -> pathHealth.isDeadlocked(record) || isBlockedByOwnRules(record))
          .forEach(this::addAffected);
      blockedIngressesBySlot.values().forEach(this::revertRefusedMove);
    }
  }

  private void revertRefusedMove(BlockedIngress blocked) {
    ReservationRecord record = blocked.record();
    PathVersion path = pathHealth.findReturnPath(blocked);
    if (path != null) {
      renewals.renewPath(record.slot(), record.revision(), path.revision());
    }
  }

  private boolean isStillBroken(ReservationRecord earlier) {
    ReservationRecord record = state.findSamePath(earlier);
    return record != null && pathHealth.isBroken(record);
  }

  @Override
  public boolean hasBacklog() {
    return brokenRecords.slots.getSize() > BATCH_SIZE;
  }

  private void requestBatches() {
    brokenRecords.requestBatch();
    if (!brokenRecords.hasSlots()) {
      retriedRecords.requestBatch();
      detouredRecords.requestBatch();
    }
  }

  /** Slots that wait for a search. One batch of them at a time is a job of the search pool. */
  private final class PlanningQueue implements Job {
    final FairSlotQueue slots = new FairSlotQueue();
    private final RestorationPlanner planner;
    private final boolean isRetry;
    private final Predicate<ReservationRecord> needsSearch;

    /** Receives the inventory revision and the plans of a batch. */
    private final BiConsumer<Long, List<Plan>> onPlanned;

    private boolean isPlanning;

    /** A stack of the slots for which the last batch had no time. They come first. */
    private final IntArrayList unplannedSlots = new IntArrayList();

    /** Retries are background work for as long as most of them fail again. */
    private WorkClass workClass;

    // The input and the result of the current batch.
    private final List<ReservationRecord> records = new ArrayList<>();
    private LinkBookings bookings = state.getBookings();
    private int controllerCount;
    private List<Plan> plans = List.of();

    PlanningQueue(
        PathPlanner pathPlanner,
        boolean isRetry,
        Predicate<ReservationRecord> needsSearch,
        BiConsumer<Long, List<Plan>> onPlanned) {
      this.needsSearch = needsSearch;
      this.onPlanned = onPlanned;
      this.isRetry = isRetry;
      planner = new RestorationPlanner(scheduler, pathPlanner);
      workClass = isRetry ? WorkClass.BACKGROUND : WorkClass.RESTORATION;
    }

    /** Records with the same failed link, or else the same source, tend to fail alike. */
    void addRecord(ReservationRecord record) {
      int link = pathHealth.findFailedLink(record);
      slots.addSlot(link < 0 ? ~record.demand().source() : link, record.slot());
    }

    void requestBatch() {
      if (!isPlanning && hasSlots() && window.getFreeCount(scheduler.getNanos()) > 0) {
        isPlanning = true;
        scheduler.execute(this::submitBatch);
      }
    }

    boolean hasSlots() {
      return !slots.isEmpty() || !unplannedSlots.isEmpty();
    }

    private void submitBatch() {
      int limit = Math.min(BATCH_SIZE, window.getFreeCount(scheduler.getNanos()));
      while (hasSlots() && records.size() < limit) {
        int slot = unplannedSlots.isEmpty() ? slots.removeNextSlot() : unplannedSlots.popInt();
        ReservationRecord record = state.getRecord(slot);
        if (record != null
            && log.isReady()
            && !proposalsBySlot.containsKey(slot)
            && needsSearch.test(record)) {
          records.add(record);
        }
      }
      bookings = state.getBookings();
      controllerCount = scanner.getLiveControllerCount();
      if (records.isEmpty() || !searches.trySubmit(workClass, ClientId.LOCAL, this)) {
        finishBatch();
      }
    }

    @Override
    public void run() {
      plans = planner.planBatch(bookings, records, controllerCount, isRetry);
    }

    @Override
    public void onCompleted() {
      plans = plans.stream().map(Restorer.this::removeOversizedCandidates).toList();
      long failureCount = plans.stream().filter(plan -> plan.candidates().isEmpty()).count();
      workClass =
          equals(detouredRecords) || (isRetry && 2 * failureCount >= plans.size())
              ? WorkClass.BACKGROUND
              : WorkClass.RESTORATION;
      records
          .subList(plans.size(), records.size())
          .reversed()
          .forEach(record -> unplannedSlots.push(record.slot()));
      plans.forEach(plan -> plan.blockingLinks().forEach(blockers::addBlockingLink));
      onPlanned.accept(bookings.getInventory().getRevision(), plans);
      finishBatch();
    }

    private void finishBatch() {
      records.clear();
      isPlanning = false;
      requestBatches();
    }
  }

  /** One proposal, whose changes the leader decides separately. */
  private final class ProposedBatch implements ProposalTracker.Proposer {
    final long proposalNanos = scheduler.getNanos();
    final Int2LongOpenHashMap undecidedRevisionsBySlot = new Int2LongOpenHashMap();

    @Override
    public boolean isAwaited(long proposalId) {
      return !undecidedRevisionsBySlot.isEmpty();
    }

    /** Searches again, since the links may have changed meanwhile. */
    @Override
    public void onLost() {
      for (int slot : undecidedRevisionsBySlot.keySet().toIntArray()) {
        proposalsBySlot.remove(slot);
        window.recordEnd(proposalNanos, scheduler.getNanos(), /* isCompleted= */ false);
        ReservationRecord record = state.getRecord(slot);
        if (record != null && pathHealth.needsPath(record)) {
          addAffected(record);
        }
      }
    }
  }

  /** Returns whether the record of a plan without candidates is to be marked down now. */
  private boolean shouldMarkDown(Plan plan) {
    boolean isWaiting =
        plan.mayHavePath() && waits.recordFailedSearch(plan.record(), scheduler.getNanos());
    return !isWaiting && pathHealth.isFreshlyBroken(plan.record());
  }

  /**
   * Returns whether the record keeps its path during a short outage of a flapping link. Without a
   * stable alternative, it would otherwise move or be marked down at every flap.
   */
  private boolean waitsForFlappingLink(Plan plan) {
    return pathHealth.isBrokenOnlyByDampedLinks(plan.record())
        && plan.candidates().stream().allMatch(pathHealth::hasDampedLink)
        && waits.recordFailedSearch(plan.record(), scheduler.getNanos());
  }

  /** A broken path whose replacements do not fit waits, since moves in progress free memory. */
  private Plan removeOversizedCandidates(Plan plan) {
    ReservationRecord record = plan.record();
    Plan fitting =
        plan.filterCandidates(route -> stateLimit.canAddPath(record, route.getLinksCount()));
    return fitting.candidates().isEmpty() && !plan.candidates().isEmpty()
        ? new Plan(record, List.of(), pathHealth.isBroken(record))
        : fitting;
  }

  private void proposeShortcuts(long inventoryRevision, List<Plan> plans) {
    proposeBatch(
        inventoryRevision,
        plans.stream()
            .map(plan -> plan.filterCandidates(route -> isUsefulShortcut(plan.record(), route)))
            .filter(plan -> !plan.candidates().isEmpty())
            .toList());
  }

  private boolean isUsefulShortcut(ReservationRecord record, Route route) {
    return (stateLimit.isNearlyFull() && pathHealth.isShortcut(record, route))
        || pathHealth.freesBlockingLink(record, route, blockers::isBlockingLink);
  }

  /** Returns whether only marking the record down can make room for its new path. */
  private boolean needsTeardown(Plan plan) {
    ReservationRecord record = plan.record();
    return (pathHealth.isDeadlocked(record) || isBlockedByOwnRules(record))
        && (plan.candidates().isEmpty()
            || pathHealth.awaitsDestination(record)
            || !pathHealth.crossesAvoidedSwitch(record, record.paths().getLast()));
  }

  /**
   * Returns whether the record's ingress can forward neither to its current path nor to an earlier
   * one. Only the owner of the ingress knows that, since a confirmation awaits the flow cache.
   */
  private boolean isIngressBlocked(ReservationRecord record) {
    BlockedIngress blocked = blockedIngressesBySlot.get(record.slot());
    return blocked != null
        && record.hasSamePathSince(blocked.record().revision())
        && !pathHealth.hasWorkingPath(record, blocked);
  }

  /** Covers the deadlocks that only the ingress can see, since the earlier path looks intact. */
  private boolean isBlockedByOwnRules(ReservationRecord record) {
    BlockedIngress blocked = blockedIngressesBySlot.get(record.slot());
    return blocked != null
        && isIngressBlocked(record)
        && pathHealth.mayBlockOwnPath(record, blocked);
  }

  private void proposeBatch(long inventoryRevision, List<Plan> plans) {
    Restore.Builder restore = Restore.newBuilder().setInventoryRevision(inventoryRevision);
    ProposedBatch batch = new ProposedBatch();
    for (Plan plan : plans) {
      ReservationRecord record = plan.record();
      // Both queues may have searched for the record.
      if (proposalsBySlot.containsKey(record.slot()) || waitsForFlappingLink(plan)) {
        continue;
      }
      boolean needsTeardown = needsTeardown(plan);
      if (needsTeardown) {
        if (!isIngressBlocked(record)) {
          continue;
        }
      } else if (pathHealth.awaitsDestination(record)) {
        continue;
      } else if (plan.candidates().isEmpty()) {
        counters.increment(Counter.RESTORE_NO_PATH);
        if (!shouldMarkDown(plan)) {
          continue;
        }
      }
      restore.addChanges(
          Restore.Change.newBuilder()
              .setSlot(record.slot())
              .setExpectedRevision(record.revision())
              .setRequiresUnconfirmedPath(needsTeardown)
              .addAllCandidates(needsTeardown ? List.of() : plan.candidates()));
      endInstallation(record.slot(), /* isCompleted= */ false);
      expiredSlots.clear(record.slot());
      batch.undecidedRevisionsBySlot.put(record.slot(), record.revision());
      proposalsBySlot.put(record.slot(), batch);
      window.recordStart();
    }
    if (restore.getChangesCount() > 0) {
      log.propose(WorkClass.RESTORATION, Proposal.newBuilder().setRestore(restore), batch);
    }
  }

  @Override
  public void onRestorationDecided(int slot, long expectedRevision, Outcome outcome) {
    ReservationRecord record = state.getRecord(slot);
    boolean isMoved =
        outcome == Outcome.APPLIED && record != null && record.getCurrentPath() != null;
    if (isMoved) {
      counters.increment(Counter.RESTORE_MOVED);
    } else if (outcome != Outcome.APPLIED) {
      counters.increment(
          outcome == Outcome.SUPERSEDED ? Counter.RESTORE_OUTDATED : Counter.RESTORE_CONFLICT);
    }
    ProposedBatch batch = proposalsBySlot.get(slot);
    if (batch == null || !batch.undecidedRevisionsBySlot.remove(slot, expectedRevision)) {
      return;
    }
    proposalsBySlot.remove(slot);
    boolean isMarkedDown = outcome == Outcome.APPLIED && !isMoved;
    // A lack of memory or labels lasts, so only the next scan retries it.
    boolean isExhausted = outcome == Outcome.STATE_FULL || outcome == Outcome.LABELS_EXHAUSTED;
    if (record != null && !isMarkedDown && !isExhausted && pathHealth.needsPath(record)) {
      // The change lost a race, or its new path has failed already.
      window.recordEnd(batch.proposalNanos, scheduler.getNanos(), /* isCompleted= */ false);
      addAffected(record);
    } else if (isMoved) {
      installationsBySlot.putAndMoveToLast(slot, batch.proposalNanos);
    } else {
      window.recordEnd(batch.proposalNanos, scheduler.getNanos(), /* isCompleted= */ isMarkedDown);
      requestBatches();
    }
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    EncodedRecord after = change.getAfter();
    if (expiredSlots.get(change.getSlot()) && (after == null || after.isConfirmed())) {
      expiredSlots.clear(change.getSlot());
      long nowNanos = scheduler.getNanos();
      window.recordStart();
      window.recordEnd(nowNanos - INSTALL_TIMEOUT_NANOS, nowNanos, /* isCompleted= */ false);
    }
    if (!installationsBySlot.isEmpty() && (after == null || after.isConfirmed())) {
      endInstallation(change.getSlot(), /* isCompleted= */ true);
      requestBatches();
    }
  }

  private void expireInstallations() {
    long lagNanos = flowCacheLag.get().toNanos();
    while (!installationsBySlot.isEmpty()) {
      int slot = installationsBySlot.firstIntKey();
      if (scheduler.getNanos() - installationsBySlot.get(slot) < INSTALL_TIMEOUT_NANOS + lagNanos) {
        return;
      }
      // Only a late confirmation shows a saturated switch. A silent one must not narrow the window.
      installationsBySlot.remove(slot);
      expiredSlots.set(slot);
      window.recordEnd(scheduler.getNanos(), scheduler.getNanos(), /* isCompleted= */ false);
    }
  }

  private void endInstallation(int slot, boolean isCompleted) {
    if (installationsBySlot.containsKey(slot)) {
      window.recordEnd(
          installationsBySlot.remove(slot),
          scheduler.getNanos(),
          isCompleted,
          flowCacheLag.get().toNanos());
    }
  }
}
