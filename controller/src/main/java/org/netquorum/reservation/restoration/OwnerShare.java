package org.netquorum.reservation.restoration;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;

/**
 * Divides the slots among the controllers that own a switch. Unlike the failure detectors, the
 * replicas agree on those, so the shares leave no gap in a partial partition. A controller that is
 * alive but not ready loses its switches, and with them its share. State thread only.
 */
final class OwnerShare {
  private static final long OUTDATED = -1;

  private final OwnerTable owners;
  private final int localId;
  private final IntSet ownerIds = new IntOpenHashSet();
  private long inventoryRevision = OUTDATED;

  OwnerShare(OwnerTable owners, int localId) {
    this.owners = owners;
    this.localId = localId;
    owners.addListener(_ -> inventoryRevision = OUTDATED);
  }

  /** Returns null if this controller owns no switch. */
  FailureScanner.@Nullable Share findShare(Inventory inventory) {
    if (inventoryRevision != inventory.getRevision()) {
      inventoryRevision = inventory.getRevision();
      ownerIds.clear();
      for (int switchIndex = 0; switchIndex < inventory.getSwitchCount(); switchIndex++) {
        if (!inventory.isSwitchRemoved(switchIndex)) {
          ownerIds.add(owners.getOwner(switchIndex).controllerId());
        }
      }
      ownerIds.remove(Owner.NONE.controllerId());
    }
    return ownerIds.contains(localId)
        ? new FailureScanner.Share(
            (int) ownerIds.intStream().filter(id -> id < localId).count(), ownerIds.size())
        : null;
  }
}
