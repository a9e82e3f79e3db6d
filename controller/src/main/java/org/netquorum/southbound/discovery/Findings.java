package org.netquorum.southbound.discovery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.netquorum.api.DiscoveredLinks;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.model.PathOverhead;
import org.netquorum.southbound.discovery.wire.SwitchArrivals;

/**
 * The outcome of one run.
 *
 * @param unknownDpids the connected switches that have no owner
 * @param switches those that have completed the run
 * @param incompleteDpids those of {@code switches} that may have discarded frames
 */
public record Findings(
    LongSet unknownDpids, List<SwitchArrivals> switches, LongSet incompleteDpids) {
  private record Port(long dpid, int number) {
    static final Comparator<Port> ORDER =
        Comparator.comparing(Port::dpid, Long::compareUnsigned)
            .thenComparing(Port::number, Integer::compareUnsigned);
  }

  private record Cable(Port source, Port target) {
    Cable reverse() {
      return new Cable(target, source);
    }
  }

  /**
   * Lists the cables that {@code inventory} lacks. A cable needs a frame in each direction, which
   * no single host can forge, and ports that lead nowhere else, as those on a shared segment do.
   */
  public DiscoveredLinks compareWith(Inventory inventory) {
    Map<Cable, Integer> targetSpeedsMbps = new HashMap<>();
    LongSet scannedDpids = new LongOpenHashSet();
    for (SwitchArrivals arrivals : switches) {
      scannedDpids.add(arrivals.getDpid());
      for (int index = 0; index < arrivals.getPortsCount(); index++) {
        targetSpeedsMbps.put(
            new Cable(
                new Port(arrivals.getSenderDpids(index), arrivals.getSenderPorts(index)),
                new Port(arrivals.getDpid(), arrivals.getPorts(index))),
            arrivals.getSpeedsMbps(index));
      }
    }
    scannedDpids.removeAll(incompleteDpids);
    List<Cable> cables =
        targetSpeedsMbps.keySet().stream()
            .filter(cable -> targetSpeedsMbps.containsKey(cable.reverse()))
            .toList();
    Multiset<Port> cabledPorts = HashMultiset.create();
    cables.forEach(cable -> cabledPorts.add(cable.source()));

    DiscoveredLinks.Builder result = DiscoveredLinks.newBuilder();
    Set<Long> listedDpids = new TreeSet<>(Long::compareUnsigned);
    listedDpids.addAll(unknownDpids);
    cables.stream()
        .filter(cable -> Long.compareUnsigned(cable.source().dpid(), cable.target().dpid()) < 0)
        .filter(cable -> cabledPorts.count(cable.source()) + cabledPorts.count(cable.target()) == 2)
        .filter(cable -> !isInInventory(inventory, cable))
        .sorted(Comparator.comparing(Cable::source, Port.ORDER))
        .forEachOrdered(cable -> {
          listedDpids.add(cable.source().dpid());
          listedDpids.add(cable.target().dpid());
          result.addLinks(
              createLink(
                  inventory,
                  cable,
                  targetSpeedsMbps.getOrDefault(cable.reverse(), 0),
                  targetSpeedsMbps.getOrDefault(cable, 0)));
        });
    for (long dpid : listedDpids) {
      result.addNodes(Node.newBuilder().setId(getSwitchId(inventory, dpid)).setDpid(dpid));
      if (inventory.findSwitchByDpid(dpid) < 0 && !scannedDpids.contains(dpid)) {
        result.addSkippedSwitches(getSwitchId(inventory, dpid));
      }
    }
    for (int index = 0; index < inventory.getSwitchCount(); index++) {
      Inventory.Switch known = inventory.getSwitch(index);
      if (!inventory.isSwitchRemoved(index) && !scannedDpids.contains(known.dpid())) {
        result.addSkippedSwitches(known.id());
      }
    }
    return result.build();
  }

  private static Link createLink(
      Inventory inventory, Cable cable, int sourceSpeedMbps, int targetSpeedMbps) {
    Link.Builder link =
        Link.newBuilder()
            .setSource(getSwitchId(inventory, cable.source().dpid()))
            .setSourcePort(cable.source().number())
            .setTarget(getSwitchId(inventory, cable.target().dpid()))
            .setTargetPort(cable.target().number());
    IntStream.of(sourceSpeedMbps, targetSpeedMbps).filter(speedMbps -> speedMbps > 0).min().stream()
        .mapToLong(speedMbps ->
            PathOverhead.computeCapacityMbps(
                speedMbps, Payload.ETHERNET, PathOverhead.MIN_FRAME_BYTES))
        .filter(capacityMbps -> capacityMbps > 0)
        .forEach(link::setCapacityMbps);
    return link.build();
  }

  private static boolean isInInventory(Inventory inventory, Cable cable) {
    int source = inventory.findSwitchByDpid(cable.source().dpid());
    int link = source < 0 ? -1 : inventory.findLink(source, cable.source().number());
    return link >= 0
        && inventory.getSwitch(inventory.getTarget(link)).dpid() == cable.target().dpid()
        && inventory.getTargetPort(link) == cable.target().number();
  }

  /** A removed switch keeps its id, which alone can take its dpid. */
  private static String getSwitchId(Inventory inventory, long dpid) {
    int index = inventory.findSwitchByDpid(dpid);
    return index < 0 ? "dpid-%016x".formatted(dpid) : inventory.getSwitch(index).id();
  }
}
