package org.netquorum.consensus.core;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.ControllerStoppedException;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.configuration.IncarnationTable;
import org.netquorum.consensus.configuration.MemberCodec;
import org.netquorum.consensus.election.ElectionDiagnosis;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.read.QuorumReader;
import org.netquorum.consensus.read.ReadCoverage;
import org.netquorum.consensus.replica.BlockChannel;
import org.netquorum.consensus.replica.LogView;
import org.netquorum.consensus.replica.MemberFilter;
import org.netquorum.consensus.replica.PeerRegistry;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.replication.ForkResolver;
import org.netquorum.consensus.snapshot.SnapshotManager;
import org.netquorum.consensus.snapshot.SnapshotReceiver;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.VoteReply;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.model.VersionRange;
import org.netquorum.runtime.PauseDetector;

/**
 * The consensus thread: dispatches messages and ticks to the parts of the protocol, and publishes
 * their state to the state thread.
 */
final class ConsensusCore {

  private final Replica replica;
  private final SnapshotManager snapshots;
  private final SnapshotReceiver snapshotReceiver;
  private final RoleManager roles;
  private final MemberFilter filter;
  private final PeerRegistry peers;
  private final QuorumReader reader;
  private final Administration administration;
  private final PauseDetector pauses;
  private List<Member> members;
  private List<Member> removedMembers = List.of();

  /** The index of the delivered configuration when {@link #members} was computed. */
  private long membersIndex;

  private LogView publishedView;

  private boolean tickSkipped;
  private boolean restored;

  /** Set once this process must exit; it processes no message from then on. */
  private @Nullable String stopReason;

  private long stoppedTickCount;

  ConsensusCore(Replica replica, LogStorage storage) {
    this.replica = replica;
    filter = new MemberFilter(replica);
    peers = new PeerRegistry(replica, filter);
    pauses = new PauseDetector(replica::getNanos, 3 * Timing.TICK_NANOS);
    members = MemberCodec.mergeMembers(List.of(replica.options().members()));
    snapshots = new SnapshotManager(replica, storage);
    snapshotReceiver = new SnapshotReceiver(replica, storage, snapshots);
    roles =
        new RoleManager(
            replica,
            snapshots,
            snapshotReceiver,
            this::notifyLeaderChanged,
            this::notifyProposalTargetChanged);
    reader = new QuorumReader(replica, () -> roles.getRole().getConfirmedIds());
    administration = new Administration(replica, roles, snapshots, peers, () -> members);
    publishedView = createView();
  }

  void start(LogStorage.Recovery recovery) {
    replica.commitTracker().setListeners(this::handleProgress, () -> roles.getRole().onProgress());
    replica.log().setDurabilityListener(this::handleDurability);
    replica.log().setCommandListener(this::notifyAppended);
    replica.blocks().setBlockReceiver(this::receiveBlock);
    replica.channel().setReceiver(this::receive);
    replica.scheduler().repeat(Timing.TICK_NANOS, this::handleTick);
    snapshots.restore(
        recovery,
        () -> {
          restored = true;
          replica.recoveryState().detectRestoredLog(replica.log().getLastPosition());
          replica
              .lowerBound()
              .recreateIfMissing(
                  replica.configurations(),
                  replica.commitTracker().getCommitIndex(),
                  replica.log());
          resumeCommit(replica.recoveryState().resumeRecord(replica.log(), recovery.condition()));
          resumeCommit(replica.lowerBound().getPosition());
          updateMembers();
          roles.becomeCandidate(members.size() == 1 ? 0 : CandidateRole.RETRY_NANOS);
          enterLowerBoundTerm();
          publishView();
        });
  }

  Administration getAdministration() {
    return administration;
  }

  /** Callable from any thread. */
  boolean isPeerAdmitted(int id) {
    return filter.isAdmitted(id);
  }

  LogView getPublishedView() {
    return publishedView;
  }

  void propose(Command command) {
    roles.getRouter().routeCommand(command);
  }

  void read(int stateClass, long key, ReadCoverage required, Consumer<ReadCoverage> callback) {
    reader.read(stateClass, key, required, callback);
  }

  /** Runs {@code task} on the state thread, after that has received the current view. */
  void executeAfterView(Runnable task) {
    publishView();
    replica.state().execute(task);
  }

  private int getLeaderId() {
    return roles.getRole().getLeaderId();
  }

  private void receive(int senderId, byte[] encoded) throws IOException {
    PeerMessage message = WireCodec.parseMessage(senderId, encoded);
    // A process may be confirmed after its replacement was appended. It must not count itself then.
    stopIfReplacedBy(replica.incarnations().getReplacement(replica.getLocalId()));
    if (!restored || stopReason != null || !peers.admitMessage(senderId, message)) {
      return;
    }
    if (!acceptVersion(message)) {
      return;
    }
    switch (message.getBodyCase()) {
      case ANNOUNCEMENT -> receiveAnnouncement(senderId, message);
      case READ_REQUEST ->
          replica.send(
              senderId,
              PeerMessage.newBuilder().setReadReply(reader.createReply(message.getReadRequest())));
      case READ_REPLY ->
          reader.receiveReply(senderId, message.getOrigin().getStatus(), message.getReadReply());
      case CHUNK_REQUEST -> snapshots.serveChunk(senderId, message.getChunkRequest());
      case CHUNK_REPLY -> snapshotReceiver.receiveChunk(senderId, message.getChunkReply());
      case ADMIN_REQUEST ->
          administration.receiveRequest(senderId, message.getTerm(), message.getAdminRequest());
      case ADMIN_REPLY -> administration.receiveReply(message.getAdminReply());
      case ACCEPT_DISKS -> administration.receiveDiskAcceptance(message.getAcceptDisks());
      default -> roles.receive(senderId, message, encoded);
    }
    stopIfReplacedBy(replica.incarnations().getReplacement(replica.getLocalId()));
    if (publishedView.leaderId() != getLeaderId()
        || publishedView.status().term() != replica.log().getCurrentTerm()) {
      publishView();
    }
  }

  /**
   * Prepares the storage for the entries or the snapshot of {@code message}. Returns false, and
   * stops the process, if this release cannot run at the sender's cluster version.
   */
  private boolean acceptVersion(PeerMessage message) {
    long term = replica.log().getCurrentTerm();
    boolean isFromLeader = message.hasAppend() && message.getTerm() >= term;
    VoteReply reply = message.getVoteReply();
    if (!isFromLeader && !(reply.hasTail() && reply.getTail().getPrevious().getTerm() == term)) {
      return true;
    }
    int version = VersionRange.decodeVersion(message.getOrigin().getClusterVersion());
    VersionRange supported = replica.options().supportedVersions();
    // A voter's log may end before a finalization.
    if (version > supported.max() || (isFromLeader && version < supported.min())) {
      stopProcess(supported.describeExclusion(Member.formatId(replica.getLocalId()), version));
      return false;
    }
    replica.storedVersion().requireVersion(version, isFromLeader ? message.getTerm() : term);
    return true;
  }

  private void receiveAnnouncement(int senderId, PeerMessage message) {
    LogPosition previousLowerBound = replica.lowerBound().getPosition();
    replica.lowerBound().raiseTo(message.getAnnouncement().getMembership());
    enterLowerBoundTerm();
    if (!replica.lowerBound().getPosition().equals(previousLowerBound)) {
      // A removed controller gets no other notice of this commit.
      resumeCommit(replica.lowerBound().getPosition());
      updateMembers();
    }
    LogPosition replacement = message.getAnnouncement().getReplacement();
    if (filter.isAdmitted(senderId)
        && IncarnationTable.isReplacedBy(replica.recoveryState().getStatus(), replacement)) {
      // The peer reports a duplicate only after a message from it, and this may be the first one.
      replica.send(senderId, PeerMessage.newBuilder());
      stopIfReplacedBy(replacement);
    }
  }

  /** Without the leadership, the end of the block's session is on its way to the producer. */
  private void receiveBlock(BlockChannel.Block block) {
    if (roles.getRole() instanceof LeaderRole leader) {
      leader.receiveBlock(block);
    }
  }

  private void resumeCommit(LogPosition committed) {
    if (replica.log().containsEntry(committed)) {
      replica.commitTracker().advanceCommitIndex(committed.getIndex());
    }
  }

  /** A leader of an earlier term may still use earlier members, so it must not be followed. */
  private void enterLowerBoundTerm() {
    roles.advanceTerm(replica.lowerBound().getPosition().getTerm());
  }

  private void stopIfReplacedBy(LogPosition replacement) {
    if (IncarnationTable.isReplacedBy(replica.recoveryState().getStatus(), replacement)) {
      replica.recoveryState().revoke();
      stopProcess(
          "another process has joined the cluster as %s at log index %d and replaces this one; run each controller on one host only"
              .formatted(Member.formatId(replica.getLocalId()), replacement.getIndex()));
    }
  }

  private void stopProcess(String reason) {
    stopReason = reason;
    roles.becomeCandidate(2 * Timing.DISCOVERY_TICKS * Timing.TICK_NANOS);
  }

  private void handleTick() {
    // After a pause of this process, unread messages must get a turn before any timeout fires.
    tickSkipped = pauses.detectPause() > 0 && !tickSkipped;
    if (stopReason != null) {
      // The last announcements have left by now. A hung disk delays the exit, but cannot prevent
      // it.
      if (replica.lowerBound().isDurable() || ++stoppedTickCount >= Timing.DISCOVERY_TICKS) {
        throw new ControllerStoppedException(stopReason);
      }
    } else if (restored) {
      LocalLog log = replica.log();
      log.onTick();
      replica.blocks().onTick();
      replica.updateBatchExtension();
      replica.recoveryState().onTick();
      replica.commitTracker().updateConfirmation();
      replica
          .recoveryState()
          .recordCommit(
              log.getPosition(
                  Math.min(replica.commitTracker().getCommitIndex(), log.getDurableIndex())));
      if (log.getCurrentTerm() > 0 && replica.hasCommittedInTerm()) {
        replica
            .storedVersion()
            .revertTruncatedVersion(
                replica.configurations().getNewest().getClusterVersion(), log.getCurrentTerm());
      }
      roles.getRole().onTick(!tickSkipped);
      roles.getRouter().updateTarget();
      updateMembers();
      if (roles.getRole() instanceof FollowerRole follower && follower.hasForkedLeader()) {
        peers.reportFork(follower.getLeaderId());
      }
      peers.onTick(members);
      ForkResolver.resolveFork(replica, peers).ifPresent(this::stopProcess);
      if (!createView().equals(publishedView)) {
        publishView();
      }
    }
    reader.completeWaitingReads();
    administration.completeCalls();
  }

  private void handleDurability() {
    replica.commitTracker().updateConfirmation();
    roles.getRole().onDurable();
  }

  private void handleProgress() {
    // A lower bound that contradicts the log must remain, so that the next tick reports the fork.
    if (!replica.contradictsLowerBound()) {
      long commitIndex = replica.commitTracker().getCommitIndex();
      Configuration committed = replica.configurations().getAt(commitIndex);
      replica.lowerBound().raiseTo(committed.stored(), replica.log());
      replica.lowerBound().recordMemberSecret(committed.stored(), commitIndex, replica.log());
    }
    if (membersIndex != replica.getDeliveredConfiguration().index()) {
      updateMembers();
    }
    publishView();
    roles.getRole().onProgress();
    reader.completeWaitingReads();
    administration.completeCalls();
    snapshots.takeSnapshotIfDue();
  }

  private void publishView() {
    publishedView = createView();
    replica.state().deliverView(publishedView);
  }

  LogView createView() {
    int targetId = isAdmissionStalled() ? 0 : roles.getRouter().getTargetId();
    return new LogView(
        getLeaderId(),
        targetId,
        replica.hasCaughtUp() && targetId != 0 && !isStalled(),
        StrongClasses.ALL.stream()
            .map(stateClass -> replica.commitTracker().getVisibleIndex(stateClass.ordinal()))
            .toList(),
        members,
        removedMembers,
        ElectionDiagnosis.getKnownConfiguration(replica).stored().getMembersList().stream()
            .map(MemberRecord::getId)
            .toList(),
        replica.containsLowerBound()
            ? replica.log().getLastPosition()
            : replica.lowerBound().getPosition(),
        replica.containsLowerBound()
            ? replica.lowerBound().getPosition()
            : LogPosition.getDefaultInstance(),
        administration.getStalledIds(),
        replica.getDeliveredConfiguration().stored().getDrainsMap(),
        Arrays.stream(StateClass.values()).map(administration::getQuorum).toList(),
        administration.getStatus());
  }

  private void notifyAppended(LogEntry entry, Command command) {
    StateClass stateClass = StrongClasses.ALL.get(command.getStateClass());
    replica
        .state()
        .notifyListeners(listener ->
            listener.onAppended(entry.index(), entry.term(), stateClass, command.getBody()));
  }

  private void notifyLeaderChanged() {
    publishView();
    administration.completeCalls();
    replica.state().notifyListeners(ReplicatedLog.Listener::onLeaderChanged);
  }

  private void notifyProposalTargetChanged() {
    publishView();
    replica.state().notifyListeners(ReplicatedLog.Listener::onProposalTargetChanged);
  }

  /**
   * A follower's admission thread only sends proposals, so it has no slow task. A leader's is
   * handled by a leadership transfer.
   */
  private boolean isAdmissionStalled() {
    return getLeaderId() != replica.getLocalId()
        && replica.blocks().getProbeAgeNanos() >= Timing.STALL_TIMEOUT_NANOS;
  }

  /**
   * Returns whether this controller does not keep up with the log, because of its disk, its network
   * or its state thread. A new leader has measured no stall yet, but a quorum has stored its term.
   */
  private boolean isStalled() {
    return roles.getRole().getStalledIds().get(replica.getLocalId())
        || (roles.getRole() instanceof FollowerRole follower && follower.isApplyingLate())
        || (replica.log().isDiskSlow() && !replica.log().isVoteDurable());
  }

  /** Until it has caught up, the log may hold members so old that they exclude the leader. */
  private void updateMembers() {
    membersIndex = replica.getDeliveredConfiguration().index();
    List<Member> current = replica.configurations().getReplicas(membersIndex);
    if (!replica.containsLowerBound()) {
      current = MemberCodec.mergeMembers(List.of(replica.lowerBound().getMembers(), current));
    }
    if (!replica.hasCaughtUp()) {
      current = addConfiguredMembers(current);
    }
    members = current;
    removedMembers =
        replica.lowerBound().isMember(replica.getLocalId())
            ? replica.lowerBound().getRemovedMembers()
            : List.of();
    peers.updateFilter(getLeaderId());
  }

  /**
   * The configuration file is not updated with the log, so its addresses take precedence only if
   * {@code logged} lacks this controller's own: the peers then cannot dial it, and may have moved
   * too.
   */
  private List<Member> addConfiguredMembers(List<Member> logged) {
    List<Member> configured = replica.options().members();
    boolean hasLoggedAddress =
        configured.stream()
            .anyMatch(member -> member.id() == replica.getLocalId() && logged.contains(member));
    return MemberCodec.mergeMembers(
        hasLoggedAddress ? List.of(logged, configured) : List.of(configured, logged));
  }
}
