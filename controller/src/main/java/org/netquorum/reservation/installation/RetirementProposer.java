package org.netquorum.reservation.installation;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.InstallListener;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Revisions;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;

/** Proposes the confirmation of each installed revision, in batches, until it is applied. */
public final class RetirementProposer implements InstallListener {
  private static final int MAX_BATCH_SIZE = 4096;

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final Int2LongLinkedOpenHashMap queuedRevisionsBySlot = new Int2LongLinkedOpenHashMap();

  public RetirementProposer(
      ReservationLog log, ReservationStateMachine state, Scheduler scheduler) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
  }

  @Override
  public void onIngressConfirmed(int slot, long revision) {
    if (isUnconfirmed(slot, revision)) {
      if (queuedRevisionsBySlot.isEmpty()) {
        scheduler.execute(this::proposeQueued);
      }
      queuedRevisionsBySlot.mergeLong(slot, revision, Math::max);
    }
  }

  private boolean isUnconfirmed(int slot, long revision) {
    EncodedRecord record = state.getState().viewRecord(slot);
    return record != null && record.canConfirm(revision);
  }

  private void proposeQueued() {
    while (!queuedRevisionsBySlot.isEmpty()) {
      Revisions.Builder builder = Revisions.newBuilder();
      while (!queuedRevisionsBySlot.isEmpty() && builder.getSlotsCount() < MAX_BATCH_SIZE) {
        builder.addSlots(queuedRevisionsBySlot.firstIntKey());
        builder.addRevisions(queuedRevisionsBySlot.removeFirstLong());
      }
      Revisions batch = builder.build();
      log.propose(
          WorkClass.CONFIRMATION,
          Proposal.newBuilder().setConfirmations(batch),
          new ProposedBatch(batch));
    }
  }

  /** Confirmations have no result, so the state shows whether they were applied. */
  private final class ProposedBatch implements ProposalTracker.Proposer {
    private final Revisions batch;
    private int appliedCount;

    ProposedBatch(Revisions batch) {
      this.batch = batch;
    }

    @Override
    public boolean isAwaited(long proposalId) {
      while (appliedCount < batch.getSlotsCount()
          && !isUnconfirmed(batch.getSlots(appliedCount), batch.getRevisions(appliedCount))) {
        appliedCount++;
      }
      return appliedCount < batch.getSlotsCount();
    }

    @Override
    public void onLost() {
      for (int index = appliedCount; index < batch.getSlotsCount(); index++) {
        onIngressConfirmed(batch.getSlots(index), batch.getRevisions(index));
      }
      proposeQueued();
    }
  }
}
