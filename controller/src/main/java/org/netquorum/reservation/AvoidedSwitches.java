package org.netquorum.reservation;

import java.util.BitSet;
import java.util.Map;
import java.util.function.IntPredicate;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.SwitchCondition;
import org.netquorum.model.SwitchStateTable;

/** The switches on which a new path cannot be expected to install. Callable from any thread. */
public final class AvoidedSwitches {
  private record Version(long changeCount, int switchCount, BitSet switches) {}

  private final SwitchStateTable switchStates;
  private volatile Version cached = new Version(-1, 0, new BitSet());

  public AvoidedSwitches(SwitchStateTable switchStates) {
    this.switchStates = switchStates;
  }

  /** Returns their indexes, which the caller must not modify. */
  public BitSet getSwitches(Inventory inventory) {
    Version version = cached;
    long changeCount = switchStates.getConditionChangeCount();
    if (version.changeCount() != changeCount
        || version.switchCount() < inventory.getSwitchCount()) {
      version = new Version(changeCount, inventory.getSwitchCount(), new BitSet());
      for (int switchIndex = 0; switchIndex < version.switchCount(); switchIndex++) {
        Map<SwitchCondition, String> conditions = switchStates.getConditions(switchIndex);
        if (conditions.containsKey(SwitchCondition.REFUSED_RULE)
            || conditions.containsKey(SwitchCondition.UNANSWERED_BARRIER)
            || conditions.containsKey(SwitchCondition.DUPLICATE_DPID)) {
          version.switches().set(switchIndex);
        }
      }
      cached = version;
    }
    return version.switches();
  }

  /**
   * Returns a test of whether a directed link enters such a switch. It exempts {@code destination},
   * which no path can avoid.
   */
  public IntPredicate createLinkTest(Inventory inventory, int destination) {
    BitSet switches = getSwitches(inventory);
    return link ->
        !switches.isEmpty()
            && switches.get(inventory.getTarget(link))
            && inventory.getTarget(link) != destination;
  }
}
