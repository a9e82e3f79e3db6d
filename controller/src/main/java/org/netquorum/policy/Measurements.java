package org.netquorum.policy;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/**
 * The input of the policy at one controller.
 *
 * @param leaderId 0 without a leader
 * @param leading false on a follower, which decides only the weak classes
 * @param strongClasses empty unless {@code leading}
 * @param eventsPerSecond the rate at which ports go up or down in the whole cluster
 * @param viewAgeMillis the lowest age of the local view during the last second
 */
record Measurements(
    long nowNanos,
    String localRegion,
    int leaderId,
    boolean leading,
    int writeBudgetMillis,
    List<Region> regions,
    Map<StateClass, StrongClass> strongClasses,
    double eventsPerSecond,
    double viewAgeMillis) {

  /** The period over which {@link RegionReport#demands} are counted. */
  static final long WINDOW_NANOS = 1_200_000_000;

  /**
   * The controllers of one region.
   *
   * @param connectedCount those that answer
   * @param liveCount those that also count toward the write quorum of a strong class
   */
  record Region(
      String name, int memberCount, int connectedCount, int liveCount, RegionReport report) {}

  /**
   * What the live controllers of one region have reported to the leader.
   *
   * @param candidateIds the controllers that may lead there
   * @param roundTripMillis the lowest recent round-trip time, by index in {@link #regions}
   * @param queueingMillis by how much their round-trip times now exceed the lowest, on average
   * @param recentWriteCount reservation writes in the last {@link WriteHistory#WINDOW_SECONDS}
   * @param writingSeconds how many of those seconds had a write, at the busiest controller
   */
  record RegionReport(
      List<Integer> candidateIds,
      List<Double> roundTripMillis,
      double queueingMillis,
      Map<StateClass, OperationCounts> demands,
      long recentWriteCount,
      int writingSeconds) {
    static final RegionReport NONE = new RegionReport(List.of(), List.of(), 0, Map.of(), 0, 0);

    OperationCounts getDemand(StateClass stateClass) {
      return demands.getOrDefault(stateClass, OperationCounts.NONE);
    }
  }

  /**
   * The state of one strong class.
   *
   * @param requested equals {@code applied} unless a resize is in progress
   * @param readAgeNanos the time since the last read anywhere
   */
  record StrongClass(QuorumSize applied, QuorumSize requested, long readAgeNanos) {}

  Region getRegion(String name) {
    return regions.stream().filter(region -> region.name().equals(name)).findFirst().orElseThrow();
  }

  int getMemberCount() {
    return regions.stream().mapToInt(Region::memberCount).sum();
  }

  int getConnectedCount() {
    return regions.stream().mapToInt(Region::connectedCount).sum();
  }

  int getLiveCount() {
    return regions.stream().mapToInt(Region::liveCount).sum();
  }

  /** Returns the mean of {@link RegionReport#queueingMillis} over the live regions. */
  double getQueueingMillis() {
    return regions.stream()
        .filter(region -> region.liveCount() > 0)
        .mapToDouble(region -> region.report().queueingMillis())
        .average()
        .orElse(0);
  }

  Measurements withFailedRegion(Region failed) {
    Region empty = new Region(failed.name(), failed.memberCount(), 0, 0, RegionReport.NONE);
    return new Measurements(
        nowNanos,
        localRegion,
        leaderId,
        leading,
        writeBudgetMillis,
        regions.stream().map(region -> region.equals(failed) ? empty : region).toList(),
        strongClasses,
        eventsPerSecond,
        viewAgeMillis);
  }

  StrongClass getStrongClass(StateClass stateClass) {
    return Objects.requireNonNull(strongClasses.get(stateClass));
  }

  /** Returns {@code write} with the smallest read quorum that intersects it. */
  QuorumSize createIntersectingSize(int write) {
    return new QuorumSize(write, getMemberCount() - write + 1);
  }

  QuorumSize getMajority() {
    return createIntersectingSize(getMemberCount() / 2 + 1);
  }
}
