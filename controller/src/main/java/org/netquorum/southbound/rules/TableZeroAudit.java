package org.netquorum.southbound.rules;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage.CountTableZero;
import org.netquorum.southbound.openflow.ControllerMessage.ListTableZero;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.RulePage;
import org.netquorum.southbound.openflow.SwitchMessage;

/**
 * Detects a change of the foreign rules of table 0 since one listing, also if the number of all
 * foreign rules is the same. The static rules depend on them. It counts them, and lists those with
 * the known cookies, which excludes our own rules.
 */
final class TableZeroAudit {
  private static final int MAX_RULE_COUNT = 256;
  private static final int MAX_COOKIE_COUNT = 16;

  private final SwitchChannel channel;
  private final long listedCount;

  /** Empty if the rules exceed {@code MAX_RULE_COUNT} or {@code MAX_COOKIE_COUNT}. */
  private final Set<FlowRule> comparedRules;

  private final boolean omitsOutrankingRule;

  /** The last count of all rules of table 0, or -1 before its reply. */
  private long totalCount = -1;

  private boolean hasDifference;

  TableZeroAudit(SwitchChannel channel, List<FlowRule> listedRules) {
    this.channel = channel;
    List<FlowRule> rules =
        listedRules.stream().filter(rule -> !rule.isOwn() && rule.table() == 0).toList();
    listedCount = rules.size();
    boolean isComparable =
        listedCount <= MAX_RULE_COUNT
            && rules.stream().mapToLong(FlowRule::cookie).distinct().count() <= MAX_COOKIE_COUNT;
    comparedRules = isComparable ? Set.copyOf(rules) : Set.of();
    omitsOutrankingRule =
        !isComparable
            && rules.stream().anyMatch(rule -> rule.priority() >= Pipeline.HOST_FILTER_PRIORITY);
  }

  boolean hasDifference() {
    return hasDifference;
  }

  /** Returns whether a rule that may have a label filter is only counted. */
  boolean omitsOutrankingRule() {
    return omitsOutrankingRule;
  }

  /** The caller flushes the requests. */
  void bufferRequests() {
    totalCount = -1;
    channel.bufferRequest(
        new CountTableZero(RulePage.of(0, 1, /* includesForeignRules= */ true)),
        reply -> totalCount = reply instanceof SwitchMessage.RuleCount total ? total.count() : -1);
    channel.bufferRequest(
        new CountTableZero(RulePage.of(0, 1, /* includesForeignRules= */ false)), this::onOwnCount);
    comparedRules.stream()
        .collect(Collectors.groupingBy(FlowRule::cookie, Collectors.toCollection(HashSet::new)))
        .forEach((cookie, missingRules) ->
            channel.bufferRequest(
                new ListTableZero(cookie), reply -> onListingPart(reply, missingRules)));
  }

  private void onOwnCount(SwitchMessage reply) {
    if (totalCount >= 0 && reply instanceof SwitchMessage.RuleCount own) {
      hasDifference |= totalCount - own.count() != listedCount;
    }
  }

  /** {@code missingRules} are the expected rules that no earlier part has listed. */
  private void onListingPart(SwitchMessage reply, Set<FlowRule> missingRules) {
    if (reply instanceof SwitchMessage.Rules part) {
      part.rules().forEach(missingRules::remove);
      hasDifference |= part.last() && !missingRules.isEmpty();
    }
  }
}
