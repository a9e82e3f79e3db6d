package org.netquorum.consensus.read;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.replication.AckTable;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.Append;
import org.netquorum.consensus.wire.LeaseGrant;
import org.netquorum.model.QuorumSize;
import org.netquorum.quorum.QuorumRules;

/**
 * The leader's side of read leases. Every acknowledgement of a confirmed controller is a request,
 * which is granted once a round that began after its arrival has confirmed the term. So a lease was
 * requested before any later leader was elected, and expires within that leader's initial wait.
 *
 * <p>A holder has every entry that touches all classes, such as an inventory change, and preceded
 * its request. So every read meets such an entry from one lease duration after its commit on.
 */
public final class LeaseGrantor {
  private static final long RENEWAL_NANOS = 80 * Timing.MILLISECOND;
  private static final int MAX_PENDING_REQUESTS = 8;

  private record Request(Ack ack, long receivedTick, long firstLaterRound, long requiredIndex) {}

  private static final class Holder {
    final ArrayDeque<Request> requests = new ArrayDeque<>();
    long nextRequestNanos = Long.MIN_VALUE;
    long incarnation;
    long expiryTick;
  }

  private final Replica replica;
  private final AckTable acks;
  private final Map<Integer, Holder> holders = new TreeMap<>();
  private final long[] lastOfferedRounds = new long[StrongClasses.COUNT];

  /** When the leases expire that cannot be returned: earlier leaders' and earlier incarnations'. */
  private long untrackedExpiryTick = Timing.LEASE_TICKS;

  private long tickCount;

  public LeaseGrantor(Replica replica, AckTable acks) {
    this.replica = replica;
    this.acks = acks;
  }

  public void onTick() {
    tickCount++;
  }

  public void recordRequest(Ack ack, long currentRound) {
    Holder holder = holders.computeIfAbsent(ack.getControllerId(), _ -> new Holder());
    long nowNanos = replica.getNanos();
    if (ack.getStatus().getConfirmed() && nowNanos >= holder.nextRequestNanos) {
      holder.nextRequestNanos = nowNanos + RENEWAL_NANOS;
      long requiredIndex =
          Math.clamp(
              replica.keys().getCrossClassIndex(),
              replica.log().getBaseIndex(),
              replica.log().getLastIndex());
      holder.requests.add(new Request(ack, tickCount, currentRound + 1, requiredIndex));
      if (holder.requests.size() > MAX_PENDING_REQUESTS) {
        holder.requests.remove();
      }
    }
  }

  /** Adds the offers and grants of a new round; a class that is about to be lowered has none. */
  public void addLeases(Append.Builder header, IntPredicate lowering) {
    boolean offered = false;
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      int writeQuorum = lowering.test(stateClass) ? 0 : getLeasableWriteQuorum(stateClass);
      header.addLeasedWriteQuorums(writeQuorum);
      if (writeQuorum > 0) {
        offered = true;
        lastOfferedRounds[stateClass] = header.getRound();
      }
    }
    if (offered) {
      Configuration configuration = replica.configurations().getNewest();
      header.setMembershipIndex(configuration.stored().getMembershipIndex());
      long confirmedRound = acks.getConfirmedRound(configuration.voters());
      holders.values().forEach(holder -> grantNewestRequest(holder, confirmedRound, header));
    }
  }

  /** Returns whether every lease of the class has expired or was returned. */
  public boolean areLeasesEnded(int stateClass) {
    for (Map.Entry<Integer, Holder> entry : holders.entrySet()) {
      Ack ack = acks.getAck(entry.getKey());
      boolean returned =
          ack.getStatus().getIncarnation() == entry.getValue().incarnation
              && ack.getRound() > lastOfferedRounds[stateClass];
      if (!returned && tickCount < entry.getValue().expiryTick) {
        return false;
      }
    }
    return tickCount >= untrackedExpiryTick;
  }

  /**
   * Before a commit in its own term, the leader's log may lack a lowering that a later leader
   * commits. Before the raise is visible, earlier entries may be on fewer than W replicas.
   */
  private int getLeasableWriteQuorum(int stateClass) {
    Configuration configuration = replica.configurations().getNewest();
    QuorumSize size = configuration.getSize(stateClass);
    long raiseIndex = configuration.stored().getQuorums(stateClass).getIndex();
    boolean needed = size.read() < QuorumRules.getMajority(configuration.getMemberCount());
    boolean visible = replica.commitTracker().getKnownVisibleIndex(stateClass) >= raiseIndex;
    return needed && visible && replica.hasCommittedInTerm() ? size.write() : 0;
  }

  private boolean hasRequiredEntries(Request request) {
    return acks.getAck(request.ack().getControllerId()).getMatchIndex() >= request.requiredIndex();
  }

  private void grantNewestRequest(Holder holder, long confirmedRound, Append.Builder header) {
    Request request = null;
    while (!holder.requests.isEmpty()
        && holder.requests.element().firstLaterRound() <= confirmedRound
        && hasRequiredEntries(holder.requests.element())) {
      request = holder.requests.remove();
    }
    if (request == null) {
      return;
    }
    long incarnation = request.ack().getStatus().getIncarnation();
    if (incarnation != holder.incarnation) {
      untrackedExpiryTick = Math.max(untrackedExpiryTick, holder.expiryTick);
      holder.incarnation = incarnation;
    }
    holder.expiryTick = request.receivedTick() + Timing.LEASE_TICKS;
    header.addGrants(
        LeaseGrant.newBuilder()
            .setControllerId(request.ack().getControllerId())
            .setIncarnation(incarnation)
            .setRequestNanos(request.ack().getSentNanos()));
  }
}
