package org.netquorum.reservation.installation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.netquorum.model.MissingRuleListener;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WorkClass;

/**
 * Proposes renewals of paths in batches. Their callers repeat them, which covers lost proposals.
 */
public final class RenewalProposer implements MissingRuleListener {
  private static final int MAX_BATCH_SIZE = 64;

  private record Renewal(int slot, long pathRevision) {}

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final ArrayDeque<Renewal> queuedRenewals = new ArrayDeque<>();

  /** The renewals that are queued or proposed. */
  private final Set<Renewal> pendingRenewals = new HashSet<>();

  public RenewalProposer(ReservationLog log, ReservationStateMachine state, Scheduler scheduler) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
  }

  /** Renews a confirmed current path, so that its reservation is no longer {@code INSTALLED}. */
  @Override
  public void onRuleMissing(int slot, long pathRevision) {
    ReservationRecord record = state.getRecord(slot);
    Renewal renewal = new Renewal(slot, pathRevision);
    if (record != null && isRenewable(record, pathRevision) && pendingRenewals.add(renewal)) {
      if (queuedRenewals.isEmpty()) {
        scheduler.execute(this::proposeQueued);
      }
      queuedRenewals.add(renewal);
    }
  }

  /** An unconfirmed standby path must not delay the renewal of the primary one, nor the reverse. */
  private static boolean isRenewable(ReservationRecord record, long pathRevision) {
    return record.listRenewableLegs(pathRevision).stream()
        .anyMatch(leg -> record.isPathConfirmed(leg.role().isStandby()));
  }

  private boolean isApplicable(Renewal renewal) {
    ReservationRecord record = state.getRecord(renewal.slot());
    return record != null && !record.listRenewableLegs(renewal.pathRevision()).isEmpty();
  }

  private void proposeQueued() {
    while (!queuedRenewals.isEmpty()) {
      Restore.Builder restore = Restore.newBuilder();
      ProposedBatch batch = new ProposedBatch();
      while (!queuedRenewals.isEmpty() && batch.renewals.size() < MAX_BATCH_SIZE) {
        Renewal renewal = queuedRenewals.remove();
        batch.renewals.add(renewal);
        restore
            .addChangesBuilder()
            .setSlot(renewal.slot())
            .setExpectedRevision(renewal.pathRevision())
            .setRenewedPathRevision(renewal.pathRevision());
      }
      log.propose(WorkClass.RESTORATION, Proposal.newBuilder().setRestore(restore), batch);
    }
  }

  /** Renewals have no result, so the state shows whether they were applied. */
  private final class ProposedBatch implements ProposalTracker.Proposer {
    final List<Renewal> renewals = new ArrayList<>();

    @Override
    public boolean isAwaited(long proposalId) {
      while (!renewals.isEmpty() && !isApplicable(renewals.getLast())) {
        pendingRenewals.remove(renewals.removeLast());
      }
      return !renewals.isEmpty();
    }

    @Override
    public void onLost() {
      renewals.forEach(pendingRenewals::remove);
    }
  }
}
