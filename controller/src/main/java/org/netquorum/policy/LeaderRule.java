package org.netquorum.policy;

import java.util.Locale;
import org.netquorum.model.QuorumSize;
import org.netquorum.policy.Measurements.Region;

/** Moves the leader to the best region of {@link LeaderPlacement}, once that gains enough. */
final class LeaderRule {
  private static final long CONFIRMATION_NANOS = 1_000_000_000;

  /** The leader does not adapt to the loss of a whole region unless it lasts this long. */
  private static final long REGION_LOSS_NANOS = 60_000_000_000L;

  /**
   * The p99 is bracketed, in favor of the present leader, so that a region with about 1% of the
   * writes does not move the leader back and forth.
   */
  private static final double CURRENT_TAIL_SHARE = 0.02;

  private static final double MINIMUM_GAIN_RATIO = 0.04;
  private static final double MINIMUM_GAIN_MILLIS = 2;

  private LeaderRule() {}

  static Choice<String> chooseRegion(
      Measurements input, Choice<String> choice, Liveness liveness, LeaderHoldDown holdDown) {
    long nowNanos = input.nowNanos();
    Region leader = input.getRegion(input.localRegion());

    boolean regionLost = input.regions().stream().anyMatch(region -> region.liveCount() == 0);
    if (!holdDown.hasElapsed(nowNanos)
        || nowNanos - liveness.changedNanos() < LeaderHoldDown.BASE_NANOS
        || (regionLost && nowNanos - liveness.failureNanos() < REGION_LOSS_NANOS)
        || input.regions().stream().allMatch(region -> region.report().recentWriteCount() == 0)) {
      return choice.cancelPending();
    }

    LeaderPlacement placement = new LeaderPlacement(input, liveness);
    Region best = placement.findBestRegion().orElse(leader);
    LatencyModel current = new LatencyModel(input, leader, LeaderPlacement::getRecentWrites);
    LatencyModel moved = new LatencyModel(input, best, LeaderPlacement::getRecentWrites);
    double currentMillis = placement.computeCostMillis(current, CURRENT_TAIL_SHARE);
    double gainMillis =
        currentMillis - placement.computeCostMillis(moved, LeaderPlacement.CANDIDATE_TAIL_SHARE);
    // While messages wait in queues, even the minimum round-trip times are wrong by about as much.
    double marginMillis = Math.max(MINIMUM_GAIN_MILLIS, input.getQueueingMillis());
    if (gainMillis < Math.max(marginMillis, MINIMUM_GAIN_RATIO * currentMillis)) {
      return choice.cancelPending();
    }
    QuorumSize majority = input.getMajority();
    return choice.proposeChange(
        best.name(),
        () ->
            String.format(
                Locale.ROOT,
                "the expected commit p99 is %.1f ms with the leader in %s, and %.1f ms in %s",
                current.getTailWriteMillis(majority, CURRENT_TAIL_SHARE),
                leader.name(),
                moved.getTailWriteMillis(majority, LeaderPlacement.CANDIDATE_TAIL_SHARE),
                best.name()),
        nowNanos,
        CONFIRMATION_NANOS);
  }
}
