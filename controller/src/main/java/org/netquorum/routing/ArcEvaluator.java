package org.netquorum.routing;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Computes on demand the weight of an arc over the usable links. Results are memoized until {@link
 * #reset}, so a search tests each link at most once and sees one consistent set of links.
 */
final class ArcEvaluator {
  private static final int EXPECTED_ARC_COUNT = 1024;

  private final SearchGraph graph;
  private final LinkFilter filter;

  /** Small enough for the L1 cache, unlike an array indexed by arc. */
  private final Int2IntOpenHashMap slotByArc = new Int2IntOpenHashMap(EXPECTED_ARC_COUNT, 0.5f);

  private final LongArrayList weights = new LongArrayList();
  private final LongArrayList bestAlternatives = new LongArrayList();

  ArcEvaluator(SearchGraph graph, LinkFilter filter) {
    this.graph = graph;
    this.filter = filter;
    slotByArc.defaultReturnValue(-1);
  }

  void reset() {
    slotByArc.clear();
    slotByArc.trim(EXPECTED_ARC_COUNT);
    weights.clear();
    bestAlternatives.clear();
  }

  /** Returns the weight of {@code arc} if it has been computed, otherwise {@code lowerBound}. */
  long getKnownWeight(int arc, long lowerBound) {
    int slot = slotByArc.get(arc);
    return slot >= 0 ? weights.getLong(slot) : lowerBound;
  }

  /** Returns {@link Weights#INFINITY} if no alternative of {@code arc} is usable. */
  long computeWeight(int arc) {
    long bestWeight = getKnownWeight(arc, -1);
    if (bestWeight >= 0) {
      return bestWeight;
    }
    int addedLink = graph.findAddedLink(arc);
    if (addedLink != SearchGraph.NO_ARC) {
      return recordWeight(
          arc,
          filter.isUsable(addedLink)
              ? Weights.getLinkWeight(graph.inventory(), addedLink)
              : Weights.INFINITY,
          SearchGraph.packAlternative(addedLink, SearchGraph.NO_ARC));
    }
    bestWeight = Weights.INFINITY;
    long bestAlternative = 0;
    int end = graph.alternativeOffsets()[(arc >> 1) + 1];
    for (int index = graph.alternativeOffsets()[arc >> 1]; index < end; index++) {
      long alternative = SearchGraph.orientAlternative(graph.alternatives()[index], arc);
      if (SearchGraph.getSecond(alternative) == SearchGraph.NO_ARC
          && graph.obsoleteLinks().get(SearchGraph.getFirst(alternative) >> 1)) {
        continue;
      }
      long lowerBound =
          SearchGraph.computeLowerBound(alternative, graph.inventory(), graph.lowerBounds());
      if (lowerBound >= bestWeight) {
        break;
      }
      long weight = computeAlternativeWeight(alternative, lowerBound, bestWeight);
      if (weight < bestWeight) {
        bestWeight = weight;
        bestAlternative = alternative;
      }
      if (weight == lowerBound) {
        break;
      }
    }
    return recordWeight(arc, bestWeight, bestAlternative);
  }

  private long recordWeight(int arc, long weight, long alternative) {
    slotByArc.put(arc, weights.size());
    weights.add(weight);
    bestAlternatives.add(alternative);
    return weight;
  }

  /** Writes the links of a computed arc to {@code links} and returns the offset after them. */
  int copyLinks(int arc, int[] links, int offset) {
    long alternative = bestAlternatives.getLong(slotByArc.get(arc));
    int first = SearchGraph.getFirst(alternative);
    int second = SearchGraph.getSecond(alternative);
    if (second == SearchGraph.NO_ARC) {
      links[offset] = first;
      return offset + 1;
    }
    return copyLinks(second, links, copyLinks(first, links, offset));
  }

  /** Returns the weight, or any value of at least {@code limit} if the weight is at least that. */
  private long computeAlternativeWeight(long alternative, long lowerBound, long limit) {
    int first = SearchGraph.getFirst(alternative);
    int second = SearchGraph.getSecond(alternative);
    if (second == SearchGraph.NO_ARC) {
      return filter.isUsable(first) ? lowerBound : Weights.INFINITY;
    }
    long secondBound = getKnownWeight(second, graph.lowerBounds()[second >> 1]);
    if (graph.lowerBounds()[first >> 1] + secondBound >= limit) {
      return Weights.INFINITY;
    }
    long firstWeight = computeWeight(first);
    return firstWeight + secondBound >= limit
        ? Weights.INFINITY
        : firstWeight + computeWeight(second);
  }
}
