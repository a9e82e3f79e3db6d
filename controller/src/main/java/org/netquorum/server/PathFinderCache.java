package org.netquorum.server;

import java.util.concurrent.Executor;
import java.util.function.Function;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationTable;
import org.netquorum.routing.PathFinder;
import org.netquorum.routing.PathFinders;

/**
 * Provides the path finder of an inventory version: an unindexed one until the indexed one is
 * built.
 */
final class PathFinderCache implements Function<Inventory, PathFinder>, ReservationTable.Listener {
  private record Entry(Inventory inventory, PathFinder finder) {}

  private final Executor backgroundPool;
  private volatile Entry newest =
      new Entry(Inventory.EMPTY, PathFinders.createUnindexed(Inventory.EMPTY));
  private volatile Inventory requested = Inventory.EMPTY;

  PathFinderCache(Executor backgroundPool) {
    this.backgroundPool = backgroundPool;
  }

  @Override
  public void onInventoryChanged(Inventory inventory) {
    requested = inventory;
    backgroundPool.execute(() -> {
      if (requested.equals(inventory)) {
        publish(new Entry(inventory, PathFinders.create(inventory)), true);
      }
    });
  }

  @Override
  public PathFinder apply(Inventory inventory) {
    Entry entry = newest;
    if (entry.inventory().getGraphRevision() != inventory.getGraphRevision()) {
      entry = new Entry(inventory, PathFinders.createUnindexed(inventory));
      publish(entry, false);
    }
    return entry.finder();
  }

  private synchronized void publish(Entry entry, boolean isIndexed) {
    long age = newest.inventory().getGraphRevision() - entry.inventory().getGraphRevision();
    if (age < 0 || (age == 0 && isIndexed)) {
      newest = entry;
    }
  }
}
