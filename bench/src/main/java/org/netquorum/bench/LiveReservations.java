package org.netquorum.bench;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reservation;
import org.netquorum.emulator.EmulatorClient;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.ReservationValue;

/** The last known path of each reservation. Thread-safe. */
final class LiveReservations {
  /**
   * A reservation and the link directions of its path.
   *
   * @param packets one that its ingress rule matches, and one for the reverse direction, if any
   * @param standbyDirections empty if it has no standby path, and null if it is protected and its
   *     standby path is unknown
   */
  record Route(
      String id,
      List<Packet> packets,
      int[] directions,
      boolean isProtected,
      int @Nullable [] standbyDirections) {
    int getLinkCount() {
      return directions.length / packets.size();
    }

    Route withDirections(int[] newDirections) {
      return new Route(
          id, packets, newDirections, isProtected, isProtected ? null : standbyDirections);
    }
  }

  private static final int RECENT_COUNT = 1024;

  private final NetworkIndex network;
  private final Map<String, Route> routes = new ConcurrentHashMap<>();
  private final AtomicReferenceArray<String> recentIds = new AtomicReferenceArray<>(RECENT_COUNT);
  private Iterator<Route> sampleCursor = Collections.emptyIterator();

  LiveReservations(NetworkIndex network) {
    this.network = network;
  }

  void putReservation(Reservation reservation, ReservationValue value) {
    List<Packet> packets = EmulatorClient.createPackets(reservation);
    routes.put(
        reservation.getId(),
        new Route(
            reservation.getId(),
            packets,
            network.getDirections(value),
            value.getProtected(),
            value.getProtected()
                ? network.getDirections(NetworkIndex.selectStandby(value))
                : IntArrays.EMPTY_ARRAY));
    recentIds.lazySet(ThreadLocalRandom.current().nextInt(RECENT_COUNT), reservation.getId());
  }

  void updatePath(String id, int[] directions) {
    routes.computeIfPresent(id, (_, route) -> route.withDirections(directions));
  }

  void removeReservation(String id) {
    routes.remove(id);
  }

  /** Returns the directions of the paths of {@code id}; empty if one of them is unknown. */
  int[] getBookedDirections(String id) {
    Route route = routes.get(id);
    int[] standby = route == null ? null : route.standbyDirections();
    if (route == null || standby == null) {
      return IntArrays.EMPTY_ARRAY;
    }
    return standby.length == 0 ? route.directions() : Ints.concat(route.directions(), standby);
  }

  boolean containsId(String id) {
    return routes.containsKey(id);
  }

  Collection<Route> getRoutes() {
    return routes.values();
  }

  /** Returns a recently written id, which may have been released since, or null. */
  @Nullable String drawRecentId() {
    return recentIds.get(ThreadLocalRandom.current().nextInt(RECENT_COUNT));
  }

  /** Returns up to {@code count} routes: half recently written, and half from a cycle over all. */
  synchronized List<Route> sampleRoutes(int count) {
    if (!sampleCursor.hasNext()) {
      sampleCursor = routes.values().iterator();
    }
    List<Route> sample = new ArrayList<>();
    for (int index = 0; index < count / 2 && sampleCursor.hasNext(); index++) {
      sample.add(sampleCursor.next());
      Optional.ofNullable(drawRecentId()).map(routes::get).ifPresent(sample::add);
    }
    return sample;
  }
}
