package org.netquorum.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import org.netquorum.model.QuorumSize;
import org.netquorum.policy.Measurements.Region;

/** Predicts the latency of a demand from the round-trip times between regions, for one leader. */
final class LatencyModel {
  /** The time that no quorum size changes; it keeps negligible differences from looking large. */
  private static final double READ_SERVICE_MILLIS = 1;

  private static final double WRITE_SERVICE_MILLIS = 3;

  /** A read waits for its slowest peer, and wide rounds are further apart. */
  private static final double READ_MILLIS_PER_PEER = 0.25;

  /** A region with demand. Element k of each array is the network time with a quorum of k + 1. */
  private record Origin(OperationCounts demand, double[] readMillis, double[] writeMillis) {
    double getNetworkReadMillis(QuorumSize size) {
      return readMillis[Math.min(size.read(), readMillis.length) - 1];
    }

    double getReadMillis(QuorumSize size) {
      return READ_SERVICE_MILLIS
          + READ_MILLIS_PER_PEER * (size.read() - 1)
          + getNetworkReadMillis(size);
    }

    double getWriteMillis(QuorumSize size) {
      return WRITE_SERVICE_MILLIS + writeMillis[Math.min(size.write(), writeMillis.length) - 1];
    }
  }

  private final List<Origin> origins = new ArrayList<>();
  private final OperationCounts total;

  LatencyModel(Measurements input, Region leader, Function<Region, OperationCounts> demands) {
    List<Double> leaderMillis = leader.report().roundTripMillis();
    int leaderIndex = input.regions().indexOf(leader);
    OperationCounts sum = OperationCounts.NONE;
    for (Region origin : input.regions()) {
      OperationCounts demand = demands.apply(origin);
      if (origin.liveCount() == 0 || demand.equals(OperationCounts.NONE)) {
        continue;
      }
      sum = sum.add(demand);
      List<Double> millis = origin.report().roundTripMillis();
      // A write travels to the leader and to a replica, which acknowledges directly to the origin.
      origins.add(
          new Origin(
              demand,
              sortLiveReplicas(input, millis::get),
              sortLiveReplicas(
                  input,
                  index ->
                      (millis.get(leaderIndex) + leaderMillis.get(index) + millis.get(index))
                          / 2)));
    }
    total = sum;
  }

  /** Returns the latency of each live replica, in ascending order. */
  private static double[] sortLiveReplicas(Measurements input, IntToDoubleFunction regionMillis) {
    double[] millis = new double[input.getLiveCount()];
    int end = 0;
    for (int index = 0; index < input.regions().size(); index++) {
      int start = end;
      end += input.regions().get(index).liveCount();
      Arrays.fill(millis, start, end, regionMillis.applyAsDouble(index));
    }
    Arrays.sort(millis);
    return millis;
  }

  OperationCounts getTotalDemand() {
    return total;
  }

  double getMeanMillis(QuorumSize size) {
    return getWeightedMillis(size, 1);
  }

  /** Returns the latency per operation, if that of a write counts {@code writeWeight} times. */
  double getWeightedMillis(QuorumSize size, double writeWeight) {
    double sum = 0;
    for (Origin origin : origins) {
      sum += origin.demand().reads() * origin.getReadMillis(size);
      sum += writeWeight * origin.demand().writes() * origin.getWriteMillis(size);
    }
    return sum / Math.max(1, total.reads() + total.writes());
  }

  /**
   * Returns whether a read of {@code size} travels longer than one of {@code other}, by the margin.
   */
  boolean isAnyReadFurther(QuorumSize size, QuorumSize other, double marginMillis) {
    return origins.stream()
        .anyMatch(origin ->
            origin.getNetworkReadMillis(size) - origin.getNetworkReadMillis(other) > marginMillis);
  }

  /** Returns the write latency at the slowest region that has any demand. */
  double getWorstWriteMillis(QuorumSize size) {
    return origins.stream().mapToDouble(origin -> origin.getWriteMillis(size)).max().orElse(0);
  }

  /** Returns the latency that the slowest {@code share} of the writes have or exceed. */
  double getTailWriteMillis(QuorumSize size, double share) {
    List<Origin> slowestFirst = new ArrayList<>(origins);
    slowestFirst.sort(Comparator.comparingDouble(origin -> -origin.getWriteMillis(size)));
    double writeCount = 0;
    for (Origin origin : slowestFirst) {
      writeCount += origin.demand().writes();
      if (writeCount >= share * total.writes()) {
        return origin.getWriteMillis(size);
      }
    }
    return 0;
  }

  /**
   * Returns the weighted latency saved by replacing {@code size} with {@code other}, less two
   * standard deviations of the counts, so that a few operations or a random mix near the break-even
   * point show no gain.
   */
  double getCertainGainMillis(QuorumSize size, QuorumSize other, double writeWeight) {
    double gain = 0;
    double variance = 0;
    for (Origin origin : origins) {
      double readGain = origin.getReadMillis(size) - origin.getReadMillis(other);
      double writeGain = writeWeight * (origin.getWriteMillis(size) - origin.getWriteMillis(other));
      OperationCounts demand = origin.demand();
      gain += demand.reads() * readGain + demand.writes() * writeGain;
      variance += demand.reads() * readGain * readGain + demand.writes() * writeGain * writeGain;
    }
    return (gain - 2 * Math.sqrt(variance)) / Math.max(1, total.reads() + total.writes());
  }
}
