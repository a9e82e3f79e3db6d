package org.netquorum.southbound.rules;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LostTrafficPolicy;
import org.netquorum.model.TrafficLimit;
import org.netquorum.southbound.openflow.TransitRules;

/** Applies the {@link LostTrafficPolicy} to one listed switch. */
final class LostTrafficEnforcer {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long REPORT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final RuleTable table;
  private final int switchIndex;
  private LostTrafficPolicy policy = LostTrafficPolicy.NONE;
  private Map<TrafficLimit, TrafficLimitEntry> entriesByLimit = Map.of();
  private boolean isPollScheduled;

  LostTrafficEnforcer(RuleTable table, int switchIndex) {
    this.table = table;
    this.switchIndex = switchIndex;
  }

  /** Follows the policy, whose changes cause no call. */
  void checkPolicy() {
    if (!policy.equals(table.getContext().lostTrafficPolicy().get())) {
      applyPolicy();
    }
  }

  /** Also call it after a change of the graph, the gates or the blocked ports. */
  void applyPolicy() {
    policy = table.getContext().lostTrafficPolicy().get();
    if (policy.isEmpty() && entriesByLimit.isEmpty()) {
      return;
    }
    Inventory inventory = table.getContext().inventory().get();
    Map<TrafficLimit, TrafficLimitEntry> entries = new HashMap<>();
    for (int link : inventory.getOutgoingLinks(switchIndex)) {
      int port = inventory.getSourcePort(link);
      TrafficLimit limit = policy.getLimit(link ^ 1);
      // A limit takes the entry of the port's gate, and must not bypass the peer guard.
      if (limit.limitMbps() != TrafficLimit.NO_LIMIT && !table.getGates().isPortClosed(port)) {
        var entry = (TrafficLimitEntry) table.getFixedEntry(TransitRules.getLimitKey(port));
        entry.setLimit(table.acceptsLabelStacks(port) ? limit.limitMbps() : 0, limit.pathCount());
        entries.put(limit, entry);
      }
    }
    entriesByLimit.values().stream()
        .filter(entry -> !entries.containsValue(entry))
        .forEach(entry -> entry.setLimit(TrafficLimit.NO_LIMIT, /* newPathCount= */ 0));
    entriesByLimit = entries;
    schedulePoll(POLL_PERIOD_NANOS);
  }

  /** Ends the polls, since the listing is no longer valid. */
  void close() {
    entriesByLimit = Map.of();
  }

  private void schedulePoll(long delayNanos) {
    if (!isPollScheduled && !entriesByLimit.keySet().stream().allMatch(TrafficLimit::isConfirmed)) {
      isPollScheduled = true;
      table.getContext().scheduler().schedule(delayNanos, this::reportLimits);
    }
  }

  private void reportLimits() {
    isPollScheduled = false;
    boolean awaitsCommands = false;
    for (Map.Entry<TrafficLimit, TrafficLimitEntry> entry : entriesByLimit.entrySet()) {
      TrafficLimit limit = entry.getKey();
      if (!limit.isConfirmed() && entry.getValue().isEnforced()) {
        table.runWhenRevalidated(() -> table.getContext().trafficLimitListener().accept(limit));
      } else {
        awaitsCommands |= !limit.isConfirmed() && !entry.getValue().awaitsRetry;
      }
    }
    schedulePoll(awaitsCommands ? POLL_PERIOD_NANOS : REPORT_PERIOD_NANOS);
  }
}
