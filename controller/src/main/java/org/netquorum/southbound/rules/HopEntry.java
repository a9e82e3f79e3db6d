package org.netquorum.southbound.rules;

import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.confirmation.HopExchange;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.wire.HopId;

/**
 * The transit or egress rule for one (port, label). It is confirmed to the ingress once held.
 *
 * <p>An early rule keeps the match until its log entry is decided, even against a committed rule,
 * because an ingress may rely on its confirmation.
 */
final class HopEntry extends RuleEntry {
  private final long key;
  private @Nullable HopRule committed;
  private @Nullable EarlyRule earlyRule;
  private EntryPriority priority = EntryPriority.NEW;
  private boolean isConfirmationDue;
  private boolean isEarlyRuleConfirmed;

  /** The installed rule, in this compact form if it was a desired one. */
  private @Nullable HopRule installedHop;

  private @Nullable FlowRule otherInstalledRule;

  HopEntry(RuleTable table, long key) {
    super(table);
    this.key = key;
  }

  void setCommitted(@Nullable HopRule rule, EntryPriority rulePriority) {
    committed = rule;
    priority = rulePriority;
    isConfirmationDue =
        priority != EntryPriority.CONFIRMED && !(isEarlyRuleConfirmed && isEarlyRuleCommitted());
  }

  /** The log has the confirmation of the rule's path. */
  void markConfirmed() {
    setCommitted(committed, EntryPriority.CONFIRMED);
  }

  @Nullable EarlyRule getEarlyRule() {
    return earlyRule;
  }

  void setEarlyRule(@Nullable EarlyRule rule) {
    earlyRule = rule;
    isEarlyRuleConfirmed = false;
  }

  /** Returns the rule that the switch must hold, or null if it must hold none. */
  @Nullable HopRule getTarget() {
    return earlyRule == null ? committed : earlyRule.rule();
  }

  @Override
  boolean isClaimed() {
    return getTarget() != null;
  }

  @Override
  void remove() {
    table.removeHopEntry(key, this);
  }

  @Override
  boolean hasInstalledRule() {
    return installedHop != null || otherInstalledRule != null;
  }

  @Override
  @Nullable FlowRule getInstalledRule() {
    return installedHop == null ? otherInstalledRule : createRule(installedHop);
  }

  @Override
  void setInstalledRule(@Nullable FlowRule rule) {
    HopRule target = getTarget();
    installedHop =
        rule != null && target != null && createRule(target).equals(rule) ? target : null;
    otherInstalledRule = installedHop == null ? rule : null;
  }

  @Override
  EntryPriority getPriority() {
    return priority;
  }

  @Override
  Deletion getDeletion() {
    return !isClaimed() && hasInstalledRule() ? Deletion.AFTER_GRACE_PERIOD : Deletion.NONE;
  }

  boolean isInstalled(HopId hop) {
    return committed != null
        && stage != Stage.IN_FLIGHT
        && committed.slot() == hop.getSlot()
        && committed.pathRevision() == hop.getPathRevision()
        && (earlyRule == null || isEarlyRuleCommitted())
        && holdsRule(committed)
        && table.getStaticRules().awaitDropRule(this);
  }

  @Override
  @Nullable DesiredState update() {
    HopRule target = getTarget();
    if (target == null) {
      return DesiredState.EMPTY;
    }
    if (!holdsRule(target)) {
      return DesiredState.of(createRule(target));
    }
    installedHop = target;
    otherInstalledRule = null;
    if (table.getStaticRules().awaitDropRule(this)) {
      sendConfirmation();
    }
    return null;
  }

  private boolean holdsRule(HopRule rule) {
    return rule.equals(installedHop)
        || (hasInstalledRule() && createRule(rule).equals(getInstalledRule()));
  }

  private FlowRule createRule(HopRule rule) {
    return rule.toFlowRule(table.getPipeline());
  }

  @Override
  boolean needsRule(FlowKey removedKey, long cookie) {
    HopRule target = getTarget();
    return target != null && FlowRule.createCookie(target.createdRevision()) == cookie;
  }

  private void sendConfirmation() {
    HopExchange exchange = table.getContext().hopExchange();
    if (committed != null && (earlyRule == null || isEarlyRuleCommitted())) {
      if (isConfirmationDue) {
        isConfirmationDue = false;
        exchange.sendConfirmation(committed);
      }
    } else if (earlyRule != null && !isEarlyRuleConfirmed) {
      isEarlyRuleConfirmed = true;
      exchange.sendEarlyConfirmation(earlyRule);
    }
  }

  @Override
  void onRefused(TableChange change, boolean isFinal) {
    FlowRule installed = getInstalledRule();
    if (isFinal
        && committed != null
        && (installed == null
            || !createRule(committed).equals(table.getPipeline().convertRule(installed)))) {
      table
          .getContext()
          .missingRuleListener()
          .onRuleMissing(committed.slot(), committed.pathRevision());
    }
  }

  private boolean isEarlyRuleCommitted() {
    return committed != null && earlyRule != null && committed.equals(earlyRule.rule());
  }
}
