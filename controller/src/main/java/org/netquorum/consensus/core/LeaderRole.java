package org.netquorum.consensus.core;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.netquorum.api.Reason;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.AdminCall;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.configuration.MemberSecrets;
import org.netquorum.consensus.election.LeadershipTransfer;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.log.ProposalQueue;
import org.netquorum.consensus.read.LeaseGrantor;
import org.netquorum.consensus.reconfiguration.DrainManager;
import org.netquorum.consensus.reconfiguration.MembershipChanger;
import org.netquorum.consensus.reconfiguration.OperatorWrites;
import org.netquorum.consensus.reconfiguration.QuorumResizer;
import org.netquorum.consensus.reconfiguration.UpgradeFinalizer;
import org.netquorum.consensus.replica.BlockChannel;
import org.netquorum.consensus.replica.CommitTracker;
import org.netquorum.consensus.replica.PeerRegistry;
import org.netquorum.consensus.replica.RecoveryState;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.replication.AckTable;
import org.netquorum.consensus.replication.BlockQueue;
import org.netquorum.consensus.replication.PeerProgress;
import org.netquorum.consensus.replication.RegionRelay;
import org.netquorum.consensus.replication.RelayPlanner;
import org.netquorum.consensus.replication.Replicator;
import org.netquorum.consensus.replication.StallDetector;
import org.netquorum.consensus.replication.ThroughputWindow;
import org.netquorum.consensus.snapshot.SnapshotManager;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.Append;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.ConfigurationRecord;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.Incarnation;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.quorum.Participation;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.runtime.Pacer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader of a term: it orders proposals in paced batches and counts acknowledgements. */
public final class LeaderRole implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderRole.class);

  /** About 1,000 writes. */
  private static final int BASE_COMMIT_WINDOW_BYTES = 128 << 10;

  private final Replica replica;
  private final Transitions transitions;
  private final AckTable acks;
  private final RegionRelay relay;
  private final Replicator replicator;
  private final LeaseGrantor leases;
  private final QuorumResizer resizer;
  private final MembershipChanger membership;
  private final DrainManager drains;
  private final OperatorWrites operatorWrites = new OperatorWrites();
  private final LeadershipTransfer transfer;
  private final StallDetector stalls;
  private final ProposalQueue proposals;
  private final BlockQueue blocks;
  private final Pacer batchPacer;
  private final ThroughputWindow commitWindow;
  private long deliveredBytes;
  private final long electedNanos;
  private List<Member> replicas = List.of();
  private int toleratedRollbacks;
  private boolean replicaChangePending;
  private boolean hasResigned;
  private long round;
  private long lastBroadcastNanos;

  LeaderRole(
      Replica replica,
      Transitions transitions,
      SnapshotManager snapshots,
      int toleratedRollbacks,
      boolean isSuccessor) {
    this.replica = replica;
    this.transitions = transitions;
    this.toleratedRollbacks = toleratedRollbacks;
    electedNanos = replica.getNanos();
    acks = new AckTable(replica);
    relay = new RegionRelay(replica, replica.getLocalId(), replica.log()::getLastIndex);
    replicator = new Replicator(replica, snapshots, relay, new RelayPlanner(replica, isSuccessor));
    leases = new LeaseGrantor(replica, acks);
    resizer = new QuorumResizer(replica, leases, operatorWrites, this::appendConfiguration);
    membership =
        new MembershipChanger(
            replica,
            leases,
            operatorWrites,
            this::holdsNewestConfiguration,
            this::appendConfiguration);
    drains = new DrainManager(replica, operatorWrites, acks::getAck, this::appendConfiguration);
    transfer = new LeadershipTransfer(replica, acks, this::announceSuccessor);
    stalls = new StallDetector(replica, acks);
    proposals = new ProposalQueue(replica.options().limits().getQueueBytes());
    blocks = new BlockQueue(replica);
    commitWindow = new ThroughputWindow(BASE_COMMIT_WINDOW_BYTES, electedNanos);
    deliveredBytes = replica.commitTracker().getDeliveredBytes();
    batchPacer = new Pacer(replica.scheduler(), replica::getBatchIntervalNanos, this::sendBatch);
  }

  /** {@code isRecovery} tells that the log may lack entries that took effect. */
  void start(boolean isRecovery) {
    EntryPayload.Builder firstEntry =
        EntryPayload.newBuilder().setTermId(replica.random().nextLong());
    if (isRecovery) {
      firstEntry.setRecoveryTimeMicros(replica.options().wallClock().millis() * 1000);
    }
    appendEntry(firstEntry);
    if (replica.recoveryState().getEntryIndex() == 0) {
      appendConfirmation(replica.getLocalId(), replica.recoveryState().getStatus());
    }
    updateReplicas();
    blocks.beginSession();
    sendBatch();
  }

  void receiveBlock(BlockChannel.Block block) {
    blocks.offer(block);
    batchPacer.requestRun();
  }

  public void administer(AdminCall call, PeerRegistry peers) {
    if (operatorWrites.isFenceStale(replica.configurations().getNewest(), call.request())) {
      call.fail(Reason.STALE_FENCE, "a later request precedes this one in the log");
    } else if (call.request().hasTransferTargetId()) {
      transfer.start(call, this::canLead);
    } else if (membership.excludesRequest(call.request())) {
      call.fail(Reason.OVERLOADED, "a membership change is in progress");
    } else if (call.request().hasResize()) {
      resizer.start(call);
    } else if (call.request().hasDrain() || call.request().hasFinalizedVersion()) {
      if (transfer.isLogClosed()) {
        call.fail(Reason.OVERLOADED, "a leadership transfer is in progress");
      } else if (call.request().hasDrain()) {
        drains.decideCall(call);
      } else {
        new UpgradeFinalizer(replica, peers, operatorWrites, this::appendEntry).decideCall(call);
      }
    } else if (drains.checkRemoval(call)) {
      resizer.cancelAll("a membership change superseded this resize");
      membership.start(call);
    }
    advanceChanges();
    batchPacer.requestRun();
  }

  @Override
  public void receive(int senderId, PeerMessage message) {
    if (message.hasProposals()) {
      message.getProposals().getCommandsList().forEach(this::propose);
    } else if (message.hasAcks()) {
      for (Ack ack : message.getAcks().getAcksList()) {
        receiveAck(ack, message.getAcks().getForRelay());
      }
      countAcks();
    }
  }

  @Override
  public int getLeaderId() {
    return replica.getLocalId();
  }

  @Override
  public boolean refusesPreVotes() {
    return true;
  }

  @Override
  public void propose(Command command) {
    proposals.offer(command);
    batchPacer.requestRun();
  }

  @Override
  public long getQueuedBytes() {
    return proposals.getQueuedBytes() + blocks.getQueuedBytes();
  }

  @Override
  public BitSet getConfirmedIds() {
    BitSet ids = new BitSet();
    for (Member member : replicas) {
      ids.set(member.id(), acks.isConfirmed(member.id()));
    }
    return ids;
  }

  @Override
  public BitSet getStalledIds() {
    return stalls.getStalledIds();
  }

  @Override
  public void onTick(boolean timeoutsEnabled) {
    stalls.onTick();
    if ((stalls.canCommitWithoutLocalDisk(this::isReady)
            || stalls.isLocalThreadStalled()
            || replica.health().isDegraded(replica.getLocalId()))
        && !transfer.isActive()) {
      transfer.replaceStalledLeader(this::canLead);
    }
    leases.onTick();
    long nowNanos = replica.getNanos();
    Configuration newest = replica.configurations().getNewest();
    if (newest.voters().hasCount(acks::isConfirmed, QuorumRules::getMajority)) {
      toleratedRollbacks = replica.options().toleratedRollbacks();
    }
    if (timeoutsEnabled
        && nowNanos - electedNanos >= Timing.QUORUM_TIMEOUT_NANOS
        && !newest.voters().isQuorum(this::getRecentParticipation, toleratedRollbacks)) {
      LOGGER.warn(
          "Stepping down in term {}: no quorum has answered", replica.log().getCurrentTerm());
      hasResigned = true;
      sendBatch();
      transitions.becomeCandidate(CandidateRole.RETRY_NANOS);
      return;
    }
    // A batch records the leader's own acknowledgement without counting, and no peer may answer it.
    countAcks();
    if (!newest.voters().contains(replica.getLocalId())
        && replica.hasCommittedInTerm()
        && newest.index() <= replica.commitTracker().getCommitIndex()) {
      transfer.selectSuccessor(this::canLead);
      sendBatch();
      transitions.becomeCandidate(CandidateRole.RETRY_NANOS);
      return;
    }
    if (nowNanos - lastBroadcastNanos >= Timing.HEARTBEAT_NANOS) {
      sendBatch();
    }
  }

  @Override
  public void onDurable() {
    relay.addAck(recordOwnAck());
    countAcks();
  }

  @Override
  public void onProgress() {
    if (replica.recoveryState().isConfirmed() && !acks.isConfirmed(replica.getLocalId())) {
      onDurable();
    }
    grantCredit();
    if (canAppendProposals()) {
      batchPacer.requestRun();
    }
  }

  @Override
  public void close() {
    blocks.endSession();
    batchPacer.close();
    relay.close();
    replicator.close();
  }

  private void receiveAck(Ack ack, boolean share) {
    PeerProgress peer = replicator.getPeer(ack.getControllerId());
    if (peer == null || !acks.record(ack)) {
      return;
    }
    replicator.receiveAck(peer, ack);
    leases.recordRequest(ack, round);
    if (share) {
      relay.addAck(ack);
    }
    // The follower needs another entry if it skipped the previous one by installing a snapshot.
    // A delayed acknowledgement of a dead boot must not replace its successor, so the sender must
    // have seen the last replacement.
    long replacementIndex = replica.incarnations().getReplacement(ack.getControllerId()).getIndex();
    if (ack.getNeedsEntry()
        && ack.getVerifiedIndex() >= peer.confirmationIndex
        && ack.getVerifiedIndex() >= replacementIndex) {
      peer.confirmationIndex = appendConfirmation(ack.getControllerId(), ack.getStatus());
    }
  }

  private Ack recordOwnAck() {
    Ack ack = replica.createAck(replica.log().getLastIndex()).build();
    acks.record(ack);
    leases.recordRequest(ack, round);
    return ack;
  }

  private void countAcks() {
    acks.advanceIndexes(replica.log().getLastIndex(), toleratedRollbacks);
    relay.announceIndexes();
    advanceChanges();
  }

  private void advanceChanges() {
    resizer.advance();
    membership.advance();
    appendSecretIfDue();
    if (!transfer.isLogClosed()) {
      drains.endObsoleteDrains();
    }
    transfer.advance();
  }

  /** Waits until the controllers that have left get no more entries. */
  private void appendSecretIfDue() {
    Configuration newest = replica.configurations().getNewest();
    if (MemberSecrets.isSecretDue(newest.stored())
        && newest.voters().contains(replica.getLocalId())
        && replica.hasCommittedInTerm()
        && !replicaChangePending
        && !membership.isActive()
        && !transfer.isLogClosed()) {
      LocalLog log = replica.log();
      appendConfiguration(
          MemberSecrets.addSecret(
              newest.stored(),
              LogPositions.createPosition(log.getCurrentTerm(), log.getLastIndex() + 1),
              replica.random()));
    }
  }

  private void announceSuccessor(int successorId) {
    transitions.expectSuccessor(successorId);
    batchPacer.requestRun();
  }

  private void sendBatch() {
    if (canAppendProposals()) {
      appendProposals();
    }
    grantCredit();
    lastBroadcastNanos = replica.getNanos();
    Append.Builder builder =
        Append.newBuilder()
            .setLeaderId(replica.getLocalId())
            .setRound(++round)
            .setResigned(hasResigned)
            .setIndexes(replica.commitTracker().createNotice(replica.log().getLastIndex()))
            .setConfirmedIds(ByteString.copyFrom(getConfirmedIds().toByteArray()))
            .setStalledIds(ByteString.copyFrom(getStalledIds().toByteArray()));
    leases.addLeases(
        builder, stateClass -> resizer.isLowering(stateClass) || membership.isActive());
    transfer.addHandover(builder);
    Append header = builder.build();
    replica.lease().update(replica.log().getCurrentTerm(), header);
    recordOwnAck();
    replicator.broadcast(header);
    if (replicaChangePending) {
      // Removed controllers are dropped only after a broadcast has told them of the commit.
      updateReplicas();
    }
    if (canAppendProposals() || replicator.hasUnsentEntries()) {
      batchPacer.requestRun();
    }
  }

  private void appendProposals() {
    int batchBytes = replica.options().limits().batchBytes();
    List<EntryPayload> payloads = new ArrayList<>();
    for (Command block : blocks.removeBatch(batchBytes)) {
      payloads.add(EntryPayload.newBuilder().setCommand(block).build());
    }
    boolean predecessorChanged = false;
    for (Command command : proposals.removeBatch(batchBytes)) {
      payloads.add(EntryPayload.newBuilder().setCommand(command).build());
      predecessorChanged |= command.getStateClass() == StateClass.RESERVATION.ordinal();
    }
    replica.log().appendAsLeader(payloads);
    if (predecessorChanged) {
      blocks.endSession();
      blocks.beginSession();
    }
  }

  /** An excess stays in admission's queue, where it is shed, and not in the connections. */
  private void grantCredit() {
    CommitTracker commitTracker = replica.commitTracker();
    long windowBytes = commitWindow.computeSizeBytes(replica.getNanos(), /* roundTripNanos= */ 0);
    long newBytes = commitTracker.getDeliveredBytes() - deliveredBytes;
    deliveredBytes += newBytes;
    commitWindow.addDeliveredBytes(newBytes);
    long maxBytes = replica.options().limits().getAdmissionWindowBytes();
    windowBytes = Math.min(windowBytes + newBytes, maxBytes);
    long uncommittedBytes = replica.log().getCache().getBytesAfter(commitTracker.getCommitIndex());
    long freeBytes = Math.min(windowBytes - uncommittedBytes, maxBytes - getUnevictableBytes());
    blocks.grantCredit(transfer.isLogClosed() ? 0 : freeBytes, windowBytes);
  }

  private boolean canAppendProposals() {
    return getQueuedBytes() > 0
        && !transfer.isLogClosed()
        && getUnevictableBytes() < replica.options().limits().getWindowBytes();
  }

  /** Returns the size of the entries that cannot be evicted: the unapplied or unsynced ones. */
  private long getUnevictableBytes() {
    LocalLog log = replica.log();
    long evictableIndex =
        Math.min(replica.commitTracker().getAppliedIndex(), log.getDurableIndex());
    return log.getCache().getBytesAfter(evictableIndex);
  }

  private void updateReplicas() {
    replicas = replica.configurations().getReplicas(replica.commitTracker().getCommitIndex());
    replicaChangePending =
        replicas.size() != replica.configurations().getNewest().replicas().size();
    replicator.setReplicas(replicas);
  }

  private boolean canLead(int controllerId) {
    return isReady(controllerId)
        && !getStalledIds().get(controllerId)
        && !replica.health().isDegraded(controllerId);
  }

  /** A confirmed log can be arbitrarily old, as after a restart or a removal. */
  private boolean holdsNewestConfiguration(int controllerId) {
    return isReady(controllerId)
        && acks.getAck(controllerId).getMatchIndex()
            >= replica.configurations().getNewest().index();
  }

  private boolean isReady(int controllerId) {
    return getRecentParticipation(controllerId) == Participation.CONFIRMED
        && replica.health().isAlive(controllerId);
  }

  private Participation getRecentParticipation(int controllerId) {
    if (controllerId == replica.getLocalId()) {
      return RecoveryState.getParticipation(replica.recoveryState().getStatus());
    }
    PeerProgress peer = replicator.getPeer(controllerId);
    Ack ack = acks.getAck(controllerId);
    return peer != null
            && ack.hasStatus()
            && replica.getNanos() - peer.getLastReceivedNanos() < Timing.QUORUM_TIMEOUT_NANOS
        ? RecoveryState.getParticipation(ack.getStatus())
        : Participation.ABSENT;
  }

  private long appendConfirmation(int controllerId, ReplicaStatus status) {
    Incarnation.Builder entry =
        Incarnation.newBuilder()
            .setControllerId(controllerId)
            .setIncarnation(status.getIncarnation());
    if (!status.getConfirmed()) {
      LocalLog log = replica.log();
      entry.setPosition(LogPositions.createPosition(log.getCurrentTerm(), log.getLastIndex() + 1));
    }
    return appendEntry(EntryPayload.newBuilder().setConfirmation(entry));
  }

  private void appendConfiguration(ConfigurationRecord.Builder configuration) {
    replica.configurations().getNewest().recordRemovals(configuration);
    appendEntry(EntryPayload.newBuilder().setConfiguration(configuration));
    updateReplicas();
  }

  private long appendEntry(EntryPayload.Builder payload) {
    batchPacer.requestRun();
    return replica.log().appendAsLeader(List.of(payload.build()));
  }
}
