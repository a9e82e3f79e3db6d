package org.netquorum.policy;

import java.util.EnumMap;
import java.util.Map;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/** The policy: a pure function from measurements and its previous output to its next output. */
final class PolicyFunction {
  private PolicyFunction() {}

  static PolicyState decideQuorums(Measurements input, PolicyState previous) {
    Liveness liveness = previous.liveness().observeRegions(input.regions(), input.nowNanos());
    boolean viewLate = WeakRule.isViewLate(input, previous.viewLate());
    Map<StateClass, Choice<QuorumSize>> sizes = new EnumMap<>(StateClass.class);
    for (StateClass stateClass : StateClass.values()) {
      Choice<QuorumSize> choice = previous.getChoice(stateClass);
      sizes.put(
          stateClass,
          switch (stateClass) {
            case TOPOLOGY -> WeakRule.chooseTopologySize(input, choice, liveness, viewLate);
            case LOAD -> WeakRule.chooseLoadSize(input, choice, viewLate);
            case RESERVATION, OWNERSHIP ->
                input.leading()
                    ? StrongRule.chooseSize(input, stateClass, choice, liveness)
                    : choice.cancelPending();
          });
    }
    Choice<String> leaderRegion =
        input.leading()
            ? LeaderRule.chooseRegion(input, previous.leaderRegion(), liveness)
            : Choice.create(input.localRegion(), "elected", input.nowNanos());
    return new PolicyState(sizes, leaderRegion, liveness, viewLate);
  }
}
