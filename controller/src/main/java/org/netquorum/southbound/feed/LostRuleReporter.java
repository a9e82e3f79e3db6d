package org.netquorum.southbound.feed;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.MissingRuleListener;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationTable;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.confirmation.RuleId;
import org.netquorum.southbound.rules.EntryPriority;

/**
 * Reports the confirmed paths that use a rule which its switch has lost and refuses. A lost rule
 * that the switch accepts again concerns no reservation.
 */
public final class LostRuleReporter {
  private static final int RECORDS_PER_TASK = 2048;

  private final Scheduler stateScheduler;
  private final Executor toStateThread;
  private final ReservationTable reservations;
  private final MissingRuleListener listener;

  /** The rules that the next search covers. */
  private Set<RuleId> pendingIds = new HashSet<>();

  private boolean isSearching;

  public LostRuleReporter(
      Scheduler stateScheduler,
      Executor toStateThread,
      ReservationTable reservations,
      MissingRuleListener listener) {
    this.stateScheduler = stateScheduler;
    this.toStateThread = toStateThread;
    this.reservations = reservations;
    this.listener = listener;
  }

  /** Switch thread only. */
  public void addRule(RuleId id) {
    toStateThread.execute(() -> {
      pendingIds.add(id);
      if (!isSearching) {
        isSearching = true;
        stateScheduler.execute(this::startSearch);
      }
    });
  }

  private void startSearch() {
    Set<RuleId> ids = pendingIds;
    pendingIds = new HashSet<>();
    Inventory inventory = reservations.getInventory();
    SwitchSelection selection = new SwitchSelection();
    ids.stream()
        .mapToInt(RuleId::switchIndex)
        .distinct()
        .forEach(switchIndex -> selection.setSelected(inventory, switchIndex, true));
    BitSet slots = new BitSet();
    selection.incomingLinks.stream()
        .forEach(link -> reservations.getIndex().forEachOnLink(link, slots::set));
    searchSlots(ids, selection, slots, slots.nextSetBit(0));
  }

  private void searchSlots(
      Set<RuleId> ids, SwitchSelection selection, BitSet slots, int firstSlot) {
    int slot = firstSlot;
    for (int count = 0; count < RECORDS_PER_TASK && slot >= 0; count++) {
      EncodedRecord record = reservations.viewRecord(slot);
      if (record != null) {
        reportPaths(ids, selection, record);
      }
      slot = slots.nextSetBit(slot + 1);
    }
    int nextSlot = slot;
    if (nextSlot >= 0) {
      stateScheduler.schedule(1, () -> searchSlots(ids, selection, slots, nextSlot));
    } else if (pendingIds.isEmpty()) {
      isSearching = false;
    } else {
      startSearch();
    }
  }

  private void reportPaths(Set<RuleId> ids, SwitchSelection selection, EncodedRecord record) {
    for (int path = record.getFirstPath();
        path < record.getLength();
        path = record.getNextPath(path)) {
      if (EntryPriority.of(record, path) == EntryPriority.CONFIRMED) {
        PathVersion decoded = record.decodePath(path);
        int slot = record.getSlot();
        selection.forEachRuleId(
            reservations.getInventory(),
            decoded,
            id -> {
              if (ids.contains(id)) {
                // The listener may use the view of the record.
                stateScheduler.execute(() -> listener.onRuleMissing(slot, decoded.revision()));
              }
            });
      }
    }
  }
}
