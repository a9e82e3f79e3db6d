package org.netquorum.server.status;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.state.ReservationStateMachine;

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

  List<String> describeProblems() {
    changedSlots.stream().forEach(slot -> invalidSlots.set(slot, hasInvalidPath(slot)));
    changedSlots.clear();
    return ProblemText.describeElements(
            "reservations whose path exceeds max_delay_us or has a removed link",
            invalidSlots.cardinality(),
            invalidSlots.stream()
                .mapToObj(slot -> requireNonNull(reservations.getRecord(slot)).id()))
        .toList();
  }

  private boolean hasInvalidPath(int slot) {
    ReservationRecord record = reservations.getRecord(slot);
    if (record == null || record.phase() == ReservationRecord.Phase.RELEASED) {
      return false;
    }
    PathVersion path = record.getCurrentPath();
    return path != null
        && (inventory.getPathDelayMicros(path.links()) > record.demand().maxDelayMicros()
            || Arrays.stream(path.links()).anyMatch(inventory::isLinkRemoved));
  }
}
