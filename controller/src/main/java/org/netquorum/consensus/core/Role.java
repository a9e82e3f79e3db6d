package org.netquorum.consensus.core;

import java.util.BitSet;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.PeerMessage;

/**
 * What a controller does in its current term. Messages reach a role only if they are of that term.
 *
 * <pre>
 * boot      -> candidate
 * any role  -> candidate   on a message of a higher term
 * candidate -> follower    on an append of its term
 * candidate -> leader      on winning the election
 * follower  -> candidate   when the leader is silent or dead, or hands over
 * leader    -> candidate   without a quorum, or once removed from the members
 * </pre>
 */
public sealed interface Role permits CandidateRole, FollowerRole, LeaderRole {
  /** Returns the leader's id, or 0. */
  int getLeaderId();

  /** Returns whether a pre-vote must be refused because a leader works or is being elected. */
  boolean refusesPreVotes();

  /** Queues {@code command} for the log, or drops it if the queue is full or no leader is known. */
  default void propose(Command command) {}

  long getQueuedBytes();

  /** Returns the confirmed controllers, as far as this role knows. */
  BitSet getConfirmedIds();

  /** Returns the voters that the leader's {@code StallDetector} reports. */
  default BitSet getStalledIds() {
    return new BitSet();
  }

  void receive(int senderId, PeerMessage message);

  /** {@code timeoutsEnabled} is false just after a pause, while messages may be unread. */
  void onTick(boolean timeoutsEnabled);

  /** More of the log, or the vote, has become durable. */
  void onDurable();

  /** Entries were delivered or applied, or a visible index advanced. */
  default void onProgress() {}

  /** Ends the role; none of its timers or callbacks may act afterwards. */
  void close();

  /** The changes of role. */
  interface Transitions {
    /** Becomes a candidate that first waits at least {@code delayNanos}. */
    CandidateRole becomeCandidate(long delayNanos);

    void becomeLeader(int toleratedRollbacks, boolean isRecovery);

    /** Directs proposals to the next term's leader {@code successorId}; 0 cancels that. */
    void expectSuccessor(int successorId);
  }
}
