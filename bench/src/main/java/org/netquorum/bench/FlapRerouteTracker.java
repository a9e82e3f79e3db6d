package org.netquorum.bench;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.netquorum.bench.LiveReservations.Route;
import org.netquorum.bench.Statistics.Metric;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.history.NetworkIndex;

/**
 * Measures the time from the start of a flap storm until a reservation that used a flapping link is
 * delivered on a path without one. It traces only a sample, since a storm moves a third of all
 * paths. A path that remains counts with the duration of the storm. Not thread-safe.
 */
final class FlapRerouteTracker {
  private record Storm(long startMicros, long endMicros) {}

  private static final int MAX_SAMPLE_COUNT = 1000;
  private static final int TRACES_PER_POLL = 100;

  private final NetworkIndex network;
  private final SwitchReader switches;
  private final LiveReservations reservations;
  private final Measurements measurements;
  private final IntSet flappingLinks;
  private final int maxSampleCount;
  private final Queue<Storm> storms = new ArrayDeque<>();
  private final Queue<Route> remainingRoutes = new ArrayDeque<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private boolean isSampleSelected;

  FlapRerouteTracker(
      NetworkIndex network,
      SwitchReader switches,
      LiveReservations reservations,
      Measurements measurements,
      List<Integer> flappingLinks,
      Shard shard) {
    this.network = network;
    this.switches = switches;
    this.reservations = reservations;
    this.measurements = measurements;
    this.flappingLinks = new IntOpenHashSet(flappingLinks);
    maxSampleCount = Math.ceilDiv(MAX_SAMPLE_COUNT, shard.count());
  }

  /** Storms are added in the order of their times, before the first poll. */
  void addStorm(long startMicros, long endMicros) {
    storms.add(new Storm(startMicros, endMicros));
  }

  void poll(long nowMicros) {
    Storm storm = storms.peek();
    if (storm == null || nowMicros < storm.startMicros()) {
      return;
    }
    if (!isSampleSelected) {
      selectSample();
    }
    if (nowMicros < storm.endMicros()) {
      traceRoutes(storm, Math.min(TRACES_PER_POLL, remainingRoutes.size()));
      return;
    }
    traceRoutes(storm, remainingRoutes.size());
    addCount("remaining_count", remainingRoutes.size());
    remainingRoutes.forEach(_ -> recordSample(storm, storm.endMicros()));
    remainingRoutes.clear();
    storms.remove();
    isSampleSelected = false;
  }

  /** Ends the storms, and returns the counts. All but {@code affected_count} are of the sample. */
  Map<String, Long> finish() {
    while (!storms.isEmpty()) {
      poll(Long.MAX_VALUE);
    }
    return counts;
  }

  private void selectSample() {
    List<Route> affected =
        reservations.getRoutes().stream()
            .filter(route -> usesFlappingLink(route.directions()))
            .toList();
    int sampleCount = Math.min(maxSampleCount, affected.size());
    for (long index = 0; index < sampleCount; index++) {
      remainingRoutes.add(affected.get((int) (index * affected.size() / sampleCount)));
    }
    addCount("affected_count", affected.size());
    addCount("sampled_count", sampleCount);
    isSampleSelected = true;
  }

  private boolean usesFlappingLink(int[] directions) {
    return Arrays.stream(directions).anyMatch(direction -> flappingLinks.contains(direction / 2));
  }

  private void traceRoutes(Storm storm, int routeCount) {
    List<Route> routes = new ArrayList<>();
    for (int index = 0; index < routeCount; index++) {
      routes.add(remainingRoutes.remove());
    }
    List<List<Trace>> traces =
        switches.tracePacketGroups(routes.stream().map(Route::packets).toList());
    for (int index = 0; index < routeCount; index++) {
      Route route = routes.get(index);
      Delivery delivery = Delivery.fromTraces(network, traces.get(index));
      if (!reservations.containsId(route.id())) {
        addCount("released_count", 1);
      } else if (delivery == null
          || usesFlappingLink(delivery.directions())
          || delivery.sinceMicros() > storm.endMicros()) {
        remainingRoutes.add(route);
      } else if (delivery.sinceMicros() <= storm.startMicros()) {
        addCount("moved_earlier_count", 1);
      } else {
        addCount("rerouted_count", 1);
        recordSample(storm, delivery.sinceMicros());
      }
    }
  }

  private void recordSample(Storm storm, long endMicros) {
    measurements.recordSample(
        Metric.FLAP_REROUTE, storm.startMicros(), endMicros, endMicros - storm.startMicros());
  }

  private void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }
}
