package org.netquorum.routing;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/** Runs a search and, if it fails, the further searches that identify the reason. */
final class InventoryPathFinder implements PathFinder {
  private static final int MAX_IDLE_SEARCHES = 64;
  private static final PathResult NO_PATH = new PathResult.NoPath();
  private static final PathResult STALE_VIEW = new PathResult.StaleView();

  private final Supplier<BidirectionalSearch> searchFactory;

  /** Unlike thread-local values, these are collected with a superseded inventory version. */
  private final ArrayBlockingQueue<BidirectionalSearch> idleSearches =
      new ArrayBlockingQueue<>(MAX_IDLE_SEARCHES);

  InventoryPathFinder(Supplier<BidirectionalSearch> searchFactory) {
    this.searchFactory = searchFactory;
  }

  @Override
  public PathResult findPath(PathQuery query, LinkStateTable linkStates) {
    BidirectionalSearch search = acquireSearch();
    try {
      boolean wasCurrent = linkStates.isCurrent();
      int[] links = findPreferredLinks(search, query, linkStates::getState);
      if (links != null) {
        return new PathResult.Found(links);
      }
      PathResult refusal = wasCurrent ? classifyRefusal(search, query, linkStates) : STALE_VIEW;
      return linkStates.isCurrent() ? refusal : STALE_VIEW;
    } finally {
      idleSearches.offer(search);
    }
  }

  @Override
  public SearchResult findLinks(PathQuery query, IntFunction<LinkState> linkStates) {
    BidirectionalSearch search = acquireSearch();
    try {
      int[] links = findPreferredLinks(search, query, linkStates);
      return new SearchResult(links, search.getFilter().hasExcludedUncertain());
    } finally {
      idleSearches.offer(search);
    }
  }

  /**
   * Returns a path that has no damped link that it could do without, or null. After a failure, the
   * filter has the exclusions of a search that allowed all damped links.
   */
  private static int @Nullable [] findPreferredLinks(
      BidirectionalSearch search, PathQuery query, IntFunction<LinkState> linkStates) {
    LinkFilter filter = search.getFilter();
    filter.reset(linkStates, query.hasCapacity(), /* allowUncertain= */ false);
    filter.restrictDampedLinks(_ -> false);
    if (search.findPath(query)) {
      return search.getLinks();
    }
    if (!filter.hasExcludedDamped()) {
      return null;
    }
    filter.restrictDampedLinks(_ -> true);
    if (!search.findPath(query)) {
      return null;
    }
    int[] links = search.getLinks();
    int[] dampedLinks =
        Arrays.stream(links).filter(link -> linkStates.apply(link) == LinkState.DAMPED).toArray();
    IntSet allowedLinks = new IntOpenHashSet(dampedLinks);
    for (int excludedLink : dampedLinks) {
      filter.restrictDampedLinks(link -> link != excludedLink && allowedLinks.contains(link));
      if (allowedLinks.size() > 1 && search.findPath(query)) {
        allowedLinks.remove(excludedLink);
        links = search.getLinks();
      }
    }
    return links;
  }

  private BidirectionalSearch acquireSearch() {
    BidirectionalSearch search = idleSearches.poll();
    return search == null ? searchFactory.get() : search;
  }

  /**
   * A failed search depends only on the links that it tested, so it would fail too if all others
   * were usable. Hence the full links that it tested are a cut, and stale links matter only if it
   * tested one.
   */
  private static PathResult classifyRefusal(
      BidirectionalSearch search, PathQuery query, LinkStateTable linkStates) {
    LinkFilter filter = search.getFilter();
    if (existsWithStaleLinks(search, query, linkStates, query.hasCapacity())) {
      return STALE_VIEW;
    }
    int[] fullLinks = filter.getFullLinks();
    if (fullLinks.length == 0) {
      return NO_PATH;
    }
    filter.reset(linkStates::getState, null, /* allowUncertain= */ false);
    if (search.findPath(query)) {
      return new PathResult.NoCapacity(fullLinks);
    }
    return existsWithStaleLinks(search, query, linkStates, null) ? STALE_VIEW : NO_PATH;
  }

  /** Repeats a failed search with stale links allowed, if it excluded any. */
  private static boolean existsWithStaleLinks(
      BidirectionalSearch search,
      PathQuery query,
      LinkStateTable linkStates,
      @Nullable IntPredicate hasCapacity) {
    if (!search.getFilter().hasExcludedUncertain()) {
      return false;
    }
    search.getFilter().reset(linkStates::getState, hasCapacity, /* allowUncertain= */ true);
    return search.findPath(query);
  }
}
