package org.netquorum.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The labels and the queue of one direction of a {@link BidirectionalSearch}. */
final class Frontier {
  /**
   * 0 forward and 1 backward: {@code arc ^ reversal} is the arc in the direction of the traffic.
   */
  final int reversal;

  final MinHeap queue = new MinHeap();

  private final long[] distances;
  private final int[] parentArcs;
  private final boolean[] settled;
  private final IntArrayList labeledSwitches = new IntArrayList();

  Frontier(int switchCount, int reversal) {
    this.reversal = reversal;
    distances = new long[switchCount];
    Arrays.fill(distances, Weights.INFINITY);
    parentArcs = new int[switchCount];
    settled = new boolean[switchCount];
  }

  void reset() {
    for (int index = 0; index < labeledSwitches.size(); index++) {
      distances[labeledSwitches.getInt(index)] = Weights.INFINITY;
    }
    labeledSwitches.clear();
    queue.clear();
  }

  int getLabelCount() {
    return labeledSwitches.size();
  }

  int getLabeledSwitch(int index) {
    return labeledSwitches.getInt(index);
  }

  long getDistance(int node) {
    return distances[node];
  }

  /** Returns the arc by which this search reached {@code node}, or {@link SearchGraph#NO_ARC}. */
  int getParentArc(int node) {
    return parentArcs[node];
  }

  void setLabel(int node, long distance, int parentArc) {
    if (distances[node] == Weights.INFINITY) {
      labeledSwitches.add(node);
    }
    distances[node] = distance;
    parentArcs[node] = parentArc;
    settled[node] = false;
  }

  /** Returns false if {@code node} was already settled. */
  boolean markSettled(int node) {
    boolean wasSettled = settled[node];
    settled[node] = true;
    return !wasSettled;
  }
}
