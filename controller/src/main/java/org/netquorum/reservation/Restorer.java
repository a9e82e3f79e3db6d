package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.RestorationPlanner.Plan;
import org.netquorum.reservation.state.DecisionListener;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.Outcome;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.runtime.WorkClass;

/**
 * Moves the reservations that {@link FailureScanner} reports to new paths, or marks them down, in
 * batches. It leaves room for new requests at every stage (journal/restoration-pacing.md).
 */
final class Restorer implements DecisionListener, ReservationTable.Listener, FailureScanner.Sink {
  private static final int BATCH_SIZE = 64;

  /** Searches for records that had no path before get a fifth of the time when they fail again. */
  private static final int RETRY_SHARE_DIVISOR = 5;

  private static final long RETRY_BURST_NANOS = 20_000_000L;
  private static final long EXPIRY_PERIOD_NANOS = 50_000_000L;
  private static final long STALE_RETRY_PERIOD_NANOS = 250_000_000L;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final Executor searchPool;
  private final RestorationPlanner planner;
  private final PathHealth pathHealth;
  private final FailureScanner scanner;
  private final ReservationCounters counters;
  private final TimeBudget retryBudget;
  private final RestorationWindow window;

  /** Records whose current path is broken. They precede {@link #retrySlots} and have no budget. */
  private final IntLinkedOpenHashSet brokenSlots = new IntLinkedOpenHashSet();

  /** Records that are down, or cannot be installed since a switch is unreachable. */
  private final IntLinkedOpenHashSet retrySlots = new IntLinkedOpenHashSet();

  private final RestorationWaits waits = new RestorationWaits();

  private boolean isPlanning;

  Restorer(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      Executor searchPool,
      RestorationPlanner planner,
      PathHealth pathHealth,
      ReservationCounters counters,
      Function<FailureScanner.Sink, FailureScanner> createScanner) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.searchPool = searchPool;
    this.planner = planner;
    this.pathHealth = pathHealth;
    this.counters = counters;
    retryBudget = new TimeBudget(scheduler, RETRY_SHARE_DIVISOR, RETRY_BURST_NANOS);
    scanner = createScanner.apply(this);

    window = new RestorationWindow(scheduler, scanner::getLiveControllerCount);
    state.addListener(scanner);

    scheduler.repeat(
        EXPIRY_PERIOD_NANOS,
        () -> {
          window.checkTimeouts();
          requestBatch();
        });
    scheduler.repeat(STALE_RETRY_PERIOD_NANOS, this::retryWaitingRecords);
    log.addLeaderListener(window::clearProposals);
  }

  @Override
  public void addAffected(ReservationRecord record) {
    if (!window.isProposed(record.slot())) {
      (pathHealth.isBroken(record) ? brokenSlots : retrySlots).add(record.slot());
      requestBatch();
    }
  }

  /** Adds nothing to a backlog, which would otherwise never end, and which suspends the scanner. */
  private void retryWaitingRecords() {
    waits.retainIf(this::isStillBroken);
    if (!hasBacklog()) {
      waits.forEachRecord(this::addAffected);
    }
  }

  private boolean isStillBroken(ReservationRecord earlier) {
    ReservationRecord record = state.findSameRevision(earlier);
    return record != null && pathHealth.isBroken(record);
  }

  @Override
  public boolean hasBacklog() {
    return brokenSlots.size() > BATCH_SIZE;
  }

  private void requestBatch() {
    if (!isPlanning && getBatchLimit() > 0 && (!brokenSlots.isEmpty() || canRetry())) {
      isPlanning = true;
      scheduler.execute(this::planBatch);
    }
  }

  private boolean canRetry() {
    return !retrySlots.isEmpty() && retryBudget.getCreditNanos() > 0;
  }

  private int getBatchLimit() {
    return Math.min(BATCH_SIZE, window.getFreeCount());
  }

  private void planBatch() {
    boolean isRetry = brokenSlots.isEmpty();
    IntLinkedOpenHashSet queue = isRetry ? retrySlots : brokenSlots;
    List<ReservationRecord> records = new ArrayList<>();
    for (int limit = getBatchLimit(); !queue.isEmpty() && records.size() < limit; ) {
      int slot = queue.removeFirstInt();
      ReservationRecord record = state.getRecord(slot);
      if (record != null
          && log.isReady()
          && !window.isProposed(slot)
          && pathHealth.needsPath(record)) {
        records.add(record);
      }
    }
    if (records.isEmpty()) {
      finishBatch();
      return;
    }
    LinkBookings bookings = state.getBookings();
    int controllerCount = scanner.getLiveControllerCount();
    searchPool.execute(() -> {
      long startNanos = scheduler.getNanos();
      List<Plan> plans = planner.planBatch(bookings, records, controllerCount, isRetry);
      long searchNanos = scheduler.getNanos() - startNanos;
      scheduler.execute(() -> {
        if (isRetry) {
          long failureCount = plans.stream().filter(plan -> plan.candidates().isEmpty()).count();
          retryBudget.charge(searchNanos * failureCount / plans.size());
        }
        records
            .subList(plans.size(), records.size())
            .forEach(record -> queue.addAndMoveToFirst(record.slot()));
        proposeBatch(bookings.getInventory().getRevision(), plans);
        finishBatch();
      });
    });
  }

  private void finishBatch() {
    isPlanning = false;
    requestBatch();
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

  private void proposeBatch(long inventoryRevision, List<Plan> plans) {
    Restore.Builder restore = Restore.newBuilder().setInventoryRevision(inventoryRevision);
    for (Plan plan : plans) {
      ReservationRecord record = plan.record();
      if (waitsForFlappingLink(plan)) {
        continue;
      }
      if (plan.candidates().isEmpty()) {
        counters.increment(Counter.RESTORE_NO_PATH);
        if (!shouldMarkDown(plan)) {
          continue;
        }
      }
      restore.addChanges(
          Restore.Change.newBuilder()
              .setSlot(record.slot())
              .setExpectedRevision(record.revision())
              .addAllCandidates(plan.candidates()));
      window.recordProposal(record.slot());
    }
    if (restore.getChangesCount() > 0) {
      log.propose(WorkClass.RESTORATION, Proposal.newBuilder().setRestore(restore));
    }
  }

  @Override
  public void onRestorationDecided(int slot, long expectedRevision, Outcome outcome) {
    ReservationRecord record = state.getRecord(slot);
    if (record == null || (outcome == Outcome.APPLIED && record.getCurrentPath() == null)) {
      window.recordApplied(slot, /* awaitsInstall= */ false);
    } else {
      boolean isMoved = outcome == Outcome.APPLIED;
      boolean isConflict = outcome != Outcome.SUPERSEDED;
      counters.increment(
          isMoved
              ? Counter.RESTORE_MOVED
              : isConflict ? Counter.RESTORE_CONFLICT : Counter.RESTORE_OUTDATED);
      // True if the change lost a race, or its new path has failed already.
      boolean needsPath = pathHealth.needsPath(record);
      window.recordApplied(record.slot(), isMoved && !needsPath);
      if (needsPath) {
        addAffected(record);
      }
    }
    requestBatch();
  }

  @Override
  public void onRecordChanged(
      @Nullable ReservationRecord before, @Nullable ReservationRecord after) {
    if (before != null
        && (after == null || after.isSettled())
        && window.recordRetirement(before.slot())) {
      requestBatch();
    }
  }
}
