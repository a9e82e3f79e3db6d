package org.netquorum.view;

import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/** The weak classes as the quorum policy uses them. Callable from any thread. */
public interface WeakQuorums {
  /**
   * Counters since boot, and gauges.
   *
   * @param reportCount switch reports applied, from all owners
   * @param unacknowledgedCount this controller's reports that its write quorum does not hold yet
   */
  record Counters(
      long reportCount, long topologyReadCount, long loadReadCount, long unacknowledgedCount) {}

  Counters getCounters();

  /** Returns the age of the oldest link state that is not stale. */
  double getAgeMillis();

  /** Sets the replicas that this controller writes to and reads from. Any size is safe. */
  void setQuorum(StateClass stateClass, QuorumSize size);
}
