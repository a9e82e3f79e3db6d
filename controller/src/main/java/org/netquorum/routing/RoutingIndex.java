package org.netquorum.routing;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.routing.PathFinders.Options;

/** The search index of one inventory version, which also serves later ones. Immutable. */
public final class RoutingIndex {
  public static final RoutingIndex EMPTY = build(Inventory.EMPTY, Options.UNINDEXED);

  private final SearchGraph graph;
  private final Landmarks landmarks;
  private final int optimisticRounds;

  private RoutingIndex(SearchGraph graph, Options options) {
    this.graph = graph;
    landmarks =
        new Landmarks(
            graph.inventory(), graph.countCoreSwitches() > 0 ? options.landmarkCount() : 0);
    optimisticRounds = options.optimisticRounds();
  }

  /** Takes seconds for a large inventory, so the calling thread must not be a state thread. */
  public static RoutingIndex build(Inventory inventory) {
    SearchGraph graph =
        GraphContraction.buildGraph(inventory, Options.INDEXED.maxContractedDegree());
    // Where most switches resist contraction, as in a random graph, its edges only add work.
    return graph.countCoreSwitches() > inventory.getSwitchCount() / 2
        ? build(inventory, Options.LANDMARKS_ONLY)
        : new RoutingIndex(graph, Options.INDEXED);
  }

  static RoutingIndex build(Inventory inventory, Options options) {
    return new RoutingIndex(
        GraphContraction.buildGraph(inventory, options.maxContractedDegree()), options);
  }

  /**
   * Returns whether a new index would not search {@code inventory} faster. This one handles removed
   * links like those that are down, so only many of them count.
   */
  public boolean isCurrent(Inventory inventory) {
    Inventory base = graph.inventory();
    return inventory.getSwitchCount() == base.getSwitchCount()
        && inventory.getDirectedLinkCount() == base.getDirectedLinkCount()
        && inventory.findLinksAffectingPaths(base).allMatch(inventory::isLinkRemoved)
        && base.getPresentLinkCount() - inventory.getPresentLinkCount()
            <= base.getPresentLinkCount() / 100;
  }

  /**
   * Returns at once a finder for {@code inventory}, which is any version of the indexed one. Its
   * first search adapts the index.
   */
  public PathFinder createFinder(Inventory inventory) {
    if (inventory.getSwitchCount() < graph.inventory().getSwitchCount()
        || inventory.getDirectedLinkCount() < graph.inventory().getDirectedLinkCount()) {
      return EMPTY.createFinder(inventory);
    }
    Supplier<SearchGraph> updated =
        Suppliers.memoize(() -> GraphUpdate.updateGraph(graph, inventory));
    return new InventoryPathFinder(() -> createSearch(updated.get()));
  }

  /** An added link can shorten a distance below the bound of a landmark. */
  @SuppressWarnings("ReferenceEquality") // An array is shared until it is copied.
  private BidirectionalSearch createSearch(SearchGraph updated) {
    boolean keepsLandmarks = updated.parents() == graph.parents();
    return new BidirectionalSearch(
        updated,
        keepsLandmarks ? landmarks : new Landmarks(updated.inventory(), 0),
        optimisticRounds);
  }
}
