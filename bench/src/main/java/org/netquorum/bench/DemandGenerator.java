package org.netquorum.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jgrapht.Graph;
import org.jgrapht.alg.connectivity.ConnectivityInspector;
import org.jgrapht.alg.interfaces.ShortestPathAlgorithm.SingleSourcePaths;
import org.jgrapht.alg.shortestpath.DijkstraShortestPath;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.NetworkIndex.LinkEdge;

/** Draws Zipf-distributed endpoints, bandwidths, and delay bounds that some path satisfies. */
final class DemandGenerator {
  private static final int LANDMARK_COUNT = 8;

  /** The demand of the busiest endpoint, as a multiple of the median switch's capacity. */
  private static final double HOT_ENDPOINT_LOAD = 2;

  private final NetworkIndex network;
  private final RandomGenerator random;
  private final List<Integer> switchesByRank;
  private final double[] cumulativeWeights;
  private final List<double[]> landmarkDelaysMicros = new ArrayList<>();
  private final double bidirectionalShare;
  private final double protectedShare;

  /** Each priority, by the sum of the weights of the higher ones. */
  private final TreeMap<Double, Integer> prioritiesByOffset = new TreeMap<>();

  private double totalPriorityWeight;
  private final double meanBandwidthMbps;

  DemandGenerator(
      NetworkIndex network, WorkloadOptions options, Shard shard, RandomGenerator random) {
    if (network.getDirectionCount() == 0) {
      throw new IllegalArgumentException("the topology has no links");
    }
    this.network = network;
    this.random = random;
    bidirectionalShare = options.bidirectionalShare;
    protectedShare = options.protectedShare;
    for (Map.Entry<Integer, Double> entry : new TreeMap<>(options.weightsByPriority).entrySet()) {
      prioritiesByOffset.put(totalPriorityWeight, entry.getKey());
      totalPriorityWeight += entry.getValue();
    }
    Graph<Integer, LinkEdge> graph = network.createDelayGraph(_ -> true);
    Set<Integer> component =
        Collections.max(
            new ConnectivityInspector<>(graph).connectedSets(), Comparator.comparingInt(Set::size));
    switchesByRank = new ArrayList<>(component.stream().sorted().toList());
    // The ranks ignore the seed, so that a run agrees with the reservations of earlier runs.
    Collections.shuffle(switchesByRank, new SplittableRandom(0));
    cumulativeWeights = new double[switchesByRank.size()];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -options.zipfExponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    for (int landmark :
        switchesByRank.subList(0, Math.min(LANDMARK_COUNT, switchesByRank.size()))) {
      SingleSourcePaths<Integer, LinkEdge> paths =
          new DijkstraShortestPath<>(graph).getPaths(landmark);
      landmarkDelaysMicros.add(
          IntStream.range(0, network.getSwitchCount()).mapToDouble(paths::getWeight).toArray());
    }
    meanBandwidthMbps =
        options.meanBandwidthMbps != null
            ? options.meanBandwidthMbps
            : computeMeanBandwidth(
                Math.max(
                    options.getPreloadCount(network) * shard.count(),
                    WorkloadOptions.getReferenceCount(network)));
  }

  private double computeMeanBandwidth(int reservationCount) {
    long[] capacitiesMbps = new long[network.getSwitchCount()];
    for (int direction = 0; direction < network.getDirectionCount(); direction++) {
      capacitiesMbps[network.getSource(direction)] += network.getLink(direction).getCapacityMbps();
    }
    Arrays.sort(capacitiesMbps);
    double totalWeight = cumulativeWeights[cumulativeWeights.length - 1];
    // The lower bound keeps the core of a network with mild skew from filling first.
    double busiestShare = Math.max(1 / totalWeight, 0.025);
    return HOT_ENDPOINT_LOAD
        * capacitiesMbps[capacitiesMbps.length / 2]
        / (busiestShare * reservationCount);
  }

  Operation drawReserve(long atMicros, String region, String id) {
    int source = drawSwitch();
    int destination = drawSwitch();
    if (destination == source) {
      int rank = random.nextInt(switchesByRank.size() - 1);
      destination =
          switchesByRank.get(rank) == source ? switchesByRank.getLast() : switchesByRank.get(rank);
    }
    double detourMicros = Double.MAX_VALUE;
    for (double[] delays : landmarkDelaysMicros) {
      detourMicros = Math.min(detourMicros, delays[source] + delays[destination]);
    }
    return new Operation(
        atMicros,
        Operation.Kind.RESERVE,
        region,
        id,
        network.getSwitchId(source),
        0,
        network.getSwitchId(destination),
        drawBandwidthMbps(),
        1 + (long) (detourMicros * random.nextDouble(1.2, 2)),
        drawOptions());
  }

  /** An option that is not in use draws no number, so it leaves a seed's workload as it is. */
  private Operation.Options drawOptions() {
    return new Operation.Options(
        bidirectionalShare > 0 && random.nextDouble() < bidirectionalShare,
        protectedShare > 0 && random.nextDouble() < protectedShare,
        prioritiesByOffset
            .floorEntry(prioritiesByOffset.size() == 1 ? 0 : random.nextDouble(totalPriorityWeight))
            .getValue());
  }

  int drawSwitch() {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int rank = Arrays.binarySearch(cumulativeWeights, weight);
    return switchesByRank.get(rank < 0 ? -rank - 1 : rank);
  }

  long drawBandwidthMbps() {
    return Math.max(1, Math.round(meanBandwidthMbps * random.nextExponential()));
  }

  double getMeanBandwidthMbps() {
    return meanBandwidthMbps;
  }
}
