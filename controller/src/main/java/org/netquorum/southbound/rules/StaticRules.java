package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.netquorum.inventory.Inventory;
import org.netquorum.southbound.foreign.ForeignRules;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * Derives the rules that a switch needs whatever its reservations. They never take packets from a
 * rule that another writer still has in table 0 and that works today, and never overwrite one.
 */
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
    List<FlowRule> unmovedRules = foreign.listUnmovedRules();
    List<FlowRule> rules = new ArrayList<>();
    int dropPriority = selectDropPriority(unmovedRules, listedRules);
    // Otherwise the table miss drops unknown labels.
    if (dropPriority > 0) {
      rules.add(Pipeline.createMplsDropRule(dropPriority));
      // OpenFlow leaves the choice between rules of one priority undefined.
      if (unmovedRules.stream().noneMatch(rule -> rule.priority() == 0)) {
        rules.add(pipeline.createHandoffRule());
      }
    }
    return rules;
  }

  /**
   * The drop rule stays below the foreign MPLS rules that it does not outrank yet. It never moves
   * down, so no later rule of another writer can open the switch to unknown labels.
   */
  private static int selectDropPriority(List<FlowRule> unmovedRules, List<FlowRule> listedRules) {
    int listedPriority =
        listedRules.stream()
            .filter(Pipeline::isMplsDropRule)
            .mapToInt(FlowRule::priority)
            .max()
            .orElse(-1);
    int maxPriority = Pipeline.MPLS_DROP_PRIORITY;
    BitSet usedPriorities = new BitSet();
    for (FlowRule rule : unmovedRules) {
      if (rule.match().isMpls() && rule.priority() > listedPriority) {
        usedPriorities.set(rule.priority());
        maxPriority = rule.isDropRule() ? maxPriority : Math.min(maxPriority, rule.priority());
      }
    }
    return usedPriorities.previousClearBit(maxPriority);
  }
}
