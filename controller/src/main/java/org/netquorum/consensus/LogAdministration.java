package org.netquorum.consensus;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.netquorum.consensus.wire.DrainChange;
import org.netquorum.consensus.wire.WorkingMembers;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.WriteFence;

/**
 * The log as the policy, the status and operators use it. State thread only.
 *
 * <p>Any controller takes a request and forwards it to the leader. The future completes on the
 * state thread once the change has taken effect, or fails with an {@link AdministrationException}:
 * {@code INVALID_ARGUMENT} for a refused change, {@code NO_QUORUM} without a leader, {@code
 * OVERLOADED} while a conflicting change is in progress, and {@code OUTCOME_UNKNOWN} after a
 * timeout.
 */
public interface LogAdministration {
  /**
   * The replicated quorum setting of a class.
   *
   * @param adaptive false if an operator pinned the size
   * @param index the log entry that made the setting; 0 for the initial one
   */
  record QuorumSetting(QuorumSize size, boolean adaptive, String reason, long index) {}

  /**
   * This controller's knowledge of the log.
   *
   * @param confirmedIds the members whose newest known incarnation is confirmed
   * @param noLeaderReason why there is no leader, with the remedy; empty while there is one
   * @param forkedIds the controllers that committed other entries and have not rejoined since
   * @param duplicateIds the members of which a replaced process sent a message in the last minute
   * @param queuedBytes proposals that wait here, plus the entries that are not committed yet
   */
  record LogStatus(
      long term,
      long commitIndex,
      long lastIndex,
      long durableIndex,
      long snapshotIndex,
      boolean confirmed,
      List<Integer> confirmedIds,
      String noLeaderReason,
      List<Integer> forkedIds,
      List<Integer> duplicateIds,
      long queuedBytes) {}

  /**
   * Returns this interface for one request of an operator. Its pins, drains and membership changes
   * have no effect if they would undo an operator's write that follows {@code fence}, and it
   * accepts disks only in an outage that began before {@code fence}.
   */
  LogAdministration withFence(WriteFence fence);

  LogStatus getStatus();

  /**
   * Returns the members that do not store the log's entries in time, as the leader measures it, or
   * none without a leader. The cause is a hung or slow disk, a long backlog, or a lost connection.
   */
  List<Integer> getStalledIds();

  /**
   * Returns the applied setting. {@code onProgress} follows every change. Only pins of weak classes
   * are stored; their size is (0, 0) while they are adaptive.
   */
  QuorumSetting getQuorum(StateClass stateClass);

  /**
   * Requests {@code size} for the policy. It is refused if the class is pinned, or with the
   * violated inequality if it is unsafe. A newer request for the class supersedes an unfinished
   * one.
   */
  CompletableFuture<Void> adaptQuorum(StateClass stateClass, QuorumSize size, String reason);

  /** Requests {@code size} for an operator, and takes the class from the policy. */
  CompletableFuture<Void> pinQuorum(StateClass stateClass, QuorumSize size, String reason);

  /** Returns the class to the policy, at its current size. */
  CompletableFuture<Void> unpinQuorum(StateClass stateClass, String reason);

  CompletableFuture<Void> transferLeadership(int controllerId);

  /**
   * Sets which controllers this one prefers as the next leader, best first. The others follow them
   * in the order of their ids. The order is local, and affects only who wins, never safety.
   */
  void setCandidateOrder(List<Integer> controllerIds);

  /**
   * Replaces the members through joint consensus. Both strong classes return to majority quorums,
   * and all classes to the policy. A joining controller must already run, with an empty data
   * directory. A request for the present members only fences delayed requests.
   */
  CompletableFuture<Void> changeMembers(List<Member> members);

  /**
   * Removes one member like {@link #changeMembers}, unless the undrained ones among {@code working}
   * would be no majority of the rest.
   */
  CompletableFuture<Void> removeMember(int controllerId, WorkingMembers working);

  /**
   * Starts, checks or cancels the drain of this boot. A drain is refused unless the other undrained
   * members among {@code working} are a majority, and meet every pinned write quorum.
   */
  CompletableFuture<Void> changeDrain(DrainChange.Kind kind, WorkingMembers working);

  /**
   * Raises the cluster version to {@code version}, or for 0 to the highest that any running member
   * supports. It is refused unless every member runs and supports that version.
   */
  CompletableFuture<Void> finalizeUpgrade(int version);

  /**
   * Declares that no disk of a running controller was rolled back, so that a majority of them can
   * elect a leader after a full restart. Acknowledged writes are lost if that is untrue. Needs no
   * leader, and lapses once one is elected or after 10 seconds. It is refused if a membership
   * record shows that all their logs are outdated.
   */
  CompletableFuture<Void> acceptDisks();
}
