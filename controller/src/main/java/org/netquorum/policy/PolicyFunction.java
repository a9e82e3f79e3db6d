package org.netquorum.policy;

import java.util.EnumMap;
import java.util.Map;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/** The policy: a pure function from measurements and its previous output to its next output. */
final class PolicyFunction {
  /** For this long after a failure, raises leave more slack and the leader stays. */
  static final long FAILURE_MEMORY_NANOS = 10_000_000_000L;

  private PolicyFunction() {}

  static PolicyState decideQuorums(Measurements input, PolicyState previous) {
    int liveCount = input.getLiveReplicas().size();
    long failureNanos =
        liveCount < previous.liveCount() ? input.nowNanos() : previous.failureNanos();
    boolean failedRecently = input.nowNanos() - failureNanos < FAILURE_MEMORY_NANOS;

    Map<StateClass, Choice<QuorumSize>> sizes = new EnumMap<>(StateClass.class);
    for (StateClass stateClass : StateClass.values()) {
      Choice<QuorumSize> choice = previous.getChoice(stateClass);
      sizes.put(
          stateClass,
          switch (stateClass) {
            case TOPOLOGY -> WeakRule.chooseTopologySize(input, choice);
            case LOAD -> WeakRule.chooseLoadSize(input, choice);
            case RESERVATION, OWNERSHIP ->
                input.leaderId() == 0
                    ? choice.cancelPending()
                    : StrongRule.chooseSize(input, stateClass, choice, failedRecently ? 2 : 1);
          });
    }

    Choice<String> leaderRegion;
    if (input.leaderId() == 0) {
      leaderRegion = Choice.create(input.localRegion(), "elected", input.nowNanos());
    } else if (failedRecently) {
      leaderRegion = previous.leaderRegion().observeValue(input.localRegion()).cancelPending();
    } else {
      leaderRegion = LeaderRule.chooseRegion(input, previous.leaderRegion());
    }
    return new PolicyState(sizes, leaderRegion, liveCount, failureNanos);
  }
}
