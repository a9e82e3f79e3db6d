package org.netquorum.ownership;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;

/**
 * The switches of each controller process, so that a planning round visits only those that may
 * move. It omits a switch that has had no owner since it replaced another one.
 */
final class OwnerIndex {
  /** The switches of one incarnation. */
  static final class Share {
    final BitSet switches = new BitSet();

    /**
     * The last log entry that added one of {@link #switches}. A switch that has left does not
     * count: a process that skips its assignment through a snapshot never reports that takeover.
     */
    long assignedIndex;

    /** A switch that this entry added, or -1. */
    private int newestSwitchIndex = -1;

    private void recordAssignment(int switchIndex, long logIndex) {
      if (logIndex >= assignedIndex) {
        assignedIndex = logIndex;
        newestSwitchIndex = switchIndex;
      }
    }
  }

  private record OwnerProcess(int controllerId, long incarnation) {}

  private final OwnerTable owners;
  private final Map<OwnerProcess, Share> sharesByProcess = new HashMap<>();
  private final BitSet changedSwitches = new BitSet();
  private long indexedRevision = -1;

  OwnerIndex(OwnerTable owners) {
    this.owners = owners;
    owners.addListener(changed -> {
      for (int switchIndex : changed) {
        changedSwitches.set(switchIndex);
      }
    });
  }

  /** Brings the index up to date with the owners and with {@code inventory}. */
  void applyChanges(Inventory inventory) {
    int switchCount = inventory.getSwitchCount();
    // The epoch of a removed switch decides whether its replacement has an owner.
    if (inventory.getRevision() != indexedRevision
        || changedSwitches.stream()
            .anyMatch(index -> index >= switchCount || inventory.isSwitchRemoved(index))) {
      indexedRevision = inventory.getRevision();
      sharesByProcess.clear();
      changedSwitches.clear();
      changedSwitches.set(0, switchCount);
    }
    sharesByProcess.values().forEach(this::removeChangedSwitches);
    sharesByProcess.values().removeIf(share -> share.switches.isEmpty());
    changedSwitches.stream().forEach(switchIndex -> addSwitch(inventory, switchIndex));
    changedSwitches.clear();
  }

  /** Returns a copy of the switches whose owner is a process of {@code status} that may run. */
  Share collectShare(ControllerStatus status) {
    var result = new Share();
    sharesByProcess.forEach((process, share) -> {
      if (process.controllerId() == status.member().id()
          && status.isRunning(process.incarnation())) {
        result.switches.or(share.switches);
        result.assignedIndex = Math.max(result.assignedIndex, share.assignedIndex);
      }
    });
    return result;
  }

  private void removeChangedSwitches(Share share) {
    share.switches.andNot(changedSwitches);
    if (changedSwitches.get(share.newestSwitchIndex)) {
      share.assignedIndex = 0;
      share.switches.stream()
          .forEach(index -> share.recordAssignment(index, owners.getOwner(index).index()));
    }
  }

  private void addSwitch(Inventory inventory, int switchIndex) {
    Owner owner = owners.getOwner(switchIndex);
    if (owner.epoch() > owners.findReplacedOwner(inventory, switchIndex).epoch()) {
      Share share =
          sharesByProcess.computeIfAbsent(
              new OwnerProcess(owner.controllerId(), owner.incarnation()), _ -> new Share());
      share.switches.set(switchIndex);
      share.recordAssignment(switchIndex, owner.index());
    }
  }
}
