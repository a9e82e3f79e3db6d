package org.netquorum.server;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.Scheduler;
import org.netquorum.view.ReplicatedState;

/** Gives the view the inventory and the epochs, and verifies them by linearizable reads. */
record LogBackedState(
    String clusterId,
    Scheduler stateThread,
    ReplicatedLog log,
    Supplier<Inventory> inventory,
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
  public void verifyCurrent(Runnable callback) {
    AtomicInteger remainingCount = new AtomicInteger(2);
    ReplicatedLog.ReadCallback readCallback =
        confirmed -> {
          if (confirmed && remainingCount.decrementAndGet() == 0) {
            callback.run();
          }
        };
    stateThread.execute(() -> {
      log.read(StateClass.RESERVATION, INVENTORY_KEY, readCallback);
      log.read(StateClass.OWNERSHIP, ReplicatedLog.ALL_KEYS, readCallback);
    });
  }
}
