package org.netquorum.model;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;

/**
 * An immutable version of the switches and links.
 *
 * <p>Indexes are dense and never change, since the inventory only grows. Link {@code i} has the
 * directed links {@code 2i} (source to target) and {@code 2i + 1}; {@code d ^ 1} reverses {@code
 * d}. A directed link also identifies the port on which it leaves its source switch.
 */
public final class Inventory {
  public static final Inventory EMPTY =
      new Inventory(0, List.of(), new int[0], new int[0], new long[0], new int[0]);

  /** A switch of the inventory. */
  public record Switch(String id, long dpid, String region) {}

  private final long revision;
  private final List<Switch> switches;
  private final int[] sources;
  private final int[] ports;
  private final long[] capacitiesMbps;
  private final int[] delaysMicros;
  private final Object2IntOpenHashMap<String> indexById;
  private final Long2IntOpenHashMap indexByDpid;
  private final int[][] outgoingLinks;
  private final EncodedIds encodedIds;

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
    this.revision = revision;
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
    outgoingLinks = new int[switches.size()][];
    for (int index = 0; index < switches.size(); index++) {
      indexById.put(switches.get(index).id(), index);
      indexByDpid.put(switches.get(index).dpid(), index);
      outgoingLinks[index] = new int[degrees[index]];
    }
    for (int link = sources.length - 1; link >= 0; link--) {
      outgoingLinks[sources[link]][--degrees[sources[link]]] = link;
    }
  }

  /** Returns the log index of the entry that created this version. */
  public long getRevision() {
    return revision;
  }

  public int getSwitchCount() {
    return switches.size();
  }

  public int getDirectedLinkCount() {
    return sources.length;
  }

  public Switch getSwitch(int switchIndex) {
    return switches.get(switchIndex);
  }

  public EncodedIds getEncodedIds() {
    return encodedIds;
  }

  /** Returns the switch index, or -1. */
  public int findSwitch(String id) {
    return indexById.getOrDefault(id, -1);
  }

  /** Returns the switch index, or -1. */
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
