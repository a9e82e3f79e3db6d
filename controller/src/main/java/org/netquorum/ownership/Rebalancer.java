package org.netquorum.ownership;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Member;
import org.netquorum.ownership.ControllerStatus.State;

/**
 * Plans the owner changes that can wait, because the present owner still serves the switch
 * (journal/paced-owner-changes.md).
 *
 * <p>Invariant: such a switch moves only to a controller whose previous takeover has ended. While
 * that controller's feed or commits are late, it gets one batch per timeout.
 */
final class Rebalancer {
  private static final long REBALANCE_INTERVAL_NANOS = 1_000_000_000;
  private static final long RELIEF_INTERVAL_NANOS = 250_000_000;
  private static final long DRAIN_DEFERRAL_NANOS = 2_000_000_000;
  private static final long REBALANCE_DEFERRAL_NANOS = 30_000_000_000L;

  /** A leader keeps its switches this long, so that a series of elections moves none. */
  private static final long LEADER_TENURE_NANOS = 15_000_000_000L;

  private static final int MIN_REBALANCE_COUNT = 8;
  private static final int REBALANCE_FRACTION_DIVISOR = 200;

  // A slow controller loses a third of the average share per round, so that it keeps the rest if it
  // recovers meanwhile.
  private static final int MIN_DRAIN_COUNT = 64;
  private static final int DRAIN_FRACTION_DIVISOR = 3;

  /**
   * The ingress rules of one rebalancing round, or of one target of a drain, unless one switch has
   * more. Reconciling them takes about 0.2 s of a switch thread (journal/rebalancing-rate.md).
   */
  private static final int MAX_RULE_COUNT = 10_000;

  // A move delays the installations on its switch, so rebalancing starts at a difference of a
  // quarter, and then continues to a tenth.
  private static final int START_IMBALANCE_DIVISOR = 4;
  private static final int STOP_IMBALANCE_DIVISOR = 10;

  /** Lets a kind of move wait for targets that are late, up to a timeout. */
  private static final class Deferral {
    private final long timeoutNanos;
    private long endNanos = Long.MAX_VALUE;
    private boolean isDeferring;

    Deferral(long timeoutNanos) {
      this.timeoutNanos = timeoutNanos;
    }

    boolean admitMove(AssignmentRound round, ControllerStatus target, long nowNanos) {
      boolean isLate = target.load().getFeedLate() || target.load().getCommitsLate();
      boolean isAdmitted = !round.isInTakeover(target) && (!isLate || nowNanos >= endNanos);
      isDeferring |= !isAdmitted;
      return isAdmitted;
    }

    /** Ignores late commits, and has no timeout. */
    boolean admitRelief(AssignmentRound round, ControllerStatus target) {
      boolean isAdmitted = !round.isInTakeover(target) && !target.load().getFeedLate();
      isDeferring |= !isAdmitted;
      return isAdmitted;
    }

    /** Returns whether the round has deferred a move. */
    boolean finishRound(boolean hasMoved, long nowNanos) {
      boolean hasDeferred = isDeferring;
      isDeferring = false;
      if (!hasDeferred) {
        endNanos = Long.MAX_VALUE;
      } else if (endNanos == Long.MAX_VALUE || (hasMoved && nowNanos >= endNanos)) {
        endNanos = nowNanos + timeoutNanos;
      }
      return hasDeferred;
    }
  }

  private final IntUnaryOperator ingressCounts;
  private final Deferral drainDeferral = new Deferral(DRAIN_DEFERRAL_NANOS);
  private final Deferral rebalanceDeferral = new Deferral(REBALANCE_DEFERRAL_NANOS);
  private boolean hasDeferredDrain;
  private boolean hasOverloadedOwner;
  private long leaderHandoverNanos = Long.MIN_VALUE;
  private long nextReliefNanos;
  private long nextRebalanceNanos;
  private boolean rebalancing;
  private boolean balanced;

  /** {@code ingressCounts} maps a switch to the number of reservations that start at it. */
  Rebalancer(IntUnaryOperator ingressCounts) {
    this.ingressCounts = ingressCounts;
  }

  void onLeaderChanged(long nowNanos) {
    leaderHandoverNanos = nowNanos + LEADER_TENURE_NANOS;
  }

  /** {@code hasNewInput} tells that the last result of rebalancing may be outdated. */
  boolean isDue(boolean hasNewInput, long nowNanos) {
    return hasDeferredDrain
        || (hasOverloadedOwner && nowNanos >= nextReliefNanos)
        || (nowNanos >= nextRebalanceNanos && (hasNewInput || !balanced));
  }

  /** Adds moves to {@code round}, which holds those that cannot wait. */
  void planMoves(
      AssignmentRound round, List<ControllerStatus> statuses, int switchCount, long nowNanos) {
    drainSlowOwners(round, statuses, switchCount, nowNanos);
    balanced = false;
    List<ControllerStatus> overloadedOwners =
        statuses.stream().filter(status -> status.load().getOverloaded()).toList();
    hasOverloadedOwner = !overloadedOwners.isEmpty();
    if (hasOverloadedOwner && nowNanos >= nextReliefNanos && round.getChangeCount() == 0) {
      nextReliefNanos = nowNanos + RELIEF_INTERVAL_NANOS;
      moveToBetterOwners(round, overloadedOwners, switchCount, /* isRelief= */ true, nowNanos);
    }
    if (nowNanos >= nextRebalanceNanos) {
      nextRebalanceNanos = nowNanos + REBALANCE_INTERVAL_NANOS;
      if (round.getChangeCount() == 0) {
        List<ControllerStatus> owners =
            statuses.stream()
                .filter(ControllerStatus::isEligible)
                .filter(owner -> !round.isDedicatedLeader(owner) || nowNanos >= leaderHandoverNanos)
                .toList();
        moveToBetterOwners(round, owners, switchCount, /* isRelief= */ false, nowNanos);
        boolean hasMoved = round.getChangeCount() > 0;
        boolean hasDeferred = rebalanceDeferral.finishRound(hasMoved, nowNanos);
        rebalancing = hasMoved || (rebalancing && hasDeferred);
        balanced = !hasMoved && !hasDeferred && nowNanos >= leaderHandoverNanos;
      }
    }
  }

  private void drainSlowOwners(
      AssignmentRound round, List<ControllerStatus> statuses, int switchCount, long nowNanos) {
    int maxCount =
        Math.max(
            MIN_DRAIN_COUNT, switchCount / Math.max(1, statuses.size()) / DRAIN_FRACTION_DIVISOR);
    int[] ruleCountsById = new int[Member.MAX_ID + 1];
    int initialCount = round.getChangeCount();
    for (ControllerStatus owner : statuses) {
      if (owner.state() != State.SLOW && owner.state() != State.LAGGING) {
        continue;
      }
      int endCount = round.getChangeCount() + maxCount;
      BitSet switches = round.copySwitches(owner);
      for (int switchIndex = switches.nextSetBit(0);
          switchIndex >= 0 && round.getChangeCount() < endCount && !round.isFull();
          switchIndex = switches.nextSetBit(switchIndex + 1)) {
        boolean isConnected =
            owner.connectedSwitches().get(switchIndex)
                || round.findAnyController(switchIndex, true) != null;
        ControllerStatus target = round.findBestController(switchIndex, isConnected);
        if (target != null && drainDeferral.admitMove(round, target, nowNanos)) {
          int ruleCount = ruleCountsById[target.member().id()];
          int newRuleCount = ruleCount + ingressCounts.applyAsInt(switchIndex);
          if (ruleCount == 0 || newRuleCount <= MAX_RULE_COUNT) {
            ruleCountsById[target.member().id()] = newRuleCount;
            round.assignSwitch(switchIndex, target, MoveReason.OWNER_SLOW);
          }
        }
      }
    }
    hasDeferredDrain = drainDeferral.finishRound(round.getChangeCount() > initialCount, nowNanos);
  }

  /**
   * Takes from a dedicated leader first, and then from the owners with the most switches. The
   * switches of a leader or of an overloaded owner do not wait for late commits, which they may
   * cause.
   */
  private void moveToBetterOwners(
      AssignmentRound round,
      List<ControllerStatus> owners,
      int switchCount,
      boolean isRelief,
      long nowNanos) {
    int maxChangeCount = Math.max(MIN_REBALANCE_COUNT, switchCount / REBALANCE_FRACTION_DIVISOR);
    int freeRuleCount = MAX_RULE_COUNT;
    int oversizedIndex = -1;
    for (ControllerStatus owner :
        owners.stream()
            .sorted(
                Comparator.comparing(round::isDedicatedLeader)
                    .thenComparingInt(round::getSwitchCount)
                    .reversed())
            .toList()) {
      BitSet switches = findMovableSwitches(round, owner);
      for (int switchIndex = switches.nextSetBit(0);
          switchIndex >= 0 && round.getChangeCount() < maxChangeCount;
          switchIndex = switches.nextSetBit(switchIndex + 1)) {
        ControllerStatus better = findBetterOwner(round, switchIndex);
        if (better == null
            || !((isRelief || round.isDedicatedLeader(owner))
                ? rebalanceDeferral.admitRelief(round, better)
                : rebalanceDeferral.admitMove(round, better, nowNanos))) {
          continue;
        }
        if (ingressCounts.applyAsInt(switchIndex) <= freeRuleCount) {
          freeRuleCount -= ingressCounts.applyAsInt(switchIndex);
          moveSwitch(round, switchIndex, better, isRelief);
        } else {
          oversizedIndex = switchIndex;
        }
      }
    }
    if (round.getChangeCount() == 0 && oversizedIndex >= 0) {
      moveSwitch(
          round, oversizedIndex, requireNonNull(findBetterOwner(round, oversizedIndex)), isRelief);
    }
  }

  /** Omits most switches that have no better owner, without comparing their controllers. */
  private BitSet findMovableSwitches(AssignmentRound round, ControllerStatus owner) {
    BitSet switches = round.copySwitches(owner);
    if (round.isDedicatedLeader(owner)) {
      return switches;
    }
    BitSet movable = (BitSet) owner.distantSwitches().clone();
    for (ControllerStatus candidate : round.listEligibleControllers()) {
      if (!round.isDedicatedLeader(candidate) && isImbalanced(round, owner, candidate)) {
        movable.or(candidate.connectedSwitches());
      }
    }
    switches.stream().filter(index -> !round.isInRegion(owner, index)).forEach(movable::set);
    switches.and(movable);
    return switches;
  }

  private static void moveSwitch(
      AssignmentRound round, int switchIndex, ControllerStatus target, boolean isRelief) {
    ControllerStatus owner = requireNonNull(round.findRunningOwner(switchIndex));
    MoveReason reason = MoveReason.BALANCE;
    if (isRelief) {
      reason = MoveReason.OWNER_OVERLOADED;
    } else if (owner.distantSwitches().get(switchIndex)) {
      reason = MoveReason.OWNER_DISTANT;
    } else if (round.isInRegion(owner, switchIndex) != round.isInRegion(target, switchIndex)) {
      reason = MoveReason.REGION;
    } else if (round.isDedicatedLeader(owner)) {
      reason = MoveReason.OWNER_LEADS;
    }
    round.assignSwitch(switchIndex, target, reason);
  }

  private @Nullable ControllerStatus findBetterOwner(AssignmentRound round, int switchIndex) {
    ControllerStatus best = round.findNearController(switchIndex);
    return best != null
            && best.state() == State.STABLE
            && !round.isInBackoff(best, switchIndex)
            && isImprovement(
                round, switchIndex, requireNonNull(round.findRunningOwner(switchIndex)), best)
        ? best
        : null;
  }

  private boolean isImprovement(
      AssignmentRound round, int switchIndex, ControllerStatus owner, ControllerStatus candidate) {
    // With a late feed, the delay may be in the owner's own thread, and move with the switch.
    if (owner.distantSwitches().get(switchIndex) && !owner.load().getFeedLate()) {
      return true;
    }
    boolean candidateInRegion = round.isInRegion(candidate, switchIndex);
    if (candidateInRegion != round.isInRegion(owner, switchIndex)) {
      return candidateInRegion;
    }
    if (round.isDedicatedLeader(owner) || round.isDedicatedLeader(candidate)) {
      return !round.isDedicatedLeader(candidate);
    }
    return isImbalanced(round, owner, candidate);
  }

  private boolean isImbalanced(
      AssignmentRound round, ControllerStatus owner, ControllerStatus candidate) {
    int ownerCount = round.getSwitchCount(owner);
    return ownerCount - round.getSwitchCount(candidate)
        > Math.max(
            1, ownerCount / (rebalancing ? STOP_IMBALANCE_DIVISOR : START_IMBALANCE_DIVISOR));
  }
}
