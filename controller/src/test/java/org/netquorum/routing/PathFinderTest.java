package org.netquorum.routing;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.routing.TestNetworks.ALL_UP;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

class PathFinderTest {
  private static Inventory createChain(int switchCount) {
    return TestNetworks.createInventory(
        switchCount,
        IntStream.range(0, 2 * (switchCount - 1)).map(end -> (end + 1) / 2).toArray(),
        new int[switchCount - 1]);
  }

  @Test
  void refusalIsStaleViewWhileTheTableIsNotCurrent() {
    PathFinder finder = PathFinders.create(createChain(3));
    LinkStateTable overdue = new TestNetworks.FixedStates(_ -> LinkState.UP, false);
    PathQuery query = new PathQuery(0, 2, 10, _ -> false);

    assertInstanceOf(PathResult.NoCapacity.class, finder.findPath(query, ALL_UP));
    assertInstanceOf(PathResult.StaleView.class, finder.findPath(query, overdue));
  }

  @Test
  void fullDestinationIsRefusedAfterTestingOnlyTheEnds() {
    Inventory chain = createChain(1000);
    int lastLink = chain.getDirectedLinkCount() - 2;
    IntArrayList testedLinks = new IntArrayList();
    PathQuery query = new PathQuery(0, 999, 10, link -> testedLinks.add(link) && link != lastLink);

    PathResult result = PathFinders.create(chain).findPath(query, ALL_UP);

    assertArrayEquals(
        new int[] {lastLink}, assertInstanceOf(PathResult.NoCapacity.class, result).fullLinks());
    assertEquals(List.of(0, lastLink), testedLinks);
  }

  @Test
  void longChainOfZeroDelaysIsFoundWithoutStackOverflow() {
    PathResult result =
        PathFinders.create(createChain(100_000))
            .findPath(new PathQuery(0, 99_999, 0, _ -> true), ALL_UP);

    assertEquals(99_999, assertInstanceOf(PathResult.Found.class, result).links().length);
  }

  @Test
  void equalDelaysPreferFewerHops() {
    Inventory triangle =
        TestNetworks.createInventory(3, new int[] {0, 1, 1, 2, 0, 2}, new int[] {5, 5, 10});

    PathResult result =
        PathFinders.create(triangle).findPath(new PathQuery(0, 2, 10, _ -> true), ALL_UP);

    assertArrayEquals(new int[] {4}, assertInstanceOf(PathResult.Found.class, result).links());
  }

  @Test
  void concurrentSearchesReturnTheirOwnPaths() {
    PathFinder finder = PathFinders.create(createChain(500));

    assertTrue(
        IntStream.range(0, 20_000)
            .parallel()
            .allMatch(index ->
                finder.findPath(new PathQuery(0, index % 500, 0, _ -> true), ALL_UP)
                        instanceof PathResult.Found(int[] links)
                    && links.length == index % 500));
  }

  @Test
  void emptyInventoryCanBeIndexed() {
    assertInstanceOf(InventoryPathFinder.class, PathFinders.create(Inventory.EMPTY));
  }
}
