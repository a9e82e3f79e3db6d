package org.netquorum.consensus;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.netquorum.consensus.wire.VersionChange;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;

/**
 * The log as the state classes use it. State thread only; callbacks never run inside {@link
 * #propose}.
 */
public interface ReplicatedLog {
  int MAX_COMMAND_BYTES = 1 << 20;

  /**
   * As a key of a command: it may change every key. As the key of a read: the whole class is read.
   */
  long ALL_KEYS = 0;

  /** The key of the ownership class that every change of the voting members touches. */
  long MEMBERS_KEY = Long.MIN_VALUE;

  /** Whether {@link #propose} took a command; a command that it did not take is never applied. */
  enum Admission {
    ACCEPTED,
    NO_QUORUM,
    OVERLOADED
  }

  int getLocalId();

  long getIncarnation();

  /** Returns the current members, including joining ones. Callable from any thread. */
  List<Member> getMembers();

  /** Returns the members that are neither joining nor leaving. Only they count for a majority. */
  default List<Member> getVoters() {
    return getMembers();
  }

  /** Returns the leader's id, or 0. */
  int getLeaderId();

  /**
   * Returns the controller to send proposals to, or 0. That is the leader, or during a leadership
   * transfer its successor, which holds them until it leads. A follower whose admission thread is
   * stalled has no target.
   */
  default int getProposalTargetId() {
    return getLeaderId();
  }

  /**
   * Returns whether this controller is confirmed, has caught up since boot, has a live leader, and
   * keeps up with the log, and its admission thread is not stalled.
   */
  boolean isReady();

  /** Returns whether this controller can reach a majority, without which it starts no election. */
  default boolean isMajorityReachable() {
    return true;
  }

  long getAppliedIndex();

  /** Returns the term of the entry at the applied index. */
  long getAppliedTerm();

  /** Returns the end of the applied prefix that the write quorum of {@code stateClass} holds. */
  long getVisibleIndex(StateClass stateClass);

  /**
   * Sends {@code command} to the leader. An accepted command may still be lost, so the caller
   * observes its state machine and proposes again after {@link Listener#onLeaderChanged} or a
   * timeout.
   *
   * @param keys hashes of the keys whose reads the command may change; class-wide reads depend on
   *     every command, also one with no keys
   */
  Admission propose(StateClass stateClass, long[] keys, ByteString command);

  /**
   * Calls {@code callback} once the local state includes every change of {@code key} that was
   * visible anywhere before this call. The caller then reads the state, and holds its reply until
   * the index that it read is visible. Callable from any thread; the callback runs on the state
   * thread.
   */
  default void read(StateClass stateClass, long key, ReadCallback callback) {
    read(stateClass, key, () -> false, callback);
  }

  /**
   * As {@link #read(StateClass, long, ReadCallback)}. If {@code needsCommitted} holds for the state
   * that results, the state also includes every change of {@code key} that was committed before
   * this call. With an R below a majority, that takes a second round.
   */
  void read(StateClass stateClass, long key, BooleanSupplier needsCommitted, ReadCallback callback);

  /**
   * Runs {@code action} once {@code index} is visible, immediately if it is; there is no timeout.
   */
  void runWhenVisible(StateClass stateClass, long index, Runnable action);

  void addListener(Listener listener);

  /** Receives the result of {@link #read} exactly once, within 2 seconds per round. */
  interface ReadCallback {
    /** {@code confirmed} is false if no read quorum answered in time. */
    void onComplete(boolean confirmed);
  }

  /** Called on the state thread. */
  interface Listener {
    /** A leader of a new term is known; commands sent to an earlier leader may be lost. */
    default void onLeaderChanged() {}

    /**
     * Proposals that were sent earlier may be lost, and {@link #getProposalTargetId} takes them
     * now. A leadership transfer causes one call, before the successor is elected.
     */
    default void onProposalTargetChanged() {}

    /** A command was appended to the local log. It may never be committed. */
    default void onAppended(long index, long term, StateClass stateClass, ByteString command) {}

    /** A batch of entries was applied, or a visible index advanced. */
    default void onProgress() {}

    default void onMembersChanged(List<Member> members) {}

    /** Called while the entry that raises the cluster version is applied. */
    default void onVersionChanged(VersionChange change) {}
  }
}
