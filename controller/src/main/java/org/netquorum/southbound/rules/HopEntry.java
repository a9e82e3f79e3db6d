package org.netquorum.southbound.rules;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.confirmation.DecisionPosition;
import org.netquorum.southbound.confirmation.HopExchange;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;

/**
 * The transit or egress rule for one match, shared or of one path. Once the switch holds it, it is
 * confirmed to the controllers that have subscribed.
 *
 * <p>An early rule keeps the match until its log entry is decided, even against a committed rule,
 * because an ingress may rely on its confirmation.
 */
final class HopEntry extends RuleEntry {
  private final long key;
  private @Nullable HopRule committed;
  private @Nullable EarlyRule earlyRule;
  private EntryPriority priority = EntryPriority.NEW;

  /** The ids of the controllers that wait for a confirmation. */
  private @Nullable BitSet subscriberIds;

  /** Of the last confirmation. It saves a second one when the path of an early rule commits. */
  private @Nullable DecisionPosition confirmedPosition;

  private int confirmedId;

  /** The installed rule, in this compact form if it was a desired one. */
  private @Nullable HopRule installedHop;

  private @Nullable FlowRule otherInstalledRule;

  HopEntry(RuleTable table, long key) {
    super(table);
    this.key = key;
  }

  @Nullable HopRule getCommitted() {
    return committed;
  }

  void setCommitted(@Nullable HopRule rule, EntryPriority rulePriority) {
    if (rule == null || !rule.equals(getTarget())) {
      confirmedPosition = null;
    }
    committed = rule;
    priority = rulePriority;
  }

  /** A rule has the highest priority of the paths that use it. */
  void raisePriority(EntryPriority pathPriority) {
    priority = pathPriority.precedes(priority) ? pathPriority : priority;
  }

  @Nullable EarlyRule getEarlyRule() {
    return earlyRule;
  }

  void setEarlyRule(@Nullable EarlyRule rule) {
    if (!isTargetCommitted()) {
      confirmedPosition = null;
    }
    earlyRule = rule;
  }

  /** Returns the rule that the switch must hold, or null if it must hold none. */
  private @Nullable HopRule getTarget() {
    return earlyRule == null ? committed : earlyRule.hop();
  }

  private boolean isTargetCommitted() {
    return committed != null && committed.equals(getTarget());
  }

  @Override
  void reset() {
    super.reset();
    confirmedPosition = null;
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

  /** A label is unused when its rule is added or deleted, unless the switch had lost that rule. */
  @Override
  boolean mayHaveCachedFlows() {
    return listedPriority != EntryPriority.NEW;
  }

  @Override
  Deletion getDeletion() {
    return !isClaimed() && hasInstalledRule() ? Deletion.AFTER_GRACE_PERIOD : Deletion.NONE;
  }

  /** Returns whether {@code controllerId} was sent a confirmation for {@code decision}. */
  boolean wasConfirmed(int controllerId, DecisionPosition decision) {
    return confirmedId == controllerId
        && confirmedPosition != null
        && confirmedPosition.term() == decision.term()
        && confirmedPosition.hasReached(decision);
  }

  boolean hasSubscribers() {
    return subscriberIds != null;
  }

  /** Sends {@code controllerId} one confirmation, now or when the switch holds the rule. */
  void subscribe(int controllerId) {
    HopRule target = getTarget();
    if (target == null) {
      return;
    }
    if (table.isAttached()
        && stage != Stage.IN_FLIGHT
        && getSupersededRule() == null
        && holdsRule(target)
        && awaitStaticRules(target)) {
      sendConfirmation(controllerId, target);
    } else {
      subscriberIds = subscriberIds == null ? new BitSet() : subscriberIds;
      subscriberIds.set(controllerId);
    }
  }

  @Override
  @Nullable DesiredState update() {
    HopRule target = getTarget();
    if (target == null) {
      subscriberIds = null;
      return DesiredState.EMPTY;
    }
    if (!holdsRule(target)) {
      return DesiredState.of(createRule(target));
    }
    installedHop = target;
    otherInstalledRule = null;
    if (subscriberIds != null && awaitStaticRules(target)) {
      subscriberIds.stream().forEach(controllerId -> sendConfirmation(controllerId, target));
      subscriberIds = null;
      isRequested = false;
    }
    return null;
  }

  private boolean awaitStaticRules(HopRule target) {
    return target.needsSegmentRules()
        ? table.getStaticRules().awaitSegmentRules(this)
        : (priority != EntryPriority.NEW && table.getStaticRules().dropsByTableMiss())
            || table.getStaticRules().awaitDropRule(this);
  }

  boolean needsSegmentRules() {
    HopRule rule = getTarget();
    return rule != null && rule.needsSegmentRules();
  }

  private boolean holdsRule(HopRule rule) {
    return rule.equals(installedHop)
        || (hasInstalledRule() && createRule(rule).equals(getInstalledRule()));
  }

  private FlowRule createRule(HopRule rule) {
    return rule.toFlowRule(table.getPipeline(), table.getContext().inventory().get());
  }

  @Override
  boolean needsRule(FlowKey removedKey, long cookie) {
    HopRule target = getTarget();
    return target != null && FlowRule.createCookie(target.cookieRevision()) == cookie;
  }

  private void sendConfirmation(int controllerId, HopRule target) {
    HopExchange exchange = table.getContext().hopExchange();
    DecisionPosition position = exchange.getPosition();
    if (earlyRule != null && !isTargetCommitted()) {
      position = new DecisionPosition(earlyRule.term(), position.sequence());
    }
    confirmedId = controllerId;
    confirmedPosition = position;
    exchange.sendConfirmation(controllerId, target.rule(), table.getConnectionId(), position);
  }

  @Override
  void onRefused(TableChange change, boolean isFinal) {
    if (isFinal && committed != null && priority == EntryPriority.CONFIRMED && isLost(committed)) {
      table.getContext().lostRuleListener().accept(committed.getId());
    }
  }

  /** A per-hop rule in the form of an earlier release still forwards. */
  private boolean isLost(HopRule rule) {
    FlowRule installed = getInstalledRule();
    return installed == null
        || rule.rule().isShared()
        || !createRule(rule).equals(table.getPipeline().convertRule(installed));
  }
}
