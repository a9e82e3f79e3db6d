package org.netquorum.routing;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.netquorum.inventory.Inventory;

/**
 * Builds a {@link SearchGraph} by contracting switches of low degree: each pair of a switch's
 * neighbors gets an edge with the detour through it. This is a customizable contraction hierarchy
 * that stops where it would make the graph denser, and leaves the remaining switches as the core.
 */
final class GraphContraction {
  /** A contraction may add at most this many edges per edge that it removes from the core. */
  private static final int MAX_FILL_RATIO = 4;

  /** Bounds the recursion depth of {@link ArcEvaluator}. */
  private static final int MAX_LEVEL = 128;

  /** Bounds the memory and the build time on dense graphs. */
  private static final int MAX_ALTERNATIVES_PER_LINK = 16;

  private final Inventory inventory;
  private final int[] parents;
  private final int[] levels;

  /** By switch: its position in the contraction order, from 1; 0 in the core. */
  private final int[] ranks;

  private int contractedCount;

  /**
   * By switch: its arc to each neighbor that was in the core when it was contracted, or still is.
   */
  private final Int2IntOpenHashMap[] arcByNeighbor;

  private final IntArrayList arcTargets = new IntArrayList();
  private final LongArrayList lowerBounds = new LongArrayList();
  private final IntArrayList alternativeEdges = new IntArrayList();
  private final LongArrayList alternatives = new LongArrayList();

  private GraphContraction(Inventory inventory) {
    this.inventory = inventory;
    parents = new int[inventory.getSwitchCount()];
    Arrays.fill(parents, SearchGraph.CORE);
    ranks = new int[parents.length];
    levels = new int[parents.length];
    arcByNeighbor = new Int2IntOpenHashMap[parents.length];
    Arrays.setAll(arcByNeighbor, _ -> new Int2IntOpenHashMap(4));
    for (int link = 0; link < inventory.getDirectedLinkCount(); link += 2) {
      if (inventory.getSource(link) != inventory.getTarget(link)
          && !inventory.isLinkRemoved(link)) {
        addAlternative(
            inventory.getSource(link), inventory.getTarget(link), link, SearchGraph.NO_ARC);
      }
    }
  }

  /** Contracts no switch with more than {@code maxDegree} neighbors, and none at all for -1. */
  static SearchGraph buildGraph(Inventory inventory, int maxDegree) {
    GraphContraction contraction = new GraphContraction(inventory);
    contraction.contractSwitches(maxDegree);
    return contraction.toSearchGraph();
  }

  private void contractSwitches(int maxDegree) {
    MinHeap candidates = new MinHeap();
    IntConsumer addCandidate =
        node -> {
          if (arcByNeighbor[node].size() <= maxDegree && levels[node] <= MAX_LEVEL) {
            candidates.add(computePriority(node), node);
          }
        };
    IntStream.range(0, parents.length).forEach(addCandidate);
    long maxAlternatives = (long) inventory.getDirectedLinkCount() / 2 * MAX_ALTERNATIVES_PER_LINK;
    while (candidates.getSize() > 0 && alternatives.size() < maxAlternatives) {
      long priority = candidates.getMinKey();
      int node = candidates.removeMin();
      if (parents[node] == SearchGraph.CORE && priority == computePriority(node)) {
        int[] neighbors = arcByNeighbor[node].keySet().toIntArray();
        if (neighbors.length <= maxDegree
            && levels[node] <= MAX_LEVEL
            && isFillAcceptable(neighbors)) {
          contractSwitch(node, neighbors);
          Arrays.stream(neighbors).forEach(addCandidate);
        }
      }
    }
  }

  /** The level term spreads contraction evenly, which keeps the hierarchy of a chain shallow. */
  private long computePriority(int node) {
    return 2L * arcByNeighbor[node].size() + levels[node];
  }

  private boolean isFillAcceptable(int[] neighbors) {
    int allowedEdges = MAX_FILL_RATIO * neighbors.length;
    for (int first = 1; first < neighbors.length && allowedEdges >= 0; first++) {
      for (int second = 0; second < first; second++) {
        allowedEdges -= arcByNeighbor[neighbors[first]].containsKey(neighbors[second]) ? 0 : 1;
      }
    }
    return allowedEdges >= 0;
  }

  private void contractSwitch(int node, int[] neighbors) {
    parents[node] = SearchGraph.ROOT;
    ranks[node] = ++contractedCount;
    Int2IntOpenHashMap arcs = arcByNeighbor[node];
    for (int first = 0; first < neighbors.length; first++) {
      int source = neighbors[first];
      arcByNeighbor[source].remove(node);
      levels[source] = Math.max(levels[source], levels[node] + 1);
      for (int second = 0; second < first; second++) {
        int target = neighbors[second];
        addAlternative(source, target, arcs.get(source) ^ 1, arcs.get(target));
      }
    }
  }

  private void addAlternative(int source, int target, int first, int second) {
    int arc = arcByNeighbor[source].getOrDefault(target, SearchGraph.NO_ARC);
    if (arc == SearchGraph.NO_ARC) {
      arc = arcTargets.size();
      arcTargets.add(target);
      arcTargets.add(source);
      lowerBounds.add(Weights.INFINITY);
      arcByNeighbor[source].put(target, arc);
      arcByNeighbor[target].put(source, arc ^ 1);
    }
    long alternative =
        SearchGraph.orientAlternative(SearchGraph.packAlternative(first, second), arc);
    alternativeEdges.add(arc >> 1);
    alternatives.add(alternative);
    lowerBounds.set(
        arc >> 1, Math.min(lowerBounds.getLong(arc >> 1), computeLowerBound(alternative)));
  }

  private long computeLowerBound(long alternative) {
    return SearchGraph.computeLowerBound(alternative, inventory, lowerBounds.elements());
  }

  private SearchGraph toSearchGraph() {
    int[] adjacencyOffsets = new int[parents.length + 1];
    IntArrayList arcs = new IntArrayList();
    for (int node = 0; node < parents.length; node++) {
      arcs.addAll(arcByNeighbor[node].values());
      adjacencyOffsets[node + 1] = arcs.size();
      if (ranks[node] > 0) {
        parents[node] =
            arcByNeighbor[node]
                .keySet()
                .intStream()
                .filter(neighbor -> ranks[neighbor] > 0)
                .boxed()
                .min(Comparator.comparingInt(neighbor -> ranks[neighbor]))
                .orElse(SearchGraph.ROOT);
      }
    }
    int[] alternativeOffsets = new int[lowerBounds.size() + 1];
    return new SearchGraph(
        inventory,
        parents,
        adjacencyOffsets,
        arcs.toIntArray(),
        arcs.intStream().map(arcTargets::getInt).toArray(),
        arcs.intStream().mapToLong(arc -> lowerBounds.getLong(arc >> 1)).toArray(),
        arcTargets.toIntArray(),
        lowerBounds.toLongArray(),
        alternativeOffsets,
        groupAlternatives(alternativeOffsets),
        new BitSet(),
        new int[0]);
  }

  /** Returns the alternatives sorted by edge and lower bound, and fills {@code offsets}. */
  private long[] groupAlternatives(int[] offsets) {
    alternativeEdges.forEach((int edge) -> offsets[edge]++);
    for (int edge = 1; edge < offsets.length; edge++) {
      offsets[edge] += offsets[edge - 1];
    }
    long[] grouped = new long[alternatives.size()];
    for (int index = 0; index < grouped.length; index++) {
      grouped[--offsets[alternativeEdges.getInt(index)]] = alternatives.getLong(index);
    }
    for (int edge = 0; edge + 1 < offsets.length; edge++) {
      LongArrays.quickSort(
          grouped,
          offsets[edge],
          offsets[edge + 1],
          (left, right) -> Long.compare(computeLowerBound(left), computeLowerBound(right)));
    }
    return grouped;
  }
}
