package org.netquorum.reservation.inventory;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.Set;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.inventory.SwitchAttributes;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.state.InventoryAttributeCodec;
import org.netquorum.reservation.state.InventoryFences;
import org.netquorum.reservation.wire.InventoryChange;

/**
 * The start or end of a drain as a change of the inventory. A link's drain is stored at the port
 * that the first request named, and either end of the link ends it.
 */
record DrainChanges(String switchId, int port, boolean isDrained) {
  LongList collectKeys(Inventory base) {
    return port == Drains.WHOLE_SWITCH
        ? LongList.of(InventoryFences.computeKey(switchId, port))
        : WrittenElements.collectRemoval(base, switchId, port);
  }

  /** Throws {@code NOT_FOUND} for an absent switch, or a port with neither a link nor a drain. */
  InventoryChange computeChange(Inventory base) {
    InventoryChange.Builder change =
        InventoryChange.newBuilder().setBaseRevision(base.getRevision());
    int switchIndex = Arguments.resolveSwitch(base, switchId);
    boolean needsLink =
        port != Drains.WHOLE_SWITCH
            && !base.getSwitchAttributes(switchIndex).drainedPorts().contains(port);
    int link =
        needsLink ? Arguments.resolveLink(base, switchId, port) : base.findLink(switchIndex, port);
    boolean isDrainedAtTarget =
        link >= 0
            && base.getSwitchAttributes(base.getTarget(link))
                .drainedPorts()
                .contains(base.getTargetPort(link));
    if (isDrainedAtTarget && !isDrained) {
      addChange(base, base.getTarget(link), base.getTargetPort(link), change);
    }
    if (!isDrainedAtTarget || !isDrained) {
      addChange(base, switchIndex, port, change);
    }
    return change.build();
  }

  private void addChange(
      Inventory base, int switchIndex, int changedPort, InventoryChange.Builder change) {
    SwitchAttributes stored = base.getSwitchAttributes(switchIndex);
    Set<Integer> ports = new HashSet<>(stored.drainedPorts());
    if (isDrained ? ports.add(changedPort) : ports.remove(changedPort)) {
      change.addSwitchAttributes(
          InventoryAttributeCodec.encodeSwitch(switchIndex, stored.withDrainedPorts(ports)));
    }
  }
}
