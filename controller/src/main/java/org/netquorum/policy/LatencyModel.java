package org.netquorum.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.policy.Measurements.Replica;

/** Predicts the latency of the observed operations from round-trip times, for one leader. */
final class LatencyModel {
  /** The time that no quorum size changes; it keeps negligible differences from looking large. */
  private static final double READ_SERVICE_MILLIS = 1;

  private static final double WRITE_SERVICE_MILLIS = 3;

  private static final double TAIL_SHARE = 0.05;

  /** A controller with demand. Element k of each array is the latency with a quorum of k + 1. */
  private record Origin(OperationCounts demand, double[] readMillis, double[] writeMillis) {
    double getReadMillis(QuorumSize size) {
      return READ_SERVICE_MILLIS + readMillis[Math.min(size.read(), readMillis.length) - 1];
    }

    double getWriteMillis(QuorumSize size) {
      return WRITE_SERVICE_MILLIS + writeMillis[Math.min(size.write(), writeMillis.length) - 1];
    }
  }

  private final List<Origin> origins = new ArrayList<>();
  private final OperationCounts total;

  LatencyModel(List<Replica> liveReplicas, Replica leader, StateClass stateClass) {
    double[] leaderMillis = leader.getRoundTripsMillis(liveReplicas);
    OperationCounts sum = OperationCounts.NONE;
    for (Replica origin : liveReplicas) {
      OperationCounts demand = origin.getDemand(stateClass);
      if (demand.equals(OperationCounts.NONE)) {
        continue;
      }
      sum = sum.add(demand);
      double[] readMillis = origin.getRoundTripsMillis(liveReplicas);
      // A write travels to the leader and to a replica, which acknowledges directly to the origin.
      double[] writeMillis = new double[readMillis.length];
      double toLeaderMillis = origin.getRoundTripMillis(leader);
      Arrays.setAll(
          writeMillis, index -> (toLeaderMillis + leaderMillis[index] + readMillis[index]) / 2);
      Arrays.sort(readMillis);
      Arrays.sort(writeMillis);
      origins.add(new Origin(demand, readMillis, writeMillis));
    }
    total = sum;
  }

  OperationCounts getTotalDemand() {
    return total;
  }

  double getMeanMillis(QuorumSize size) {
    double sum = 0;
    for (Origin origin : origins) {
      sum += origin.demand().reads() * origin.getReadMillis(size);
      sum += origin.demand().writes() * origin.getWriteMillis(size);
    }
    return sum / Math.max(1, total.reads() + total.writes());
  }

  /** Returns whether reads are slower with {@code size} than with {@code other} by the margin. */
  boolean isAnyReadSlower(QuorumSize size, QuorumSize other, double marginMillis) {
    return origins.stream()
        .anyMatch(
            origin -> origin.getReadMillis(size) - origin.getReadMillis(other) > marginMillis);
  }

  /** Returns the write latency at the slowest controller that has any demand. */
  double getWorstWriteMillis(QuorumSize size) {
    return origins.stream().mapToDouble(origin -> origin.getWriteMillis(size)).max().orElse(0);
  }

  /** Returns the latency that the slowest 5% of the writes have or exceed. */
  double getTailWriteMillis(QuorumSize size) {
    List<Origin> slowestFirst = new ArrayList<>(origins);
    slowestFirst.sort(Comparator.comparingDouble(origin -> -origin.getWriteMillis(size)));
    double writeCount = 0;
    for (Origin origin : slowestFirst) {
      writeCount += origin.demand().writes();
      if (writeCount >= TAIL_SHARE * total.writes()) {
        return origin.getWriteMillis(size);
      }
    }
    return 0;
  }

  /**
   * Returns the mean latency saved by replacing ({@code this}, {@code size}) with ({@code other},
   * {@code otherSize}), less two standard deviations of the counts, so that a few operations or a
   * random mix near the break-even point show no gain. Both models must have the same demand.
   */
  double getCertainGainMillis(QuorumSize size, LatencyModel other, QuorumSize otherSize) {
    double gain = 0;
    double variance = 0;
    for (int index = 0; index < origins.size(); index++) {
      Origin before = origins.get(index);
      Origin after = other.origins.get(index);
      double readGain = before.getReadMillis(size) - after.getReadMillis(otherSize);
      double writeGain = before.getWriteMillis(size) - after.getWriteMillis(otherSize);
      OperationCounts demand = before.demand();
      gain += demand.reads() * readGain + demand.writes() * writeGain;
      variance += demand.reads() * readGain * readGain + demand.writes() * writeGain * writeGain;
    }
    return (gain - 2 * Math.sqrt(variance)) / Math.max(1, total.reads() + total.writes());
  }
}
