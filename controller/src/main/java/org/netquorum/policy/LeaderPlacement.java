package org.netquorum.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.netquorum.policy.Measurements.Region;

/**
 * Ranks controllers as leaders, by the predicted p99 of reservation commits with the mean as a
 * tie-breaker. Elections, drains and {@link LeaderRule} share this ranking, so the rule has no
 * reason to move a leader that was just elected. It assumes majority quorums, which are in force
 * whenever writes dominate, so a resize never changes it.
 */
final class LeaderPlacement {
  /** The share of the slowest writes that a candidate's p99 ignores. */
  static final double CANDIDATE_TAIL_SHARE = 0.005;

  private static final double MEAN_WEIGHT = 0.2;

  /** With fewer seconds of writes in the history, more regions may be about to begin theirs. */
  private static final int ESTABLISHED_SECONDS = 45;

  private final Measurements input;
  private final Function<Region, OperationCounts> expectedDemand;

  /** Until the load is established, equal writes from all regions are expected. */
  LeaderPlacement(Measurements input, Liveness liveness) {
    this.input = input;
    // A controller that has returned has no history, and its clients may not have returned yet.
    boolean established =
        input.nowNanos() - liveness.changedNanos() >= ESTABLISHED_SECONDS * 1_000_000_000L
            && input.regions().stream()
                .anyMatch(region -> region.report().writingSeconds() >= ESTABLISHED_SECONDS);
    expectedDemand =
        established ? LeaderPlacement::getRecentWrites : _ -> new OperationCounts(0, 1);
  }

  static OperationCounts getRecentWrites(Region region) {
    return new OperationCounts(0, region.report().recentWriteCount());
  }

  double computeCostMillis(LatencyModel model, double tailShare) {
    return model.getTailWriteMillis(input.getMajority(), tailShare)
        + MEAN_WEIGHT * model.getMeanMillis(input.getMajority());
  }

  /** Returns the best region that has a candidate. */
  Optional<Region> findBestRegion() {
    return findBestRegion(input);
  }

  private Optional<Region> findBestRegion(Measurements remaining) {
    return remaining.regions().stream()
        .filter(region -> !region.report().candidateIds().isEmpty())
        .map(region ->
            Map.entry(
                region,
                computeCostMillis(
                    new LatencyModel(remaining, region, expectedDemand), CANDIDATE_TAIL_SHARE)))
        .min(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /**
   * Returns the ids of all candidates, best first. A region wins an election only if those before
   * it have failed, so it is ranked without their replicas and their writes.
   */
  List<Integer> rankCandidates() {
    List<Integer> ids = new ArrayList<>();
    Measurements remaining = input;
    for (Optional<Region> best = findBestRegion();
        best.isPresent();
        best = findBestRegion(remaining)) {
      ids.addAll(best.get().report().candidateIds());
      remaining = remaining.withFailedRegion(best.get());
    }
    return ids;
  }
}
