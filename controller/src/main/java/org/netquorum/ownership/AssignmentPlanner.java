package org.netquorum.ownership;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.ownership.ControllerStatus.State;

/** Decides which switches need a new owner, and lets the {@link Rebalancer} add other moves. */
final class AssignmentPlanner {
  /**
   * A switch's connections open and close at slightly different times. Waiting for the remaining
   * reports avoids an owner that would be replaced at once.
   */
  private static final long SETTLE_NANOS = 200_000_000;

  private static final long BULK_SETTLE_NANOS = 5_000_000_000L;

  /** Rebalancing takes minutes to correct a whole network's owners in other regions. */
  private static final long BULK_REMOTE_SETTLE_NANOS = 20_000_000_000L;

  private static final long INTERIM_OWNER_GRACE_NANOS = 3_000_000_000L;

  // The leader's work limits the whole cluster. It gives up its switches if they are a real load,
  // and add at most a quarter to the others of its region.
  private static final int MIN_DEDICATED_REGION_SIZE = 5;
  private static final int MIN_DEDICATED_SWITCH_COUNT = 200;

  private final int leaderId;
  private final OwnerTable owners;
  private final OwnerIndex ownerIndex;
  private final Rebalancer rebalancer;
  private final BulkConnectionDetector bulkConnections = new BulkConnectionDetector();

  /**
   * By switch index: when it was first seen waiting for a connected owner, or for an interim owner.
   */
  private Int2LongOpenHashMap settlingSinceNanos = new Int2LongOpenHashMap();

  private Int2LongOpenHashMap orphanedSinceNanos = new Int2LongOpenHashMap();
  private final OwnerBackoffs backoffs = new OwnerBackoffs();

  /** The switches that no controller reached at some time since their owner last did. */
  private final BitSet disconnectedSwitches = new BitSet();

  /** The switches that were planned for an interim owner, and have had no connected one since. */
  private final BitSet interimSwitches = new BitSet();

  private long nextBackoffEndNanos = Long.MAX_VALUE;
  private long plannedRevision = -1;

  /** {@code ingressCounts} maps a switch to the number of reservations that start at it. */
  AssignmentPlanner(int leaderId, OwnerTable owners, IntUnaryOperator ingressCounts) {
    this.leaderId = leaderId;
    this.owners = owners;
    ownerIndex = new OwnerIndex(owners);
    rebalancer = new Rebalancer(ingressCounts);
  }

  void onLeaderChanged(long nowNanos) {
    rebalancer.onLeaderChanged(nowNanos);
  }

  /**
   * Returns whether a round may have a new result although the statuses and owners are unchanged.
   */
  boolean isDue(Inventory inventory, long nowNanos) {
    return rebalancer.isDue(
            inventory.getRevision() != plannedRevision || nowNanos >= nextBackoffEndNanos, nowNanos)
        || !settlingSinceNanos.isEmpty()
        || !orphanedSinceNanos.isEmpty();
  }

  /** While there are {@code pendingRounds}, it plans only other switches that need an owner. */
  AssignmentRound planRound(
      Inventory inventory,
      List<ControllerStatus> statuses,
      List<AssignmentRound> pendingRounds,
      long nowNanos) {
    backoffs.removeExpiredLosses(nowNanos);
    var round = new AssignmentRound(inventory, owners, ownerIndex, statuses, backoffs, nowNanos);
    if (canDedicateLeader(statuses, inventory.getSwitchCount())) {
      round.setDedicatedLeader(leaderId);
    }
    bulkConnections.updateConnections(statuses, inventory.getSwitchCount(), nowNanos);
    BitSet unserved = findUnservedSwitches(round, statuses, inventory.getSwitchCount());
    pendingRounds.forEach(pending -> round.addPendingRound(pending, unserved));
    replaceOwners(
        round,
        unserved,
        statuses.stream().anyMatch(status -> status.state() == State.FAILED),
        nowNanos);
    if (pendingRounds.isEmpty()) {
      rebalancer.planMoves(round, statuses, inventory.getSwitchCount(), nowNanos);
    }
    nextBackoffEndNanos = backoffs.findNextEndNanos(nowNanos);
    plannedRevision = inventory.getRevision();
    return round;
  }

  private boolean canDedicateLeader(List<ControllerStatus> statuses, int switchCount) {
    List<Member> liveMembers =
        statuses.stream()
            .filter(status -> status.state() != State.FAILED)
            .map(ControllerStatus::member)
            .toList();
    return switchCount >= MIN_DEDICATED_SWITCH_COUNT * statuses.size()
        && liveMembers.stream()
                .filter(member -> member.id() == leaderId)
                .flatMap(leader ->
                    liveMembers.stream().filter(member -> member.region().equals(leader.region())))
                .count()
            >= MIN_DEDICATED_REGION_SIZE;
  }

  /** Returns the switches whose owner is absent, drained, or known to have no connection. */
  private BitSet findUnservedSwitches(
      AssignmentRound round, List<ControllerStatus> statuses, int switchCount) {
    var unserved = new BitSet();
    unserved.set(0, switchCount);
    for (ControllerStatus status : statuses) {
      BitSet connected = round.copySwitches(status);
      connected.and(status.connectedSwitches());
      disconnectedSwitches.andNot(connected);
      interimSwitches.andNot(connected);
      if (status.state() != State.DRAINING) {
        unserved.andNot(status.state() == State.SILENT ? round.copySwitches(status) : connected);
      }
    }
    bulkConnections.retainAwaited(unserved);
    return unserved;
  }

  private void replaceOwners(
      AssignmentRound round, BitSet unserved, boolean hasFailure, long nowNanos) {
    var settling = new Int2LongOpenHashMap();
    var orphaned = new Int2LongOpenHashMap();
    for (int switchIndex = unserved.nextSetBit(0);
        switchIndex >= 0;
        switchIndex = unserved.nextSetBit(switchIndex + 1)) {
      ControllerStatus owner = round.findRunningOwner(switchIndex);
      boolean retained = owner != null && owner.state() != State.DRAINING;
      boolean connected = owner != null && owner.connectedSwitches().get(switchIndex);
      ControllerStatus successor =
          connected
              ? round.findBestController(switchIndex, true)
              : round.findAnyController(switchIndex, true);
      if (successor == null && !connected) {
        disconnectedSwitches.set(switchIndex);
      }
      boolean unowned = owners.getOwner(switchIndex).epoch() == 0;
      if (successor == null || unowned) {
        bulkConnections.addAwaited(switchIndex);
      }
      boolean connecting = bulkConnections.isConnecting(switchIndex);
      // A switch that has left a minority opens one connection, and writes wait for it.
      boolean isFailover = hasFailure && interimSwitches.get(switchIndex);
      if (successor != null && ((retained && !isFailover) || unowned || connecting)) {
        long sinceNanos = settlingSinceNanos.getOrDefault(switchIndex, nowNanos);
        settling.put(switchIndex, sinceNanos);
        long bulkNanos =
            round.isInRegion(successor, switchIndex) ? BULK_SETTLE_NANOS : BULK_REMOTE_SETTLE_NANOS;
        successor =
            nowNanos - sinceNanos >= (connecting ? bulkNanos : SETTLE_NANOS) ? successor : null;
      } else if (successor == null && !retained && !connected) {
        // An interim owner has no connection, but it lets the view report the switch as
        // unreachable.
        long sinceNanos = orphanedSinceNanos.getOrDefault(switchIndex, nowNanos);
        orphaned.put(switchIndex, sinceNanos);
        // A failure closes no other connection, so unlike a start, it gives no reason to wait.
        long graceNanos =
            round.hasFailedOwner(switchIndex) ? SETTLE_NANOS : INTERIM_OWNER_GRACE_NANOS;
        if (nowNanos - sinceNanos >= graceNanos) {
          successor =
              owner == null
                  ? round.findAnyController(switchIndex, false)
                  : round.findBestController(switchIndex, false);
        }
      }
      if (successor != null && !round.isFull()) {
        MoveReason reason = findReason(switchIndex, owner, successor);
        round.assignSwitch(switchIndex, successor, reason);
        if (reason == MoveReason.INTERIM) {
          interimSwitches.set(switchIndex);
        }
        // A loss that all controllers shared says nothing about the owner's connection.
        if (owner != null && retained && !disconnectedSwitches.get(switchIndex)) {
          backoffs.recordLoss(
              switchIndex, owner.member().id(), owners.getOwner(switchIndex).epoch(), nowNanos);
        }
      }
    }
    settlingSinceNanos = settling;
    orphanedSinceNanos = orphaned;
  }

  private MoveReason findReason(
      int switchIndex, @Nullable ControllerStatus owner, ControllerStatus successor) {
    if (!successor.connectedSwitches().get(switchIndex)) {
      return MoveReason.INTERIM;
    }
    if (owner == null) {
      return owners.getOwner(switchIndex).epoch() == 0
          ? MoveReason.UNOWNED
          : MoveReason.OWNER_FAILED;
    }
    if (owner.state() == State.DRAINING) {
      return MoveReason.OWNER_DRAINED;
    }
    return interimSwitches.get(switchIndex) ? MoveReason.CONNECTED : MoveReason.OWNER_DISCONNECTED;
  }
}
