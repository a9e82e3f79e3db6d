package org.netquorum.policy;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/** The output of the policy, which is also its only memory. Immutable. */
record PolicyState(
    Map<StateClass, Choice<QuorumSize>> sizes,
    Choice<String> leaderRegion,
    long leaderEvaluatedNanos,
    LeaderHoldDown holdDown,
    Liveness liveness,
    ViewLateness viewLateness) {

  static PolicyState createInitial(String localRegion, long nowNanos) {
    Map<StateClass, Choice<QuorumSize>> sizes = new EnumMap<>(StateClass.class);
    for (StateClass stateClass : StateClass.values()) {
      sizes.put(stateClass, Choice.create(new QuorumSize(1, 1), "initial quorums", nowNanos));
    }
    return new PolicyState(
        sizes,
        Choice.create(localRegion, "elected", nowNanos),
        nowNanos,
        LeaderHoldDown.NONE,
        Liveness.createInitial(nowNanos),
        ViewLateness.createInitial(nowNanos));
  }

  /** Forgets the hysteresis of a class whose size the policy did not control. */
  PolicyState resetChoice(StateClass stateClass, QuorumSize size, String reason, long nowNanos) {
    Map<StateClass, Choice<QuorumSize>> changed = new EnumMap<>(sizes);
    changed.put(stateClass, Choice.create(size, reason, nowNanos));
    return new PolicyState(
        changed, leaderRegion, leaderEvaluatedNanos, holdDown, liveness, viewLateness);
  }

  Choice<QuorumSize> getChoice(StateClass stateClass) {
    return Objects.requireNonNull(sizes.get(stateClass));
  }
}
