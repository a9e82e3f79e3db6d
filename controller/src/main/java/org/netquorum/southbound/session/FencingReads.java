package org.netquorum.southbound.session;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.ReplicatedLog.ReadCallback;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.Scheduler;

/**
 * Runs the linearizable reads of fencing on the state thread; the switches of one batch share a
 * read. Methods are called on the switch thread, and callbacks run there after all changes that the
 * read covers.
 */
public final class FencingReads {
  private record OwnershipCheck(int switchIndex, long epoch, ReadCallback callback) {}

  private final ReplicatedLog log;
  private final OwnerTable owners;
  private final Scheduler logScheduler;
  private final Executor toStateThread;
  private final Executor toSwitchThread;
  private List<OwnershipCheck> ownershipChecks = new ArrayList<>();
  private List<ReadCallback> barrierCallbacks = new ArrayList<>();

  public FencingReads(
      ReplicatedLog log,
      OwnerTable owners,
      Scheduler logScheduler,
      Executor toStateThread,
      Executor toSwitchThread) {
    this.log = log;
    this.owners = owners;
    this.logScheduler = logScheduler;
    this.toStateThread = toStateThread;
    this.toSwitchThread = toSwitchThread;
  }

  /** Returns whether {@code owner} is this boot of this controller. State thread only. */
  public static boolean isLocal(Owner owner, ReplicatedLog log) {
    return owner.controllerId() == log.getLocalId() && owner.incarnation() == log.getIncarnation();
  }

  /** Passes true if a read that starts after this call finds this controller the visible owner. */
  void confirmOwnership(int switchIndex, long epoch, ReadCallback callback) {
    toStateThread.execute(() -> {
      if (ownershipChecks.isEmpty()) {
        logScheduler.execute(this::readOwnership);
      }
      ownershipChecks.add(new OwnershipCheck(switchIndex, epoch, callback));
    });
  }

  /** Passes true once the switch thread has every reservation change visible before this call. */
  void passReservationBarrier(ReadCallback callback) {
    toStateThread.execute(() -> {
      if (barrierCallbacks.isEmpty()) {
        logScheduler.execute(this::readReservations);
      }
      barrierCallbacks.add(callback);
    });
  }

  private void readOwnership() {
    List<OwnershipCheck> checks = ownershipChecks;
    ownershipChecks = new ArrayList<>();
    long key = checks.size() == 1 ? checks.getFirst().switchIndex() + 1 : ReplicatedLog.ALL_KEYS;
    log.read(
        StateClass.OWNERSHIP, key, confirmed -> checks.forEach(check -> finish(check, confirmed)));
  }

  private void finish(OwnershipCheck check, boolean confirmed) {
    Owner owner = owners.getOwner(check.switchIndex());
    if (confirmed && isLocal(owner, log) && owner.epoch() == check.epoch()) {
      log.runWhenVisible(
          StateClass.OWNERSHIP,
          owner.index(),
          () -> toSwitchThread.execute(() -> check.callback().onComplete(true)));
    } else {
      toSwitchThread.execute(() -> check.callback().onComplete(false));
    }
  }

  private void readReservations() {
    List<ReadCallback> callbacks = barrierCallbacks;
    barrierCallbacks = new ArrayList<>();
    log.read(
        StateClass.RESERVATION,
        ReplicatedLog.ALL_KEYS,
        confirmed ->
            toSwitchThread.execute(
                () -> callbacks.forEach(callback -> callback.onComplete(confirmed))));
  }
}
