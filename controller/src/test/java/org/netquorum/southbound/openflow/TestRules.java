package org.netquorum.southbound.openflow;

import java.util.List;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.HandoffTable;

/** Builds the rules that tests put on a switch of the standard dialect. */
public final class TestRules {
  public static final Pipeline PIPELINE =
      new Pipeline(Dialect.STANDARD, HandoffTable.DEFAULT.number());

  private TestRules() {}

  /** Creates an ingress, transit or egress rule. */
  public static FlowRule createRule(
      FlowMatch match, long createdRevision, int meterId, int outLabel, int outPort) {
    return outLabel == 0
        ? TransitRules.createEgressRule(
            PIPELINE, match.inPort(), match.label(), createdRevision, Payload.IPV4, outPort)
        : IngressRules.createRule(
            PIPELINE, match, createdRevision, meterId, new int[] {outLabel}, outPort, 0);
  }

  /** Creates a rule of another writer with {@code actions=NORMAL}. */
  public static FlowRule createForeignRule(int table, int priority, long cookie, FlowMatch match) {
    Instruction normal = new Instruction.ApplyActions(new Action.Output(0xfffffffa));
    return new FlowRule(table, priority, match, cookie, List.of(normal), 0, 0, 0);
  }

  /** Returns {@code rule} as release 0.1.0 wrote it: at a lower priority, and without a queue. */
  public static FlowRule toLegacyRule(FlowRule rule) {
    Instruction actions =
        new Instruction.ApplyActions(
            rule.getActions().stream()
                .filter(action -> !(action instanceof Action.SetQueue))
                .toList());
    return rule.withKey(Pipeline.getLegacyKey(rule.getKey()))
        .withInstructions(
            rule.meterId() == 0
                ? List.of(actions)
                : List.of(new Instruction.Meter(rule.meterId()), actions));
  }
}
