package org.netquorum.southbound.foreign;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.netquorum.southbound.openflow.Action;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.TableReferences;

/**
 * Finds the ports to which foreign rules can send MPLS packets. On a link, the neighbor would take
 * them for those of a reservation. The search starts at each rule that pushes a label and each
 * entry rule that admits labels, and follows the packets through the foreign tables.
 */
final class LabelLeaks {
  /** Bounds the time for which the search holds the switch thread. */
  private static final int MAX_COMPARISON_COUNT = 1_000_000;

  private record Lookup(int table, FlowMatch packets) {}

  /** The rules of each table, the highest priority first. */
  private final Map<Integer, List<FlowRule>> rulesByTable;

  private final Set<Lookup> visitedLookups = new HashSet<>();
  private final Deque<Lookup> pendingLookups = new ArrayDeque<>();
  private final Map<Integer, String> rulesByPort = new LinkedHashMap<>();

  private LabelLeaks(List<FlowRule> rules) {
    rulesByTable =
        rules.stream()
            .sorted(Comparator.comparingInt(FlowRule::priority).reversed())
            .collect(Collectors.groupingBy(FlowRule::table));
  }

  /**
   * Returns the description of one such rule for each port, or {@link TableReferences#ANY_PORT}.
   *
   * @param entryRules see {@link ForeignRules#listLabelEntryRules}
   */
  static Map<Integer, String> findLeaks(List<FlowRule> listedRules, List<FlowRule> entryRules) {
    List<FlowRule> foreignRules = listedRules.stream().filter(rule -> !rule.isOwn()).toList();
    LabelLeaks search = new LabelLeaks(foreignRules);
    entryRules.forEach(rule -> search.visitRule(rule, rule.match()));
    foreignRules.stream()
        .filter(rule -> TableReferences.ofRule(rule).pushesLabel())
        .forEach(rule -> search.visitRule(rule, FlowMatch.ANY_MPLS));
    search.runLookups();
    return search.rulesByPort;
  }

  private void runLookups() {
    int comparisonCount = 0;
    while (!pendingLookups.isEmpty() && comparisonCount < MAX_COMPARISON_COUNT) {
      Lookup lookup = pendingLookups.remove();
      for (FlowRule rule : rulesByTable.getOrDefault(lookup.table(), List.of())) {
        comparisonCount++;
        if (rule.match().overlaps(lookup.packets())) {
          visitRule(rule, lookup.packets());
          if (takesAllPackets(rule.match(), lookup.packets())) {
            break;
          }
        }
      }
    }
  }

  /** {@code match} must overlap {@code packets}. A false result may be wrong. */
  private static boolean takesAllPackets(FlowMatch match, FlowMatch packets) {
    FlowMatch headers = match.withInPort(0).withEthType(packets.ethType());
    return (match.inPort() == 0 || packets.inPort() != 0)
        && (headers.equals(FlowMatch.ANY.withEthType(packets.ethType()))
            || headers.equals(packets.withInPort(0)));
  }

  private void visitRule(FlowRule rule, FlowMatch packets) {
    TableReferences references = TableReferences.ofRule(rule);
    if (references.popsLastLabel() && !references.pushesLabel()) {
      return;
    }
    int inPort = packets.inPort() == 0 ? rule.match().inPort() : packets.inPort();
    for (int port : references.getOutputPorts()) {
      addPort(resolvePort(port, inPort), rule);
    }
    if (references.usesGroup()) {
      addPort(TableReferences.ANY_PORT, rule);
    }
    // An action may change any header field.
    FlowMatch nextPackets =
        rule.getActions().isEmpty() ? packets : FlowMatch.ANY.withEthType(packets.ethType());
    for (int table : references.listTables()) {
      Lookup lookup = new Lookup(table, nextPackets.withInPort(inPort));
      if (visitedLookups.add(lookup)) {
        pendingLookups.add(lookup);
      }
    }
  }

  /** An {@code inPort} of 0 gives {@link TableReferences#ANY_PORT} for the port of arrival. */
  static int resolvePort(int outputPort, int inPort) {
    return outputPort == Action.Output.IN_PORT ? inPort : outputPort;
  }

  static boolean mayBeLink(int port, IntPredicate isLinkPort) {
    return port == TableReferences.ANY_PORT || isLinkPort.test(port);
  }

  private void addPort(int port, FlowRule rule) {
    rulesByPort.computeIfAbsent(port, _ -> ForeignRules.describeRule(rule));
  }
}
