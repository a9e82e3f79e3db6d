package org.netquorum.consensus.replication;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.replica.CommitTracker;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.model.Member;
import org.netquorum.quorum.QuorumRules;

/**
 * The leader's measure of which voters make no durable progress, whether or not they answer
 * heartbeats. It counts ticks, so a pause of the leader implicates no voter.
 */
public final class StallDetector {
  /** Finds the voters that need longer than a timeout to store the log through a target index. */
  private final class LagTracker {
    private final LagTimer[] timers = new LagTimer[Member.MAX_ID + 1];
    private final BitSet lateIds = new BitSet();

    LagTracker(long timeoutNanos) {
      Arrays.setAll(timers, _ -> new LagTimer(timeoutNanos));
    }

    void onTick(long targetIndex) {
      lateIds.clear();
      for (int id : replica.configurations().getNewest().voterIds()) {
        timers[id].onTick(acks.getAck(id).getMatchIndex(), targetIndex);
        lateIds.set(id, timers[id].isLate());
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
   * reveal. A successor would have to repeat a slow task, such as the decision of a large
   * inventory, so the timeout is short only once unapplied entries are about to block admission.
   */
  public boolean isLocalThreadStalled() {
    boolean blocksAdmission =
        replica.log().getCache().getBytesAfter(appliedIndex)
            >= replica.options().limits().getAdmissionWindowBytes() / 2;
    return applyWaitTicks * Timing.TICK_NANOS
            >= (blocksAdmission ? 1 : 3) * Timing.STALL_TIMEOUT_NANOS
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
