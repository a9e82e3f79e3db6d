package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.PathVersion;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.model.StoppedPathListener;
import org.netquorum.model.StoppedPathListener.StoppedPath;
import org.netquorum.runtime.Scheduler;
import org.netquorum.southbound.session.OwnedSwitches;

/**
 * Deletes the first-hop rules of the {@code DOWN} and released records whose ingress does not
 * confirm, and reports their paths, so that the later links are freed. It runs on the state thread.
 *
 * <p>A later owner cannot undo such a deletion, since {@link RuleFeed} loads no first-hop rule of
 * such a record.
 */
final class FirstHopStopper {
  /** A working ingress confirms sooner, which frees the whole path. */
  private static final long INGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int SLOTS_PER_CHECK = 1024;

  /** {@code path} is null if it has no later link to free. */
  private record FirstHop(int switchIndex, long key, @Nullable StoppedPath path) {}

  private final Scheduler scheduler;
  private final ReplicatedLog log;
  private final ReservationTable reservations;
  private final SwitchSelection owned;
  private final Executor toSwitchThread;
  private final OwnedSwitches switches;
  private final StoppedPathListener listener;

  /** The time at which each record with an owned first hop was first seen inactive. */
  private final Int2LongLinkedOpenHashMap startNanosBySlot = new Int2LongLinkedOpenHashMap();

  /** The switch thread calls {@code listener}. */
  FirstHopStopper(
      Scheduler scheduler,
      ReplicatedLog log,
      ReservationTable reservations,
      SwitchSelection owned,
      Executor toSwitchThread,
      OwnedSwitches switches,
      StoppedPathListener listener) {
    this.scheduler = scheduler;
    this.log = log;
    this.reservations = reservations;
    this.owned = owned;
    this.toSwitchThread = toSwitchThread;
    this.switches = switches;
    this.listener = listener;
  }

  void start() {
    scheduler.repeat(CHECK_PERIOD_NANOS, this::checkSlots);
  }

  void onRecordChanged(RecordChange change) {
    EncodedRecord record = change.getAfter();
    if (record != null && record.getPhase() != Phase.ACTIVE) {
      for (int path = record.getFirstPath();
          path < record.getLength();
          path = record.getNextPath(path)) {
        if ((record.getHopCount(path) > 1 || record.getPhase() == Phase.RELEASED)
            && owned.incomingLinks.get(record.getLink(path, 0))) {
          addSlot(change.getSlot());
          return;
        }
      }
    }
    if (!startNanosBySlot.isEmpty()) {
      startNanosBySlot.remove(change.getSlot());
    }
  }

  void addSlot(int slot) {
    startNanosBySlot.putIfAbsent(slot, scheduler.getNanos());
  }

  /** Checked slots move to the end, so those of an unreachable first hop delay no others. */
  private void checkSlots() {
    List<FirstHop> hops = new ArrayList<>();
    for (int count = Math.min(SLOTS_PER_CHECK, startNanosBySlot.size()); count > 0; count--) {
      int slot = startNanosBySlot.firstIntKey();
      if (scheduler.getNanos() - startNanosBySlot.getAndMoveToLast(slot) >= INGRESS_TIMEOUT_NANOS) {
        ReservationRecord record = reservations.getRecord(slot);
        List<FirstHop> recordHops = record == null ? List.of() : findFirstHops(record);
        if (record == null || recordHops.isEmpty()) {
          startNanosBySlot.remove(slot);
        } else if (record.modifiedIndex() <= log.getVisibleIndex(StateClass.RESERVATION)) {
          hops.addAll(recordHops);
          if (recordHops.stream().allMatch(hop -> hop.path() == null)) {
            startNanosBySlot.remove(slot);
          }
        }
      }
    }
    if (!hops.isEmpty()) {
      toSwitchThread.execute(() -> stopHops(hops));
    }
  }

  private List<FirstHop> findFirstHops(ReservationRecord record) {
    Inventory inventory = reservations.getInventory();
    List<FirstHop> hops = new ArrayList<>();
    for (PathVersion path : record.paths()) {
      if (record.canStopPath(path.revision()) && owned.incomingLinks.get(path.links()[0])) {
        hops.add(
            new FirstHop(
                inventory.getTarget(path.links()[0]),
                RuleLayout.getHopKey(inventory, path.links()[0], path.labels()[0]),
                record.canTruncatePath(path.revision())
                    ? new StoppedPath(record.slot(), record.revision(), path.revision())
                    : null));
      }
    }
    return hops;
  }

  private void stopHops(List<FirstHop> hops) {
    Map<RuleTable, List<StoppedPath>> stoppedByTable = new LinkedHashMap<>();
    for (FirstHop hop : hops) {
      RuleTable table = switches.getRules(hop.switchIndex());
      table.removeHop(hop.key());
      if (hop.path() != null && table.isHopAbsent(hop.key())) {
        stoppedByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(hop.path());
      }
    }
    stoppedByTable.forEach(
        (table, paths) -> table.runWhenRevalidated(() -> listener.onPathsStopped(paths)));
  }
}
