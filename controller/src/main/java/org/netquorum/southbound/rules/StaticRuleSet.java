package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.foreign.ForeignRules;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.GateRules;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TransitRules;
import org.netquorum.southbound.probe.ProbeRules;

/** The desired {@link StaticRules} of one listed switch, and what waits for them. */
final class StaticRuleSet {
  private final RuleTable table;
  private final Set<FixedEntry> missingEntries = new HashSet<>(0);
  private final Set<Runnable> portRuleTasks = new LinkedHashSet<>(0);
  private final Set<Runnable> requiredRuleTasks = new LinkedHashSet<>(0);
  private final Set<Runnable> dropRuleTasks = new LinkedHashSet<>(0);
  private final Set<Runnable> segmentRuleTasks = new LinkedHashSet<>(0);

  /** Those of {@code missingEntries} that lead packets to and through the shared rules. */
  private final Set<FixedEntry> missingSegmentEntries = new HashSet<>(0);

  /** Those of {@code missingEntries} whose rule is not {@link TransitRules#isOptionalRule}. */
  private final Set<FixedEntry> missingRequiredEntries = new HashSet<>(0);

  private List<FixedEntry> entries = List.of();
  private @Nullable FixedEntry dropEntry;
  private @Nullable FixedEntry returnEntry;

  /**
   * The entries that keep an earlier MPLS drop rule or return rule of probes until the switch holds
   * the desired one.
   */
  private final Set<FixedEntry> retainedEntries = new LinkedHashSet<>(0);

  /** The last argument of {@link #setRules}, while it has a gate that the switch lacks. */
  private @Nullable List<FlowRule> rulesAwaitingGate;

  private boolean hasForeignLabelRule;
  private boolean hasHandoffTableRule;

  StaticRuleSet(RuleTable table) {
    this.table = table;
  }

  /** Precedes {@link #setRules}. */
  void setForeignRules(ForeignRules foreign) {
    hasForeignLabelRule = foreign.mayForwardUnknownLabels();
    hasHandoffTableRule = !foreign.listHandoffTable().isEmpty();
  }

  /** Returns false if the table miss drops unknown labels while the MPLS drop rule is missing. */
  boolean mayForwardUnknownLabels() {
    return hasForeignLabelRule || table.isKnownRule(getHandoffKey());
  }

  /**
   * Returns whether the MPLS drop rule may leave the free entries to booked rules. It takes one
   * that none of them needs, since a rule of another writer could take it instead.
   */
  boolean canWithholdDropRule() {
    return !mayForwardUnknownLabels() && !table.hasEntryBeyondBookings();
  }

  /** Returns whether {@code entry} is the handoff rule of a switch that refuses its drop rule. */
  boolean awaitsRefusedDropRule(FixedEntry entry) {
    return dropEntry != null
        && dropEntry.wasTableFull
        && entry.hasKey(getHandoffKey())
        && !holdsDropRule();
  }

  private FlowKey getHandoffKey() {
    return table.getPipeline().createHandoffRule().getKey();
  }

  int getCount() {
    return entries.size();
  }

  /**
   * Returns the entries that a new listing lacks, and whose absence stops no traffic and no
   * isolation of tenants. If a required rule in use is missing too, the switch has lost rules
   * instead of refusing them, and the result is empty.
   */
  List<FixedEntry> listUnusedMissingEntries(boolean usesRequiredRules) {
    List<FixedEntry> absent =
        entries.stream()
            .filter(entry -> !entry.hasInstalledRule())
            // The return rule of probes replaces an earlier one, so it takes no further entry.
            .filter(entry -> !(usesRequiredRules && entry.equals(returnEntry)))
            .toList();
    if (usesRequiredRules && absent.stream().anyMatch(missingRequiredEntries::contains)) {
      return List.of();
    }
    return absent.stream()
        .filter(entry -> !entry.desiresRule(rule -> GateRules.isGateKey(rule.getKey())))
        .filter(entry -> !entry.desiresRule(IsolationRules::isPortRule))
        .filter(entry -> !entry.desiresRule(IsolationRules::isLabelFilter))
        .filter(entry -> !(hasHandoffTableRule && entry.hasKey(getHandoffKey())))
        .filter(entry ->
            !(entry.equals(dropEntry) && (hasHandoffTableRule || mayForwardUnknownLabels())))
        .toList();
  }

  /**
   * Returns the entries whose desired state has changed. A port has no segment entry while the
   * switch lacks its gate, so a refused gate lets no packet reach the shared rules.
   */
  List<FixedEntry> setRules(List<FlowRule> rules) {
    Set<FlowKey> blockedKeys =
        rules.stream()
            .filter(rule -> GateRules.isGateKey(rule.getKey()) && !table.isInstalled(rule))
            .map(gate -> TransitRules.getSegmentEntryKey(gate.match().inPort()))
            .collect(Collectors.toSet());
    rulesAwaitingGate = blockedKeys.isEmpty() ? null : rules;
    return setDesiredRules(
        blockedKeys.isEmpty()
            ? rules
            : rules.stream().filter(rule -> !blockedKeys.contains(rule.getKey())).toList());
  }

  void onGateInstalled() {
    if (rulesAwaitingGate != null) {
      setRules(rulesAwaitingGate).forEach(table::enqueue);
    }
  }

  private List<FixedEntry> setDesiredRules(List<FlowRule> rules) {
    Set<FixedEntry> obsolete = new LinkedHashSet<>(entries);
    List<FixedEntry> changed = new ArrayList<>();
    entries = rules.stream().map(rule -> table.getFixedEntry(rule.getKey())).toList();
    dropEntry = null;
    returnEntry = null;
    for (int index = 0; index < rules.size(); index++) {
      FixedEntry entry = entries.get(index);
      dropEntry = Pipeline.isMplsDropRule(rules.get(index)) ? entry : dropEntry;
      returnEntry = isReturnRule(rules.get(index)) ? entry : returnEntry;
      obsolete.remove(entry);
      if (entry.setDesiredState(DesiredState.of(rules.get(index)))) {
        missingEntries.add(entry);
        if (!TransitRules.isOptionalRule(table.getPipeline(), rules.get(index))) {
          missingRequiredEntries.add(entry);
          if (TransitRules.isStaticPathRule(table.getPipeline(), rules.get(index))) {
            missingSegmentEntries.add(entry);
          }
        }
        changed.add(entry);
      }
    }
    for (FixedEntry entry : obsolete) {
      entry.setDesiredState(DesiredState.EMPTY);
      changed.add(entry);
      onEntryConverged(entry);
    }
    changed.addAll(retainedEntries);
    retainedEntries.clear();
    runReadyTasks();
    return changed;
  }

  /**
   * Returns whether the unclaimed {@code entry} must keep its rule. A switch never loses its last
   * MPLS drop rule or return rule to a replacement, not even in a full table.
   */
  boolean tryRetainRule(FixedEntry entry) {
    FlowRule installed = entry.getInstalledRule();
    boolean isRetained =
        installed != null
            && ((Pipeline.isMplsDropRule(installed) && missingEntries.contains(dropEntry))
                || (isReturnRule(installed) && missingEntries.contains(returnEntry)));
    if (isRetained && retainedEntries.add(entry)) {
      runReadyTasks();
    }
    return isRetained;
  }

  private boolean isReturnRule(FlowRule rule) {
    return ProbeRules.isReturnRule(table.getPipeline(), rule);
  }

  private boolean retainsRule(Predicate<FlowRule> test) {
    return retainedEntries.stream()
        .map(FixedEntry::getInstalledRule)
        .anyMatch(rule -> rule != null && test.test(rule));
  }

  void onEntryConverged(FixedEntry entry) {
    boolean wasMissing = missingEntries.remove(entry);
    missingSegmentEntries.remove(entry);
    missingRequiredEntries.remove(entry);
    if (entry.equals(dropEntry) || entry.equals(returnEntry)) {
      List<FixedEntry> released = List.copyOf(retainedEntries);
      retainedEntries.clear();
      released.forEach(table::enqueue);
    }
    if (wasMissing) {
      runReadyTasks();
    }
  }

  void onEntryRefused(FixedEntry entry) {
    if (entry.equals(dropEntry)) {
      runReadyTasks();
    }
  }

  private void runReadyTasks() {
    if (holdsDropRule() || dropsByTableMiss()) {
      runTasks(dropRuleTasks);
    }
    if (holdsSegmentRules()) {
      runTasks(segmentRuleTasks);
    }
    if (holdsRequiredRules()) {
      runTasks(requiredRuleTasks);
    }
    if (!portRuleTasks.isEmpty() && holdsPortRules()) {
      runTasks(portRuleTasks);
    }
  }

  private static void runTasks(Set<Runnable> tasks) {
    List<Runnable> readyTasks = List.copyOf(tasks);
    tasks.clear();
    readyTasks.forEach(Runnable::run);
  }

  private boolean holdsDropRule() {
    return !missingEntries.contains(dropEntry) || retainsRule(Pipeline::isMplsDropRule);
  }

  /**
   * Returns whether the switch drops unknown labels; if not, runs {@code task} when it does. An
   * IPv4 path with per-hop rules depends on no other static rule.
   */
  boolean awaitDropRule(Runnable task) {
    boolean holdsDropRule = holdsDropRule();
    if (!holdsDropRule) {
      dropRuleTasks.add(task);
    }
    return holdsDropRule;
  }

  /**
   * Returns whether a full table has refused the MPLS drop rule, and drops unknown labels without
   * it. Earlier releases restored paths on such a switch.
   */
  boolean dropsByTableMiss() {
    return dropEntry != null && dropEntry.wasTableFull && !mayForwardUnknownLabels();
  }

  /** See {@link FixedEntry#isWithheld}. */
  boolean hasWithheldRule() {
    return !missingEntries.isEmpty() && missingEntries.stream().anyMatch(FixedEntry::isWithheld);
  }

  private boolean holdsSegmentRules() {
    return missingSegmentEntries.isEmpty() && holdsDropRule();
  }

  /**
   * Like {@link #awaitDropRule}, and also for the static rules of segments and Ethernet services.
   */
  boolean awaitSegmentRules(Runnable task) {
    if (!holdsSegmentRules()) {
      segmentRuleTasks.add(task);
    }
    return holdsSegmentRules();
  }

  private boolean holdsRequiredRules() {
    return missingRequiredEntries.stream()
        .allMatch(entry -> entry.equals(returnEntry) && retainsRule(this::isReturnRule));
  }

  /** Like {@link #awaitDropRule}, for all rules but the optional ones. */
  boolean awaitRequiredRules(Runnable task) {
    boolean holdsRules = holdsRequiredRules();
    if (!holdsRules) {
      requiredRuleTasks.add(task);
    }
    return holdsRules;
  }

  private boolean holdsPortRules() {
    return missingEntries.stream()
        .noneMatch(entry -> entry.desiresRule(IsolationRules::isPortRule));
  }

  /** Like {@link #awaitDropRule}, for the rules of the restricted ports. */
  boolean awaitPortRules(Runnable task) {
    boolean holdsRules = holdsPortRules();
    if (!holdsRules) {
      portRuleTasks.add(task);
    }
    return holdsRules;
  }

  /**
   * Returns false if the desired rule with {@code key} is missing, and then awaits the required
   * rules.
   */
  boolean awaitRule(FlowKey key, Runnable task) {
    return missingEntries.stream().noneMatch(entry -> entry.hasKey(key))
        || awaitRequiredRules(task);
  }

  void cancelWait(Runnable task) {
    portRuleTasks.remove(task);
    requiredRuleTasks.remove(task);
    dropRuleTasks.remove(task);
    segmentRuleTasks.remove(task);
  }
}
