package org.netquorum.emulator;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The datapath's flow cache. Open vSwitch updates it after the barrier reply, so the packets of an
 * active flow get the actions of a rule that was already replaced or deleted.
 */
final class FlowCache {
  /** The longest delay that was measured on Open vSwitch 3.1, with 64,000 cached flows. */
  static final long REVALIDATION_MICROS = 270_000;

  private record RemovedRule(FlowRule rule, long removalMicros) {}

  private final ArrayDeque<RemovedRule> removedRules = new ArrayDeque<>(0);

  void retainRule(FlowRule rule, long nowMicros) {
    evictRules(nowMicros);
    removedRules.add(new RemovedRule(rule, nowMicros));
  }

  /** Returns the rule that matched the packet {@link #REVALIDATION_MICROS} ago. */
  @Nullable FlowRule matchPacket(FlowTable table, FlowMatch packet, long nowMicros) {
    evictRules(nowMicros);
    long cachedMicros = nowMicros - REVALIDATION_MICROS;
    FlowRule best = table.matchPacket(packet, cachedMicros);
    for (RemovedRule removed : removedRules) {
      FlowRule rule = removed.rule();
      if (rule.timeMicros <= cachedMicros && rule.matchesBefore(best, packet)) {
        best = rule;
      }
    }
    return best;
  }

  void clear() {
    removedRules.clear();
  }

  private void evictRules(long nowMicros) {
    while (!removedRules.isEmpty()
        && nowMicros - removedRules.getFirst().removalMicros() >= REVALIDATION_MICROS) {
      removedRules.removeFirst();
    }
  }
}
