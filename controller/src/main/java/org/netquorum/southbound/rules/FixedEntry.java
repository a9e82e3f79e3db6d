package org.netquorum.southbound.rules;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.GateRules;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * A rule that belongs to no reservation, and whose desired state is set from outside. A listed rule
 * outside the layout is such an entry with an empty desired state.
 */
class FixedEntry extends RuleEntry {
  private final FlowKey key;
  private DesiredState desired = DesiredState.EMPTY;
  private @Nullable FlowRule installedRule;

  FixedEntry(RuleTable table, FlowKey key) {
    super(table);
    this.key = key;
  }

  /** Returns whether {@code state} is a change. */
  boolean setDesiredState(DesiredState state) {
    boolean isChange = !state.equals(desired);
    desired = state;
    return isChange;
  }

  /** A static rule outlasts the addition of its replacement; a gate or other rule goes at once. */
  @Override
  Deletion getDeletion() {
    return !isClaimed()
            && installedRule != null
            && installedRule.hasCookieOf(0)
            && !GateRules.isGateKey(key)
            && !isRetained()
        ? Deletion.AFTER_GRACE_PERIOD
        : Deletion.NONE;
  }

  boolean desiresRule(Predicate<FlowRule> test) {
    FlowRule rule = desired.rule();
    return rule != null && test.test(rule);
  }

  @Override
  void onRefused(TableChange change, boolean isFinal) {
    super.onRefused(change, isFinal);
    table.getStaticRules().onEntryRefused(this);
  }

  boolean hasKey(FlowKey otherKey) {
    return key.equals(otherKey);
  }

  @Override
  boolean needsRule(FlowKey removedKey, long cookie) {
    return desired.rule() != null && getPriority() == EntryPriority.STATIC;
  }

  @Override
  EntryPriority getPriority() {
    return EntryPriority.STATIC;
  }

  /**
   * The free entries of an overbooked switch belong to reservations that await their restoration.
   * That needs no static rule but the gates, the label filters, and the MPLS drop rule if unknown
   * labels could leave the switch without it.
   */
  @Override
  boolean isWithheld() {
    FlowRule rule = desired.rule();
    return wasTableFull
        && rule != null
        && (!Pipeline.isMplsDropRule(rule) || table.getStaticRules().canWithholdDropRule())
        && !IsolationRules.isLabelFilter(rule)
        && !GateRules.isGateKey(key)
        && table.isOverbooked();
  }

  @Override
  DesiredState update() {
    if (installedRule != null && installedRule.equals(desired.rule())) {
      table.getStaticRules().onEntryConverged(this);
      if (GateRules.isGateKey(key)) {
        table.getStaticRules().onGateInstalled();
      }
    }
    if (installedRule == null
        && isClaimed()
        && !wasAttempted(TableChange.Step.RULE)
        && table.getStaticRules().awaitsRefusedDropRule(this)) {
      // It would pass unknown labels to the handoff table, so it waits for a later retry.
      table.getRefusals().addPresumedRefusal(this);
    }
    return isRetained() ? DesiredState.of(installedRule) : desired;
  }

  private boolean isRetained() {
    return !isClaimed() && table.getStaticRules().tryRetainRule(this);
  }

  @Override
  boolean isClaimed() {
    return !desired.equals(DesiredState.EMPTY);
  }

  @Override
  void remove() {
    table.removeFixedEntry(key, this);
  }

  @Override
  @Nullable FlowRule getInstalledRule() {
    return installedRule;
  }

  @Override
  void setInstalledRule(@Nullable FlowRule rule) {
    installedRule = rule;
  }
}
