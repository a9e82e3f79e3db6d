package org.netquorum.policy;

import java.util.Locale;
import org.netquorum.model.QuorumSize;

/** Chooses the sizes of the weak classes: the strictest pair that the message budget allows. */
final class WeakRule {
  /** The cluster's budget for direct topology writes and their acknowledgements. */
  private static final double MESSAGES_PER_SECOND = 2000;

  private static final double LATE_AGE_MILLIS = 400;
  private static final int REGIONAL_WRITE_QUORUM = 3;
  private static final int LOAD_WRITE_QUORUM = 2;
  private static final long RAISE_DELAY_NANOS = 1_000_000_000;

  private WeakRule() {}

  static Choice<QuorumSize> chooseTopologySize(Measurements input, Choice<QuorumSize> previous) {
    int memberCount = input.replicas().size();
    int liveCount = input.getLiveReplicas().size();
    int regionCount = countLiveInRegion(input);
    String state =
        String.format(
            Locale.ROOT,
            "%.0f topology events/s, %d of %d controllers live",
            input.eventsPerSecond(),
            liveCount,
            memberCount);
    if (input.viewAgeMillis() > LATE_AGE_MILLIS) {
      return applyTarget(
          input,
          previous,
          new QuorumSize(1, Math.min(2, liveCount)),
          state + ": the local feed is late, so reads consult a second replica");
    }
    QuorumSize strict = input.createIntersectingSize(liveCount);
    if (strict.read() <= regionCount && isAffordable(input, previous, liveCount)) {
      return applyTarget(input, previous, strict, state + ": every read intersects every write");
    }
    int regionalWrite = Math.min(REGIONAL_WRITE_QUORUM, regionCount);
    if (isAffordable(input, previous, regionalWrite)) {
      return applyTarget(
          input,
          previous,
          new QuorumSize(regionalWrite, 1),
          state + ": writes are acknowledged within the region");
    }
    return applyTarget(
        input, previous, new QuorumSize(1, 1), state + ": only the relays carry the storm");
  }

  static Choice<QuorumSize> chooseLoadSize(Measurements input, Choice<QuorumSize> previous) {
    if (input.viewAgeMillis() > LATE_AGE_MILLIS) {
      return applyTarget(
          input,
          previous,
          new QuorumSize(1, 1),
          "the view is late, so samples stay at their owner");
    }
    int write = Math.min(LOAD_WRITE_QUORUM, countLiveInRegion(input));
    return applyTarget(
        input,
        previous,
        new QuorumSize(write, 1),
        "samples are held by " + write + " controller(s) of their owner's region");
  }

  /** A raise must fit half of the budget, so that a rate near the limit does not oscillate. */
  private static boolean isAffordable(Measurements input, Choice<QuorumSize> previous, int write) {
    double budget =
        write > previous.value().write() ? MESSAGES_PER_SECOND / 2 : MESSAGES_PER_SECOND;
    return input.eventsPerSecond() * 2 * (write - 1) <= budget;
  }

  private static int countLiveInRegion(Measurements input) {
    long count =
        input.getLiveReplicas().stream()
            .filter(replica -> replica.region().equals(input.localRegion()))
            .count();
    return (int) Math.max(1, count);
  }

  private static Choice<QuorumSize> applyTarget(
      Measurements input, Choice<QuorumSize> previous, QuorumSize target, String reason) {
    return target.write() < previous.value().write()
        ? previous.changeNow(target, reason, input.nowNanos())
        : previous.proposeChange(
            target, reason, input.nowNanos(), previous.getDampedDelayNanos(RAISE_DELAY_NANOS));
  }
}
