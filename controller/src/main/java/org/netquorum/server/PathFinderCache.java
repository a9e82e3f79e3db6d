package org.netquorum.server;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationTable;
import org.netquorum.routing.PathFinder;
import org.netquorum.routing.RoutingIndex;

/**
 * Provides the path finder of an inventory version, from the newest index. It builds a new index in
 * the background when that saves search time. Thread-safe.
 */
final class PathFinderCache implements Function<Inventory, PathFinder>, ReservationTable.Listener {
  /** The versions of the state and of admission, each before and after a change. */
  private static final int MAX_ENTRY_COUNT = 4;

  private record Entry(Inventory inventory, PathFinder finder) {}

  private final Executor backgroundPool;
  private volatile RoutingIndex index = RoutingIndex.EMPTY;

  /** Newest first. */
  private volatile List<Entry> entries = List.of();

  private Inventory applied = Inventory.EMPTY;
  private boolean isBuilding;

  PathFinderCache(Executor backgroundPool) {
    this.backgroundPool = backgroundPool;
  }

  @Override
  public synchronized void onInventoryChanged(Inventory inventory) {
    applied = inventory;
    if (!isBuilding && !index.isCurrent(inventory)) {
      isBuilding = true;
      backgroundPool.execute(() -> publishIndex(RoutingIndex.build(inventory)));
    }
  }

  private synchronized void publishIndex(RoutingIndex built) {
    index = built;
    entries = List.of();
    isBuilding = false;
    onInventoryChanged(applied);
  }

  @Override
  public PathFinder apply(Inventory inventory) {
    PathFinder finder = findFinder(inventory);
    return finder == null ? addFinder(inventory) : finder;
  }

  private @Nullable PathFinder findFinder(Inventory inventory) {
    for (Entry entry : entries) {
      if (entry.inventory().sharesGraph(inventory)) {
        return entry.finder();
      }
    }
    return null;
  }

  private synchronized PathFinder addFinder(Inventory inventory) {
    PathFinder finder = findFinder(inventory);
    if (finder == null) {
      finder = index.createFinder(inventory);
      entries =
          Stream.concat(Stream.of(new Entry(inventory, finder)), entries.stream())
              .limit(MAX_ENTRY_COUNT)
              .toList();
    }
    return finder;
  }
}
