package org.netquorum.topologyfile;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.netquorum.topologyfile.NetworkBuilder.Site;

/** Generates one region: spines, and below them metro areas of the given shape. */
final class RegionGenerator {
  /** Every switch below the spines adds this many links. */
  static final int LINKS_PER_SWITCH = 4;

  static final long SPINE_CAPACITY_MBPS = 1_600_000;

  private static final long METRO_CAPACITY_MBPS = 1_600_000;
  private static final long AGGREGATION_CAPACITY_MBPS = 800_000;
  private static final long EDGE_CAPACITY_MBPS = 400_000;
  private static final int METRO_SIZE = 240;
  private static final int POD_SIZE = 44;
  private static final int MIN_RING_SIZE = 16;
  private static final int MAX_RING_SIZE = 48;

  /** The share of a Clos metro area that is in pods; it sets the mean path length. */
  private static final double POD_SHARE = 0.9;

  private static final double LATERAL_LINK_PROBABILITY = 0.02;
  private static final double PARALLEL_LINK_PROBABILITY = 0.4;

  private final NetworkBuilder network;
  private final Random random;
  private final String region;
  private List<Site> previousMesh = List.of();

  RegionGenerator(NetworkBuilder network, Random random, String region) {
    this.network = network;
    this.random = random;
    this.region = region;
  }

  /** Adds {@code switchCount} switches and returns the spines. */
  List<Site> generateRegion(int switchCount, Shape shape) {
    Site center = new Site(-1, 0, 0);
    List<Site> spines =
        network.addSwitches(region, "spine", computeTierSize(switchCount), center, 10);
    for (int first = 0; first < spines.size(); first++) {
      for (Site second : spines.subList(0, first)) {
        network.addLink(spines.get(first), second, SPINE_CAPACITY_MBPS);
      }
    }
    int remaining = switchCount - spines.size();
    for (int metrosLeft = Math.ceilDiv(remaining, METRO_SIZE); metrosLeft > 0; metrosLeft--) {
      int size = remaining / metrosLeft;
      remaining -= size;
      generateMetro(size, network.pickPosition(center, 150), spines, shape);
    }
    return spines;
  }

  /** Returns how many of {@code switchCount} switches form the top tier, leaving some below it. */
  private static int computeTierSize(int switchCount) {
    return switchCount < 4 ? 1 : Math.clamp(switchCount / 8, 2, LINKS_PER_SWITCH);
  }

  private void generateMetro(int size, Site center, List<Site> spines, Shape shape) {
    List<Site> hubs = spines;
    int remaining = size;
    if (size >= 2 * LINKS_PER_SWITCH) {
      hubs = network.addSwitches(region, "metro", computeTierSize(size), center, 8);
      addUplinks(hubs, spines, METRO_CAPACITY_MBPS);
      remaining -= hubs.size();
    }
    switch (shape) {
      case CLOS -> generateClos(remaining, center, hubs);
      case RINGS -> generateRings(remaining, center, hubs);
      case MESH -> generateMesh(remaining, center, hubs);
    }
  }

  private void generateClos(int size, Site center, List<Site> hubs) {
    int podCount =
        Math.min(size / POD_SIZE, (int) (size * POD_SHARE / POD_SIZE + random.nextDouble()));
    for (int pod = 0; pod < podCount; pod++) {
      Site podCenter = network.pickPosition(center, 30);
      List<Site> aggregation =
          network.addSwitches(region, "aggregation", LINKS_PER_SWITCH, podCenter, 3);
      addUplinks(aggregation, hubs, AGGREGATION_CAPACITY_MBPS);
      addUplinks(
          addEdgeSwitches(POD_SIZE - aggregation.size(), podCenter, 10),
          aggregation,
          EDGE_CAPACITY_MBPS);
    }
    addUplinks(addEdgeSwitches(size - podCount * POD_SIZE, center, 30), hubs, EDGE_CAPACITY_MBPS);
  }

  private void generateRings(int size, Site center, List<Site> hubs) {
    for (int remaining = size; remaining > 0; ) {
      int ringSize = Math.min(remaining, random.nextInt(MIN_RING_SIZE, MAX_RING_SIZE + 1));
      remaining -= ringSize;
      int firstHub = random.nextInt(hubs.size());
      List<Site> ring = new ArrayList<>(List.of(hubs.get(firstHub)));
      ring.addAll(addEdgeSwitches(ringSize, center, 30));
      ring.add(hubs.get((firstHub + 1) % hubs.size()));
      double[] offsetsKilometers = new double[ring.size()];
      for (int index = 1; index < ring.size(); index++) {
        offsetsKilometers[index] = offsetsKilometers[index - 1] + random.nextDouble(2, 12);
        // Two parallel fibers to the previous switch, and express links that bypass one and two.
        for (int stride : new int[] {1, 1, 2, 3}) {
          int previous = Math.max(0, index - stride);
          if (!ring.get(index).equals(ring.get(previous))) {
            double kilometers = offsetsKilometers[index] - offsetsKilometers[previous];
            network.addLink(ring.get(index), ring.get(previous), EDGE_CAPACITY_MBPS, kilometers);
            if (stride == 3) {
              network.markLastLinkOptional();
            }
          }
        }
      }
    }
  }

  private void generateMesh(int size, Site center, List<Site> hubs) {
    List<Site> mesh = new ArrayList<>(hubs);
    for (Site site : addEdgeSwitches(size, center, 40)) {
      // Linking to the nearest earlier switches gives early ones long links and a high degree.
      mesh.sort(Comparator.comparingDouble(site::computeKilometers));
      for (int index = 0; index < LINKS_PER_SWITCH; index++) {
        Site neighbor = mesh.get(index % mesh.size());
        if (index == LINKS_PER_SWITCH - 1) {
          double draw = random.nextDouble();
          if (draw < LATERAL_LINK_PROBABILITY && !previousMesh.isEmpty()) {
            neighbor = previousMesh.get(random.nextInt(previousMesh.size()));
          } else if (draw < PARALLEL_LINK_PROBABILITY) {
            neighbor = mesh.getFirst();
          }
        }
        network.addLink(site, neighbor, EDGE_CAPACITY_MBPS * random.nextInt(1, 3));
      }
      network.markLastLinkOptional();
      mesh.add(site);
    }
    previousMesh = mesh;
  }

  private List<Site> addEdgeSwitches(int count, Site center, double radiusKilometers) {
    return network.addSwitches(region, "edge", count, center, radiusKilometers);
  }

  /** Spreads each child's links over {@code parents}; with few parents, links are parallel. */
  private void addUplinks(List<Site> children, List<Site> parents, long capacityMbps) {
    for (Site child : children) {
      for (int index = 0; index < LINKS_PER_SWITCH; index++) {
        network.addLink(child, parents.get(index % parents.size()), capacityMbps);
      }
      if (capacityMbps == EDGE_CAPACITY_MBPS) {
        network.markLastLinkOptional();
      }
    }
  }
}
