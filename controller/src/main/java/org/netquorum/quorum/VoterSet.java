package org.netquorum.quorum;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * The members that form quorums. During joint consensus there are two groups, and every condition
 * must hold in each.
 */
public final class VoterSet {
  private final List<int[]> groups;
  private final BitSet voterIds = new BitSet();

  /** {@code outgoingIds} is empty outside joint consensus. Without ids no condition holds. */
  public VoterSet(int[] ids, int[] outgoingIds) {
    groups =
        outgoingIds.length == 0 ? List.of(ids.clone()) : List.of(ids.clone(), outgoingIds.clone());
    groups.stream().flatMapToInt(Arrays::stream).forEach(voterIds::set);
  }

  public boolean contains(int id) {
    return voterIds.get(id);
  }

  /** Returns whether {@link QuorumRules#isQuorum} holds in each group. */
  public boolean isQuorum(IntFunction<Participation> participationById, int toleratedRollbacks) {
    for (int[] group : groups) {
      int[] counts = new int[Participation.values().length];
      for (int id : group) {
        counts[participationById.apply(id).ordinal()]++;
      }
      if (!QuorumRules.isQuorum(
          group.length,
          group.length - counts[Participation.ABSENT.ordinal()],
          counts[Participation.CONFIRMED.ordinal()],
          counts[Participation.DAMAGED.ordinal()],
          toleratedRollbacks)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether enough members of each group satisfy {@code condition}. */
  public boolean hasCount(IntPredicate condition, IntUnaryOperator requiredCountByGroupSize) {
    return getReachedValue(id -> condition.test(id) ? 1 : 0, requiredCountByGroupSize) > 0;
  }

  /** Returns the highest value that enough members of each group have reached, or 0. */
  public long getReachedValue(
      IntToLongFunction valueById, IntUnaryOperator requiredCountByGroupSize) {
    long reached = Long.MAX_VALUE;
    for (int[] group : groups) {
      int requiredCount = requiredCountByGroupSize.applyAsInt(group.length);
      if (requiredCount < 1 || requiredCount > group.length) {
        return 0;
      }
      long[] values = new long[group.length];
      Arrays.setAll(values, position -> valueById.applyAsLong(group[position]));
      Arrays.sort(values);
      reached = Math.min(reached, values[group.length - requiredCount]);
    }
    return reached;
  }
}
