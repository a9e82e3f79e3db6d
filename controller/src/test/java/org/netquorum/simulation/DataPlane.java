package org.netquorum.simulation;

import java.net.Inet4Address;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.netquorum.api.Link;
import org.netquorum.api.Match;
import org.netquorum.api.Node;
import org.netquorum.api.Reservation;
import org.netquorum.api.Topology;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;

/**
 * The switches and the links between them. Direction {@code 2 * i} leads from the source of link
 * {@code i} to its target, and direction {@code 2 * i + 1} back.
 */
public final class DataPlane {
  public static final long UNREACHABLE = Long.MAX_VALUE / 2;

  private record LinkEnd(int switchIndex, int port) {}

  private final SimulatedDeployment deployment;
  private final Topology topology;
  private final List<SimulatedSwitch> switches = new ArrayList<>();
  private final Map<String, Integer> switchIndexes = new HashMap<>();
  private final List<LinkEnd> sourcePorts = new ArrayList<>();
  private final Map<LinkEnd, Integer> directionsByPort = new HashMap<>();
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
    LinkEnd port = new LinkEnd(getSwitchIndex(switchId), portNumber);
    directionsByPort.put(port, sourcePorts.size());
    sourcePorts.add(port);
    getSwitch(port.switchIndex()).setPortUp(portNumber, true);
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
    return directionsByPort.get(new LinkEnd(getSwitchIndex(switchId), port));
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
    List<LinkEnd> ends = sourcePorts.subList(2 * linkIndex, 2 * linkIndex + 2);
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

  /** Returns the route from each rule of {@code source} that takes packets from an access port. */
  public List<PacketTrace> traceIngressRules(SimulatedSwitch source) {
    return source.getTables().listRules().stream()
        .filter(rule ->
            !directionsByPort.containsKey(new LinkEnd(source.getIndex(), rule.match().inPort())))
        .map(rule -> traceRule(source.getIndex(), rule))
        .toList();
  }

  /**
   * Returns the route of a packet that satisfies the match or the binding label of {@code
   * reservation}.
   */
  public PacketTrace tracePacket(Reservation reservation) {
    int source = getSwitchIndex(reservation.getSource());
    return traceRule(source, getSwitch(source).getTables().findRule(getIngressMatch(reservation)));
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
    return reservation.hasMatch()
        ? convertMatch(reservation.getMatch())
        : FlowMatch.ofLabel(0, reservation.getBindingLabel());
  }

  /** Converts a match that has a destination prefix and no source prefix. */
  public static FlowMatch convertMatch(Match match) {
    String[] prefix = match.getIpv4Destination().split("/", 2);
    int address = ByteBuffer.wrap(Inet4Address.ofLiteral(prefix[0]).getAddress()).getInt();
    return new FlowMatch(
        match.getInPort(), 0, match.getVlan(), 0, 0, address, Integer.parseInt(prefix[1]));
  }

  private PacketTrace traceRule(int sourceIndex, FlowRule ingressRule) {
    List<Integer> directions = new ArrayList<>();
    BitSet visitedSwitches = new BitSet();
    int switchIndex = sourceIndex;
    FlowRule rule = ingressRule;
    PacketTrace.Result result = null;
    while (result == null) {
      Integer direction =
          rule == null ? null : directionsByPort.get(new LinkEnd(switchIndex, rule.outPort()));
      if (visitedSwitches.get(switchIndex)) {
        result = PacketTrace.Result.LOOP;
      } else if (rule == null) {
        result = PacketTrace.Result.TABLE_MISS;
      } else if (rule.isDropRule()) {
        result = PacketTrace.Result.DROP_RULE;
      } else if ((direction == null) != (rule.outLabel() == 0)) {
        result = PacketTrace.Result.WRONG_ENCAPSULATION;
      } else if (direction == null) {
        result = PacketTrace.Result.DELIVERED;
      } else {
        visitedSwitches.set(switchIndex);
        directions.add(direction);
        LinkEnd arrival = sourcePorts.get(direction ^ 1);
        switchIndex = arrival.switchIndex();
        rule =
            getSwitch(switchIndex)
                .getTables()
                .findRule(FlowMatch.ofLabel(arrival.port(), rule.outLabel()));
      }
    }
    long rateKbps =
        ingressRule == null ? 0 : getSwitch(sourceIndex).getTables().getRateKbps(ingressRule);
    return new PacketTrace(
        result, ingressRule, rateKbps, directions, switchIndex, rule == null ? 0 : rule.outPort());
  }
}
