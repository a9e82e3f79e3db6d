package org.netquorum.simulation;

import java.net.Inet4Address;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.netquorum.api.Link;
import org.netquorum.api.Match;
import org.netquorum.api.Node;
import org.netquorum.api.Payload;
import org.netquorum.api.Reservation;
import org.netquorum.api.Topology;
import org.netquorum.inventory.Inventory;
import org.netquorum.southbound.SwitchTables;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.GateRules;
import org.netquorum.switchmodel.Cabling;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.Forwarding;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.OpenFlow;
import org.netquorum.switchmodel.Packet;
import org.netquorum.switchmodel.PortId;

/**
 * The switches and the links between them. Direction {@code 2 * i} leads from the source of link
 * {@code i} to its target, and direction {@code 2 * i + 1} back.
 */
public final class DataPlane {
  public static final long UNREACHABLE = Long.MAX_VALUE / 2;

  /** The delay of a cable that the topology lacks. */
  private static final long DEFAULT_DELAY_MICROS = 10;

  private final SimulatedDeployment deployment;
  private final Topology topology;
  private final List<SimulatedSwitch> switches = new ArrayList<>();
  private final Map<String, Integer> switchIndexes = new HashMap<>();
  private final List<PortId> sourcePorts = new ArrayList<>();
  private final Map<PortId, Integer> directionsByPort = new HashMap<>();
  private final Cabling cabling = new Cabling(this::findDeclaredPeer);
  private final BitSet cutLinks = new BitSet();
  private final BitSet downLinks = new BitSet();

  DataPlane(SimulatedDeployment deployment) {
    this.deployment = deployment;
    topology = deployment.getSettings().topology();
    for (Node node : topology.getNodesList()) {
      switchIndexes.put(node.getId(), switches.size());
      switches.add(new SimulatedSwitch(deployment, switches.size()));
    }
    for (Link link : topology.getLinksList()) {
      addDirection(link.getSource(), link.getSourcePort());
      addDirection(link.getTarget(), link.getTargetPort());
    }
  }

  private void addDirection(String switchId, int portNumber) {
    PortId port = new PortId(getSwitchIndex(switchId), portNumber);
    directionsByPort.put(port, sourcePorts.size());
    sourcePorts.add(port);
    getSwitch(port.switchIndex()).setPortUp(portNumber, true);
  }

  private PortId findDeclaredPeer(PortId end) {
    Integer direction = directionsByPort.get(end);
    return direction == null ? null : sourcePorts.get(direction ^ 1);
  }

  /** Returns the real cables, whose faults change no carrier. */
  public Cabling getCabling() {
    return cabling;
  }

  /** Returns the port that {@code direction} leaves from. */
  public PortId getSourcePort(int direction) {
    return sourcePorts.get(direction);
  }

  /** Swaps the plugs that two directions leave from. Both links are down for {@code downMillis}. */
  public void swapCablesWithCarrierLoss(int direction, int otherDirection, long downMillis) {
    setLinkCut(direction / 2, true);
    setLinkCut(otherDirection / 2, true);
    cabling.swapCables(getSourcePort(direction), getSourcePort(otherDirection));
    deployment.getEvents().runFor(downMillis);
    setLinkCut(direction / 2, false);
    setLinkCut(otherDirection / 2, false);
  }

  /** Connects two ports that the topology lacks, and reports them as up. */
  public void addCable(PortId first, PortId second) {
    cabling.addCable(first, second);
    Stream.of(first, second)
        .forEach(end -> getSwitch(end.switchIndex()).setPortUp(end.port(), true));
  }

  /** Has the far end receive {@code packet} after the delay of the sender's link. */
  void transmitPacket(PortId sender, Packet packet) {
    if (cabling.carriesPacket(sender, packet)) {
      PortId end = cabling.getPeer(sender);
      SimulatedSwitch receiver = getSwitch(end.switchIndex());
      Integer direction = directionsByPort.get(sender);
      receiver
          .getTables()
          .schedule(
              direction == null ? DEFAULT_DELAY_MICROS : getLink(direction / 2).getDelayUs(),
              () -> {
                if (receiver.isPortUp(end.port())) {
                  receiver.getTables().model.receivePacket(packet.copyForPort(end.port()));
                }
              });
    }
  }

  public List<SimulatedSwitch> getSwitches() {
    return switches;
  }

  public SimulatedSwitch getSwitch(int switchIndex) {
    return switches.get(switchIndex);
  }

  public int getSwitchIndex(String switchId) {
    return switchIndexes.get(switchId);
  }

  public int getLinkCount() {
    return topology.getLinksCount();
  }

  public Link getLink(int linkIndex) {
    return topology.getLinks(linkIndex);
  }

  /** Returns the direction that leaves {@code switchId} on {@code port}. */
  public int getDirection(String switchId, int port) {
    return directionsByPort.get(new PortId(getSwitchIndex(switchId), port));
  }

  /** Returns the direction of the directed link {@code link} of a controller's inventory. */
  public int getDirection(Inventory inventory, int link) {
    return getDirection(
        inventory.getSwitch(inventory.getSource(link)).id(), inventory.getSourcePort(link));
  }

  public int getSourceSwitch(int direction) {
    return sourcePorts.get(direction).switchIndex();
  }

  public List<Integer> getDirections(Reservation reservation) {
    return reservation.getPathList().stream()
        .limit(Math.max(0, reservation.getPathCount() - 1))
        .map(hop -> getDirection(hop.getSwitch(), hop.getOutPort()))
        .toList();
  }

  /** Returns the directions of the path and of the standby path. */
  public List<Integer> getBookedDirections(Reservation reservation) {
    return Stream.of(reservation, ReservationDirections.selectStandby(reservation))
        .flatMap(each -> getDirections(each).stream())
        .toList();
  }

  /** Returns whether {@code direction} shares no link or transit switch with {@code path}. */
  public boolean isDisjoint(List<Integer> path, int direction) {
    List<Integer> transitSwitches = path.stream().skip(1).map(this::getSourceSwitch).toList();
    return !path.contains(direction)
        && !path.contains(direction ^ 1)
        && !transitSwitches.contains(getSourceSwitch(direction ^ 1));
  }

  /** Returns whether two disjoint paths meet the bound. It tries every simple path as the first. */
  public boolean hasPathPair(
      String sourceId, String destinationId, long maxDelayMicros, IntPredicate isUsable) {
    return listPaths(List.of(), getSwitchIndex(sourceId), getSwitchIndex(destinationId), isUsable)
        .filter(path ->
            !path.isEmpty()
                && path.stream().mapToLong(direction -> getLink(direction / 2).getDelayUs()).sum()
                    <= maxDelayMicros)
        .anyMatch(path ->
            computeMinDelayMicros(
                    sourceId, destinationId, isUsable.and(direction -> isDisjoint(path, direction)))
                <= maxDelayMicros);
  }

  private Stream<List<Integer>> listPaths(
      List<Integer> prefix, int current, int destination, IntPredicate isUsable) {
    if (current == destination) {
      return Stream.of(prefix);
    }
    return IntStream.range(0, sourcePorts.size())
        .filter(isUsable.and(direction -> getSourceSwitch(direction) == current))
        .filter(direction ->
            prefix.stream()
                .noneMatch(hop -> getSourceSwitch(hop) == getSourceSwitch(direction ^ 1)))
        .boxed()
        .flatMap(direction ->
            listPaths(
                Stream.concat(prefix.stream(), Stream.of(direction)).toList(),
                getSourceSwitch(direction ^ 1),
                destination,
                isUsable));
  }

  public boolean isLinkUp(int linkIndex) {
    return !downLinks.get(linkIndex);
  }

  public void setLinkCut(int linkIndex, boolean isCut) {
    cutLinks.set(linkIndex, isCut);
    updateCarrier(linkIndex);
  }

  public void setSwitchPowered(int switchIndex, boolean isPowered) {
    getSwitch(switchIndex).setPowered(isPowered);
    IntStream.range(0, getLinkCount()).forEach(this::updateCarrier);
  }

  private void updateCarrier(int linkIndex) {
    List<PortId> ends = sourcePorts.subList(2 * linkIndex, 2 * linkIndex + 2);
    boolean isUp =
        !cutLinks.get(linkIndex)
            && ends.stream().allMatch(end -> getSwitch(end.switchIndex()).isPowered());
    if (isUp != isLinkUp(linkIndex)) {
      downLinks.set(linkIndex, !isUp);
      ends.forEach(end -> getSwitch(end.switchIndex()).setPortUp(end.port(), isUp));
      deployment.notifyObservers(observer -> observer.onLinkChanged(linkIndex, isUp));
    }
  }

  /**
   * Returns the minimum delay over the usable directions (Bellman-Ford), or {@link #UNREACHABLE}.
   */
  public long computeMinDelayMicros(String sourceId, String destinationId, IntPredicate isUsable) {
    long[] delaysMicros = new long[switches.size()];
    Arrays.fill(delaysMicros, UNREACHABLE);
    delaysMicros[getSwitchIndex(sourceId)] = 0;
    int[] directions = IntStream.range(0, sourcePorts.size()).filter(isUsable).toArray();
    for (int round = 1; round < switches.size(); round++) {
      for (int direction : directions) {
        int target = getSourceSwitch(direction ^ 1);
        delaysMicros[target] =
            Math.min(
                delaysMicros[target],
                delaysMicros[getSourceSwitch(direction)] + getLink(direction / 2).getDelayUs());
      }
    }
    return delaysMicros[getSwitchIndex(destinationId)];
  }

  /** Returns the routes of {@link #traceIngressRules(SimulatedSwitch, Lookup)} in both lookups. */
  public List<PacketTrace> traceIngressRules(SimulatedSwitch source) {
    List<PacketTrace> traces = new ArrayList<>(traceIngressRules(source, Lookup.TABLES));
    if (source.getTables().model.getRoundEndMicros() != Long.MAX_VALUE) {
      traces.addAll(traceIngressRules(source, Lookup.CACHE));
    }
    return traces;
  }

  /** Returns the route from each rule of {@code source} that takes packets from an access port. */
  public List<PacketTrace> traceIngressRules(SimulatedSwitch source, Lookup lookup) {
    SwitchTables tables = source.getTables();
    return (lookup == Lookup.CACHE ? tables.model.listCachedRules() : tables.model.listRules())
        .stream()
            .filter(rule ->
                !directionsByPort.containsKey(
                        new PortId(source.getIndex(), (int) rule.match.getValue(Field.IN_PORT)))
                    && isReservationRule(tables.decodeRule(rule)))
            .map(rule -> followPacket(source.getIndex(), tables.model.traceRule(rule, lookup)))
            .toList();
  }

  /**
   * Returns the route of an active flow that satisfies the match or the binding label of {@code
   * reservation}. Its first switch forwards by the flow cache. The later ones use their tables,
   * which is the worst case for a path that has moved.
   */
  public PacketTrace tracePacket(Reservation reservation) {
    int source = getSwitchIndex(reservation.getSource());
    Packet packet = convertToModel(getIngressMatch(reservation)).createPacket();
    return followPacket(
        source, getSwitch(source).getTables().model.tracePacket(packet, Lookup.CACHE));
  }

  /**
   * Returns the route of a packet that the ingress sends on {@code direction} with {@code labels}.
   */
  public PacketTrace traceLabels(int direction, int[] labels, boolean isEthernet) {
    Packet packet = new Packet();
    for (int depth = labels.length - 1; depth >= 0; depth--) {
      if (isEthernet && depth == labels.length - 1) {
        packet = packet.encapsulateFrame().setField(Field.MPLS_LABEL, labels[depth]);
      } else {
        packet.pushLabel(labels[depth]);
      }
    }
    PortId arrival = cabling.getPeer(getSourcePort(direction));
    return followPacket(
        arrival.switchIndex(),
        getSwitch(arrival.switchIndex())
            .getTables()
            .model
            .tracePacket(packet.copyForPort(arrival.port()), Lookup.TABLES));
  }

  public boolean isDelivered(Reservation reservation, PacketTrace trace) {
    return trace.result() == PacketTrace.Result.DELIVERED
        && trace.lastSwitch() == getSwitchIndex(reservation.getDestination())
        && trace.egressPort() == getEgressPort(reservation);
  }

  public static int getEgressPort(Reservation reservation) {
    return reservation.hasMatch() ? reservation.getMatch().getEgressPort() : FlowRule.LOCAL_PORT;
  }

  public static FlowMatch getIngressMatch(Reservation reservation) {
    if (reservation.getPayload() == Payload.ETHERNET) {
      return FlowMatch.ofEthernet(
          reservation.getMatch().getInPort(), reservation.getMatch().getVlan());
    }
    return reservation.hasMatch()
        ? convertMatch(reservation.getMatch())
        : FlowMatch.ofLabel(0, reservation.getBindingLabel());
  }

  /** Converts an IPv4 match. */
  public static FlowMatch convertMatch(Match match) {
    Prefix source = Prefix.parse(match.getIpv4Source());
    Prefix destination = Prefix.parse(match.getIpv4Destination());
    return new FlowMatch(
        match.getInPort(),
        0,
        match.getVlan(),
        source.address(),
        source.length(),
        destination.address(),
        destination.length());
  }

  private record Prefix(int address, int length) {
    static Prefix parse(String text) {
      String[] parts = (text.isEmpty() ? "0.0.0.0/0" : text).split("/", 2);
      return new Prefix(
          ByteBuffer.wrap(Inet4Address.ofLiteral(parts[0]).getAddress()).getInt(),
          Integer.parseInt(parts[1]));
    }
  }

  /** Converts the match of a reservation. That of an Ethernet service selects its IPv4 frames. */
  static org.netquorum.switchmodel.FlowMatch convertToModel(FlowMatch match) {
    var converted =
        org.netquorum.switchmodel.FlowMatch.ANY
            .withField(Field.IN_PORT, match.inPort(), match.inPort() == 0 ? 0 : -1)
            .withField(
                Field.VLAN, match.vlan() | OpenFlow.VLAN_PRESENT, match.vlan() == 0 ? 0 : -1);
    return match.isMpls()
        ? converted
            .withField(Field.ETHER_TYPE, OpenFlow.ETHER_TYPE_MPLS)
            .withField(Field.MPLS_LABEL, match.label())
        : converted
            .withField(Field.ETHER_TYPE, OpenFlow.ETHER_TYPE_IPV4)
            .withField(
                Field.IPV4_SOURCE, match.sourceAddress(), -1L << (32 - match.sourcePrefixLength()))
            .withField(
                Field.IPV4_DESTINATION,
                match.destinationAddress(),
                -1L << (32 - match.destinationPrefixLength()));
  }

  private PacketTrace followPacket(int sourceIndex, Forwarding ingress) {
    List<Integer> directions = new ArrayList<>();
    BitSet visitedSwitches = new BitSet();
    int switchIndex = sourceIndex;
    Forwarding forwarding = ingress;
    Forwarding.Output output = null;
    PacketTrace.Result result = null;
    Set<PacketTrace.RuleLocation> pathRules = new LinkedHashSet<>();
    while (result == null) {
      for (var modelRule : forwarding.rules()) {
        FlowRule rule = getSwitch(switchIndex).getTables().decodeRule(modelRule);
        if (!SwitchTables.isStaticRule(rule)) {
          pathRules.add(new PacketTrace.RuleLocation(switchIndex, rule.getKey()));
        }
      }
      output = forwarding.outputs().isEmpty() ? null : forwarding.outputs().getFirst();
      PortId sender = output == null ? null : new PortId(switchIndex, output.port());
      Integer direction = directionsByPort.get(sender);
      if (visitedSwitches.get(switchIndex)) {
        result = PacketTrace.Result.LOOP;
      } else if (output == null && isGated(switchIndex, forwarding)) {
        result = PacketTrace.Result.GATED;
      } else if (output == null) {
        result =
            findReservationRule(switchIndex, forwarding) == null
                ? PacketTrace.Result.TABLE_MISS
                : PacketTrace.Result.DROP_RULE;
      } else if (forwarding.outputs().size() > 1
          || (direction == null) != (output.packet().getLabelCount() == 0)) {
        result = PacketTrace.Result.WRONG_ENCAPSULATION;
      } else if (direction == null) {
        result = PacketTrace.Result.DELIVERED;
      } else {
        visitedSwitches.set(switchIndex);
        directions.add(direction);
        PortId arrival = cabling.getPeer(sender);
        switchIndex = arrival.switchIndex();
        forwarding =
            getSwitch(switchIndex)
                .getTables()
                .model
                .tracePacket(output.packet().copyForPort(arrival.port()), Lookup.TABLES);
      }
    }
    FlowRule ingressRule = findReservationRule(sourceIndex, ingress);
    long rateKbps = ingress.meter() == null ? Integer.MAX_VALUE : ingress.meter().getRateKbps();
    return new PacketTrace(
        result,
        ingressRule,
        ingressRule == null ? 0 : rateKbps,
        directions,
        switchIndex,
        output == null ? 0 : output.port(),
        pathRules);
  }

  private boolean isGated(int switchIndex, Forwarding forwarding) {
    return forwarding.rules().stream()
        .map(getSwitch(switchIndex).getTables()::decodeRule)
        .anyMatch(rule -> GateRules.isGateKey(rule.getKey()));
  }

  private FlowRule findReservationRule(int switchIndex, Forwarding forwarding) {
    return forwarding.rules().stream()
        .map(getSwitch(switchIndex).getTables()::decodeRule)
        .filter(DataPlane::isReservationRule)
        .findFirst()
        .orElse(null);
  }

  private static boolean isReservationRule(FlowRule rule) {
    return !SwitchTables.isStaticRule(rule) && !SwitchTables.isSharedKey(rule.getKey());
  }
}
