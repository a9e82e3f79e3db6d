package org.netquorum.server.service;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.netquorum.api.ApiException;
import org.netquorum.api.DrainResponse;
import org.netquorum.api.FinalizeUpgradeResponse;
import org.netquorum.api.Reason;
import org.netquorum.consensus.AdministrationException;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.core.ConsensusModule;
import org.netquorum.consensus.wire.DrainChange;
import org.netquorum.consensus.wire.WorkingMembers;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.model.VersionRange;
import org.netquorum.ownership.OwnershipManager;
import org.netquorum.runtime.PeerTransport;
import org.netquorum.runtime.WriteFence;

/**
 * Membership changes, drains and upgrades. This controller finds the working members, and the
 * leader decides. State thread only.
 */
public final class Lifecycle {
  private final ConsensusModule log;
  private final LogAdministration administration;
  private final PeerTransport peers;
  private final OwnershipManager ownership;
  private final MemberProbe probe;

  public Lifecycle(
      ConsensusModule log, PeerTransport peers, OwnershipManager ownership, MemberProbe probe) {
    this.log = log;
    administration = log.getAdministration();
    this.peers = peers;
    this.ownership = ownership;
    this.probe = probe;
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

  private CompletableFuture<Void> startRemoval(WriteFence fence, int id) {
    requireMember(id);
    return confirmRefusal(
        probe
            .probeMembers(id)
            .thenCompose(working ->
                changeMembers(() -> {
                  requireMember(id);
                  return administration.withFence(fence).removeMember(id, working);
                })));
  }

  /**
   * The leader rejects a change that is based on outdated members. A local refusal does not reach
   * the leader, so it stands only after a linearizable read.
   */
  private CompletableFuture<Void> changeMembers(Supplier<CompletableFuture<Void>> startChange) {
    try {
      return startChange.get();
    } catch (ApiException _) {
      return readMembers().thenCompose(_ -> startChange.get());
    }
  }

  /** A leader that is cut off finds no working majority, although another controller may. */
  private CompletableFuture<Void> confirmRefusal(CompletableFuture<Void> composedChange) {
    return composedChange.exceptionallyCompose(failure -> {
      CompletableFuture<Void> refusal = CompletableFuture.failedFuture(failure);
      return failure.getCause() instanceof AdministrationException error
              && error.getReason() == Reason.INVALID_ARGUMENT
          ? readMembers().thenCompose(_ -> refusal)
          : refusal;
    });
  }

  private CompletableFuture<Void> readMembers() {
    CompletableFuture<Boolean> read = new CompletableFuture<>();
    log.read(StateClass.OWNERSHIP, ReplicatedLog.MEMBERS_KEY, read::complete);
    return read.thenAccept(isConfirmed -> {
      if (!isConfirmed) {
        throw new ApiException(
            Reason.NO_QUORUM, "no quorum confirmed the members; retry on another controller");
      }
    });
  }

  private List<Member> computeMembersWith(Member added) {
    VersionRange supported = peers.findSupportedVersions(added.id());
    if (supported != null && !supported.contains(log.getClusterVersion())) {
      throw new ApiException(
          Reason.INVALID_ARGUMENT,
          supported.describeExclusion(Member.formatId(added.id()), log.getClusterVersion()));
    }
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

  private void requireMember(int id) {
    if (log.getMembers().stream().noneMatch(member -> member.id() == id)) {
      throw new ApiException(
          Reason.NOT_FOUND, "id " + Member.formatId(id) + " is not a controller of the cluster");
    }
  }

  CompletableFuture<Void> acceptDisks(WriteFence fence) {
    return administration.withFence(fence).acceptDisks();
  }

  /** Completes once every later read of the events or export of a backup includes the version. */
  CompletableFuture<FinalizeUpgradeResponse> finalizeUpgrade(WriteFence fence, int version) {
    return confirmRefusal(
            CompletableFuture.completedFuture(version)
                .thenCompose(administration.withFence(fence)::finalizeUpgrade))
        .thenCompose(_ -> {
          var response =
              FinalizeUpgradeResponse.newBuilder()
                  .setClusterVersion(log.getClusterVersion())
                  .build();
          var visible = new CompletableFuture<FinalizeUpgradeResponse>();
          log.runWhenVisible(
              StateClass.RESERVATION, log.getAppliedIndex(), () -> visible.complete(response));
          return visible;
        });
  }

  /** An empty response says that the controller can be stopped. */
  CompletableFuture<DrainResponse> startDrain(WriteFence fence) {
    LogAdministration fenced = administration.withFence(fence);
    int id = log.getLocalId();
    // The probe appends entries, so it runs only if its result matters.
    return confirmRefusal(
            fenced
                .changeDrain(DrainChange.Kind.CHECK, probe.estimateMembers(id))
                .thenCompose(_ -> probe.probeMembers(id))
                .thenCompose(working -> fenced.changeDrain(DrainChange.Kind.START, working)))
        .thenApply(_ -> getRemainingRoles());
  }

  CompletableFuture<DrainResponse> cancelDrain(WriteFence fence) {
    return administration
        .withFence(fence)
        .changeDrain(DrainChange.Kind.CANCEL, WorkingMembers.getDefaultInstance())
        .thenApply(_ -> getRemainingRoles());
  }

  private DrainResponse getRemainingRoles() {
    return DrainResponse.newBuilder()
        .setLeader(log.getLeaderId() == log.getLocalId())
        .setOwnedSwitchCount(ownership.getOwnedSwitchCount())
        .build();
  }
}
