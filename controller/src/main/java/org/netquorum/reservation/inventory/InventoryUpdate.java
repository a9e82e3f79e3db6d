package org.netquorum.reservation.inventory;

import com.google.common.collect.Sets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.ChangedValue;
import org.netquorum.api.LoadTopologyResponse;
import org.netquorum.inventory.Inventory;
import org.netquorum.inventory.SwitchAttributes;

/** The inventory before and after a load or a removal. */
public record InventoryUpdate(Inventory base, Inventory inventory, ChangeImpact impact) {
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
    if (!inventory.sharesGraph(base)) {
      addGraphChanges(response);
    }
    for (int index :
        inventory.getSwitchAttributeTable().findChangedIndexes(base.getSwitchAttributeTable())) {
      if (index < base.getSwitchCount() && !base.isSwitchRemoved(index)) {
        addAttributeChanges(response, index);
      }
    }
    for (int index :
        inventory.getLinkAttributeTable().findChangedIndexes(base.getLinkAttributeTable())) {
      int link = 2 * index;
      if (link < base.getDirectedLinkCount() && !base.isLinkRemoved(link)) {
        addIfChanged(
            response,
            base.getSwitch(base.getSource(link)).id(),
            base.getSourcePort(link),
            "risk_groups",
            String.join(",", base.getLinkAttributes(link).riskGroups()),
            String.join(",", inventory.getLinkAttributes(link).riskGroups()));
      }
    }
    impact.writeResponse(response);
    return response.build();
  }

  private void addAttributeChanges(LoadTopologyResponse.Builder response, int switchIndex) {
    String id = base.getSwitch(switchIndex).id();
    SwitchAttributes before = base.getSwitchAttributes(switchIndex);
    SwitchAttributes after = inventory.getSwitchAttributes(switchIndex);
    addIfChanged(response, id, 0, "max_rules", before.maxRules(), after.maxRules());
    addIfChanged(response, id, 0, "max_meters", before.maxMeters(), after.maxMeters());
    addIfChanged(
        response,
        id,
        0,
        "flow_cache_lag_ms",
        before.flowCacheLagMillis(),
        after.flowCacheLagMillis());
    addIfChanged(
        response,
        id,
        0,
        "supports_overlapping_prefixes",
        before.supportsOverlappingPrefixes(),
        after.supportsOverlappingPrefixes());
    for (int port :
        Sets.union(before.accessCapacitiesMbps().keySet(), after.accessCapacitiesMbps().keySet())) {
      addIfChanged(
          response,
          id,
          port,
          "capacity_mbps",
          before.accessCapacitiesMbps().get(port),
          after.accessCapacitiesMbps().get(port));
    }
  }

  private void addGraphChanges(LoadTopologyResponse.Builder response) {
    for (int index : inventory.findChangedSwitches(base).stream().toArray()) {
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
    for (int link : inventory.findChangedLinks(base).stream().map(index -> 2 * index).toArray()) {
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
  }

  private static void addIfChanged(
      LoadTopologyResponse.Builder response,
      String switchId,
      int port,
      String field,
      @Nullable Object oldValue,
      @Nullable Object newValue) {
    if (Objects.equals(oldValue, newValue)) {
      return;
    }
    response.setChangedValueCount(response.getChangedValueCount() + 1);
    if (response.getChangedValuesCount() < MAX_LISTED_VALUES) {
      response.addChangedValues(
          ChangedValue.newBuilder()
              .setSwitch(switchId)
              .setPort(port)
              .setField(field)
              .setOldValue(Objects.toString(oldValue, ""))
              .setNewValue(Objects.toString(newValue, "")));
    }
  }
}
