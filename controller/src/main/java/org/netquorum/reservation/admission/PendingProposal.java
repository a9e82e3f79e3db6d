package org.netquorum.reservation.admission;

import org.jspecify.annotations.Nullable;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.wire.Proposal;

/** A received proposal that awaits its decision. Each change of a restoration has its own. */
final class PendingProposal {
  /** One boot of the controller that sent a proposal. */
  record Origin(int id, long incarnation) {}

  final Origin origin;
  final Proposal proposal;

  /** The index of the change in a restoration, and otherwise 0. */
  final int changeIndex;

  /** The number of searches that {@link PathSearchQueue} has accepted for this proposal. */
  int searchCount;

  long searchDeadlineNanos;

  /** Null until a refusal of this request is deferred. */
  RefusalDeferrals.@Nullable Deferral deferral;

  PendingProposal(Origin origin, Proposal proposal, int changeIndex) {
    this.origin = origin;
    this.proposal = proposal;
    this.changeIndex = changeIndex;
  }

  MemoryBudget getMemoryBudget() {
    return proposal.hasSmallestHeapBytes()
        ? new MemoryBudget(proposal.getSmallestHeapBytes())
        : MemoryBudget.LARGEST;
  }
}
