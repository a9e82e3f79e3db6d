package org.netquorum.ownership;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.OwnerTable;
import org.netquorum.ownership.ControllerStatus.State;

/** Decides which switches change owner. */
final class AssignmentPlanner {
  /**
   * A switch's connections open and close at slightly different times. Waiting for the remaining
   * reports avoids an owner that would be replaced at once.
   */
  private static final long SETTLE_NANOS = 200_000_000;

  private static final long BULK_SETTLE_NANOS = 5_000_000_000L;
  private static final long INTERIM_OWNER_GRACE_NANOS = 3_000_000_000L;
  private static final long REBALANCE_INTERVAL_NANOS = 1_000_000_000;
  private static final int MIN_REBALANCE_COUNT = 8;
  private static final int REBALANCE_FRACTION_DIVISOR = 200;

  /**
   * The ingress rules of one round, unless one switch has more. Reconciling them takes about 0.2 s
   * of a switch thread (journal/rebalancing-rate.md).
   */
  private static final int MAX_REBALANCE_RULE_COUNT = 10_000;

  // A move delays the installations on its switch, so rebalancing starts at a difference of a
  // quarter, and then continues to a tenth.
  private static final int START_IMBALANCE_DIVISOR = 4;
  private static final int STOP_IMBALANCE_DIVISOR = 10;

  private final OwnerTable owners;
  private final IntUnaryOperator ingressCounts;
  private final BulkConnectionDetector bulkConnections = new BulkConnectionDetector();

  /**
   * By switch index: when it was first seen waiting for a connected owner, or for an interim owner.
   */
  private Int2LongOpenHashMap settlingSinceNanos = new Int2LongOpenHashMap();

  private Int2LongOpenHashMap orphanedSinceNanos = new Int2LongOpenHashMap();
  private final OwnerBackoffs backoffs = new OwnerBackoffs();

  /** The switches that no controller reached at some time since their owner last did. */
  private final BitSet disconnectedSwitches = new BitSet();

  private long nextBackoffEndNanos = Long.MAX_VALUE;
  private long nextRebalanceNanos;
  private boolean rebalancing;

  /** The inventory for which the last round tried to rebalance, and moved nothing; otherwise -1. */
  private long balancedRevision = -1;

  /** {@code ingressCounts} maps a switch to the number of reservations that start at it. */
  AssignmentPlanner(OwnerTable owners, IntUnaryOperator ingressCounts) {
    this.ingressCounts = ingressCounts;
    this.owners = owners;
  }

  /**
   * Returns whether a round may have a new result although the statuses and owners are unchanged. A
   * round delays the leader's commits by tens of milliseconds at 30,000 switches.
   */
  boolean isDue(Inventory inventory, long nowNanos) {
    return (nowNanos >= nextRebalanceNanos
            && (inventory.getRevision() != balancedRevision || nowNanos >= nextBackoffEndNanos))
        || !settlingSinceNanos.isEmpty()
        || !orphanedSinceNanos.isEmpty();
  }

  AssignmentRound planRound(Inventory inventory, List<ControllerStatus> statuses, long nowNanos) {
    backoffs.removeExpiredLosses(nowNanos);
    var round = new AssignmentRound(inventory, owners, statuses, backoffs, nowNanos);
    bulkConnections.updateConnections(statuses, inventory.getSwitchCount(), nowNanos);
    replaceOwners(round, inventory.getSwitchCount(), nowNanos);
    balancedRevision = -1;
    if (nowNanos >= nextRebalanceNanos) {
      nextRebalanceNanos = nowNanos + REBALANCE_INTERVAL_NANOS;
      if (round.getChangeCount() == 0) {
        rebalanceOwners(round, inventory.getSwitchCount());
        nextBackoffEndNanos = backoffs.findNextEndNanos(nowNanos);
        rebalancing = round.getChangeCount() > 0;
        balancedRevision = rebalancing ? -1 : inventory.getRevision();
      }
    }
    return round;
  }

  private void replaceOwners(AssignmentRound round, int switchCount, long nowNanos) {
    var settling = new Int2LongOpenHashMap();
    var orphaned = new Int2LongOpenHashMap();
    for (int switchIndex = 0; switchIndex < switchCount; switchIndex++) {
      ControllerStatus owner = round.findRunningOwner(switchIndex);
      boolean retained = owner != null && owner.state() != State.DRAINING;
      boolean connected = owner != null && owner.connectedSwitches().get(switchIndex);
      if (connected) {
        disconnectedSwitches.clear(switchIndex);
      }
      if (owner != null && retained && (owner.state() == State.SILENT || connected)) {
        bulkConnections.setAwaited(switchIndex, false);
        continue;
      }
      ControllerStatus successor =
          connected
              ? round.findBestController(switchIndex, true)
              : round.findAnyController(switchIndex, true);
      if (successor == null && !connected) {
        disconnectedSwitches.set(switchIndex);
      }
      boolean unowned = owners.getOwner(switchIndex).epoch() == 0;
      if (successor == null || unowned) {
        bulkConnections.setAwaited(switchIndex, true);
      }
      boolean connecting = bulkConnections.isConnecting(switchIndex);
      if (successor != null && (retained || unowned || connecting)) {
        long sinceNanos = settlingSinceNanos.getOrDefault(switchIndex, nowNanos);
        settling.put(switchIndex, sinceNanos);
        successor =
            nowNanos - sinceNanos >= (connecting ? BULK_SETTLE_NANOS : SETTLE_NANOS)
                ? successor
                : null;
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
        round.assignSwitch(switchIndex, successor);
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

  private void rebalanceOwners(AssignmentRound round, int switchCount) {
    int maxChangeCount = Math.max(MIN_REBALANCE_COUNT, switchCount / REBALANCE_FRACTION_DIVISOR);
    int freeRuleCount = MAX_REBALANCE_RULE_COUNT;
    int oversizedIndex = -1;
    for (int switchIndex = 0;
        switchIndex < switchCount && round.getChangeCount() < maxChangeCount;
        switchIndex++) {
      ControllerStatus better = findBetterOwner(round, switchIndex);
      if (better != null && ingressCounts.applyAsInt(switchIndex) <= freeRuleCount) {
        freeRuleCount -= ingressCounts.applyAsInt(switchIndex);
        round.assignSwitch(switchIndex, better);
      } else if (better != null) {
        oversizedIndex = switchIndex;
      }
    }
    if (round.getChangeCount() == 0 && oversizedIndex >= 0) {
      round.assignSwitch(oversizedIndex, requireNonNull(findBetterOwner(round, oversizedIndex)));
    }
  }

  private @Nullable ControllerStatus findBetterOwner(AssignmentRound round, int switchIndex) {
    ControllerStatus owner = round.findRunningOwner(switchIndex);
    ControllerStatus best = round.findBestController(switchIndex, true);
    return owner != null
            && owner.isEligible()
            && best != null
            && best.state() == State.STABLE
            && !round.isInBackoff(best, switchIndex)
            && isImprovement(round, switchIndex, owner, best)
        ? best
        : null;
  }

  private boolean isImprovement(
      AssignmentRound round, int switchIndex, ControllerStatus owner, ControllerStatus candidate) {
    boolean candidateInRegion = round.isInRegion(candidate, switchIndex);
    if (candidateInRegion != round.isInRegion(owner, switchIndex)) {
      return candidateInRegion;
    }
    int ownerCount = round.getSwitchCount(owner);
    return ownerCount - round.getSwitchCount(candidate)
        > Math.max(
            1, ownerCount / (rebalancing ? STOP_IMBALANCE_DIVISOR : START_IMBALANCE_DIVISOR));
  }
}
