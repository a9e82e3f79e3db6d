package org.netquorum.consensus.replica;

import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.log.EntryCache;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.wire.FrontierNotice;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.runtime.Pacer;
import org.netquorum.runtime.Scheduler;

/**
 * The commit index, the visible index of each class, and the delivery of committed entries to the
 * state thread.
 *
 * <p>The commit index always needs a majority and decides what is applied. A visible index needs
 * the class's write quorum and decides what may be answered.
 */
public final class CommitTracker {
  private final StateChannel state;
  private final LocalLog log;
  private final RecoveryState recoveryState;
  private final ConsensusOptions.Limits limits;
  private final Pacer deliveryPacer;
  private final long[] knownVisibleIndexes = new long[StrongClasses.COUNT];
  private Runnable progressListener = () -> {};
  private Runnable applyListener = () -> {};
  private long commitIndex;
  private long deliveredIndex;
  private long deliveredBytes;
  private long appliedIndex;
  private boolean suspended;

  public CommitTracker(
      Scheduler scheduler,
      StateChannel state,
      LocalLog log,
      RecoveryState recoveryState,
      ConsensusOptions.Limits limits) {
    this.state = state;
    this.log = log;
    this.recoveryState = recoveryState;
    this.limits = limits;
    deliveryPacer = new Pacer(scheduler, () -> 0, this::deliverCommitted);
  }

  /**
   * {@code onProgress} follows each delivery and each advance of a visible index, and {@code
   * onApplied} each advance of the applied index.
   */
  public void setListeners(Runnable onProgress, Runnable onApplied) {
    progressListener = onProgress;
    applyListener = onApplied;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the last entry that was sent to the state thread; see {@link StateChannel}. */
  public long getDeliveredIndex() {
    return deliveredIndex;
  }

  /** Returns the last entry that the state thread is known to need no longer. */
  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the size of the entries delivered since boot. */
  public long getDeliveredBytes() {
    return deliveredBytes;
  }

  /** Returns whether more committed entries wait to be applied than the cache should hold. */
  public boolean isBacklogged() {
    return getUnappliedBytes(commitIndex) > limits.cacheBytes();
  }

  public long getVisibleIndex(int stateClass) {
    return Math.min(knownVisibleIndexes[stateClass], deliveredIndex);
  }

  /** Returns the visible index without regard to what is applied, or even stored, here. */
  public long getKnownVisibleIndex(int stateClass) {
    return knownVisibleIndexes[stateClass];
  }

  /**
   * Returns the commit and visible indexes for a peer; {@code verifiedIndex} ends what equals the
   * leader's log.
   */
  public FrontierNotice createNotice(long verifiedIndex) {
    FrontierNotice.Builder notice =
        FrontierNotice.newBuilder().setCommitIndex(Math.min(commitIndex, verifiedIndex));
    for (long visibleIndex : knownVisibleIndexes) {
      notice.addVisibleIndexes(visibleIndex);
    }
    return notice.build();
  }

  public void advanceCommitIndex(long index) {
    if (index > commitIndex) {
      commitIndex = index;
      updateConfirmation();
      deliveryPacer.requestRun();
    }
  }

  public void advanceVisibleIndex(int stateClass, long index) {
    if (index > knownVisibleIndexes[stateClass]) {
      knownVisibleIndexes[stateClass] = index;
      deliveryPacer.requestRun();
    }
  }

  public void updateConfirmation() {
    LogPosition committed = log.getPosition(Math.min(commitIndex, log.getDurableIndex()));
    recoveryState.confirmThrough(committed, log.getCurrentTerm(), deliveryPacer::requestRun);
  }

  /** Stops delivering entries, while a snapshot is about to replace the state. */
  public void suspend() {
    suspended = true;
  }

  /** Resumes delivering entries; the state includes at least those through {@code index}. */
  public void resumeAfter(long index) {
    suspended = false;
    commitIndex = Math.max(commitIndex, index);
    deliveredIndex = Math.max(deliveredIndex, index);
    appliedIndex = Math.max(appliedIndex, index);
    deliveryPacer.requestRun();
  }

  private void deliverCommitted() {
    long previousIndex = deliveredIndex;
    while (!suspended
        && deliveredIndex < commitIndex
        && getUnappliedBytes(deliveredIndex) < limits.getWindowBytes()) {
      LogEntry entry = log.getCache().getEntry(++deliveredIndex);
      deliveredBytes += EntryCache.getSizeBytes(entry);
      state.deliverEntry(entry);
    }
    long index = deliveredIndex;
    if (index > previousIndex) {
      state.runWhenProcessed(() -> recordApplied(index));
    }
    progressListener.run();
  }

  private void recordApplied(long index) {
    appliedIndex = Math.max(appliedIndex, index);
    log.getCache().evict(Math.min(appliedIndex, log.getDurableIndex()), limits.cacheBytes());
    if (deliveredIndex < commitIndex) {
      deliveryPacer.requestRun();
    }
    applyListener.run();
  }

  private long getUnappliedBytes(long throughIndex) {
    EntryCache cache = log.getCache();
    return cache.getBytesAfter(appliedIndex) - cache.getBytesAfter(throughIndex);
  }
}
