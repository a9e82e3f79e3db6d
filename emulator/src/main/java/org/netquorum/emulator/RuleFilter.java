package org.netquorum.emulator;

import java.util.function.Predicate;

/** The selection of a modify, delete or flow statistics request. No rule uses a group. */
record RuleFilter(FlowMatch match, long cookie, long cookieMask, int outPort, int outGroup)
    implements Predicate<FlowRule> {
  @Override
  public boolean test(FlowRule rule) {
    return ((rule.cookie ^ cookie) & cookieMask) == 0
        && (outPort == OpenFlow.ANY || outPort == rule.actions.outPort())
        && outGroup == OpenFlow.ANY
        && match.covers(rule.match);
  }
}
