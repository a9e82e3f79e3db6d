package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.routing.PathFinder;
import org.netquorum.routing.PathFinder.SearchResult;
import org.netquorum.routing.PathFinders;
import org.netquorum.routing.PathQuery;
import org.netquorum.routing.PathResult;

class CutCacheTest {
  private static final class CountingFinder implements PathFinder {
    private final PathFinder finder;
    int searchCount;

    CountingFinder(Inventory inventory) {
      finder = PathFinders.create(inventory);
    }

    @Override
    public PathResult findPath(PathQuery query, LinkStateTable linkStates) {
      return finder.findPath(query, linkStates);
    }

    @Override
    public SearchResult findLinks(PathQuery query, IntFunction<LinkState> linkStates) {
      searchCount++;
      return finder.findLinks(query, linkStates);
    }
  }

  /**
   * Link {@code i} joins {@code endpoints[2i]} and {@code endpoints[2i + 1]}, with a delay of 1.
   */
  private static Inventory createInventory(int switchCount, int[] endpoints) {
    return new Inventory(
        1,
        IntStream.range(0, switchCount)
            .mapToObj(index -> new Inventory.Switch("s" + index, index + 1, "region"))
            .toList(),
        endpoints,
        IntStream.rangeClosed(1, endpoints.length).toArray(),
        new long[endpoints.length / 2],
        IntStream.range(0, endpoints.length / 2).map(_ -> 1).toArray());
  }

  @Test
  void queriesAcrossOneCutCostTwoSearchesUntilItIsRepaired() {
    // A chain, whose link 499 joins its halves.
    Inventory inventory =
        createInventory(1000, IntStream.range(0, 2 * 999).map(end -> (end + 1) / 2).toArray());
    CountingFinder counter = new CountingFinder(inventory);
    PathFinder cached = new CutCache().wrapFinder(counter, inventory);
    Random random = new Random(1);
    for (int count = 0; count < 50_000; count++) {
      int source = random.nextInt(1000);
      int destination = random.nextInt(500) + (source < 500 ? 500 : 0);
      assertNull(
          cached
              .findLinks(
                  new PathQuery(source, destination, 1000, _ -> true),
                  link -> link / 2 == 499 ? LinkState.DOWN : LinkState.UP)
              .links());
    }
    assertEquals(2, counter.searchCount);
    assertNotNull(
        cached.findLinks(new PathQuery(0, 999, 1000, _ -> true), _ -> LinkState.UP).links());
  }

  @Test
  void resultsEqualThoseOfASearchWhileStatesAndCapacitiesChange() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Inventory inventory = createInventory(12, random.ints(2 * 20, 0, 12).toArray());
      PathFinder finder = PathFinders.create(inventory);
      PathFinder cached = new CutCache().wrapFinder(finder, inventory);
      LinkState[] states = new LinkState[20];
      Arrays.fill(states, LinkState.UP);
      int[] freeMbps = random.ints(40, 0, 10).toArray();
      for (int count = 0; count < 200; count++) {
        LinkState drawn = LinkState.values()[random.nextInt(LinkState.values().length)];
        states[random.nextInt(20)] = random.nextBoolean() ? LinkState.UP : drawn;
        freeMbps[random.nextInt(40)] = random.nextInt(10);
        int bandwidthMbps = random.nextInt(5);
        int source = random.nextInt(12);
        var query =
            new PathQuery(
                source,
                (source + random.nextInt(1, 12)) % 12,
                random.nextInt(1, 8),
                link -> freeMbps[link] >= bandwidthMbps);
        SearchResult actual = cached.findLinks(query, link -> states[link / 2]);
        assertEquals(
            Arrays.toString(finder.findLinks(query, link -> states[link / 2]).links()),
            Arrays.toString(actual.links()),
            "seed " + seed);
        SearchResult optimistic =
            finder.findLinks(
                query, link -> states[link / 2].isUncertain() ? LinkState.UP : states[link / 2]);
        assertTrue(
            actual.links() != null || actual.excludedUncertain() || optimistic.links() == null,
            "seed " + seed);
      }
    }
  }
}
