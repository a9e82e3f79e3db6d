package org.netquorum.runtime;

/** The threads of a controller that own state. Each runs one task at a time, in order. */
public enum ControllerThread {
  /** Elects the leader and replicates the log. */
  CONSENSUS,
  /** Applies committed entries, and runs the protocols that read the replicated state. */
  STATE,
  /** Decides reservations on the leader. */
  ADMISSION,
  /** Serves the OpenFlow connections, installs rules, and maintains the topology and load view. */
  SWITCH
}
