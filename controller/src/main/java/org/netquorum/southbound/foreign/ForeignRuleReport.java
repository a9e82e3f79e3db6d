package org.netquorum.southbound.foreign;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * What an owner tells the operator and the other controllers about one listing's foreign rules.
 *
 * @param tableProblem describes the misplaced rules; null if there are none
 * @param overridingRules see {@link OverridingRules}
 * @param entryPorts the ports that have an MPLS entry rule
 * @param labelLeaks see {@link LabelLeaks#findLeaks}
 * @param meterIds the meters of netquorum's range that foreign rules use, in ascending order
 */
public record ForeignRuleReport(
    @Nullable String tableProblem,
    ByteString overridingRules,
    List<Integer> entryPorts,
    Map<Integer, String> labelLeaks,
    List<Integer> meterIds) {
  public static final ForeignRuleReport EMPTY =
      new ForeignRuleReport(null, ByteString.EMPTY, List.of(), Map.of(), List.of());

  public static ForeignRuleReport create(
      Pipeline pipeline, List<FlowRule> listedRules, IntPredicate isOwnMeter) {
    ForeignRules foreign = new ForeignRules(pipeline, listedRules);
    List<FlowRule> misplacedRules = foreign.listMisplacedRules();
    List<FlowRule> overridingRules = OverridingRules.selectRules(misplacedRules);
    return new ForeignRuleReport(
        misplacedRules.isEmpty()
            ? null
            : "has %d %s of other writers in netquorum's tables (see move-foreign-rules), such as %s"
                .formatted(
                    misplacedRules.size(),
                    misplacedRules.size() == 1 ? "rule" : "rules",
                    describeWorstRule(
                        misplacedRules, overridingRules, foreign.selectDropPriority())),
        OverridingRules.encodeRules(overridingRules),
        foreign.listMplsEntryRules().stream()
            .map(rule -> rule.match().inPort())
            .distinct()
            .toList(),
        LabelLeaks.findLeaks(listedRules, foreign.listLabelEntryRules()),
        listedRules.stream()
            .filter(rule -> !rule.isOwn() && isOwnMeter.test(rule.meterId()))
            .map(FlowRule::meterId)
            .distinct()
            .sorted()
            .toList());
  }

  private static String describeWorstRule(
      List<FlowRule> misplacedRules, List<FlowRule> overridingRules, int dropPriority) {
    if (!overridingRules.isEmpty()) {
      return "one that can take reserved packets: "
          + ForeignRules.describeRule(overridingRules.getFirst());
    }
    for (FlowRule rule : misplacedRules) {
      if (rule.table() == 0
          && rule.priority() >= dropPriority
          && !rule.isDropRule()
          && rule.match().overlaps(FlowMatch.ANY_MPLS)) {
        return "one that can forward unknown labels: " + ForeignRules.describeRule(rule);
      }
    }
    return ForeignRules.describeRule(misplacedRules.getFirst());
  }

  /** Returns the most severe problem as a predicate whose subject is the switch, or null. */
  public @Nullable String describeProblem(IntPredicate isLinkPort) {
    for (int port : entryPorts) {
      if (isLinkPort.test(port)) {
        return "has a rule of another writer that can forward unknown labels from the link on port "
            + port;
      }
    }
    for (Map.Entry<Integer, String> leak : labelLeaks.entrySet()) {
      if (LabelLeaks.mayBeLink(leak.getKey(), isLinkPort)) {
        return "has a rule of another writer that can send labels onto a link: "
            + leak.getValue()
            + (tableProblem == null ? "" : "; it also " + tableProblem);
      }
    }
    return tableProblem != null || meterIds.isEmpty()
        ? tableProblem
        : "has a rule of another writer that uses meter %d of netquorum's range"
            .formatted(meterIds.getFirst());
  }
}
