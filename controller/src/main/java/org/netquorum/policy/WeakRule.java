package org.netquorum.policy;

import java.util.Locale;
import java.util.function.Supplier;
import org.netquorum.model.QuorumSize;

/** Chooses the sizes of the weak classes: the strictest pair that the message budget allows. */
final class WeakRule {
  /** The cluster's budget for direct topology writes and their acknowledgements. */
  private static final double MESSAGES_PER_SECOND = 2000;

  private static final int REGIONAL_WRITE_QUORUM = 3;
  private static final int LOAD_WRITE_QUORUM = 2;
  private static final long RAISE_DELAY_NANOS = 1_000_000_000;

  private WeakRule() {}

  static Choice<QuorumSize> chooseTopologySize(
      Measurements input, Choice<QuorumSize> previous, Liveness liveness, boolean viewLate) {
    int connectedCount = input.getConnectedCount();
    int regionCount = countConnectedInRegion(input);
    // Controllers that return one by one raise W once, when the last has returned.
    QuorumSize current = previous.value();
    QuorumSize strict =
        input.createIntersectingSize(
            liveness.isRecovering() ? Math.min(connectedCount, current.write()) : connectedCount);
    boolean strictAllowed =
        !liveness.isRecovering() || current.write() + current.read() > input.getMemberCount();
    int regionalWrite = Math.min(REGIONAL_WRITE_QUORUM, regionCount);
    QuorumSize target;
    String effect;
    if (viewLate) {
      target = new QuorumSize(1, Math.min(2, connectedCount));
      effect = "the local feed is late, so reads consult a second replica";
    } else if (strictAllowed
        && strict.read() <= regionCount
        && isWithinBudget(input, previous, strict.write())) {
      target = strict;
      effect = "every read intersects every write";
    } else if (isWithinBudget(input, previous, regionalWrite)) {
      target = new QuorumSize(regionalWrite, 1);
      effect = "writes are acknowledged within the region";
    } else {
      target = new QuorumSize(1, 1);
      effect = "only the relays carry the storm";
    }
    return applyTarget(
        input,
        previous,
        target,
        () ->
            String.format(
                Locale.ROOT,
                "chosen at %.0f topology events/s, %d of %d controllers live: %s",
                input.eventsPerSecond(),
                connectedCount,
                input.getMemberCount(),
                effect));
  }

  static Choice<QuorumSize> chooseLoadSize(
      Measurements input, Choice<QuorumSize> previous, boolean viewLate) {
    if (viewLate) {
      return applyTarget(
          input,
          previous,
          new QuorumSize(1, 1),
          () -> "the view is late, so samples stay at their owner");
    }
    int write = Math.min(LOAD_WRITE_QUORUM, countConnectedInRegion(input));
    return applyTarget(
        input,
        previous,
        new QuorumSize(write, 1),
        () -> "samples are held by " + write + " controller(s) of their owner's region");
  }

  /** A raise must fit half of the budget, so that a rate near the limit does not oscillate. */
  private static boolean isWithinBudget(
      Measurements input, Choice<QuorumSize> previous, int write) {
    double budget =
        write > previous.value().write() ? MESSAGES_PER_SECOND / 2 : MESSAGES_PER_SECOND;
    return input.eventsPerSecond() * 2 * (write - 1) <= budget;
  }

  private static int countConnectedInRegion(Measurements input) {
    return Math.max(
        1,
        input.regions().stream()
            .filter(region -> region.name().equals(input.localRegion()))
            .mapToInt(Measurements.Region::connectedCount)
            .sum());
  }

  private static Choice<QuorumSize> applyTarget(
      Measurements input, Choice<QuorumSize> previous, QuorumSize target, Supplier<String> reason) {
    return target.write() < previous.value().write()
        ? previous.changeNow(target, reason, input.nowNanos())
        : previous.proposeChange(
            target, reason, input.nowNanos(), previous.getDampedDelayNanos(RAISE_DELAY_NANOS));
  }
}
