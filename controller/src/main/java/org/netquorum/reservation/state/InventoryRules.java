package org.netquorum.reservation.state;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.Demand;
import org.netquorum.model.Inventory;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Revisions;

/** Decides an inventory change at its position in the log (journal/inventory-removal.md). */
final class InventoryRules {
  private final ReplicaState state;
  private final Inventory base;
  private final Inventory inventory;
  private final InventoryChange change;

  /** {@code change} must be based on the current inventory. */
  InventoryRules(ReplicaState state, InventoryChange change, long index) {
    this.state = state;
    this.change = change;
    base = state.store.getBookings().getInventory();
    inventory = InventoryChanges.applyChange(base, change, index);
  }

  /** Returns why {@link #applyChange} would have no effect, or null. */
  @Nullable InventoryRefusal findRefusal() {
    return findRefusal(
        new LinkBookings(inventory, state.store.getBookings()), findTerminatedRecords());
  }

  private @Nullable InventoryRefusal findRefusal(
      LinkBookings bookings, List<ReservationRecord> terminated) {
    List<ReservationRecord> unreleased =
        terminated.stream().filter(record -> record.phase() != Phase.RELEASED).toList();
    return !unreleased.isEmpty() && !change.getReleasesReservations()
        ? new InventoryRefusal.SwitchInUse(unreleased)
        : checkLinks(bookings);
  }

  /** Returns null after the change, or why it has no effect. */
  @Nullable InventoryRefusal applyChange(Consumer<Inventory> listener) {
    LinkBookings bookings = new LinkBookings(inventory, state.store.getBookings());
    List<ReservationRecord> terminated = findTerminatedRecords();
    InventoryRefusal refusal = findRefusal(bookings, terminated);
    if (refusal != null) {
      return refusal;
    }
    state.store.setBookings(bookings);
    for (int link = 0; link < inventory.getDirectedLinkCount(); link++) {
      if (isAdded(link)) {
        // A switch that was removed may still send the labels of the previous link. It may return
        // under another index, so the port that receives them counts too.
        for (int previous : findPredecessors(link)) {
          state.store.linkLabels.continueAfter(link, previous);
          state.store.linkLabels.continueAfter(link ^ 1, previous ^ 1);
        }
      }
    }
    listener.accept(inventory);
    terminated.forEach(this::terminateRecord);
    return null;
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

  private void terminateRecord(ReservationRecord record) {
    long index = inventory.getRevision();
    if (record.phase() != Phase.RELEASED) {
      // An ordinary release, for the history entry that reads and delayed attempts depend on.
      state.rules.applyRequest(
          index,
          Request.newBuilder()
              .setKind(Request.Kind.RELEASE)
              .setId(record.id())
              .setRequestId(ReservationKeys.hashValues(index, record.slot()))
              .setCheckedIndex(index)
              .build());
    }
    ReservationRecord released = state.store.getRecord(record.slot());
    if (released != null && inventory.isSwitchRemoved(record.demand().source())) {
      // The next hop deletes its rule, and so drops whatever the removed ingress still sends.
      state.recordRules.applyRetirements(
          index,
          Revisions.newBuilder()
              .addSlots(released.slot())
              .addRevisions(released.revision())
              .build());
    }
  }

  private @Nullable InventoryRefusal checkLinks(LinkBookings bookings) {
    boolean addsLinks = false;
    for (int link = 0; link < inventory.getDirectedLinkCount(); link++) {
      if (bookings.getFreeMbps(link) < 0) {
        return new InventoryRefusal.Overbooked(link);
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
    return addsLinks
        ? state
            .store
            .copyRecords()
            .filter(this::hasEgressOnAddedLink)
            .findFirst()
            .map(InventoryRefusal.EgressPortInUse::new)
            .orElse(null)
        : null;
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
    return !inventory.isLinkRemoved(link)
        && (link >= base.getDirectedLinkCount() || base.isLinkRemoved(link));
  }
}
