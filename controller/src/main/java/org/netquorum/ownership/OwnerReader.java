package org.netquorum.ownership;

import java.util.concurrent.CompletableFuture;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;
import org.netquorum.consensus.HeldReplies;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.Scheduler;

/** Linearizable reads of a switch's owner, on the state thread. */
public final class OwnerReader {
  private static final long VISIBILITY_TIMEOUT_NANOS = 3_000_000_000L;

  private final Scheduler scheduler;
  private final ReplicatedLog log;
  private final HeldReplies inventoryWaits;
  private final HeldReplies ownershipWaits;
  private final OwnerTable owners;
  private final ReservationTable reservations;

  public OwnerReader(
      Scheduler scheduler, ReplicatedLog log, OwnerTable owners, ReservationTable reservations) {
    this.scheduler = scheduler;
    this.log = log;
    inventoryWaits = new HeldReplies(log, StateClass.RESERVATION);
    ownershipWaits = new HeldReplies(log, StateClass.OWNERSHIP);
    this.owners = owners;
    this.reservations = reservations;
  }

  /**
   * Completes {@code reply} once its owner is visible, or with {@code NOT_FOUND} or {@code
   * NO_QUORUM}.
   */
  public void readOwner(String switchId, CompletableFuture<Owner> reply) {
    if (reservations.getInventory().findSwitch(switchId) >= 0) {
      readKnownSwitch(switchId, reply);
    } else {
      // The local inventory may be behind.
      readKey(
          StateClass.RESERVATION,
          ReplicatedLog.ALL_KEYS,
          reply,
          () -> readKnownSwitch(switchId, reply));
    }
  }

  private void readKnownSwitch(String switchId, CompletableFuture<Owner> reply) {
    int switchIndex = reservations.getInventory().findSwitch(switchId);
    if (switchIndex < 0) {
      runWhenVisible(
          reservations.getInventory().getLogIndex(),
          reply,
          () ->
              reply.completeExceptionally(
                  new ApiException(Reason.NOT_FOUND, "no switch has id \"" + switchId + "\"")));
      return;
    }
    long key = getOwnershipKey(switchIndex);
    readKey(
        StateClass.OWNERSHIP,
        key,
        reply,
        () -> {
          if (reservations.getInventory().findSwitch(switchId) == switchIndex
              && getOwnershipKey(switchIndex) == key) {
            Owner owner = owners.findOwnerOfId(reservations.getInventory(), switchIndex);
            runWhenVisible(owner.index(), reply, () -> reply.complete(owner));
          } else {
            readOwner(switchId, reply); // The switch was removed or replaced.
          }
        });
  }

  /** The owner of a replacement also depends on the switches that it replaced. */
  private long getOwnershipKey(int switchIndex) {
    return reservations.getInventory().findReplacedSwitches(switchIndex).length == 0
        ? OwnershipStateMachine.getKey(switchIndex)
        : ReplicatedLog.ALL_KEYS;
  }

  private void runWhenVisible(
      long ownershipIndex, CompletableFuture<Owner> reply, Runnable action) {
    // The reply also reveals whether the switch exists, which is reservation state.
    long inventoryIndex = reservations.getInventory().getLogIndex();
    inventoryWaits.runWhenVisible(
        inventoryIndex, reply, () -> ownershipWaits.runWhenVisible(ownershipIndex, reply, action));
    if (!reply.isDone()) {
      scheduler.schedule(VISIBILITY_TIMEOUT_NANOS, () -> refuse(reply, "write"));
    }
  }

  private void readKey(
      StateClass stateClass, long key, CompletableFuture<Owner> reply, Runnable action) {
    log.read(
        stateClass,
        key,
        confirmed -> {
          if (confirmed) {
            action.run();
          } else {
            refuse(reply, "read");
          }
        });
  }

  private static void refuse(CompletableFuture<Owner> reply, String quorumKind) {
    reply.completeExceptionally(
        new ApiException(Reason.NO_QUORUM, "no " + quorumKind + " quorum answered in time"));
  }
}
