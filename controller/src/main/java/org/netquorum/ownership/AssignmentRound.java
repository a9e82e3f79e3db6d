package org.netquorum.ownership;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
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
  private final ControllerStatus[] drainedControllers;
  private final int[] switchCounts = new int[Member.MAX_ID + 1];
  private final Map<Integer, Assignment.Builder> assignments = new TreeMap<>();
  private final Map<Integer, Long> epochLowerBounds = new TreeMap<>();
  private final LongArrayList keys = new LongArrayList();

  AssignmentRound(
      Inventory inventory,
      OwnerTable owners,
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
    drainedControllers =
        statuses.stream()
            .filter(status -> status.state() == ControllerStatus.State.DRAINING)
            .toArray(ControllerStatus[]::new);
    for (int switchIndex = 0; switchIndex < inventory.getSwitchCount(); switchIndex++) {
      addToOwnerCount(switchIndex, 1);
    }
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
   * owner failed, restarted or was removed.
   */
  @Nullable ControllerStatus findRunningOwner(int switchIndex) {
    Owner owner = owners.getOwner(switchIndex);
    ControllerStatus status = statusById[owner.controllerId()];
    return status != null
            && status.isRunning(owner)
            && owner.epoch() > owners.findReplacedOwner(inventory, switchIndex).epoch()
        ? status
        : null;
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

  /** Prefers controllers without a backoff, then the switch's region, then the fewest switches. */
  @Nullable ControllerStatus findBestController(int switchIndex, boolean requireConnection) {
    return findBestAmong(eligibleControllers, switchIndex, requireConnection);
  }

  /** Like {@link #findBestController}, with a drained controller as the last resort. */
  @Nullable ControllerStatus findAnyController(int switchIndex, boolean requireConnection) {
    ControllerStatus best = findBestController(switchIndex, requireConnection);
    return best != null ? best : findBestAmong(drainedControllers, switchIndex, requireConnection);
  }

  private @Nullable ControllerStatus findBestAmong(
      ControllerStatus[] candidates, int switchIndex, boolean requireConnection) {
    ControllerStatus best = null;
    long bestCost = Long.MAX_VALUE;
    for (ControllerStatus candidate : candidates) {
      if (!requireConnection || candidate.connectedSwitches().get(switchIndex)) {
        long cost =
            getSwitchCount(candidate)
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

  void assignSwitch(int switchIndex, ControllerStatus controller) {
    long replacedEpoch = owners.findReplacedOwner(inventory, switchIndex).epoch();
    if (replacedEpoch > 0 && replacedEpoch >= owners.getOwner(switchIndex).epoch()) {
      epochLowerBounds.put(switchIndex, replacedEpoch + REPLACEMENT_EPOCH_MARGIN);
    }
    addToOwnerCount(switchIndex, -1);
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

  private void addToOwnerCount(int switchIndex, int increment) {
    ControllerStatus owner = findRunningOwner(switchIndex);
    if (owner != null) {
      switchCounts[owner.member().id()] += increment;
    }
  }
}
