package org.netquorum.routing;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.inventory.GraphEditor;
import org.netquorum.inventory.Inventory;

/** Changes of the graph, in the inventory and in its index. */
class RoutingIndexTest {
  private static final int LINK_COUNT = 200;

  private final Inventory ring =
      TestNetworks.createInventory(
          LINK_COUNT,
          IntStream.range(0, 2 * LINK_COUNT).map(end -> (end + 1) / 2 % LINK_COUNT).toArray(),
          new int[LINK_COUNT]);

  @Test
  void removalOfALinkKeepsTheIndexAndTheAdjacencyOfOtherSwitches() {
    GraphEditor editor = ring.editGraph(LINK_COUNT, LINK_COUNT);
    editor.removeLink(7);
    Inventory changed = editor.buildInventory(2);

    assertTrue(RoutingIndex.build(ring).isCurrent(changed));
    assertFalse(RoutingIndex.build(changed).isCurrent(ring));
    assertSame(ring.getOutgoingLinks(9), changed.getOutgoingLinks(9));
    assertArrayEquals(new int[] {14, 15}, changed.findLinksAffectingPaths(ring).toArray());
  }

  @Test
  void changeOfADelayNeedsANewIndexAndOneOfACapacityDoesNot() {
    GraphEditor capacityEditor = ring.editGraph(LINK_COUNT, LINK_COUNT);
    capacityEditor.putLink(7, 5, 0);
    GraphEditor delayEditor = ring.editGraph(LINK_COUNT, LINK_COUNT);
    delayEditor.putLink(7, 0, 5);

    RoutingIndex index = RoutingIndex.build(ring);
    assertTrue(index.isCurrent(capacityEditor.buildInventory(2)));
    assertFalse(index.isCurrent(delayEditor.buildInventory(2)));
    assertEquals(0, ring.getCapacityMbps(14) + ring.getDelayMicros(14));
  }

  @Test
  void editedAdjacencyAndDifferenceEqualThoseOfAFullScan() {
    Random random = new Random(1);
    Inventory previous = ring;
    for (int round = 0; round < 300; round++) {
      Inventory base = previous;
      Inventory changed = TestNetworks.changeRandomly(base, random);
      int node = random.nextInt(changed.getSwitchCount());
      assertArrayEquals(
          IntStream.range(0, changed.getDirectedLinkCount())
              .filter(link -> changed.getSource(link) == node && !changed.isLinkRemoved(link))
              .toArray(),
          changed.getOutgoingLinks(node));
      assertEquals(node, changed.findSwitch("s" + node));
      assertArrayEquals(
          IntStream.range(0, changed.getDirectedLinkCount() / 2)
              .filter(index -> isChanged(base, changed, 2 * index))
              .toArray(),
          changed.findChangedLinks(base).stream().toArray());
      previous = changed;
    }
  }

  private static boolean isChanged(Inventory base, Inventory changed, int link) {
    return link >= base.getDirectedLinkCount()
        || base.isLinkRemoved(link) != changed.isLinkRemoved(link)
        || base.getCapacityMbps(link) != changed.getCapacityMbps(link)
        || base.getDelayMicros(link) != changed.getDelayMicros(link);
  }
}
