package org.netquorum.routing;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.inventory.Inventory;
import org.netquorum.inventory.LinkAttributes;
import org.netquorum.model.LinkState;
import org.netquorum.routing.PathResult.FoundPair;

class PairSearchTest {
  /** A path of the oracle, with the names of all its links, transit switches and risk groups. */
  private record Candidate(int[] links, long delayMicros, Set<String> elements) {
    boolean isDisjoint(Candidate other) {
      return Collections.disjoint(elements, other.elements);
    }
  }

  @Test
  void shortestPathThatBlocksEverySecondOneIsNotChosen() {
    Inventory inventory =
        TestNetworks.createInventory(
            4, new int[] {0, 1, 1, 2, 2, 3, 0, 2, 1, 3}, new int[] {1, 1, 1, 5, 4});
    FoundPair pair = createSearch(inventory, new PathQuery(0, 3, 6, _ -> true)).findPair();
    assertArrayEquals(new int[] {0, 8}, pair.links());
    assertArrayEquals(new int[] {6, 4}, pair.standbyLinks());
    assertNull(createSearch(inventory, new PathQuery(0, 3, 5, _ -> true)).findPair());
  }

  /**
   * A 20 by 20 grid of equal delays has billions of shortest paths to the one switch before the
   * destination.
   */
  @Test
  void commonSwitchEndsTheSearchWithoutBranches() {
    IntArrayList endpoints = IntArrayList.of(399, 400, 399, 400);
    for (int node = 0; node < 400; node++) {
      if (node % 20 < 19) {
        endpoints.addAll(IntArrayList.of(node, node + 1));
      }
      if (node < 380) {
        endpoints.addAll(IntArrayList.of(node, node + 20));
      }
    }
    int[] delays = new int[endpoints.size() / 2];
    Arrays.fill(delays, 1);
    PairSearch search =
        createSearch(
            TestNetworks.createInventory(401, endpoints.toIntArray(), delays),
            new PathQuery(0, 400, 1000, _ -> true));
    assertNull(search.findPair());
    assertEquals(3, search.getSearchCount());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void resultsEqualThoseOfTestingAllPairsOfPaths(long seed) {
    Random random = new Random(seed);
    int pairCount = 0;
    int trapCount = 0;
    int refusalCount = 0;
    for (int trial = 0; trial < 5000; trial++) {
      Inventory inventory = createRandomInventory(random);
      BitSet fullLinks = new BitSet();
      random.ints(random.nextInt(5), 0, inventory.getDirectedLinkCount()).forEach(fullLinks::set);
      BitSet testedLinks = new BitSet();
      long maxDelayMicros = random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(5, 30);
      var query =
          new PathQuery(
              0,
              1,
              maxDelayMicros,
              link -> {
                testedLinks.set(link);
                return !fullLinks.get(link);
              });
      FoundPair pair = createSearch(inventory, query).findPair();
      List<Candidate> paths = listPaths(inventory, maxDelayMicros, link -> !fullLinks.get(link));
      Candidate expected = findFirstWithPartner(paths);
      String message = "trial " + trial;
      if (expected == null) {
        assertNull(pair, message);
        // The leader checks only the full links that the search has tested.
        assertNull(
            findFirstWithPartner(
                listPaths(
                    inventory,
                    maxDelayMicros,
                    link -> !fullLinks.get(link) || !testedLinks.get(link))),
            message);
        refusalCount += paths.size() > 1 ? 1 : 0;
        continue;
      }
      assertNotNull(pair, message);
      Candidate primary = findCandidate(paths, pair.links());
      Candidate standby = findCandidate(paths, pair.standbyLinks());
      assertTrue(primary.isDisjoint(standby), message);
      assertEquals(expected.delayMicros(), primary.delayMicros(), message);
      assertEquals(
          paths.stream().filter(primary::isDisjoint).findFirst().orElseThrow().delayMicros(),
          standby.delayMicros(),
          message);
      for (Candidate other : paths) {
        assertEquals(
            primary.isDisjoint(other),
            Risk.areDisjoint(inventory, primary.links(), other.links()),
            message);
      }
      pairCount++;
      trapCount += primary.delayMicros() > paths.getFirst().delayMicros() ? 1 : 0;
    }
    assertTrue(
        pairCount > 1000 && trapCount > 50 && refusalCount > 500,
        List.of(pairCount, trapCount, refusalCount).toString());
  }

  private static PairSearch createSearch(Inventory inventory, PathQuery query) {
    return new PairSearch(PathFinders.create(inventory), inventory, query, _ -> LinkState.UP);
  }

  /** Has parallel links, loops, zero delays and up to four risk groups. */
  private static Inventory createRandomInventory(Random random) {
    int switchCount = random.nextInt(2, 11);
    int linkCount = random.nextInt(switchCount, 2 * switchCount + 4);
    Inventory graph =
        TestNetworks.createInventory(
            switchCount,
            random.ints(2L * linkCount, 0, switchCount).toArray(),
            random.ints(linkCount, 0, 10).toArray());
    Map<Integer, LinkAttributes> attributes = new HashMap<>();
    for (int count = random.nextInt(linkCount); count > 0; count--) {
      attributes.put(
          random.nextInt(linkCount),
          new LinkAttributes(
              random.ints(random.nextInt(1, 3), 0, 4).mapToObj(group -> "g" + group).toList()));
    }
    return graph.withAttributes(
        2,
        2,
        graph.getSwitchAttributeTable(),
        graph.getLinkAttributeTable().withValues(attributes));
  }

  private static Candidate findFirstWithPartner(List<Candidate> paths) {
    return paths.stream()
        .filter(path -> paths.stream().anyMatch(path::isDisjoint))
        .findFirst()
        .orElse(null);
  }

  private static Candidate findCandidate(List<Candidate> paths, int[] links) {
    return paths.stream()
        .filter(path -> Arrays.equals(path.links(), links))
        .findAny()
        .orElseThrow();
  }

  /** Returns all loop-free paths from switch 0 to switch 1, shortest first. */
  private static List<Candidate> listPaths(
      Inventory inventory, long maxDelayMicros, IntPredicate isUsable) {
    List<Candidate> paths = new ArrayList<>();
    extendPath(inventory, isUsable, 0, new IntArrayList(), paths);
    paths.removeIf(path -> path.delayMicros() > maxDelayMicros);
    paths.sort((first, second) -> Long.compare(first.delayMicros(), second.delayMicros()));
    return paths;
  }

  private static void extendPath(
      Inventory inventory,
      IntPredicate isUsable,
      int node,
      IntArrayList links,
      List<Candidate> paths) {
    if (node == 1) {
      Set<String> elements = new HashSet<>();
      for (int link : links.toIntArray()) {
        elements.add("link " + link / 2);
        elements.add("switch " + inventory.getTarget(link));
        elements.addAll(inventory.getLinkAttributes(link).riskGroups());
      }
      elements.remove("switch 1");
      paths.add(
          new Candidate(
              links.toIntArray(), inventory.getPathDelayMicros(links.toIntArray()), elements));
      return;
    }
    for (int link : inventory.getOutgoingLinks(node)) {
      int target = inventory.getTarget(link);
      if (isUsable.test(link)
          && target != node
          && links.intStream().noneMatch(earlier -> inventory.getSource(earlier) == target)) {
        links.push(link);
        extendPath(inventory, isUsable, target, links, paths);
        links.popInt();
      }
    }
  }
}
