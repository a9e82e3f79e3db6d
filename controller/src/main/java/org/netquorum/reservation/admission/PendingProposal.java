package org.netquorum.reservation.admission;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.reservation.state.DecisionContext;
import org.netquorum.reservation.state.MemoryBudget;
import org.netquorum.reservation.wire.Proposal;
import org.netquorum.runtime.ConnectionOrder;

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

  /** The end of the wait of {@link RefusalDeferrals#tryDeferUntilTimeout}. */
  long deferralDeadlineNanos = Long.MAX_VALUE;

  /** Whether this dry run counts on the limits that the same reserve would wait for. */
  boolean assumesTrafficLimits;

  /** Null until this proposal may need a preemption. */
  Preemptor.@Nullable Progress preemption;

  private final int memberCount;
  private final Predicate<PendingProposal> authorizer;
  private final Consumer<PendingProposal> deferralReporter;
  private boolean isDeferralReported;

  PendingProposal(
      Origin origin,
      Proposal proposal,
      int changeIndex,
      int memberCount,
      Predicate<PendingProposal> authorizer,
      Consumer<PendingProposal> deferralReporter) {
    this.deferralReporter = deferralReporter;
    this.memberCount = memberCount;
    this.authorizer = authorizer;
    this.origin = origin;
    this.proposal = proposal;
    this.changeIndex = changeIndex;
  }

  /**
   * Returns false, and sheds the proposal, if its token is revoked. That can happen during any
   * wait, so call it in the task that decides.
   */
  boolean checkToken() {
    return authorizer.test(this);
  }

  /** Tells the origin, once, that the further wait for the decision is no commit latency. */
  void reportDeferral() {
    if (!isDeferralReported) {
      isDeferralReported = true;
      deferralReporter.accept(this);
    }
  }

  DecisionContext createContext(DecisionCause cause, int link) {
    return new DecisionContext(cause, link, origin.id(), proposal.getTokenId());
  }

  ConnectionOrder getConnectionOrder() {
    return new ConnectionOrder(proposal.getConnectionId(), proposal.getRequestNumber());
  }

  MemoryBudget getMemoryBudget() {
    return proposal.hasSmallestHeapBytes()
        ? new MemoryBudget(proposal.getSmallestHeapBytes(), memberCount)
        : MemoryBudget.LARGEST;
  }
}
