package org.netquorum.reservation.state;

/** The MPLS labels of each scope, which is a directed link or a switch. */
interface LabelPool {
  boolean isExhausted(int scope);

  /** Requires that the scope is not exhausted. */
  int allocateLabel(int scope);

  void releaseLabel(int scope, int label);
}
