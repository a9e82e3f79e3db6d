package org.netquorum.ownership;

import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.ownership.wire.ControllerLoad;

/**
 * Measures this controller's takeovers and delays, by which the leader paces the owner changes that
 * can wait (journal/paced-owner-changes.md). State thread only, unless noted.
 */
final class LoadMonitor {
  /** A takeover without progress ends after this time, since some switches never reconcile. */
  private static final long TAKEOVER_TIMEOUT_NANOS = 3_000_000_000L;

  /** A takeover is large if it has more than this fraction of the controller's switches. */
  private static final int LARGE_TAKEOVER_DIVISOR = 8;

  /** From the append of an entry to its application; several times a commit across a continent. */
  private static final long LATE_COMMIT_NANOS = 500_000_000;

  /** A late commit, an applied entry or a large takeover is reported for this long. */
  private static final long SIGNAL_HOLD_NANOS = 1_000_000_000;

  /**
   * An overloaded controller has half as many switches again as the average, and at least this many
   * more.
   */
  private static final int MIN_SURPLUS_COUNT = 64;

  private static final int SURPLUS_DIVISOR = 2;
  private static final long OVERLOAD_HOLD_NANOS = 5_000_000_000L;

  /**
   * The highest average of about this time counts. When controllers return, all others exceed the
   * new average until the switches have moved back.
   */
  private static final long AVERAGE_HOLD_NANOS = 120_000_000_000L;

  private final ReplicatedLog log;
  private final OwnerTable owners;
  private final BitSet ownedSwitches = new BitSet();
  private IntSupplier reconciledCount = () -> 0;
  private BooleanSupplier isFeedLate = () -> false;
  private volatile ControllerLoad load = ControllerLoad.getDefaultInstance();

  /** Of the last entry that gave this controller a switch, and the last whose takeover ended. */
  private long assignedIndex;

  private long takeoverIndex;
  private int acquiredCount;
  private int minUnreconciledCount;

  /** The switches that earlier takeovers have left unreconciled. */
  private int abandonedCount;

  private long takeoverProgressNanos;

  /** The entry whose commit is being timed, or 0. */
  private long sampledIndex;

  private long sampledNanos;
  private long appliedIndex;
  private long applyingEndNanos = Long.MIN_VALUE;
  private long lateCommitsEndNanos = Long.MIN_VALUE;
  private long largeTakeoverEndNanos = Long.MIN_VALUE;
  private long overloadEndNanos = Long.MIN_VALUE;

  private int maxAverageCount;
  private long maxAverageEndNanos = Long.MIN_VALUE;

  LoadMonitor(ReplicatedLog log, OwnerTable owners) {
    this.log = log;
    this.owners = owners;
  }

  void setSources(IntSupplier reconciledCount, BooleanSupplier isFeedLate) {
    this.reconciledCount = reconciledCount;
    this.isFeedLate = isFeedLate;
  }

  /** Returns the result of the last {@link #updateLoad}. Callable from any thread. */
  ControllerLoad getLoad() {
    return load;
  }

  void onOwnersChanged(int[] switchIndexes, long nowNanos) {
    for (int switchIndex : switchIndexes) {
      Owner owner = owners.getOwner(switchIndex);
      boolean isLocal =
          owner.controllerId() == log.getLocalId() && owner.incarnation() == log.getIncarnation();
      ownedSwitches.set(switchIndex, isLocal);
      if (isLocal) {
        assignedIndex = Math.max(assignedIndex, owner.index());
        acquiredCount++;
        minUnreconciledCount = Integer.MAX_VALUE;
        takeoverProgressNanos = nowNanos;
      }
    }
  }

  void onAppended(long index, long nowNanos) {
    if (sampledIndex <= log.getAppliedIndex()) {
      sampledIndex = index;
      sampledNanos = nowNanos;
    }
  }

  /** The sampled entry may have been truncated. */
  void onLeaderChanged() {
    sampledIndex = 0;
  }

  /** {@code averageCount} is the number of switches per live controller. */
  void updateLoad(BitSet connectedSwitches, int averageCount, long nowNanos) {
    BitSet servedSwitches = (BitSet) ownedSwitches.clone();
    servedSwitches.and(connectedSwitches);
    int servedCount = servedSwitches.cardinality();
    updateTakeover(servedCount, nowNanos);
    if (sampledIndex > log.getAppliedIndex() && nowNanos - sampledNanos > LATE_COMMIT_NANOS) {
      lateCommitsEndNanos = nowNanos + SIGNAL_HOLD_NANOS;
    }
    if (appliedIndex != log.getAppliedIndex()) {
      appliedIndex = log.getAppliedIndex();
      applyingEndNanos = nowNanos + SIGNAL_HOLD_NANOS;
    }
    boolean feedLate = isFeedLate.getAsBoolean();
    // Without a leader it may see no peers, and then has no meaningful average.
    if (log.isReady() && (averageCount >= maxAverageCount || nowNanos >= maxAverageEndNanos)) {
      maxAverageCount = averageCount;
      maxAverageEndNanos = nowNanos + AVERAGE_HOLD_NANOS;
    }
    if (servedCount - maxAverageCount
        < Math.max(MIN_SURPLUS_COUNT, maxAverageCount / SURPLUS_DIVISOR)) {
      overloadEndNanos = Long.MIN_VALUE;
    } else if (feedLate) {
      overloadEndNanos = nowNanos + OVERLOAD_HOLD_NANOS;
    }
    load =
        ControllerLoad.newBuilder()
            .setTakeoverIndex(takeoverIndex)
            .setInLargeTakeover(nowNanos < largeTakeoverEndNanos)
            .setFeedLate(feedLate)
            .setCommitsLate(nowNanos < lateCommitsEndNanos)
            .setOverloaded(nowNanos < overloadEndNanos)
            .setLagging(!log.isReady() && nowNanos < applyingEndNanos)
            .build();
  }

  private void updateTakeover(int servedCount, long nowNanos) {
    int unreconciledCount = Math.max(0, servedCount - reconciledCount.getAsInt());
    if (unreconciledCount < minUnreconciledCount) {
      minUnreconciledCount = unreconciledCount;
      takeoverProgressNanos = nowNanos;
    }
    if (acquiredCount == 0) {
      abandonedCount = Math.min(abandonedCount, unreconciledCount);
    } else if (unreconciledCount <= abandonedCount
        || nowNanos - takeoverProgressNanos >= TAKEOVER_TIMEOUT_NANOS) {
      abandonedCount = unreconciledCount;
      takeoverIndex = assignedIndex;
      acquiredCount = 0;
    } else if (acquiredCount > servedCount / LARGE_TAKEOVER_DIVISOR) {
      largeTakeoverEndNanos = nowNanos + SIGNAL_HOLD_NANOS;
    }
  }
}
