package org.netquorum.consensus.core;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Reason;
import org.netquorum.consensus.AdministrationException;
import org.netquorum.consensus.LogAdministration.LogStatus;
import org.netquorum.consensus.LogAdministration.QuorumSetting;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.AdminCall;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.election.ElectionDiagnosis;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.reconfiguration.MembershipChanger;
import org.netquorum.consensus.replica.PeerRegistry;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.snapshot.SnapshotManager;
import org.netquorum.consensus.wire.AdminReply;
import org.netquorum.consensus.wire.AdminRequest;
import org.netquorum.consensus.wire.DrainChange;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.QuorumRecord;
import org.netquorum.consensus.wire.ResizeRequest;
import org.netquorum.consensus.wire.WorkingMembers;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.runtime.Scheduler;
import org.netquorum.runtime.WriteFence;

/** Forwards administration requests to the leader and tracks their outcome. */
public final class Administration {
  private static final long TIMEOUT_NANOS = 5000 * Timing.MILLISECOND;
  private static final int MAX_REASON_LENGTH = 1000;

  private static final class PendingCall {
    final CompletableFuture<Void> future = new CompletableFuture<>();
    final AdminRequest request;
    final @Nullable WriteFence fence;
    final long term;
    final long deadlineNanos;

    /** The entry whose application completes the call, once the leader has named it. */
    long index = -1;

    PendingCall(AdminRequest request, @Nullable WriteFence fence, long term, long deadlineNanos) {
      this.fence = fence;
      this.request = request;
      this.term = term;
      this.deadlineNanos = deadlineNanos;
    }

    boolean acceptsDisks() {
      return request.getKindCase() == AdminRequest.KindCase.KIND_NOT_SET;
    }
  }

  private final Replica replica;
  private final RoleManager roles;
  private final SnapshotManager snapshots;
  private final PeerRegistry peers;
  private final Supplier<List<Member>> members;
  private final Map<Long, PendingCall> callsByNonce = new LinkedHashMap<>();
  private volatile LongPredicate tokenValidator = _ -> true;

  /** When this process last knew a leader, or else when it started. */
  private long lastLeaderNanos;

  public Administration(
      Replica replica,
      RoleManager roles,
      SnapshotManager snapshots,
      PeerRegistry peers,
      Supplier<List<Member>> members) {
    this.replica = replica;
    this.roles = roles;
    this.snapshots = snapshots;
    this.peers = peers;
    this.members = members;
    lastLeaderNanos = replica.getNanos();
  }

  /** Sets the leader's test of {@link WriteFence#tokenId}. Callable from any thread. */
  public void setTokenValidator(LongPredicate validator) {
    tokenValidator = validator;
  }

  public LogStatus getStatus() {
    Role role = roles.getRole();
    LocalLog log = replica.log();
    long commitIndex = replica.commitTracker().getCommitIndex();
    BitSet confirmedIds = role.getConfirmedIds();
    confirmedIds.set(replica.getLocalId(), replica.recoveryState().isConfirmed());
    return new LogStatus(
        log.getCurrentTerm(),
        commitIndex,
        log.getLastIndex(),
        log.getDurableIndex(),
        snapshots.getSnapshotIndex(),
        replica.recoveryState().isConfirmed(),
        confirmedIds.stream().boxed().toList(),
        role.getLeaderId() == 0 ? new ElectionDiagnosis(replica, peers).describeCause() : "",
        peers.collectForkedIds(),
        peers.collectDuplicateIds(),
        role.getQueuedBytes() + log.getCache().getBytesAfter(commitIndex));
  }

  public List<Integer> getStalledIds() {
    return roles.getRole().getStalledIds().stream().boxed().toList();
  }

  public QuorumSetting getQuorum(StateClass stateClass) {
    int ordinal = stateClass.ordinal();
    Configuration configuration = replica.getDeliveredConfiguration();
    if (!stateClass.isStrong()) {
      QuorumRecord pin =
          configuration.stored().getWeakPinsOrDefault(ordinal, QuorumRecord.getDefaultInstance());
      return new QuorumSetting(
          new QuorumSize(pin.getWrite(), pin.getRead()),
          !pin.getPinned(),
          pin.getReason(),
          pin.getIndex());
    }
    QuorumRecord quorum = configuration.stored().getQuorums(ordinal);
    QuorumSize size =
        configuration.getMemberCount() == 0
            ? QuorumRules.getMajoritySize(members.get().size())
            : configuration.getSize(ordinal);
    return new QuorumSetting(size, !quorum.getPinned(), quorum.getReason(), quorum.getIndex());
  }

  CompletableFuture<Void> adaptQuorum(StateClass stateClass, QuorumSize size, String reason) {
    return submitResize(stateClass, createResize(size), reason, null);
  }

  CompletableFuture<Void> pinQuorum(
      StateClass stateClass, QuorumSize size, String reason, @Nullable WriteFence fence) {
    return submitResize(stateClass, createResize(size).setPin(true), reason, fence);
  }

  CompletableFuture<Void> unpinQuorum(
      StateClass stateClass, String reason, @Nullable WriteFence fence) {
    return submitResize(stateClass, ResizeRequest.newBuilder().setUnpin(true), reason, fence);
  }

  CompletableFuture<Void> transferLeadership(int controllerId) {
    return submit(AdminRequest.newBuilder().setTransferTargetId(controllerId), null, TIMEOUT_NANOS);
  }

  void setCandidateOrder(List<Integer> controllerIds) {
    replica.candidates().setRankedIds(controllerIds);
  }

  CompletableFuture<Void> changeDrain(
      DrainChange.Kind kind, WorkingMembers working, @Nullable WriteFence fence) {
    DrainChange.Builder change =
        DrainChange.newBuilder()
            .setKind(kind)
            .setControllerId(replica.getLocalId())
            .setIncarnation(replica.recoveryState().getIncarnation());
    return submit(
        AdminRequest.newBuilder().setDrain(change).setWorkingMembers(working),
        fence,
        TIMEOUT_NANOS);
  }

  CompletableFuture<Void> changeMembers(AdminRequest.Builder request, @Nullable WriteFence fence) {
    return submit(request, fence, MembershipChanger.CATCH_UP_TIMEOUT_NANOS + TIMEOUT_NANOS);
  }

  CompletableFuture<Void> finalizeUpgrade(int version, @Nullable WriteFence fence) {
    return submit(AdminRequest.newBuilder().setFinalizedVersion(version), fence, TIMEOUT_NANOS);
  }

  CompletableFuture<Void> acceptDisks(@Nullable WriteFence fence) {
    if (roles.getRole().getLeaderId() != 0) {
      return CompletableFuture.failedFuture(
          new AdministrationException(
              Reason.INVALID_ARGUMENT, "the cluster has a leader, so no disk needs accepting"));
    }
    if (fence != null && fence.nanos() < lastLeaderNanos) {
      return CompletableFuture.failedFuture(fence.createRefusal("the log"));
    }
    var diagnosis = new ElectionDiagnosis(replica, peers);
    if (diagnosis.areAllLogsBelowLowerBound()) {
      return CompletableFuture.failedFuture(
          new AdministrationException(Reason.INVALID_ARGUMENT, diagnosis.describeCause()));
    }
    replica.recoveryState().acceptDisks();
    for (int id : getMemberIds()) {
      if (id != replica.getLocalId() && peers.getAnnouncement(id).hasLastEntry()) {
        replica.send(
            id, replica.createMessage().setAcceptDisks(peers.getAnnouncement(id).getLastEntry()));
      }
    }
    // A request without a kind is sent to nobody and completes with a confirmed majority.
    return track(AdminRequest.newBuilder(), null, 2 * TIMEOUT_NANOS).future;
  }

  /** Ignores a message from an earlier outage, which a leader of a new term has ended. */
  public void receiveDiskAcceptance(LogPosition lastEntry) {
    if (roles.getRole().getLeaderId() == 0
        && lastEntry.getTerm() == replica.log().getLastPosition().getTerm()) {
      replica.recoveryState().acceptDisks();
    }
  }

  /** Handles a request of a peer; it is refused unless this controller leads {@code term}. */
  public void receiveRequest(int senderId, long term, AdminRequest request) {
    dispatch(
        term,
        new AdminCall(
            request,
            tokenValidator,
            reply -> replica.send(senderId, PeerMessage.newBuilder().setAdminReply(reply))));
  }

  public void receiveReply(AdminReply reply) {
    PendingCall call = callsByNonce.get(reply.getNonce());
    if (call == null) {
      return;
    }
    if (reply.getReason() == 0) {
      call.index = reply.getIndex();
      completeCalls();
    } else if (reply.getReason() == Reason.STALE_FENCE_VALUE && call.fence != null) {
      callsByNonce.remove(reply.getNonce());
      String object =
          call.request.hasDrain()
              ? "the drain of " + Member.formatId(replica.getLocalId())
              : call.request.hasFinalizedVersion()
                  ? "the cluster version"
                  : "a quorum or the membership";
      call.future.completeExceptionally(call.fence.createRefusal(object));
    } else {
      Reason reason = Reason.forNumber(reply.getReason());
      fail(call, Objects.requireNonNullElse(reason, Reason.OUTCOME_UNKNOWN), reply.getMessage());
    }
  }

  /** Completes the calls that have taken effect, timed out, or lost their leader. */
  public void completeCalls() {
    if (roles.getRole().getLeaderId() != 0) {
      lastLeaderNanos = replica.getNanos();
    }
    // A leader that fails before that point has no successor without the acceptance.
    if (replica.recoveryState().areDisksAccepted() && roles.hasConfirmedMajority()) {
      replica.recoveryState().endDiskAcceptance();
    }
    if (callsByNonce.isEmpty()) {
      return;
    }
    for (PendingCall call : List.copyOf(callsByNonce.values())) {
      if (hasTakenEffect(call)) {
        callsByNonce.remove(call.request.getNonce());
        call.future.complete(null);
      } else if (replica.getNanos() >= call.deadlineNanos) {
        fail(call, Reason.OUTCOME_UNKNOWN, "the change did not take effect in time");
      } else if (!call.acceptsDisks()
          && replica.log().getCurrentTerm() > call.term
          && replica.hasCommittedInTerm()) {
        if (replica.commitTracker().getDeliveredIndex()
            == replica.commitTracker().getCommitIndex()) {
          fail(call, Reason.OUTCOME_UNKNOWN, "the leader changed");
        }
      }
    }
  }

  private boolean hasTakenEffect(PendingCall call) {
    if (call.acceptsDisks()) {
      return roles.hasConfirmedMajority();
    }
    int leaderId = roles.getRole().getLeaderId();
    return call.index == 0
        || (leaderId != 0 && call.request.getTransferTargetId() == leaderId)
        || (call.index <= replica.commitTracker().getDeliveredIndex()
            && replica.log().getTermAt(call.index) == call.term);
  }

  private static ResizeRequest.Builder createResize(QuorumSize size) {
    return ResizeRequest.newBuilder().setWrite(size.write()).setRead(size.read());
  }

  private CompletableFuture<Void> submitResize(
      StateClass stateClass,
      ResizeRequest.Builder request,
      String reason,
      @Nullable WriteFence fence) {
    request
        .setStateClass(stateClass.ordinal())
        .setReason(reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)));
    return submit(AdminRequest.newBuilder().setResize(request), fence, TIMEOUT_NANOS);
  }

  private CompletableFuture<Void> submit(
      AdminRequest.Builder request, @Nullable WriteFence fence, long timeoutNanos) {
    if (fence != null) {
      request
          .setFenceIndex(fence.logIndex())
          .setTokenId(fence.tokenId())
          .setConnectionId(fence.order().connectionId())
          .setRequestNumber(fence.order().requestNumber());
    }
    PendingCall call = track(request, fence, timeoutNanos);
    int leaderId = roles.getRole().getLeaderId();
    if (leaderId == 0) {
      fail(call, Reason.NO_QUORUM, "no leader is known");
    } else if (leaderId == replica.getLocalId()) {
      // Separate tasks keep the caller's callbacks out of the leader's state changes.
      Scheduler scheduler = replica.scheduler();
      var localCall =
          new AdminCall(
              call.request, tokenValidator, reply -> scheduler.execute(() -> receiveReply(reply)));
      scheduler.execute(() -> dispatch(call.term, localCall));
    } else {
      replica.send(leaderId, replica.createMessage().setAdminRequest(call.request));
    }
    return call.future;
  }

  private PendingCall track(
      AdminRequest.Builder request, @Nullable WriteFence fence, long timeoutNanos) {
    PendingCall call =
        new PendingCall(
            request.setNonce(replica.random().nextLong()).build(),
            fence,
            replica.log().getCurrentTerm(),
            replica.getNanos() + timeoutNanos);
    callsByNonce.put(request.getNonce(), call);
    return call;
  }

  private void dispatch(long term, AdminCall call) {
    if (term != replica.log().getCurrentTerm() || !(roles.getRole() instanceof LeaderRole leader)) {
      call.fail(Reason.NO_QUORUM, "the leader changed before it received the request");
    } else if (call.checkToken()) {
      leader.administer(call, peers);
    }
  }

  private void fail(PendingCall call, Reason reason, String message) {
    callsByNonce.remove(call.request.getNonce());
    call.future.completeExceptionally(new AdministrationException(reason, message));
  }

  private List<Integer> getMemberIds() {
    return members.get().stream().map(Member::id).toList();
  }
}
