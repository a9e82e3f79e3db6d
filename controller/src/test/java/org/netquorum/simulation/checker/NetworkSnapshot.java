package org.netquorum.simulation.checker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.netquorum.api.Drain;
import org.netquorum.api.Exclusions;
import org.netquorum.api.GetInventoryRequest;
import org.netquorum.api.InventoryServiceGrpc;
import org.netquorum.api.Link;
import org.netquorum.api.ListDrainsRequest;
import org.netquorum.api.Node;
import org.netquorum.api.Reservation;
import org.netquorum.api.Topology;
import org.netquorum.simulation.DataPlane;
import org.netquorum.simulation.ReservationDirections;
import org.netquorum.simulation.SimulatedDeployment;
import org.netquorum.simulation.SimulatedOperator;
import org.netquorum.switchmodel.Packet;

/**
 * The inventory, drains and reservations that the public API shows, with the true link states. It
 * searches by listing all simple paths, and shares no code with the controllers. A path is a list
 * of the directions of {@link DataPlane}.
 */
final class NetworkSnapshot {
  /** The victim priority at which nothing is preempted. */
  static final int NO_VICTIMS = 8;

  record PathPair(List<Integer> primary, List<Integer> standby) {}

  private final DataPlane dataPlane;
  private final Map<Integer, Link> linksByIndex = new TreeMap<>();
  private final Map<String, Node> nodesById = new HashMap<>();
  private final Set<String> drainedElements = new HashSet<>();
  private final List<Reservation> reservations;
  private final ListMultimap<Integer, Reservation> reservationsByDirection =
      ArrayListMultimap.create();

  /** No change of the inventory or of a drain may be in progress. */
  NetworkSnapshot(SimulatedDeployment deployment, SimulatedOperator operator) {
    dataPlane = deployment.getDataPlane();
    Topology inventory =
        deployment
            .retryCall(
                operator.getMemberIds(),
                InventoryServiceGrpc.getGetInventoryMethod(),
                GetInventoryRequest.getDefaultInstance())
            .awaitResponse();
    inventory.getNodesList().forEach(node -> nodesById.put(node.getId(), node));
    for (Link link : inventory.getLinksList()) {
      linksByIndex.put(dataPlane.getDirection(link.getSource(), link.getSourcePort()) / 2, link);
    }
    for (Drain drain :
        deployment
            .retryCall(
                operator.getMemberIds(),
                InventoryServiceGrpc.getListDrainsMethod(),
                ListDrainsRequest.getDefaultInstance())
            .awaitResponse()
            .getDrainsList()) {
      drainedElements.add(
          drain.getPort() == 0
              ? drain.getSwitch()
              : "link " + dataPlane.getDirection(drain.getSwitch(), drain.getPort()) / 2);
    }
    reservations = operator.listReservations();
    for (Reservation each : reservations) {
      listBookedDirections(each, dataPlane.getBookedDirections(each))
          .forEach(direction -> reservationsByDirection.put(direction, each));
    }
  }

  List<Reservation> getReservations() {
    return reservations;
  }

  /** Returns null if there is no such reservation. */
  Reservation findReservation(String id) {
    return reservations.stream().filter(each -> each.getId().equals(id)).findFirst().orElse(null);
  }

  /** Returns an empty list for a {@code DOWN} reservation. */
  List<Integer> getPath(Reservation reservation) {
    return dataPlane.getDirections(reservation);
  }

  List<Integer> getStandbyPath(Reservation reservation) {
    return dataPlane.getDirections(ReservationDirections.selectStandby(reservation));
  }

  /** Returns whether the link of {@code direction} is in the inventory and has a carrier. */
  boolean hasCarrier(int direction) {
    return linksByIndex.containsKey(direction / 2) && dataPlane.isLinkUp(direction / 2);
  }

  boolean isWorking(int direction) {
    return hasCarrier(direction)
        && dataPlane.getCabling().carriesPacket(dataPlane.getSourcePort(direction), new Packet());
  }

  boolean hasDroppingLink() {
    return linksByIndex.keySet().stream()
        .anyMatch(index -> hasCarrier(2 * index) && !isWorking(2 * index));
  }

  long getDelayMicros(List<Integer> path) {
    return path.stream().mapToLong(direction -> getLink(direction).getDelayUs()).sum();
  }

  private Link getLink(int direction) {
    return linksByIndex.get(direction / 2);
  }

  private String getSourceId(int direction) {
    return direction % 2 == 0
        ? dataPlane.getLink(direction / 2).getSource()
        : dataPlane.getLink(direction / 2).getTarget();
  }

  /** Returns the names of the links and transit switches of {@code path}. */
  private Stream<String> listElements(List<Integer> path) {
    return Stream.concat(
        path.stream().map(direction -> "link " + direction / 2),
        path.stream().skip(1).map(this::getSourceId));
  }

  Set<String> collectDrains(List<Integer> path) {
    return listElements(path).filter(drainedElements::contains).collect(Collectors.toSet());
  }

  boolean isUndrained(List<Integer> path) {
    return collectDrains(path).isEmpty();
  }

  boolean areDisjoint(List<Integer> first, List<Integer> second) {
    return Collections.disjoint(listRisks(first), listRisks(second));
  }

  private List<String> listRisks(List<Integer> path) {
    return Stream.concat(
            listElements(path),
            path.stream().flatMap(direction -> getLink(direction).getRiskGroupsList().stream()))
        .toList();
  }

  boolean isExcluded(Reservation reservation, int direction) {
    Exclusions exclusions = reservation.getExclude();
    return !Collections.disjoint(
            exclusions.getRiskGroupsList(), getLink(direction).getRiskGroupsList())
        || Stream.of(getSourceId(direction), getSourceId(direction ^ 1))
            .anyMatch(id ->
                exclusions.getSwitchesList().contains(id)
                    || exclusions.getRegionsList().contains(nodesById.get(id).getRegion()));
  }

  boolean isExcluded(Reservation reservation, List<Integer> path) {
    return path.stream().anyMatch(direction -> isExcluded(reservation, direction));
  }

  /** Returns the working paths that meet the delay bound and exclusions, whatever is booked. */
  List<List<Integer>> listPaths(Reservation reservation) {
    List<List<Integer>> paths = new ArrayList<>();
    collectPaths(
        List.of(),
        reservation.getSource(),
        reservation.getDestination(),
        direction -> isWorking(direction) && !isExcluded(reservation, direction),
        paths);
    paths.removeIf(path -> getDelayMicros(path) > reservation.getMaxDelayUs());
    return paths;
  }

  /** Returns those that fit once the priorities from {@code victimPriority} on have left. */
  List<List<Integer>> listPaths(Reservation reservation, int victimPriority) {
    return listPaths(reservation).stream()
        .filter(path -> hasBandwidth(reservation, path, victimPriority))
        .toList();
  }

  private void collectPaths(
      List<Integer> prefix,
      String currentId,
      String destinationId,
      IntPredicate isUsable,
      List<List<Integer>> paths) {
    if (currentId.equals(destinationId)) {
      paths.add(prefix);
      return;
    }
    for (int direction = 0; direction < 2 * dataPlane.getLinkCount(); direction++) {
      String targetId = getSourceId(direction ^ 1);
      if (getSourceId(direction).equals(currentId)
          && isUsable.test(direction)
          && prefix.stream().map(this::getSourceId).noneMatch(targetId::equals)) {
        List<Integer> path = Stream.concat(prefix.stream(), Stream.of(direction)).toList();
        collectPaths(path, targetId, destinationId, isUsable, paths);
      }
    }
  }

  /** Returns the disjoint pairs of such paths that {@code isUsable} accepts, in both orders. */
  List<PathPair> listPairs(
      Reservation reservation, int victimPriority, Predicate<List<Integer>> isUsable) {
    List<List<Integer>> paths =
        listPaths(reservation, victimPriority).stream().filter(isUsable).toList();
    return paths.stream()
        .flatMap(primary ->
            paths.stream()
                .filter(standby -> areDisjoint(primary, standby))
                .map(standby -> new PathPair(primary, standby)))
        .toList();
  }

  /** The bookings of {@code reservation} itself count as free, since its paths share them. */
  boolean hasBandwidth(Reservation reservation, List<Integer> path, int victimPriority) {
    return listBookedDirections(reservation, path)
        .allMatch(direction ->
            sumKeptMbps(reservation.getId(), direction, victimPriority)
                    + reservation.getBandwidthMbps()
                <= getLink(direction).getCapacityMbps());
  }

  private long sumKeptMbps(String ownId, int direction, int victimPriority) {
    return reservationsByDirection.get(direction).stream()
        .filter(other -> other.getPriority() < victimPriority && !other.getId().equals(ownId))
        .mapToLong(Reservation::getBandwidthMbps)
        .sum();
  }

  private static Stream<Integer> listBookedDirections(Reservation reservation, List<Integer> path) {
    return reservation.getBidirectional()
        ? path.stream().flatMap(direction -> Stream.of(direction, direction ^ 1))
        : path.stream();
  }

  String describeReservation(Reservation each) {
    return "%s: %s %s%s%s, %d Mbit/s, %d us, priority %d, %s, exclude %s%s%s, revision %d, path %s, standby path %s"
        .formatted(
            each.getId(),
            each.getState(),
            each.getSource(),
            each.getBidirectional() ? "<>" : ">",
            each.getDestination(),
            each.getBandwidthMbps(),
            each.getMaxDelayUs(),
            each.getPriority(),
            each.getProtection(),
            each.getExclude().getSwitchesList(),
            each.getExclude().getRegionsList(),
            each.getExclude().getRiskGroupsList(),
            each.getRevision(),
            getPath(each),
            getStandbyPath(each));
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("\ndrains " + drainedElements);
    linksByIndex.forEach((index, link) ->
        text.append(
            "\nlink %d (directions %d, %d): %s>%s, %d Mbit/s, %d us, %s%s"
                .formatted(
                    index,
                    2 * index,
                    2 * index + 1,
                    getSourceId(2 * index),
                    getSourceId(2 * index + 1),
                    link.getCapacityMbps(),
                    link.getDelayUs(),
                    link.getRiskGroupsList(),
                    isWorking(2 * index) ? "" : hasCarrier(2 * index) ? ", dropping" : ", down")));
    reservations.forEach(each -> text.append('\n').append(describeReservation(each)));
    return text.toString();
  }
}
