package org.netquorum.southbound.confirmation;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.rules.IngressEntry;
import org.netquorum.southbound.wire.EarlyConfirmation;
import org.netquorum.southbound.wire.HopId;

/**
 * Holds ingress rules until their revision is visible and all hops of their path are confirmed.
 *
 * <p>Hop owners confirm unasked, which is the fast path. A waiting ingress also asks the current
 * owners of the missing hops, repeatedly, which covers lost messages and changes of either owner.
 */
public final class IngressGate implements HopExchange.Listener {
  private static final long QUERY_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long FIRST_QUERY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MAX_QUERY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the messages of one tick. The remaining waits come first in the next one. */
  private static final int MAX_QUERIES_PER_TICK = 8192;

  /** The confirmed hops of one path; they may arrive before the record does. */
  private record Confirmations(long pathRevision, BitSet hops) {}

  private record VisibilityWait(long logIndex, IngressEntry entry) {}

  private static final class HopWait {
    final IngressEntry entry;
    final ReservationRecord record;
    final PathVersion path;
    long queryPeriodNanos = FIRST_QUERY_NANOS;
    long nextQueryNanos;
    boolean wasQueried;

    HopWait(IngressEntry entry, ReservationRecord record, PathVersion path, long nowNanos) {
      this.entry = entry;
      this.record = record;
      this.path = path;
      nextQueryNanos = nowNanos + queryPeriodNanos;
    }
  }

  private final Scheduler scheduler;
  private final HopExchange exchange;
  private final Supplier<Inventory> inventory;
  private final EarlyConfirmations earlyConfirmations;
  private final LostHopTracker lostHops;

  /** Only the newest path of each slot is kept, which bounds this map by the number of slots. */
  private final Int2ObjectOpenHashMap<Confirmations> confirmations = new Int2ObjectOpenHashMap<>();

  private final Int2ObjectLinkedOpenHashMap<HopWait> hopWaits = new Int2ObjectLinkedOpenHashMap<>();

  private final PriorityQueue<VisibilityWait> visibilityWaits =
      new PriorityQueue<>(Comparator.comparingLong(VisibilityWait::logIndex));
  private long visibleIndex;

  public IngressGate(
      Scheduler scheduler, HopExchange exchange, Supplier<Inventory> inventory, OwnerTable owners) {
    this.scheduler = scheduler;
    this.exchange = exchange;
    this.inventory = inventory;
    earlyConfirmations = new EarlyConfirmations(inventory, owners);
    lostHops = new LostHopTracker(exchange, inventory);
  }

  public void start() {
    scheduler.repeat(QUERY_TICK_NANOS, this::queryMissingHops);
    scheduler.repeat(
        MAX_QUERY_PERIOD_NANOS,
        () -> {
          earlyConfirmations.discardOlder();
          lostHops.queryLostHops();
        });
  }

  public void setAppliedTerm(long term) {
    earlyConfirmations.setAppliedTerm(term);
  }

  /** Returns whether {@code logIndex} is visible; if not, wakes {@code entry} when it is. */
  public boolean awaitVisibility(long logIndex, IngressEntry entry) {
    if (logIndex > visibleIndex) {
      visibilityWaits.add(new VisibilityWait(logIndex, entry));
    }
    return logIndex <= visibleIndex;
  }

  public void onVisible(long index) {
    visibleIndex = Math.max(visibleIndex, index);
    while (!visibilityWaits.isEmpty() && visibilityWaits.element().logIndex() <= visibleIndex) {
      visibilityWaits.remove().entry().resumeUpdate();
    }
  }

  /** Returns whether all hops are confirmed; if not, wakes {@code entry} when they are. */
  public boolean awaitHops(ReservationRecord record, PathVersion path, IngressEntry entry) {
    // A retirement proves that an ingress owner has had all confirmations of the path.
    if (path.revision() <= record.confirmedRevision() || isConfirmed(record.slot(), path)) {
      return true;
    }
    HopWait wait = hopWaits.get(record.slot());
    if (wait == null || !wait.entry.equals(entry) || wait.path.revision() != path.revision()) {
      wait = new HopWait(entry, record, path, scheduler.getNanos());
      hopWaits.put(record.slot(), wait);
      for (EarlyConfirmation confirmation :
          earlyConfirmations.removeConfirmations(record.slot(), path.revision())) {
        acceptEarly(wait, confirmation);
      }
    }
    return isConfirmed(record.slot(), path);
  }

  /**
   * Returns whether the hops that {@code slot} awaits had to be queried. Its entry is woken then.
   */
  public boolean isOverdue(int slot) {
    HopWait wait = hopWaits.get(slot);
    return wait != null && wait.queryPeriodNanos > FIRST_QUERY_NANOS;
  }

  /**
   * Returns the hops of {@code path} that have lost their rule. Until {@link #cancel}, wakes {@code
   * entry} when they change.
   */
  public List<Integer> trackLostHops(int slot, PathVersion path, IngressEntry entry) {
    return lostHops.trackPath(slot, path, entry);
  }

  /** Sends the first queries of {@code slot} now, since an earlier owner got its confirmations. */
  public void queryHopsEarly(int slot) {
    HopWait wait = hopWaits.get(slot);
    if (wait != null && !wait.wasQueried) {
      sendQueries(wait);
    }
  }

  /** Ends the wait of {@code slot}, but keeps its confirmations for a later wait. */
  public void suspendWait(int slot) {
    hopWaits.remove(slot);
  }

  /** {@code entry} needs no confirmations for the path that it last awaited in {@code slot}. */
  public void cancel(int slot, IngressEntry entry) {
    lostHops.removePath(slot, entry);
    HopWait wait = hopWaits.get(slot);
    if (wait != null && wait.entry.equals(entry)) {
      hopWaits.remove(slot);
      Confirmations confirmed = confirmations.get(slot);
      if (confirmed != null && confirmed.pathRevision() <= wait.path.revision()) {
        confirmations.remove(slot);
      }
    }
  }

  @Override
  public void onLost(HopId hop) {
    lostHops.updateHop(hop, /* isLost= */ true);
  }

  @Override
  public void onConfirmed(HopId hop) {
    lostHops.updateHop(hop, /* isLost= */ false);
    markConfirmed(hop.getSlot(), hop.getPathRevision(), hop.getIndex());
    HopWait wait = hopWaits.get(hop.getSlot());
    if (wait != null) {
      resumeIfConfirmed(wait);
    }
  }

  @Override
  public void onConfirmedEarly(EarlyConfirmation confirmation) {
    HopWait wait = hopWaits.get(confirmation.getSlot());
    if (wait == null || wait.path.revision() != confirmation.getPathRevision()) {
      earlyConfirmations.addConfirmation(confirmation);
    } else {
      acceptEarly(wait, confirmation);
      resumeIfConfirmed(wait);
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

  private void resumeIfConfirmed(HopWait wait) {
    if (isConfirmed(wait.record.slot(), wait.path)) {
      wait.entry.resumeUpdate();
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
    wait.wasQueried = true;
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
      int slot = slotWait.getIntKey();
      HopWait wait = slotWait.getValue();
      if (nowNanos - wait.nextQueryNanos < 0) {
        continue;
      }
      if (wait.queryPeriodNanos == FIRST_QUERY_NANOS) {
        wait.entry.resumeUpdate();
      }
      wait.queryPeriodNanos = Math.min(2 * wait.queryPeriodNanos, MAX_QUERY_PERIOD_NANOS);
      wait.nextQueryNanos = nowNanos + wait.queryPeriodNanos;
      queryCount += sendQueries(wait);
      queriedSlots.add(slot);
    }
    queriedSlots.forEach(hopWaits::getAndMoveToLast);
  }
}
