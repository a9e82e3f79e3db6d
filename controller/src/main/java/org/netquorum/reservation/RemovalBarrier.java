package org.netquorum.reservation;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.netquorum.consensus.HeldReplies;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.Timing;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.Scheduler;

/**
 * Delays the messages that reveal the removal of a switch while that removal is pending: applied
 * here, although a linearizable read elsewhere may still find the switch. That ends once it is
 * visible in both classes, or else once the read leases of the controllers that lack it have
 * expired, which the leader does not renew.
 *
 * <p>State thread only, except for {@link #hasPendingRemoval}.
 */
public final class RemovalBarrier {
  /** {@code completion} completes when the entry at {@code index} is no longer pending. */
  private record Removal(long index, CompletableFuture<Boolean> completion) {}

  private static final long MAX_PAUSE_NANOS = 150 * Timing.MILLISECOND;

  private final Scheduler stateThread;
  private final ReservationTable table;
  private final HeldReplies ownershipWaits;
  private final HeldReplies reservationWaits;

  /** The removals of the last lease duration, in log order. */
  private final ArrayDeque<Removal> recentRemovals = new ArrayDeque<>();

  private volatile Removal lastRemoval = new Removal(0, CompletableFuture.completedFuture(true));

  private CompletableFuture<Long> pauseEndNanos;

  /** Written after {@link #lastRemoval}. */
  private volatile Inventory lastInventory = Inventory.EMPTY;

  private RemovalBarrier(Scheduler stateThread, ReplicatedLog log, ReservationTable table) {
    this.stateThread = stateThread;
    this.table = table;
    pauseEndNanos = CompletableFuture.completedFuture(stateThread.getNanos());
    ownershipWaits = new HeldReplies(log, StateClass.OWNERSHIP);
    reservationWaits = new HeldReplies(log, StateClass.RESERVATION);
  }

  /** Call it before {@code log} starts, so that it has the removals that a boot replays. */
  public static RemovalBarrier trackRemovals(
      Scheduler stateThread, ReplicatedLog log, ReservationTable table) {
    var barrier = new RemovalBarrier(stateThread, log, table);
    table.addListener(
        new ReservationTable.Listener() {
          @Override
          public void onInventoryChanged(Inventory inventory) {
            barrier.recordInventory(inventory);
          }
        });
    return barrier;
  }

  /** The result covers every inventory that the caller got from the table before this call. */
  public boolean hasPendingRemoval() {
    // The table publishes an inventory before it calls its listeners.
    return hasNewRemoval(lastInventory, table.getInventory()) || !lastRemoval.completion().isDone();
  }

  /** Runs {@code action} once none of the removals that are applied by now is pending. */
  public void runAfterRemovals(Runnable action) {
    Removal removal = lastRemoval;
    if (pollCompletion(removal)) {
      action.run();
    } else {
      removal.completion().thenRun(action);
    }
  }

  /**
   * Runs {@code action} once the last removal has been complete for as long as it was pending, or
   * for {@code MAX_PAUSE_NANOS}. A further removal waits for that, so that the view reads that
   * awaited one removal are answered before the next.
   */
  void runAfterPause(Runnable action) {
    pollCompletion(lastRemoval);
    pauseEndNanos.thenAccept(endNanos -> {
      if (endNanos - stateThread.getNanos() > 0) {
        stateThread.schedule(endNanos - stateThread.getNanos(), action);
      } else {
        stateThread.execute(action);
      }
    });
  }

  /** Returns {@code index}, or the index before the first pending removal if that is lower. */
  public long limitIndex(long index) {
    for (Removal removal : recentRemovals) {
      if (!pollCompletion(removal)) {
        return Math.min(index, removal.index() - 1);
      }
    }
    return index;
  }

  /** Returns whether {@code removal} is complete; if not, its visibility will complete it. */
  private boolean pollCompletion(Removal removal) {
    CompletableFuture<Boolean> completion = removal.completion();
    if (!completion.isDone()) {
      ownershipWaits.runWhenVisible(
          removal.index(),
          completion,
          () ->
              reservationWaits.runWhenVisible(
                  removal.index(), completion, () -> completion.complete(true)));
    }
    return completion.isDone();
  }

  private void recordInventory(Inventory inventory) {
    if (hasNewRemoval(lastInventory, inventory)) {
      var removal = new Removal(inventory.getLogIndex(), new CompletableFuture<>());
      lastRemoval = removal;
      pauseEndNanos = computePauseEnd(removal);
      recentRemovals.add(removal);
      stateThread.schedule(
          Timing.LEASE_TICKS * Timing.TICK_NANOS,
          () -> {
            recentRemovals.remove(removal);
            removal.completion().complete(true);
          });
    }
    lastInventory = inventory;
  }

  private CompletableFuture<Long> computePauseEnd(Removal removal) {
    long startNanos = stateThread.getNanos();
    return removal
        .completion()
        .thenApply(_ -> {
          long nowNanos = stateThread.getNanos();
          return nowNanos + Math.min(nowNanos - startNanos, MAX_PAUSE_NANOS);
        });
  }

  private static boolean hasNewRemoval(Inventory previous, Inventory inventory) {
    return inventory.getGraphRevision() != previous.getGraphRevision()
        && inventory.findChangedSwitches(previous).stream()
            .filter(inventory::isSwitchRemoved)
            .anyMatch(
                index -> index >= previous.getSwitchCount() || !previous.isSwitchRemoved(index));
  }
}
