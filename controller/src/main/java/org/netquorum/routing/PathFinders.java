package org.netquorum.routing;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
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
    SearchGraph graph =
        GraphContraction.buildGraph(inventory, Options.INDEXED.maxContractedDegree());
    // Where most switches resist contraction, as in a random graph, its edges only add work.
    return graph.countCoreSwitches() > inventory.getSwitchCount() / 2
        ? create(inventory, Options.LANDMARKS_ONLY)
        : create(graph, Options.INDEXED);
  }

  static PathFinder create(Inventory inventory, Options options) {
    return create(GraphContraction.buildGraph(inventory, options.maxContractedDegree()), options);
  }

  private static PathFinder create(SearchGraph graph, Options options) {
    return new InventoryPathFinder(createSearchFactory(graph, options));
  }

  private static Supplier<BidirectionalSearch> createSearchFactory(
      SearchGraph graph, Options options) {
    Landmarks landmarks =
        new Landmarks(
            graph.inventory(), graph.countCoreSwitches() > 0 ? options.landmarkCount() : 0);
    return () -> new BidirectionalSearch(graph, landmarks, options.optimisticRounds());
  }

  /** Returns at once a slower finder, for use until {@link #create} has finished. */
  public static PathFinder createUnindexed(Inventory inventory) {
    Supplier<Supplier<BidirectionalSearch>> searchFactory =
        Suppliers.memoize(() ->
            createSearchFactory(
                GraphContraction.buildGraph(inventory, Options.UNINDEXED.maxContractedDegree()),
                Options.UNINDEXED));
    return new InventoryPathFinder(() -> searchFactory.get().get());
  }
}
