package org.netquorum.southbound.foreign;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.openflow.Pipeline;

/**
 * The rules of other writers in one listing of a switch.
 *
 * <p>The only ones that belong in an owned table are <em>MPLS entry rules</em>. Such a rule sends
 * the MPLS packets of one port to the handoff table. It ranks below the rules of reservations and
 * above the MPLS drop rule.
 */
public final class ForeignRules {
  private final Pipeline pipeline;
  private final List<FlowRule> rules;

  /** Ignores the rules of {@code listedRules} that have netquorum's cookie. */
  public ForeignRules(Pipeline pipeline, List<FlowRule> listedRules) {
    this.pipeline = pipeline;
    rules = listedRules.stream().filter(rule -> !rule.isOwn()).toList();
  }

  public List<FlowRule> listHandoffTable() {
    return rules.stream().filter(rule -> rule.table() == pipeline.handoffTable()).toList();
  }

  /** Returns the rules in table 0 and the private tables, except the MPLS entry rules. */
  List<FlowRule> listMisplacedRules() {
    return rules.stream()
        .filter(rule -> pipeline.isOwnedTable(rule.table()) && !isMplsEntryRule(rule))
        .toList();
  }

  List<FlowRule> listMplsEntryRules() {
    return rules.stream().filter(this::isMplsEntryRule).toList();
  }

  /** Returns the misplaced rules of table 0 whose {@link #createReplacements} are incomplete. */
  public List<FlowRule> listUnmovedRules() {
    Set<FlowRule> listed = new HashSet<>(rules);
    return listMisplacedRules().stream()
        .filter(rule -> rule.table() == 0 && !listed.containsAll(createReplacements(rule)))
        .toList();
  }

  /**
   * Returns the copy of {@code rule} in the handoff table, and its MPLS entry rule if it has one.
   */
  List<FlowRule> createReplacements(FlowRule rule) {
    FlowRule copy =
        rule.withKey(new FlowKey(pipeline.handoffTable(), rule.priority(), rule.match()));
    if (!rule.match().isMpls() || rule.isDropRule()) {
      return List.of(copy);
    }
    FlowRule entry =
        rule.withPriority(Pipeline.MPLS_ENTRY_PRIORITY)
            .withInstructions(List.of(new Instruction.GotoTable(pipeline.handoffTable())));
    return List.of(copy, entry);
  }

  private boolean isMplsEntryRule(FlowRule rule) {
    return rule.table() == 0
        && rule.priority() > Pipeline.MPLS_DROP_PRIORITY
        && rule.priority() < Pipeline.LABEL_PRIORITY
        && rule.match().isMpls()
        && rule.match().inPort() != 0
        && rule.instructions().equals(List.of(new Instruction.GotoTable(pipeline.handoffTable())));
  }
}
