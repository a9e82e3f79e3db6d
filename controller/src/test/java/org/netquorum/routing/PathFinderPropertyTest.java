package org.netquorum.routing;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.statistics.Statistics;
import org.jgrapht.alg.shortestpath.DijkstraShortestPath;
import org.jgrapht.graph.DirectedWeightedPseudograph;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/**
 * Compares every finder with JGraphT on random multigraphs with full, down, damped and stale links.
 */
class PathFinderPropertyTest {
  private static final int QUERIES_PER_NETWORK = 12;

  @Property(tries = 1500, shrinking = ShrinkingMode.OFF)
  void resultsEqualTheOracle(@ForAll long seed) {
    Random random = new Random(seed);
    Inventory earlier =
        TestNetworks.changeRandomly(TestNetworks.createRandomInventory(random), random);
    Inventory inventory = TestNetworks.changeRandomly(earlier, random);
    List<PathFinder> finders =
        List.of(
            RoutingIndex.build(earlier).createFinder(inventory),
            RoutingIndex.build(earlier, new PathFinders.Options(random.nextInt(5), 4, 2))
                .createFinder(inventory),
            RoutingIndex.build(TestNetworks.changeRandomly(inventory, random))
                .createFinder(inventory),
            PathFinders.create(inventory),
            PathFinders.createUnindexed(inventory),
            PathFinders.create(
                inventory,
                new PathFinders.Options(random.nextInt(5), random.nextInt(4), random.nextInt(3))));
    for (int index = 0; index < QUERIES_PER_NETWORK; index++) {
      LinkStateTable states = TestNetworks.createRandomStates(inventory, random);
      PathQuery query = createQuery(inventory, states, random);
      Class<?> expected = computeExpectedResult(inventory, query, states);
      Statistics.collect(expected.getSimpleName());
      for (PathFinder finder : finders) {
        PathResult result = finder.findPath(query, states);
        assertInstanceOf(expected, result);
        verifyResult(inventory, query, states, result);
        PathFinder.SearchResult search = finder.findLinks(query, states::getState);
        assertArrayEquals(
            result instanceof PathResult.Found(int[] links) ? links : null, search.links());
        if (search.links() == null && !search.excludedUncertain()) {
          assertNull(
              finder
                  .findLinks(
                      query,
                      link ->
                          states.getState(link).isUncertain()
                              ? LinkState.UP
                              : states.getState(link))
                  .links());
        }
      }
    }
    Statistics.coverage(coverage ->
        List.of("Found", "NoPath", "NoCapacity", "StaleView")
            .forEach(name -> coverage.check(name).count(count -> count >= 200)));
  }

  @Property(tries = 300, shrinking = ShrinkingMode.OFF)
  void pathIsSimpleWhenCapacityChangesDuringTheSearch(@ForAll long seed) {
    Random random = new Random(seed);
    Inventory inventory = TestNetworks.createRandomInventory(random);
    Set<Integer> admittedLinks = new HashSet<>();
    PathQuery query =
        new PathQuery(
            0,
            inventory.getSwitchCount() - 1,
            Long.MAX_VALUE,
            link -> {
              boolean admitted = random.nextInt(4) > 0;
              if (admitted) {
                admittedLinks.add(link);
              }
              return admitted;
            });
    PathResult result = PathFinders.create(inventory).findPath(query, TestNetworks.ALL_UP);
    Statistics.collect(result instanceof PathResult.Found);
    Statistics.coverage(coverage -> coverage.check(true).count(count -> count >= 50));
    if (result instanceof PathResult.Found(int[] links)) {
      verifySimplePath(inventory, query, links, admittedLinks::contains);
    }
  }

  /** Half of the delay bounds are within 1 us of the minimum delay. */
  private static PathQuery createQuery(Inventory inventory, LinkStateTable states, Random random) {
    double fullShare = random.nextDouble(0.6);
    BitSet full = new BitSet();
    IntStream.range(0, inventory.getDirectedLinkCount())
        .forEach(link -> full.set(link, random.nextDouble() < fullShare));
    PathQuery unbounded =
        new PathQuery(
            random.nextInt(inventory.getSwitchCount()),
            random.nextInt(inventory.getSwitchCount()),
            Long.MAX_VALUE,
            link -> !full.get(link));
    double delay =
        computeDelay(inventory, unbounded, selectUp(states).and(unbounded.hasCapacity()));
    return random.nextBoolean() || Double.isInfinite(delay)
        ? unbounded
        : new PathQuery(
            unbounded.source(),
            unbounded.destination(),
            (long) delay + random.nextInt(-1, 2),
            unbounded.hasCapacity());
  }

  private static Class<?> computeExpectedResult(
      Inventory inventory, PathQuery query, LinkStateTable states) {
    IntPredicate up = selectUp(states);
    IntPredicate upOrUncertain = selectUpOrUncertain(states);
    if (hasPath(inventory, query, up.and(query.hasCapacity()))) {
      return PathResult.Found.class;
    }
    if (hasPath(inventory, query, upOrUncertain.and(query.hasCapacity()))) {
      return PathResult.StaleView.class;
    }
    if (hasPath(inventory, query, up)) {
      return PathResult.NoCapacity.class;
    }
    return hasPath(inventory, query, upOrUncertain)
        ? PathResult.StaleView.class
        : PathResult.NoPath.class;
  }

  private static void verifyResult(
      Inventory inventory, PathQuery query, LinkStateTable states, PathResult result) {
    if (result instanceof PathResult.Found(int[] links)) {
      IntPredicate isDamped = link -> states.getState(link) == LinkState.DAMPED;
      IntSet dampedLinks = IntOpenHashSet.toSet(Arrays.stream(links).filter(isDamped));
      IntPredicate usable =
          selectUp(states)
              .and(query.hasCapacity())
              .and(isDamped.negate().or(dampedLinks::contains));
      for (int dampedLink : dampedLinks) {
        assertFalse(hasPath(inventory, query, usable.and(link -> link != dampedLink)));
        assertFalse(hasPath(inventory, query, usable.and(isDamped.negate())));
      }
      verifySimplePath(inventory, query, links, usable);
      assertEquals(
          (long) computeDelay(inventory, query, usable), inventory.getPathDelayMicros(links));
    } else if (result instanceof PathResult.NoCapacity(int[] fullLinks)) {
      assertTrue(Arrays.stream(fullLinks).noneMatch(query.hasCapacity()));
      IntSet cut = new IntOpenHashSet(fullLinks);
      assertFalse(
          hasPath(inventory, query, selectUpOrUncertain(states).and(link -> !cut.contains(link))));
    }
  }

  private static void verifySimplePath(
      Inventory inventory, PathQuery query, int[] links, IntPredicate usable) {
    int node = query.source();
    Set<Integer> visited = new HashSet<>(Set.of(node));
    for (int link : links) {
      assertEquals(node, inventory.getSource(link));
      assertFalse(inventory.isLinkRemoved(link), "link " + link + " is removed");
      assertTrue(usable.test(link), "link " + link + " is unusable");
      node = inventory.getTarget(link);
      assertTrue(visited.add(node), "switch " + node + " is visited twice");
    }
    assertEquals(query.destination(), node);
  }

  private static IntPredicate selectUp(LinkStateTable states) {
    return link ->
        states.getState(link) == LinkState.UP || states.getState(link) == LinkState.DAMPED;
  }

  private static IntPredicate selectUpOrUncertain(LinkStateTable states) {
    return selectUp(states)
        .or(link -> states.getState(link) == LinkState.STALE)
        .or(link -> states.getState(link) == LinkState.UNREACHABLE)
        .or(link -> states.getState(link) == LinkState.UNVERIFIED);
  }

  private static boolean hasPath(Inventory inventory, PathQuery query, IntPredicate usable) {
    return computeDelay(inventory, query, usable) <= (double) query.maxDelayMicros();
  }

  private static double computeDelay(Inventory inventory, PathQuery query, IntPredicate usable) {
    var graph = new DirectedWeightedPseudograph<Integer, Integer>(null, null);
    IntStream.range(0, inventory.getSwitchCount()).forEach(graph::addVertex);
    for (int link = 0; link < inventory.getDirectedLinkCount(); link++) {
      if (usable.test(link) && !inventory.isLinkRemoved(link)) {
        graph.addEdge(inventory.getSource(link), inventory.getTarget(link), link);
        graph.setEdgeWeight(link, inventory.getDelayMicros(link));
      }
    }
    return new DijkstraShortestPath<>(graph).getPathWeight(query.source(), query.destination());
  }
}
