package org.netquorum.southbound.foreign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.RuleRelocation;
import org.netquorum.southbound.openflow.SwitchMessage.Group;
import org.netquorum.southbound.openflow.TableReferences;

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
 * <p>That holds only if no packet reaches these tables a second time. So every foreign rule and
 * group must consist of known instructions that lead elsewhere ({@link TableReferences}).
 *
 * @param refusalReasons one sentence per rule or group whose behavior the move may change
 */
public record MovePlan(
    List<FlowRule> copies,
    List<FlowRule> entryRules,
    List<FlowRule> originals,
    List<String> refusalReasons) {
  /** Bounds the time for which planning holds the switch thread. */
  private static final long MAX_COMPARISON_COUNT = 2_000_000;

  /**
   * Plans the move of the misplaced rules among {@code listedRules}.
   *
   * @param groups may be empty if no rule uses a group
   * @param addsLabelFilters whether the owner writes the label filters that the listing lacks
   */
  public static MovePlan create(
      Pipeline pipeline,
      List<FlowRule> listedRules,
      List<Group> groups,
      IntPredicate isLinkPort,
      boolean addsLabelFilters) {
    ForeignRules foreign = new ForeignRules(pipeline, listedRules);
    List<FlowRule> originals =
        foreign.listMisplacedRules().stream()
            .sorted(Comparator.comparingInt(FlowRule::priority))
            .toList();
    Set<FlowRule> listed = new HashSet<>(listedRules);
    Set<FlowKey> listedFilterKeys =
        listedRules.stream()
            .filter(IsolationRules::isLabelFilter)
            .map(FlowRule::getKey)
            .collect(Collectors.toSet());
    Set<FlowKey> filterKeys =
        LabelFilters.createFilters(pipeline.dialect(), listedRules, isLinkPort, _ -> false).stream()
            .map(FlowRule::getKey)
            .filter(key -> addsLabelFilters || listedFilterKeys.contains(key))
            .collect(Collectors.toSet());
    Set<FlowRule> replacements = new LinkedHashSet<>();
    originals.forEach(rule -> replacements.addAll(foreign.createReplacements(rule, filterKeys)));
    // An interrupted move has deleted originals up to the lowest remaining priority, after copying
    // all. Their copies must not count against its repetition.
    boolean isCopied = listed.containsAll(replacements);
    int minPriority =
        (originals.isEmpty() ? 0 : originals.getFirst().priority()) + (isCopied ? 1 : 0);
    List<FlowRule> otherEntryRules =
        foreign.listEntryRules().stream()
            .filter(rule -> !isCopied && !replacements.contains(rule))
            .toList();
    List<FlowRule> residents =
        foreign.listHandoffTable().stream()
            .filter(rule -> rule.priority() >= minPriority && !replacements.contains(rule))
            .toList();
    List<String> refusalReasons = new ArrayList<>();
    int comparedCount = residents.size() + otherEntryRules.size();
    if ((long) originals.size() * comparedCount > MAX_COMPARISON_COUNT) {
      refusalReasons.add(
          "%d rules to move and %d in the handoff table need more than %d comparisons"
              .formatted(originals.size(), comparedCount, MAX_COMPARISON_COUNT));
    } else {
      for (FlowRule rule : originals) {
        String refusalReason = findRefusalReason(pipeline, foreign, rule, isLinkPort);
        if (refusalReason == null) {
          refusalReason = findOverlap(rule, residents, otherEntryRules);
        }
        if (refusalReason != null) {
          refusalReasons.add(
              "the rule with " + ForeignRules.describeRule(rule) + " " + refusalReason);
        }
      }
    }
    if (!originals.isEmpty()) {
      refusalReasons.addAll(listAffectedElements(pipeline, listedRules, groups));
    }
    replacements.removeAll(listed);
    return new MovePlan(
        replacements.stream().filter(rule -> rule.table() != 0).toList(),
        replacements.stream().filter(rule -> rule.table() == 0).toList(),
        originals,
        refusalReasons);
  }

  private static @Nullable String findRefusalReason(
      Pipeline pipeline, ForeignRules foreign, FlowRule rule, IntPredicate isLinkPort) {
    if (rule.table() != 0) {
      return "is in a private table, and only rules of table 0 can be moved";
    }
    int inPort = rule.match().inPort();
    boolean mayMatchLink = inPort == 0 || isLinkPort.test(inPort);
    if (foreign.forwardsMpls(rule) && mayMatchLink) {
      return "forwards MPLS, so its in_port must be a port that is not a link";
    }
    if (foreign.bypassesHostFilter(rule)
        && (mayMatchLink || rule.priority() == Pipeline.FILTER_ENTRY_PRIORITY)) {
      return "outranks a host filter, so its in_port must be a port that is not a link, and its priority must not be "
          + Pipeline.FILTER_ENTRY_PRIORITY;
    }
    return RuleRelocation.findRefusalReason(pipeline, rule);
  }

  private static @Nullable String findOverlap(
      FlowRule rule, List<FlowRule> residents, List<FlowRule> entryRules) {
    for (FlowRule resident : residents) {
      if (resident.priority() >= rule.priority() && resident.match().overlaps(rule.match())) {
        return "would lose packets to the rule with " + ForeignRules.describeRule(resident);
      }
    }
    for (FlowRule entry : entryRules) {
      if (entry.priority() >= rule.priority() && entry.match().overlaps(rule.match())) {
        return "would get the packets of the entry rule with " + ForeignRules.describeRule(entry);
      }
    }
    return null;
  }

  /** Returns a sentence for each group and each unmoved rule whose behavior may change. */
  private static List<String> listAffectedElements(
      Pipeline pipeline, List<FlowRule> listedRules, List<Group> groups) {
    List<String> reasons = new ArrayList<>();
    for (FlowRule rule : listedRules) {
      String reason =
          pipeline.isOwnedTable(rule.table())
              ? null
              : RuleRelocation.findRefusalReason(pipeline, TableReferences.ofRule(rule));
      if (reason != null) {
        reasons.add("the rule with " + ForeignRules.describeRule(rule) + " " + reason);
      }
    }
    for (Group group : groups) {
      String reason = RuleRelocation.findRefusalReason(pipeline, TableReferences.ofGroup(group));
      if (reason != null) {
        reasons.add("the group " + Integer.toUnsignedString(group.groupId()) + " " + reason);
      }
    }
    return reasons;
  }

  /** Describes an original that outlived its deletion, since the switch lists it inexactly. */
  public static String describeRemainingRule(FlowRule rule) {
    return "the rule with %s has a match that OpenFlow 1.3 cannot express"
        .formatted(ForeignRules.describeRule(rule));
  }

  /** Returns {@code listedRules} with the additions. */
  public List<FlowRule> applyAdditions(List<FlowRule> listedRules) {
    return Stream.of(listedRules, copies, entryRules).flatMap(List::stream).toList();
  }
}
