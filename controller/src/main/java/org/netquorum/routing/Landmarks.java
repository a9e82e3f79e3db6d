package org.netquorum.routing;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.netquorum.inventory.Inventory;

/**
 * Lower bounds on the delay between two switches, from the triangle inequality on their delays to a
 * few distant switches.
 */
final class Landmarks {
  private final int count;

  /** Indexed by {@code switch * count + landmark}; {@link Integer#MAX_VALUE} if unreachable. */
  private final int[] delaysMicros;

  /** Starts at the switch of highest degree, and adds the one farthest from those chosen so far. */
  Landmarks(Inventory inventory, int maxCount) {
    int switchCount = inventory.getSwitchCount();
    count = Math.min(maxCount, switchCount);
    delaysMicros = new int[switchCount * count];
    if (count == 0) {
      return;
    }
    int[] degrees =
        IntStream.range(0, switchCount)
            .map(node -> inventory.getOutgoingLinks(node).length)
            .toArray();
    int[] nearestDelays = computeDelays(inventory, findFiniteMaximum(degrees));
    for (int landmark = 0; landmark < count; landmark++) {
      int[] delays = computeDelays(inventory, findFiniteMaximum(nearestDelays));
      for (int node = 0; node < switchCount; node++) {
        delaysMicros[node * count + landmark] = delays[node];
        nearestDelays[node] = Math.min(nearestDelays[node], delays[node]);
      }
    }
  }

  /** Returns a lower bound on the weight of every path between the two switches. */
  long computeLowerBound(int first, int second) {
    int boundMicros = 0;
    for (int landmark = 0; landmark < count; landmark++) {
      int difference =
          delaysMicros[first * count + landmark] - delaysMicros[second * count + landmark];
      boundMicros = Math.max(boundMicros, Math.abs(difference));
    }
    return (long) boundMicros << Weights.HOP_BITS;
  }

  private static int findFiniteMaximum(int[] values) {
    int best = 0;
    for (int index = 1; index < values.length; index++) {
      if (values[best] == Integer.MAX_VALUE
          || (values[index] > values[best] && values[index] != Integer.MAX_VALUE)) {
        best = index;
      }
    }
    return best;
  }

  /** Runs Dijkstra's algorithm. Saturating a delay never widens a difference, so bounds hold. */
  private static int[] computeDelays(Inventory inventory, int source) {
    int[] delays = new int[inventory.getSwitchCount()];
    Arrays.fill(delays, Integer.MAX_VALUE);
    delays[source] = 0;
    MinHeap heap = new MinHeap();
    heap.add(0, source);
    while (heap.getSize() > 0) {
      long delay = heap.getMinKey();
      int node = heap.removeMin();
      if (delay == delays[node]) {
        for (int link : inventory.getOutgoingLinks(node)) {
          long targetDelay = delay + inventory.getDelayMicros(link);
          int target = inventory.getTarget(link);
          if (targetDelay < delays[target]) {
            delays[target] = (int) targetDelay;
            heap.add(targetDelay, target);
          }
        }
      }
    }
    return delays;
  }
}
