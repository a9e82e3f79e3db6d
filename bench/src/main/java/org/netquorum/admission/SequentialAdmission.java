package org.netquorum.admission;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Link;
import org.netquorum.bench.Operation;
import org.netquorum.history.NetworkIndex;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.routing.PathFinder;
import org.netquorum.routing.PathFinders;
import org.netquorum.routing.PathQuery;
import org.netquorum.routing.PathResult;

/** Admits writes one at a time on minimum-delay paths, in a network without failures. */
public final class SequentialAdmission {
  public static final LinkStateTable ALL_LINKS_UP =
      new LinkStateTable() {
        @Override
        public LinkState getState(int directedLink) {
          return LinkState.UP;
        }

        @Override
        public long getChangeCount() {
          return 0;
        }

        @Override
        public boolean isCurrent() {
          return true;
        }
      };

  record Demand(int source, int destination, long maxDelayMicros, boolean isBidirectional) {}

  private record Booking(Demand demand, long bandwidthMbps, int[] directions) {}

  private final NetworkIndex network;
  private final PathFinder pathFinder;
  private final long[] freeMbps;
  private final Map<String, Booking> bookings = new HashMap<>();

  public SequentialAdmission(NetworkIndex network) {
    this.network = network;
    Inventory inventory = createInventory(network);
    pathFinder = PathFinders.create(inventory);
    freeMbps =
        IntStream.range(0, network.getDirectionCount())
            .mapToLong(inventory::getCapacityMbps)
            .toArray();
  }

  public static Inventory createInventory(NetworkIndex network) {
    int directionCount = network.getDirectionCount();
    List<Link> links = network.getTopology().getLinksList();
    return new Inventory(
        1,
        network.getTopology().getNodesList().stream()
            .map(node -> new Inventory.Switch(node.getId(), node.getDpid(), node.getRegion()))
            .toList(),
        IntStream.range(0, directionCount).map(network::getSource).toArray(),
        IntStream.range(0, directionCount).map(network::getSourcePort).toArray(),
        links.stream().mapToLong(Link::getCapacityMbps).toArray(),
        links.stream().mapToInt(link -> Math.toIntExact(link.getDelayUs())).toArray());
  }

  /** Books a reservation on a given path. */
  void addBooking(String id, Demand demand, long bandwidthMbps, int[] directions) {
    bookings.put(id, new Booking(demand, bandwidthMbps, directions));
    addFreeCapacity(directions, -bandwidthMbps);
  }

  /** Applies a write, and returns the path that it booked or released, or null if it is refused. */
  public int @Nullable [] applyWrite(Operation write) {
    Booking old = bookings.get(write.id());
    if (write.kind() == Operation.Kind.RESERVE) {
      int source = network.findSwitch(write.switchId());
      int destination = network.findSwitch(write.destination());
      boolean valid = old == null && source >= 0 && destination >= 0 && source != destination;
      return valid
          ? bookPath(
              write,
              new Demand(
                  source, destination, write.maxDelayMicros(), write.options().isBidirectional()))
          : null;
    }
    if (old == null) {
      return null;
    }
    bookings.remove(write.id());
    addFreeCapacity(old.directions(), old.bandwidthMbps());
    if (write.kind() == Operation.Kind.RELEASE) {
      return old.directions();
    }
    boolean fits =
        Arrays.stream(old.directions())
            .allMatch(direction -> freeMbps[direction] >= write.bandwidthMbps());
    int[] moved = fits ? null : bookPath(write, old.demand());
    if (moved == null) {
      long bandwidthMbps = fits ? write.bandwidthMbps() : old.bandwidthMbps();
      addBooking(write.id(), old.demand(), bandwidthMbps, old.directions());
    }
    return fits ? old.directions() : moved;
  }

  private int @Nullable [] bookPath(Operation write, Demand demand) {
    PathQuery query =
        new PathQuery(
            demand.source(),
            demand.destination(),
            demand.maxDelayMicros(),
            direction ->
                freeMbps[direction] >= write.bandwidthMbps()
                    && (!demand.isBidirectional()
                        || freeMbps[direction ^ 1] >= write.bandwidthMbps()));
    if (write.bandwidthMbps() > 0
        && pathFinder.findPath(query, ALL_LINKS_UP) instanceof PathResult.Found(int[] path)) {
      int[] directions = demand.isBidirectional() ? NetworkIndex.appendReversePath(path) : path;
      addBooking(write.id(), demand, write.bandwidthMbps(), directions);
      return directions;
    }
    return null;
  }

  private void addFreeCapacity(int[] directions, long deltaMbps) {
    for (int direction : directions) {
      freeMbps[direction] += deltaMbps;
    }
  }
}
