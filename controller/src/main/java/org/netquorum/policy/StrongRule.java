package org.netquorum.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/**
 * Chooses the size of a strong class: it weighs faster reads against slower installations and
 * failovers, and leaves slack.
 */
final class StrongRule {
  /** After a change of the mix, the window holds only the new mix by the end of these times. */
  private static final long RAISE_CONFIRMATION_NANOS = 800_000_000;

  private static final long LOWERING_CONFIRMATION_NANOS = 600_000_000;

  /** A raise needs reads this recent throughout its confirmation, so one burst raises nothing. */
  private static final long SUSTAINED_READ_NANOS = 600_000_000;

  private static final long IDLE_NANOS = 5_000_000_000L;
  private static final long FAILURE_MEMORY_NANOS = 10_000_000_000L;

  /** The live controllers beyond W: normally, and while further failures are likely. */
  private static final int SLACK = 1;

  private static final int FAILURE_SLACK = 2;

  /**
   * How much more the latency of a write counts than that of a read. Changing the network is the
   * cluster's main job, and the predicted round trips omit the tail of the slowest replicas.
   */
  private static final double WRITE_WEIGHT = 4;

  /**
   * The read latency that a raise must save per second to pay for its risk, with one live
   * controller beyond W. If more fail together, failovers and replies wait until their leases
   * expire. The cost is divided by the number of controllers beyond W
   * (journal/write-quorum-cost.md).
   */
  private static final double FAILOVER_COST_MILLIS_PER_SECOND = 300;

  /** Sizes within this ratio of the lowest latency are equivalent. */
  private static final double TOLERANCE_RATIO = 0.03;

  private static final double MINIMUM_GAIN_RATIO = 0.05;

  /** More than one peer's share of a read, so that R does not change by single steps. */
  private static final double MINIMUM_GAIN_MILLIS = 0.4;

  /** A majority that is at most this much further than the nearest peer is kept. */
  private static final double NEAR_MAJORITY_MILLIS = 1;

  /** A raise must fit this share of the write budget, so that jitter does not undo it. */
  private static final double RAISE_BUDGET_RATIO = 0.95;

  private StrongRule() {}

  static Choice<QuorumSize> chooseSize(
      Measurements input, StateClass stateClass, Choice<QuorumSize> previous, Liveness liveness) {
    long nowNanos = input.nowNanos();
    Measurements.StrongClass state = input.getStrongClass(stateClass);
    QuorumSize current = state.requested();
    QuorumSize majority = input.getMajority();
    Choice<QuorumSize> choice = previous.observeValue(current);
    int liveCount = input.getLiveCount();
    if (state.readAgeNanos() >= IDLE_NANOS) {
      return choice.changeNow(
          majority, () -> "chosen after 5 s without linearizable reads", nowNanos);
    }
    LatencyModel model =
        new LatencyModel(
            input,
            input.getRegion(input.localRegion()),
            region -> region.report().getDemand(stateClass));

    // Until the lowering is applied, further failures and late reports replace its target.
    int largestWrite = Math.max(state.applied().write(), current.write());
    if (largestWrite > majority.write() && liveCount < largestWrite + SLACK) {
      List<QuorumSize> sizes = findBestSizes(input, model, liveCount - FAILURE_SLACK);
      return choice.changeNow(
          sizes.contains(current) ? current : sizes.getFirst(),
          () ->
              "chosen when only %d of %d controllers were live, and W was %d"
                  .formatted(liveCount, input.getMemberCount(), largestWrite),
          nowNanos);
    }

    boolean failing =
        liveCount < input.getMemberCount()
            && nowNanos - liveness.failureNanos() < FAILURE_MEMORY_NANOS;
    QuorumSize target =
        findBestSizes(input, model, liveCount - (failing ? FAILURE_SLACK : SLACK)).getFirst();
    boolean raise = target.write() > current.write();
    double currentMillis = model.getMeanMillis(current);
    boolean overBudget = !raise && model.getWorstWriteMillis(current) > input.writeBudgetMillis();
    // The risk alone lowers nothing, so that a raise outlasts a short pause of the reads.
    double addedRiskMillis =
        Math.max(
            0,
            getFailoverCostMillis(input, model, target)
                - getFailoverCostMillis(input, model, current));
    boolean hasSufficientGain =
        model.getCertainGainMillis(current, target, WRITE_WEIGHT) - addedRiskMillis
            >= Math.max(MINIMUM_GAIN_MILLIS, MINIMUM_GAIN_RATIO * currentMillis);
    // As after an operator unpins a class in a cluster whose controllers are all near each other.
    boolean isMajoritySufficient =
        model.getTotalDemand().reads() > 0 && isMajorityNear(input, model);
    boolean isRaiseDeferred =
        state.readAgeNanos() > SUSTAINED_READ_NANOS
            || liveness.isRecovering()
            || liveness.changedNanos() == nowNanos;
    if (!(hasSufficientGain || overBudget || isMajoritySufficient) || (raise && isRaiseDeferred)) {
      return choice.cancelPending();
    }
    Supplier<String> reason =
        () ->
            String.format(
                Locale.ROOT,
                "chosen at %.0f reads/s, %.0f writes/s, %d live: expected mean latency %.1f ms instead of %.1f ms,"
                    + " slowest write %.0f ms of a %d ms budget",
                model.getTotalDemand().reads() * 1e9 / Measurements.WINDOW_NANOS,
                model.getTotalDemand().writes() * 1e9 / Measurements.WINDOW_NANOS,
                liveCount,
                model.getMeanMillis(target),
                currentMillis,
                model.getWorstWriteMillis(target),
                input.writeBudgetMillis());
    // The direction is confirmed, since the best size drifts while the window fills.
    return choice
        .replacePending(pending -> (pending.write() > current.write()) == raise, target)
        .proposeChange(
            target,
            reason,
            nowNanos,
            raise
                ? choice.getDampedDelayNanos(RAISE_CONFIRMATION_NANOS)
                : LOWERING_CONFIRMATION_NANOS);
  }

  /** Returns the sizes that are equivalent to the best, in ascending order of W. */
  private static List<QuorumSize> findBestSizes(
      Measurements input, LatencyModel model, int maxWrite) {
    QuorumSize majority = input.getMajority();
    if (isMajorityNear(input, model)) {
      return List.of(majority);
    }
    List<QuorumSize> candidates = new ArrayList<>(List.of(majority));
    // SLACK also keeps R >= 2. With R = 1, one frozen clock could cause a stale read.
    for (int write = majority.write() + 1; write <= maxWrite; write++) {
      QuorumSize size = input.createIntersectingSize(write);
      if (model.getWorstWriteMillis(size) <= RAISE_BUDGET_RATIO * input.writeBudgetMillis()) {
        candidates.add(size);
      }
    }
    ToDoubleFunction<QuorumSize> costMillis =
        size ->
            model.getWeightedMillis(size, WRITE_WEIGHT) + getFailoverCostMillis(input, model, size);
    QuorumSize best = Collections.min(candidates, Comparator.comparingDouble(costMillis));
    // A malformed report can make the latencies negative.
    double limitMillis =
        costMillis.applyAsDouble(best) + TOLERANCE_RATIO * Math.abs(model.getMeanMillis(best));
    candidates.removeIf(size -> costMillis.applyAsDouble(size) > limitMillis);
    return candidates;
  }

  /** Returns the cost of the risk to failovers, per operation of the measured demand. */
  private static double getFailoverCostMillis(
      Measurements input, LatencyModel model, QuorumSize size) {
    if (size.write() <= input.getMajority().write()) {
      return 0;
    }
    OperationCounts demand = model.getTotalDemand();
    double operationsPerSecond =
        Math.max(1, demand.reads() + demand.writes()) * 1e9 / Measurements.WINDOW_NANOS;
    return FAILOVER_COST_MILLIS_PER_SECOND
        / Math.max(1, input.getLiveCount() - size.write())
        / operationsPerSecond;
  }

  private static boolean isMajorityNear(Measurements input, LatencyModel model) {
    QuorumSize nearestPeer = input.createIntersectingSize(input.getMemberCount() - 1);
    return !model.isAnyReadFurther(input.getMajority(), nearestPeer, NEAR_MAJORITY_MILLIS);
  }
}
