package org.netquorum.routing;

import org.netquorum.inventory.Inventory;

/**
 * Chooses the switch at which the second segment of a path starts: the last one with at least half
 * as many links as the path's best-connected switch. Many paths then end their first segment at the
 * same few switches (journal/split-point.md). Any choice gives a correct path.
 */
public final class SplitPoints {
  private SplitPoints() {}

  /** Returns the index in {@code links} of the second segment's first link, or 0 for no split. */
  public static int findSplitHop(Inventory inventory, int[] links) {
    int maxDegree = 0;
    for (int link : links) {
      maxDegree = Math.max(maxDegree, getTargetDegree(inventory, link));
    }
    int hop = links.length;
    while (2 * getTargetDegree(inventory, links[hop - 1]) < maxDegree) {
      hop--;
    }
    return hop == links.length ? 0 : hop;
  }

  private static int getTargetDegree(Inventory inventory, int link) {
    return inventory.getOutgoingLinks(inventory.getTarget(link)).length;
  }
}
