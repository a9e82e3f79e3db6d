package org.netquorum.model;

import java.util.Collection;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.netquorum.inventory.Inventory;

/**
 * The limits that the listed switches enforce on the packets of those that have not been listed
 * since a break in the history (journal/lost-traffic.md). Immutable.
 */
public final class LostTrafficPolicy {
  public static final LostTrafficPolicy NONE = new LostTrafficPolicy(new TreeMap<>());

  private final NavigableMap<Integer, TrafficLimit> limitsByLink;

  private LostTrafficPolicy(NavigableMap<Integer, TrafficLimit> limitsByLink) {
    this.limitsByLink = limitsByLink;
  }

  public LostTrafficPolicy withLimits(Collection<TrafficLimit> changedLimits) {
    NavigableMap<Integer, TrafficLimit> limits = new TreeMap<>(limitsByLink);
    for (TrafficLimit limit : changedLimits) {
      limits.compute(
          limit.link(), (_, _) -> limit.limitMbps() == TrafficLimit.NO_LIMIT ? null : limit);
    }
    return new LostTrafficPolicy(limits);
  }

  /** Removes the limits of the links that leave the listed switch. */
  public LostTrafficPolicy withoutLimitsFrom(Inventory inventory, int switchIndex) {
    NavigableMap<Integer, TrafficLimit> limits = new TreeMap<>(limitsByLink);
    return limits.keySet().removeIf(link -> inventory.getSource(link) == switchIndex)
        ? new LostTrafficPolicy(limits)
        : this;
  }

  public boolean isEmpty() {
    return limitsByLink.isEmpty();
  }

  public TrafficLimit getLimit(int directedLink) {
    TrafficLimit limit = limitsByLink.get(directedLink);
    return limit == null
        ? new TrafficLimit(directedLink, TrafficLimit.NO_LIMIT, TrafficLimit.NO_LIMIT, 0, 0)
        : limit;
  }

  /** Returns the limits in the order of their links. */
  public Collection<TrafficLimit> listLimits() {
    return Collections.unmodifiableCollection(limitsByLink.values());
  }
}
