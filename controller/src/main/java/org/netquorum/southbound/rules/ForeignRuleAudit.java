package org.netquorum.southbound.rules;

import java.util.List;
import org.netquorum.model.SwitchCondition;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.session.OwnedSwitch;
import org.netquorum.southbound.session.SwitchSession;

/**
 * Reports a rule of another writer that can take reserved packets. OpenFlow 1.3 does not announce
 * added rules, and a listing is expensive, so the foreign rules are counted often and listed when
 * their count changes. So are the rules with our cookie, which a restored dump can add.
 */
public final class ForeignRuleAudit {
  private static final int PERIOD_TICKS = 250;

  /** Bounds the work of one period; the next period continues with the following foreign rule. */
  private static final int MAX_COMPARISON_COUNT = 100_000;

  private final OwnedSwitch owned;
  private final SwitchSession session;
  private List<FlowRule> candidates = List.of();
  private int candidateIndex;
  private long listedCount;

  /** The foreign rules at the last count or listing. */
  private long foreignCount;

  private int remainingTicks;
  private int totalCountXid;
  private int ownCountXid;

  /** The reply to {@code totalCountXid}, or -1 before it. */
  private long totalCount;

  public ForeignRuleAudit(OwnedSwitch owned, SwitchSession session) {
    this.owned = owned;
    this.session = session;
    remainingTicks = PERIOD_TICKS - owned.getIndex() % PERIOD_TICKS;
  }

  public void setListedRules(List<FlowRule> listedRules) {
    List<FlowRule> rules = listedRules.stream().filter(rule -> !rule.isOwn()).toList();
    listedCount = rules.size();
    foreignCount = listedCount;
    candidates =
        rules.stream()
            .filter(rule -> rule.table() == 0 && rule.priority() >= Pipeline.IPV4_BASE_PRIORITY)
            .toList();
    updateCondition();
  }

  /** Returns the number of foreign rules at the last count or listing. */
  long getForeignCount() {
    return foreignCount;
  }

  /** Returns whether that number has changed since the last listing. */
  boolean hasCountChanged() {
    return foreignCount != listedCount;
  }

  public void tick(int elapsedTicks) {
    remainingTicks -= elapsedTicks;
    if (remainingTicks > 0) {
      return;
    }
    remainingTicks = PERIOD_TICKS;
    updateCondition(); // Our own rules may have changed.
    totalCount = -1;
    totalCountXid = session.send(Request.RULE_COUNT);
    ownCountXid = session.sendNow(Request.OWN_RULE_COUNT);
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
    return hasCountChanged() || !owned.getRules().matchesRuleCount(ruleCount);
  }

  private void updateCondition() {
    List<FlowMatch> matches = candidates.isEmpty() ? List.of() : owned.getRules().listMatches();
    int ruleLimit =
        Math.min(candidates.size(), Math.ceilDiv(MAX_COMPARISON_COUNT, matches.size() + 1));
    for (int count = 0; count < ruleLimit; count++) {
      FlowRule rule = candidates.get(candidateIndex % candidates.size());
      if (matches.stream()
          .anyMatch(
              match -> rule.priority() >= match.getPriority() && rule.match().overlaps(match))) {
        owned.raiseCondition(
            SwitchCondition.FOREIGN_RULE,
            "has a rule of another writer that can take reserved packets: priority %d, cookie 0x%x"
                .formatted(rule.priority(), rule.cookie()));
        return;
      }
      candidateIndex = (candidateIndex + 1) % candidates.size();
    }
    owned.clearCondition(SwitchCondition.FOREIGN_RULE);
  }
}
