package org.netquorum.routing;

import org.netquorum.inventory.Inventory;

/**
 * Search weights: the delay in the high bits and the hop count in the low bits. Every link then has
 * a positive weight, so a shortest path has no loop even where delays are zero.
 */
final class Weights {
  static final int HOP_BITS = 20;

  /** About 76 hours of delay. The sum of a few such values does not overflow. */
  static final long INFINITY = 1L << 58;

  private Weights() {}

  static long getLinkWeight(Inventory inventory, int directedLink) {
    return ((long) inventory.getDelayMicros(directedLink) << HOP_BITS) + 1;
  }

  /** Returns the smallest weight whose delay exceeds {@code maxDelayMicros}. */
  static long computeLimit(long maxDelayMicros) {
    return (Math.clamp(maxDelayMicros, -1, (INFINITY >> HOP_BITS) - 1) + 1) << HOP_BITS;
  }

  static int getHopCount(long weight) {
    return (int) (weight & ((1 << HOP_BITS) - 1));
  }
}
