package org.netquorum.model;

/** The state of a link in the local view. */
public enum LinkState {
  /** Neither end reports the link down, and the report of an end is older than the age bound. */
  STALE,
  UP,
  /** An end freshly reports the link down. Only this state reroutes an installed path. */
  DOWN,
  /** Up, but it flapped recently, so a new path uses it only if there is no other path. */
  DAMPED,
  /** Not down, and the owner of an end cannot reach its switch. */
  UNREACHABLE;

  /** Returns whether the link may be up although it is unusable, so it justifies no refusal. */
  public boolean isUncertain() {
    return this == STALE || this == UNREACHABLE;
  }
}
