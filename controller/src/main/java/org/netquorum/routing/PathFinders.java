package org.netquorum.routing;

import com.google.common.base.Suppliers;
import java.util.stream.IntStream;
import org.netquorum.model.Inventory;

/** Creates path finders. All of them return paths of the same, minimum delay. */
public final class PathFinders {
  /** The techniques that a finder uses; journal/path-search.md measures each by itself. */
  record Options(int maxContractedDegree, int landmarkCount, int optimisticRounds) {
    static final Options INDEXED = new Options(48, 16, 16);
    static final Options UNINDEXED = new Options(-1, 0, 0);
  }

  private PathFinders() {}

  /** Builds the index on the calling thread, which must not be a state thread. */
  public static PathFinder create(Inventory inventory) {
    return create(inventory, Options.INDEXED);
  }

  static PathFinder create(Inventory inventory, Options options) {
    SearchGraph graph = GraphContraction.buildGraph(inventory, options.maxContractedDegree());
    boolean hasCore = IntStream.range(0, inventory.getSwitchCount()).anyMatch(graph::isInCore);
    Landmarks landmarks = new Landmarks(inventory, hasCore ? options.landmarkCount() : 0);
    return new InventoryPathFinder(
        () -> new BidirectionalSearch(graph, landmarks, options.optimisticRounds()));
  }

  /** Returns at once a slower finder, for use until {@link #create} has finished. */
  public static PathFinder createUnindexed(Inventory inventory) {
    var finder = Suppliers.memoize(() -> create(inventory, Options.UNINDEXED));
    return (query, linkStates) -> finder.get().findPath(query, linkStates);
  }
}
