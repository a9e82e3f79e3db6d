package org.netquorum.southbound.confirmation;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.wire.EarlyConfirmation;
import org.netquorum.southbound.wire.HopId;

/**
 * Knows which hops of the paths that start at the owned switches are confirmed.
 *
 * <p>Hop owners confirm unasked, which is the fast path. A waiting ingress also asks the current
 * owners of the missing hops, repeatedly, which covers lost messages and changes of either owner.
 */
public final class HopConfirmationTracker implements HopExchange.Listener {
  private static final long QUERY_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long FIRST_QUERY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MAX_QUERY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the messages of one tick. The remaining waits come first in the next one. */
  private static final int MAX_QUERIES_PER_TICK = 8192;

  /** The state of all hops of one path. */
  public enum HopStatus {
    PENDING,
    /** Pending for so long that the hops had to be queried. */
    OVERDUE,
    CONFIRMED
  }

  /** The confirmed hops of one path; they may arrive before the record does. */
  private record Confirmations(long pathRevision, BitSet hops) {}

  private static final class HopWait {
    final Runnable listener;
    final ReservationRecord record;
    final PathVersion path;
    long queryPeriodNanos = FIRST_QUERY_NANOS;
    long nextQueryNanos;

    HopWait(Runnable listener, ReservationRecord record, PathVersion path, long nowNanos) {
      this.listener = listener;
      this.record = record;
      this.path = path;
      nextQueryNanos = nowNanos + queryPeriodNanos;
    }
  }

  private final Scheduler scheduler;
  private final HopExchange exchange;
  private final Supplier<Inventory> inventory;
  private final EarlyConfirmations earlyConfirmations;

  /** Only the newest path of each slot is kept, which bounds this map by the number of slots. */
  private final Int2ObjectOpenHashMap<Confirmations> confirmations = new Int2ObjectOpenHashMap<>();

  private final Int2ObjectLinkedOpenHashMap<HopWait> hopWaits = new Int2ObjectLinkedOpenHashMap<>();

  public HopConfirmationTracker(
      Scheduler scheduler, HopExchange exchange, Supplier<Inventory> inventory, OwnerTable owners) {
    this.scheduler = scheduler;
    this.exchange = exchange;
    this.inventory = inventory;
    earlyConfirmations = new EarlyConfirmations(inventory, owners);
  }

  public void start() {
    scheduler.repeat(QUERY_TICK_NANOS, this::queryMissingHops);
    scheduler.repeat(MAX_QUERY_PERIOD_NANOS, earlyConfirmations::discardOlder);
  }

  public void setAppliedTerm(long term) {
    earlyConfirmations.setAppliedTerm(term);
  }

  /**
   * Returns the status of the hops of {@code path}, and runs {@code listener} when it changes and
   * at each repeated query.
   *
   * @param queriesAtOnce whether an earlier owner or session got the unasked confirmations
   */
  public HopStatus awaitHops(
      ReservationRecord record, PathVersion path, boolean queriesAtOnce, Runnable listener) {
    // A logged confirmation proves that an ingress owner has had those of all hops.
    if (path.revision() <= record.confirmedRevision() || isConfirmed(record.slot(), path)) {
      return HopStatus.CONFIRMED;
    }
    HopWait wait = hopWaits.get(record.slot());
    if (wait == null || wait.path.revision() != path.revision()) {
      wait = new HopWait(listener, record, path, scheduler.getNanos());
      for (EarlyConfirmation confirmation :
          earlyConfirmations.removeConfirmations(record.slot(), path.revision())) {
        acceptEarly(wait, confirmation);
      }
      if (isConfirmed(record.slot(), path)) {
        hopWaits.remove(record.slot());
        return HopStatus.CONFIRMED;
      }
      hopWaits.put(record.slot(), wait);
      if (queriesAtOnce) {
        sendQueries(wait);
      }
    }
    return wait.queryPeriodNanos > FIRST_QUERY_NANOS ? HopStatus.OVERDUE : HopStatus.PENDING;
  }

  /** Ends the wait for a path of {@code record}, but keeps its confirmations for a later wait. */
  public void cancelWait(ReservationRecord record) {
    HopWait wait = hopWaits.get(record.slot());
    if (wait != null && wait.path.revision() <= record.revision()) {
      hopWaits.remove(record.slot());
    }
  }

  /** Forgets the paths of {@code record}. A later path in its slot may be confirmed already. */
  public void removePaths(ReservationRecord record) {
    cancelWait(record);
    Confirmations confirmed = confirmations.get(record.slot());
    if (confirmed != null && confirmed.pathRevision() <= record.revision()) {
      confirmations.remove(record.slot());
    }
  }

  @Override
  public void onConfirmed(HopId hop) {
    markConfirmed(hop.getSlot(), hop.getPathRevision(), hop.getIndex());
    HopWait wait = hopWaits.get(hop.getSlot());
    if (wait != null) {
      finishIfConfirmed(wait);
    }
  }

  @Override
  public void onConfirmedEarly(EarlyConfirmation confirmation) {
    HopWait wait = hopWaits.get(confirmation.getSlot());
    if (wait == null || wait.path.revision() != confirmation.getPathRevision()) {
      earlyConfirmations.addConfirmation(confirmation);
    } else {
      acceptEarly(wait, confirmation);
      finishIfConfirmed(wait);
    }
  }

  private void acceptEarly(HopWait wait, EarlyConfirmation confirmation) {
    if (earlyConfirmations.isValid(confirmation, wait.record, wait.path)) {
      markConfirmed(wait.record.slot(), wait.path.revision(), confirmation.getIndex());
    }
  }

  private void markConfirmed(int slot, long pathRevision, int hop) {
    Confirmations confirmed = confirmations.get(slot);
    if (confirmed == null || confirmed.pathRevision() < pathRevision) {
      confirmed = new Confirmations(pathRevision, new BitSet());
      confirmations.put(slot, confirmed);
    }
    if (confirmed.pathRevision() == pathRevision) {
      confirmed.hops().set(hop);
    }
  }

  private void finishIfConfirmed(HopWait wait) {
    if (isConfirmed(wait.record.slot(), wait.path)) {
      hopWaits.remove(wait.record.slot());
      wait.listener.run();
    }
  }

  private boolean isConfirmed(int slot, PathVersion path) {
    return findMissingHop(slot, path, 0) >= path.links().length;
  }

  /** Returns the first unconfirmed hop index from {@code startHop}, which may be past the path. */
  private int findMissingHop(int slot, PathVersion path, int startHop) {
    Confirmations confirmed = confirmations.get(slot);
    return confirmed == null || confirmed.pathRevision() != path.revision()
        ? startHop
        : confirmed.hops().nextClearBit(startHop);
  }

  /** Returns the number of queries. */
  private int sendQueries(HopWait wait) {
    int slot = wait.record.slot();
    int[] links = wait.path.links();
    int queryCount = 0;
    for (int hop = findMissingHop(slot, wait.path, 0);
        hop < links.length;
        hop = findMissingHop(slot, wait.path, hop + 1)) {
      exchange.sendQuery(inventory.get().getTarget(links[hop]), slot, wait.path, hop);
      queryCount++;
    }
    return queryCount;
  }

  private void queryMissingHops() {
    long nowNanos = scheduler.getNanos();
    IntArrayList queriedSlots = new IntArrayList();
    int queryCount = 0;
    for (var slotWait : hopWaits.int2ObjectEntrySet()) {
      if (queryCount >= MAX_QUERIES_PER_TICK) {
        break;
      }
      HopWait wait = slotWait.getValue();
      if (nowNanos - wait.nextQueryNanos < 0) {
        continue;
      }
      wait.listener.run();
      wait.queryPeriodNanos = Math.min(2 * wait.queryPeriodNanos, MAX_QUERY_PERIOD_NANOS);
      wait.nextQueryNanos = nowNanos + wait.queryPeriodNanos;
      queryCount += sendQueries(wait);
      queriedSlots.add(slotWait.getIntKey());
    }
    queriedSlots.forEach(hopWaits::getAndMoveToLast);
  }
}
