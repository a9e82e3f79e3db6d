package org.netquorum.reservation.inventory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.netquorum.api.Link;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.state.InventoryFences;

/** The {@link InventoryFences} keys of everything that a request names, changed or not. */
final class WrittenElements {
  private WrittenElements() {}

  static LongList collectTopology(Topology topology) {
    LongList keys = new LongArrayList();
    topology.getNodesList().forEach(node -> keys.add(InventoryFences.computeKey(node.getId(), 0)));
    for (Link link : topology.getLinksList()) {
      keys.add(InventoryFences.computeKey(link.getSource(), link.getSourcePort()));
      keys.add(InventoryFences.computeKey(link.getTarget(), link.getTargetPort()));
    }
    return keys;
  }

  /** Collects a port and its link, or with port 0 a switch and all its links. */
  static LongList collectRemoval(Inventory base, String switchId, int port) {
    LongList keys = new LongArrayList();
    keys.add(InventoryFences.computeKey(switchId, port));
    int switchIndex = base.findSwitch(switchId);
    for (int link : switchIndex < 0 ? new int[0] : base.getOutgoingLinks(switchIndex)) {
      if (port == 0 || base.getSourcePort(link) == port) {
        keys.add(InventoryFences.computeKey(switchId, base.getSourcePort(link)));
        keys.add(
            InventoryFences.computeKey(
                base.getSwitch(base.getTarget(link)).id(), base.getTargetPort(link)));
      }
    }
    return keys;
  }
}
