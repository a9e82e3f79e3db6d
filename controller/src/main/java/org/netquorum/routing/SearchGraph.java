package org.netquorum.routing;

import java.util.Arrays;
import java.util.BitSet;
import org.netquorum.inventory.Inventory;

/**
 * An inventory after {@link GraphContraction}.
 *
 * <p>An edge joins two switches, and stands for all of its alternatives: the parallel links between
 * them, and each detour through a switch that was contracted before both. Edge {@code e} has the
 * arcs {@code 2e} and {@code 2e + 1}, its two directions. Since no alternative is dropped, the
 * graph preserves distances for every subset of the directed links.
 *
 * @param parents by switch: the adjacent switch that was contracted first after it, {@link #ROOT}
 *     if there is none, or {@link #CORE} if the switch was not contracted
 * @param adjacencyOffsets by switch: its range in the three adjacency arrays, which hold its arcs
 *     to switches contracted later and to the core
 * @param adjacentWeights the lower bound of each adjacent arc, duplicated for locality
 * @param arcTargets by arc
 * @param lowerBounds by edge: its weight when every link is usable
 * @param alternativeOffsets by edge: its range in {@code alternatives}, in ascending lower bound
 * @param alternatives in the direction of arc {@code 2e}: two arcs, or a directed link and {@link
 *     #NO_ARC}, packed by {@link #packAlternative}
 * @param obsoleteLinks by link index: the links whose alternatives no longer apply
 * @param addedLinks the link index of each edge beyond those of {@code lowerBounds}, which {@link
 *     GraphUpdate} adds
 */
record SearchGraph(
    Inventory inventory,
    int[] parents,
    int[] adjacencyOffsets,
    int[] adjacentArcs,
    int[] adjacentSwitches,
    long[] adjacentWeights,
    int[] arcTargets,
    long[] lowerBounds,
    int[] alternativeOffsets,
    long[] alternatives,
    BitSet obsoleteLinks,
    int[] addedLinks) {
  static final int NO_ARC = -1;
  static final int ROOT = -1;
  static final int CORE = -2;

  boolean isInCore(int node) {
    return parents[node] == CORE;
  }

  /** Returns the directed link of an added arc, or {@link #NO_ARC} for one with alternatives. */
  int findAddedLink(int arc) {
    int position = (arc >> 1) - lowerBounds.length;
    return position < 0 ? NO_ARC : 2 * addedLinks[position] + (arc & 1);
  }

  long countCoreSwitches() {
    return Arrays.stream(parents).filter(parent -> parent == CORE).count();
  }

  static long packAlternative(int first, int second) {
    return ((long) first << 32) | Integer.toUnsignedLong(second);
  }

  static int getFirst(long alternative) {
    return (int) (alternative >> 32);
  }

  static int getSecond(long alternative) {
    return (int) alternative;
  }

  /** Converts an alternative between the direction of {@code arc} and that of its even arc. */
  static long orientAlternative(long alternative, int arc) {
    if ((arc & 1) == 0) {
      return alternative;
    }
    return getSecond(alternative) == NO_ARC
        ? packAlternative(getFirst(alternative) ^ 1, NO_ARC)
        : packAlternative(getSecond(alternative) ^ 1, getFirst(alternative) ^ 1);
  }

  static long computeLowerBound(long alternative, Inventory inventory, long[] lowerBounds) {
    int first = getFirst(alternative);
    int second = getSecond(alternative);
    return second == NO_ARC
        ? Weights.getLinkWeight(inventory, first)
        : Math.min(Weights.INFINITY, lowerBounds[first >> 1] + lowerBounds[second >> 1]);
  }
}
