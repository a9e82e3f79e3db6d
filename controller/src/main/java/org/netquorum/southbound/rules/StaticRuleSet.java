package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.netquorum.southbound.openflow.FlowRule;

/** The desired {@link StaticRules} of one listed switch, and what waits until it holds them all. */
final class StaticRuleSet {
  private final RuleTable table;
  private final Set<FixedEntry> missingEntries = new HashSet<>(0);
  private final Set<Runnable> waitingTasks = new LinkedHashSet<>(0);
  private List<FixedEntry> entries = List.of();

  StaticRuleSet(RuleTable table) {
    this.table = table;
  }

  /** Returns the entries whose desired state has changed. */
  List<FixedEntry> setRules(List<FlowRule> rules) {
    Set<FixedEntry> obsolete = new LinkedHashSet<>(entries);
    List<FixedEntry> changed = new ArrayList<>();
    entries = rules.stream().map(rule -> table.getFixedEntry(rule.getKey())).toList();
    for (int index = 0; index < rules.size(); index++) {
      FixedEntry entry = entries.get(index);
      obsolete.remove(entry);
      if (entry.setDesiredState(DesiredState.of(rules.get(index)))) {
        missingEntries.add(entry);
        changed.add(entry);
      }
    }
    for (FixedEntry entry : obsolete) {
      entry.setDesiredState(DesiredState.EMPTY);
      changed.add(entry);
      onEntryConverged(entry);
    }
    return changed;
  }

  void onEntryConverged(FixedEntry entry) {
    if (missingEntries.remove(entry) && missingEntries.isEmpty()) {
      List<Runnable> tasks = List.copyOf(waitingTasks);
      waitingTasks.clear();
      tasks.forEach(Runnable::run);
    }
  }

  /** Returns whether the switch holds all rules; if not, runs {@code task} when it does. */
  boolean awaitRules(Runnable task) {
    if (!missingEntries.isEmpty()) {
      waitingTasks.add(task);
    }
    return missingEntries.isEmpty();
  }

  void cancelWait(Runnable task) {
    waitingTasks.remove(task);
  }
}
