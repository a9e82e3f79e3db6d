package org.netquorum.topologyfile;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.netquorum.topologyfile.NetworkBuilder.Site;

/** Generates a synthetic carrier network. The same arguments always give the same network. */
public final class TopologyGenerator {
  /** The regions of the reference WAN; a smaller network uses a prefix. */
  public static final List<String> REGIONS =
      List.of(
          "seattle", "los-angeles", "denver", "dallas", "chicago", "atlanta", "miami", "new-york");

  /** The largest network whose file stays within the import size limit. */
  public static final int MAX_SWITCH_COUNT = 350_000;

  private static final List<Coordinates> CITIES =
      List.of(
          new Coordinates(-122.33, 47.61),
          new Coordinates(-118.24, 34.05),
          new Coordinates(-104.99, 39.74),
          new Coordinates(-96.80, 32.78),
          new Coordinates(-87.63, 41.88),
          new Coordinates(-84.39, 33.75),
          new Coordinates(-80.19, 25.76),
          new Coordinates(-74.01, 40.71));

  private TopologyGenerator() {}

  public static TopologyFile generate(int switchCount, int regionCount, Shape shape, long seed) {
    if (regionCount < 1 || regionCount > REGIONS.size()) {
      throw new IllegalArgumentException(
          "regions " + regionCount + " must be in the range 1 to " + REGIONS.size());
    }
    if (switchCount < regionCount || switchCount > MAX_SWITCH_COUNT) {
      throw new IllegalArgumentException(
          "switches %d must be in the range %d (one per region) to %d"
              .formatted(switchCount, regionCount, MAX_SWITCH_COUNT));
    }
    Random random = new Random(seed);
    NetworkBuilder network = new NetworkBuilder(random);
    List<List<Site>> spinesByRegion = new ArrayList<>();
    for (int region = 0; region < regionCount; region++) {
      int size = (switchCount + regionCount - 1 - region) / regionCount;
      List<Site> spines =
          new RegionGenerator(network, random, REGIONS.get(region)).generateRegion(size, shape);
      spinesByRegion.add(spines);
      for (int neighbor = 0; neighbor < region; neighbor++) {
        // Long-haul fiber follows roads and railways, so it is longer than the great circle.
        double kilometers = 1.4 * CITIES.get(region).computeKilometers(CITIES.get(neighbor));
        for (Site source : spines) {
          for (Site target : spinesByRegion.get(neighbor)) {
            network.addLink(
                source,
                target,
                RegionGenerator.SPINE_CAPACITY_MBPS,
                kilometers + random.nextDouble(20));
          }
        }
      }
    }
    return network.build((long) switchCount * RegionGenerator.LINKS_PER_SWITCH);
  }
}
