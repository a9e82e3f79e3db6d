package org.netquorum.southbound.rules;

import static java.util.Objects.requireNonNull;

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
    if (record.demand().isEthernet()) {
      return FlowMatch.ofEthernet(match.inPort(), match.vlan());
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
    TrafficMatch match = record.demand().match();
    boolean isLocal = path.links().length == 0;
    return IngressRules.createRule(
        pipeline,
        getIngressMatch(record),
        record.createdRevision(),
        meterId,
        isLocal ? new int[0] : path.getPushedLabels(),
        isLocal ? requireNonNull(match).egressPort() : inventory.getSourcePort(path.links()[0]),
        match == null ? 0 : match.egressVlan());
  }

  /** Returns the top label that the ingress rule of {@code path} sets, or 0 if it has no link. */
  static int getFirstLabel(PathVersion path) {
    return path.links().length == 0 ? 0 : path.labels()[0];
  }
}
