package org.netquorum.routing;

/**
 * The shortest path search of one thread. From both ends it first climbs the contracted switches,
 * then runs bidirectional A* in the core.
 */
final class BidirectionalSearch {
  static int LAZY = Integer.getInteger("lazy", 0);

  /** Added to the queue key of a contracted switch, so that it precedes every core switch. */
  private static final long CONTRACTED_KEY_OFFSET = -4 * Weights.INFINITY;

  private final SearchGraph graph;
  private final Landmarks landmarks;
  private final LinkFilter filter = new LinkFilter();
  private final ArcEvaluator evaluator;
  private final Frontier forward;
  private final Frontier backward;

  private int source;
  private int destination;
  private long bestWeight;
  private int meetingSwitch;
  private boolean optimistic;

  BidirectionalSearch(SearchGraph graph, Landmarks landmarks) {
    this.graph = graph;
    this.landmarks = landmarks;
    evaluator = new ArcEvaluator(graph, filter);
    forward = new Frontier(graph.inCore().length, 0);
    backward = new Frontier(graph.inCore().length, 1);
  }

  LinkFilter getFilter() {
    return filter;
  }

  /** Returns true if the links that the filter admits hold a path within the delay bound. */
  boolean findPath(PathQuery query) {
    source = query.source();
    destination = query.destination();
    evaluator.reset();
    for (int round = 0; ; round++) {
      optimistic = round < LAZY;
      runSearch(Weights.computeLimit(query.maxDelayMicros()));
      if (meetingSwitch < 0 || !optimistic) {
        return meetingSwitch >= 0;
      }
      if (computeActualWeight(forward) + computeActualWeight(backward) == bestWeight) {
        return true;
      }
    }
  }

  /** Returns the directed links of the path that {@link #findPath} found. */
  int[] getLinks() {
    int[] links = new int[Weights.getHopCount(bestWeight)];
    for (int node = meetingSwitch; node != source; ) {
      int arc = forward.getParentArc(node);
      node = graph.arcTargets()[arc ^ 1];
      evaluator.copyLinks(arc, links, Weights.getHopCount(forward.getDistance(node)));
    }
    int offset = Weights.getHopCount(forward.getDistance(meetingSwitch));
    for (int node = meetingSwitch; node != destination; ) {
      int arc = backward.getParentArc(node) ^ 1;
      node = graph.arcTargets()[arc];
      offset = evaluator.copyLinks(arc, links, offset);
    }
    return links;
  }

  private long computeActualWeight(Frontier frontier) {
    long weight = 0;
    for (int arc = frontier.getParentArc(meetingSwitch);
        arc != SearchGraph.NO_ARC;
        arc = frontier.getParentArc(graph.arcTargets()[arc ^ 1])) {
      weight =
          Math.min(Weights.INFINITY, weight + evaluator.computeWeight(arc ^ frontier.reversal));
    }
    return weight;
  }

  private void runSearch(long weightLimit) {
    bestWeight = weightLimit;
    meetingSwitch = -1;
    forward.reset();
    backward.reset();
    updateLabel(forward, backward, source, 0, SearchGraph.NO_ARC, 0);
    updateLabel(backward, forward, destination, 0, SearchGraph.NO_ARC, 0);
    climbToCore(backward, forward);
    climbToCore(forward, backward);
    // The potentials in the two keys cancel, so their sum bounds every path not yet seen.
    while (forward.queue.getSize() > 0
        && backward.queue.getSize() > 0
        && forward.queue.getMinKey() + backward.queue.getMinKey() < bestWeight) {
      // Preferring the shorter queue soon exhausts a side that full links enclose.
      if (forward.queue.getSize() < backward.queue.getSize()) {
        settleNext(forward, backward);
      } else {
        settleNext(backward, forward);
      }
    }
  }

  private void climbToCore(Frontier frontier, Frontier opposite) {
    while (frontier.queue.getMinKey() < -Weights.INFINITY) {
      settleNext(frontier, opposite);
    }
  }

  private void settleNext(Frontier frontier, Frontier opposite) {
    int node = frontier.queue.removeMin();
    if (!frontier.markSettled(node)) {
      return;
    }
    long distance = frontier.getDistance(node);
    int end = graph.adjacencyOffsets()[node + 1];
    for (int index = graph.adjacencyOffsets()[node]; index < end; index++) {
      int target = graph.adjacentSwitches()[index];
      long lowerBound = graph.adjacentWeights()[index];
      if (distance + lowerBound < Math.min(bestWeight, frontier.getDistance(target))) {
        updateLabel(frontier, opposite, target, distance, graph.adjacentArcs()[index], lowerBound);
      }
    }
  }

  /**
   * Relaxes {@code arc}; it reads link state only if the arc's lower bound could improve a path.
   */
  private void updateLabel(
      Frontier frontier,
      Frontier opposite,
      int node,
      long parentDistance,
      int arc,
      long lowerBound) {
    boolean inCore = graph.inCore()[node];
    long remaining =
        inCore ? landmarks.computeLowerBound(node, frontier == forward ? destination : source) : 0;
    long limit = Math.min(bestWeight - remaining, frontier.getDistance(node));
    long distance = parentDistance;
    if (arc != SearchGraph.NO_ARC && parentDistance + lowerBound < limit) {
      lowerBound =
          optimistic && parentDistance > 0
              ? evaluator.getKnownWeight(arc ^ frontier.reversal, lowerBound)
              : evaluator.computeWeight(arc ^ frontier.reversal);
    }
    distance += lowerBound;
    if (distance >= limit) {
      return;
    }
    long potential =
        inCore
            ? (remaining
                    - landmarks.computeLowerBound(node, frontier == forward ? source : destination))
                / 2
            : CONTRACTED_KEY_OFFSET;
    frontier.setLabel(node, distance, arc, distance + potential);
    if (distance + opposite.getDistance(node) < bestWeight) {
      bestWeight = distance + opposite.getDistance(node);
      meetingSwitch = node;
    }
  }
}
