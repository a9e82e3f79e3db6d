package org.netquorum.routing;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/** Searches one inventory version. Callable from several threads at once. */
public interface PathFinder {
  /**
   * The result of {@link #findLinks}.
   *
   * @param links null if the search failed
   * @param excludedUncertain if false, a failed search would also fail with all uncertain links up
   */
  record SearchResult(int @Nullable [] links, boolean excludedUncertain) {}

  PathResult findPath(PathQuery query, LinkStateTable linkStates);

  /** Finds the same path. A failure is cheaper, since it needs no reason. */
  SearchResult findLinks(PathQuery query, IntFunction<LinkState> linkStates);
}
