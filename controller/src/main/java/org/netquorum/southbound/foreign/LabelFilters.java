package org.netquorum.southbound.foreign;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TableReferences;

/**
 * Selects the foreign rules that get a <em>label filter</em>: those that outrank the MPLS drop
 * rule, do not name MPLS, and output to a link. A filter drops exactly the MPLS packets that its
 * rule would take.
 */
public final class LabelFilters {
  /** Admission books no entry for a filter. */
  private static final int MAX_FILTER_COUNT = 16;

  private LabelFilters() {}

  public static List<FlowRule> createFilters(List<FlowRule> listedRules, IntPredicate isLinkPort) {
    return listFilteredRules(listedRules, isLinkPort).stream()
        .map(rule -> IsolationRules.createLabelFilter(rule.getKey()))
        .toList();
  }

  static List<FlowRule> listFilteredRules(List<FlowRule> listedRules, IntPredicate isLinkPort) {
    return listFilterableRules(listedRules).stream()
        .filter(rule ->
            TableReferences.ofRule(rule).getOutputPorts().stream()
                .map(port -> LabelLeaks.resolvePort(port, rule.match().inPort()))
                .anyMatch(port -> LabelLeaks.mayBeLink(port, isLinkPort)))
        .sorted(
            Comparator.comparingInt(FlowRule::priority)
                .reversed()
                .thenComparingInt(rule -> rule.match().inPort()))
        .limit(MAX_FILTER_COUNT)
        .toList();
  }

  /**
   * Omits a rule whose filter would have the priority of another foreign rule, or outrank one that
   * names MPLS and has the rule's priority.
   */
  static List<FlowRule> listFilterableRules(List<FlowRule> listedRules) {
    List<FlowRule> outrankingRules =
        listedRules.stream()
            .filter(rule ->
                !rule.isOwn()
                    && rule.table() == 0
                    && rule.priority() >= Pipeline.MPLS_DROP_PRIORITY
                    && rule.match().overlaps(FlowMatch.ANY_MPLS))
            .toList();
    BitSet blockedPriorities = new BitSet();
    for (FlowRule rule : outrankingRules) {
      blockedPriorities.set(rule.priority() - 1, rule.priority() + (rule.match().isMpls() ? 1 : 0));
    }
    return outrankingRules.stream()
        .filter(rule ->
            !blockedPriorities.get(rule.priority())
                && IsolationRules.canFilterLabels(rule.getKey()))
        .toList();
  }
}
