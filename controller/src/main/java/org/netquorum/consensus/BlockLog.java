package org.netquorum.consensus;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;
import org.netquorum.model.StateClass;

/**
 * The log as the leader's admission uses it. Admission thread only, unless stated.
 *
 * <p>A block is one log entry of the reservation class. Every replica passes its body to {@link
 * ReplicatedLog.Listener#onAppended} and, once it is committed, to {@link StateMachine#apply}. The
 * blocks that reach the log are always a prefix of those appended since {@link
 * Producer#onLeadershipStarted}: none is dropped or reordered while a later one is appended.
 */
public interface BlockLog {
  int MAX_BODY_BYTES = 2 << 20;
  int MAX_KEY_COUNT = 1 << 17;

  /**
   * A command or block in the log, committed or not, or the input of {@link
   * StateMachine#skipLostIdentifiers}.
   */
  record TailEntry(
      long index, StateClass stateClass, ByteString body, OptionalLong recoveryTimeMicros) {
    public TailEntry(long index, StateClass stateClass, ByteString body) {
      this(index, stateClass, body, OptionalLong.empty());
    }
  }

  /**
   * The log that the first block of a producer continues.
   *
   * @param tail every command and block that the copied state does not include, in log order
   * @param lastIndex the last entry of the log; every new block gets a higher index
   * @param predecessorId the {@code predecessorId} of the first block
   */
  record Leadership(long term, List<TailEntry> tail, long lastIndex, long predecessorId) {}

  /**
   * Creates the blocks. Starts and ends alternate, and no method is called inside {@link #append}.
   *
   * @param <S> a copy of the replicated state
   */
  interface Producer<S> {
    /**
     * Called on the <b>state thread</b>, when exactly the entries before {@link Leadership#tail}
     * are applied. The copy is discarded if the leadership ends first.
     */
    S copyState();

    /** The producer applies {@code leadership.tail()} to {@code state}, and may then append. */
    void onLeadershipStarted(Leadership leadership, S state);

    /**
     * The producer must discard its state; its blocks may or may not commit. If this controller
     * still leads, because only a predecessor did not match, another start follows.
     */
    void onLeadershipEnded();

    /** {@link #isWritable} has changed to true. */
    void onWritable();
  }

  /** Called once, on any thread, before the log starts. */
  <S> void setProducer(Producer<S> producer);

  /**
   * Passes a block to the consensus thread. That thread appends it only if it leads {@code term}
   * and the last reservation entry of its log is {@code predecessorId}; otherwise {@link
   * Producer#onLeadershipEnded} follows. A block is accepted even while the log is not writable.
   *
   * @param keys as in {@link ReplicatedLog#propose}; the array is not retained
   * @return the id of the block, which is the {@code predecessorId} of the next one; not a log
   *     index
   */
  long append(long term, long predecessorId, long[] keys, ByteString body);

  /**
   * Returns whether replication keeps up. While it does not, the producer should leave proposals
   * undecided, since they can still be prioritized and shed. False without the leadership.
   */
  boolean isWritable();

  /**
   * Returns the time that the producer should leave between two blocks that are not full. It is 0
   * unless the log is busy; each block then costs every replica a log entry.
   */
  default long getBlockIntervalNanos() {
    return 0;
  }
}
