package org.netquorum.southbound.rules;

import org.netquorum.inventory.Inventory;
import org.netquorum.model.SentinelBudget;
import org.netquorum.model.TableKind;
import org.netquorum.southbound.confirmation.SentinelPool;
import org.netquorum.southbound.openflow.Dialect;

/** Gives the sentinels of one switch the entries that admission has booked for them. */
public record SentinelEntries(OwnedSwitchState owned, Dialect dialect, Reconciler reconciler)
    implements SentinelPool.Entries {
  @Override
  public int getBudget() {
    Inventory inventory = owned.getRules().getContext().inventory().get();
    if (dialect != Dialect.OPEN_VSWITCH || inventory.isSwitchRemoved(owned.getIndex())) {
      return 0;
    }
    int bookedCount = SentinelBudget.countBookedEntries(inventory, owned.getIndex());
    return bookedCount > 0 && getOccupancy().getLimit().get() == TableKind.NO_LIMIT
        ? SentinelBudget.MAX_COUNT
        : bookedCount;
  }

  @Override
  public int getFreeCount() {
    return owned.getRules().getStaticRules().hasWithheldRule()
        ? 0
        : getOccupancy().getFreeCountWithReserve();
  }

  @Override
  public void setCounts(int heldCount, int reservedCount) {
    getOccupancy().setSentinelCounts(heldCount, reservedCount);
  }

  private TableOccupancy getOccupancy() {
    return reconciler.getOccupancy(TableKind.RULES);
  }
}
