package org.netquorum.reservation.installation;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.EncodedRecord;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationTable;
import org.netquorum.reservation.state.LinkBookings;
import org.netquorum.reservation.state.ReservationStateMachine;
import org.netquorum.runtime.Scheduler;

/**
 * Delays a reply that could contradict what a direct notice has told another caller
 * (journal/direct-notices.md, model/notices.pml). State thread only.
 *
 * <p>A record has an <em>open notice</em> while a notice may answer its current revision and the
 * log has no confirmation of that revision. Its writer may then already have the reply {@code
 * INSTALLED}, so a later read must not say {@code COMMITTED}. The read waits for the confirmation
 * or for a later revision. After a timeout it creates such a revision itself, by a supersession.
 *
 * <p>A caller enters the barrier when the local state includes every decision that was visible at
 * the start of its call. It waits only for the notices that are open at that moment: a later one
 * answers a write that is concurrent with the call.
 */
public final class NoticeBarrier implements ReservationTable.Listener {
  /** About twice the time that an installation and a commit take across a continent. */
  public static final long SUPERSESSION_TIMEOUT_NANOS = 250_000_000L;

  /**
   * How long a call waits for bandwidth that a notice may have reported as free. Only a switch's
   * confirmation frees bandwidth, so no supersession can end this wait.
   */
  public static final long RELEASE_TIMEOUT_NANOS = 4 * SUPERSESSION_TIMEOUT_NANOS;

  private record SlotRange(int firstSlot, int endSlot) {}

  private final ReservationStateMachine state;
  private final Scheduler scheduler;
  private final SupersessionProposer proposer;
  private final Int2ObjectOpenHashMap<Set<Wait>> waitsBySlot = new Int2ObjectOpenHashMap<>();
  private final Set<PageRead<?>> pageReads = new LinkedHashSet<>();

  /** The readers of one range share one proposal per timeout. */
  private final Set<SlotRange> proposedRanges = new HashSet<>();

  /** A call has waited the whole timeout for the releases up to this sequence number. */
  private long expiredSequence;

  public NoticeBarrier(
      ReservationStateMachine state, Scheduler scheduler, SupersessionProposer proposer) {
    this.state = state;
    this.scheduler = scheduler;
    this.proposer = proposer;
  }

  /**
   * Runs {@code action} once none of the notices is open that are open now in the slots from {@code
   * firstSlot} up to but excluding {@code endSlot}. The action then reads the current state.
   *
   * @param isAbandoned ends the wait without {@code action}, which matters when there is no quorum
   */
  public void awaitStates(
      int firstSlot, int endSlot, BooleanSupplier isAbandoned, Runnable action) {
    StateWait wait = new StateWait(new SlotRange(firstSlot, endSlot), action);
    if (wait.isComplete()) {
      action.run();
    } else {
      supersedeAfterTimeout(wait, isAbandoned);
    }
  }

  private void supersedeAfterTimeout(StateWait wait, BooleanSupplier isAbandoned) {
    scheduler.schedule(
        SUPERSESSION_TIMEOUT_NANOS,
        () -> {
          if (isAbandoned.getAsBoolean()) {
            wait.cancelWait();
          } else if (!wait.isComplete()) {
            proposeSupersession(wait.getRemainingRange());
            supersedeAfterTimeout(wait, isAbandoned);
          }
        });
  }

  /**
   * Passes to {@code action} a snapshot of a range of slots in which every open notice has since
   * been confirmed. Unlike {@link #awaitStates}, it gives states that all held at one moment.
   *
   * @param captureSnapshot copies current records from {@code firstSlot}, and stops at or before
   *     the given slot; it may be called repeatedly
   * @param getEndSlot returns the first slot that a snapshot does not cover
   */
  public <T> void readPage(
      int firstSlot,
      IntFunction<T> captureSnapshot,
      ToIntFunction<T> getEndSlot,
      BooleanSupplier isAbandoned,
      Consumer<T> action) {
    PageRead<T> read = new PageRead<>(firstSlot, captureSnapshot, getEndSlot, action);
    pageReads.add(read);
    read.takeSnapshot();
    if (pageReads.contains(read)) {
      supersedePageAfterTimeout(read, isAbandoned);
    }
  }

  private void supersedePageAfterTimeout(PageRead<?> read, BooleanSupplier isAbandoned) {
    scheduler.schedule(
        SUPERSESSION_TIMEOUT_NANOS,
        () -> {
          if (isAbandoned.getAsBoolean()) {
            read.cancelWait();
            pageReads.remove(read);
          } else if (pageReads.contains(read)) {
            proposeSupersession(read.range);
            supersedePageAfterTimeout(read, isAbandoned);
          }
        });
  }

  /**
   * Runs {@code action} once the log has freed the bandwidth on {@code links} that a notice may
   * have reported as free, or after {@link #RELEASE_TIMEOUT_NANOS}. An ingress that never confirms
   * delays only the calls that start before the first such timeout.
   */
  public void awaitReleases(int[] links, Runnable action) {
    LinkBookings bookings = state.getBookings();
    IntSet retiringLinks = new IntOpenHashSet();
    for (int link : links) {
      if (bookings.getBookedMbps(link) > bookings.getReservedMbps(link)) {
        retiringLinks.add(link);
      }
    }
    ReleaseWait wait = new ReleaseWait(action);
    if (!retiringLinks.isEmpty()) {
      state
          .getState()
          .forEachRetiringRecord(
              retiringLinks,
              record -> {
                if (hasRecentRelease(record)) {
                  wait.addRecord(record);
                }
              });
    }
    startWait(wait);
  }

  /** Like {@link #awaitReleases(int[], Runnable)}, for the records of a range of slots. */
  void awaitReleases(int firstSlot, int endSlot, Runnable action) {
    ReleaseWait wait = new ReleaseWait(action);
    wait.addRecords(new SlotRange(firstSlot, endSlot), this::hasRecentRelease);
    startWait(wait);
  }

  private boolean hasRecentRelease(EncodedRecord record) {
    return record.hasRetiringBandwidth() && record.getNoticeRevision() > expiredSequence;
  }

  private void startWait(ReleaseWait wait) {
    if (wait.isComplete()) {
      wait.action.run();
    } else {
      scheduler.schedule(RELEASE_TIMEOUT_NANOS, wait::expireWait);
    }
  }

  /** Like {@link #awaitReleases(int[], Runnable)}, for all links. */
  public void awaitAllReleases(Runnable action) {
    awaitReleases(0, state.getSlotLimit(), action);
  }

  private void proposeSupersession(SlotRange range) {
    if (proposedRanges.add(range)) {
      scheduler.schedule(SUPERSESSION_TIMEOUT_NANOS / 2, () -> proposedRanges.remove(range));
      proposer.proposeSupersession(range.firstSlot(), range.endSlot());
    }
  }

  @Override
  public void onRecordChanged(RecordChange change) {
    if (!waitsBySlot.isEmpty()) {
      updateWaits(change.getSlot());
    }
  }

  /** No record of the range has an open notice until the next decision, so a page is read here. */
  @Override
  public void onRangeSuperseded(int firstSlot, int endSlot) {
    for (PageRead<?> read : List.copyOf(pageReads)) {
      if (firstSlot <= read.range.firstSlot() && read.range.endSlot() <= endSlot) {
        read.takeSnapshot();
      }
    }
  }

  @Override
  public void onSnapshotLoaded() {
    for (int slot : waitsBySlot.keySet().toIntArray()) {
      updateWaits(slot);
    }
  }

  private void updateWaits(int slot) {
    Set<Wait> waits = waitsBySlot.get(slot);
    if (waits != null) {
      ReservationRecord current = state.getRecord(slot);
      List.copyOf(waits).forEach(wait -> wait.updateRecord(slot, current));
    }
  }

  /** Waits for a fixed set of records, and then runs its action between two blocks of decisions. */
  private abstract class Wait {
    /** By slot: the notice revision of each record that is not yet resolved. */
    final Int2LongOpenHashMap revisions = new Int2LongOpenHashMap(1);

    final Runnable action;

    Wait(Runnable action) {
      this.action = action;
    }

    /** Returns whether {@code current} ends the wait for the notice of {@code revision}. */
    abstract boolean resolveRecord(long revision, @Nullable ReservationRecord current);

    final boolean isComplete() {
      return revisions.isEmpty();
    }

    /** Thousands of records have a notice under load, so this scan decodes none of them. */
    final void addRecords(SlotRange range, Predicate<EncodedRecord> isAwaited) {
      for (int slot = state.findNextNoticeSlot(range.firstSlot());
          slot >= 0 && slot < range.endSlot();
          slot = state.findNextNoticeSlot(slot + 1)) {
        EncodedRecord record = Objects.requireNonNull(state.getState().viewRecord(slot));
        if (isAwaited.test(record)) {
          addRecord(record);
        }
      }
    }

    final void addRecord(EncodedRecord record) {
      revisions.put(record.getSlot(), record.getNoticeRevision());
      waitsBySlot.computeIfAbsent(record.getSlot(), _ -> new LinkedHashSet<>(1)).add(this);
    }

    final void updateRecord(int slot, @Nullable ReservationRecord current) {
      if (resolveRecord(revisions.get(slot), current)) {
        removeRecord(slot);
        if (isComplete()) {
          scheduler.execute(action);
        }
      }
    }

    final void cancelWait() {
      for (int slot : revisions.keySet().toIntArray()) {
        removeRecord(slot);
      }
    }

    private void removeRecord(int slot) {
      revisions.remove(slot);
      Set<Wait> waits = waitsBySlot.get(slot);
      waits.remove(this);
      if (waits.isEmpty()) {
        waitsBySlot.remove(slot);
      }
    }
  }

  /** Waits until each open notice of a range is confirmed, or its revision is replaced. */
  private final class StateWait extends Wait {
    boolean areAllConfirmed = true;

    StateWait(SlotRange range, Runnable action) {
      super(action);
      addRecords(range, EncodedRecord::hasOpenNotice);
    }

    @Override
    boolean resolveRecord(long revision, @Nullable ReservationRecord current) {
      if (current != null && current.revision() == revision) {
        return current.isSettled();
      }
      areAllConfirmed = false;
      return true;
    }

    SlotRange getRemainingRange() {
      IntSummaryStatistics slots = revisions.keySet().intStream().summaryStatistics();
      return new SlotRange(slots.getMin(), slots.getMax() + 1);
    }
  }

  /** Waits until each record is settled or removed; only that lowers the booking of a path. */
  private final class ReleaseWait extends Wait {
    private final long startSequence = state.getLastSequence();

    ReleaseWait(Runnable action) {
      super(action);
    }

    @Override
    boolean resolveRecord(long revision, @Nullable ReservationRecord current) {
      return current == null || current.isSettled();
    }

    void expireWait() {
      if (!isComplete()) {
        expiredSequence = Math.max(expiredSequence, startSequence);
        cancelWait();
        action.run();
      }
    }
  }

  /**
   * A page that waits on a fixed snapshot. If a revision of the snapshot is replaced before its
   * confirmation, its state is unknown, and the page takes a new snapshot. The supersession of the
   * whole range bounds these repetitions.
   */
  private final class PageRead<T> {
    /** The range never grows, so a supersession that was proposed for it still covers it. */
    SlotRange range;

    private final IntFunction<T> captureSnapshot;
    private final ToIntFunction<T> getEndSlot;
    private final Consumer<T> action;
    private @Nullable StateWait wait;
    private int snapshotCount;

    PageRead(
        int firstSlot,
        IntFunction<T> captureSnapshot,
        ToIntFunction<T> getEndSlot,
        Consumer<T> action) {
      range = new SlotRange(firstSlot, Integer.MAX_VALUE);
      this.captureSnapshot = captureSnapshot;
      this.getEndSlot = getEndSlot;
      this.action = action;
    }

    void takeSnapshot() {
      cancelWait();
      T snapshot = captureSnapshot.apply(range.endSlot());
      range =
          new SlotRange(
              range.firstSlot(), Math.min(range.endSlot(), getEndSlot.applyAsInt(snapshot)));
      int snapshotNumber = ++snapshotCount;
      wait = new StateWait(range, () -> checkSnapshot(snapshot, snapshotNumber));
      if (wait.isComplete()) {
        checkSnapshot(snapshot, snapshotNumber);
      }
    }

    private void checkSnapshot(T snapshot, int snapshotNumber) {
      if (snapshotNumber != snapshotCount || !pageReads.contains(this)) {
        return;
      }
      if (Objects.requireNonNull(wait).areAllConfirmed) {
        pageReads.remove(this);
        action.accept(snapshot);
      } else {
        takeSnapshot();
      }
    }

    void cancelWait() {
      if (wait != null) {
        wait.cancelWait();
      }
    }
  }
}
