package org.netquorum.southbound.foreign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.RuleRelocation;

/**
 * The changes that move the foreign rules of table 0 to the handoff table. A packet gets the same
 * treatment after each of them, if they are made in this order:
 *
 * <ol>
 *   <li>Add {@code copies}. A packet that reaches the handoff table matches none of them yet.
 *   <li>Add {@code entryRules}, and then the static rules. They lead to the complete copy.
 *   <li>Delete {@code originals}, the lowest priority first. A remaining original is then the best
 *       match of each packet that it takes.
 * </ol>
 *
 * @param refusalReasons one sentence per rule whose behavior the move cannot preserve
 */
public record MovePlan(
    List<FlowRule> copies,
    List<FlowRule> entryRules,
    List<FlowRule> originals,
    List<String> refusalReasons) {
  /** Bounds the time for which planning holds the switch thread. */
  private static final long MAX_COMPARISON_COUNT = 2_000_000;

  public static MovePlan create(
      Pipeline pipeline, List<FlowRule> listedRules, IntPredicate isLinkPort) {
    ForeignRules foreign = new ForeignRules(pipeline, listedRules);
    List<FlowRule> originals =
        foreign.listMisplacedRules().stream()
            .sorted(Comparator.comparingInt(FlowRule::priority))
            .toList();
    Set<FlowRule> replacements = new LinkedHashSet<>();
    originals.forEach(rule -> replacements.addAll(foreign.createReplacements(rule)));
    Set<FlowRule> listed = new HashSet<>(listedRules);
    // An interrupted move has deleted originals up to the lowest remaining priority, after copying
    // all. Their copies must not count against its repetition.
    int minPriority =
        (originals.isEmpty() ? 0 : originals.getFirst().priority())
            + (listed.containsAll(replacements) ? 1 : 0);
    List<FlowRule> residents =
        foreign.listHandoffTable().stream()
            .filter(rule -> rule.priority() >= minPriority && !replacements.contains(rule))
            .toList();
    List<String> refusalReasons = new ArrayList<>();
    if ((long) originals.size() * residents.size() > MAX_COMPARISON_COUNT) {
      refusalReasons.add(
          "%d rules to move and %d in the handoff table need more than %d comparisons"
              .formatted(originals.size(), residents.size(), MAX_COMPARISON_COUNT));
    } else {
      for (FlowRule rule : originals) {
        String refusalReason = findRefusalReason(pipeline, rule, residents, isLinkPort);
        if (refusalReason != null) {
          refusalReasons.add(
              "the rule with " + ForeignRules.describeRule(rule) + " " + refusalReason);
        }
      }
    }
    if (!originals.isEmpty()) {
      listedRules.stream()
          .filter(rule -> !pipeline.isOwnedTable(rule.table()))
          .filter(RuleRelocation::returnsToFirstTable)
          .map(ForeignRules::describeRule)
          .forEach(
              rule -> refusalReasons.add("the rule with " + rule + " returns packets to table 0"));
    }
    replacements.removeAll(listed);
    return new MovePlan(
        replacements.stream().filter(rule -> rule.table() != 0).toList(),
        replacements.stream().filter(rule -> rule.table() == 0).toList(),
        originals,
        refusalReasons);
  }

  private static @Nullable String findRefusalReason(
      Pipeline pipeline, FlowRule rule, List<FlowRule> residents, IntPredicate isLinkPort) {
    if (rule.table() != 0) {
      return "is in a private table, and only rules of table 0 can be moved";
    }
    int inPort = rule.match().inPort();
    if (rule.match().isMpls() && !rule.isDropRule() && (inPort == 0 || isLinkPort.test(inPort))) {
      return "forwards MPLS, so its in_port must be a port that is not a link";
    }
    for (FlowRule resident : residents) {
      if (resident.priority() >= rule.priority() && resident.match().overlaps(rule.match())) {
        return "would lose packets to the rule with " + ForeignRules.describeRule(resident);
      }
    }
    return RuleRelocation.findRefusalReason(pipeline, rule);
  }

  /** Returns {@code listedRules} with the additions. */
  public List<FlowRule> applyAdditions(List<FlowRule> listedRules) {
    return Stream.of(listedRules, copies, entryRules).flatMap(List::stream).toList();
  }

  /** Returns {@code listedRules} with the additions and the deletions. */
  public List<FlowRule> applyMove(List<FlowRule> listedRules) {
    Set<FlowRule> deleted = new HashSet<>(originals);
    return applyAdditions(listedRules).stream().filter(rule -> !deleted.contains(rule)).toList();
  }
}
