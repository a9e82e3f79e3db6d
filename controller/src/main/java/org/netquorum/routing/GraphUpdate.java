package org.netquorum.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.netquorum.inventory.Inventory;

/**
 * Adapts a {@link SearchGraph} to a later inventory without contracting again
 * (journal/incremental-inventory.md).
 *
 * <p>A link that is removed or has another delay becomes obsolete, which the graph handles like a
 * link that is down. A link that is new or has another delay becomes an edge of the core. Its ends
 * join the core with their ancestors, so every upward arc still ends at an ancestor or in the core.
 */
final class GraphUpdate {
  private final SearchGraph graph;
  private final Inventory inventory;
  private final int[] parents;

  /** The contracted switches that join the core. Their arcs need a reverse. */
  private final IntArrayList promotedSwitches = new IntArrayList();

  private GraphUpdate(SearchGraph graph, Inventory inventory) {
    this.graph = graph;
    this.inventory = inventory;
    parents = Arrays.copyOf(graph.parents(), inventory.getSwitchCount());
    Arrays.fill(parents, graph.parents().length, parents.length, SearchGraph.CORE);
  }

  /**
   * {@code graph} must come from {@link GraphContraction}, and {@code inventory} must have all its
   * indexes. The result shares all arrays if no link or switch is added and no delay is changed.
   */
  static SearchGraph updateGraph(SearchGraph graph, Inventory inventory) {
    Inventory base = graph.inventory();
    BitSet obsoleteLinks = new BitSet();
    IntArrayList addedLinks = new IntArrayList();
    BitSet changed = inventory.findChangedLinks(base);
    for (int index = changed.nextSetBit(0); index >= 0; index = changed.nextSetBit(index + 1)) {
      int link = 2 * index;
      boolean wasPresent = link < base.getDirectedLinkCount() && !base.isLinkRemoved(link);
      boolean isPresent = !inventory.isLinkRemoved(link);
      if (wasPresent && isPresent && base.getDelayMicros(link) == inventory.getDelayMicros(link)) {
        continue;
      }
      obsoleteLinks.set(index, wasPresent);
      if (isPresent && inventory.getSource(link) != inventory.getTarget(link)) {
        addedLinks.add(index);
      }
    }
    if (addedLinks.isEmpty() && inventory.getSwitchCount() == base.getSwitchCount()) {
      return new SearchGraph(
          inventory,
          graph.parents(),
          graph.adjacencyOffsets(),
          graph.adjacentArcs(),
          graph.adjacentSwitches(),
          graph.adjacentWeights(),
          graph.arcTargets(),
          graph.lowerBounds(),
          graph.alternativeOffsets(),
          graph.alternatives(),
          obsoleteLinks,
          graph.addedLinks());
    }
    return new GraphUpdate(graph, inventory).addLinks(addedLinks.toIntArray(), obsoleteLinks);
  }

  private SearchGraph addLinks(int[] addedLinks, BitSet obsoleteLinks) {
    int firstAddedArc = graph.arcTargets().length;
    int[] arcTargets = Arrays.copyOf(graph.arcTargets(), firstAddedArc + 2 * addedLinks.length);
    IntArrayList newArcs = new IntArrayList();
    for (int arc = firstAddedArc; arc < arcTargets.length; arc++) {
      arcTargets[arc] = inventory.getTarget(2 * addedLinks[(arc - firstAddedArc) >> 1] + (arc & 1));
      promoteWithAncestors(arcTargets[arc]);
      newArcs.add(arc);
    }
    int[] baseOffsets = graph.adjacencyOffsets();
    for (int node : promotedSwitches.toIntArray()) {
      for (int index = baseOffsets[node]; index < baseOffsets[node + 1]; index++) {
        newArcs.add(graph.adjacentArcs()[index] ^ 1);
      }
    }

    int[] missingCounts = new int[parents.length];
    newArcs.forEach((int arc) -> missingCounts[arcTargets[arc ^ 1]]++);
    int arcCount = graph.adjacentArcs().length + newArcs.size();
    SearchGraph updated =
        new SearchGraph(
            inventory,
            parents,
            new int[parents.length + 1],
            new int[arcCount],
            new int[arcCount],
            new long[arcCount],
            arcTargets,
            graph.lowerBounds(),
            graph.alternativeOffsets(),
            graph.alternatives(),
            obsoleteLinks,
            addedLinks);
    copyAdjacency(updated, missingCounts);
    newArcs.forEach((int arc) -> {
      int source = arcTargets[arc ^ 1];
      int index = updated.adjacencyOffsets()[source + 1] - missingCounts[source]--;
      updated.adjacentArcs()[index] = arc;
      updated.adjacentSwitches()[index] = arcTargets[arc];
      updated.adjacentWeights()[index] =
          arc < firstAddedArc
              ? graph.lowerBounds()[arc >> 1]
              : Weights.getLinkWeight(inventory, updated.findAddedLink(arc));
    });
    return updated;
  }

  private void promoteWithAncestors(int start) {
    for (int node = start; node >= 0 && parents[node] != SearchGraph.CORE; ) {
      promotedSwitches.add(node);
      parents[node] = SearchGraph.CORE;
      node = graph.parents()[node];
    }
  }

  /** Leaves room for {@code missingCounts} further arcs after those of each switch. */
  private void copyAdjacency(SearchGraph updated, int[] missingCounts) {
    int[] baseOffsets = graph.adjacencyOffsets();
    int[] offsets = updated.adjacencyOffsets();
    for (int node = 0; node < parents.length; node++) {
      int count = 0;
      if (node < graph.parents().length) {
        int from = baseOffsets[node];
        count = baseOffsets[node + 1] - from;
        System.arraycopy(graph.adjacentArcs(), from, updated.adjacentArcs(), offsets[node], count);
        System.arraycopy(
            graph.adjacentSwitches(), from, updated.adjacentSwitches(), offsets[node], count);
        System.arraycopy(
            graph.adjacentWeights(), from, updated.adjacentWeights(), offsets[node], count);
      }
      offsets[node + 1] = offsets[node] + count + missingCounts[node];
    }
  }
}
