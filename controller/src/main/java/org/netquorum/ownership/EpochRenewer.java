package org.netquorum.ownership;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.ownership.wire.ControllerLoad;
import org.netquorum.ownership.wire.OwnershipCommand;

/**
 * Assigns this controller's switches to it again while their epochs are from before the last
 * membership change. They then refuse a fork of the earlier members. Runs on the state thread.
 */
final class EpochRenewer {
  static final long INTERVAL_NANOS = 1_000_000_000;

  // A new epoch costs a takeover. These limit one interval, unless one switch has more rules.
  private static final int MAX_SWITCH_COUNT = 32;
  private static final int MAX_INGRESS_RULE_COUNT = 10_000;

  private final ReplicatedLog log;
  private final OwnerTable owners;
  private final ReservationTable reservations;

  /** The lower bound that all switches of this process exceed, as does every later assignment. */
  private long exceededLowerBound;

  EpochRenewer(ReplicatedLog log, OwnerTable owners, ReservationTable reservations) {
    this.log = log;
    this.owners = owners;
    this.reservations = reservations;
  }

  /** Runs once per interval, so it also repeats a lost or refused command. */
  void renewEpochs(ControllerLoad load) {
    if (owners.getEpochLowerBound() == exceededLowerBound
        || !log.isReady()
        || load.getFeedLate()
        || load.getCommitsLate()) {
      return;
    }
    IntList switches = selectSwitches();
    if (switches.isEmpty()) {
      exceededLowerBound = owners.getEpochLowerBound();
      return;
    }
    OwnershipCommand.Builder command =
        OwnershipCommand.newBuilder().setBasisIndex(log.getAppliedIndex());
    command
        .addAssignmentsBuilder()
        .setControllerId(log.getLocalId())
        .setIncarnation(log.getIncarnation())
        .addAllSwitchIndexes(switches);
    long[] keys = switches.intStream().mapToLong(OwnershipStateMachine::getKey).toArray();
    var _ = log.propose(StateClass.OWNERSHIP, keys, command.build().toByteString());
  }

  private IntList selectSwitches() {
    Inventory inventory = reservations.getInventory();
    IntList switches = new IntArrayList();
    int ruleCount = 0;
    for (int switchIndex = 0;
        switchIndex < inventory.getSwitchCount() && switches.size() < MAX_SWITCH_COUNT;
        switchIndex++) {
      Owner owner = owners.getOwner(switchIndex);
      // A replaced switch must stay below the epoch of its replacement.
      if (owner.controllerId() == log.getLocalId()
          && owner.incarnation() == log.getIncarnation()
          && owner.epoch() <= owners.getEpochLowerBound()
          && !inventory.isSwitchRemoved(switchIndex)) {
        ruleCount += reservations.getIndex().countFromSwitch(switchIndex);
        if (ruleCount > MAX_INGRESS_RULE_COUNT && !switches.isEmpty()) {
          break;
        }
        switches.add(switchIndex);
      }
    }
    return switches;
  }
}
