package org.netquorum.southbound.rules;

import java.util.List;
import org.netquorum.inventory.Inventory;
import org.netquorum.southbound.foreign.ForeignRules;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/** Derives the rules that a switch needs whatever its reservations. */
public final class StaticRules {
  private StaticRules() {}

  /** {@code listedRules} must include the switch's foreign rules and its rules of revision 0. */
  public static List<FlowRule> compute(
      Pipeline pipeline, Inventory inventory, int switchIndex, List<FlowRule> listedRules) {
    ForeignRules foreign = new ForeignRules(pipeline, listedRules);
    boolean isRemoved = inventory.isSwitchRemoved(switchIndex);
    if (isRemoved && foreign.listHandoffTable().isEmpty()) {
      return List.of();
    }
    return foreign.createTableRules();
  }
}
