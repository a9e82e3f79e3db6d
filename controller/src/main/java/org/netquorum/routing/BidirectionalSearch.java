package org.netquorum.routing;

import org.netquorum.inventory.Inventory;

/**
 * The shortest path search of one thread. From both ends it first climbs the contracted switches,
 * then runs bidirectional A* in the core.
 *
 * <p>Evaluating an arc costs far more than relaxing it, so the first rounds are optimistic: they
 * use the lower bound of every arc not yet evaluated, then evaluate only the path found. If its
 * weight is unchanged it is optimal; if no path is found, none exists. The last round evaluates
 * every arc that it relaxes, which bounds the work when many links are unusable.
 */
final class BidirectionalSearch {

  private final SearchGraph graph;
  private final Landmarks landmarks;
  private final int optimisticRounds;
  private final LinkFilter filter = new LinkFilter();
  private final ArcEvaluator evaluator;
  private final Frontier forward;
  private final Frontier backward;

  private int source;
  private int destination;
  private long bestWeight;
  private int meetingSwitch;
  private boolean optimistic;
  private int settledCount;

  BidirectionalSearch(SearchGraph graph, Landmarks landmarks, int optimisticRounds) {
    this.optimisticRounds = optimisticRounds;
    this.graph = graph;
    this.landmarks = landmarks;
    evaluator = new ArcEvaluator(graph, filter);
    forward = new Frontier(graph.parents().length, 0);
    backward = new Frontier(graph.parents().length, 1);
  }

  LinkFilter getFilter() {
    return filter;
  }

  /** Returns true if the links that the filter admits hold a path within the delay bound. */
  boolean findPath(PathQuery query) {
    source = query.source();
    destination = query.destination();
    Inventory inventory = graph.inventory();
    if (source != destination
        && !(filter.isAnyUsable(inventory.getOutgoingLinks(source), forward.reversal)
            && filter.isAnyUsable(inventory.getOutgoingLinks(destination), backward.reversal))) {
      return false;
    }
    evaluator.reset();
    for (int round = 0; ; round++) {
      optimistic = round < optimisticRounds;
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
    relaxUpwardEdges(backward, destination);
    relaxUpwardEdges(forward, source);
    enterCore(forward, backward);
    enterCore(backward, forward);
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

  /**
   * Labels the switches above {@code start}. They form a chain in the elimination tree, which is a
   * topological order, so this needs no queue.
   */
  private void relaxUpwardEdges(Frontier frontier, int start) {
    frontier.reset();
    frontier.setLabel(start, 0, SearchGraph.NO_ARC);
    int[] targets = graph.adjacentSwitches();
    long[] lowerBounds = graph.adjacentWeights();
    for (int node = start; node >= 0 && !graph.isInCore(node); node = graph.parents()[node]) {
      long distance = frontier.getDistance(node);
      int end = distance < bestWeight ? graph.adjacencyOffsets()[node + 1] : 0;
      for (int index = graph.adjacencyOffsets()[node]; index < end; index++) {
        long limit = frontier.getDistance(targets[index]);
        if (distance + lowerBounds[index] < limit) {
          relaxArc(frontier, index, distance, limit);
        }
      }
    }
  }

  private void enterCore(Frontier frontier, Frontier opposite) {
    for (int index = 0; index < frontier.getLabelCount(); index++) {
      int node = frontier.getLabeledSwitch(index);
      recordMeeting(node);
      if (graph.isInCore(node)) {
        enqueueSwitch(frontier, node, computeRemainingBound(frontier, node), opposite);
      }
    }
  }

  private void settleNext(Frontier frontier, Frontier opposite) {
    int node = frontier.queue.removeMin();
    if (!frontier.markSettled(node)) {
      return;
    }
    if (++settledCount % SearchBudget.SWITCHES_PER_CHECK == 0) {
      SearchBudget.checkBudget();
    }
    long distance = frontier.getDistance(node);
    int end = graph.adjacencyOffsets()[node + 1];
    for (int index = graph.adjacencyOffsets()[node]; index < end; index++) {
      int target = graph.adjacentSwitches()[index];
      long optimisticDistance = distance + graph.adjacentWeights()[index];
      if (optimisticDistance < frontier.getDistance(target)) {
        long remaining = computeRemainingBound(frontier, target);
        long limit = Math.min(bestWeight - remaining, frontier.getDistance(target));
        if (optimisticDistance < limit && relaxArc(frontier, index, distance, limit)) {
          recordMeeting(target);
          enqueueSwitch(frontier, target, remaining, opposite);
        }
      }
    }
  }

  /** Labels the target of the adjacent arc at {@code index} if its distance is below limit. */
  private boolean relaxArc(Frontier frontier, int index, long sourceDistance, long limit) {
    int arc = graph.adjacentArcs()[index];
    long weight =
        optimistic
            ? evaluator.getKnownWeight(arc ^ frontier.reversal, graph.adjacentWeights()[index])
            : evaluator.computeWeight(arc ^ frontier.reversal);
    if (sourceDistance + weight >= limit) {
      return false;
    }
    frontier.setLabel(graph.adjacentSwitches()[index], sourceDistance + weight, arc);
    return true;
  }

  private void enqueueSwitch(Frontier frontier, int node, long remaining, Frontier opposite) {
    long potential = (remaining - computeRemainingBound(opposite, node)) / 2;
    frontier.queue.add(frontier.getDistance(node) + potential, node);
  }

  private long computeRemainingBound(Frontier frontier, int node) {
    return landmarks.computeLowerBound(node, frontier.reversal == 0 ? destination : source);
  }

  private void recordMeeting(int node) {
    long weight = forward.getDistance(node) + backward.getDistance(node);
    if (weight < bestWeight) {
      bestWeight = weight;
      meetingSwitch = node;
    }
  }
}
