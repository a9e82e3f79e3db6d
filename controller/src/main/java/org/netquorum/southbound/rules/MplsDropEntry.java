package org.netquorum.southbound.rules;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * The rule that drops MPLS packets whose label has no rule. A label has a meaning on one link or
 * source only, so the next switch would take such a packet for another reservation's.
 *
 * <p>A table miss drops them too. The rule therefore exists only above a <em>wildcard rule</em>: a
 * foreign one that forwards packets of any Ethernet type. It stays below every foreign rule that
 * forwards only MPLS, since that one carries its writer's own labels.
 */
final class MplsDropEntry extends TableEntry {
  private static final int NO_PRIORITY = -1;

  private final Set<Integer> installedPriorities;
  private int targetPriority = NO_PRIORITY;
  private @Nullable FlowRule uncoveredRule;

  MplsDropEntry(Collection<Integer> listedPriorities) {
    installedPriorities = new HashSet<>(listedPriorities);
  }

  void setForeignRules(List<FlowRule> rules) {
    int priority = selectPriority(rules);
    targetPriority = NO_PRIORITY;
    uncoveredRule = null;
    for (FlowRule rule : rules) {
      if (rule.table() == 0 && !rule.isDropRule() && rule.match().ethType() == 0) {
        if (rule.priority() < priority) {
          targetPriority = priority;
        } else if (rule.priority() < Pipeline.LABEL_PRIORITY) {
          uncoveredRule = rule;
        }
      }
    }
  }

  /** Avoids the priority of every foreign MPLS rule, which an addition could overwrite. */
  private static int selectPriority(List<FlowRule> rules) {
    int maxPriority = Pipeline.LABEL_PRIORITY - 1;
    BitSet usedPriorities = new BitSet();
    for (FlowRule rule : rules) {
      if (rule.table() == 0 && rule.match().isMpls()) {
        usedPriorities.set(rule.priority());
        maxPriority = rule.isDropRule() ? maxPriority : Math.min(maxPriority, rule.priority());
      }
    }
    return usedPriorities.previousClearBit(maxPriority);
  }

  /** Returns a wildcard rule below our labels' rules that this rule cannot precede, or null. */
  @Nullable FlowRule getUncoveredRule() {
    return uncoveredRule;
  }

  Set<Integer> copyInstalledPriorities() {
    return Set.copyOf(installedPriorities);
  }

  @Override
  boolean isUrgent() {
    return true;
  }

  @Override
  @Nullable Command getNextCommand() {
    if (targetPriority != NO_PRIORITY && !installedPriorities.contains(targetPriority)) {
      return new AddRule(Pipeline.createMplsDropRule(targetPriority));
    }
    for (int priority : installedPriorities) {
      if (priority != targetPriority) {
        return new DeleteRule(Pipeline.createMplsDropRule(priority).getKey());
      }
    }
    return null;
  }

  @Override
  void onSucceeded(Command command) {
    if (command instanceof AddRule add) {
      installedPriorities.add(add.rule().priority());
    } else if (command instanceof DeleteRule delete) {
      installedPriorities.remove(delete.key().priority());
    }
  }
}
