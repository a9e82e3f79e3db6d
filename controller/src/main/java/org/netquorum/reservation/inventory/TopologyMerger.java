package org.netquorum.reservation.inventory;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.api.ApiException;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.inventory.LinkAttributes;
import org.netquorum.inventory.RegionNames;
import org.netquorum.inventory.SwitchAttributes;
import org.netquorum.reservation.Arguments;
import org.netquorum.reservation.state.InventoryAttributeCodec;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.StoredLinkAttributes;

/** Validates a topology against the inventory, and computes the change that adds it. */
public final class TopologyMerger {
  private static final int MAX_SWITCHES = 1_000_000;
  private static final int MAX_LINKS = 4_000_000;
  static final long MAX_CAPACITY_MBPS = 1_000_000_000;
  private static final long MAX_DELAY_MICROS = 10_000_000;

  private final Inventory base;
  private final InventoryChange.Builder change = InventoryChange.newBuilder();
  private final Object2IntOpenHashMap<String> listedSwitches = new Object2IntOpenHashMap<>();
  private final LongOpenHashSet listedDpids = new LongOpenHashSet();
  private final LongOpenHashSet listedPorts = new LongOpenHashSet();
  private int switchCount;
  private int linkCount;

  private TopologyMerger(Inventory base) {
    this.base = base;
    switchCount = base.getSwitchCount();
    linkCount = base.getDirectedLinkCount() / 2;
  }

  /**
   * Throws {@code INVALID_ARGUMENT}, naming the element and value, if the topology does not fit
   * {@code base}, and {@code ALREADY_EXISTS} if it would change an element with {@code expect_new}.
   */
  public static InventoryChange computeChange(
      Inventory base, Topology topology, List<String> memberRegions) {
    TopologyMerger merger = new TopologyMerger(base);
    for (int position = 0; position < topology.getNodesCount(); position++) {
      merger.addNode("nodes[" + position + "].", topology.getNodes(position));
    }
    for (int position = 0; position < topology.getLinksCount(); position++) {
      merger.addLink("links[" + position + "].", topology.getLinks(position));
    }
    Arguments.checkRange("the switch count", merger.switchCount, 0, MAX_SWITCHES);
    Arguments.checkRange("the link count", merger.linkCount, 0, MAX_LINKS);
    InventoryChange change = merger.change.setBaseRevision(base.getRevision()).build();
    Inventory merged = InventoryChanges.previewChange(base, change);
    if (change.getRegionsCount() > 0) {
      checkRegionSpellings(merged, change, memberRegions);
    }
    if (change.getLinkAttributesCount() > 0) {
      checkRiskGroupSpellings(merged, change);
    }
    checkAccessPorts(merged, change);
    return change;
  }

  private static void checkAccessPorts(Inventory merged, InventoryChange change) {
    IntStream changedSwitchLinks =
        change.getSwitchAttributesList().stream()
            .flatMapToInt(stored -> IntStream.of(merged.getOutgoingLinks(stored.getSwitchIndex())));
    IntStream changedLinks =
        change.getLinkIndexesList().stream()
            .flatMapToInt(index -> IntStream.of(2 * index, 2 * index + 1));
    for (int link : IntStream.concat(changedSwitchLinks, changedLinks).toArray()) {
      if (merged
          .getSwitchAttributes(merged.getSource(link))
          .accessCapacitiesMbps()
          .containsKey(merged.getSourcePort(link))) {
        throw Arguments.createError(
            "the link %s starts at one of the access_ports; remove the link, or clear \"access_ports.%s\""
                .formatted(
                    describeLink(merged, link),
                    Integer.toUnsignedString(merged.getSourcePort(link))));
      }
    }
  }

  private static void checkRegionSpellings(
      Inventory merged, InventoryChange change, List<String> memberRegions) {
    RegionNames regions =
        new RegionNames(
            Stream.concat(
                memberRegions.stream(),
                IntStream.range(0, merged.getSwitchCount())
                    .filter(index -> !merged.isSwitchRemoved(index))
                    .mapToObj(index -> merged.getSwitch(index).region())));
    for (int position = 0; position < change.getRegionsCount(); position++) {
      String conflict = regions.describeConflict(change.getRegions(position));
      if (conflict != null && !memberRegions.contains(change.getRegions(position))) {
        throw Arguments.createError(
            "region \"%s\" of switch \"%s\" %s"
                .formatted(change.getRegions(position), change.getSwitchIds(position), conflict));
      }
    }
  }

  /** Two spellings would be two groups, and both paths of a reservation could share the risk. */
  private static void checkRiskGroupSpellings(Inventory merged, InventoryChange change) {
    RegionNames groups =
        new RegionNames(
            IntStream.range(0, merged.getDirectedLinkCount() / 2)
                .filter(index -> !merged.isLinkRemoved(2 * index))
                .boxed()
                .flatMap(index -> merged.getLinkAttributes(2 * index).riskGroups().stream()));
    for (StoredLinkAttributes changed : change.getLinkAttributesList()) {
      for (String name : changed.getRiskGroupsList()) {
        String conflict = groups.describeConflict("risk group", name);
        if (conflict != null) {
          throw Arguments.createError(
              "\"%s\" of the link %s %s"
                  .formatted(name, describeLink(merged, 2 * changed.getLinkIndex()), conflict));
        }
      }
    }
  }

  /** Returns the node with the stored values of the fields that it omits. */
  private Node completeNode(String prefix, Node listed) {
    int index = base.findSwitch(listed.getId());
    if (index < 0) {
      if (!listed.hasDpid()) {
        throw Arguments.createError(
            prefix + "dpid is required for the new switch \"" + listed.getId() + "\"");
      }
      return listed;
    }
    Inventory.Switch stored = base.getSwitch(index);
    Node node =
        Node.newBuilder()
            .setDpid(stored.dpid())
            .setRegion(stored.region())
            .mergeFrom(listed)
            .build();
    if (listed.getExpectNew()
        && (node.getDpid() != stored.dpid() || !node.getRegion().equals(stored.region()))) {
      throw createConflictError(prefix, "switch \"" + stored.id() + "\"");
    }
    return node;
  }

  private static ApiException createConflictError(String prefix, String element) {
    return new ApiException(
        Reason.ALREADY_EXISTS,
        prefix + "expect_new is set, but the " + element + " is stored with other values");
  }

  /** {@code known} is a direction of the stored link, or -1 for a new link. */
  private Link completeLink(String prefix, Link listed, int known) {
    if (listed.hasCapacityMbps() && listed.hasDelayUs()) {
      return listed;
    }
    if (known < 0) {
      throw Arguments.createError(
          "%s%s is required for the new link from \"%s\" to \"%s\""
              .formatted(
                  prefix,
                  listed.hasCapacityMbps() ? "delay_us" : "capacity_mbps",
                  listed.getSource(),
                  listed.getTarget()));
    }
    return Link.newBuilder()
        .setCapacityMbps(base.getCapacityMbps(known))
        .setDelayUs(base.getDelayMicros(known))
        .mergeFrom(listed)
        .build();
  }

  private void addNode(String prefix, Node listed) {
    Arguments.checkName(prefix + "id", listed.getId());
    Node node = completeNode(prefix, listed);
    Arguments.checkName(prefix + "region", node.getRegion());
    int known = findKnownSwitch(node);
    int index = known >= 0 ? known : switchCount++;
    if (listedSwitches.containsKey(node.getId())) {
      throw Arguments.createError(prefix + "id \"" + node.getId() + "\" is listed twice");
    }
    String dpid = prefix + "dpid " + Long.toUnsignedString(node.getDpid());
    if (known >= 0 && base.getSwitch(known).dpid() != node.getDpid()) {
      throw Arguments.createError(
          dpid
              + " differs from dpid "
              + Long.toUnsignedString(base.getSwitch(known).dpid())
              + " of switch \""
              + node.getId()
              + "\", which cannot change");
    }
    int holder = base.findSwitchByDpid(node.getDpid());
    if (known < 0 && holder >= 0 && base.isSwitchRemoved(holder)) {
      throw Arguments.createError(
          "%s belongs to the removed switch \"%s\"; use that id or another dpid"
              .formatted(dpid, base.getSwitch(holder).id()));
    }
    if (!listedDpids.add(node.getDpid()) || holder != known) {
      throw Arguments.createError(
          dpid + " of switch \"" + node.getId() + "\" belongs to another switch");
    }
    listedSwitches.put(node.getId(), index);
    boolean isPresent = known >= 0 && !base.isSwitchRemoved(known);
    if (!isPresent || !node.getRegion().equals(base.getSwitch(known).region())) {
      change
          .addSwitchIndexes(index)
          .addSwitchIds(node.getId())
          .addDpids(node.getDpid())
          .addRegions(node.getRegion());
    }
    // A switch that returns after its removal starts without attributes, like a new one.
    SwitchAttributes stored = base.getSwitchAttributes(index);
    SwitchAttributes attributes =
        ApiAttributes.mergeSwitch(prefix, isPresent ? stored : SwitchAttributes.NONE, listed);
    if (!attributes.equals(stored)) {
      if (isPresent && listed.getExpectNew()) {
        throw createConflictError(prefix, "switch \"" + node.getId() + "\"");
      }
      change.addSwitchAttributes(InventoryAttributeCodec.encodeSwitch(index, attributes));
    }
  }

  /** A removed switch gets its index back, and with it its ownership epoch and label cursors. */
  private int findKnownSwitch(Node node) {
    int present = base.findSwitch(node.getId());
    int holder = base.findSwitchByDpid(node.getDpid());
    return present < 0 && holder >= 0 && base.getSwitch(holder).id().equals(node.getId())
        ? holder
        : present;
  }

  private void addLink(String prefix, Link link) {
    int source = resolveEnd(prefix + "source", link.getSource(), link.getSourcePort());
    int target = resolveEnd(prefix + "target", link.getTarget(), link.getTargetPort());
    if (source == target) {
      throw Arguments.createError(prefix + "target \"" + link.getTarget() + "\" equals its source");
    }
    Arguments.checkRange(prefix + "capacity_mbps", link.getCapacityMbps(), 0, MAX_CAPACITY_MBPS);
    Arguments.checkRange(prefix + "delay_us", link.getDelayUs(), 0, MAX_DELAY_MICROS);
    int forward = findKnownLink(source, link.getSourcePort());
    int reverse = findKnownLink(target, link.getTargetPort());
    if (forward < 0 && reverse < 0) {
      forward = findRemovedLink(source, target, link);
      reverse = forward < 0 ? -1 : forward ^ 1;
    }
    boolean isNew = forward < 0 && reverse < 0;
    if (!isNew && forward != (reverse ^ 1)) {
      throw Arguments.createError(
          prefix
              + (forward >= 0 ? "source_port" : "target_port")
              + " belongs to the link "
              + describeLink(base, forward >= 0 ? forward : reverse)
              + "; remove that link first");
    }
    int index = isNew ? linkCount++ : forward / 2;
    int storedLink = findKnownLink(source, link.getSourcePort());
    Link values = completeLink(prefix, link, storedLink);
    boolean changesGraph =
        storedLink < 0
            || values.getCapacityMbps() != base.getCapacityMbps(storedLink)
            || values.getDelayUs() != base.getDelayMicros(storedLink);
    LinkAttributes stored = base.getLinkAttributes(2 * index);
    LinkAttributes attributes =
        ApiAttributes.mergeLink(prefix, storedLink < 0 ? LinkAttributes.NONE : stored, link);
    if (link.getExpectNew() && storedLink >= 0 && (changesGraph || !attributes.equals(stored))) {
      throw createConflictError(prefix, "link " + describeLink(base, storedLink));
    }
    if (changesGraph) {
      // A known link keeps the order of its ends.
      boolean isReversed = !isNew && forward % 2 == 1;
      change
          .addLinkIndexes(index)
          .addLinkSwitches(isReversed ? target : source)
          .addLinkSwitches(isReversed ? source : target)
          .addLinkPorts(isReversed ? link.getTargetPort() : link.getSourcePort())
          .addLinkPorts(isReversed ? link.getSourcePort() : link.getTargetPort())
          .addCapacitiesMbps(values.getCapacityMbps())
          .addDelaysMicros((int) values.getDelayUs());
    }
    if (!attributes.equals(stored)) {
      change.addLinkAttributes(InventoryAttributeCodec.encodeLink(index, attributes));
    }
  }

  static String describeLink(Inventory inventory, int link) {
    return "from \""
        + inventory.getSwitch(inventory.getSource(link)).id()
        + "\" port "
        + Integer.toUnsignedString(inventory.getSourcePort(link))
        + " to \""
        + inventory.getSwitch(inventory.getTarget(link)).id()
        + "\" port "
        + Integer.toUnsignedString(inventory.getTargetPort(link));
  }

  private int findKnownLink(int switchIndex, int port) {
    return switchIndex < base.getSwitchCount() ? base.findLink(switchIndex, port) : -1;
  }

  private int findRemovedLink(int source, int target, Link link) {
    if (source < base.getSwitchCount()) {
      for (int removed : base.findRemovedLinks(source, link.getSourcePort())) {
        if (base.getTarget(removed) == target
            && base.getTargetPort(removed) == link.getTargetPort()) {
          return removed;
        }
      }
    }
    return -1;
  }

  private int resolveEnd(String field, String id, int port) {
    int index = listedSwitches.getOrDefault(id, base.findSwitch(id));
    if (index < 0) {
      throw Arguments.createError(
          field + " \"" + id + "\" is neither a listed node nor a switch of the inventory");
    }
    Arguments.checkRange(field + "_port", Integer.toUnsignedLong(port), 1, Arguments.MAX_PORT);
    if (!listedPorts.add((long) index << 32 | Integer.toUnsignedLong(port))) {
      throw Arguments.createError(
          field
              + "_port "
              + Integer.toUnsignedString(port)
              + " of switch \""
              + id
              + "\" is used by two links");
    }
    return index;
  }
}
