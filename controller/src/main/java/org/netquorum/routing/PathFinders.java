package org.netquorum.routing;

import org.netquorum.inventory.Inventory;

/** Creates path finders. All of them return paths of the same, minimum delay. */
public final class PathFinders {
  /** The techniques that a finder uses; journal/path-search.md measures each by itself. */
  record Options(int maxContractedDegree, int landmarkCount, int optimisticRounds) {
    static final Options INDEXED = new Options(48, 16, 16);
    static final Options LANDMARKS_ONLY = new Options(-1, 16, 0);
    static final Options UNINDEXED = new Options(-1, 0, 0);
  }

  private PathFinders() {}

  /** Builds the index on the calling thread, which must not be a state thread. */
  public static PathFinder create(Inventory inventory) {
    return RoutingIndex.build(inventory).createFinder(inventory);
  }

  static PathFinder create(Inventory inventory, Options options) {
    return RoutingIndex.build(inventory, options).createFinder(inventory);
  }

  /** Returns at once a slower finder. */
  public static PathFinder createUnindexed(Inventory inventory) {
    return RoutingIndex.EMPTY.createFinder(inventory);
  }
}
