package org.netquorum.policy;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.netquorum.model.QuorumSize;
import org.netquorum.policy.Measurements.Region;

/**
 * Chooses the leader's region by the p99 of reservation commits, with the mean as a tie-breaker. It
 * assumes the majority, which is the size whenever writes dominate, so a resize never moves it.
 */
final class LeaderRule {
  private static final long CONFIRMATION_NANOS = 1_000_000_000;

  /** A transfer pauses writes, so the leader stays this long after an election or a failure. */
  private static final long MINIMUM_TENURE_NANOS = 10_000_000_000L;

  /** The leader does not adapt to the loss of a whole region unless it lasts this long. */
  private static final long REGION_LOSS_NANOS = 60_000_000_000L;

  /** With fewer seconds of writes in the history, more regions may be about to begin theirs. */
  private static final int ESTABLISHED_SECONDS = 45;

  /**
   * The p99 is bracketed, in favor of the present leader, so that a region with about 1% of the
   * writes does not move the leader back and forth.
   */
  private static final double CURRENT_TAIL_SHARE = 0.02;

  private static final double CANDIDATE_TAIL_SHARE = 0.005;
  private static final double MEAN_WEIGHT = 0.2;
  private static final double MINIMUM_GAIN_RATIO = 0.04;
  private static final double MINIMUM_GAIN_MILLIS = 2;

  private LeaderRule() {}

  static Choice<String> chooseRegion(Measurements input, Choice<String> choice, Liveness liveness) {
    long nowNanos = input.nowNanos();
    Region leader = input.getRegion(input.localRegion());

    boolean regionLost = input.regions().stream().anyMatch(region -> region.liveCount() == 0);
    List<Region> candidates =
        input.regions().stream().filter(region -> region.report().candidateId() != 0).toList();
    if (nowNanos - choice.changedNanos() < MINIMUM_TENURE_NANOS
        || nowNanos - liveness.failureNanos()
            < (regionLost ? REGION_LOSS_NANOS : MINIMUM_TENURE_NANOS)
        || candidates.stream().allMatch(region -> region.report().recentWriteCount() == 0)) {
      return choice.cancelPending();
    }

    // Until the load is established, the only target is the best region for writes from all
    // regions.
    Function<Region, OperationCounts> measured =
        region -> new OperationCounts(0, region.report().recentWriteCount());
    Function<Region, OperationCounts> expected =
        isLoadEstablished(input, liveness) ? measured : _ -> new OperationCounts(0, 1);
    QuorumSize majority = input.getMajority();
    Function<Region, Double> expectedCost =
        region ->
            computeCostMillis(
                new LatencyModel(input, region, expected), majority, CANDIDATE_TAIL_SHARE);
    Region best =
        candidates.stream()
            .map(region -> Map.entry(region, expectedCost.apply(region)))
            .min(Map.Entry.comparingByValue())
            .orElseThrow()
            .getKey();

    LatencyModel current = new LatencyModel(input, leader, measured);
    LatencyModel moved = new LatencyModel(input, best, measured);
    double currentMillis = computeCostMillis(current, majority, CURRENT_TAIL_SHARE);
    double gainMillis = currentMillis - computeCostMillis(moved, majority, CANDIDATE_TAIL_SHARE);
    if (gainMillis < Math.max(MINIMUM_GAIN_MILLIS, MINIMUM_GAIN_RATIO * currentMillis)) {
      return choice.cancelPending();
    }
    return choice
        .replacePending(_ -> true, best.name())
        .proposeChange(
            best.name(),
            () ->
                String.format(
                    Locale.ROOT,
                    "the expected commit p99 is %.1f ms with the leader in %s, and %.1f ms in %s",
                    current.getTailWriteMillis(majority, CURRENT_TAIL_SHARE),
                    leader.name(),
                    moved.getTailWriteMillis(majority, CANDIDATE_TAIL_SHARE),
                    best.name()),
            nowNanos,
            CONFIRMATION_NANOS);
  }

  /** A controller that has returned has no history, and its clients may not have returned yet. */
  private static boolean isLoadEstablished(Measurements input, Liveness liveness) {
    return input.nowNanos() - liveness.changedNanos() >= ESTABLISHED_SECONDS * 1_000_000_000L
        && input.regions().stream()
            .anyMatch(region -> region.report().writingSeconds() >= ESTABLISHED_SECONDS);
  }

  private static double computeCostMillis(LatencyModel model, QuorumSize size, double tailShare) {
    return model.getTailWriteMillis(size, tailShare) + MEAN_WEIGHT * model.getMeanMillis(size);
  }
}
