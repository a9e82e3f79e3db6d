package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.GraphEditor;
import org.netquorum.inventory.Inventory;
import org.netquorum.reservation.wire.InventoryChange;

/** Computes and applies the difference between two inventory versions. */
public final class InventoryChanges {
  private InventoryChanges() {}

  /** Returns the change that turns {@code base} into {@code target}, which must extend it. */
  public static InventoryChange computeChange(Inventory base, Inventory target) {
    InventoryChange.Builder change =
        InventoryChange.newBuilder().setBaseRevision(base.getRevision());
    for (int index = 0; index < target.getSwitchCount(); index++) {
      Inventory.Switch value = target.getSwitch(index);
      if (target.isSwitchRemoved(index) && !base.isSwitchRemoved(index)) {
        change.addRemovedSwitches(index);
      }
      if (index >= base.getSwitchCount()
          || !value.equals(base.getSwitch(index))
          || (base.isSwitchRemoved(index) && !target.isSwitchRemoved(index))) {
        change
            .addSwitchIndexes(index)
            .addSwitchIds(value.id())
            .addDpids(value.dpid())
            .addRegions(value.region());
      }
    }
    for (int link = 0; link < target.getDirectedLinkCount(); link += 2) {
      if (target.isLinkRemoved(link) && !base.isLinkRemoved(link)) {
        change.addRemovedLinks(link / 2);
      }
      if (link >= base.getDirectedLinkCount()
          || (base.isLinkRemoved(link) && !target.isLinkRemoved(link))
          || base.getCapacityMbps(link) != target.getCapacityMbps(link)
          || base.getDelayMicros(link) != target.getDelayMicros(link)) {
        change
            .addLinkIndexes(link / 2)
            .addLinkSwitches(target.getSource(link))
            .addLinkSwitches(target.getTarget(link))
            .addLinkPorts(target.getSourcePort(link))
            .addLinkPorts(target.getTargetPort(link))
            .addCapacitiesMbps(target.getCapacityMbps(link))
            .addDelaysMicros(target.getDelayMicros(link));
      }
    }
    for (int index :
        target.getSwitchAttributeTable().findChangedIndexes(base.getSwitchAttributeTable())) {
      change.addSwitchAttributes(
          InventoryAttributeCodec.encodeSwitch(index, target.getSwitchAttributes(index)));
    }
    for (int index :
        target.getLinkAttributeTable().findChangedIndexes(base.getLinkAttributeTable())) {
      change.addLinkAttributes(
          InventoryAttributeCodec.encodeLink(index, target.getLinkAttributes(2 * index)));
    }
    if (base.getSwitchCount() == 0 && target.getGraphRevision() != target.getRevision()) {
      change.setGraphRevision(target.getGraphRevision());
    }
    return change.build();
  }

  /** Returns whether {@code change} lists or removes a switch or a link. */
  public static boolean changesGraph(InventoryChange change) {
    return change.getSwitchIndexesCount()
            + change.getLinkIndexesCount()
            + change.getRemovedSwitchesCount()
            + change.getRemovedLinksCount()
        > 0;
  }

  /** Returns both directions of the links that {@code change} adds or changes, ascending. */
  static int[] listDirectedLinks(InventoryChange change) {
    return change.getLinkIndexesList().stream()
        .flatMapToInt(index -> IntStream.of(2 * index, 2 * index + 1))
        .sorted()
        .toArray();
  }

  public static boolean isEmpty(InventoryChange change) {
    return !changesGraph(change)
        && change.getSwitchAttributesCount() + change.getLinkAttributesCount() == 0;
  }

  /** Returns the heap by which {@code change} grows the attributes; negative if they shrink. */
  static long estimateAddedAttributeBytes(Inventory base, InventoryChange change) {
    return applyAttributes(base, base, change, 0, 0).estimateAttributeBytes()
        - base.estimateAttributeBytes();
  }

  /** Parses the data of a complete upload. Returns null if it is malformed. */
  static @Nullable InventoryChange parseChange(ByteString data) {
    try {
      return InventoryChange.parseFrom(data);
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  /** Returns whether {@code change} is well-formed, so that it can be applied to {@code base}. */
  static boolean isValid(Inventory base, InventoryChange change) {
    int listedSwitchCount = change.getSwitchIndexesCount();
    int listedLinkCount = change.getLinkIndexesCount();
    return change.getSwitchIdsCount() == listedSwitchCount
        && change.getDpidsCount() == listedSwitchCount
        && change.getRegionsCount() == listedSwitchCount
        && change.getLinkSwitchesCount() == 2 * listedLinkCount
        && change.getLinkPortsCount() == 2 * listedLinkCount
        && change.getCapacitiesMbpsCount() == listedLinkCount
        && change.getDelaysMicrosCount() == listedLinkCount
        && areDense(change.getSwitchIndexesList(), base.getSwitchCount())
        && areDense(change.getLinkIndexesList(), base.getDirectedLinkCount() / 2)
        && keepsIdentities(base, change)
        && areInRange(change.getLinkSwitchesList(), countSwitches(base, change))
        && areInRange(change.getRemovedSwitchesList(), countSwitches(base, change))
        && areInRange(change.getRemovedLinksList(), countLinks(base, change))
        && areInRange(change.getCapacitiesMbpsList(), Integer.MAX_VALUE)
        && areInRange(change.getDelaysMicrosList(), Integer.MAX_VALUE)
        && InventoryAttributeCodec.isValid(
            change, countSwitches(base, change), countLinks(base, change));
  }

  /** Returns whether each known switch keeps its id and dpid, and each known link its ends. */
  private static boolean keepsIdentities(Inventory base, InventoryChange change) {
    for (int position = 0; position < change.getSwitchIndexesCount(); position++) {
      int index = change.getSwitchIndexes(position);
      if (index < base.getSwitchCount()
          && (base.getSwitch(index).dpid() != change.getDpids(position)
              || !base.getSwitch(index).id().equals(change.getSwitchIds(position)))) {
        return false;
      }
    }
    for (int position = 0; position < change.getLinkSwitchesCount(); position++) {
      int link = 2 * change.getLinkIndexes(position / 2) + position % 2;
      if (link < base.getDirectedLinkCount()
          && (base.getSource(link) != change.getLinkSwitches(position)
              || base.getSourcePort(link) != change.getLinkPorts(position))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the {@code indexes} from {@code baseCount} are consecutive. */
  private static boolean areDense(List<Integer> indexes, int baseCount) {
    int nextIndex = baseCount;
    for (int index : indexes) {
      if (index < 0 || (index >= baseCount && index != nextIndex++)) {
        return false;
      }
    }
    return true;
  }

  private static boolean areInRange(List<? extends Number> values, long bound) {
    return values.stream().allMatch(value -> value.longValue() >= 0 && value.longValue() < bound);
  }

  /** Returns the bound of the switch indexes after {@code change}. */
  public static int countSwitches(Inventory base, InventoryChange change) {
    return change.getSwitchIndexesList().stream().reduce(base.getSwitchCount() - 1, Math::max) + 1;
  }

  /** Returns the bound of the link indexes after {@code change}. */
  public static int countLinks(Inventory base, InventoryChange change) {
    return change.getLinkIndexesList().stream()
            .reduce(base.getDirectedLinkCount() / 2 - 1, Math::max)
        + 1;
  }

  /** Returns the result of an undecided change, with the revision and log index of {@code base}. */
  public static Inventory previewChange(Inventory base, InventoryChange change) {
    return applyChange(base, change, base.getRevision(), base.getLogIndex());
  }

  /** A change of attributes alone shares the graph of {@code base}. */
  public static Inventory applyChange(
      Inventory base, InventoryChange change, long revision, long logIndex) {
    long graphRevision = change.hasGraphRevision() ? change.getGraphRevision() : revision;
    Inventory graph = changesGraph(change) ? buildGraph(base, change, graphRevision) : base;
    return applyAttributes(graph, base, change, revision, logIndex);
  }

  private static Inventory applyAttributes(
      Inventory graph, Inventory base, InventoryChange change, long revision, long logIndex) {
    return graph.withAttributes(
        revision,
        logIndex,
        base.getSwitchAttributeTable().withValues(InventoryAttributeCodec.decodeSwitches(change)),
        base.getLinkAttributeTable().withValues(InventoryAttributeCodec.decodeLinks(change)));
  }

  private static Inventory buildGraph(Inventory base, InventoryChange change, long revision) {
    GraphEditor editor = base.editGraph(countSwitches(base, change), countLinks(base, change));
    for (int position = 0; position < change.getSwitchIndexesCount(); position++) {
      editor.putSwitch(
          change.getSwitchIndexes(position),
          new Inventory.Switch(
              change.getSwitchIds(position),
              change.getDpids(position),
              change.getRegions(position).intern()));
    }
    for (int position = 0; position < change.getLinkIndexesCount(); position++) {
      int index = change.getLinkIndexes(position);
      for (int end = 0; end < 2; end++) {
        editor.setLinkEnd(
            2 * index + end,
            change.getLinkSwitches(2 * position + end),
            change.getLinkPorts(2 * position + end));
      }
      editor.putLink(index, change.getCapacitiesMbps(position), change.getDelaysMicros(position));
    }
    change.getRemovedSwitchesList().forEach(editor::removeSwitch);
    change.getRemovedLinksList().forEach(editor::removeLink);
    return editor.buildInventory(revision);
  }

  /**
   * Returns whether the directed {@code link} is present in {@code target} but not in {@code base}.
   */
  static boolean isLinkAdded(Inventory base, Inventory target, int link) {
    return !target.isLinkRemoved(link)
        && (link >= base.getDirectedLinkCount() || base.isLinkRemoved(link));
  }
}
