package org.netquorum.reservation;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.routing.PathFinder;
import org.netquorum.routing.PathFinder.SearchResult;
import org.netquorum.routing.PathQuery;
import org.netquorum.routing.PathResult;

/**
 * Remembers failed searches by their cause: a set of switches that no usable link leaves. A later
 * search across that cut tests only the links of the cut, with its own link states and capacities,
 * so no entry can be outdated. One thread at a time may use it.
 */
final class CutCache {
  private static final int MAX_CUT_COUNT = 32;

  /** Testing a larger cut costs about as much as a search. */
  private static final int MAX_CUT_LINK_COUNT = 4096;

  /** {@code outgoingLinks} are all directed links from {@code switches} to the other switches. */
  private record Cut(BitSet switches, int[] outgoingLinks) {}

  /** Most recently used first. */
  private final ArrayDeque<Cut> cuts = new ArrayDeque<>();

  private Inventory inventory = Inventory.EMPTY;

  /** Returns a finder with the results of {@code finder}, which searches {@code searched}. */
  PathFinder wrapFinder(PathFinder finder, Inventory searched) {
    if (!searched.sharesGraph(inventory)) {
      cuts.clear();
    }
    inventory = searched;
    return new PathFinder() {
      @Override
      public PathResult findPath(PathQuery query, LinkStateTable linkStates) {
        return finder.findPath(query, linkStates);
      }

      @Override
      public SearchResult findLinks(PathQuery query, IntFunction<LinkState> linkStates) {
        SearchResult result = findCachedFailure(query, linkStates);
        if (result == null) {
          result = finder.findLinks(query, linkStates);
          if (result.links() == null) {
            addCut(finder, query, linkStates);
          }
        }
        return result;
      }
    };
  }

  private @Nullable SearchResult findCachedFailure(
      PathQuery query, IntFunction<LinkState> linkStates) {
    for (Cut cut : cuts) {
      boolean hasSource = cut.switches().get(query.source());
      if (hasSource == cut.switches().get(query.destination())) {
        continue;
      }
      int reversal = hasSource ? 0 : 1;
      if (Arrays.stream(cut.outgoingLinks())
          .noneMatch(link -> isUsable(link ^ reversal, query, linkStates))) {
        cuts.remove(cut);
        cuts.addFirst(cut);
        return new SearchResult(
            null,
            Arrays.stream(cut.outgoingLinks())
                .anyMatch(link -> linkStates.apply(link).isUncertain()));
      }
    }
    return null;
  }

  private void addCut(PathFinder finder, PathQuery query, IntFunction<LinkState> linkStates) {
    var unbounded =
        new PathQuery(query.source(), query.destination(), Long.MAX_VALUE, query.hasCapacity());
    if (finder.findLinks(unbounded, linkStates).links() != null) {
      return;
    }
    // The smaller side is complete first.
    var forward = new Traversal(query.source(), link -> isUsable(link, query, linkStates));
    var backward =
        new Traversal(query.destination(), link -> isUsable(link ^ 1, query, linkStates));
    while (!forward.queue.isEmpty() && !backward.queue.isEmpty()) {
      forward.visitNextSwitch();
      backward.visitNextSwitch();
    }
    BitSet switches = (forward.queue.isEmpty() ? forward : backward).switches;
    int[] outgoingLinks =
        switches.stream()
            .flatMap(switchIndex -> Arrays.stream(inventory.getOutgoingLinks(switchIndex)))
            .filter(link -> !switches.get(inventory.getTarget(link)))
            .toArray();
    if (outgoingLinks.length <= MAX_CUT_LINK_COUNT) {
      cuts.addFirst(new Cut(switches, outgoingLinks));
      if (cuts.size() > MAX_CUT_COUNT) {
        cuts.removeLast();
      }
    }
  }

  private static boolean isUsable(int link, PathQuery query, IntFunction<LinkState> linkStates) {
    LinkState state = linkStates.apply(link);
    return (state == LinkState.UP || state == LinkState.DAMPED) && query.hasCapacity().test(link);
  }

  /** A breadth-first traversal. */
  private final class Traversal {
    final BitSet switches = new BitSet();
    final IntArrayFIFOQueue queue = new IntArrayFIFOQueue();
    private final IntPredicate isUsable;

    Traversal(int firstSwitch, IntPredicate isUsable) {
      this.isUsable = isUsable;
      switches.set(firstSwitch);
      queue.enqueue(firstSwitch);
    }

    void visitNextSwitch() {
      for (int link : inventory.getOutgoingLinks(queue.dequeueInt())) {
        int target = inventory.getTarget(link);
        if (!switches.get(target) && isUsable.test(link)) {
          switches.set(target);
          queue.enqueue(target);
        }
      }
    }
  }
}
