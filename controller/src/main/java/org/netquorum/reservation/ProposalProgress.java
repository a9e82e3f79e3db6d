package org.netquorum.reservation;

/**
 * Distinguishes a lost proposal from one that waits in a backlog. Resending the second kind would
 * multiply the load that caused the backlog (journal/wan-measurements.md).
 */
final class ProposalProgress {
  static final long RESEND_NANOS = 1_000_000_000L;

  private long newestAppliedProposalNanos;
  private long lastAppliedNanos;

  ProposalProgress(long nowNanos) {
    newestAppliedProposalNanos = nowNanos;
    lastAppliedNanos = nowNanos;
  }

  /** Records that a proposal which was sent only once, at {@code proposalNanos}, was applied. */
  void recordApplied(long proposalNanos, long nowNanos) {
    newestAppliedProposalNanos = Math.max(newestAppliedProposalNanos, proposalNanos);
    lastAppliedNanos = nowNanos;
  }

  /**
   * One controller's proposals are applied in order, so an old one is presumed lost only if a later
   * one was applied, or none was for {@link #RESEND_NANOS}.
   */
  boolean isLost(long proposalNanos, long nowNanos) {
    return nowNanos - proposalNanos >= RESEND_NANOS
        && (newestAppliedProposalNanos > proposalNanos
            || nowNanos - lastAppliedNanos >= RESEND_NANOS);
  }
}
