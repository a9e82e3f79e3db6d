package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.ForeignRule;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.session.SwitchSession;

/**
 * Periodically checks that a switch still holds the rules that it confirmed. OpenFlow 1.3 does not
 * report a rule that another writer modifies or overwrites. Commands continue during the listing.
 */
public final class RuleAudit {
  private static final int PERIOD_TICKS = 6000;

  private final SwitchSession session;
  private final RuleTable rules;
  private final ForeignRuleAudit foreignAudit;
  private List<ForeignRule> foreignRules = new ArrayList<>();
  private int remainingTicks;
  private int requestXid = SwitchSession.NO_XID;

  /** The rules that were installed at the request, and that its reply has not listed yet. */
  private Set<FlowRule> unlistedRules = Set.of();

  public RuleAudit(
      SwitchSession session, RuleTable rules, ForeignRuleAudit foreignAudit, int switchIndex) {
    this.session = session;
    this.rules = rules;
    this.foreignAudit = foreignAudit;
    remainingTicks = PERIOD_TICKS / 2 + 7 * switchIndex % (PERIOD_TICKS / 2);
  }

  public boolean isListing() {
    return requestXid != SwitchSession.NO_XID;
  }

  public void tick(int elapsedTicks) {
    remainingTicks -= elapsedTicks;
    if (remainingTicks <= 0) {
      remainingTicks = PERIOD_TICKS;
      startListing();
    }
  }

  /** Does nothing while a listing is in progress, or the switch has none of our rules. */
  public void startListing() {
    if (!isListing() && !rules.isEmpty()) {
      unlistedRules = rules.collectInstalledRules();
      requestXid = session.sendRequest(ControllerMessage.Request.RULES);
    }
  }

  /**
   * Returns whether the reply is complete and lacks a rule. A switch that executes later commands
   * before it lists its rules causes only a needless reconciliation.
   */
  public boolean findDifference(int xid, SwitchMessage.Rules part) {
    if (xid != requestXid || xid == SwitchSession.NO_XID) {
      return false;
    }
    part.rules().forEach(unlistedRules::remove);
    foreignRules.addAll(part.foreignRules());
    if (foreignRules.size() > TableContents.MAX_ENTRY_COUNT) {
      return true;
    }
    if (!part.last()) {
      return false;
    }
    foreignAudit.setListedRules(foreignRules);
    foreignRules = new ArrayList<>();
    boolean differs = !unlistedRules.isEmpty();
    requestXid = SwitchSession.NO_XID;
    unlistedRules = Set.of();
    return differs;
  }
}
