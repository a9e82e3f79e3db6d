package org.netquorum.southbound;

import org.netquorum.model.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;

/** Derives the flow rules of a reservation. Hop {@code i} is the target of the path's link i. */
final class RuleLayout {
  private RuleLayout() {}

  static FlowMatch getIngressMatch(ReservationRecord record) {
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
      Inventory inventory, ReservationRecord record, PathVersion path, int meterId) {
    return new FlowRule(
        getIngressMatch(record),
        record.createdIndex(),
        meterId,
        path.labels()[0],
        inventory.getSourcePort(path.links()[0]));
  }

  static FlowMatch getHopMatch(Inventory inventory, int link, int label) {
    return FlowMatch.ofLabel(inventory.getTargetPort(link), label);
  }

  /** Returns the transit rule of {@code hop}, or the egress rule if it is the last hop. */
  static FlowRule getHopRule(
      Inventory inventory, ReservationRecord record, PathVersion path, int hop) {
    FlowMatch match = getHopMatch(inventory, path.links()[hop], path.labels()[hop]);
    if (hop + 1 < path.links().length) {
      int outPort = inventory.getSourcePort(path.links()[hop + 1]);
      return new FlowRule(match, record.createdIndex(), 0, path.labels()[hop + 1], outPort);
    }
    TrafficMatch traffic = record.demand().match();
    int egressPort =
        traffic == null || traffic.egressPort() == 0 ? FlowRule.LOCAL_PORT : traffic.egressPort();
    return new FlowRule(match, record.createdIndex(), 0, 0, egressPort);
  }
}
