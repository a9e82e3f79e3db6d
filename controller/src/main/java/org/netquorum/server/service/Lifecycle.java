package org.netquorum.server.service;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.Reason;
import org.netquorum.consensus.ConsensusModule;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.ownership.OwnershipManager;
import org.netquorum.reservation.Arguments;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.WriteFence;

/** Membership changes and draining. State thread only. */
public final class Lifecycle {
  private final ConsensusModule log;
  private final LogAdministration administration;
  private final PeerHealth health;
  private final OwnershipManager ownership;
  private final DrainAnnouncer drains;
  private final LongSupplier clock;

  // When the last request of each kind was executed, or else when this process started.
  private long lastDrainNanos;
  private long lastCancellationNanos;

  public Lifecycle(
      ConsensusModule log,
      LogAdministration administration,
      PeerHealth health,
      OwnershipManager ownership,
      DrainAnnouncer drains,
      LongSupplier clock) {
    this.log = log;
    this.administration = administration;
    this.health = health;
    this.ownership = ownership;
    this.drains = drains;
    this.clock = clock;
    lastDrainNanos = clock.getAsLong();
    lastCancellationNanos = lastDrainNanos;
  }

  /** Adding a member again, with the same values, succeeds, so that the call can be repeated. */
  CompletableFuture<Void> addMember(WriteFence fence, Member added) {
    return changeMembers(
        () -> administration.withFence(fence).changeMembers(computeMembersWith(added)));
  }

  CompletableFuture<Void> removeMember(WriteFence fence, int id) {
    return changeMembers(() -> startRemoval(fence, id))
        .exceptionallyCompose(failure -> {
          CompletableFuture<Void> refusal = CompletableFuture.failedFuture(failure);
          // A delayed addition must not undo a removal that found nothing to remove.
          return failure.getCause() instanceof ApiException error
                  && error.getReason() == Reason.NOT_FOUND
              ? administration
                  .withFence(fence)
                  .changeMembers(log.getMembers())
                  .thenCompose(_ -> refusal)
              : refusal;
        });
  }

  /** Throws if the removal is refused whatever the probe would find. */
  private CompletableFuture<Void> startRemoval(WriteFence fence, int id) {
    checkRemoval(id, log.getVoterIds());
    return drains
        .probeDisks(() -> listWorkingIdsWithout(id))
        .thenCompose(storingIds -> changeMembers(() -> requestRemoval(fence, id, storingIds)));
  }

  private CompletableFuture<Void> requestRemoval(
      WriteFence fence, int id, Collection<Integer> storingIds) {
    checkRemoval(id, storingIds);
    return administration
        .withFence(fence)
        .changeMembers(log.getMembers().stream().filter(member -> member.id() != id).toList());
  }

  /**
   * The leader rejects a change that is based on outdated members. A refusal does not reach the
   * leader, so it stands only after a linearizable read.
   */
  private CompletableFuture<Void> changeMembers(Supplier<CompletableFuture<Void>> startChange) {
    try {
      return startChange.get();
    } catch (ApiException _) {
      CompletableFuture<Boolean> read = new CompletableFuture<>();
      log.read(StateClass.OWNERSHIP, ReplicatedLog.MEMBERS_KEY, read::complete);
      return read.thenCompose(isConfirmed -> {
        if (!isConfirmed) {
          throw new ApiException(
              Reason.NO_QUORUM, "no quorum confirmed the members; retry on another controller");
        }
        return startChange.get();
      });
    }
  }

  private List<Member> computeMembersWith(Member added) {
    List<Member> members = new ArrayList<>();
    for (Member member : log.getMembers()) {
      if (member.equals(added)) {
        continue;
      }
      if (member.id() == added.id()
          || (member.host().equals(added.host()) && member.peerPort() == added.peerPort())) {
        throw new ApiException(
            Reason.ALREADY_EXISTS,
            "controller "
                + Member.formatId(member.id())
                + " already has id "
                + Member.formatId(added.id())
                + " or host \""
                + added.host()
                + "\" with peer_port "
                + added.peerPort());
      }
      members.add(member);
    }
    members.add(added);
    return members;
  }

  private void checkRemoval(int id, Collection<Integer> storingIds) {
    if (log.getMembers().stream().noneMatch(member -> member.id() == id)) {
      throw new ApiException(
          Reason.NOT_FOUND, "id " + Member.formatId(id) + " is not a controller of the cluster");
    }
    requireMajorityWithout(
        id, (int) log.getVoterIds().stream().filter(voterId -> voterId != id).count(), storingIds);
  }

  CompletableFuture<Void> acceptDisks(WriteFence fence) {
    return administration.withFence(fence).acceptDisks();
  }

  /** An empty response to a drain says that the controller can be stopped. */
  CompletableFuture<DrainResponse> setDraining(WriteFence fence, boolean draining) {
    if (draining && getRemainingRoles().equals(DrainResponse.getDefaultInstance())) {
      // A drain that is refused whatever the probe would find must append nothing.
      requirePinnedQuorums(
          requireMajorityWithout(log.getLocalId(), log.getVoterIds().size(), log.getVoterIds()));
      return drains
          .probeDisks(() -> listWorkingIdsWithout(log.getLocalId()))
          .thenApply(storingIds -> applyDrainRequest(fence, draining, storingIds));
    }
    return CompletableFuture.completedFuture(applyDrainRequest(fence, draining, log.getVoterIds()));
  }

  private DrainResponse getRemainingRoles() {
    return DrainResponse.newBuilder()
        .setLeader(log.getLeaderId() == log.getLocalId())
        .setOwnedSwitchCount(ownership.getOwnedSwitchCount())
        .build();
  }

  private DrainResponse applyDrainRequest(
      WriteFence fence, boolean draining, Collection<Integer> storingIds) {
    if (fence.nanos() < (draining ? lastCancellationNanos : lastDrainNanos)) {
      throw fence.createRefusal("the drain of " + Member.formatId(log.getLocalId()));
    }
    DrainResponse remaining = getRemainingRoles();
    boolean isComplete = remaining.equals(DrainResponse.getDefaultInstance());
    if (draining && (!ownership.isDraining() || isComplete)) {
      long remainingCount =
          requireMajorityWithout(log.getLocalId(), log.getVoterIds().size(), storingIds);
      // A drained controller still counts for a pinned quorum; only a stopped one does not.
      if (isComplete) {
        requirePinnedQuorums(remainingCount);
      }
    }
    if (draining) {
      lastDrainNanos = clock.getAsLong();
    } else {
      lastCancellationNanos = clock.getAsLong();
    }
    ownership.setDraining(draining);
    drains.announceState();
    return remaining;
  }

  private void requirePinnedQuorums(long remainingCount) {
    for (StateClass stateClass : StateClass.values()) {
      LogAdministration.QuorumSetting quorum = administration.getQuorum(stateClass);
      if (stateClass.isStrong() && !quorum.adaptive() && quorum.size().write() > remainingCount) {
        throw Arguments.createError(
            "without id %s, %d controllers remain, but the write quorum of %s is pinned at %d; lower or unpin it before the stop"
                .formatted(
                    Member.formatId(log.getLocalId()),
                    remainingCount,
                    stateClass.name().toLowerCase(Locale.ROOT),
                    quorum.size().write()));
      }
    }
  }

  private List<Integer> listWorkingIdsWithout(int id) {
    List<Integer> stalledIds = administration.getStalledIds();
    return log.getVoterIds().stream()
        .filter(voterId ->
            voterId != id
                && health.isAlive(voterId)
                && !stalledIds.contains(voterId)
                && !drains.isDraining(voterId))
        .toList();
  }

  /** Returns the number of working members among {@code storingIds}, without {@code id}. */
  private long requireMajorityWithout(int id, int memberCount, Collection<Integer> storingIds) {
    List<Integer> workingIds =
        listWorkingIdsWithout(id).stream().filter(storingIds::contains).toList();
    // The next leader must reach a majority itself.
    long liveCount =
        workingIds.stream()
            .mapToLong(leaderId ->
                workingIds.stream().filter(peerId -> drains.areConnected(leaderId, peerId)).count())
            .max()
            .orElse(0);
    if (liveCount <= memberCount / 2) {
      throw Arguments.createError(
          "without id %s, %d of %d controllers answer, reach each other, store the log and are not drained, which is no majority"
              .formatted(Member.formatId(id), liveCount, memberCount));
    }
    return liveCount;
  }
}
