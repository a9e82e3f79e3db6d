package org.netquorum.southbound.rules;

import org.netquorum.model.LinkState;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;

/** The worst state among the links of a path, in the local view, from the best to the worst. */
enum PathCondition {
  UP,
  /** Fresh reports show all links up, and one of them as damped. */
  DEGRADED,
  /** No link is down by its last report, but one may be. */
  UNCERTAIN,
  /** No link is down by its last report, but one loses its probes. */
  SUSPECT,
  /** A link is down by its last report, or gated. */
  DOWN;

  boolean isFailed() {
    return this == SUSPECT || this == DOWN;
  }

  /** Returns whether traffic should leave a path of this condition for one of {@code other}. */
  boolean prefersPath(PathCondition other) {
    return isFailed() && other.compareTo(this) < 0;
  }

  static PathCondition of(LinkStateTable linkStates, PathVersion path) {
    boolean isUncertain = !linkStates.isCurrent();
    boolean isDegraded = false;
    boolean isSuspect = false;
    for (int link : path.links()) {
      LinkState reported = linkStates.getReportedState(link);
      if (reported == LinkState.DOWN) {
        return DOWN;
      }
      isSuspect |= reported == LinkState.SUSPECT;
      LinkState state = linkStates.getState(link);
      isUncertain |= state.isUncertain();
      isDegraded |= state != LinkState.UP;
    }
    if (isSuspect) {
      return SUSPECT;
    }
    return isUncertain ? UNCERTAIN : isDegraded ? DEGRADED : UP;
  }
}
