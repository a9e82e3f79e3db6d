package org.netquorum.inventory;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
  private final SwitchTable switches;
  private final LinkTable links;

  // Searches read these arrays of {@code links}, with one indirection less.
  private final int[] sources;
  private final int[] ports;
  private final long[] capacitiesMbps;
  private final int[] delaysMicros;
  private final Supplier<Drains> drains = Suppliers.memoize(() -> new Drains(this));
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
    this(
        revision,
        logIndex,
        revision,
        SwitchTable.EMPTY.withSwitches(switches, removedSwitches),
        LinkTable.EMPTY.withLinks(
            switches.size(), sources, ports, capacitiesMbps, delaysMicros, removedLinks),
        NO_SWITCH_ATTRIBUTES,
        NO_LINK_ATTRIBUTES);
  }

  private Inventory(
      long revision,
      long logIndex,
      long graphRevision,
      SwitchTable switches,
      LinkTable links,
      AttributeTable<SwitchAttributes> switchAttributes,
      AttributeTable<LinkAttributes> linkAttributes) {
    this.revision = revision;
    this.logIndex = logIndex;
    this.graphRevision = graphRevision;
    this.switches = switches;
    this.links = links;
    this.switchAttributes = switchAttributes;
    this.linkAttributes = linkAttributes;
    sources = links.sources();
    ports = links.ports();
    capacitiesMbps = links.capacitiesMbps();
    delaysMicros = links.delaysMicros();
  }

  /** Returns a version with this graph and the given attributes, in constant time. */
  public Inventory withAttributes(
      long revision,
      long logIndex,
      AttributeTable<SwitchAttributes> switchAttributes,
      AttributeTable<LinkAttributes> linkAttributes) {
    return new Inventory(
        revision, logIndex, graphRevision, switches, links, switchAttributes, linkAttributes);
  }

  /** Starts a change of the graph, after which the indexes have the given bounds. */
  public GraphEditor editGraph(int switchCount, int linkCount) {
    return new GraphEditor(this, switches, links, switchCount, linkCount);
  }

  Inventory withGraph(long revision, SwitchTable switches, LinkTable links) {
    return new Inventory(
        revision, logIndex, revision, switches, links, switchAttributes, linkAttributes);
  }

  /** Returns whether only changes of attributes lie between this version and {@code other}. */
  @SuppressWarnings("ReferenceEquality") // Each graph has its own table.
  public boolean sharesGraph(Inventory other) {
    return links == other.links;
  }

  /**
   * Returns the indexes of the switches that differ from those of {@code other}, or that only one
   * of the two has. Versions that share their switches need no comparison.
   */
  public BitSet findChangedSwitches(Inventory other) {
    return switches.findChangedIndexes(other.switches);
  }

  /**
   * As {@link #findChangedSwitches}, by link index. Attributes do not count. It takes 0.3 ms for
   * 400,000 links that share nothing.
   */
  public BitSet findChangedLinks(Inventory other) {
    return links.findChangedIndexes(other.links);
  }

  /** Returns the directed links of both versions whose delay or presence differs, ascending. */
  public IntStream findLinksAffectingPaths(Inventory other) {
    int linkCount = Math.min(sources.length, other.sources.length);
    return findChangedLinks(other).stream()
        .takeWhile(index -> 2 * index < linkCount)
        .filter(index ->
            delaysMicros[index] != other.delaysMicros[index]
                || isLinkRemoved(2 * index) != other.isLinkRemoved(2 * index))
        .flatMap(index -> IntStream.of(2 * index, 2 * index + 1));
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
    return switches.hasRegion(name);
  }

  public boolean hasRiskGroup(String name) {
    return riskGroups.get().contains(name);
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
    return switches.getCount();
  }

  /** Returns the bound of the directed links, which includes removed links. */
  public int getDirectedLinkCount() {
    return sources.length;
  }

  public int getPresentSwitchCount() {
    return switches.getCount() - switches.getRemovedCount();
  }

  public int getPresentLinkCount() {
    return sources.length / 2 - links.removed().cardinality();
  }

  public boolean isSwitchRemoved(int switchIndex) {
    return switches.isRemoved(switchIndex);
  }

  public boolean isLinkRemoved(int directedLink) {
    return links.removed().get(directedLink >> 1);
  }

  public Switch getSwitch(int switchIndex) {
    return switches.getSwitch(switchIndex);
  }

  public EncodedIds getEncodedIds() {
    return switches.getEncodedIds();
  }

  /** Returns the index of the switch that is not removed, or -1. */
  public int findSwitch(String id) {
    return switches.findById(id);
  }

  /**
   * Returns the removed switches whose id this present one has. The caller must not modify them.
   */
  public int[] findReplacedSwitches(int switchIndex) {
    return switches.findReplaced(switchIndex);
  }

  /** Returns the switch index, or -1. It finds a removed switch, whose rules must be deleted. */
  public int findSwitchByDpid(long dpid) {
    return switches.findByDpid(dpid);
  }

  /** Returns the directed link that leaves the switch on {@code port}, or -1. */
  public int findLink(int switchIndex, int port) {
    for (int link : links.outgoing()[switchIndex]) {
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
    return links.outgoing()[switchIndex];
  }

  /** As {@link #getOutgoingLinks}, with the removed links, so that a link keeps its position. */
  public int[] getAllOutgoingLinks(int switchIndex) {
    return links.allOutgoing()[switchIndex];
  }

  /** Returns the removed directed links that left the switch on {@code port}. */
  public int[] findRemovedLinks(int switchIndex, int port) {
    return links.outgoing()[switchIndex].length == links.allOutgoing()[switchIndex].length
        ? IntArrays.EMPTY_ARRAY
        : Arrays.stream(links.allOutgoing()[switchIndex])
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
