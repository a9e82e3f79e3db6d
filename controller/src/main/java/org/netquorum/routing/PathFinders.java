package org.netquorum.routing;

import com.google.common.base.Suppliers;
import org.netquorum.model.Inventory;

/** Creates path finders. All of them return paths of the same, minimum delay. */
public final class PathFinders {
  static final int MAX_CONTRACTED_DEGREE = 32;
  static final int LANDMARK_COUNT = 8;
  static final int NO_CONTRACTION = -1;

  private PathFinders() {}

  /** Builds the index on the calling thread, which must not be a state thread. */
  public static PathFinder create(Inventory inventory) {
    return create(inventory, MAX_CONTRACTED_DEGREE, LANDMARK_COUNT);
  }

  static PathFinder create(Inventory inventory, int maxContractedDegree, int landmarkCount) {
    SearchGraph graph = GraphContraction.buildGraph(inventory, maxContractedDegree);
    Landmarks landmarks = new Landmarks(inventory, landmarkCount);
    return new InventoryPathFinder(() -> new BidirectionalSearch(graph, landmarks));
  }

  /** Returns at once a slower finder, for use until {@link #create} has finished. */
  public static PathFinder createUnindexed(Inventory inventory) {
    var finder = Suppliers.memoize(() -> create(inventory, NO_CONTRACTION, 0));
    return (query, linkStates) -> finder.get().findPath(query, linkStates);
  }
}
