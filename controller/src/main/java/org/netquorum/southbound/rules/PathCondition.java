package org.netquorum.southbound.rules;

import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;

/** The worst state among the links of a path, in the local view. */
enum PathCondition {
  UP,
  /** Fresh reports show all links up, and one of them as damped or suspect. */
  DEGRADED,
  /** No link is down by its last report, but one may be. */
  UNCERTAIN,
  /** A link is down by its last report, or gated. */
  DOWN;

  static PathCondition of(LinkStateTable linkStates, PathVersion path) {
    boolean isUncertain = !linkStates.isCurrent();
    boolean isDegraded = false;
    for (int link : path.links()) {
      if (linkStates.getReportedState(link) == LinkState.DOWN) {
        return DOWN;
      }
      LinkState state = linkStates.getState(link);
      isUncertain |= state.isUncertain();
      isDegraded |= state != LinkState.UP;
    }
    return isUncertain ? UNCERTAIN : isDegraded ? DEGRADED : UP;
  }
}
