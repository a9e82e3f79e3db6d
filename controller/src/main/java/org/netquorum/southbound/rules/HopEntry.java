package org.netquorum.southbound.rules;

import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.confirmation.HopExchange;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.Command;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.wire.HopId;

/**
 * The transit or egress rule for one (port, label). It is confirmed to the ingress once held.
 *
 * <p>An early rule keeps the match until its log entry is decided, even against a committed rule,
 * because an ingress may rely on its confirmation.
 */
final class HopEntry extends TableEntry {
  /** What the switch is known to hold for the match. */
  private enum Content {
    NO_RULE,
    TARGET_RULE,
    /** Forwards as the target rule does, in the format of an earlier release. */
    LEGACY_RULE,
    OTHER_RULE
  }

  private final RuleTable table;
  private final long key;
  private @Nullable HopRule committed;
  private @Nullable EarlyRule earlyRule;
  private Content content = Content.NO_RULE;
  private boolean confirmationDue;

  /** Whether the committed rule was confirmed, by this owner or an earlier one. */
  private boolean mayCarryTraffic;

  private boolean isInterrupted;
  private boolean earlyRuleConfirmed;

  HopEntry(RuleTable table, long key) {
    this.table = table;
    this.key = key;
  }

  /** {@code awaited} tells whether the ingress may be waiting for the confirmation of the hop. */
  void setCommitted(@Nullable HopRule rule, boolean awaited, boolean isInterrupted) {
    this.isInterrupted = isInterrupted;
    HopRule previousTarget = getTarget();
    committed = rule;
    mayCarryTraffic = !awaited;
    confirmationDue = awaited && !(earlyRuleConfirmed && isEarlyRuleCommitted());
    updateContent(previousTarget);
  }

  @Nullable EarlyRule getEarlyRule() {
    return earlyRule;
  }

  void setEarlyRule(@Nullable EarlyRule rule) {
    HopRule previousTarget = getTarget();
    earlyRule = rule;
    earlyRuleConfirmed = false;
    updateContent(previousTarget);
  }

  void setInstalled(FlowRule rule) {
    HopRule target = getTarget();
    if (target != null && createRule(target).equals(rule)) {
      content = Content.TARGET_RULE;
    } else if (target != null && createRule(target).equals(table.getPipeline().convertRule(rule))) {
      content = Content.LEGACY_RULE;
    } else {
      content = Content.OTHER_RULE;
    }
  }

  @Override
  boolean hasInstalledRule() {
    return content != Content.NO_RULE;
  }

  @Override
  @Nullable FlowRule getInstalledRule() {
    HopRule target = getTarget();
    return target != null && content == Content.TARGET_RULE ? createRule(target) : null;
  }

  @Override
  boolean needsCookie(long createdRevision) {
    HopRule target = getTarget();
    return target != null && createRule(target).hasCookieOf(createdRevision);
  }

  @Override
  boolean isUrgent() {
    return committed != null && (mayCarryTraffic || (isPromoted && isInterrupted));
  }

  @Override
  boolean isInterrupted() {
    return isInterrupted;
  }

  @Override
  boolean needsGracePeriod() {
    return getTarget() == null && hasInstalledRule();
  }

  /** Forgets the state of the switch. */
  void reset() {
    stage = Stage.IDLE;
    isPromoted = false;
    content = Content.NO_RULE;
  }

  /** Returns the rule that the switch must hold, or null if it must hold none. */
  @Nullable HopRule getTarget() {
    return earlyRule == null ? committed : earlyRule.rule();
  }

  boolean isInstalled(HopId hop) {
    return committed != null
        && stage != Stage.IN_FLIGHT
        && stage != Stage.DELETING
        && committed.slot() == hop.getSlot()
        && committed.pathRevision() == hop.getPathRevision()
        && holdsCommittedRule();
  }

  @Override
  @Nullable Command getNextCommand() {
    HopRule target = getTarget();
    HopExchange exchange = table.getContext().hopExchange();
    if (target == null) {
      if (hasInstalledRule()) {
        return new ControllerMessage.DeleteRule(Pipeline.getKey(HopRule.createMatch(key)));
      }
      table.removeHopEntry(key, this);
    } else if (content != Content.TARGET_RULE) {
      return new AddRule(createRule(target));
    } else if (committed != null && holdsCommittedRule()) {
      mayCarryTraffic = true;
      if (confirmationDue) {
        confirmationDue = false;
        exchange.sendConfirmation(committed);
      }
    } else if (earlyRule != null && !earlyRuleConfirmed) {
      earlyRuleConfirmed = true;
      exchange.sendEarlyConfirmation(earlyRule);
    }
    return null;
  }

  @Override
  void onSucceeded(Command command) {
    if (command instanceof AddRule add) {
      setInstalled(add.rule());
    } else {
      content = Content.NO_RULE;
    }
  }

  @Override
  boolean onRefused() {
    if (committed != null && (content == Content.NO_RULE || content == Content.OTHER_RULE)) {
      table
          .getContext()
          .missingRuleListener()
          .onRuleMissing(committed.slot(), committed.pathRevision());
      if (mayCarryTraffic) {
        table.getContext().hopExchange().sendLoss(committed);
      }
    }
    return false;
  }

  private FlowRule createRule(HopRule rule) {
    return rule.toFlowRule(table.getPipeline());
  }

  private boolean holdsCommittedRule() {
    return content == Content.TARGET_RULE && (earlyRule == null || isEarlyRuleCommitted());
  }

  private boolean isEarlyRuleCommitted() {
    return committed != null
        && earlyRule != null
        && committed.pathRevision() == earlyRule.rule().pathRevision()
        && committed.hop() == earlyRule.rule().hop()
        && createRule(committed).equals(createRule(earlyRule.rule()));
  }

  private void updateContent(@Nullable HopRule previousTarget) {
    if (previousTarget != null && content == Content.TARGET_RULE) {
      setInstalled(createRule(previousTarget));
    } else if (previousTarget != null && content == Content.LEGACY_RULE) {
      setInstalled(createRule(previousTarget));
      content = content == Content.TARGET_RULE ? Content.LEGACY_RULE : content;
    }
  }
}
