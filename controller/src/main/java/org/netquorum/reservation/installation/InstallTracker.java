package org.netquorum.reservation.installation;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.NoticeListener;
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
 * Decides what the reply to an applied write says, and when. A write that waits for its
 * installation is answered by the ingress owner's direct notice or by the logged confirmation,
 * whichever comes first. State thread only, unless a method says otherwise.
 */
public final class InstallTracker implements ReservationTable.Listener, NoticeListener {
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
     * Whether another write has resized the record, whose later revisions are then not this
     * write's.
     */
    boolean isResized;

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
  private final NoticeBarrier barrier;
  private final FreedBandwidth freedBandwidth = new FreedBandwidth();
  private final Int2ObjectOpenHashMap<List<Waiter>> waitersBySlot = new Int2ObjectOpenHashMap<>();

  /** By slot: the revision of a notice that arrived before this replica applied the revision. */
  private final Int2LongOpenHashMap earlyNotices = new Int2LongOpenHashMap();

  public InstallTracker(
      ReservationStateMachine state,
      Scheduler scheduler,
      SwitchStateTable switchStates,
      NoticeBarrier barrier) {
    this.state = state;
    this.scheduler = scheduler;
    this.switchStates = switchStates;
    this.barrier = barrier;
    scheduler.repeat(CHECK_PERIOD_NANOS, this::checkDeadlines);
  }

  /**
   * Calls {@code callback} at most once with the reply to the write whose decision is being
   * applied. Only a write that did not create the revision can remain without a call, if no
   * supersession commits.
   *
   * @param createdRevision whether this decision created the revision of {@code record}. If it did
   *     not, a notice may already have answered an earlier call, and this one waits like a read.
   * @param index the log index of the decision
   */
  public void awaitReply(
      ReservationRecord record,
      boolean createdRevision,
      boolean waitsForInstall,
      long index,
      long deadlineNanos,
      Callback callback) {
    if (createdRevision || record.noticeRevision() != record.revision()) {
      startWaiter(new Waiter(record, index, deadlineNanos, callback), waitsForInstall);
      return;
    }
    int slot = record.slot();
    Runnable resumeReply =
        () -> {
          ReservationRecord current = findSuccessor(record);
          if (current == null) {
            callback.onComplete(
                null, Math.max(state.getLastIndex(), state.getLastWriteIndex(record.id())));
          } else {
            startWaiter(
                new Waiter(
                    current, Math.max(index, current.modifiedIndex()), deadlineNanos, callback),
                waitsForInstall);
          }
        };
    if (record.phase() == Phase.RELEASED) {
      barrier.awaitReleases(slot, slot + 1, resumeReply);
    } else {
      barrier.awaitStates(slot, slot + 1, () -> scheduler.getNanos() >= deadlineNanos, resumeReply);
    }
  }

  /** Returns the current version of {@code record}, unless that was released or removed since. */
  private @Nullable ReservationRecord findSuccessor(ReservationRecord record) {
    ReservationRecord current = state.getRecord(record.slot());
    return current != null
            && current.createdRevision() == record.createdRevision()
            && (current.phase() == Phase.RELEASED) == (record.phase() == Phase.RELEASED)
        ? current
        : null;
  }

  /**
   * Calls {@code callback} with {@code record}, or a rerouted or superseding successor, once it is
   * installed, down, replaced by another write or past the deadline. Unlike {@link #awaitReply}, it
   * does not make the view consistent with earlier replies.
   */
  public void awaitInstall(
      ReservationRecord record, long index, long deadlineNanos, Callback callback) {
    startWaiter(new Waiter(record, index, deadlineNanos, callback), /* waitsForInstall= */ true);
  }

  /**
   * Returns the bandwidth on a directed link that this controller's replies have reported as free,
   * and that its replica still books. Callable from any thread.
   */
  public long getFreedMbps(int link) {
    return freedBandwidth.getFreedMbps(link);
  }

  private void startWaiter(Waiter waiter, boolean waitsForInstall) {
    ReservationRecord record = waiter.record;
    if (!waitsForInstall || record.isSettled() || record.phase() == Phase.DOWN) {
      completeWaiter(waiter, record.isSettled());
    } else if (earlyNotices.get(record.slot()) == record.revision()) {
      completeOnNotice(waiter);
    } else {
      waitersBySlot.computeIfAbsent(record.slot(), _ -> new ArrayList<>(1)).add(waiter);
    }
  }

  @Override
  public void onNotice(int slot, long revision) {
    if (revision > state.getLastSequence()) {
      earlyNotices.put(slot, revision);
    } else {
      removeWaiters(
          slot, waiter -> waiter.record.revision() == revision && completeOnNotice(waiter));
    }
  }

  /** Returns true, for use in the predicates of {@link #removeWaiters}. */
  private boolean completeOnNotice(Waiter waiter) {
    ReservationRecord record = waiter.record;
    if (record.noticeRevision() != record.revision()) {
      throw new IllegalStateException(
          "received a notice for revision "
              + record.revision()
              + " in slot "
              + record.slot()
              + ", but readers wait only for revision "
              + record.noticeRevision());
    }
    if (!waiter.isResized) {
      freedBandwidth.addRecord(record, state.getInventory().getDirectedLinkCount());
    }
    return completeWaiter(waiter, true);
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    int slot = change.getSlot();
    freedBandwidth.removeRecord(slot);
    if (change.getBefore() != null && waitersBySlot.containsKey(slot)) {
      ReservationRecord after = change.decodeAfter();
      removeWaiters(slot, waiter -> updateWaiter(waiter, after));
    }
  }

  /** Returns whether the change completed the waiter. */
  private boolean updateWaiter(Waiter waiter, @Nullable ReservationRecord after) {
    waiter.dependencyIndex = Math.max(waiter.dependencyIndex, state.getLastIndex());
    if (waiter.record.phase() == Phase.RELEASED) {
      // The confirmation of a release removes the record.
      return after == null && completeWaiter(waiter, true);
    }
    if (after == null || after.phase() == Phase.RELEASED) {
      return completeWaiter(waiter, false);
    }
    waiter.isResized |= isResize(waiter.record, after);
    if (!waiter.isResized) {
      waiter.record = after;
    }
    if (after.phase() == Phase.DOWN) {
      return completeWaiter(waiter, false);
    }
    // A confirmation keeps the confirmed path as the first. If a later resize created that path,
    // the ingress may never have used the waiter's.
    return after.retiredRevision() >= waiter.record.revision()
        && completeWaiter(waiter, after.paths().getFirst().revision() <= waiter.record.revision());
  }

  /**
   * A resize to the same bandwidth differs from a reroute in that it adds no path, and from a
   * supersession in that it names no superseded revision.
   */
  private static boolean isResize(ReservationRecord before, ReservationRecord after) {
    return after.bandwidthMbps() != before.bandwidthMbps()
        || (after.revision() != before.revision()
            && after.phase() == Phase.ACTIVE
            && after.supersededRevision() == 0
            && after.paths().getLast().revision() != after.revision());
  }

  @Override
  public void onSnapshotLoaded() {
    freedBandwidth.removeAllRecords();
    for (int slot : waitersBySlot.keySet().toIntArray()) {
      removeWaiters(slot, waiter -> completeWaiter(waiter, false));
    }
  }

  private void checkDeadlines() {
    long lastSequence = state.getLastSequence();
    earlyNotices.values().removeIf((long revision) -> revision <= lastSequence);
    long nowNanos = scheduler.getNanos();
    for (int slot : waitersBySlot.keySet().toIntArray()) {
      removeWaiters(
          slot,
          waiter ->
              (nowNanos >= waiter.deadlineNanos || isReleaseBlocked(waiter.record))
                  && completeWaiter(waiter, false));
    }
  }

  /** Returns whether the record is released and its ingress switch is unreachable. */
  private boolean isReleaseBlocked(ReservationRecord record) {
    return record.phase() == Phase.RELEASED
        && switchStates.getSwitchState(record.demand().source()) == SwitchState.UNREACHABLE;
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
