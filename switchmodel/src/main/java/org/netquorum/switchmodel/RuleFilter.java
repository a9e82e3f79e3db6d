package org.netquorum.switchmodel;

import java.util.function.Predicate;

/** The selection of a modify, delete or flow statistics request. */
record RuleFilter(
    int tableId, FlowMatch match, long cookie, long cookieMask, int outPort, int outGroup)
    implements Predicate<FlowRule> {

  boolean matchesTableAndCookie(int ruleTableId, long ruleCookie) {
    return (tableId == OpenFlow.ALL_TABLES || tableId == ruleTableId)
        && ((ruleCookie ^ cookie) & cookieMask) == 0;
  }

  boolean testsOnlyTableAndCookie() {
    return outPort == OpenFlow.ANY && outGroup == OpenFlow.ANY && match.equals(FlowMatch.ANY);
  }

  @Override
  public boolean test(FlowRule rule) {
    return matchesTableAndCookie(rule.tableId, rule.cookie)
        && match.covers(rule.match)
        && (outGroup == OpenFlow.ANY
            || rule.decodeActions().contains(new Action.ApplyGroup(outGroup)))
        && (outPort == OpenFlow.ANY
            || rule.decodeActions().stream()
                .anyMatch(
                    action -> action instanceof Action.Output output && output.port() == outPort));
  }
}
