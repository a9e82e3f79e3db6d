package org.netquorum.emulator;

import org.netquorum.emulator.wire.Rule;
import org.netquorum.switchmodel.Action;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.FlowMatch;
import org.netquorum.switchmodel.FlowRule;
import org.netquorum.switchmodel.OpenFlow;

/** Summarizes a rule for dumps. Of several actions of a kind, the last counts. */
final class RuleMessages {
  private RuleMessages() {}

  static Rule createMessage(FlowRule rule) {
    FlowMatch match = rule.match;
    Rule.Builder message =
        Rule.newBuilder()
            .setTableId(rule.tableId)
            .setCookie(rule.cookie)
            .setPriority(rule.priority)
            .setInPort((int) match.getValue(Field.IN_PORT))
            .setInLabel(rule.getInLabel())
            .setVlan((int) match.getValue(Field.VLAN) & ~OpenFlow.VLAN_PRESENT)
            .setIpv4Source((int) match.getValue(Field.IPV4_SOURCE))
            .setIpv4SourceMask((int) match.getMask(Field.IPV4_SOURCE))
            .setIpv4Destination((int) match.getValue(Field.IPV4_DESTINATION))
            .setIpv4DestinationMask((int) match.getMask(Field.IPV4_DESTINATION))
            .setMeterId(rule.getMeterId())
            .setOutPort(rule.getOutPort())
            .setOutLabel(rule.getOutLabel())
            .setTimeUs(rule.getAddedMicros());
    for (Action action : rule.decodeActions()) {
      switch (action) {
        case Action.SetQueue set -> message.setQueueId(set.queueId());
        case Action.PopMpls _ -> message.setPopsLabel(true);
        case Action.Simple.PUSH_MPLS -> message.setPushesLabel(true);
        default -> {}
      }
    }
    return message.build();
  }
}
