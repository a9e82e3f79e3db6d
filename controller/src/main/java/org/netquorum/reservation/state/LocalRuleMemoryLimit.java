package org.netquorum.reservation.state;

import java.util.function.Supplier;
import org.netquorum.model.RuleMemoryLimit;

/** Measures rule tables as {@link StateSize} does, against the budget of this controller's heap. */
public record LocalRuleMemoryLimit(ReservationStateMachine state, Supplier<MemoryBudget> budget)
    implements RuleMemoryLimit {
  /** Lets a heap that is too small for the inventory still clean its switches. */
  private static final int MIN_ORPHAN_RULE_COUNT = 4096;

  @Override
  public long getCapacityBytes() {
    return budget.get().computeRuleBytes(state.getState());
  }

  @Override
  public long estimateTableBytes(int switchIndex) {
    LinkBookings bookings = state.getBookings();
    long hopCount = 0;
    for (int link : bookings.getInventory().getAllOutgoingLinks(switchIndex)) {
      hopCount += bookings.getPathCount(link ^ 1);
    }
    return hopCount * StateSize.HOP_RULE_BYTES + state.getSize().getIngressBytes(switchIndex);
  }

  @Override
  public long getMaxOrphanRuleCount() {
    return Math.max(MIN_ORPHAN_RULE_COUNT, getCapacityBytes() / StateSize.HOP_BYTES);
  }
}
