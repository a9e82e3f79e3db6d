package org.netquorum.transport;

/**
 * Simulated network conditions between controllers. The {@code controller} command always uses
 * {@link #NONE}.
 */
public interface LinkConditions {
  LinkConditions NONE = new LinkConditions() {};

  /** Returns the delay added to each message to the peer. */
  default long getDelayNanos(int peerId) {
    return 0;
  }

  /** Returns whether messages to and from the peer are silently discarded. */
  default boolean isBlocked(int peerId) {
    return false;
  }
}
