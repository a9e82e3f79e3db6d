package org.netquorum.model;

/** Why a reservation has no path. Ordinals are stored on disk. */
public enum DownReason {
  /** The record is not {@code DOWN}, or a release before 0.4.0 marked it so. */
  NONE,
  /** No path of working links meets the delay bound. */
  NO_PATH,
  /** Such a path exists, but lacks bandwidth, labels or table entries. */
  NO_CAPACITY,
  /** Like {@link #NO_CAPACITY}, since a reservation of a higher priority took its bandwidth. */
  PREEMPTED;

  /** Returns whether {@code reason}, the result of a search, says nothing new. */
  public boolean implies(DownReason reason) {
    return reason == this || (reason == NO_CAPACITY && this == PREEMPTED);
  }
}
