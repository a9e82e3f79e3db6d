package org.netquorum.runtime;

/** The thread pools of a controller. Their tasks run concurrently and finish in any order. */
public enum WorkerPool {
  /** Runs path searches, and the scans of the view for a status. */
  SEARCH,
  /** Runs the searches that exceeded their budget in {@link #SEARCH}. */
  LONG_SEARCH,
  /** Encodes large replies and builds the routing index. */
  BACKGROUND
}
