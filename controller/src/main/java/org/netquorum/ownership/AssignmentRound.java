package org.netquorum.ownership;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Member;
import org.netquorum.model.OwnerTable;
import org.netquorum.ownership.wire.Assignment;
import org.netquorum.ownership.wire.OwnershipCommand;

/** The owner changes of one planning round, and the switch counts that would result from them. */
final class AssignmentRound {
  /** Bounds the size of a command and the time to apply it. */
  private static final int MAX_CHANGE_COUNT = 16_384;

  /** A larger batch uses the class-wide key. */
  private static final int MAX_KEY_COUNT = 64;

  /** A replaced switch keeps changing owners, and must not reach the epochs of its replacement. */
  static final long REPLACEMENT_EPOCH_MARGIN = 1 << 20;

  private final Inventory inventory;
  private final OwnerBackoffs backoffs;
  private final long nowNanos;
  private final OwnerTable owners;
  private final @Nullable ControllerStatus[] statusById = new ControllerStatus[Member.MAX_ID + 1];
  private final ControllerStatus[] eligibleControllers;
  private final ControllerStatus[] lastResortControllers;
  private final OwnerIndex.@Nullable Share[] shareById = new OwnerIndex.Share[Member.MAX_ID + 1];
  private final Map<MoveReason, Integer> countsByReason = new EnumMap<>(MoveReason.class);
  private final int[] switchCounts = new int[Member.MAX_ID + 1];
  private final Map<Integer, Assignment.Builder> assignments = new TreeMap<>();
  private final Map<Integer, Long> epochLowerBounds = new TreeMap<>();
  private final LongArrayList keys = new LongArrayList();
  private int dedicatedLeaderId;

  AssignmentRound(
      Inventory inventory,
      OwnerTable owners,
      OwnerIndex ownerIndex,
      List<ControllerStatus> statuses,
      OwnerBackoffs backoffs,
      long nowNanos) {
    this.backoffs = backoffs;
    this.nowNanos = nowNanos;
    this.inventory = inventory;
    this.owners = owners;
    statuses.forEach(status -> statusById[status.member().id()] = status);
    eligibleControllers =
        statuses.stream().filter(ControllerStatus::isEligible).toArray(ControllerStatus[]::new);
    lastResortControllers =
        statuses.stream().filter(ControllerStatus::isLastResort).toArray(ControllerStatus[]::new);
    ownerIndex.applyChanges(inventory);
    for (ControllerStatus status : statuses) {
      OwnerIndex.Share share = ownerIndex.collectShare(status);
      shareById[status.member().id()] = share;
      switchCounts[status.member().id()] = share.switches.cardinality();
    }
  }

  /** Returns a copy of the switches that {@code controller} has, and this round has not moved. */
  BitSet copySwitches(ControllerStatus controller) {
    return (BitSet) getShare(controller).switches.clone();
  }

  /** Returns whether {@code controller} has yet to reconcile switches of an earlier round. */
  boolean isInTakeover(ControllerStatus controller) {
    return controller.load().getTakeoverIndex() < getShare(controller).assignedIndex;
  }

  private OwnerIndex.Share getShare(ControllerStatus controller) {
    return requireNonNull(shareById[controller.member().id()]);
  }

  /** Describes the reasons of the changes, and the largest resulting number of switches. */
  String describeChanges() {
    int busiestId = 0;
    for (int id = 0; id < switchCounts.length; id++) {
      busiestId = switchCounts[id] > switchCounts[busiestId] ? id : busiestId;
    }
    return "%s; %s then has the most, %d"
        .formatted(countsByReason, Member.formatId(busiestId), switchCounts[busiestId]);
  }

  /**
   * Makes the leader the last choice among the controllers inside, or outside, a switch's region.
   */
  void setDedicatedLeader(int leaderId) {
    dedicatedLeaderId = leaderId;
  }

  boolean isDedicatedLeader(ControllerStatus controller) {
    return controller.member().id() == dedicatedLeaderId;
  }

  /**
   * Counts the switches of {@code pending}, which is not yet applied, toward their new owners, and
   * removes them from {@code candidates}.
   */
  void addPendingRound(AssignmentRound pending, BitSet candidates) {
    pending.assignments.forEach((id, assignment) -> {
      switchCounts[id] += assignment.getSwitchIndexesCount();
      assignment.getSwitchIndexesList().forEach(candidates::clear);
    });
  }

  List<ControllerStatus> listEligibleControllers() {
    return List.of(eligibleControllers);
  }

  int getChangeCount() {
    return keys.size();
  }

  boolean isFull() {
    return keys.size() >= MAX_CHANGE_COUNT;
  }

  int getSwitchCount(ControllerStatus controller) {
    return switchCounts[controller.member().id()];
  }

  /**
   * Returns null if the switch has had no owner since it replaced another one or was added, or its
   * owner failed, restarted or was removed, or this round has moved it.
   */
  @Nullable ControllerStatus findRunningOwner(int switchIndex) {
    ControllerStatus status = statusById[owners.getOwner(switchIndex).controllerId()];
    return status != null && getShare(status).switches.get(switchIndex) ? status : null;
  }

  boolean hasFailedOwner(int switchIndex) {
    ControllerStatus status = statusById[owners.getOwner(switchIndex).controllerId()];
    return status != null && status.state() == ControllerStatus.State.FAILED;
  }

  boolean isInRegion(ControllerStatus controller, int switchIndex) {
    return controller.member().region().equals(inventory.getSwitch(switchIndex).region());
  }

  boolean isInBackoff(ControllerStatus controller, int switchIndex) {
    return backoffs.isInBackoff(switchIndex, controller.member().id(), nowNanos);
  }

  /**
   * Prefers controllers without a backoff, then the switch's region, then all but a dedicated
   * leader, then the fewest switches.
   */
  @Nullable ControllerStatus findBestController(int switchIndex, boolean requireConnection) {
    return findBestAmong(eligibleControllers, switchIndex, requireConnection, false);
  }

  /** Like {@link #findBestController}, among those with a connection that is not distant. */
  @Nullable ControllerStatus findNearController(int switchIndex) {
    return findBestAmong(eligibleControllers, switchIndex, true, /* requireNearness= */ true);
  }

  /** Like {@link #findBestController}, with a drained or degraded controller as the last resort. */
  @Nullable ControllerStatus findAnyController(int switchIndex, boolean requireConnection) {
    ControllerStatus best = findBestController(switchIndex, requireConnection);
    return best != null
        ? best
        : findBestAmong(lastResortControllers, switchIndex, requireConnection, false);
  }

  private @Nullable ControllerStatus findBestAmong(
      ControllerStatus[] candidates,
      int switchIndex,
      boolean requireConnection,
      boolean requireNearness) {
    ControllerStatus best = null;
    long bestCost = Long.MAX_VALUE;
    for (ControllerStatus candidate : candidates) {
      if ((!requireConnection || candidate.connectedSwitches().get(switchIndex))
          && !(requireNearness && candidate.distantSwitches().get(switchIndex))) {
        long cost =
            getSwitchCount(candidate)
                + (isDedicatedLeader(candidate) ? 1L << 31 : 0)
                + (isInRegion(candidate, switchIndex) ? 0 : 1L << 32)
                + (isInBackoff(candidate, switchIndex) ? 1L << 33 : 0);
        if (cost < bestCost) {
          best = candidate;
          bestCost = cost;
        }
      }
    }
    return best;
  }

  void assignSwitch(int switchIndex, ControllerStatus controller, MoveReason reason) {
    countsByReason.merge(reason, 1, Integer::sum);
    long replacedEpoch = owners.findReplacedOwner(inventory, switchIndex).epoch();
    if (replacedEpoch > 0 && replacedEpoch >= owners.getOwner(switchIndex).epoch()) {
      epochLowerBounds.put(switchIndex, replacedEpoch + REPLACEMENT_EPOCH_MARGIN);
    }
    ControllerStatus owner = findRunningOwner(switchIndex);
    if (owner != null) {
      switchCounts[owner.member().id()]--;
      getShare(owner).switches.clear(switchIndex);
    }
    switchCounts[controller.member().id()]++;
    keys.add(OwnershipStateMachine.getKey(switchIndex));
    assignments
        .computeIfAbsent(
            controller.member().id(),
            id ->
                Assignment.newBuilder()
                    .setControllerId(id)
                    .setIncarnation(controller.incarnation()))
        .addSwitchIndexes(switchIndex);
  }

  long[] getKeys() {
    return keys.size() > MAX_KEY_COUNT ? new long[] {ReplicatedLog.ALL_KEYS} : keys.toLongArray();
  }

  ByteString encodeCommand(long basisIndex) {
    OwnershipCommand.Builder command =
        OwnershipCommand.newBuilder()
            .setBasisIndex(basisIndex)
            .putAllEpochLowerBounds(epochLowerBounds);
    assignments.values().forEach(command::addAssignments);
    return command.build().toByteString();
  }
}
