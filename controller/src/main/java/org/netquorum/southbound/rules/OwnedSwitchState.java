package org.netquorum.southbound.rules;

import java.util.EnumSet;
import org.netquorum.model.SwitchCondition;

/** What outlasts the connections of an owned switch: its expected rules and its conditions. */
public final class OwnedSwitchState {
  private final RuleContext context;
  private final int switchIndex;
  private final EnumSet<SwitchCondition> conditions = EnumSet.noneOf(SwitchCondition.class);
  private RuleTable rules;

  public OwnedSwitchState(RuleContext context, int switchIndex) {
    this.context = context;
    this.switchIndex = switchIndex;
    rules = new RuleTable(switchIndex, context);
  }

  public int getIndex() {
    return switchIndex;
  }

  public RuleTable getRules() {
    return rules;
  }

  /** Replaces the table by one that has only its early rules. */
  public void unloadRules() {
    RuleTable unloaded = rules;
    rules = new RuleTable(switchIndex, context);
    rules.copyEarlyRules(unloaded);
  }

  /** {@code detail} is a predicate whose subject is the switch. */
  public void raiseCondition(SwitchCondition condition, String detail) {
    conditions.add(condition);
    context.observer().onConditionRaised(switchIndex, condition, detail);
  }

  public void clearCondition(SwitchCondition condition) {
    if (conditions.remove(condition)) {
      context.observer().onConditionCleared(switchIndex, condition);
    }
  }

  public boolean hasCondition(SwitchCondition condition) {
    return conditions.contains(condition);
  }

  public void clearConditions() {
    conditions.clone().forEach(this::clearCondition);
  }

  /** Takes over the conditions that this controller has raised for the same switch. */
  public void copyConditions(OwnedSwitchState previous) {
    conditions.addAll(previous.conditions);
  }
}
