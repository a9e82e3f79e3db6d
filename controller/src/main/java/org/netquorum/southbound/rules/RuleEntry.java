package org.netquorum.southbound.rules;

import static org.netquorum.southbound.rules.TableChange.Step.FALLBACK_RULE;
import static org.netquorum.southbound.rules.TableChange.Step.METER;
import static org.netquorum.southbound.rules.TableChange.Step.RULE;

import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.rules.DesiredState.MeterRate;

/**
 * The rule for one match, and its meters. A subclass states what is desired; this class tracks what
 * the switch holds, and turns the difference into commands.
 *
 * <p>A rule that must move to another table or priority is added there first, which supersedes the
 * old one. That is deleted before any other step.
 */
abstract class RuleEntry extends TableEntry implements Runnable {
  final RuleTable table;
  private @Nullable FlowRule supersededRule;
  private int spareMeterId;

  RuleEntry(RuleTable table) {
    this.table = table;
  }

  /**
   * Confirms what the switch holds, and returns what it must hold, or null if that is known to be
   * the same. No command of this entry is in flight during the call.
   */
  abstract @Nullable DesiredState update();

  /** Returns whether the switch must keep a rule with that key and cookie. */
  abstract boolean needsRule(FlowKey key, long cookie);

  /** Returns whether the entry is needed apart from what the switch holds. */
  abstract boolean isClaimed();

  /** Returns the rule that takes the packets of the match. */
  abstract @Nullable FlowRule getInstalledRule();

  abstract void setInstalledRule(@Nullable FlowRule rule);

  /** Removes this entry from its table. It is unclaimed, and the switch holds nothing of it. */
  abstract void remove();

  /** Enqueues this entry, since something for which it waited has changed. */
  @Override
  public final void run() {
    table.enqueue(this);
  }

  /** Ends the waits that a final refusal ends. See {@link RefusalTracker#addPresumedRefusal}. */
  void onPresumedRefusal() {}

  boolean hasInstalledRule() {
    return getInstalledRule() != null;
  }

  final @Nullable FlowRule getSupersededRule() {
    return supersededRule;
  }

  /**
   * Returns the rate of the meter that only the installed rule uses, or {@link MeterTable#ABSENT}.
   */
  final long getInstalledRateKbps() {
    FlowRule installed = getInstalledRule();
    return installed == null || table.getMeters().isShared(installed.meterId())
        ? MeterTable.ABSENT
        : table.getMeters().getRate(installed.meterId());
  }

  /** Returns 0 if the entry has no spare meter. */
  final int getSpareMeterId() {
    return spareMeterId;
  }

  @Override
  void reset() {
    super.reset();
    supersededRule = null;
    spareMeterId = 0;
    setInstalledRule(null);
  }

  /** An interrupted move leaves a match at two priorities. */
  final void addListedRule(FlowRule rule) {
    table.getMeters().addReference(rule.meterId());
    FlowRule other = getInstalledRule();
    if (other != null && rule.priority() < other.priority()) {
      supersededRule = rule;
      return;
    }
    supersededRule = other;
    setInstalledRule(rule);
  }

  @Override
  final @Nullable TableChange findNextChange() {
    if (supersededRule != null) {
      return wasAttempted(RULE)
          ? null
          : new TableChange(RULE, new DeleteRule(supersededRule.getKey()), -1);
    }
    DesiredState desired = update();
    if (desired == null) {
      return null;
    }
    FlowRule rule = desired.rule();
    MeterRate meter = desired.meter();
    if (spareMeterId != 0
        && (meter == null || !meter.isSpare())
        && (rule == null || rule.meterId() != spareMeterId)) {
      releaseSpareMeter();
    }
    TableChange change = findRuleChange(RULE, rule);
    if (change == null && meter != null) {
      change = findMeterChange(meter);
    }
    if (change == null && desired.fallbackRule() != null && attemptedSteps != 0) {
      change = findRuleChange(FALLBACK_RULE, desired.fallbackRule());
    }
    if (change == null && !isClaimed() && !hasInstalledRule()) {
      table.getStaticRules().cancelWait(this);
      remove();
    }
    return change;
  }

  private @Nullable TableChange findRuleChange(TableChange.Step step, @Nullable FlowRule rule) {
    FlowRule installed = getInstalledRule();
    if (wasAttempted(step)) {
      return null;
    }
    if (rule == null) {
      return installed == null
          ? null
          : new TableChange(step, new DeleteRule(installed.getKey()), -1);
    }
    return rule.equals(installed)
        ? null
        : new TableChange(step, new AddRule(rule), needsFreeEntry(rule) ? 1 : 0);
  }

  boolean needsFreeEntry(FlowRule rule) {
    FlowRule installed = getInstalledRule();
    return installed == null || !installed.getKey().equals(rule.getKey());
  }

  /** Returns whether packets may be arriving for the match while its rule changes. */
  boolean mayHaveCachedFlows() {
    return true;
  }

  private @Nullable TableChange findMeterChange(MeterRate meter) {
    MeterTable meters = table.getMeters();
    FlowRule installed = getInstalledRule();
    int meterId = meter.isSpare() || installed == null ? spareMeterId : installed.meterId();
    if (wasAttempted(METER) || meters.isConfigured(meterId, meter.rateKbps(), meter.pathCount())) {
      return null;
    }
    long burstKilobits =
        table.getContext().meterBurst().computeKilobits(meter.rateKbps(), meter.pathCount());
    return meterId == 0
        ? new TableChange(
            METER, new AddMeter(meters.findFreeId(), meter.rateKbps(), burstKilobits), 1)
        : new TableChange(METER, new ModifyMeter(meterId, meter.rateKbps(), burstKilobits), 0);
  }

  @Override
  void onSent(TableChange change) {
    if (change.command() instanceof AddMeter add) {
      table.getMeters().addReference(add.meterId());
    } else if (change.step() != METER && mayHaveCachedFlows()) {
      table.getPurgeEntry().onChangeSent();
    }
  }

  @Override
  void onSucceeded(TableChange change) {
    MeterTable meters = table.getMeters();
    FlowRule installed = getInstalledRule();
    switch (change.command()) {
      case AddMeter add -> {
        meters.setRate(add.meterId(), add.rateKbps(), add.burstKilobits());
        spareMeterId = add.meterId();
      }
      case ModifyMeter modify ->
          meters.setRate(modify.meterId(), modify.rateKbps(), modify.burstKilobits());
      case AddRule(FlowRule rule) -> {
        if (spareMeterId != 0 && rule.meterId() == spareMeterId) {
          spareMeterId = 0;
        } else {
          meters.addReference(rule.meterId());
        }
        setInstalledRule(rule);
        listedPriority = EntryPriority.NEW;
        if (change.entryDelta() > 0) {
          supersededRule = installed;
        } else {
          releaseMeterOf(installed);
        }
      }
      default -> {
        if (supersededRule == null) {
          setInstalledRule(null);
          releaseMeterOf(installed);
        } else {
          releaseMeterOf(supersededRule);
          supersededRule = null;
        }
      }
    }
  }

  @Override
  void onRefused(TableChange change, boolean isFinal) {
    if (change.command() instanceof AddMeter add) {
      table.getMeters().removeReference(add.meterId(), Deletion.AT_ONCE);
    }
  }

  private void releaseMeterOf(@Nullable FlowRule rule) {
    if (rule != null) {
      table.getMeters().removeReference(rule.meterId(), Deletion.AFTER_GRACE_PERIOD);
    }
  }

  private void releaseSpareMeter() {
    table.getMeters().removeReference(spareMeterId, Deletion.AT_ONCE);
    spareMeterId = 0;
  }
}
