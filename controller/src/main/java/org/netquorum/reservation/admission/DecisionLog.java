package org.netquorum.reservation.admission;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.BlockLog;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.DecisionCause;
import org.netquorum.reservation.state.BlockWriter;
import org.netquorum.reservation.state.DecisionContext;
import org.netquorum.reservation.state.ReplicaState;
import org.netquorum.runtime.Pacer;
import org.netquorum.runtime.Scheduler;

/**
 * The decisions of one leadership. Each is applied to admission's state at once, and the decisions
 * of one batch of events, or of one {@link BlockLog#getBlockIntervalNanos}, form one block.
 */
final class DecisionLog {
  /** A block ends with the decision that reaches this size, or this number of keys. */
  private static final int BLOCK_BYTES = 128 << 10;

  private static final int BLOCK_KEY_COUNT = BLOCK_BYTES / Long.BYTES;

  /** Leaves room for the largest decision. */
  private static final int ATOMIC_BLOCK_BYTES = BlockLog.MAX_BODY_BYTES * 3 / 4;

  /** A block gets its index later. No rule reads the log indexes in admission's state. */
  private static final long UNKNOWN_LOG_INDEX = 0;

  private final @Nullable BlockLog blockLog;
  private final Runnable requestAppend;
  private final InstantSource clock;
  private final ReplicaState state;
  private final long term;
  private final BlockWriter writer = new BlockWriter();
  private final LongArrayList keys = new LongArrayList();
  private long predecessorId;
  private long nextSequence;
  private long decisionCount;
  private boolean hasOpenBlock;
  private boolean isAtomic;
  private boolean isClosed;

  /** {@code state} must include the whole tail of {@code leadership}. */
  DecisionLog(
      BlockLog blockLog,
      Scheduler scheduler,
      InstantSource clock,
      BlockLog.Leadership leadership,
      ReplicaState state) {
    this.blockLog = blockLog;
    requestAppend =
        new Pacer(scheduler, blockLog::getBlockIntervalNanos, this::appendBlock)::requestRun;
    this.clock = clock;
    this.state = state;
    term = leadership.term();
    predecessorId = leadership.predecessorId();
    // The revisions of release 0.1.0 are log indexes. A cluster that is restored from a backup
    // starts at an index above every revision that the original cluster can have issued.
    nextSequence = Math.max(state.getLastSequence(), leadership.lastIndex()) + 1;
  }

  private DecisionLog(ReplicaState state) {
    this.state = state;
    blockLog = null;
    requestAppend = () -> {};
    clock = InstantSource.fixed(Instant.EPOCH);
    term = 0;
    nextSequence = state.getLastSequence() + 1;
  }

  /** Returns a log whose decisions only change {@code state}. */
  static DecisionLog createDetached(ReplicaState state) {
    return new DecisionLog(state);
  }

  /** Returns the state after all decisions so far, committed or not. */
  ReplicaState getState() {
    return state;
  }

  /** See {@link BlockLog#isWritable}. */
  boolean isWritable() {
    return blockLog == null || blockLog.isWritable();
  }

  long getDecisionCount() {
    return decisionCount;
  }

  /** Returns the writer of the next decision, which the caller must end. */
  BlockWriter getWriter() {
    if (!hasOpenBlock) {
      hasOpenBlock = true;
      writer.startBlock(nextSequence, state.computeNextTimeMillis(clock.millis()));
      requestAppend.run();
    }
    return writer;
  }

  /** Declares that the next decision may change the result of a read of {@code key}. */
  void addKey(long key) {
    keys.add(key);
  }

  /** Logs {@code committedVersion} if it exceeds the cluster version of the state. */
  void raiseVersion(int committedVersion) {
    if (committedVersion > state.getClusterVersion()) {
      addKey(ReplicatedLog.ALL_KEYS);
      getWriter().addRaiseVersion(committedVersion);
      endDecision();
    }
  }

  /** Ends a decision of {@code pending}, whose origin and caller are its actor. */
  void endDecision(DecisionCause cause, PendingProposal pending) {
    endDecision(pending.createContext(cause, DecisionContext.NO_LINK));
  }

  /** Ends a decision that nobody proposed. */
  void endDecision() {
    endDecision(new DecisionContext(DecisionCause.MAINTENANCE, DecisionContext.NO_LINK, 0, 0));
  }

  void endDecision(DecisionContext context) {
    state.applyDecision(writer.endDecision(context), UNKNOWN_LOG_INDEX);
    nextSequence++;
    decisionCount++;
    appendFullBlock();
  }

  /**
   * Puts the decisions of {@code task} into one block, so that all or none of them commit. Beyond
   * {@link #ATOMIC_BLOCK_BYTES}, further blocks follow.
   */
  <T extends @Nullable Object> T runAtomically(Supplier<T> task) {
    isAtomic = true;
    T result = task.get();
    isAtomic = false;
    appendFullBlock();
    return result;
  }

  private void appendFullBlock() {
    if (isAtomic
        ? writer.getByteCount() >= ATOMIC_BLOCK_BYTES
        : writer.getByteCount() >= BLOCK_BYTES || keys.size() >= BLOCK_KEY_COUNT) {
      appendBlock();
    }
  }

  /** Discards the open block, and the decisions that searches and timers still make. */
  void close() {
    isClosed = true;
  }

  boolean isClosed() {
    return isClosed;
  }

  private void appendBlock() {
    if (hasOpenBlock && !isClosed && blockLog != null) {
      long[] blockKeys =
          keys.size() > BlockLog.MAX_KEY_COUNT
              ? new long[] {ReplicatedLog.ALL_KEYS}
              : keys.toLongArray();
      predecessorId = blockLog.append(term, predecessorId, blockKeys, writer.finishBlock());
    }
    hasOpenBlock = false;
    keys.clear();
  }
}
