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
 * Proposes reinstalls of paths in batches. Their callers repeat them, which covers lost proposals.
 */
public final class ReinstallProposer implements MissingRuleListener {
  private static final int MAX_BATCH_SIZE = 64;

  private record Reinstall(int slot, long pathRevision) {}

  private final ReservationLog log;
  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final ArrayDeque<Reinstall> queuedReinstalls = new ArrayDeque<>();

  /** The reinstalls that are queued or proposed. */
  private final Set<Reinstall> pendingReinstalls = new HashSet<>();

  public ReinstallProposer(ReservationLog log, ReservationStateMachine state, Scheduler scheduler) {
    this.log = log;
    this.state = state;
    this.scheduler = scheduler;
  }

  /**
   * Reinstalls a confirmed current path, so that its reservation is no longer {@code INSTALLED}.
   */
  @Override
  public void onRuleMissing(int slot, long pathRevision) {
    ReservationRecord record = state.getRecord(slot);
    Reinstall reinstall = new Reinstall(slot, pathRevision);
    if (record != null && canReinstall(record, pathRevision) && pendingReinstalls.add(reinstall)) {
      if (queuedReinstalls.isEmpty()) {
        scheduler.execute(this::proposeQueued);
      }
      queuedReinstalls.add(reinstall);
    }
  }

  /**
   * An unconfirmed standby path must not delay the reinstall of the primary one, nor the reverse.
   */
  private static boolean canReinstall(ReservationRecord record, long pathRevision) {
    return record.listReinstallableLegs(pathRevision).stream()
        .anyMatch(leg -> record.isPathConfirmed(leg.role().isStandby()));
  }

  private boolean isApplicable(Reinstall reinstall) {
    ReservationRecord record = state.getRecord(reinstall.slot());
    return record != null && !record.listReinstallableLegs(reinstall.pathRevision()).isEmpty();
  }

  private void proposeQueued() {
    while (!queuedReinstalls.isEmpty()) {
      Restore.Builder restore = Restore.newBuilder();
      ProposedBatch batch = new ProposedBatch();
      while (!queuedReinstalls.isEmpty() && batch.reinstalls.size() < MAX_BATCH_SIZE) {
        Reinstall reinstall = queuedReinstalls.remove();
        batch.reinstalls.add(reinstall);
        restore
            .addChangesBuilder()
            .setSlot(reinstall.slot())
            .setExpectedRevision(reinstall.pathRevision())
            .setRenewedPathRevision(reinstall.pathRevision());
      }
      log.propose(WorkClass.RESTORATION, Proposal.newBuilder().setRestore(restore), batch);
    }
  }

  /** Reinstalls have no result, so the state shows whether they were applied. */
  private final class ProposedBatch implements ProposalTracker.Proposer {
    final List<Reinstall> reinstalls = new ArrayList<>();

    @Override
    public boolean isAwaited(long proposalId) {
      while (!reinstalls.isEmpty() && !isApplicable(reinstalls.getLast())) {
        pendingReinstalls.remove(reinstalls.removeLast());
      }
      return !reinstalls.isEmpty();
    }

    @Override
    public void onLost() {
      reinstalls.forEach(pendingReinstalls::remove);
    }
  }
}
