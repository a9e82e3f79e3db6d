package org.netquorum.routing;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.netquorum.inventory.GraphEditor;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/** Builds inventories and link states for the routing tests. */
final class TestNetworks {
  static final LinkStateTable ALL_UP = new FixedStates(_ -> LinkState.UP, true);

  record FixedStates(IntFunction<LinkState> stateByLink, boolean isCurrent)
      implements LinkStateTable {
    @Override
    public LinkState getState(int directedLink) {
      return stateByLink.apply(directedLink >> 1);
    }

    @Override
    public long getChangeCount() {
      return 0;
    }
  }

  private TestNetworks() {}

  /** Link {@code i} joins {@code endpoints[2i]} and {@code endpoints[2i + 1]}. */
  static Inventory createInventory(int switchCount, int[] endpoints, int[] delaysMicros) {
    return new Inventory(
        1,
        IntStream.range(0, switchCount)
            .mapToObj(index -> new Inventory.Switch("s" + index, index + 1, "region"))
            .toList(),
        endpoints,
        IntStream.rangeClosed(1, endpoints.length).toArray(),
        new long[delaysMicros.length],
        delaysMicros);
  }

  /** Ranges from chains to expanders, with parallel links, self-loops, zero and huge delays. */
  static Inventory createRandomInventory(Random random) {
    int switchCount = random.nextInt(2, random.nextBoolean() ? 12 : 120);
    int linkCount = random.nextInt(6 * switchCount);
    int maxStride = random.nextBoolean() ? switchCount : random.nextInt(1, 8);
    int delayBound = new int[] {1, 3, 1000, Integer.MAX_VALUE}[random.nextInt(4)];
    int[] endpoints = new int[2 * linkCount];
    for (int link = 0; link < endpoints.length; link += 2) {
      endpoints[link] = random.nextInt(switchCount);
      endpoints[link + 1] = (endpoints[link] + random.nextInt(1, maxStride + 1)) % switchCount;
    }
    return createInventory(switchCount, endpoints, random.ints(linkCount, 0, delayBound).toArray());
  }

  /** Adds switches and links, removes and restores links, and changes delays, each at random. */
  static Inventory changeRandomly(Inventory base, Random random) {
    int baseLinkCount = base.getDirectedLinkCount() / 2;
    int switchCount = base.getSwitchCount() + Math.max(0, random.nextInt(-4, 3));
    int linkCount = baseLinkCount + Math.max(0, random.nextInt(-3, 4));
    GraphEditor editor = base.editGraph(switchCount, linkCount);
    for (int index = base.getSwitchCount(); index < switchCount; index++) {
      editor.putSwitch(index, new Inventory.Switch("s" + index, index + 1, "region"));
    }
    for (int index = baseLinkCount; index < linkCount; index++) {
      editor.setLinkEnd(2 * index, random.nextInt(switchCount), 2 * index + 1);
      editor.setLinkEnd(2 * index + 1, random.nextInt(switchCount), 2 * index + 2);
      editor.putLink(index, 0, random.nextInt(3));
    }
    for (int count = Math.min(baseLinkCount, random.nextInt(6)); count > 0; count--) {
      int index = random.nextInt(baseLinkCount);
      switch (random.nextInt(4)) {
        case 0 -> editor.putLink(index, 0, random.nextInt(1000));
        case 1 -> editor.putLink(index, 1, base.getDelayMicros(2 * index));
        default -> editor.removeLink(index);
      }
    }
    return editor.buildInventory(base.getRevision() + 1);
  }

  static LinkStateTable createRandomStates(Inventory inventory, Random random) {
    double randomShare = random.nextBoolean() ? 0 : random.nextDouble(0.7);
    LinkState[] states = new LinkState[inventory.getDirectedLinkCount() / 2];
    Arrays.setAll(
        states,
        _ ->
            random.nextDouble() < randomShare
                ? LinkState.values()[random.nextInt(LinkState.values().length)]
                : LinkState.UP);
    return new FixedStates(link -> states[link], true);
  }
}
