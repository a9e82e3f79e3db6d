package org.netquorum.emulator;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.netquorum.emulator.ClusterFile.ControllerEntry;
import org.netquorum.inventory.Inventory;

/**
 * Chooses the controllers of each switch: two in its region and one in any other that is near
 * enough, as docs/deployment.md advises.
 */
final class ControllerSelector {
  static final int TARGET_COUNT = 3;

  /** Half of a round trip of 100 ms. */
  private static final long MAX_TARGET_DELAY_NANOS = 50_000_000;

  private final Inventory inventory;
  private final List<ControllerEntry> controllers;
  private final WanFile wan;
  private final List<String> regions;

  /** The number of earlier switches with the same home region. */
  private final int[] ordinals;

  ControllerSelector(Inventory inventory, List<ControllerEntry> controllers, WanFile wan) {
    this.inventory = inventory;
    this.controllers = controllers;
    this.wan = wan;
    regions = controllers.stream().map(ControllerEntry::region).distinct().toList();
    ordinals = new int[inventory.getSwitchCount()];
    Object2IntOpenHashMap<String> switchCounts = new Object2IntOpenHashMap<>();
    Arrays.setAll(ordinals, index -> switchCounts.addTo(getHomeRegion(index), 1));
  }

  /** Returns the switch's region; switches of regions without a controller are spread evenly. */
  String getHomeRegion(int switchIndex) {
    String region = inventory.getSwitch(switchIndex).region();
    return regions.contains(region)
        ? region
        : regions.get((int) ((long) switchIndex * regions.size() / ordinals.length));
  }

  /** Returns the indexes of all controllers: the switch's regular targets, then its fallbacks. */
  int[] orderControllers(int switchIndex) {
    String homeRegion = getHomeRegion(switchIndex);
    int ordinal = ordinals[switchIndex];
    List<String> orderedRegions = new ArrayList<>(regions);
    Collections.rotate(orderedRegions, -regions.indexOf(homeRegion));
    orderedRegions.sort(Comparator.comparingLong(region -> getDelayNanos(homeRegion, region)));
    List<Integer> order = listControllers(homeRegion, ordinal);
    int localCount = order.size();
    // Varying the second and third targets spreads a failed owner's switches over all the others.
    Collections.rotate(order.subList(1, localCount), -ordinal / localCount);
    List<Integer> remoteIndexes = new ArrayList<>();
    int nearCount = 0;
    for (String region : orderedRegions.subList(1, regions.size())) {
      remoteIndexes.addAll(listControllers(region, 0));
      if (nearCount == 0 || getDelayNanos(homeRegion, region) <= MAX_TARGET_DELAY_NANOS) {
        nearCount = remoteIndexes.size();
      }
    }
    Collections.rotate(
        remoteIndexes.subList(0, nearCount), -(ordinal + ordinal / Math.max(1, nearCount)));
    order.addAll(Math.min(localCount, TARGET_COUNT - 1), remoteIndexes);
    // The shared address balances its connections over all controllers.
    Collections.shuffle(
        order.subList(Math.min(TARGET_COUNT, order.size()), order.size()),
        new SplittableRandom(switchIndex));
    return order.stream().mapToInt(Integer::intValue).toArray();
  }

  long getDelayNanos(int switchIndex, int controllerIndex) {
    return getDelayNanos(getHomeRegion(switchIndex), controllers.get(controllerIndex).region());
  }

  /** A delay inside a region would cost a timer for nearly every message. */
  private long getDelayNanos(String homeRegion, String region) {
    return region.equals(homeRegion) ? 0 : wan.getDelayNanos(homeRegion, region);
  }

  private List<Integer> listControllers(String region, int rotation) {
    List<Integer> indexes =
        IntStream.range(0, controllers.size())
            .filter(index -> controllers.get(index).region().equals(region))
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.rotate(indexes, -rotation);
    return indexes;
  }
}
