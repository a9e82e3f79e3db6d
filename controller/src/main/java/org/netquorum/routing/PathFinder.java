package org.netquorum.routing;

import org.netquorum.model.LinkStateTable;

/** Searches one inventory version. Callable from several threads at once. */
public interface PathFinder {
  PathResult findPath(PathQuery query, LinkStateTable linkStates);
}
