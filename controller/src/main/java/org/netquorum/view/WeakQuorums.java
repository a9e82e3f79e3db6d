package org.netquorum.view;

import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/** The weak classes as the quorum policy uses them. Callable from any thread. */
public interface WeakQuorums {
  /** Returns how often a port has gone up or down since boot. A change of owner adds nothing. */
  long getPortEventCount();

  /** Returns the age of the oldest link state that is not stale. */
  double getAgeMillis();

  /** Sets the replicas that this controller writes to and reads from. Any size is safe. */
  void setQuorum(StateClass stateClass, QuorumSize size);
}
