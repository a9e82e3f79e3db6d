package org.netquorum.southbound.openflow;

import java.util.List;

/** The rule of a closed gate, which drops all labelled packets of one link. Probes still pass. */
public final class GateRules {
  private GateRules() {}

  public static FlowKey getKey(int inPort) {
    return new FlowKey(0, Pipeline.GATE_PRIORITY, FlowMatch.ANY_MPLS.withInPort(inPort));
  }

  /** The cookie holds {@code revision}, which is 0 for a static rule. */
  public static FlowRule createRule(int inPort, long revision) {
    return Pipeline.createOwnRule(getKey(inPort), revision, List.of());
  }

  /** Creates the rule that replaces the segment entry of a port, and drops every label stack. */
  public static FlowRule createStackDropRule(int inPort) {
    return Pipeline.createOwnRule(TransitRules.getSegmentEntryKey(inPort), 0, List.of());
  }

  public static boolean isGateKey(FlowKey key) {
    return key.priority() == Pipeline.GATE_PRIORITY
        && key.match().inPort() != 0
        && key.equals(getKey(key.match().inPort()));
  }
}
