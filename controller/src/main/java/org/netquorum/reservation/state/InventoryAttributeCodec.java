package org.netquorum.reservation.state;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.netquorum.inventory.LinkAttributes;
import org.netquorum.inventory.SwitchAttributes;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.StoredLinkAttributes;
import org.netquorum.reservation.wire.StoredSwitchAttributes;

/** Converts the attributes of the inventory to and from their form in the log and snapshots. */
public final class InventoryAttributeCodec {
  private InventoryAttributeCodec() {}

  public static StoredSwitchAttributes encodeSwitch(int switchIndex, SwitchAttributes attributes) {
    StoredSwitchAttributes.Builder stored =
        StoredSwitchAttributes.newBuilder()
            .setSwitchIndex(switchIndex)
            .setSupportsOverlappingPrefixes(attributes.supportsOverlappingPrefixes())
            .addAllDrainedPorts(attributes.drainedPorts())
            .addAllAccessPorts(attributes.accessCapacitiesMbps().keySet())
            .addAllAccessCapacitiesMbps(attributes.accessCapacitiesMbps().values());
    Optional.ofNullable(attributes.maxRules()).ifPresent(stored::setMaxRules);
    Optional.ofNullable(attributes.maxMeters()).ifPresent(stored::setMaxMeters);
    Optional.ofNullable(attributes.flowCacheLagMillis()).ifPresent(stored::setFlowCacheLagMs);
    return stored.build();
  }

  public static StoredLinkAttributes encodeLink(int linkIndex, LinkAttributes attributes) {
    return StoredLinkAttributes.newBuilder()
        .setLinkIndex(linkIndex)
        .addAllRiskGroups(attributes.riskGroups())
        .build();
  }

  static Map<Integer, SwitchAttributes> decodeSwitches(InventoryChange change) {
    Map<Integer, SwitchAttributes> attributesByIndex = new HashMap<>();
    for (StoredSwitchAttributes stored : change.getSwitchAttributesList()) {
      Map<Integer, Long> capacitiesMbps = new HashMap<>();
      for (int position = 0; position < stored.getAccessPortsCount(); position++) {
        capacitiesMbps.put(
            stored.getAccessPorts(position), stored.getAccessCapacitiesMbps(position));
      }
      attributesByIndex.put(
          stored.getSwitchIndex(),
          new SwitchAttributes(
              stored.hasMaxRules() ? stored.getMaxRules() : null,
              stored.hasMaxMeters() ? stored.getMaxMeters() : null,
              stored.hasFlowCacheLagMs() ? stored.getFlowCacheLagMs() : null,
              stored.getSupportsOverlappingPrefixes(),
              capacitiesMbps,
              Set.copyOf(stored.getDrainedPortsList())));
    }
    return attributesByIndex;
  }

  static Map<Integer, LinkAttributes> decodeLinks(InventoryChange change) {
    Map<Integer, LinkAttributes> attributesByIndex = new HashMap<>();
    for (StoredLinkAttributes stored : change.getLinkAttributesList()) {
      attributesByIndex.put(stored.getLinkIndex(), new LinkAttributes(stored.getRiskGroupsList()));
    }
    return attributesByIndex;
  }

  /** Returns whether the attributes of {@code change} are well-formed and name known elements. */
  static boolean isValid(InventoryChange change, int switchCount, int linkCount) {
    return change.getSwitchAttributesList().stream()
            .allMatch(stored ->
                Integer.compareUnsigned(stored.getSwitchIndex(), switchCount) < 0
                    && stored.getAccessPortsCount() == stored.getAccessCapacitiesMbpsCount())
        && change.getLinkAttributesList().stream()
            .allMatch(stored -> Integer.compareUnsigned(stored.getLinkIndex(), linkCount) < 0);
  }
}
