package org.netquorum.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/** Chooses the size of a strong class: the lowest expected latency that leaves slack. */
final class StrongRule {
  private static final long CONFIRMATION_NANOS = 700_000_000;

  /** A raise needs reads this recent throughout its confirmation, so one burst raises nothing. */
  private static final long SUSTAINED_READ_NANOS = 600_000_000;

  private static final long IDLE_NANOS = 5_000_000_000L;
  private static final double MINIMUM_GAIN_RATIO = 0.05;
  private static final double MINIMUM_GAIN_MILLIS = 1;

  /** A raise must fit this share of the write budget, so that jitter does not undo it. */
  private static final double RAISE_BUDGET_RATIO = 0.95;

  private StrongRule() {}

  /** {@code slack} is the number of live replicas that a raise must leave beyond W. */
  static Choice<QuorumSize> chooseSize(
      Measurements input, StateClass stateClass, Choice<QuorumSize> previous, int slack) {
    long nowNanos = input.nowNanos();
    QuorumSize current = input.getSize(stateClass);
    QuorumSize majority = input.getMajority();
    Choice<QuorumSize> choice = previous.observeValue(current);
    List<Measurements.Replica> live = input.getLiveReplicas();
    if (current.write() > majority.write() && live.size() <= current.write()) {
      return choice.changeNow(
          majority,
          "only %d of %d controllers are live, and W was %d"
              .formatted(live.size(), input.replicas().size(), current.write()),
          nowNanos);
    }
    long readAgeNanos = input.getReadAgeNanos(stateClass);
    if (readAgeNanos >= IDLE_NANOS) {
      return choice.changeNow(majority, "no linearizable reads for 5 s", nowNanos);
    }

    LatencyModel model = new LatencyModel(live, input.getLeader(), stateClass);
    QuorumSize target = findBestSize(input, model, live.size() - slack, choice.pending());
    boolean raise = target.write() > current.write();
    double currentMillis = model.getMeanMillis(current);
    boolean overBudget = !raise && model.getWorstWriteMillis(current) > input.writeBudgetMillis();
    boolean gainful =
        model.getCertainGainMillis(current, model, target)
            >= Math.max(MINIMUM_GAIN_MILLIS, MINIMUM_GAIN_RATIO * currentMillis);
    // As after an operator unpins a class in a cluster whose controllers are all near each other.
    boolean needless =
        target.equals(majority)
            && model.getTotalDemand().reads() > 0
            && !model.isAnyReadSlower(majority, current, MINIMUM_GAIN_MILLIS);
    if (!(gainful || overBudget || needless) || (raise && readAgeNanos > SUSTAINED_READ_NANOS)) {
      return choice.cancelPending();
    }
    String reason =
        String.format(
            Locale.ROOT,
            "%.0f reads/s, %.0f writes/s, %d live: expected mean latency %.1f ms instead of %.1f ms,"
                + " slowest write %.0f ms of a %d ms budget",
            model.getTotalDemand().reads() * 1e9 / Measurements.WINDOW_NANOS,
            model.getTotalDemand().writes() * 1e9 / Measurements.WINDOW_NANOS,
            live.size(),
            model.getMeanMillis(target),
            currentMillis,
            model.getWorstWriteMillis(target),
            input.writeBudgetMillis());
    return choice.proposeChange(
        target,
        reason,
        nowNanos,
        raise ? choice.getDampedDelayNanos(CONFIRMATION_NANOS) : CONFIRMATION_NANOS);
  }

  /** Returns {@code pending}, or else the smallest W, among the sizes that are nearly the best. */
  private static QuorumSize findBestSize(
      Measurements input, LatencyModel model, int maxWrite, @Nullable QuorumSize pending) {
    List<QuorumSize> candidates = new ArrayList<>(List.of(input.getMajority()));
    // With R = 1, one frozen clock could cause a stale read.
    int lastWrite = Math.min(maxWrite, input.replicas().size() - 1);
    for (int write = input.getMajority().write() + 1; write <= lastWrite; write++) {
      QuorumSize size = input.createIntersectingSize(write);
      if (model.getWorstWriteMillis(size) <= RAISE_BUDGET_RATIO * input.writeBudgetMillis()) {
        candidates.add(size);
      }
    }
    double bestMillis = candidates.stream().mapToDouble(model::getMeanMillis).min().orElseThrow();
    double toleranceMillis = Math.max(MINIMUM_GAIN_MILLIS, 0.03 * bestMillis);
    candidates.removeIf(size -> model.getMeanMillis(size) > bestMillis + toleranceMillis);
    return pending != null && candidates.contains(pending) ? pending : candidates.getFirst();
  }
}
