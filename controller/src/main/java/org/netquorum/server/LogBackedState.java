package org.netquorum.server;

import java.util.function.Supplier;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.StateClass;
import org.netquorum.reservation.RemovalBarrier;
import org.netquorum.runtime.Scheduler;
import org.netquorum.view.read.ReplicatedState;

/** Gives the view the inventory and the epochs, and verifies them by linearizable reads. */
record LogBackedState(
    String clusterId,
    Scheduler stateThread,
    ReplicatedLog log,
    Supplier<Inventory> inventory,
    RemovalBarrier removals,
    OwnerTable owners)
    implements ReplicatedState {
  /** An inventory change has all keys, so any one key covers it and few other writes. */
  private static final long INVENTORY_KEY = 1;

  @Override
  public String getClusterId() {
    return clusterId;
  }

  @Override
  public Inventory getInventory() {
    return inventory.get();
  }

  @Override
  public long getEpoch(int switchIndex) {
    return owners.getOwner(switchIndex).epoch();
  }

  @Override
  public void verifyInventory(Runnable callback) {
    verifyKey(StateClass.RESERVATION, INVENTORY_KEY, callback);
  }

  @Override
  public void verifyEpochs(Runnable callback) {
    verifyKey(StateClass.OWNERSHIP, ReplicatedLog.ALL_KEYS, callback);
  }

  @Override
  public boolean hasPendingRemoval() {
    return removals.hasPendingRemoval();
  }

  @Override
  public void runAfterRemovals(Runnable callback) {
    stateThread.execute(() -> removals.runAfterRemovals(callback));
  }

  private void verifyKey(StateClass stateClass, long key, Runnable callback) {
    log.read(
        stateClass,
        key,
        confirmed -> {
          if (confirmed) {
            callback.run();
          }
        });
  }
}
