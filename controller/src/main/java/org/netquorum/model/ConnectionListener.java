package org.netquorum.model;

import java.util.BitSet;

/**
 * Receives the inventory switches that have an OpenFlow connection to this controller, on the log
 * thread.
 */
public interface ConnectionListener {
  void onSwitchConnected(int switchIndex);

  void onSwitchDisconnected(int switchIndex);

  /** {@code switches}, which must not be modified, have a round trip too long for the view. */
  default void onDistantSwitchesChanged(BitSet switches) {}

  /** The switch has refused this controller as its master, since it holds {@code generation}. */
  default void onStaleGeneration(int switchIndex, long generation) {}
}
