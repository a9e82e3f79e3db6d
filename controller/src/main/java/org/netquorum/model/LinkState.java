package org.netquorum.model;

/** The state of a link in the local view. */
public enum LinkState {
  /** Neither end reports the link down, and the report of an end is older than the age bound. */
  STALE,
  UP,
  /**
   * An end freshly reports that the link has no carrier, is miscabled, or has returned no probe
   * since it lost its carrier. Only this state can take an installed path down.
   */
  DOWN,
  /** Up, but it flapped recently, so a new path uses it only if there is no other path. */
  DAMPED,
  /** Not down, and the owner of an end cannot reach its switch. */
  UNREACHABLE,
  /** It has a carrier, and awaits the return of a probe. It gets no new path and loses none. */
  UNVERIFIED,
  /**
   * It has a carrier, but loses its probes. It gets no new path, and paths leave it if they can.
   */
  SUSPECT;

  /** Returns whether the link may be up although it is unusable, so it justifies no refusal. */
  public boolean isUncertain() {
    return this == STALE || this == UNREACHABLE || this == UNVERIFIED;
  }
}
