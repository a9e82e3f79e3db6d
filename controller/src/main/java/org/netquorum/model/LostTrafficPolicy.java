package org.netquorum.model;

import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;

/**
 * How the listed switches treat the packets of those that have not been listed since a break in the
 * history (journal/lost-traffic.md). They enforce its limits, and <em>retain</em> the shared
 * transit rules of the lost history, since a restored reservation may have moved onto them.
 * Immutable.
 */
public final class LostTrafficPolicy {
  public static final LostTrafficPolicy NONE = new LostTrafficPolicy(new TreeMap<>(), null);
  public static final LostTrafficPolicy AFTER_BREAK =
      new LostTrafficPolicy(new TreeMap<>(), new BitSet());

  private final NavigableMap<Integer, TrafficLimit> limitsByLink;

  /** The directed links on which a retained rule may output. Null if no rule is retained. */
  private final @Nullable BitSet retainedLinks;

  private LostTrafficPolicy(
      NavigableMap<Integer, TrafficLimit> limitsByLink, @Nullable BitSet retainedLinks) {
    this.limitsByLink = limitsByLink;
    this.retainedLinks = retainedLinks;
  }

  public LostTrafficPolicy withLimits(Collection<TrafficLimit> changedLimits) {
    NavigableMap<Integer, TrafficLimit> limits = new TreeMap<>(limitsByLink);
    for (TrafficLimit limit : changedLimits) {
      limits.compute(
          limit.link(), (_, _) -> limit.limitMbps() == TrafficLimit.NO_LIMIT ? null : limit);
    }
    return new LostTrafficPolicy(limits, retainedLinks);
  }

  /** Removes the limits of the links that leave the listed switch. */
  public LostTrafficPolicy withoutLimitsFrom(Inventory inventory, int switchIndex) {
    NavigableMap<Integer, TrafficLimit> limits = new TreeMap<>(limitsByLink);
    return limits.keySet().removeIf(link -> inventory.getSource(link) == switchIndex)
        ? new LostTrafficPolicy(limits, retainedLinks)
        : this;
  }

  /** Has no effect once the retention has ended. */
  public LostTrafficPolicy withRetainedLinks(Collection<Integer> addedLinks) {
    if (retainedLinks == null || addedLinks.isEmpty()) {
      return this;
    }
    BitSet links = (BitSet) retainedLinks.clone();
    addedLinks.forEach(links::set);
    return new LostTrafficPolicy(limitsByLink, links);
  }

  public LostTrafficPolicy withoutRetention() {
    return new LostTrafficPolicy(limitsByLink, null);
  }

  public boolean isEmpty() {
    return limitsByLink.isEmpty() && retainedLinks == null;
  }

  public TrafficLimit getLimit(int directedLink) {
    TrafficLimit limit = limitsByLink.get(directedLink);
    return limit == null
        ? new TrafficLimit(directedLink, TrafficLimit.NO_LIMIT, TrafficLimit.NO_LIMIT, 0)
        : limit;
  }

  /** Returns the limits in the order of their links. */
  public Collection<TrafficLimit> listLimits() {
    return Collections.unmodifiableCollection(limitsByLink.values());
  }

  public boolean retainsRules() {
    return retainedLinks != null;
  }

  public boolean isLinkRetained(int directedLink) {
    return retainedLinks != null && retainedLinks.get(directedLink);
  }

  public IntStream streamRetainedLinks() {
    return retainedLinks == null ? IntStream.empty() : retainedLinks.stream();
  }
}
