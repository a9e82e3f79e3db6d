package org.netquorum.reservation.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.state.AccessPortBookings;
import org.netquorum.reservation.state.AccessPortBookings.PortDirection;
import org.netquorum.reservation.state.PathRequirement;
import org.netquorum.reservation.state.ReplicaState;

/**
 * Numbers the resources that lost traffic can overbook. A directed link has its index, and an
 * egress port with a declared capacity gets a negative number at its first use.
 */
final class LostTrafficResources {
  private final ReplicaState state;
  private final List<PortDirection> ports = new ArrayList<>();
  private final Map<PortDirection, Integer> resourcesByPort = new HashMap<>();

  LostTrafficResources(ReplicaState state) {
    this.state = state;
  }

  /** Returns nothing if the port has no declared capacity. */
  OptionalInt findEgressPort(int switchIndex, int port) {
    var direction = new PortDirection(switchIndex, port, /* isInbound= */ false);
    if (direction.getCapacityMbps(state.getInventory()) == AccessPortBookings.NO_CAPACITY_LIMIT) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(
        resourcesByPort.computeIfAbsent(
            direction,
            _ -> {
              ports.add(direction);
              return -ports.size();
            }));
  }

  long getBookedMbps(int resource) {
    return resource >= 0
        ? state.getBookings().getBookedMbps(resource)
        : state.getBookings().getAccessPorts().getBookedMbps(ports.get(~resource));
  }

  long getFreeMbps(int resource) {
    return resource >= 0
        ? state.getBookings().getFreeMbps(resource)
        : ports.get(~resource).getCapacityMbps(state.getInventory()) - getBookedMbps(resource);
  }

  /** Returns, by resource, what {@code path} adds on its egress ports and forward {@code links}. */
  Map<Integer, Long> computeAddedMbps(int[] links, PathRequirement path) {
    Map<Integer, Long> addedMbps = new HashMap<>();
    for (int link : links) {
      addedMbps.put(link, path.bandwidthMbps() - LostTraffic.getHeldMbps(link, path.heldPaths()));
      if (path.isBidirectional()) {
        addedMbps.put(
            link ^ 1,
            path.bandwidthMbps() - LostTraffic.getHeldMbps(link ^ 1, path.heldReversePaths()));
      }
    }
    ReservationRecord stored = path.stored();
    long portMbps = path.bandwidthMbps() - (stored == null ? 0 : stored.bandwidthMbps());
    for (Demand direction : path.demand().listDirections()) {
      TrafficMatch match = direction.match();
      if (match != null) {
        findEgressPort(direction.destination(), match.egressPort())
            .ifPresent(resource -> addedMbps.merge(resource, portMbps, Long::sum));
      }
    }
    addedMbps.values().removeIf(mbps -> mbps <= 0);
    return addedMbps;
  }
}
