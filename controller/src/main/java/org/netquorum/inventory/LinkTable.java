package org.netquorum.inventory;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * The links of an inventory. Nothing modifies the arrays, so versions share the unchanged ones.
 *
 * @param sources by directed link
 * @param ports by directed link
 * @param capacitiesMbps by link index
 * @param delaysMicros by link index
 * @param removed by link index
 * @param allOutgoing by switch: the directed links that leave it, ascending
 * @param outgoing as {@code allOutgoing}, without the removed links
 */
record LinkTable(
    int[] sources,
    int[] ports,
    long[] capacitiesMbps,
    int[] delaysMicros,
    BitSet removed,
    int[][] allOutgoing,
    int[][] outgoing) {
  static final LinkTable EMPTY =
      new LinkTable(
          new int[0],
          new int[0],
          new long[0],
          new int[0],
          new BitSet(),
          new int[0][],
          new int[0][]);

  /** Returns a new table of these values, which must extend this one: a link keeps its ends. */
  LinkTable withLinks(
      int switchCount,
      int[] newSources,
      int[] newPorts,
      long[] newCapacitiesMbps,
      int[] newDelaysMicros,
      BitSet newRemoved) {
    int[][] newAllOutgoing = appendOutgoingLinks(switchCount, newSources);
    int[][] newOutgoing = extendLists(outgoing, switchCount);
    BitSet changed = (BitSet) newRemoved.clone();
    changed.xor(removed);
    changed.set(sources.length / 2, newSources.length / 2);
    BitSet affectedSwitches = new BitSet();
    changed.stream()
        .forEach(index -> {
          affectedSwitches.set(newSources[2 * index]);
          affectedSwitches.set(newSources[2 * index + 1]);
        });
    affectedSwitches.stream()
        .forEach(index -> newOutgoing[index] = selectPresent(newAllOutgoing[index], newRemoved));
    return new LinkTable(
        newSources,
        newPorts,
        newCapacitiesMbps,
        newDelaysMicros,
        newRemoved,
        newAllOutgoing,
        newOutgoing);
  }

  private int[][] appendOutgoingLinks(int switchCount, int[] newSources) {
    if (switchCount == allOutgoing.length && newSources.length == sources.length) {
      return allOutgoing;
    }
    int[][] lists = extendLists(allOutgoing, switchCount);
    int[] missingCounts = new int[switchCount];
    for (int link = sources.length; link < newSources.length; link++) {
      missingCounts[newSources[link]]++;
    }
    for (int index = 0; index < switchCount; index++) {
      if (missingCounts[index] > 0) {
        lists[index] = Arrays.copyOf(lists[index], lists[index].length + missingCounts[index]);
      }
    }
    for (int link = sources.length; link < newSources.length; link++) {
      int[] list = lists[newSources[link]];
      list[list.length - missingCounts[newSources[link]]--] = link;
    }
    return lists;
  }

  private static int[][] extendLists(int[][] lists, int count) {
    int[][] extended = Arrays.copyOf(lists, count);
    Arrays.fill(extended, lists.length, count, IntArrays.EMPTY_ARRAY);
    return extended;
  }

  private static int[] selectPresent(int[] links, BitSet removed) {
    for (int link : links) {
      if (removed.get(link >> 1)) {
        return Arrays.stream(links).filter(other -> !removed.get(other >> 1)).toArray();
      }
    }
    return links;
  }

  @SuppressWarnings("ReferenceEquality") // Identical arrays need no comparison.
  BitSet findChangedIndexes(LinkTable other) {
    BitSet changed = (BitSet) removed.clone();
    changed.xor(other.removed);
    int count = Math.min(delaysMicros.length, other.delaysMicros.length);
    if (capacitiesMbps != other.capacitiesMbps) {
      addMismatches(
          changed,
          from -> Arrays.mismatch(capacitiesMbps, from, count, other.capacitiesMbps, from, count));
    }
    if (delaysMicros != other.delaysMicros) {
      addMismatches(
          changed,
          from -> Arrays.mismatch(delaysMicros, from, count, other.delaysMicros, from, count));
    }
    changed.set(count, Math.max(delaysMicros.length, other.delaysMicros.length));
    return changed;
  }

  /** {@code findMismatch} maps an index to the distance of the next mismatch from it, or to -1. */
  private static void addMismatches(BitSet indexes, IntUnaryOperator findMismatch) {
    for (int from = 0, distance; (distance = findMismatch.applyAsInt(from)) >= 0; ) {
      indexes.set(from + distance);
      from += distance + 1;
    }
  }
}
