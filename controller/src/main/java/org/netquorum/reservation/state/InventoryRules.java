package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Demand;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.InventoryChange;

/** Checks an inventory change against the reservations (journal/inventory-removal.md). */
final class InventoryRules {
  private final ReplicaState state;
  private final Inventory base;
  private final Inventory inventory;
  private final InventoryChange change;

  /** {@code change} must be based on the current inventory. */
  InventoryRules(ReplicaState state, InventoryChange change) {
    this.state = state;
    this.change = change;
    base = state.store.getBookings().getInventory();
    inventory = InventoryChanges.previewChange(base, change);
  }

  /** Returns why the change must be refused, or null. */
  @Nullable InventoryRefusal findRefusal() {
    List<ReservationRecord> unreleased =
        findTerminatedRecords().stream()
            .filter(record -> record.phase() != Phase.RELEASED)
            .toList();
    return !unreleased.isEmpty() && !change.getReleasesReservations()
        ? new InventoryRefusal.SwitchInUse(unreleased)
        : checkLinks(new LinkBookings(inventory, state.getBookings()));
  }

  /** Returns the records that start or end at a switch that the change removes. */
  private List<ReservationRecord> findTerminatedRecords() {
    return change.getRemovedSwitchesCount() == 0
        ? List.of()
        : state.store.copyRecords().filter(record -> isTerminated(record.demand())).toList();
  }

  private boolean isTerminated(Demand demand) {
    return inventory.isSwitchRemoved(demand.source())
        || inventory.isSwitchRemoved(demand.destination());
  }

  private @Nullable InventoryRefusal checkLinks(LinkBookings bookings) {
    boolean addsLinks = false;
    InventoryRefusal unconfirmed = null;
    for (int link = 0; link < inventory.getDirectedLinkCount(); link++) {
      if (bookings.getFreeMbps(link) < 0) {
        if (!bookings.fitsAfterConfirmations(link, 0, List.of()) || !hasAwaitedRelease(link)) {
          return new InventoryRefusal.Overbooked(link);
        }
        unconfirmed =
            new InventoryRefusal.ReleaseUnconfirmed(link, inventory.getCapacityMbps(link));
      }
      if (isAdded(link)) {
        addsLinks = true;
        for (int previous : findPredecessors(link)) {
          // The rules of both links would match on the same port.
          if (bookings.getBookedMbps(previous) + bookings.getBookedMbps(previous ^ 1) > 0) {
            return new InventoryRefusal.PortInUse(previous);
          }
        }
      }
    }
    if (unconfirmed != null || !addsLinks) {
      return unconfirmed;
    }
    try (Stream<ReservationRecord> records = state.store.copyRecords()) {
      return records
          .filter(this::hasEgressOnAddedLink)
          .findFirst()
          .map(InventoryRefusal.EgressPortInUse::new)
          .orElse(null);
    }
  }

  private boolean hasAwaitedRelease(int link) {
    AtomicBoolean isFound = new AtomicBoolean();
    state.forEachRetiringRecord(IntSet.of(link), _ -> isFound.set(true));
    return isFound.get();
  }

  private boolean hasEgressOnAddedLink(ReservationRecord record) {
    TrafficMatch match = record.demand().match();
    int link =
        match == null ? -1 : inventory.findLink(record.demand().destination(), match.egressPort());
    return link >= 0 && isAdded(link);
  }

  private int[] findPredecessors(int link) {
    return inventory.findRemovedLinks(inventory.getSource(link), inventory.getSourcePort(link));
  }

  private boolean isAdded(int link) {
    return InventoryChanges.isLinkAdded(base, inventory, link);
  }
}
