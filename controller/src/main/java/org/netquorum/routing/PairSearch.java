package org.netquorum.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;

/**
 * Searches for two disjoint paths that each meet one query (journal/standby-search.md). The primary
 * path is the shortest that has a partner, and the standby path is its shortest partner.
 *
 * <p>If a candidate has no partner, every partner of any path shares one of a few <em>blocking</em>
 * risks with it, which the primary path must then avoid. The search branches on them, best first.
 * It is exact, and since the problem is NP-hard, only a {@link SearchBudget} bounds its time.
 */
public final class PairSearch {
  /**
   * {@code links} is the shortest path without {@code primaryRisks}. Its partner must avoid {@code
   * standbyRisks}.
   */
  private record Branch(
      int[] links, long delayMicros, List<Risk> primaryRisks, List<Risk> standbyRisks) {}

  private final PathFinder finder;
  private final Inventory inventory;
  private final PathQuery query;
  private final IntFunction<LinkState> linkStates;
  private int searchCount;

  public PairSearch(
      PathFinder finder, Inventory inventory, PathQuery query, IntFunction<LinkState> linkStates) {
    this.finder = finder;
    this.inventory = inventory;
    this.query = query;
    this.linkStates = linkStates;
  }

  /**
   * Returns null if there is no pair. That depends only on the links that the search has tested.
   */
  public PathResult.@Nullable FoundPair findPair() {
    var branches = new PriorityQueue<Branch>(Comparator.comparingLong(Branch::delayMicros));
    addBranch(branches, List.of(), List.of());
    while (!branches.isEmpty()) {
      Branch branch = branches.remove();
      int[] partner = findPartner(branch.links());
      if (partner != null) {
        // Only a damped link makes the partner the shorter path.
        return inventory.getPathDelayMicros(partner) < branch.delayMicros()
            ? new PathResult.FoundPair(partner, branch.links())
            : new PathResult.FoundPair(branch.links(), partner);
      }
      if (branch.primaryRisks().isEmpty() && findCommonRisk(branch.links()) != null) {
        return null;
      }
      List<Risk> blocking = findBlockingRisks(branch);
      // In each branch, that risk is the first blocking one of the standby path.
      for (int index = 0; index < blocking.size(); index++) {
        addBranch(
            branches,
            concatRisks(branch.primaryRisks(), List.of(blocking.get(index))),
            concatRisks(branch.standbyRisks(), blocking.subList(0, index)));
      }
    }
    return null;
  }

  /** Returns the shortest path that is disjoint from {@code links}, or null. */
  public int @Nullable [] findPartner(int[] links) {
    return links.length == 0 ? null : findLinks(Risk.listRisks(inventory, links));
  }

  /** Returns a risk of {@code links} that every path has, or null. */
  public @Nullable Risk findCommonRisk(int[] links) {
    List<Risk> candidates = Risk.listRisks(inventory, links);
    while (!candidates.isEmpty()) {
      Risk risk = candidates.removeLast();
      int[] detour = findLinks(List.of(risk));
      if (detour == null) {
        return risk;
      }
      candidates.retainAll(Risk.listRisks(inventory, detour));
    }
    return null;
  }

  /** Returns the number of shortest path searches so far. */
  public int getSearchCount() {
    return searchCount;
  }

  private void addBranch(
      PriorityQueue<Branch> branches, List<Risk> primaryRisks, List<Risk> standbyRisks) {
    int[] links = findLinks(primaryRisks);
    if (links != null) {
      branches.add(
          new Branch(links, inventory.getPathDelayMicros(links), primaryRisks, standbyRisks));
    }
  }

  /**
   * Returns a minimal set of the branch's risks that no standby path avoids. A bisection finds
   * each.
   */
  private List<Risk> findBlockingRisks(Branch branch) {
    List<Risk> candidates = Risk.listRisks(inventory, branch.links());
    List<Risk> blocking = new ArrayList<>();
    List<Risk> avoided = new ArrayList<>(branch.standbyRisks());
    // Invariant: no path avoids both lists, avoided and candidates.
    while (!candidates.isEmpty() && findLinks(avoided) != null) {
      int passingCount = 0;
      int failingCount = candidates.size();
      while (failingCount - passingCount > 1) {
        int count = (passingCount + failingCount) / 2;
        if (findLinks(concatRisks(avoided, candidates.subList(0, count))) == null) {
          failingCount = count;
        } else {
          passingCount = count;
        }
      }
      blocking.add(candidates.get(passingCount));
      avoided.add(candidates.get(passingCount));
      candidates = candidates.subList(0, passingCount);
    }
    return blocking;
  }

  private int @Nullable [] findLinks(List<Risk> avoidedRisks) {
    searchCount++;
    SearchBudget.checkBudget();
    IntPredicate isAvoided = Risk.createLinkTest(inventory, avoidedRisks);
    return finder
        .findLinks(
            query,
            avoidedRisks.isEmpty()
                ? linkStates
                : link -> isAvoided.test(link) ? LinkState.DOWN : linkStates.apply(link))
        .links();
  }

  private static List<Risk> concatRisks(List<Risk> first, List<Risk> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
