package org.netquorum.policy;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.policy.Measurements.Replica;

/**
 * Chooses the leader's region by the expected latency of reservations. The mean and the tail weigh
 * equally, since regions with nearly equal means differ in the latency of the farthest writers.
 */
final class LeaderRule {
  private static final long CONFIRMATION_NANOS = 1_500_000_000;

  /** A transfer pauses writes, so a new leader stays at least this long. */
  private static final long MINIMUM_TENURE_NANOS = 10_000_000_000L;

  private static final double MINIMUM_GAIN_RATIO = 0.1;
  private static final double MINIMUM_GAIN_MILLIS = 3;

  private LeaderRule() {}

  static Choice<String> chooseRegion(Measurements input, Choice<String> previous) {
    Replica leader = input.getLeader();
    Choice<String> choice = previous.observeValue(leader.region());
    List<Replica> live = input.getLiveReplicas();
    QuorumSize size = input.getSize(StateClass.RESERVATION);
    LatencyModel current = new LatencyModel(live, leader, StateClass.RESERVATION);
    if (current.getTotalDemand().writes() == 0
        || input.nowNanos() - choice.changedNanos() < MINIMUM_TENURE_NANOS) {
      return choice.cancelPending();
    }
    double currentMillis = computeCostMillis(current, size);
    double minimumGainMillis = Math.max(MINIMUM_GAIN_MILLIS, MINIMUM_GAIN_RATIO * currentMillis);
    String bestRegion = leader.region();
    double bestMillis = currentMillis;
    for (Replica candidate : findCandidates(live).values()) {
      LatencyModel model = new LatencyModel(live, candidate, StateClass.RESERVATION);
      double tailGainMillis = current.getTailWriteMillis(size) - model.getTailWriteMillis(size);
      if ((current.getCertainGainMillis(size, model, size) + tailGainMillis) / 2
          < minimumGainMillis) {
        continue;
      }
      // The pending region wins near-ties, so that two similar regions cannot block each other.
      double millis =
          computeCostMillis(model, size) * (candidate.region().equals(choice.pending()) ? 0.95 : 1);
      if (millis < bestMillis) {
        bestRegion = candidate.region();
        bestMillis = millis;
      }
    }
    return choice.proposeChange(
        bestRegion,
        String.format(
            Locale.ROOT,
            "the average of mean and tail latency is %.1f ms with the leader in %s, and at least %.1f ms lower in %s",
            currentMillis,
            leader.region(),
            minimumGainMillis,
            bestRegion),
        input.nowNanos(),
        CONFIRMATION_NANOS);
  }

  private static double computeCostMillis(LatencyModel model, QuorumSize size) {
    return (model.getMeanMillis(size) + model.getTailWriteMillis(size)) / 2;
  }

  /** Returns the controller that would lead in each region. */
  static Map<String, Replica> findCandidates(List<Replica> liveReplicas) {
    Map<String, Replica> candidatesByRegion = new TreeMap<>();
    liveReplicas.stream()
        .filter(Replica::leaderEligible)
        .forEach(replica -> candidatesByRegion.putIfAbsent(replica.region(), replica));
    return candidatesByRegion;
  }
}
