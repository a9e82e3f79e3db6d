package org.netquorum.inventory;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An immutable version of the switches and links.
 *
 * <p>Indexes are dense and never change: a removed switch or link keeps its index, and gets it back
 * when it is added again. Link {@code i} has the directed links {@code 2i} (source to target) and
 * {@code 2i + 1}; {@code d ^ 1} reverses {@code d}. A directed link also identifies the port on
 * which it leaves its source switch.
 *
 * <p>The <em>graph</em> is the switches and links with their regions, capacities and delays. A
 * version that differs only in its <em>attributes</em> shares the graph of its predecessor.
 */
public final class Inventory {
  private static final AttributeTable<SwitchAttributes> NO_SWITCH_ATTRIBUTES =
      new AttributeTable<>(SwitchAttributes.NONE, SwitchAttributes::estimateBytes);
  private static final AttributeTable<LinkAttributes> NO_LINK_ATTRIBUTES =
      new AttributeTable<>(LinkAttributes.NONE, LinkAttributes::estimateBytes);

  public static final Inventory EMPTY =
      new Inventory(0, List.of(), new int[0], new int[0], new long[0], new int[0]);

  /** A switch of the inventory. */
  public record Switch(String id, long dpid, String region) {}

  private final long revision;
  private final long logIndex;
  private final AttributeTable<SwitchAttributes> switchAttributes;
  private final AttributeTable<LinkAttributes> linkAttributes;
  private final long graphRevision;
  private final List<Switch> switches;
  private final int[] sources;
  private final int[] ports;
  private final long[] capacitiesMbps;
  private final int[] delaysMicros;
  private final Object2IntOpenHashMap<String> indexById;
  private final Long2IntOpenHashMap indexByDpid;
  private final Map<String, int[]> removedIndexesById;
  private final BitSet removedSwitches;
  private final BitSet removedLinks;
  private final int[][] allOutgoingLinks;
  private final int[][] outgoingLinks;
  private final EncodedIds encodedIds;
  private final Supplier<Drains> drains = Suppliers.memoize(() -> new Drains(this));
  private final Supplier<Set<String>> regions = Suppliers.memoize(this::collectRegions);
  private final Supplier<Set<String>> riskGroups = Suppliers.memoize(this::collectRiskGroups);

  /**
   * Takes ownership of the arrays. {@code sources} and {@code ports} are indexed by directed link,
   * {@code capacitiesMbps} and {@code delaysMicros} by link.
   */
  public Inventory(
      long revision,
      List<Switch> switches,
      int[] sources,
      int[] ports,
      long[] capacitiesMbps,
      int[] delaysMicros) {
    this(
        revision,
        switches,
        sources,
        ports,
        capacitiesMbps,
        delaysMicros,
        new BitSet(),
        new BitSet());
  }

  /** {@code removedLinks} is indexed by link, and includes all links of {@code removedSwitches}. */
  public Inventory(
      long revision,
      List<Switch> switches,
      int[] sources,
      int[] ports,
      long[] capacitiesMbps,
      int[] delaysMicros,
      BitSet removedSwitches,
      BitSet removedLinks) {
    this(
        revision,
        /* logIndex= */ 0,
        switches,
        sources,
        ports,
        capacitiesMbps,
        delaysMicros,
        removedSwitches,
        removedLinks);
  }

  /** The other constructors are for an inventory that no log entry created. */
  public Inventory(
      long revision,
      long logIndex,
      List<Switch> switches,
      int[] sources,
      int[] ports,
      long[] capacitiesMbps,
      int[] delaysMicros,
      BitSet removedSwitches,
      BitSet removedLinks) {
    this.revision = revision;
    this.logIndex = logIndex;
    graphRevision = revision;
    switchAttributes = NO_SWITCH_ATTRIBUTES;
    linkAttributes = NO_LINK_ATTRIBUTES;
    removedIndexesById = new HashMap<>();
    this.removedSwitches = removedSwitches;
    this.removedLinks = removedLinks;
    this.switches = List.copyOf(switches);
    this.sources = sources;
    this.ports = ports;
    this.capacitiesMbps = capacitiesMbps;
    this.delaysMicros = delaysMicros;
    encodedIds = new EncodedIds(switches);
    indexById = new Object2IntOpenHashMap<>(switches.size());
    indexByDpid = new Long2IntOpenHashMap(switches.size());
    int[] degrees = new int[switches.size()];
    for (int source : sources) {
      degrees[source]++;
    }
    allOutgoingLinks = new int[switches.size()][];
    for (int index = 0; index < switches.size(); index++) {
      if (!removedSwitches.get(index)) {
        indexById.put(switches.get(index).id(), index);
      } else {
        removedIndexesById.merge(
            switches.get(index).id(),
            new int[] {index},
            (first, second) ->
                IntStream.concat(Arrays.stream(first), Arrays.stream(second)).toArray());
      }
      indexByDpid.put(switches.get(index).dpid(), index);
      allOutgoingLinks[index] = new int[degrees[index]];
    }
    for (int link = sources.length - 1; link >= 0; link--) {
      allOutgoingLinks[sources[link]][--degrees[sources[link]]] = link;
    }
    outgoingLinks = allOutgoingLinks.clone();
    for (int link = 0; link < sources.length; link++) {
      int source = sources[link];
      if (removedLinks.get(link >> 1)
          && outgoingLinks[source].length == allOutgoingLinks[source].length) {
        outgoingLinks[source] =
            Arrays.stream(allOutgoingLinks[source])
                .filter(other -> !removedLinks.get(other >> 1))
                .toArray();
      }
    }
  }

  private Inventory(
      Inventory graph,
      long revision,
      long logIndex,
      AttributeTable<SwitchAttributes> switchAttributes,
      AttributeTable<LinkAttributes> linkAttributes) {
    this.revision = revision;
    this.logIndex = logIndex;
    this.switchAttributes = switchAttributes;
    this.linkAttributes = linkAttributes;
    graphRevision = graph.graphRevision;
    switches = graph.switches;
    sources = graph.sources;
    ports = graph.ports;
    capacitiesMbps = graph.capacitiesMbps;
    delaysMicros = graph.delaysMicros;
    indexById = graph.indexById;
    indexByDpid = graph.indexByDpid;
    removedIndexesById = graph.removedIndexesById;
    removedSwitches = graph.removedSwitches;
    removedLinks = graph.removedLinks;
    allOutgoingLinks = graph.allOutgoingLinks;
    outgoingLinks = graph.outgoingLinks;
    encodedIds = graph.encodedIds;
  }

  /** Returns a version with this graph and the given attributes, in constant time. */
  public Inventory withAttributes(
      long revision,
      long logIndex,
      AttributeTable<SwitchAttributes> switchAttributes,
      AttributeTable<LinkAttributes> linkAttributes) {
    return new Inventory(this, revision, logIndex, switchAttributes, linkAttributes);
  }

  /** Returns whether only changes of attributes lie between this version and {@code other}. */
  @SuppressWarnings("ReferenceEquality") // Each graph has its own arrays.
  public boolean sharesGraph(Inventory other) {
    return sources == other.sources && capacitiesMbps == other.capacitiesMbps;
  }

  /** Returns the sequence number of the decision that last changed the graph. */
  public long getGraphRevision() {
    return graphRevision;
  }

  /** Returns the attributes by switch index. */
  public AttributeTable<SwitchAttributes> getSwitchAttributeTable() {
    return switchAttributes;
  }

  /** Returns the attributes by link index, which is half of a directed link. */
  public AttributeTable<LinkAttributes> getLinkAttributeTable() {
    return linkAttributes;
  }

  public long estimateAttributeBytes() {
    return switchAttributes.getSizeBytes() + linkAttributes.getSizeBytes();
  }

  public SwitchAttributes getSwitchAttributes(int switchIndex) {
    return switchAttributes.get(switchIndex);
  }

  public boolean hasRegion(String name) {
    return regions.get().contains(name);
  }

  public boolean hasRiskGroup(String name) {
    return riskGroups.get().contains(name);
  }

  private Set<String> collectRegions() {
    return switches.stream().map(Switch::region).collect(Collectors.toSet());
  }

  private Set<String> collectRiskGroups() {
    return Arrays.stream(linkAttributes.findChangedIndexes(EMPTY.linkAttributes))
        .mapToObj(linkAttributes::get)
        .flatMap(attributes -> attributes.riskGroups().stream())
        .collect(Collectors.toSet());
  }

  public Drains getDrains() {
    return drains.get();
  }

  public LinkAttributes getLinkAttributes(int directedLink) {
    return linkAttributes.get(directedLink >> 1);
  }

  /** Returns the log index of the entry that created this version. */
  public long getLogIndex() {
    return logIndex;
  }

  /** Returns the sequence number of the decision that created this version. */
  public long getRevision() {
    return revision;
  }

  /** Returns the bound of the switch indexes, which includes removed switches. */
  public int getSwitchCount() {
    return switches.size();
  }

  /** Returns the bound of the directed links, which includes removed links. */
  public int getDirectedLinkCount() {
    return sources.length;
  }

  public int getPresentSwitchCount() {
    return switches.size() - removedSwitches.cardinality();
  }

  public int getPresentLinkCount() {
    return sources.length / 2 - removedLinks.cardinality();
  }

  public boolean isSwitchRemoved(int switchIndex) {
    return removedSwitches.get(switchIndex);
  }

  public boolean isLinkRemoved(int directedLink) {
    return removedLinks.get(directedLink >> 1);
  }

  public Switch getSwitch(int switchIndex) {
    return switches.get(switchIndex);
  }

  public EncodedIds getEncodedIds() {
    return encodedIds;
  }

  /** Returns the index of the switch that is not removed, or -1. */
  public int findSwitch(String id) {
    return indexById.getOrDefault(id, -1);
  }

  /**
   * Returns the removed switches whose id this present one has. The caller must not modify them.
   */
  public int[] findReplacedSwitches(int switchIndex) {
    return removedIndexesById.isEmpty() || isSwitchRemoved(switchIndex)
        ? IntArrays.EMPTY_ARRAY
        : removedIndexesById.getOrDefault(switches.get(switchIndex).id(), IntArrays.EMPTY_ARRAY);
  }

  /** Returns the switch index, or -1. It finds a removed switch, whose rules must be deleted. */
  public int findSwitchByDpid(long dpid) {
    return indexByDpid.getOrDefault(dpid, -1);
  }

  /** Returns the directed link that leaves the switch on {@code port}, or -1. */
  public int findLink(int switchIndex, int port) {
    for (int link : outgoingLinks[switchIndex]) {
      if (ports[link] == port) {
        return link;
      }
    }
    return -1;
  }

  /**
   * Returns the directed links that leave the switch, ascending. The caller must not modify them.
   */
  public int[] getOutgoingLinks(int switchIndex) {
    return outgoingLinks[switchIndex];
  }

  /** As {@link #getOutgoingLinks}, with the removed links, so that a link keeps its position. */
  public int[] getAllOutgoingLinks(int switchIndex) {
    return allOutgoingLinks[switchIndex];
  }

  /** Returns the removed directed links that left the switch on {@code port}. */
  public int[] findRemovedLinks(int switchIndex, int port) {
    return outgoingLinks[switchIndex].length == allOutgoingLinks[switchIndex].length
        ? IntArrays.EMPTY_ARRAY
        : Arrays.stream(allOutgoingLinks[switchIndex])
            .filter(link -> ports[link] == port && isLinkRemoved(link))
            .toArray();
  }

  public int getSource(int directedLink) {
    return sources[directedLink];
  }

  public int getTarget(int directedLink) {
    return sources[directedLink ^ 1];
  }

  public int getSourcePort(int directedLink) {
    return ports[directedLink];
  }

  public int getTargetPort(int directedLink) {
    return ports[directedLink ^ 1];
  }

  public long getCapacityMbps(int directedLink) {
    return capacitiesMbps[directedLink >> 1];
  }

  public int getDelayMicros(int directedLink) {
    return delaysMicros[directedLink >> 1];
  }

  public long getPathDelayMicros(int[] directedLinks) {
    long delayMicros = 0;
    for (int link : directedLinks) {
      delayMicros += getDelayMicros(link);
    }
    return delayMicros;
  }
}
