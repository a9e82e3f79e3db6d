package org.netquorum.southbound.foreign;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TableReferences;

/**
 * Selects the foreign rules that get a <em>label filter</em>: those that outrank the MPLS drop rule
 * or the host filters, name no Ethernet type, and output to a link. A filter takes exactly the
 * packets that its rule would take, of MPLS or of one of {@link IsolationRules#TAG_TYPES}.
 *
 * <p>A filter outlives its rule until the next listing, so it must never drop a packet of a
 * reservation. An MPLS filter that outranks the reservations passes its packets on to them, which
 * is possible only for an access port of Open vSwitch.
 */
public final class LabelFilters {
  /** Admission books no entry for a filter. */
  private static final int MAX_FILTERED_RULE_COUNT = 16;

  private LabelFilters() {}

  /**
   * Returns the filters for the foreign rules among {@code listedRules}.
   *
   * @param isLinkPort must include each port on which the packets of a path can arrive
   * @param isRestrictedPort selects the ports that a portless reservation may exclude
   */
  public static List<FlowRule> createFilters(
      Dialect dialect,
      List<FlowRule> listedRules,
      IntPredicate isLinkPort,
      IntPredicate isRestrictedPort) {
    return listFilteredRules(dialect, listedRules, isLinkPort).stream()
        .map(rule -> createRuleFilters(dialect, rule, isLinkPort, isRestrictedPort))
        .filter(filters -> !filters.isEmpty())
        .limit(MAX_FILTERED_RULE_COUNT)
        .flatMap(List::stream)
        .toList();
  }

  private static List<FlowRule> createRuleFilters(
      Dialect dialect, FlowRule rule, IntPredicate isLinkPort, IntPredicate isRestrictedPort) {
    int port = rule.match().inPort();
    List<FlowRule> filters = new ArrayList<>();
    for (int ethType : listFilteredTypes(dialect, rule)) {
      if (ethType != FlowMatch.ANY_MPLS.ethType() || rule.priority() < Pipeline.LABEL_PRIORITY) {
        filters.add(IsolationRules.createLabelFilter(rule.getKey(), ethType));
      } else if (dialect == Dialect.OPEN_VSWITCH && port != 0 && !isLinkPort.test(port)) {
        filters.add(
            IsolationRules.createResubmittingLabelFilter(
                rule.getKey(), isRestrictedPort.test(port)));
      }
    }
    return filters;
  }

  /** Returns the Ethernet types that {@code rule} takes from a drop rule for labels. */
  private static List<Integer> listFilteredTypes(Dialect dialect, FlowRule rule) {
    List<Integer> ethTypes = new ArrayList<>();
    if (rule.priority() >= Pipeline.MPLS_DROP_PRIORITY) {
      ethTypes.add(FlowMatch.ANY_MPLS.ethType());
    }
    if (dialect == Dialect.OPEN_VSWITCH && rule.priority() >= Pipeline.HOST_FILTER_PRIORITY) {
      ethTypes.addAll(IsolationRules.TAG_TYPES);
    }
    ethTypes.removeIf(ethType -> !rule.match().overlaps(FlowMatch.ANY.withEthType(ethType)));
    return ethTypes;
  }

  private static List<FlowRule> listFilteredRules(
      Dialect dialect, List<FlowRule> listedRules, IntPredicate isLinkPort) {
    return listFilterableRules(dialect, listedRules).stream()
        .filter(rule ->
            TableReferences.ofRule(rule).getOutputPorts().stream()
                .map(port -> LabelLeaks.resolvePort(port, rule.match().inPort()))
                .anyMatch(port -> LabelLeaks.mayBeLink(port, isLinkPort)))
        .sorted(
            Comparator.comparingInt(FlowRule::priority)
                .reversed()
                .thenComparingInt(rule -> rule.match().inPort()))
        .toList();
  }

  /**
   * Omits a rule whose filter would have the priority of another foreign rule, or outrank one that
   * names a filtered type and has the rule's priority.
   */
  static List<FlowRule> listFilterableRules(Dialect dialect, List<FlowRule> listedRules) {
    List<FlowRule> outrankingRules =
        listedRules.stream()
            .filter(rule ->
                !rule.isOwn() && rule.table() == 0 && !listFilteredTypes(dialect, rule).isEmpty())
            .toList();
    BitSet blockedPriorities = new BitSet();
    for (FlowRule rule : outrankingRules) {
      blockedPriorities.set(
          rule.priority() - 1, rule.priority() + (rule.match().ethType() != 0 ? 1 : 0));
    }
    return outrankingRules.stream()
        .filter(rule ->
            !blockedPriorities.get(rule.priority())
                && IsolationRules.canFilterLabels(rule.getKey()))
        .toList();
  }
}
