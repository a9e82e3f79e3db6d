package org.netquorum.reservation.installation;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.EnumMap;
import java.util.Map;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.InstallListener;
import org.netquorum.model.LegRole;
import org.netquorum.model.ReservationRecord.Phase;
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

  /** By role, and then by slot. */
  private final Map<LegRole, Int2LongLinkedOpenHashMap> queuedRevisions =
      new EnumMap<>(LegRole.class);

  public RetirementProposer(
      ReservationLog log, ReservationStateMachine state, Scheduler scheduler) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
  }

  @Override
  public void onIngressConfirmed(int slot, LegRole role, long revision) {
    if (isUnconfirmed(slot, role, revision)) {
      if (queuedRevisions.isEmpty()) {
        scheduler.execute(this::proposeQueued);
      }
      queuedRevisions
          .computeIfAbsent(role, _ -> new Int2LongLinkedOpenHashMap())
          .mergeLong(slot, revision, Math::max);
    }
  }

  private boolean isUnconfirmed(int slot, LegRole role, long revision) {
    EncodedRecord record = state.getState().viewRecord(slot);
    return record != null && record.canConfirm(role, revision);
  }

  private void proposeQueued() {
    for (LegRole role : LegRole.ALL) {
      Int2LongLinkedOpenHashMap revisionsBySlot = queuedRevisions.remove(role);
      while (revisionsBySlot != null && !revisionsBySlot.isEmpty()) {
        Revisions.Builder awaited = Revisions.newBuilder().setRole(role.ordinal());
        Revisions.Builder others = Revisions.newBuilder().setRole(role.ordinal());
        for (int count = 0; !revisionsBySlot.isEmpty() && count < MAX_BATCH_SIZE; count++) {
          int slot = revisionsBySlot.firstIntKey();
          (isAwaited(slot) ? awaited : others)
              .addSlots(slot)
              .addRevisions(revisionsBySlot.removeFirstLong());
        }
        proposeBatch(WorkClass.CONFIRMATION, awaited.build());
        // Their traffic flows already, so they must not overtake the restorations of other paths.
        proposeBatch(WorkClass.RESTORATION, others.build());
      }
    }
  }

  /** Returns false for the confirmation of a move that no write waits for. */
  private boolean isAwaited(int slot) {
    EncodedRecord record = state.getState().viewRecord(slot);
    return record == null || record.getAwaitedRevision() != 0 || record.getPhase() != Phase.ACTIVE;
  }

  private void proposeBatch(WorkClass workClass, Revisions batch) {
    if (batch.getSlotsCount() > 0) {
      log.propose(
          workClass, Proposal.newBuilder().setConfirmations(batch), new ProposedBatch(batch));
    }
  }

  /** Confirmations have no result, so the state shows whether they were applied. */
  private final class ProposedBatch implements ProposalTracker.Proposer {
    private final Revisions batch;
    private final LegRole role;
    private int appliedCount;

    ProposedBatch(Revisions batch) {
      this.batch = batch;
      role = LegRole.ALL.get(batch.getRole());
    }

    @Override
    public boolean isAwaited(long proposalId) {
      while (appliedCount < batch.getSlotsCount()
          && !isUnconfirmed(batch.getSlots(appliedCount), role, batch.getRevisions(appliedCount))) {
        appliedCount++;
      }
      return appliedCount < batch.getSlotsCount();
    }

    @Override
    public void onLost() {
      for (int index = appliedCount; index < batch.getSlotsCount(); index++) {
        onIngressConfirmed(batch.getSlots(index), role, batch.getRevisions(index));
      }
      proposeQueued();
    }
  }
}
