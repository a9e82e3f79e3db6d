package org.netquorum.southbound.openflow;

/** The rule with which a reservation's packets enter their path. It is always in table 0. */
public final class IngressRules {
  private IngressRules() {}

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
