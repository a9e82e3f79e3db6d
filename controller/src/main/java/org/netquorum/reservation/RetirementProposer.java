package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.InstallListener;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.Scheduler;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Revisions;
import org.netquorum.runtime.WorkClass;

/** Proposes the retirement of each confirmed revision, in batches, until it is applied. */
final class RetirementProposer implements InstallListener {
  private static final int MAX_BATCH_SIZE = 4096;

  private static final long RESEND_NANOS = 500_000_000L;

  private final ReservationLog log;
  private final ReservationTable table;
  private final Scheduler scheduler;
  private final Int2LongOpenHashMap queued = new Int2LongOpenHashMap();
  private Int2LongOpenHashMap recentlyProposed = new Int2LongOpenHashMap();
  private Int2LongOpenHashMap overdue = new Int2LongOpenHashMap();

  RetirementProposer(ReservationLog log, ReservationTable table, Scheduler scheduler) {
    this.log = log;
    this.table = table;
    this.scheduler = scheduler;

    scheduler.repeat(RESEND_NANOS, this::resendOverdue);
    log.addLeaderListener(() -> {
      // The old leader may have lost any proposal, and each call resends only the older generation.
      resendOverdue();
      resendOverdue();
    });
  }

  @Override
  public void onIngressConfirmed(int slot, long revision) {
    if (findUnretired(slot, revision) != null) {
      if (queued.isEmpty()) {
        scheduler.execute(this::flushRetirements);
      }
      queued.mergeLong(slot, revision, Math::max);
    }
  }

  private @Nullable ReservationRecord findUnretired(int slot, long revision) {
    ReservationRecord record = table.getRecord(slot);
    return record != null
            && revision >= record.createdIndex()
            && revision > record.retiredRevision()
        ? record
        : null;
  }

  private void flushRetirements() {
    Revisions.Builder batch = Revisions.newBuilder();
    for (Iterator<Int2LongMap.Entry> entries = queued.int2LongEntrySet().fastIterator();
        entries.hasNext(); ) {
      Int2LongMap.Entry entry = entries.next();
      batch.addSlots(entry.getIntKey()).addRevisions(entry.getLongValue());
      recentlyProposed.mergeLong(entry.getIntKey(), entry.getLongValue(), Math::max);
      if (batch.getSlotsCount() == MAX_BATCH_SIZE || !entries.hasNext()) {
        log.propose(WorkClass.CONFIRMATION, Proposal.newBuilder().setConfirmations(batch));
        batch.clear();
      }
    }
    queued.clear();
    queued.trim(64);
  }

  private void resendOverdue() {
    overdue
        .int2LongEntrySet()
        .fastForEach(entry -> onIngressConfirmed(entry.getIntKey(), entry.getLongValue()));
    overdue = recentlyProposed;
    recentlyProposed = new Int2LongOpenHashMap();
  }
}
