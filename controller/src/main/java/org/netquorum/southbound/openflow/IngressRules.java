package org.netquorum.southbound.openflow;

import java.util.ArrayList;
import java.util.List;
import org.netquorum.model.VersionRange;

/** The rule with which a reservation's packets enter their path. It is always in table 0. */
public final class IngressRules {
  private IngressRules() {}

  /** Returns the {@code rule} of an Ethernet selector in the form of {@code clusterVersion}. */
  public static FlowRule convertOuterAddress(FlowRule rule, int clusterVersion) {
    Action unicast = Pseudowire.SET_UNICAST_DESTINATION;
    Action multicast = Pseudowire.SET_OUTER_DESTINATION;
    boolean usesMulticast = clusterVersion >= VersionRange.SECOND_VERSION;
    int index = rule.getActions().indexOf(usesMulticast ? unicast : multicast);
    if (index < 0) {
      return rule;
    }
    List<Action> actions = new ArrayList<>(rule.getActions());
    actions.set(index, usesMulticast ? multicast : unicast);
    return rule.withInstructions(
        rule.instructions().stream()
            .map(instruction ->
                instruction instanceof Instruction.ApplyActions
                    ? new Instruction.ApplyActions(actions)
                    : instruction)
            .toList());
  }

  /**
   * Creates the rule that meters the packets of {@code match} and sends them to {@code outPort}.
   *
   * @param match an IPv4 match, a binding label or an Ethernet selector
   * @param labels the stack on the first link, top first; empty only for an Ethernet service
   *     between two ports of this switch
   * @param egressVlan the VLAN that replaces that of an Ethernet selector, or 0 for none
   */
  public static FlowRule createRule(
      Pipeline pipeline,
      FlowMatch match,
      long createdRevision,
      int meterId,
      int[] labels,
      int outPort,
      int egressVlan) {
    if (labels.length == 0 && !match.isEthernet()) {
      throw new IllegalArgumentException("labels must not be empty for the match " + match);
    }
    return Pipeline.createOwnRule(
        Pipeline.getKey(match),
        createdRevision,
        LabelActions.createInstructions(
            meterId,
            match.isEthernet()
                ? Pseudowire.createIngressActions(pipeline, match, labels, outPort, egressVlan)
                : LabelActions.createActions(pipeline.dialect(), match, labels, outPort)));
  }
}
