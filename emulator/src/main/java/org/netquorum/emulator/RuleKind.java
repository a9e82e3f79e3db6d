package org.netquorum.emulator;

import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.FlowRule;
import org.netquorum.switchmodel.OpenFlow;

/** What a rule is for, as far as its form tells. */
enum RuleKind {
  /** A rule of reservations, or one of another writer. */
  PATH,
  STATIC,
  SENTINEL,
  GATE;

  static final long FOREIGN_COOKIE = 0;

  static RuleKind classifyRule(FlowRule rule) {
    long etherType = rule.match.getValue(Field.ETHER_TYPE);
    boolean hasPort = rule.match.hasField(Field.IN_PORT);
    if (rule.cookie == FOREIGN_COOKIE
        || rule.match.hasField(Field.MPLS_LABEL)
        || (etherType == OpenFlow.ETHER_TYPE_IPV4 && !rule.match.hasField(Field.UDP_DESTINATION))
        || (etherType == 0 && hasPort && !rule.match.hasField(Field.REGISTER_13))) {
      return PATH;
    }
    if (rule.isDropRule() && rule.match.hasField(Field.METADATA)) {
      return SENTINEL;
    }
    return rule.isDropRule() && hasPort && etherType == OpenFlow.ETHER_TYPE_MPLS ? GATE : STATIC;
  }
}
