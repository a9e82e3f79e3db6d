package org.netquorum.reservation.state;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.state.AccessPortBookings.PortDirection;
import org.netquorum.reservation.wire.InventoryChange;

/**
 * Checks the elements that an inventory change lists against the reservations
 * (journal/inventory-removal.md).
 */
final class InventoryRules {
  /** Bounds what one path books in one table: its own rule, and those of two segments. */
  private static final int MAX_ENTRIES_PER_PATH = 3;

  private final ReplicaState state;
  private final Inventory base;
  private final Inventory inventory;
  private final LinkBookings bookings;
  private final InventoryChange change;

  /** The switches that get a further link. */
  private final BitSet linkedSwitches = new BitSet();

  /** {@code change} must be based on the current inventory. */
  InventoryRules(ReplicaState state, InventoryChange change) {
    this.state = state;
    this.change = change;
    base = state.getInventory();
    inventory = InventoryChanges.previewChange(base, change);
    bookings = new LinkBookings(inventory, state.getBookings());
  }

  /** Returns why the change must be refused, or null. */
  @Nullable InventoryRefusal findRefusal() {
    List<ReservationRecord> unreleased =
        state.store.findEndpointSlots(change.getRemovedSwitchesList()).stream()
            .mapToObj(slot -> Objects.requireNonNull(state.getRecord(slot)))
            .filter(record -> record.phase() != Phase.RELEASED)
            .toList();
    if (!unreleased.isEmpty() && !change.getReleasesReservations()) {
      return new InventoryRefusal.SwitchInUse(unreleased);
    }
    for (String tenant : change.getRemovedTenantsList()) {
      int reservationCount = state.getTenantIndex().getReservationCount(tenant);
      if (reservationCount > 0) {
        return new InventoryRefusal.TenantInUse(tenant, reservationCount);
      }
    }
    InventoryRefusal refusal = checkLinks();
    if (refusal == null) {
      refusal = checkEgressPorts();
    }
    return refusal == null ? checkSwitches() : refusal;
  }

  private @Nullable InventoryRefusal checkLinks() {
    InventoryRefusal unconfirmed = null;
    for (int link : InventoryChanges.listDirectedLinks(change)) {
      if (bookings.getFreeMbps(link) < 0) {
        if (bookings.getReservedMbps(link) > inventory.getCapacityMbps(link)
            || !hasAwaitedRelease(link)) {
          return new InventoryRefusal.Overbooked(link);
        }
        long capacityMbps = inventory.getCapacityMbps(link);
        unconfirmed =
            new InventoryRefusal.ReleaseUnconfirmed(
                new InventoryRefusal.Overbooked(link),
                later -> later.getBookings().getBookedMbps(link) <= capacityMbps);
      }
      if (isAdded(link)) {
        linkedSwitches.set(inventory.getSource(link));
        for (int previous : findPredecessors(link)) {
          // The rules of both links would match on the same port.
          if (RemovedLinkPorts.isBooked(bookings, previous)) {
            return checkConfirmation(
                new InventoryRefusal.PortInUse(previous),
                hasAwaitedRelease(previous) || hasAwaitedRelease(previous ^ 1),
                later -> !RemovedLinkPorts.isBooked(later.getBookings(), previous));
          }
        }
      }
    }
    return unconfirmed;
  }

  private boolean hasAwaitedRelease(int link) {
    AtomicBoolean isFound = new AtomicBoolean();
    state.forEachRetiringRecord(IntSet.of(link), _ -> isFound.set(true));
    return isFound.get();
  }

  /** Returns {@code refusal}, as a temporary one if {@code mayEnd}. */
  private static InventoryRefusal checkConfirmation(
      InventoryRefusal refusal, boolean mayEnd, Predicate<ReplicaState> hasEnded) {
    return mayEnd ? new InventoryRefusal.ReleaseUnconfirmed(refusal, hasEnded) : refusal;
  }

  private static boolean isReleaseAwaited(EncodedRecord record) {
    return record.getAwaitedRevision() != 0 && record.hasRetiringBandwidth();
  }

  /**
   * Returns the records at or across the switch that a write awaits and that will free bookings.
   */
  private List<ReservationRecord> findAwaitedReleases(int switchIndex) {
    BitSet slots = state.store.findEndpointSlots(List.of(switchIndex));
    if (switchIndex < base.getSwitchCount()) {
      state.forEachRetiringRecord(
          IntSet.of(base.getAllOutgoingLinks(switchIndex)), record -> slots.set(record.getSlot()));
    }
    return slots.stream()
        .filter(slot -> isReleaseAwaited(Objects.requireNonNull(state.viewRecord(slot))))
        .mapToObj(slot -> Objects.requireNonNull(state.getRecord(slot)))
        .toList();
  }

  private @Nullable InventoryRefusal checkEgressPorts() {
    BitSet slots = new BitSet();
    linkedSwitches.stream()
        .forEach(switchIndex -> {
          state.getIndex().forEachFromSwitch(switchIndex, slots::set);
          state.getIndex().forEachToSwitch(switchIndex, slots::set);
        });
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      EncodedRecord record = Objects.requireNonNull(state.viewRecord(slot));
      int link = record.hasMatch() ? record.decodeDemand().findAccessPortOnLink(inventory) : -1;
      if (link >= 0 && isAdded(link)) {
        ReservationRecord holder = record.decode();
        return checkConfirmation(
            new InventoryRefusal.EgressPortInUse(
                holder, inventory.getSource(link), inventory.getSourcePort(link)),
            holder.phase() == Phase.RELEASED && isReleaseAwaited(record),
            later -> later.store.findReleasedRecord(holder.revision()) == null);
      }
    }
    return null;
  }

  private @Nullable InventoryRefusal checkSwitches() {
    // A further link takes a static rule.
    BitSet switches = (BitSet) linkedSwitches.clone();
    change.getSwitchAttributesList().forEach(stored -> switches.set(stored.getSwitchIndex()));
    for (int switchIndex : switches.stream().toArray()) {
      InventoryRefusal refusal = checkTables(switchIndex);
      if (refusal == null) {
        refusal = checkAccessPorts(switchIndex);
      }
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  private @Nullable InventoryRefusal checkTables(int switchIndex) {
    for (TableKind kind : TableKind.values()) {
      int limit = bookings.getTables().getDeclaredLimit(switchIndex, kind);
      int bookedCount = bookings.getTables().getBookedCount(switchIndex, kind);
      if (bookedCount > limit) {
        String switchId = inventory.getSwitch(switchIndex).id();
        int excessCount = bookedCount - limit;
        int pathCount =
            findAwaitedReleases(switchIndex).stream()
                .flatMap(record -> record.legs().stream())
                .mapToInt(leg -> leg.paths().size())
                .sum();
        ToIntFunction<ReplicaState> countEntries =
            counted -> counted.getBookings().getTables().getBookedCount(switchIndex, kind);
        int maxCount = pathCount == 0 ? 0 : countEntries.applyAsInt(state) - excessCount;
        return checkConfirmation(
            new InventoryRefusal.TableOverbooked(switchId, kind, limit, bookedCount),
            excessCount <= MAX_ENTRIES_PER_PATH * pathCount,
            later -> countEntries.applyAsInt(later) <= maxCount);
      }
    }
    return null;
  }

  private @Nullable InventoryRefusal checkAccessPorts(int switchIndex) {
    for (int port : inventory.getSwitchAttributes(switchIndex).accessCapacitiesMbps().keySet()) {
      for (boolean isInbound : List.of(true, false)) {
        var direction = new PortDirection(switchIndex, port, isInbound);
        long capacityMbps = direction.getCapacityMbps(inventory);
        if (bookings.getAccessPorts().getBookedMbps(direction) > capacityMbps) {
          return checkConfirmation(
              new InventoryRefusal.AccessPortOverbooked(direction, capacityMbps),
              bookings.getAccessPorts().getReservedMbps(direction) <= capacityMbps
                  && findAwaitedReleases(switchIndex).stream()
                      .map(record -> record.demand().match())
                      .anyMatch(match ->
                          match != null && (match.inPort() == port || match.egressPort() == port)),
              later ->
                  later.getBookings().getAccessPorts().getBookedMbps(direction) <= capacityMbps);
        }
      }
    }
    return null;
  }

  private int[] findPredecessors(int link) {
    return inventory.findRemovedLinks(inventory.getSource(link), inventory.getSourcePort(link));
  }

  private boolean isAdded(int link) {
    return InventoryChanges.isLinkAdded(base, inventory, link);
  }
}
