package org.netquorum.southbound.confirmation;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.southbound.rules.IngressEntry;
import org.netquorum.southbound.wire.HopId;

/**
 * Tracks the lost rules of the paths to which blocked ingresses forward. The log does not show such
 * a loss, since a loss renews only a record's current path.
 *
 * <p>A hop's owner repeats its report at each refusal, and a lost hop is queried until it is
 * confirmed, which covers lost messages and changes of either owner.
 */
final class LostHopTracker {
  private record TrackedPath(int slot, PathVersion path, IngressEntry entry, BitSet lostHops) {}

  private final HopExchange exchange;
  private final Supplier<Inventory> inventory;
  private final Int2ObjectOpenHashMap<TrackedPath> pathsBySlot = new Int2ObjectOpenHashMap<>();

  LostHopTracker(HopExchange exchange, Supplier<Inventory> inventory) {
    this.exchange = exchange;
    this.inventory = inventory;
  }

  /** Returns the lost hops of {@code path}, and wakes {@code entry} when they change. */
  List<Integer> trackPath(int slot, PathVersion path, IngressEntry entry) {
    TrackedPath tracked = pathsBySlot.get(slot);
    if (tracked == null
        || !tracked.entry().equals(entry)
        || tracked.path().revision() != path.revision()) {
      tracked = new TrackedPath(slot, path, entry, new BitSet());
      pathsBySlot.put(slot, tracked);
    }
    return tracked.lostHops().stream().boxed().toList();
  }

  void removePath(int slot, IngressEntry entry) {
    TrackedPath tracked = pathsBySlot.get(slot);
    if (tracked != null && tracked.entry().equals(entry)) {
      pathsBySlot.remove(slot);
    }
  }

  void updateHop(HopId hop, boolean isLost) {
    TrackedPath tracked = pathsBySlot.get(hop.getSlot());
    if (tracked != null
        && tracked.path().revision() == hop.getPathRevision()
        && hop.getIndex() < tracked.path().links().length
        && tracked.lostHops().get(hop.getIndex()) != isLost) {
      tracked.lostHops().set(hop.getIndex(), isLost);
      tracked.entry().resumeUpdate();
    }
  }

  void queryLostHops() {
    for (TrackedPath tracked : pathsBySlot.values()) {
      PathVersion path = tracked.path();
      for (int hop : tracked.lostHops().stream().toArray()) {
        exchange.sendQuery(inventory.get().getTarget(path.links()[hop]), tracked.slot(), path, hop);
      }
    }
  }
}
