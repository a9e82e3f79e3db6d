package org.netquorum.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.FrontierNotice;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.model.Scheduler;

/**
 * The commit index, the visible index of each class, and the application of committed entries.
 *
 * <p>The commit index always needs a majority and decides what is applied. A visible index needs
 * the class's write quorum and decides what may be answered.
 */
final class Frontiers {
  private static final long APPLY_SLICE_NANOS = 10 * Timing.MILLISECOND;
  private static final long APPLY_PAUSE_NANOS = 100_000;

  private record Waiter(long index, long sequence, Runnable action) {}

  private final Scheduler scheduler;
  private final LocalLog log;
  private final Confirmation confirmation;
  private final long cacheBytes;
  private final Pacer applyPacer;
  private final long[] knownVisibleIndexes = new long[StrongClasses.COUNT];
  private final List<PriorityQueue<Waiter>> waiters = new ArrayList<>();
  private List<StateMachine> machines = List.of();
  private Runnable progressListener = () -> {};
  private long commitIndex;
  private long appliedIndex;
  private long appliedBytes;
  private long waiterCount;
  private boolean suspended;

  Frontiers(Scheduler scheduler, LocalLog log, Confirmation confirmation, long cacheBytes) {
    this.scheduler = scheduler;
    this.log = log;
    this.confirmation = confirmation;
    this.cacheBytes = cacheBytes;
    applyPacer = new Pacer(scheduler, () -> 0, this::applyCommitted);
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      waiters.add(
          new PriorityQueue<>(
              Comparator.comparingLong(Waiter::index).thenComparingLong(Waiter::sequence)));
    }
  }

  void start(List<StateMachine> stateMachines, Runnable listener) {
    machines = stateMachines;
    progressListener = listener;
  }

  List<StateMachine> getMachines() {
    return machines;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the size of the entries applied since boot. */
  long getAppliedBytes() {
    return appliedBytes;
  }

  /** Returns whether more committed entries wait to be applied than the cache should hold. */
  boolean isBacklogged() {
    EntryCache cache = log.getCache();
    return cache.getBytesAfter(appliedIndex) - cache.getBytesAfter(commitIndex) > cacheBytes;
  }

  long getVisibleIndex(int stateClass) {
    return Math.min(knownVisibleIndexes[stateClass], appliedIndex);
  }

  /** Returns the visible index without regard to what is applied, or even stored, here. */
  long getKnownVisibleIndex(int stateClass) {
    return knownVisibleIndexes[stateClass];
  }

  /** Returns the frontiers for a peer; {@code verifiedIndex} ends what equals the leader's log. */
  FrontierNotice createNotice(long verifiedIndex) {
    FrontierNotice.Builder notice =
        FrontierNotice.newBuilder().setCommitIndex(Math.min(commitIndex, verifiedIndex));
    for (long visibleIndex : knownVisibleIndexes) {
      notice.addVisibleIndexes(visibleIndex);
    }
    return notice.build();
  }

  void advanceCommitIndex(long index) {
    if (index > commitIndex) {
      commitIndex = index;
      updateConfirmation();
      applyPacer.requestRun();
    }
  }

  void advanceVisibleIndex(int stateClass, long index) {
    if (index > knownVisibleIndexes[stateClass]) {
      knownVisibleIndexes[stateClass] = index;
      applyPacer.requestRun();
    }
  }

  void updateConfirmation() {
    LogPosition committed = log.getPosition(Math.min(commitIndex, log.getDurableIndex()));
    confirmation.confirmThrough(committed, log.getCurrentTerm(), applyPacer::requestRun);
  }

  void runWhenVisible(int stateClass, long index, Runnable action) {
    if (index <= getVisibleIndex(stateClass)) {
      action.run();
    } else {
      waiters.get(stateClass).add(new Waiter(index, waiterCount++, action));
    }
  }

  /** Stops applying entries, while a snapshot is about to replace the state. */
  void suspend() {
    suspended = true;
  }

  /** Resumes applying entries; the state includes at least those through {@code index}. */
  void resumeAfter(long index) {
    suspended = false;
    commitIndex = Math.max(commitIndex, index);
    appliedIndex = Math.max(appliedIndex, index);
    applyPacer.requestRun();
  }

  private void applyCommitted() {
    long deadlineNanos = scheduler.getNanos() + APPLY_SLICE_NANOS;
    while (!suspended && appliedIndex < commitIndex) {
      LogEntry entry = log.getCache().getEntry(++appliedIndex);
      appliedBytes += EntryCache.getSizeBytes(entry);
      EntryPayload payload = WireCodec.parseStoredPayload(entry);
      if (payload.hasCommand()) {
        Command command = payload.getCommand();
        machines.get(command.getStateClass()).apply(appliedIndex, command.getBody());
      }
      if (appliedIndex % 16 == 0 && scheduler.getNanos() > deadlineNanos) {
        // A timer, unlike an immediate task, lets the thread read its sockets first.
        scheduler.schedule(APPLY_PAUSE_NANOS, applyPacer::requestRun);
        break;
      }
    }
    log.getCache().evict(Math.min(appliedIndex, log.getDurableIndex()), cacheBytes);
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      PriorityQueue<Waiter> queue = waiters.get(stateClass);
      while (!queue.isEmpty() && queue.element().index() <= getVisibleIndex(stateClass)) {
        queue.remove().action().run();
      }
    }
    progressListener.run();
  }
}
