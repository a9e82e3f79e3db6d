package org.netquorum.reservation.inventory;

import java.util.BitSet;
import org.netquorum.api.Link;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.state.InventoryFences;

/** The {@link InventoryFences} buckets of everything that a request names, changed or not. */
final class WrittenElements {
  private WrittenElements() {}

  static BitSet collectTopology(Topology topology) {
    BitSet buckets = new BitSet();
    topology
        .getNodesList()
        .forEach(node -> buckets.set(InventoryFences.getBucket(node.getId(), 0)));
    for (Link link : topology.getLinksList()) {
      buckets.set(InventoryFences.getBucket(link.getSource(), link.getSourcePort()));
      buckets.set(InventoryFences.getBucket(link.getTarget(), link.getTargetPort()));
    }
    return buckets;
  }

  /** Collects a port and its link, or with port 0 a switch and all its links. */
  static BitSet collectRemoval(Inventory base, String switchId, int port) {
    BitSet buckets = new BitSet();
    buckets.set(InventoryFences.getBucket(switchId, port));
    int switchIndex = base.findSwitch(switchId);
    for (int link : switchIndex < 0 ? new int[0] : base.getOutgoingLinks(switchIndex)) {
      if (port == 0 || base.getSourcePort(link) == port) {
        buckets.set(InventoryFences.getBucket(switchId, base.getSourcePort(link)));
        buckets.set(
            InventoryFences.getBucket(
                base.getSwitch(base.getTarget(link)).id(), base.getTargetPort(link)));
      }
    }
    return buckets;
  }
}
