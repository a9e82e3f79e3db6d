package org.netquorum.runtime;

/** The failure detector. It affects liveness only, never safety. Callable from any thread. */
public interface PeerHealth {
  /** Returns whether the controller answered recently; true for the local controller. */
  boolean isAlive(int controllerId);

  /** Returns whether the controller is so much slower than the others that it should only vote. */
  default boolean isDegraded(int controllerId) {
    return false;
  }

  /** Returns whether the controller is degraded, and its delay has not ended. */
  default boolean isSlow(int controllerId) {
    return isDegraded(controllerId);
  }

  /** Returns the smoothed round-trip time; 0 for the local controller. */
  long getRoundTripNanos(int controllerId);
}
