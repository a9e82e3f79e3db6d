package org.netquorum.southbound.rules;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.SwitchMessage;

/** The rules and meters that a switch listed, collected from the parts of its replies. */
public final class TableContents {
  public static final int MAX_ENTRY_COUNT = 4_000_000;

  /** The rules with our cookie. */
  final List<FlowRule> rules = new ArrayList<>();

  final List<FlowRule> foreignRules = new ArrayList<>();
  final List<SwitchMessage.Meter> meters = new ArrayList<>();

  /** Whether a rule was removed during the listing. */
  public boolean outdated;

  int omittedRuleCount;

  public void add(SwitchMessage.Rules part, Predicate<FlowRule> isKept) {
    for (FlowRule rule : part.rules()) {
      if (!rule.isOwn()) {
        foreignRules.add(rule);
      } else if (isKept.test(rule)) {
        rules.add(rule);
      } else {
        omittedRuleCount++;
      }
    }
  }

  /** Returns the foreign rules, and ours that belong to no reservation. */
  public List<FlowRule> listStaticRuleInputs() {
    return Stream.concat(foreignRules.stream(), rules.stream().filter(rule -> rule.hasCookieOf(0)))
        .toList();
  }

  public void add(SwitchMessage.Meters part) {
    meters.addAll(part.meters());
  }

  /**
   * Returns the binding labels that have a listed rule, but no record in {@code table}, the oldest
   * first.
   */
  public int[] findUnclaimedLabels(RuleTable table) {
    Set<FlowMatch> claimed = new HashSet<>(table.listMatches());
    return rules.stream()
        .filter(rule -> Pipeline.isReservationKey(rule.getKey()))
        .sorted(Comparator.comparingLong(FlowRule::createdRevision))
        .map(rule -> Pipeline.getReservationMatch(rule.getKey()))
        .filter(match -> match.isMpls() && match.inPort() == 0 && !claimed.contains(match))
        .mapToInt(FlowMatch::label)
        .toArray();
  }

  public int getEntryCount() {
    return rules.size() + foreignRules.size() + meters.size();
  }
}
