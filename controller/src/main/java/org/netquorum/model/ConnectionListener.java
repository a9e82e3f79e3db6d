package org.netquorum.model;

/**
 * Receives the inventory switches that have an OpenFlow connection to this controller, on the log
 * thread.
 */
public interface ConnectionListener {
  void onSwitchConnected(int switchIndex);

  void onSwitchDisconnected(int switchIndex);

  /** The switch has refused this controller as its master, since it holds {@code generation}. */
  default void onStaleGeneration(int switchIndex, long generation) {}
}
