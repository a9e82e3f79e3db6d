package org.netquorum.reservation.admission;

import java.util.function.LongConsumer;
import org.netquorum.reservation.wire.Proposal;

/** Carries an origin's proposals to the leader's admission. State thread only. */
public interface ProposalChannel {
  /**
   * Sends {@code proposal} to controller {@code targetId}, which may be the local one. The proposal
   * may be lost without notice. The origin learns its outcome by applying the resulting decisions.
   */
  void send(int targetId, Proposal proposal);

  /** {@code listener} receives the id of each proposal that was discarded without a decision. */
  void setShedListener(LongConsumer listener);

  /** {@code listener} receives the id of each proposal whose decision the leader has deferred. */
  void setDeferralListener(LongConsumer listener);
}
