package org.netquorum.policy;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/**
 * The input of the policy at one controller.
 *
 * @param leaderId the local controller if it leads; otherwise 0, and only weak classes are decided
 * @param sizes the size in force or requested, of each strong class
 * @param readAgesNanos the time since the last read anywhere, of each strong class
 * @param eventsPerSecond the rate of switch reports in the whole cluster
 * @param viewAgeMillis the lowest age of the local view during the last second
 */
record Measurements(
    long nowNanos,
    String localRegion,
    int leaderId,
    int writeBudgetMillis,
    List<Replica> replicas,
    Map<StateClass, QuorumSize> sizes,
    Map<StateClass, Long> readAgesNanos,
    double eventsPerSecond,
    double viewAgeMillis) {

  /** The period over which {@link Replica#demands} are counted. */
  static final long WINDOW_NANOS = 1_200_000_000;

  /**
   * One member.
   *
   * @param live whether it can acknowledge writes
   * @param leaderEligible whether it has reported and is not draining
   * @param roundTripMillis by controller id; empty if it has not reported
   */
  record Replica(
      int id,
      String region,
      boolean live,
      boolean leaderEligible,
      Map<Integer, Float> roundTripMillis,
      Map<StateClass, OperationCounts> demands) {

    OperationCounts getDemand(StateClass stateClass) {
      return demands.getOrDefault(stateClass, OperationCounts.NONE);
    }

    double[] getRoundTripsMillis(List<Replica> others) {
      return others.stream().mapToDouble(this::getRoundTripMillis).toArray();
    }

    double getRoundTripMillis(Replica other) {
      return roundTripMillis.getOrDefault(other.id, 0f);
    }
  }

  List<Replica> getLiveReplicas() {
    return replicas.stream().filter(Replica::live).toList();
  }

  Replica getLeader() {
    return replicas.stream().filter(replica -> replica.id() == leaderId).findFirst().orElseThrow();
  }

  QuorumSize getSize(StateClass stateClass) {
    return Objects.requireNonNull(sizes.get(stateClass));
  }

  long getReadAgeNanos(StateClass stateClass) {
    return Objects.requireNonNull(readAgesNanos.get(stateClass));
  }

  /** Returns {@code write} with the smallest read quorum that intersects it. */
  QuorumSize createIntersectingSize(int write) {
    return new QuorumSize(write, replicas.size() - write + 1);
  }

  QuorumSize getMajority() {
    return createIntersectingSize(replicas.size() / 2 + 1);
  }
}
