package org.netquorum.reservation.inventory;

import org.netquorum.api.ChangedValue;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.inventory.Inventory;

/** The inventory before and after a load or a removal. */
public record InventoryUpdate(Inventory base, Inventory inventory) {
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
    for (int index = 0; index < base.getSwitchCount(); index++) {
      if (!base.isSwitchRemoved(index)) {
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
    for (int link = 0; link < base.getDirectedLinkCount(); link += 2) {
      if (!base.isLinkRemoved(link)) {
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
