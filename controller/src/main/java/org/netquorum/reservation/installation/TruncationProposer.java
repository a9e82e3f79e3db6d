package org.netquorum.reservation.installation;

import java.util.List;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StoppedPathListener;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.reservation.wire.StoppedPaths;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.WorkClass;

/** Proposes the truncation of stopped paths, with one batch in flight. */
public final class TruncationProposer implements StoppedPathListener, ProposalTracker.Proposer {
  private final ReservationLog log;
  private final ReservationTable state;
  private List<StoppedPath> proposedPaths = List.of();

  public TruncationProposer(ReservationLog log, ReservationTable state) {
    this.log = log;
    this.state = state;
  }

  @Override
  public void onPathsStopped(List<StoppedPath> paths) {
    if (!proposedPaths.isEmpty() || paths.stream().noneMatch(this::canTruncate)) {
      return;
    }
    proposedPaths = paths;
    StoppedPaths.Builder batch = StoppedPaths.newBuilder();
    for (StoppedPath path : paths) {
      batch
          .addPathsBuilder()
          .setSlot(path.slot())
          .setRevision(path.revision())
          .setPathRevision(path.pathRevision());
    }
    log.propose(WorkClass.CONFIRMATION, Proposal.newBuilder().setStoppedPaths(batch), this);
  }

  @Override
  public boolean isAwaited(long proposalId) {
    if (proposedPaths.stream().noneMatch(this::canTruncate)) {
      proposedPaths = List.of();
    }
    return !proposedPaths.isEmpty();
  }

  @Override
  public void onLost() {
    proposedPaths = List.of();
  }

  private boolean canTruncate(StoppedPath path) {
    ReservationRecord record = state.getRecord(path.slot());
    return record != null
        && record.revision() == path.revision()
        && record.canTruncatePath(path.pathRevision());
  }
}
