package org.netquorum.southbound.foreign;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.RuleRelocation;
import org.netquorum.southbound.probe.ProbeFrame;

/**
 * The rules of other writers in one listing of a switch.
 *
 * <p>The only ones that belong in an owned table are entry rules. An <em>MPLS entry rule</em> sends
 * the MPLS packets of one port to the handoff table. It ranks below the rules of reservations and
 * above the MPLS drop rule.
 */
public final class ForeignRules {
  /** The filters that an entry rule can skip. None skips that of the BFD source address. */
  private static final List<FlowRule> HOST_FILTERS =
      IsolationRules.createHostFilters().stream()
          .filter(filter -> filter.priority() == Pipeline.HOST_FILTER_PRIORITY)
          .toList();

  private final Pipeline pipeline;
  private final List<FlowRule> rules;

  /** The highest priority of a listed MPLS drop rule, or -1. */
  private final int listedDropPriority;

  /** {@code listedRules} must include the static rules of the listing. */
  public ForeignRules(Pipeline pipeline, List<FlowRule> listedRules) {
    this.pipeline = pipeline;
    rules = listedRules.stream().filter(rule -> !rule.isOwn()).toList();
    listedDropPriority =
        listedRules.stream()
            .filter(Pipeline::isMplsDropRule)
            .mapToInt(FlowRule::priority)
            .max()
            .orElse(-1);
  }

  /**
   * Returns the MPLS drop rule and the handoff rule, as far as they neither overwrite a foreign
   * rule of table 0 nor take packets from one that works today.
   */
  public List<FlowRule> createTableRules() {
    int dropPriority = selectDropPriority();
    if (dropPriority <= 0) {
      return List.of(); // The table miss drops unknown labels.
    }
    FlowRule dropRule = Pipeline.createMplsDropRule(dropPriority);
    // OpenFlow leaves the choice between rules of one priority undefined.
    return listUnmovedRules().stream().anyMatch(rule -> rule.priority() == 0)
        ? List.of(dropRule)
        : List.of(dropRule, pipeline.createHandoffRule());
  }

  /**
   * The drop rule stays below the foreign MPLS rules that it does not outrank yet. It never moves
   * down, so no later rule of another writer can open the switch to unknown labels.
   */
  int selectDropPriority() {
    int maxPriority = Pipeline.MPLS_DROP_PRIORITY;
    BitSet usedPriorities = new BitSet();
    for (FlowRule rule : listUnmovedRules()) {
      if (rule.match().isMpls() && rule.priority() > listedDropPriority) {
        usedPriorities.set(rule.priority());
        maxPriority = rule.isDropRule() ? maxPriority : Math.min(maxPriority, rule.priority());
      }
    }
    return usedPriorities.previousClearBit(maxPriority);
  }

  /** Returns a short listing with the same static rules, which is cheap to keep. */
  public List<FlowRule> listStaticRuleInputs() {
    List<FlowRule> inputs = new ArrayList<>();
    listUnmovedRules().stream()
        .filter(rule -> rule.priority() == 0 || rule.match().isMpls())
        .forEach(inputs::add);
    rules.stream()
        .filter(rule -> pipeline.isOwnedTable(rule.table()))
        .filter(rule -> rule.match().ethType() == ProbeFrame.ETHERTYPE)
        .forEach(inputs::add);
    inputs.addAll(LabelFilters.listFilterableRules(pipeline.dialect(), rules));
    // Without its outputs, this rule cannot count as one that gets a label filter.
    listUnmovedRules().stream()
        .filter(ForeignRules::takesIpv4)
        .limit(1)
        .forEach(rule -> inputs.add(rule.withInstructions(List.of())));
    listHandoffTable().stream().limit(1).forEach(inputs::add);
    if (listedDropPriority >= 0) {
      inputs.add(Pipeline.createMplsDropRule(listedDropPriority));
    }
    return List.copyOf(inputs);
  }

  /** Returns whether a rule of table 0 forwards the MPLS packets that no drop rule takes. */
  public boolean mayForwardUnknownLabels() {
    return rules.stream()
        .filter(rule -> rule.table() == 0 && !isMplsEntryRule(rule))
        .anyMatch(rule -> !rule.isDropRule() && rule.match().overlaps(FlowMatch.ANY_MPLS));
  }

  /** Returns whether {@code rule} is a foreign rule of table 0 that can take IPv4 packets. */
  public static boolean takesIpv4(FlowRule rule) {
    return !rule.isOwn() && rule.table() == 0 && rule.match().overlaps(OverridingRules.ANY_IPV4);
  }

  public List<FlowRule> listHandoffTable() {
    return rules.stream().filter(rule -> rule.table() == pipeline.handoffTable()).toList();
  }

  /** Returns the rules in table 0 and the private tables, except the entry rules. */
  List<FlowRule> listMisplacedRules() {
    return rules.stream()
        .filter(rule ->
            pipeline.isOwnedTable(rule.table())
                && !isMplsEntryRule(rule)
                && !isFilterEntryRule(rule))
        .toList();
  }

  List<FlowRule> listMplsEntryRules() {
    return rules.stream().filter(this::isMplsEntryRule).toList();
  }

  /** Returns each entry rule, narrowed to each type with labels that it keeps from a drop rule. */
  List<FlowRule> listLabelEntryRules() {
    List<FlowRule> entryRules = new ArrayList<>(listMplsEntryRules());
    if (pipeline.dialect() == Dialect.OPEN_VSWITCH) {
      for (int ethType : IsolationRules.TAG_TYPES) {
        rules.stream()
            .filter(this::isFilterEntryRule)
            .filter(rule -> rule.match().overlaps(FlowMatch.ANY.withEthType(ethType)))
            .map(rule -> createEntryRule(rule, rule.priority(), rule.match().withEthType(ethType)))
            .forEach(entryRules::add);
      }
    }
    return entryRules;
  }

  /** Returns the rules that send packets to the handoff table past the rules below them. */
  List<FlowRule> listEntryRules() {
    return rules.stream().filter(rule -> isMplsEntryRule(rule) || isFilterEntryRule(rule)).toList();
  }

  /** Returns the misplaced rules of table 0 whose {@link #createReplacements} are incomplete. */
  private List<FlowRule> listUnmovedRules() {
    Set<FlowRule> listed = new HashSet<>(rules);
    return listMisplacedRules().stream()
        .filter(
            rule -> rule.table() == 0 && !listed.containsAll(createReplacements(rule, Set.of())))
        .toList();
  }

  /**
   * Returns the copy of {@code rule} in the handoff table, and the entry rules that it needs. They
   * admit no packet that a label filter of {@code filterKeys} takes from {@code rule}.
   */
  List<FlowRule> createReplacements(FlowRule rule, Set<FlowKey> filterKeys) {
    IntPredicate isFiltered =
        ethType ->
            rule.match().ethType() == 0
                && filterKeys.contains(
                    IsolationRules.createLabelFilter(rule.getKey(), ethType).getKey());
    List<FlowRule> replacements = new ArrayList<>();
    replacements.add(RuleRelocation.createCopy(pipeline, rule));
    if (forwardsMpls(rule) && !isFiltered.test(FlowMatch.ANY_MPLS.ethType())) {
      FlowMatch match = rule.match().withEthType(FlowMatch.ANY_MPLS.ethType());
      replacements.add(createEntryRule(rule, Pipeline.MPLS_ENTRY_PRIORITY, match));
    }
    if (bypassesHostFilter(rule)) {
      // The only other host filter is that of BFD, which is IPv4.
      FlowMatch match =
          IsolationRules.TAG_TYPES.stream().allMatch(isFiltered::test)
              ? rule.match().withEthType(OverridingRules.ANY_IPV4.ethType())
              : rule.match();
      replacements.add(createEntryRule(rule, Pipeline.FILTER_ENTRY_PRIORITY, match));
    }
    return replacements;
  }

  private FlowRule createEntryRule(FlowRule rule, int priority, FlowMatch match) {
    return rule.withKey(new FlowKey(0, priority, match))
        .withInstructions(List.of(new Instruction.GotoTable(pipeline.handoffTable())));
  }

  /** An upgrade may add the filters only later, so they count whether or not they are listed. */
  boolean bypassesHostFilter(FlowRule rule) {
    return pipeline.dialect() == Dialect.OPEN_VSWITCH
        && !rule.isDropRule()
        && rule.priority() >= Pipeline.HOST_FILTER_PRIORITY
        && HOST_FILTERS.stream().anyMatch(filter -> rule.match().overlaps(filter.match()));
  }

  /** Returns whether a rule of table 0 names MPLS, or takes it from the drop rule by priority. */
  boolean forwardsMpls(FlowRule rule) {
    int dropPriority = listedDropPriority < 0 ? Pipeline.MPLS_DROP_PRIORITY : listedDropPriority;
    return !rule.isDropRule()
        && (rule.match().isMpls()
            || (rule.match().ethType() == 0 && rule.priority() >= dropPriority));
  }

  static String describeRule(FlowRule rule) {
    return "table %d, priority %d, cookie 0x%x"
        .formatted(rule.table(), rule.priority(), rule.cookie());
  }

  private boolean isMplsEntryRule(FlowRule rule) {
    return rule.match().isMpls()
        && isEntryRule(rule, Pipeline.MPLS_DROP_PRIORITY, Pipeline.LABEL_PRIORITY);
  }

  /** Such a rule exempts a port from the host filters. */
  private boolean isFilterEntryRule(FlowRule rule) {
    return isEntryRule(rule, Pipeline.HOST_FILTER_PRIORITY, Pipeline.IPV4_BASE_PRIORITY);
  }

  /** Both bounds of the priority are exclusive. */
  private boolean isEntryRule(FlowRule rule, int lowerPriority, int upperPriority) {
    return rule.table() == 0
        && rule.priority() > lowerPriority
        && rule.priority() < upperPriority
        && rule.match().inPort() != 0
        && rule.instructions().equals(List.of(new Instruction.GotoTable(pipeline.handoffTable())));
  }
}
