package org.netquorum.history;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jgrapht.Graph;
import org.jgrapht.graph.DefaultWeightedEdge;
import org.jgrapht.graph.WeightedPseudograph;
import org.netquorum.api.Hop;
import org.netquorum.api.Link;
import org.netquorum.api.Payload;
import org.netquorum.api.Protection;
import org.netquorum.api.Reservation;
import org.netquorum.api.Topology;
import org.netquorum.history.wire.ReservationValue;
import org.netquorum.model.DemandOptions;
import org.netquorum.switchmodel.OpenFlow;

/** Maps the switches and ports of a topology to the indexes that a history uses. Immutable. */
public final class NetworkIndex {
  /** The index of a switch or port that the topology lacks. */
  public static final int UNKNOWN = -1;

  /** A link in {@link #createDelayGraph}. */
  @SuppressWarnings("serial")
  public static final class LinkEdge extends DefaultWeightedEdge {
    private final int direction;

    private LinkEdge(int direction) {
      this.direction = direction;
    }

    /** Returns one of the two directions of the link. */
    public int getDirection() {
      return direction;
    }
  }

  private final Topology topology;
  private final Object2IntOpenHashMap<String> switchesById = new Object2IntOpenHashMap<>();
  private final Long2IntOpenHashMap directionsByPort = new Long2IntOpenHashMap();
  private final int[] sourcesByDirection;

  public NetworkIndex(Topology topology) {
    this.topology = topology;
    switchesById.defaultReturnValue(UNKNOWN);
    directionsByPort.defaultReturnValue(UNKNOWN);
    for (int index = 0; index < topology.getNodesCount(); index++) {
      switchesById.put(topology.getNodes(index).getId(), index);
    }
    sourcesByDirection = new int[2 * topology.getLinksCount()];
    for (int direction = 0; direction < sourcesByDirection.length; direction++) {
      Link link = getLink(direction);
      int source = findSwitch(direction % 2 == 0 ? link.getSource() : link.getTarget());
      sourcesByDirection[direction] = source;
      directionsByPort.put(toPortKey(source, getSourcePort(direction)), direction);
    }
  }

  private static long toPortKey(int switchIndex, int port) {
    return (long) switchIndex << 32 | Integer.toUnsignedLong(port);
  }

  public Topology getTopology() {
    return topology;
  }

  public int getSwitchCount() {
    return topology.getNodesCount();
  }

  public int getDirectionCount() {
    return sourcesByDirection.length;
  }

  public int findSwitch(String id) {
    return switchesById.getInt(id);
  }

  public String getSwitchId(int switchIndex) {
    return switchIndex == UNKNOWN ? "(unknown switch)" : topology.getNodes(switchIndex).getId();
  }

  /** Returns the direction that leaves the switch on {@code port}, or {@link #UNKNOWN}. */
  public int findDirection(int switchIndex, int port) {
    return directionsByPort.get(toPortKey(switchIndex, port));
  }

  public int findDirection(String switchId, int port) {
    return findDirection(findSwitch(switchId), port);
  }

  public Link getLink(int direction) {
    return topology.getLinks(direction / 2);
  }

  public int getSource(int direction) {
    return sourcesByDirection[direction];
  }

  public int getTarget(int direction) {
    return sourcesByDirection[direction ^ 1];
  }

  public int getSourcePort(int direction) {
    Link link = getLink(direction);
    return direction % 2 == 0 ? link.getSourcePort() : link.getTargetPort();
  }

  public String formatDirection(int direction) {
    return getSwitchId(getSource(direction)) + ":" + getSourcePort(direction);
  }

  /** Returns the {@link #getDirections} of the reservation's path and of its standby path. */
  public int[] getBookedDirections(ReservationValue value) {
    return value.getStandbyHopsCount() == 0
        ? getDirections(value)
        : Ints.concat(getDirections(value), getDirections(selectStandby(value)));
  }

  /** Returns {@code value} with its standby path as its only path, which may be empty. */
  public static ReservationValue selectStandby(ReservationValue value) {
    return value.toBuilder()
        .clearHops()
        .addAllHops(value.getStandbyHopsList())
        .setDelayUs(value.getStandbyDelayUs())
        .clearStandbyHops()
        .build();
  }

  /**
   * Returns the directions of the reservation's path, followed by those of its reverse path. Hops
   * whose out_port the topology lacks are omitted.
   */
  public int[] getDirections(ReservationValue value) {
    int[] directions = new int[Math.max(0, value.getHopsCount() / 3 - 1)];
    int count = 0;
    for (int hop = 0; hop < directions.length; hop++) {
      int direction = findDirection(value.getHops(3 * hop), value.getHops(3 * hop + 2));
      if (direction != UNKNOWN) {
        directions[count++] = direction;
      }
    }
    directions = count == directions.length ? directions : Arrays.copyOf(directions, count);
    return value.getBidirectional() ? appendReversePath(directions) : directions;
  }

  public static int[] appendReversePath(int[] directions) {
    int[] result = Arrays.copyOf(directions, 2 * directions.length);
    for (int hop = 0; hop < directions.length; hop++) {
      result[result.length - 1 - hop] = directions[hop] ^ 1;
    }
    return result;
  }

  /** Returns one direction of {@code value} as a one-way reservation. */
  public static ReservationValue selectDirection(ReservationValue value, boolean isReverse) {
    if (!value.getBidirectional()) {
      return value;
    }
    ReservationValue.Builder result = value.toBuilder().setBidirectional(false);
    if (isReverse) {
      result
          .setSource(value.getDestination())
          .setDestination(value.getSource())
          .setServicePort(value.getReverseServicePort())
          .clearHops()
          .addAllHops(reverseHops(value.getHopsList()))
          .clearStandbyHops()
          .addAllStandbyHops(reverseHops(value.getStandbyHopsList()));
    }
    return result.build();
  }

  private static List<Integer> reverseHops(List<Integer> hops) {
    List<Integer> reversed = new ArrayList<>(hops.size());
    for (int offset = hops.size() - 3; offset >= 0; offset -= 3) {
      Collections.addAll(reversed, hops.get(offset), hops.get(offset + 2), hops.get(offset + 1));
    }
    return reversed;
  }

  /**
   * Returns the switches, and the links that pass {@code includesLink}, weighted by delay in us.
   */
  public Graph<Integer, LinkEdge> createDelayGraph(IntPredicate includesLink) {
    Graph<Integer, LinkEdge> graph = new WeightedPseudograph<>(null, null);
    IntStream.range(0, getSwitchCount()).forEach(graph::addVertex);
    for (int direction = 0; direction < getDirectionCount(); direction += 2) {
      if (includesLink.test(direction / 2)) {
        LinkEdge edge = new LinkEdge(direction);
        graph.addEdge(getSource(direction), getTarget(direction), edge);
        graph.setEdgeWeight(edge, (double) getLink(direction).getDelayUs());
      }
    }
    return graph;
  }

  /** Returns the compact form of {@code reservation}. */
  public ReservationValue toValue(Reservation reservation) {
    ReservationValue.Builder value =
        ReservationValue.newBuilder()
            .setState(reservation.getState())
            .setSource(findSwitch(reservation.getSource()))
            .setDestination(findSwitch(reservation.getDestination()))
            .setBandwidthMbps(reservation.getBandwidthMbps())
            .setMaxDelayUs(reservation.getMaxDelayUs())
            .setDelayUs(reservation.getDelayUs())
            .setBidirectional(reservation.getBidirectional())
            .setProtected(reservation.getProtection() == Protection.STANDBY)
            .setStandbyDelayUs(reservation.getStandbyDelayUs())
            .setPriority(
                reservation.hasPriority()
                    ? reservation.getPriority()
                    : DemandOptions.DEFAULT_PRIORITY)
            .setRevision(reservation.getRevision());
    if (reservation.getPathCount() == 0 && reservation.getPayload() != Payload.ETHERNET) {
      value
          .setServicePort(toOpenFlowPort(reservation.getMatch().getEgressPort()))
          .setReverseServicePort(toOpenFlowPort(reservation.getMatch().getInPort()));
    }
    for (Hop hop : reservation.getStandbyPathList()) {
      value
          .addStandbyHops(findSwitch(hop.getSwitch()))
          .addStandbyHops(hop.getInPort())
          .addStandbyHops(hop.getOutPort());
    }
    for (Hop hop : reservation.getPathList()) {
      value.addHops(findSwitch(hop.getSwitch())).addHops(hop.getInPort()).addHops(hop.getOutPort());
    }
    return value.build();
  }

  private static int toOpenFlowPort(int matchPort) {
    return matchPort == 0 ? OpenFlow.PORT_LOCAL : matchPort;
  }
}
