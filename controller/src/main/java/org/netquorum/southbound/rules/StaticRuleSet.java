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
  private final Set<TableEntry> waitingEntries = new LinkedHashSet<>(0);
  private final List<Runnable> waitingTasks = new ArrayList<>(0);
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
      waitingEntries.forEach(table::enqueue);
      waitingEntries.clear();
      waitingTasks.forEach(table.getContext().scheduler()::execute);
      waitingTasks.clear();
    }
  }

  /** Returns whether the switch holds all rules; if not, enqueues {@code entry} when it does. */
  boolean awaitRules(TableEntry entry) {
    if (!missingEntries.isEmpty()) {
      waitingEntries.add(entry);
    }
    return missingEntries.isEmpty();
  }

  void cancelWait(TableEntry entry) {
    waitingEntries.remove(entry);
  }

  void runAfterRules(Runnable task) {
    if (missingEntries.isEmpty()) {
      task.run();
    } else {
      waitingTasks.add(task);
    }
  }
}
