package org.netquorum.view.read;

import org.netquorum.inventory.Inventory;

/** The local replica of the log's state, as the view uses it. Callable from any thread. */
public interface ReplicatedState {
  String getClusterId();

  Inventory getInventory();

  /** Returns the ownership epoch of the switch. */
  long getEpoch(int switchIndex);

  /**
   * Runs {@code callback}, on any thread, once the inventory includes every change that was visible
   * anywhere before this call. It never runs if no read quorum answers.
   */
  void verifyInventory(Runnable callback);

  /** As {@link #verifyInventory}, for the epochs. */
  void verifyEpochs(Runnable callback);

  /**
   * Returns whether an inventory from before this call may lack a switch that a linearizable read
   * can still find.
   */
  boolean hasPendingRemoval();

  /**
   * Runs {@code callback}, on any thread, once the removals from before this call are no longer
   * pending. That takes at most the duration of a read lease, also without a quorum.
   */
  void runAfterRemovals(Runnable callback);
}
