package org.netquorum.reservation.inventory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.netquorum.inventory.Drains;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.state.InventoryAttributeCodec;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.wire.InventoryChange;

/**
 * Keeps each drain with its link across a load, although it is stored at one port. A link is
 * identified by the ids and ports of its ends. Its drain returns with a removed switch, and ends
 * when another link takes the port.
 */
final class DrainCarryover {
  private final Inventory base;
  private final Inventory merged;
  private final Map<String, List<Integer>> removedSwitchesById = new HashMap<>();
  private final Map<Integer, Set<Integer>> portsBySwitch = new TreeMap<>();

  private DrainCarryover(Inventory base, Inventory merged) {
    this.base = base;
    this.merged = merged;
    for (int index = 0; index < base.getSwitchCount(); index++) {
      if (base.isSwitchRemoved(index)) {
        removedSwitchesById
            .computeIfAbsent(base.getSwitch(index).id(), _ -> new ArrayList<>())
            .add(index);
      }
    }
  }

  /** Returns the {@code change} of a load, with the drains that follow from it. */
  static InventoryChange adjustChange(Inventory base, InventoryChange change) {
    if (IntStream.range(0, base.getSwitchCount())
        .allMatch(index -> base.getSwitchAttributes(index).drainedPorts().isEmpty())) {
      return change;
    }
    var carryover = new DrainCarryover(base, InventoryChanges.previewChange(base, change));
    change.getSwitchIndexesList().forEach(carryover::restoreDrains);
    for (int index : change.getLinkIndexesList()) {
      carryover.endForeignDrain(2 * index);
      carryover.endForeignDrain(2 * index + 1);
    }
    return carryover.encodeChange(change);
  }

  /** A switch that returns with another dpid has a new index. Its own drain does not return. */
  private void restoreDrains(int switchIndex) {
    String id = merged.getSwitch(switchIndex).id();
    if (base.findSwitch(id) >= 0) {
      return;
    }
    Set<Integer> ports = new HashSet<>();
    for (int previous : removedSwitchesById.getOrDefault(id, List.of())) {
      ports.addAll(base.getSwitchAttributes(previous).drainedPorts());
      getPorts(previous).clear();
    }
    ports.remove(Drains.WHOLE_SWITCH);
    getPorts(switchIndex).addAll(ports);
  }

  private void endForeignDrain(int link) {
    if (link >= base.getDirectedLinkCount() || base.isLinkRemoved(link)) {
      Set<Integer> ports = getPorts(merged.getSource(link));
      if (ports.contains(merged.getSourcePort(link)) && !hasExisted(link)) {
        ports.remove(merged.getSourcePort(link));
      }
    }
  }

  private boolean hasExisted(int link) {
    int source = merged.getSource(link);
    String targetId = merged.getSwitch(merged.getTarget(link)).id();
    return IntStream.concat(
            IntStream.of(source).filter(index -> index < base.getSwitchCount()),
            removedSwitchesById.getOrDefault(merged.getSwitch(source).id(), List.of()).stream()
                .mapToInt(Integer::intValue))
        .flatMap(index -> IntStream.of(base.findRemovedLinks(index, merged.getSourcePort(link))))
        .anyMatch(removed ->
            base.getTargetPort(removed) == merged.getTargetPort(link)
                && base.getSwitch(base.getTarget(removed)).id().equals(targetId));
  }

  private Set<Integer> getPorts(int switchIndex) {
    return portsBySwitch.computeIfAbsent(
        switchIndex, index -> new HashSet<>(merged.getSwitchAttributes(index).drainedPorts()));
  }

  private InventoryChange encodeChange(InventoryChange change) {
    portsBySwitch
        .entrySet()
        .removeIf(entry ->
            entry.getValue().equals(merged.getSwitchAttributes(entry.getKey()).drainedPorts()));
    InventoryChange.Builder adjusted = change.toBuilder().clearSwitchAttributes();
    change.getSwitchAttributesList().stream()
        .filter(stored -> !portsBySwitch.containsKey(stored.getSwitchIndex()))
        .forEach(adjusted::addSwitchAttributes);
    portsBySwitch.forEach((index, ports) ->
        adjusted.addSwitchAttributes(
            InventoryAttributeCodec.encodeSwitch(
                index, merged.getSwitchAttributes(index).withDrainedPorts(ports))));
    return adjusted.build();
  }
}
