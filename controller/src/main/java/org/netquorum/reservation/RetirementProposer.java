package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.netquorum.model.InstallListener;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.wire.Command;
import org.netquorum.reservation.wire.Revisions;

/**
 * Reports confirmed ingress rules: by a notice to the origin, and in batches to the log until they
 * are applied.
 */
final class RetirementProposer implements InstallListener {
  private static final int MAX_BATCH_SIZE = 4096;

  /** A reply waits for a retirement that frees bandwidth; other retirements only need batching. */
  private static final long URGENT_DELAY_NANOS = 1_000_000L;

  private static final long BATCH_DELAY_NANOS = 30_000_000L;
  private static final long RESEND_NANOS = 500_000_000L;

  private final ReservationLog log;
  private final ReservationTable table;
  private final Scheduler scheduler;
  private final BiConsumer<Integer, Revisions> sendNotices;
  private final Map<Integer, Revisions.Builder> noticesByOrigin = new TreeMap<>();
  private final Int2LongOpenHashMap queued = new Int2LongOpenHashMap();
  private Int2LongOpenHashMap recentlyProposed = new Int2LongOpenHashMap();
  private Int2LongOpenHashMap overdue = new Int2LongOpenHashMap();
  private long flushNanos = Long.MAX_VALUE;

  RetirementProposer(
      ReservationLog log,
      ReservationTable table,
      Scheduler scheduler,
      BiConsumer<Integer, Revisions> sendNotices) {
    this.log = log;
    this.table = table;
    this.scheduler = scheduler;
    this.sendNotices = sendNotices;
    scheduler.repeat(RESEND_NANOS, this::resendOverdue);
    log.addLeaderListener(() -> {
      resendOverdue();
      resendOverdue();
    });
  }

  @Override
  public void onIngressConfirmed(int slot, long revision) {
    ReservationRecord record = table.getRecord(slot);
    if (record == null) {
      return;
    }
    boolean isUrgent = InstallTracker.holdsRetiringState(record);
    if (!isUrgent) {
      if (noticesByOrigin.isEmpty()) {
        scheduler.execute(this::flushNotices);
      }
      noticesByOrigin
          .computeIfAbsent(record.originId(), _ -> Revisions.newBuilder())
          .addSlots(slot)
          .addRevisions(revision);
    }
    enqueue(slot, revision, isUrgent ? URGENT_DELAY_NANOS : BATCH_DELAY_NANOS);
  }

  private void flushNotices() {
    noticesByOrigin.forEach((originId, notices) -> sendNotices.accept(originId, notices.build()));
    noticesByOrigin.clear();
  }

  private void enqueue(int slot, long revision, long delayNanos) {
    ReservationRecord record = table.getRecord(slot);
    if (record == null
        || revision < record.createdIndex()
        || revision <= record.retiredRevision()) {
      return;
    }
    queued.mergeLong(slot, revision, Math::max);
    long dueNanos = scheduler.getNanos() + delayNanos;
    if (dueNanos < flushNanos) {
      flushNanos = dueNanos;
      scheduler.schedule(delayNanos, this::flushRetirements);
    }
  }

  private void flushRetirements() {
    flushNanos = Long.MAX_VALUE;
    Revisions.Builder batch = Revisions.newBuilder();
    for (Iterator<Int2LongMap.Entry> entries = queued.int2LongEntrySet().fastIterator();
        entries.hasNext(); ) {
      Int2LongMap.Entry entry = entries.next();
      batch.addSlots(entry.getIntKey()).addRevisions(entry.getLongValue());
      recentlyProposed.mergeLong(entry.getIntKey(), entry.getLongValue(), Math::max);
      if (batch.getSlotsCount() == MAX_BATCH_SIZE || !entries.hasNext()) {
        // No keys: a retirement changes only link bookings and installation progress.
        log.propose(new long[0], Command.newBuilder().setRetire(batch));
        batch.clear();
      }
    }
    queued.clear();
    queued.trim(64);
  }

  private void resendOverdue() {
    overdue
        .int2LongEntrySet()
        .fastForEach(entry -> enqueue(entry.getIntKey(), entry.getLongValue(), URGENT_DELAY_NANOS));
    overdue = recentlyProposed;
    recentlyProposed = new Int2LongOpenHashMap();
  }
}
