package org.netquorum.routing;

/** The result of a path search. */
public sealed interface PathResult {
  /** A loop-free path of minimum delay, as directed links. */
  record Found(int[] links) implements PathResult {}

  /**
   * Two disjoint paths, for a query that needs a standby path. The other results then concern
   * pairs.
   */
  record FoundPair(int[] links, int[] standbyLinks) implements PathResult {}

  /** No path is within the delay bound, whatever the capacity and the state of stale links. */
  record NoPath() implements PathResult {}

  /** Every path within the delay bound crosses one of {@code fullLinks}, a small set. */
  record NoCapacity(int[] fullLinks) implements PathResult {}

  /** No path was found, and the answer could differ if the stale links are up. */
  record StaleView() implements PathResult {}
}
