package org.netquorum.consensus.replica;

import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.wire.Append;
import org.netquorum.consensus.wire.LeaseGrant;
import org.netquorum.runtime.Scheduler;

/**
 * This controller's read leases. While one is valid, no leader lowers the write quorum of its class
 * below the leased size.
 */
public final class ReadLease {
  private final int localId;
  private final long incarnation;
  private final Scheduler scheduler;
  private final int[] writeQuorums = new int[StrongClasses.COUNT];
  private long expiryNanos;
  private long membershipIndex;
  private long term;
  private long round;

  public ReadLease(int localId, long incarnation, Scheduler scheduler) {
    this.localId = localId;
    this.incarnation = incarnation;
    this.scheduler = scheduler;
  }

  /**
   * Returns the leased write quorum, or 0 without a valid lease. Grants also reach a controller
   * that lags, and W says nothing about the members of another configuration.
   */
  public int getWriteQuorum(int stateClass, Configuration configuration) {
    boolean sameMembers = configuration.stored().getMembershipIndex() == membershipIndex;
    return sameMembers && scheduler.getNanos() < expiryNanos ? writeQuorums[stateClass] : 0;
  }

  /** Returns the newest round of the current leader; acknowledging it returns what it revoked. */
  public long getRound() {
    return round;
  }

  /** Takes the grants and revocations of an append of the current term. */
  public void update(long leaderTerm, Append append) {
    if (leaderTerm == term && append.getRound() <= round) {
      // A delayed grant must not revive a lease that was returned.
      return;
    }
    term = leaderTerm;
    round = append.getRound();
    boolean granted = false;
    for (LeaseGrant grant : append.getGrantsList()) {
      if (grant.getControllerId() == localId && grant.getIncarnation() == incarnation) {
        granted = true;
        membershipIndex = append.getMembershipIndex();
        expiryNanos = grant.getRequestNanos() + Timing.LEASE_NANOS;
      }
    }
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      int offered = append.getLeasedWriteQuorums(stateClass);
      if (granted || offered == 0) {
        writeQuorums[stateClass] = offered;
      }
    }
  }
}
