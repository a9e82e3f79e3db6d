package org.netquorum.server.status;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.Grant;
import org.netquorum.model.LegRole;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.reservation.state.TenantIndex;

/**
 * Finds the reservations whose path an inventory change has invalidated. Admission accepts only
 * valid paths, so a call checks only the reservations on changed links, and the invalid ones that
 * have changed. State thread only.
 */
final class PathMonitor implements ReservationTable.Listener {
  private final ReservationStateMachine reservations;
  private final BitSet changedSlots = new BitSet();
  private final BitSet invalidSlots = new BitSet();
  private Inventory inventory = Inventory.EMPTY;

  PathMonitor(ReservationStateMachine reservations) {
    this.reservations = reservations;
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    if (invalidSlots.get(change.getSlot())) {
      changedSlots.set(change.getSlot());
    }
  }

  @Override
  public void onInventoryChanged(Inventory next) {
    next.findLinksAffectingPaths(inventory)
        .forEach(link -> reservations.getIndex().forEachOnLink(link, changedSlots::set));
    inventory = next;
  }

  @Override
  public void onSnapshotLoaded() {
    inventory = reservations.getInventory();
    invalidSlots.clear();
    changedSlots.set(0, reservations.getSlotLimit());
  }

  /** Covers the reservations within {@code grant}. */
  List<String> describeProblems(Grant grant) {
    changedSlots.stream().forEach(slot -> invalidSlots.set(slot, hasInvalidPath(slot)));
    changedSlots.clear();
    TenantIndex tenants = reservations.getState().getTenantIndex();
    int[] slots =
        invalidSlots.stream()
            .filter(slot -> grant.includesTenant(tenants.getTenant(slot)))
            .toArray();
    return ProblemText.describeElements(
            "reservations whose path exceeds max_delay_us or has a removed link",
            slots.length,
            Arrays.stream(slots)
                .mapToObj(slot -> requireNonNull(reservations.getRecord(slot)).id()))
        .toList();
  }

  private boolean hasInvalidPath(int slot) {
    EncodedRecord record = reservations.viewRecord(slot);
    if (record == null || record.getPhase() != ReservationRecord.Phase.ACTIVE) {
      return false;
    }
    int path = record.getLastPath(LegRole.FORWARD_PRIMARY);
    long delayMicros = 0;
    for (int hop = 0; hop < record.getHopCount(path); hop++) {
      int link = record.getLink(path, hop);
      if (inventory.isLinkRemoved(link)) {
        return true;
      }
      delayMicros += inventory.getDelayMicros(link);
    }
    return delayMicros > record.decodeDemand().maxDelayMicros();
  }
}
