package org.netquorum.southbound.rules;

import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.IngressRules;
import org.netquorum.southbound.openflow.Pipeline;

/** Derives the ingress rule of one direction of a reservation. */
public final class RuleLayout {
  private RuleLayout() {}

  public static FlowMatch getIngressMatch(ReservationRecord record) {
    TrafficMatch match = record.demand().match();
    if (match == null) {
      return FlowMatch.ofLabel(0, record.bindingLabel());
    }
    return new FlowMatch(
        match.inPort(),
        0,
        match.vlan(),
        match.sourceAddress(),
        match.sourcePrefixLength(),
        match.destinationAddress(),
        match.destinationPrefixLength());
  }

  static FlowRule getIngressRule(
      Pipeline pipeline,
      Inventory inventory,
      ReservationRecord record,
      PathVersion path,
      int meterId) {
    return IngressRules.createRule(
        pipeline,
        getIngressMatch(record),
        record.createdRevision(),
        meterId,
        path.getPushedLabels(),
        inventory.getSourcePort(path.links()[0]),
        /* egressVlan= */ 0);
  }
}
