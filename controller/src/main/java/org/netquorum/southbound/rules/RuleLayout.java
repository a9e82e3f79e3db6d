package org.netquorum.southbound.rules;

import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/** Derives the flow rules of a reservation. Hop {@code i} is the target of the path's link i. */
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
    return pipeline.createIngressRule(
        getIngressMatch(record),
        record.createdRevision(),
        meterId,
        path.labels()[0],
        inventory.getSourcePort(path.links()[0]));
  }

  public static long getHopKey(Inventory inventory, int link, int label) {
    return HopRule.createKey(inventory.getTargetPort(link), label);
  }

  /** Returns the transit rule of {@code hop}, or the egress rule if it is the last hop. */
  public static HopRule getHopRule(
      Inventory inventory, ReservationRecord record, PathVersion path, int hop) {
    return getHopRule(
        inventory, record.createdRevision(), record.slot(), record.demand(), path, hop);
  }

  static HopRule getHopRule(
      Inventory inventory,
      long createdRevision,
      int slot,
      Demand demand,
      PathVersion path,
      int hop) {
    boolean egress = hop + 1 == path.links().length;
    return new HopRule(
        inventory.getTargetPort(path.links()[hop]),
        path.labels()[hop],
        egress ? getEgressPort(demand.match()) : inventory.getSourcePort(path.links()[hop + 1]),
        egress ? 0 : path.labels()[hop + 1],
        createdRevision,
        slot,
        path.revision(),
        hop,
        demand.source());
  }

  private static int getEgressPort(@Nullable TrafficMatch match) {
    return match == null || match.egressPort() == 0 ? FlowRule.LOCAL_PORT : match.egressPort();
  }
}
