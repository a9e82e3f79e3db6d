package org.netquorum.reservation.inventory;

import org.netquorum.api.ChangedValue;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.wire.InventoryChange;

/**
 * The result of a load or a removal. Other writes may have changed capacities, delays and regions
 * between {@code base} and {@code inventory}, but none of an element that {@code change} lists.
 */
public record InventoryUpdate(Inventory base, InventoryChange change, Inventory inventory) {
  private static final int MAX_LISTED_VALUES = 1_000;

  public LoadTopologyResponse encodeResponse() {
    LoadTopologyResponse.Builder response =
        LoadTopologyResponse.newBuilder()
            .setSwitchCount(inventory.getPresentSwitchCount())
            .setLinkCount(inventory.getPresentLinkCount())
            // One update either adds or removes elements.
            .setAddedSwitchCount(
                Math.max(0, inventory.getPresentSwitchCount() - base.getPresentSwitchCount()))
            .setAddedLinkCount(
                Math.max(0, inventory.getPresentLinkCount() - base.getPresentLinkCount()));
    for (int index : change.getSwitchIndexesList()) {
      if (index < base.getSwitchCount() && !base.isSwitchRemoved(index)) {
        Inventory.Switch previous = base.getSwitch(index);
        addIfChanged(
            response,
            previous.id(),
            0,
            "region",
            previous.region(),
            inventory.getSwitch(index).region());
      }
    }
    for (int index : change.getLinkIndexesList()) {
      int link = 2 * index;
      if (link < base.getDirectedLinkCount() && !base.isLinkRemoved(link)) {
        String id = base.getSwitch(base.getSource(link)).id();
        int port = base.getSourcePort(link);
        addIfChanged(
            response,
            id,
            port,
            "capacity_mbps",
            base.getCapacityMbps(link),
            inventory.getCapacityMbps(link));
        addIfChanged(
            response,
            id,
            port,
            "delay_us",
            base.getDelayMicros(link),
            inventory.getDelayMicros(link));
      }
    }
    return response.build();
  }

  private static void addIfChanged(
      LoadTopologyResponse.Builder response,
      String switchId,
      int port,
      String field,
      Object oldValue,
      Object newValue) {
    if (oldValue.equals(newValue)) {
      return;
    }
    response.setChangedValueCount(response.getChangedValueCount() + 1);
    if (response.getChangedValuesCount() < MAX_LISTED_VALUES) {
      response.addChangedValues(
          ChangedValue.newBuilder()
              .setSwitch(switchId)
              .setPort(port)
              .setField(field)
              .setOldValue(oldValue.toString())
              .setNewValue(newValue.toString()));
    }
  }
}
