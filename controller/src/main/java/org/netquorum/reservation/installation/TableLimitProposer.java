package org.netquorum.reservation.installation;

import org.netquorum.model.TableKind;
import org.netquorum.model.TableLimitListener;
import org.netquorum.reservation.ReservationLog;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.TableBookings;
import org.netquorum.reservation.wire.LearnedLimit;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.runtime.ProposalTracker;
import org.netquorum.runtime.WorkClass;

/** Logs the limits that owners learn. It resends nothing, since an owner repeats its report. */
public final class TableLimitProposer implements TableLimitListener {
  /** For a report that its owner repeats. */
  static final ProposalTracker.Proposer NO_RETRY =
      new ProposalTracker.Proposer() {
        @Override
        public boolean isAwaited(long proposalId) {
          return false;
        }

        @Override
        public void onLost() {}
      };

  private final ReservationLog log;
  private final ReservationStateMachine state;

  public TableLimitProposer(ReservationLog log, ReservationStateMachine state) {
    this.log = log;
    this.state = state;
  }

  @Override
  public void onTableLimitLearned(int switchIndex, TableKind kind, int limit) {
    LearnedLimit learned = TableBookings.encodeLimit(switchIndex, kind, limit);
    if (log.isReady() && state.getBookings().getTables().isChangedBy(learned)) {
      log.propose(WorkClass.CONFIRMATION, Proposal.newBuilder().setLearnedLimit(learned), NO_RETRY);
    }
  }
}
