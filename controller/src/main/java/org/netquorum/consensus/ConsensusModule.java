package org.netquorum.consensus;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.model.Member;
import org.netquorum.model.PeerChannel;
import org.netquorum.model.PeerHealth;
import org.netquorum.model.Scheduler;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.PauseDetector;

/**
 * The replicated log of one controller. It may be constructed on any thread; everything else runs
 * on the thread of its scheduler, beginning with {@link #start}.
 */
public final class ConsensusModule implements ReplicatedLog {

  private final Replica replica;
  private final LogStorage storage;
  private final SnapshotManager snapshots;
  private final SnapshotReceiver snapshotReceiver;
  private final RoleManager roles;
  private final PeerRegistry peers;
  private final QuorumReader reader;
  private final Administration administration;
  private final PauseDetector pauses;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private volatile List<Member> members;

  private boolean tickSkipped;
  private boolean restored;

  /** Set once this process must exit; it processes no message from then on. */
  private @Nullable String stopReason;

  private long stoppedTickCount;

  /** {@code random} must differ between boots, since it provides the incarnation. */
  public ConsensusModule(
      ConsensusOptions options,
      Scheduler scheduler,
      PeerChannel channel,
      PeerHealth health,
      LogStorage storage,
      HostRecords records,
      RandomGenerator random) {
    this.storage = storage;
    replica = Replica.create(options, scheduler, channel, health, storage, records, random);
    peers = new PeerRegistry(replica);
    pauses = new PauseDetector(scheduler::getNanos, 3 * Timing.TICK_NANOS);
    members = MemberCodec.mergeMembers(List.of(options.members()));
    snapshots = new SnapshotManager(replica, storage);
    snapshotReceiver = new SnapshotReceiver(replica, storage, snapshots);
    roles = new RoleManager(replica, snapshots, snapshotReceiver, this::notifyLeaderChanged);
    reader = new QuorumReader(replica, () -> roles.getRole().getConfirmedIds());
    administration = new Administration(replica, roles, snapshots, peers, this::getMembers);
  }

  /** Recovers the stored state, which blocks, and joins the cluster once its snapshot is loaded. */
  public void start(StateMachine reservations, StateMachine ownership) {
    LogStorage.Recovery recovery = storage.recover();

    replica.frontiers().start(List.of(reservations, ownership), this::handleProgress);
    replica.log().setDurabilityListener(this::handleDurability);
    replica.log().setCommandListener(this::notifyAppended);
    replica.blocks().setBlockReceiver(this::receiveBlock);
    replica.channel().setReceiver(this::receive);
    replica.scheduler().repeat(Timing.TICK_NANOS, this::handleTick);
    snapshots.restore(
        recovery,
        () -> {
          restored = true;
          resumeCommit(replica.confirmation().resumeRecord(replica.log(), recovery.condition()));
          resumeCommit(replica.floor().getPosition());
          updateMembers();
          roles.becomeCandidate(members.size() == 1 ? 0 : CandidateRole.RETRY_NANOS);
          enterFloorTerm();
        });
  }

  /** Returns the log for the thread {@code admissionThread}. Called once, before {@link #start}. */
  public BlockLog openBlockLog(Scheduler admissionThread) {
    replica.blocks().setAdmissionThread(admissionThread);
    return replica.blocks();
  }

  public LogAdministration getAdministration() {
    return administration;
  }

  @Override
  public int getLocalId() {
    return replica.getLocalId();
  }

  @Override
  public long getIncarnation() {
    return replica.confirmation().getIncarnation();
  }

  @Override
  public List<Member> getMembers() {
    return members;
  }

  /** Returns the members of the newest configuration in the local log. */
  public List<Integer> getVoterIds() {
    return replica.configurations().getNewest().stored().getMembersList().stream()
        .map(member -> member.getId())
        .toList();
  }

  @Override
  public int getLeaderId() {
    return roles.getRole().getLeaderId();
  }

  @Override
  public boolean isReady() {
    return replica.hasCaughtUp() && getLeaderId() != 0 && !isDiskStalled();
  }

  @Override
  public long getAppliedIndex() {
    return replica.frontiers().getAppliedIndex();
  }

  @Override
  public long getAppliedTerm() {
    return replica.log().getTermAt(getAppliedIndex());
  }

  @Override
  public long getVisibleIndex(StateClass stateClass) {
    return replica.frontiers().getVisibleIndex(StrongClasses.getOrdinal(stateClass));
  }

  @Override
  public Admission propose(StateClass stateClass, long[] keys, ByteString command) {
    Command proposal = WireCodec.createCommand(stateClass, keys, command);
    if (command.size() > MAX_COMMAND_BYTES || !ProposalQueue.fitsInEntry(proposal)) {
      throw new IllegalArgumentException(
          "command of %d bytes with %d keys is too large".formatted(command.size(), keys.length));
    }
    return roles.getRole().propose(proposal);
  }

  @Override
  public void read(StateClass stateClass, long key, ReadCallback callback) {
    reader.read(StrongClasses.getOrdinal(stateClass), key, callback);
  }

  @Override
  public void runWhenVisible(StateClass stateClass, long index, Runnable action) {
    replica.frontiers().runWhenVisible(StrongClasses.getOrdinal(stateClass), index, action);
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  private void receive(int senderId, byte[] encoded) throws IOException {
    PeerMessage message = WireCodec.parseMessage(encoded);
    // A process may be confirmed after its replacement was appended. It must not count itself then.
    stopIfReplacedBy(replica.incarnations().getReplacement(getLocalId()));
    if (!restored || stopReason != null || !peers.admitMessage(senderId, message)) {
      return;
    }
    switch (message.getBodyCase()) {
      case ANNOUNCEMENT -> {
        replica.floor().raiseTo(message.getAnnouncement().getMembership());
        enterFloorTerm();
        stopIfReplacedBy(message.getAnnouncement().getReplacement());
      }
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
      case ACCEPT_DISKS -> {
        if (getLeaderId() == 0) {
          replica.confirmation().acceptDisks();
        }
      }
      default -> roles.receive(senderId, message, encoded);
    }
    stopIfReplacedBy(replica.incarnations().getReplacement(getLocalId()));
  }

  /** Without the leadership, the end of the block's session is on its way to the producer. */
  private void receiveBlock(BlockChannel.Block block) {
    if (roles.getRole() instanceof LeaderRole leader) {
      leader.receiveBlock(block);
    }
  }

  private void resumeCommit(LogPosition committed) {
    if (replica.log().containsEntry(committed)) {
      replica.frontiers().advanceCommitIndex(committed.getIndex());
    }
  }

  /** A leader of an earlier term may still use earlier members, so it must not be followed. */
  private void enterFloorTerm() {
    roles.advanceTerm(replica.floor().getPosition().getTerm());
  }

  private void stopIfReplacedBy(LogPosition replacement) {
    if (IncarnationTable.isReplacedBy(replica.confirmation().getStatus(), replacement)) {
      replica.confirmation().revoke();
      stopProcess(
          "another process has joined the cluster as %s at log index %d and replaces this one; run each controller on one host only"
              .formatted(Member.formatId(getLocalId()), replacement.getIndex()));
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
      if (replica.floor().isDurable() || ++stoppedTickCount >= Timing.DISCOVERY_TICKS) {
        throw new ControllerStoppedException(stopReason);
      }
    } else if (restored) {
      LocalLog log = replica.log();
      log.onTick();
      replica.confirmation().onTick();
      replica.frontiers().updateConfirmation();
      replica
          .confirmation()
          .recordCommit(
              log.getPosition(
                  Math.min(replica.frontiers().getCommitIndex(), log.getDurableIndex())));
      roles.getRole().onTick(!tickSkipped);
      updateMembers();
      if (roles.getRole() instanceof FollowerRole follower && follower.hasForkedLeader()) {
        peers.reportFork(follower.getLeaderId());
      }
      peers.onTick(members);
      ForkResolver.resolveFork(replica, peers).ifPresent(this::stopProcess);
    }
    reader.completeWaitingReads();
    administration.completeCalls();
  }

  private void handleDurability() {
    replica.frontiers().updateConfirmation();
    roles.getRole().onDurable();
  }

  private void handleProgress() {
    // A floor that contradicts the log must remain, so that the next tick reports the fork.
    if (!replica.contradictsFloor()) {
      Configuration committed =
          replica.configurations().getAt(replica.frontiers().getCommitIndex());
      replica.floor().raiseTo(committed.stored(), replica.log());
    }
    roles.getRole().onProgress();
    reader.completeWaitingReads();
    administration.completeCalls();
    snapshots.takeSnapshotIfDue();
    listeners.forEach(Listener::onProgress);
  }

  private void notifyAppended(LogEntry entry, Command command) {
    StateClass stateClass = StrongClasses.ALL.get(command.getStateClass());
    for (Listener listener : listeners) {
      listener.onAppended(entry.index(), entry.term(), stateClass, command.getBody());
    }
  }

  private void notifyLeaderChanged() {
    administration.completeCalls();
    listeners.forEach(Listener::onLeaderChanged);
    listeners.forEach(Listener::onProposalTargetChanged);
  }

  /** A new leader has measured no stall yet, but a quorum has stored its term. */
  private boolean isDiskStalled() {
    return replica.log().isDiskSlow()
        && (roles.getRole().getStalledIds().get(getLocalId()) || !replica.log().isVoteDurable());
  }

  /** Until it has caught up, the log may hold members so old that they exclude the leader. */
  private void updateMembers() {
    List<Member> current = replica.configurations().getReplicas(getAppliedIndex());
    if (!replica.containsFloor()) {
      current = MemberCodec.mergeMembers(List.of(replica.floor().getMembers(), current));
    }
    if (!replica.hasCaughtUp()) {
      current = MemberCodec.mergeMembers(List.of(replica.options().members(), current));
    }
    if (!current.equals(members)) {
      members = current;
      listeners.forEach(listener -> listener.onMembersChanged(members));
    }
  }
}
