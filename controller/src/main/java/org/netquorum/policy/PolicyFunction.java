package org.netquorum.policy;

import java.util.EnumMap;
import java.util.Map;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/** The policy: a pure function from measurements and its previous output to its next output. */
final class PolicyFunction {
  /** The leader rule is the most expensive one, and its input changes slowly. */
  static final long LEADER_PERIOD_NANOS = 1_000_000_000;

  private PolicyFunction() {}

  static PolicyState decideQuorums(Measurements input, PolicyState previous) {
    Liveness liveness = previous.liveness().observeRegions(input.regions(), input.nowNanos());
    ViewLateness lateness =
        previous.viewLateness().observeAge(input.viewAgeMillis(), input.nowNanos());
    Map<StateClass, Choice<QuorumSize>> sizes = new EnumMap<>(StateClass.class);
    for (StateClass stateClass : StateClass.values()) {
      Choice<QuorumSize> choice = previous.getChoice(stateClass);
      sizes.put(
          stateClass,
          switch (stateClass) {
            case TOPOLOGY -> WeakRule.chooseTopologySize(input, choice, liveness, lateness.late());
            case LOAD -> WeakRule.chooseLoadSize(input, choice, lateness.late());
            case RESERVATION, OWNERSHIP ->
                input.leading()
                    ? StrongRule.chooseSize(input, stateClass, choice, liveness)
                    : choice.cancelPending();
          });
    }
    Choice<String> leaderRegion = previous.leaderRegion().observeValue(input.localRegion());
    LeaderHoldDown holdDown = previous.holdDown().observeLeader(input.leaderId(), input.nowNanos());
    long evaluatedNanos = previous.leaderEvaluatedNanos();
    if (!input.leading()) {
      leaderRegion = Choice.create(input.localRegion(), "elected", input.nowNanos());
    } else if (input.nowNanos() - evaluatedNanos >= LEADER_PERIOD_NANOS) {
      leaderRegion = LeaderRule.chooseRegion(input, leaderRegion, liveness, holdDown);
      evaluatedNanos = input.nowNanos();
    }
    return new PolicyState(sizes, leaderRegion, evaluatedNanos, holdDown, liveness, lateness);
  }
}
