package org.netquorum.model;

import java.util.function.Consumer;
import org.netquorum.inventory.Inventory;

/** The committed owner of each switch in the local replica. */
public interface OwnerTable {
  /** Returns {@link Owner#NONE} for a switch that never had an owner. Callable from any thread. */
  Owner getOwner(int switchIndex);

  /** Returns the owner that the API shows for the id. A replacement at first keeps the old one. */
  default Owner findOwnerOfId(Inventory inventory, int switchIndex) {
    Owner assigned = getOwner(switchIndex);
    Owner replaced = findReplacedOwner(inventory, switchIndex);
    return replaced.epoch() > assigned.epoch() ? replaced : assigned;
  }

  /** Returns the owner with the highest epoch among the switches that this one has replaced. */
  default Owner findReplacedOwner(Inventory inventory, int switchIndex) {
    Owner latest = Owner.NONE;
    for (int replacedIndex : inventory.findReplacedSwitches(switchIndex)) {
      Owner owner = getOwner(replacedIndex);
      latest = owner.epoch() > latest.epoch() ? owner : latest;
    }
    return latest;
  }

  /** Returns a value that every future epoch exceeds. State thread only. */
  default long getEpochLowerBound() {
    return 0;
  }

  /**
   * Returns the lowest meter id that owners use. It is constant from before the first owner is
   * applied. Callable from any thread.
   */
  int getFirstMeterId();

  /**
   * Returns the lowest id that a meter of ours can have. It is below the first id only if a restore
   * raised that. Callable from any thread.
   */
  default int getLowestMeterId() {
    return getFirstMeterId();
  }

  /**
   * Calls {@code listener} on the state thread with the switches that an entry or snapshot changed.
   */
  void addListener(Consumer<int[]> listener);
}
