package org.netquorum.reservation.installation;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.DecisionCause;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.SwitchState;
import org.netquorum.model.SwitchStateTable;
import org.netquorum.reservation.ReservationView;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.Scheduler;

/**
 * Decides what the reply to an applied write says, and when. A reply states only what the log
 * holds, so a write that waits for its installation is answered by the logged confirmation, which
 * need only be committed (journal/acting-on-the-commit.md). State thread only.
 */
public final class InstallTracker implements ReservationTable.Listener {
  /** Receives the content of a reply. */
  public interface Callback {
    /**
     * The reply may be sent once {@code dependencyIndex} is visible.
     *
     * @param view null if the reservation was released while a duplicate write waited, and for a
     *     duplicate release whose record was removed
     */
    void onComplete(@Nullable ReservationView view, long dependencyIndex);
  }

  private static final long CHECK_PERIOD_NANOS = 50_000_000L;

  private static final class Waiter {
    ReservationRecord record;
    long dependencyIndex;

    /**
     * Whether another write has changed the record, whose later revisions are then not this
     * write's.
     */
    boolean isOverwritten;

    final long deadlineNanos;
    final Callback callback;

    Waiter(ReservationRecord record, long dependencyIndex, long deadlineNanos, Callback callback) {
      this.record = record;
      this.dependencyIndex = dependencyIndex;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }
  }

  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final SwitchStateTable switchStates;

  private final Int2ObjectOpenHashMap<List<Waiter>> waitersBySlot = new Int2ObjectOpenHashMap<>();

  public InstallTracker(
      ReservationStateMachine state, Scheduler scheduler, SwitchStateTable switchStates) {
    this.state = state;
    this.scheduler = scheduler;
    this.switchStates = switchStates;

    scheduler.repeat(CHECK_PERIOD_NANOS, this::checkDeadlines);
  }

  /**
   * Calls {@code callback} once with the reply to the write whose decision is being applied. If
   * {@code waitsForInstall}, that is when {@code record} or a rerouted successor is installed,
   * down, replaced by another write or past the deadline.
   *
   * @param index the log index of the decision
   */
  public void awaitReply(
      ReservationRecord record,
      boolean waitsForInstall,
      long index,
      long deadlineNanos,
      Callback callback) {
    Waiter waiter = new Waiter(record, index, deadlineNanos, callback);
    if (!waitsForInstall || record.isConfirmed() || record.phase() == Phase.DOWN) {
      completeWaiter(waiter, record.isConfirmed());
    } else {
      waitersBySlot.computeIfAbsent(record.slot(), _ -> new ArrayList<>(1)).add(waiter);
    }
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    int slot = change.getSlot();
    EncodedRecord before = change.getBefore();
    if (before != null && waitersBySlot.containsKey(slot)) {
      ReservationRecord after = change.decodeAfter();
      // A read that misses a confirmation finds the record unconfirmed, and asks a majority.
      boolean isConfirmation =
          !before.isConfirmed() && (after == null || after.revision() == before.getRevision());
      long index = isConfirmation ? 0 : state.getLastIndex();
      boolean isWrite = change.getCause() == DecisionCause.REQUEST;
      removeWaiters(slot, waiter -> updateWaiter(waiter, after, index, isWrite));
    }
  }

  /** Returns whether the change completed the waiter. */
  private boolean updateWaiter(
      Waiter waiter, @Nullable ReservationRecord after, long index, boolean isWrite) {
    waiter.dependencyIndex = Math.max(waiter.dependencyIndex, index);
    if (waiter.record.phase() == Phase.RELEASED) {
      // The confirmation of a release removes the record, as does the removal of its source.
      return after == null
          && completeWaiter(waiter, !state.isReleaseAbandoned(waiter.record.revision()));
    }
    if (after == null || after.phase() == Phase.RELEASED) {
      return completeWaiter(waiter, false);
    }
    waiter.isOverwritten |= isWrite || isRevisedInPlace(waiter.record, after);
    if (!waiter.isOverwritten) {
      waiter.record = after;
    }
    if (after.phase() == Phase.DOWN) {
      return completeWaiter(waiter, false);
    }
    // A confirmation keeps the confirmed path as the first. If a later write created that path,
    // the ingress may never have used the waiter's.
    return after.confirmedRevision() >= waiter.record.revision()
        && completeWaiter(
            waiter,
            after.legs().stream()
                .allMatch(leg ->
                    !leg.isActive()
                        || leg.paths().getFirst().revision() <= waiter.record.revision()));
  }

  /** Returns whether {@code after} is a new revision with the same paths, unlike a restoration. */
  private static boolean isRevisedInPlace(ReservationRecord before, ReservationRecord after) {
    return after.revision() != before.revision()
        && after.phase() == Phase.ACTIVE
        && after.hasSamePathSince(before)
        && after.listCurrentPaths().size() == before.listCurrentPaths().size();
  }

  @Override
  public void onSnapshotLoaded() {
    for (int slot : waitersBySlot.keySet().toIntArray()) {
      removeWaiters(slot, waiter -> completeWaiter(waiter, false));
    }
  }

  private void checkDeadlines() {
    long nowNanos = scheduler.getNanos();
    for (int slot : waitersBySlot.keySet().toIntArray()) {
      removeWaiters(
          slot,
          waiter ->
              (nowNanos >= waiter.deadlineNanos || isReleaseBlocked(waiter.record))
                  && completeWaiter(waiter, false));
    }
  }

  /** Returns whether the record is released and one of its ingress switches is unreachable. */
  private boolean isReleaseBlocked(ReservationRecord record) {
    return record.phase() == Phase.RELEASED
        && (isUnreachable(record.demand().source())
            || (record.isBidirectional() && isUnreachable(record.demand().destination())));
  }

  private boolean isUnreachable(int switchIndex) {
    return switchStates.getSwitchState(switchIndex) == SwitchState.UNREACHABLE;
  }

  private void removeWaiters(int slot, Predicate<Waiter> isComplete) {
    List<Waiter> waiters = waitersBySlot.get(slot);
    if (waiters != null && waiters.removeIf(isComplete) && waiters.isEmpty()) {
      waitersBySlot.remove(slot);
    }
  }

  /** Returns true, for use in the predicates of {@link #removeWaiters}. */
  private boolean completeWaiter(Waiter waiter, boolean installed) {
    ReservationView view = new ReservationView(waiter.record, state.getInventory(), installed);
    waiter.callback.onComplete(
        view, Math.max(waiter.dependencyIndex, view.inventory().getLogIndex()));
    return true;
  }
}
