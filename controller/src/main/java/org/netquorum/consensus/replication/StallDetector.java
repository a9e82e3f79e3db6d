package org.netquorum.consensus.replication;

import java.util.BitSet;
import java.util.function.IntPredicate;
import org.netquorum.consensus.Replica;
import org.netquorum.consensus.Timing;
import org.netquorum.model.Member;
import org.netquorum.quorum.QuorumRules;

/**
 * The leader's measure of which voters make no durable progress, whether or not they answer
 * heartbeats. It counts ticks, so a pause of the leader implicates no voter.
 */
public final class StallDetector {
  /** Finds the voters that need longer than a timeout to store the log through a target index. */
  private final class LagTracker {
    private final long timeoutTicks;
    private final long[] awaitedIndexes = new long[Member.MAX_ID + 1];
    private final long[] waitedTicks = new long[Member.MAX_ID + 1];
    private BitSet lateIds = new BitSet();

    LagTracker(long timeoutNanos) {
      timeoutTicks = timeoutNanos / Timing.TICK_NANOS;
    }

    /** A late voter stays late until it reaches a target within the timeout. */
    void onTick(long targetIndex) {
      BitSet previousIds = lateIds;
      lateIds = new BitSet();
      for (int id : replica.configurations().getNewest().voterIds()) {
        boolean reached = acks.getAck(id).getMatchIndex() >= awaitedIndexes[id];
        lateIds.set(id, ++waitedTicks[id] >= timeoutTicks || (previousIds.get(id) && !reached));
        if (reached) {
          awaitedIndexes[id] = targetIndex;
          waitedTicks[id] = 0;
        }
      }
    }
  }

  private final Replica replica;
  private final AckTable acks;
  private final LagTracker commitLag = new LagTracker(Timing.STALL_TIMEOUT_NANOS);
  private final LagTracker appendLag = new LagTracker(Timing.SHARED_STALL_TIMEOUT_NANOS);

  private long appliedIndex;
  private long applyWaitTicks;

  public StallDetector(Replica replica, AckTable acks) {
    this.replica = replica;
    this.acks = acks;
  }

  public void onTick() {
    commitLag.onTick(replica.commitTracker().getCommitIndex());
    appendLag.onTick(replica.log().getLastIndex());
    CommitTracker commitTracker = replica.commitTracker();
    boolean waiting =
        appliedIndex == commitTracker.getAppliedIndex()
            && appliedIndex < commitTracker.getDeliveredIndex();
    applyWaitTicks = waiting ? applyWaitTicks + 1 : 0;
    appliedIndex = commitTracker.getAppliedIndex();
  }

  /**
   * Returns whether the leader's state or admission thread hangs, which its heartbeats do not
   * reveal. Admission has the longer timeout, because a successor would have to repeat a slow
   * decision, such as that of a large inventory.
   */
  public boolean isLocalThreadStalled() {
    return applyWaitTicks * Timing.TICK_NANOS >= Timing.STALL_TIMEOUT_NANOS
        || replica.blocks().getProbeAgeNanos() >= Timing.SHARED_STALL_TIMEOUT_NANOS;
  }

  /**
   * Returns whether the leader is stalled, and the others commit without it or could. A follower
   * that has stored all that it got may wait only for entries from the leader's disk.
   */
  public boolean canCommitWithoutLocalDisk(IntPredicate readyReplica) {
    int localId = replica.getLocalId();
    IntPredicate hasWorkingDisk =
        id ->
            id != localId
                && (!appendLag.lateIds.get(id)
                    || acks.getAck(id).getMatchIndex() >= acks.getAck(id).getVerifiedIndex());
    return commitLag.lateIds.get(localId)
        || (appendLag.lateIds.get(localId)
            && replica
                .configurations()
                .getNewest()
                .voters()
                .hasCount(readyReplica.and(hasWorkingDisk), QuorumRules::getMajority));
  }

  public BitSet getStalledIds() {
    BitSet ids = (BitSet) commitLag.lateIds.clone();
    ids.or(appendLag.lateIds);
    return ids;
  }
}
