package org.netquorum.southbound.rules;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.ControllerMessage.AddMplsDropRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteMplsDropRule;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.ForeignRule;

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
  private @Nullable ForeignRule uncoveredRule;

  MplsDropEntry(Collection<Integer> listedPriorities) {
    installedPriorities = new HashSet<>(listedPriorities);
  }

  void setForeignRules(List<ForeignRule> rules) {
    int priority = selectPriority(rules);
    targetPriority = NO_PRIORITY;
    uncoveredRule = null;
    for (ForeignRule rule : rules) {
      if (rule.tableId() == 0 && !rule.isDropRule() && rule.matchesAnyEthernetType()) {
        if (rule.priority() < priority) {
          targetPriority = priority;
        } else if (rule.priority() < FlowMatch.MPLS_PRIORITY) {
          uncoveredRule = rule;
        }
      }
    }
  }

  /** Avoids the priority of every foreign MPLS rule, which an addition could overwrite. */
  private static int selectPriority(List<ForeignRule> rules) {
    int maxPriority = FlowMatch.MPLS_PRIORITY - 1;
    BitSet usedPriorities = new BitSet();
    for (ForeignRule rule : rules) {
      if (rule.tableId() == 0 && rule.matchesOnlyMpls()) {
        usedPriorities.set(rule.priority());
        maxPriority = rule.isDropRule() ? maxPriority : Math.min(maxPriority, rule.priority());
      }
    }
    return usedPriorities.previousClearBit(maxPriority);
  }

  /** Returns a wildcard rule below our labels' rules that this rule cannot precede, or null. */
  @Nullable ForeignRule getUncoveredRule() {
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
      return new AddMplsDropRule(targetPriority);
    }
    for (int priority : installedPriorities) {
      if (priority != targetPriority) {
        return new DeleteMplsDropRule(priority);
      }
    }
    return null;
  }

  @Override
  void onSucceeded(Command command) {
    if (command instanceof AddMplsDropRule add) {
      installedPriorities.add(add.priority());
    } else if (command instanceof DeleteMplsDropRule delete) {
      installedPriorities.remove(delete.priority());
    }
  }
}
