package org.netquorum.southbound.rules;

import java.util.List;
import org.netquorum.model.SwitchCondition;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.foreign.ForeignRuleReport;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.FlowRule;

/**
 * Reports the rules of other writers that use netquorum's tables or meters. OpenFlow 1.3 does not
 * announce added rules, and a listing is expensive, so the foreign rules are counted often and
 * listed when their count changes. So are the rules with our cookie, which a restored dump can add.
 * {@link TableZeroAudit} covers the changes that keep the count.
 */
public final class ForeignRuleAudit {
  private static final int PERIOD_TICKS = 250;

  private final RuleContext context;
  private final OwnedSwitchState owned;
  private final SwitchChannel channel;
  private ForeignRuleReport report = ForeignRuleReport.EMPTY;

  /** The meters of our range that foreign rules used when the table was attached. */
  private List<Integer> attachedMeterIds = List.of();

  private long listedCount;
  private TableZeroAudit tableZeroAudit;

  /** The foreign rules at the last count or listing. */
  private long foreignCount;

  private int remainingTicks;
  private int totalCountXid;
  private int ownCountXid;

  /** The reply to {@code totalCountXid}, or -1 before it. */
  private long totalCount;

  public ForeignRuleAudit(RuleContext context, OwnedSwitchState owned, SwitchChannel channel) {
    this.context = context;
    this.owned = owned;
    this.channel = channel;
    tableZeroAudit = new TableZeroAudit(channel, List.of());
    remainingTicks = PERIOD_TICKS - owned.getIndex() % PERIOD_TICKS;
  }

  /** {@code listedRules} are the foreign rules, and ours that belong to no reservation. */
  public void onAttached(List<FlowRule> listedRules) {
    publishReport(listedRules);
    attachedMeterIds = report.meterIds();
  }

  /** Like {@link #onAttached}, for a later listing. It also updates the static rules. */
  public void setListedRules(List<FlowRule> listedRules) {
    owned.getRules().setListedRules(listedRules);
    publishReport(listedRules);
  }

  private void publishReport(List<FlowRule> listedRules) {
    listedCount = listedRules.stream().filter(rule -> !rule.isOwn()).count();
    foreignCount = listedCount;
    tableZeroAudit = new TableZeroAudit(channel, listedRules);
    report =
        ForeignRuleReport.create(
            channel.getPipeline(), listedRules, owned.getRules().getMeters()::isAllocatable);
    context.observer().onOverridingRulesListed(owned.getIndex(), report.overridingRules());
    updateCondition();
  }

  /** Returns whether the meters must be divided between the writers again. */
  boolean hasMeterUseChanged() {
    return !report.meterIds().equals(attachedMeterIds)
        || owned.getRules().getMeters().hasUnlistedRule();
  }

  /** Returns the number of foreign rules at the last count or listing. */
  long getForeignCount() {
    return foreignCount;
  }

  /** Returns whether that number or a rule of table 0 has changed since the last listing. */
  private boolean haveRulesChanged() {
    return foreignCount != listedCount || tableZeroAudit.hasDifference();
  }

  /** Returns whether the next listing must include the foreign rules, however many they are. */
  boolean needsListing() {
    return haveRulesChanged() || tableZeroAudit.omitsOutrankingRule();
  }

  public void tick(int elapsedTicks) {
    remainingTicks -= elapsedTicks;
    if (remainingTicks > 0) {
      return;
    }
    remainingTicks = PERIOD_TICKS;
    updateCondition(); // The port of an MPLS entry rule may have become a link.
    if (listedCount > 0) {
      tableZeroAudit.bufferRequests();
    }
    totalCount = -1;
    totalCountXid = channel.send(Request.RULE_COUNT);
    ownCountXid = channel.sendNow(Request.OWN_RULE_COUNT);
  }

  /** Returns whether a number of rules differs from that of the last listing and our commands. */
  public boolean findDifference(int xid, long ruleCount) {
    if (xid == totalCountXid) {
      totalCount = ruleCount;
    }
    if (xid != ownCountXid) {
      return false;
    }
    if (totalCount >= 0) {
      foreignCount = totalCount - ruleCount;
    }
    return haveRulesChanged()
        || hasMeterUseChanged()
        || !owned.getRules().matchesRuleCount(ruleCount);
  }

  public boolean isLinkPort(int port) {
    return context.inventory().get().findLink(owned.getIndex(), port) >= 0;
  }

  private void updateCondition() {
    String problem = report.describeProblem(this::isLinkPort);
    if (owned.getRules().losesNewSentinels()) {
      problem =
          "loses its sentinels to another writer, which delays confirmations"
              + (problem == null ? "" : ", and " + problem);
    }
    if (problem == null) {
      owned.clearCondition(SwitchCondition.FOREIGN_RULE);
    } else {
      owned.raiseCondition(SwitchCondition.FOREIGN_RULE, problem);
    }
  }
}
