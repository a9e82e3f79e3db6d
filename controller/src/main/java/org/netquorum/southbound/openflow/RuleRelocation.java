package org.netquorum.southbound.openflow;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a rule of table 0 does the same in the handoff table, and builds that copy. */
public final class RuleRelocation {
  private RuleRelocation() {}

  /**
   * Returns the copy of {@code rule} in the handoff table. A goto cannot lead to a lower table, so
   * it becomes a {@code resubmit}, which Open vSwitch executes in the same way.
   */
  public static FlowRule createCopy(Pipeline pipeline, FlowRule rule) {
    FlowRule copy =
        rule.withKey(new FlowKey(pipeline.handoffTable(), rule.priority(), rule.match()));
    int nextTable = findNextTable(rule);
    if (nextTable == 0 || nextTable > pipeline.handoffTable()) {
      return copy;
    }
    List<Action> actions = new ArrayList<>(rule.getActions());
    actions.add(NiciraActions.createResubmit(nextTable));
    Instruction apply = new Instruction.ApplyActions(actions);
    return copy.withInstructions(
        rule.meterId() == 0
            ? List.of(apply)
            : List.of(new Instruction.Meter(rule.meterId()), apply));
  }

  /** Returns why {@link #createCopy} may differ in behavior, as a predicate, or null. */
  public static @Nullable String findRefusalReason(Pipeline pipeline, FlowRule rule) {
    if (rule.idleTimeoutSeconds() != 0 || rule.hardTimeoutSeconds() != 0) {
      return "has a timeout, which a copy would restart";
    }
    int nextTable = findNextTable(rule);
    if (nextTable != 0 && nextTable <= pipeline.handoffTable() && !canResubmit(pipeline, rule)) {
      return "continues in table %d, which is not above the handoff table %d"
          .formatted(nextTable, pipeline.handoffTable());
    }
    if (rule.match().otherFields().stream()
        .anyMatch(field -> field.getExactHeader() == WireFormat.OXM_METADATA)) {
      return "matches metadata, with which a packet may not reach the handoff table";
    }
    if (pipeline.dialect() == Dialect.OPEN_VSWITCH && hasAmbiguousVlanAction(rule)) {
      return "changes a VLAN tag without matching whether the packet has one, which the switch lists inexactly if the rule was written in OpenFlow 1.0";
    }
    TableReferences references = TableReferences.ofRule(rule);
    return references.hasImmovableAction()
        ? "has an extension action with state or nested actions, such as learn, ct or clone"
        : findRefusalReason(pipeline, references);
  }

  /**
   * Returns why a move may change the behavior of a rule or group, as a predicate, or null. A
   * packet that returns to table 0 keeps its metadata, so it may miss the handoff rule. One that
   * enters the handoff table would meet the moved rules again.
   */
  public static @Nullable String findRefusalReason(Pipeline pipeline, TableReferences references) {
    if (references.hasUnknownType()) {
      return "has an unknown extension action or instruction, which may refer to a table";
    }
    List<Integer> tables = references.listPipelineTables(pipeline);
    if (tables.isEmpty()) {
      return null;
    }
    return tables.getFirst() == 0
        ? "returns packets to table 0, or learns rules there"
        : "continues or learns rules in table %d, which is the handoff table or a private one"
            .formatted(tables.getFirst());
  }

  /**
   * The VLAN actions of OpenFlow 1.0 test whether the packet has a tag. Open vSwitch lists them as
   * the unconditional ones of OpenFlow 1.3, which is exact only if the match decides that test.
   */
  private static boolean hasAmbiguousVlanAction(FlowRule rule) {
    boolean isPresenceKnown =
        rule.match().vlan() != 0
            || rule.match().otherFields().stream()
                .anyMatch(field ->
                    field.getExactHeader() == WireFormat.OXM_VLAN_VID
                        && (field.getMask() & WireFormat.VLAN_PRESENT) != 0);
    for (Action action : rule.getActions()) {
      if (action.equals(Action.PUSH_VLAN) || action.equals(Action.POP_VLAN)) {
        if (!isPresenceKnown) {
          return true;
        }
        isPresenceKnown = action.equals(Action.PUSH_VLAN);
      }
    }
    return false;
  }

  /** A goto runs after all other instructions, but an action only after the meter. */
  private static boolean canResubmit(Pipeline pipeline, FlowRule rule) {
    return pipeline.dialect() == Dialect.OPEN_VSWITCH
        && rule.instructions().stream()
            .noneMatch(instruction ->
                instruction instanceof Instruction.Opaque
                    || instruction instanceof Instruction.WriteMetadata);
  }

  /** Returns the table of the rule's goto, or 0. */
  private static int findNextTable(FlowRule rule) {
    return rule.instructions().stream()
        .flatMap(instruction ->
            instruction instanceof Instruction.GotoTable(int table)
                ? Stream.of(table)
                : Stream.empty())
        .findFirst()
        .orElse(0);
  }
}
