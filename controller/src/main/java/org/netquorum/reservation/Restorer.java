package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.ReservationCounters.Counter;
import org.netquorum.reservation.state.CommandListener;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReservationKeys;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Command;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Route;

/**
 * Moves the reservations that {@link FailureScanner} reports to new paths, or marks them down, in
 * batches.
 */
final class Restorer implements CommandListener {
  /**
   * One batch at a time uses the search pool, so that new requests wait for at most this many
   * searches.
   */
  private static final int BATCH_SIZE = 64;

  /** Searches that fail get a fifth of the time; under overload, more would keep the view stale. */
  private static final int FAILED_SEARCH_PAUSE_FACTOR = 4;

  private static final long RESEND_NANOS = 700_000_000L;
  private static final long NO_PATH_BACKOFF_NANOS = 250_000_000L;
  private static final long CONTENTION_WINDOW_NANOS = 100_000_000L;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final Executor searchPool;
  private final PathPlanner planner;
  private final FailureScanner scanner;
  private final ReservationCounters counters;
  private final IntLinkedOpenHashSet queuedSlots = new IntLinkedOpenHashSet();

  /** The time before which a slot is not planned again. */
  private final Int2LongOpenHashMap backoffNanos = new Int2LongOpenHashMap();

  /**
   * Estimates by directed link what all controllers are about to book; used by one batch at a time.
   */
  private final Int2LongOpenHashMap contendedMbps = new Int2LongOpenHashMap();

  private long contentionExpiryNanos;
  private boolean isPlanning;

  Restorer(
      ReservationLog log,
      ReservationStateMachine state,
      Scheduler scheduler,
      Executor searchPool,
      PathPlanner planner,
      ReservationCounters counters,
      Function<IntConsumer, FailureScanner> createScanner) {
    this.counters = counters;
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
    this.searchPool = searchPool;
    this.planner = planner;
    scanner = createScanner.apply(this::enqueue);
    state.addListener(scanner);
    contentionExpiryNanos = scheduler.getNanos();
    scheduler.repeat(
        RESEND_NANOS,
        () -> backoffNanos.values().removeIf((long dueNanos) -> dueNanos <= scheduler.getNanos()));
    log.addLeaderListener(backoffNanos::clear);
  }

  private void enqueue(int slot) {
    if (backoffNanos.getOrDefault(slot, Long.MIN_VALUE) > scheduler.getNanos()) {
      return;
    }
    ReservationRecord record = state.getRecord(slot);
    if (record != null && record.phase() == ReservationRecord.Phase.ACTIVE) {
      queuedSlots.addAndMoveToFirst(slot);
    } else {
      queuedSlots.add(slot);
    }
    if (!isPlanning) {
      isPlanning = true;
      scheduler.execute(this::planBatch);
    }
  }

  private void planBatch() {
    long nowNanos = scheduler.getNanos();
    List<ReservationRecord> records = new ArrayList<>();
    while (!queuedSlots.isEmpty() && records.size() < BATCH_SIZE) {
      ReservationRecord record = state.getRecord(queuedSlots.removeFirstInt());
      if (record != null && log.isReady() && scanner.needsPath(record)) {
        records.add(record);
        backoffNanos.put(record.slot(), nowNanos + RESEND_NANOS);
      }
    }
    isPlanning = !records.isEmpty();
    if (!isPlanning) {
      return;
    }
    if (nowNanos >= contentionExpiryNanos) {
      contentionExpiryNanos = nowNanos + CONTENTION_WINDOW_NANOS;
      contendedMbps.clear();
    }
    LinkBookings bookings = state.getBookings();
    int controllerCount = scanner.getLiveControllerCount();
    searchPool.execute(() -> {
      List<List<Route>> candidates =
          records.stream().map(record -> planRecord(bookings, record, controllerCount)).toList();
      scheduler.execute(() -> {
        proposeBatch(bookings.getInventory().getRevision(), records, candidates);
        long failedCount = candidates.stream().filter(List::isEmpty).count();
        long pauseNanos =
            FAILED_SEARCH_PAUSE_FACTOR
                * (scheduler.getNanos() - nowNanos)
                * failedCount
                / records.size();
        scheduler.schedule(Math.min(pauseNanos, NO_PATH_BACKOFF_NANOS), this::planBatch);
      });
    });
  }

  private List<Route> planRecord(
      LinkBookings bookings, ReservationRecord record, int controllerCount) {
    if (!record.canAddPath()) {
      return List.of();
    }
    List<Route> candidates =
        planner
            .planPath(
                bookings,
                record.demand(),
                record.bandwidthMbps(),
                record.paths(),
                contendedMbps::get)
            .candidates();
    if (!candidates.isEmpty()) {
      // The other controllers restore similar reservations onto the same links at the same time.
      Route route = candidates.getLast();
      for (int hop = 0; hop < route.getLinksCount(); hop++) {
        contendedMbps.addTo(route.getLinks(hop), record.bandwidthMbps() * controllerCount);
      }
    }
    return candidates;
  }

  private void proposeBatch(
      long inventoryRevision, List<ReservationRecord> records, List<List<Route>> candidates) {
    Restore.Builder restore = Restore.newBuilder().setInventoryRevision(inventoryRevision);
    LongArrayList keys = new LongArrayList();
    for (int position = 0; position < records.size(); position++) {
      ReservationRecord record = records.get(position);
      if (candidates.get(position).isEmpty()) {
        counters.increment(Counter.RESTORE_NO_PATH);
      }
      if (candidates.get(position).isEmpty() && !scanner.isBroken(record)) {
        backoffNanos.put(record.slot(), scheduler.getNanos() + NO_PATH_BACKOFF_NANOS);
      } else {
        restore.addChanges(
            Restore.Change.newBuilder()
                .setSlot(record.slot())
                .setExpectedRevision(record.revision())
                .addAllCandidates(candidates.get(position)));
        keys.add(ReservationKeys.hashId(record.id()));
      }
    }
    if (!keys.isEmpty()) {
      log.propose(keys.toLongArray(), Command.newBuilder().setRestore(restore));
    }
  }

  @Override
  public void onRestoreApplied(Restore restore) {
    for (Restore.Change change : restore.getChangesList()) {
      backoffNanos.remove(change.getSlot());
      // A change that lost a race is planned again at once; planBatch skips the restored records.
      if (change.getCandidatesCount() > 0) {
        counters.increment(classifyResult(change));
        enqueue(change.getSlot());
      }
    }
  }

  private Counter classifyResult(Restore.Change change) {
    ReservationRecord record = state.getRecord(change.getSlot());
    if (record != null && record.revision() == change.getExpectedRevision()) {
      return Counter.RESTORE_CONFLICT;
    }
    return record != null && record.revision() == state.getLastIndex()
        ? Counter.RESTORE_MOVED
        : Counter.RESTORE_OUTDATED;
  }
}
