package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.state.CommandListener;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Command;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Route;
import org.netquorum.routing.PathResult;

/**
 * Moves the reservations that {@link FailureScanner} reports to new paths, or marks them down, in
 * batches. It leaves room for new requests at every stage (journal/restoration-pacing.md).
 */
final class Restorer implements CommandListener, ReservationTable.Listener, FailureScanner.Sink {
  private static final int BATCH_SIZE = 64;

  /** One batch at a time uses the search pool, so a new request waits about this long at most. */
  private static final long BATCH_NANOS = 2_000_000L;

  /** Searches for records that had no path before get a fifth of the time when they fail again. */
  private static final int RETRY_SHARE_DIVISOR = 5;

  private static final long RETRY_BURST_NANOS = 20_000_000L;
  private static final long EXPIRY_PERIOD_NANOS = 50_000_000L;
  private static final long STALE_RETRY_PERIOD_NANOS = 250_000_000L;
  private static final long CONTENTION_WINDOW_NANOS = 100_000_000L;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final Executor searchPool;
  private final PathPlanner planner;
  private final FailureScanner scanner;
  private final ReservationCounters counters;
  private final TimeBudget retryBudget;
  private final RestorationWindow window;

  /** Records whose current path is broken. They precede {@link #retrySlots} and have no budget. */
  private final IntLinkedOpenHashSet brokenSlots = new IntLinkedOpenHashSet();

  /** Records that are down, or cannot be installed since a switch is unreachable. */
  private final IntLinkedOpenHashSet retrySlots = new IntLinkedOpenHashSet();

  /**
   * Estimates by directed link what all controllers are about to book; used by one batch at a time.
   */
  private final Int2LongOpenHashMap contendedMbps = new Int2LongOpenHashMap();

  private final StaleViewGrace staleViewGrace = new StaleViewGrace();

  private long contentionExpiryNanos;
  private boolean isPlanning;

  Restorer(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      Executor searchPool,
      PathPlanner planner,
      ReservationCounters counters,
      Function<FailureScanner.Sink, FailureScanner> createScanner) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.searchPool = searchPool;
    this.planner = planner;
    this.counters = counters;
    retryBudget = new TimeBudget(scheduler, RETRY_SHARE_DIVISOR, RETRY_BURST_NANOS);
    scanner = createScanner.apply(this);
    window = new RestorationWindow(scheduler, scanner::getLiveControllerCount);
    state.addListener(scanner);

    contentionExpiryNanos = scheduler.getNanos();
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
      (scanner.isBroken(record) ? brokenSlots : retrySlots).add(record.slot());
      requestBatch();
    }
  }

  /** Adds nothing to a backlog, which would otherwise never end, and which suspends the scanner. */
  private void retryWaitingRecords() {
    boolean mayRetry = !hasBacklog();
    staleViewGrace.retainIf(waiting -> {
      ReservationRecord record = state.getRecord(waiting.slot());
      if (record == null || record.revision() != waiting.revision() || !scanner.isBroken(record)) {
        return false;
      }
      if (mayRetry) {
        addAffected(record);
      }
      return true;
    });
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
          && scanner.needsPath(record)) {
        records.add(record);
      }
    }
    if (records.isEmpty()) {
      finishBatch();
      return;
    }
    if (scheduler.getNanos() >= contentionExpiryNanos) {
      contentionExpiryNanos = scheduler.getNanos() + CONTENTION_WINDOW_NANOS;
      contendedMbps.clear();
    }
    LinkBookings bookings = state.getBookings();
    int controllerCount = scanner.getLiveControllerCount();
    searchPool.execute(() -> {
      long startNanos = scheduler.getNanos();
      List<List<Route>> candidates = new ArrayList<>();
      BitSet staleResults = new BitSet();
      do {
        ReservationRecord record = records.get(candidates.size());
        List<Route> routes = planRecord(bookings, record, controllerCount);
        staleResults.set(
            candidates.size(), routes.isEmpty() && !isRetry && mayHavePath(bookings, record));
        candidates.add(routes);
      } while (candidates.size() < records.size()
          && scheduler.getNanos() - startNanos < BATCH_NANOS);
      long searchNanos = scheduler.getNanos() - startNanos;
      scheduler.execute(() -> {
        if (isRetry) {
          retryBudget.charge(
              searchNanos * candidates.stream().filter(List::isEmpty).count() / candidates.size());
        }
        records
            .subList(candidates.size(), records.size())
            .forEach(record -> queue.addAndMoveToFirst(record.slot()));
        proposeBatch(bookings.getInventory().getRevision(), records, candidates, staleResults);
        finishBatch();
      });
    });
  }

  private void finishBatch() {
    isPlanning = false;
    requestBatch();
  }

  private List<Route> planRecord(
      LinkBookings bookings, ReservationRecord record, int controllerCount) {
    if (!record.canAddPath()) {
      return List.of();
    }
    List<Route> candidates = planner.planRestoration(bookings, record, contendedMbps::get);
    if (!candidates.isEmpty()) {
      // The other controllers restore similar reservations onto the same links at the same time.
      Route route = candidates.getLast();
      for (int hop = 0; hop < route.getLinksCount(); hop++) {
        contendedMbps.addTo(route.getLinks(hop), record.bandwidthMbps() * controllerCount);
      }
    }
    return candidates;
  }

  private boolean mayHavePath(LinkBookings bookings, ReservationRecord record) {
    PathResult result =
        planner.findBestPath(bookings, record.demand(), record.bandwidthMbps(), record.paths());
    // A path is found if the view has become fresh since the first search.
    return result instanceof PathResult.StaleView || result instanceof PathResult.Found;
  }

  /**
   * Proposes the first records, one for each element of {@code candidates}. {@code staleResults}
   * has the positions of those for which stale links might hold a path.
   */
  private void proposeBatch(
      long inventoryRevision,
      List<ReservationRecord> records,
      List<List<Route>> candidates,
      BitSet staleResults) {
    Restore.Builder restore = Restore.newBuilder().setInventoryRevision(inventoryRevision);
    LongArrayList keys = new LongArrayList();
    for (int position = 0; position < candidates.size(); position++) {
      ReservationRecord record = records.get(position);
      if (candidates.get(position).isEmpty()) {
        counters.increment(Counter.RESTORE_NO_PATH);
        if ((staleResults.get(position)
                && staleViewGrace.recordStaleSearch(record, scheduler.getNanos()))
            || !scanner.isFreshlyBroken(record)) {
          continue;
        }
      }
      restore.addChanges(
          Restore.Change.newBuilder()
              .setSlot(record.slot())
              .setExpectedRevision(record.revision())
              .addAllCandidates(candidates.get(position)));
      keys.add(ReservationKeys.hashId(record.id()));
      window.recordProposal(record.slot());
    }
    if (!keys.isEmpty()) {
      log.propose(keys.toLongArray(), Command.newBuilder().setRestore(restore));
    }
  }

  @Override
  public void onRestoreApplied(Restore restore) {
    for (Restore.Change change : restore.getChangesList()) {
      ReservationRecord record = state.getRecord(change.getSlot());
      if (record == null || change.getCandidatesCount() == 0) {
        window.recordApplied(change.getSlot(), /* awaitsInstall= */ false);
        continue;
      }
      boolean isMoved = record.revision() == state.getLastIndex();
      boolean isConflict = record.revision() == change.getExpectedRevision();
      counters.increment(
          isMoved
              ? Counter.RESTORE_MOVED
              : isConflict ? Counter.RESTORE_CONFLICT : Counter.RESTORE_OUTDATED);
      // True if the change lost a race, or its new path has failed already.
      boolean needsPath = scanner.needsPath(record);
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
