package org.netquorum.routing;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;

/** Searches one inventory version. Callable from several threads at once. */
public interface PathFinder {
  PathResult findPath(PathQuery query, LinkStateTable linkStates);

  /**
   * Returns the links of the same path, or null. A failure is cheaper, since it needs no reason.
   */
  int @Nullable [] findLinks(PathQuery query, IntFunction<LinkState> linkStates);
}
