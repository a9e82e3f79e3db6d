package org.netquorum.consensus.core;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.election.SlowLeaderTimeout;
import org.netquorum.consensus.log.EntryCache;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogEntry;
import org.netquorum.consensus.log.ProposalQueue;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.replication.AckTable;
import org.netquorum.consensus.replication.LagTimer;
import org.netquorum.consensus.replication.RegionRelay;
import org.netquorum.consensus.replication.RelayPlanner;
import org.netquorum.consensus.snapshot.SnapshotReceiver;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.AckBatch;
import org.netquorum.consensus.wire.Append;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.Delegation;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.FrontierNotice;
import org.netquorum.consensus.wire.Handover;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.Proposals;
import org.netquorum.consensus.wire.Rejection;
import org.netquorum.consensus.wire.RelayGroup;
import org.netquorum.consensus.wire.RelayPlan;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.runtime.Pacer;

/** A controller that follows a leader, and is its region's relay when the leader says so. */
final class FollowerRole implements Role {

  private final Replica replica;
  private final Transitions transitions;
  private final SnapshotReceiver snapshotReceiver;
  private final SlowLeaderTimeout slowLeaderTimeout;
  private final int leaderId;

  /** The leader that this controller knew last, which may be the same one, or 0. */
  private final int previousLeaderId;

  private final long startNanos;
  private final AckTable acks;
  private final RegionRelay relay;
  private final ProposalQueue proposals;
  private final Pacer proposalPacer;
  private final LagTimer applyLag = new LagTimer(Timing.SHARED_STALL_TIMEOUT_NANOS);
  private ByteString confirmedIds = ByteString.EMPTY;
  private ByteString stalledIds = ByteString.EMPTY;

  /** Whether the failure detector reported the leader as alive when the last append arrived. */
  private boolean leaderWasAlive;

  /** Whether the leader's log differs from an entry that is committed here. */
  private boolean diverged;

  private long divergedTickCount;

  /** The controller that takes this one's acknowledgements; the local id for a relay. */
  private int ackTargetId;

  /** The end of the local prefix that is known to equal the leader's log. */
  private long verifiedIndex;

  private long announcedCommitIndex;
  private long lastContactNanos;
  private long lastAppendNanos;

  /** Whether an incomplete message has outlasted {@link #slowLeaderTimeout}. */
  private boolean leaderIsSlow;

  private long lastPreVoteNanos;
  private int incompleteMessageBytes;
  private Ack lastAck = Ack.getDefaultInstance();

  FollowerRole(
      Replica replica,
      Transitions transitions,
      SnapshotReceiver snapshotReceiver,
      SlowLeaderTimeout slowLeaderTimeout,
      int leaderId,
      int previousLeaderId) {
    this.replica = replica;
    this.transitions = transitions;
    this.snapshotReceiver = snapshotReceiver;
    this.slowLeaderTimeout = slowLeaderTimeout;
    this.leaderId = leaderId;
    this.previousLeaderId = previousLeaderId;
    startNanos = replica.getNanos();
    lastPreVoteNanos = startNanos;
    ackTargetId = leaderId;
    acks = new AckTable(replica);
    relay = new RegionRelay(replica, leaderId, () -> verifiedIndex);
    proposals = new ProposalQueue(replica.options().limits().getQueueBytes());
    proposalPacer =
        new Pacer(replica.scheduler(), replica::getBatchIntervalNanos, this::sendProposals);
  }

  /** Handles an append; a relay forwards {@code encoded}, the whole message, unchanged. */
  void receiveAppend(Append append, List<EntryPayload> payloads, byte[] encoded) {
    lastContactNanos = replica.getNanos();
    lastAppendNanos = lastContactNanos;
    leaderIsSlow = false;
    leaderWasAlive = replica.health().isAlive(leaderId);
    confirmedIds = append.getConfirmedIds();
    stalledIds = append.getStalledIds();
    followPlan(append, encoded);
    replica.lease().update(replica.log().getCurrentTerm(), append);
    LocalLog log = replica.log();
    if (snapshotReceiver.isInstalling() || replica.commitTracker().isBacklogged()) {
      // The entries are dropped; the leader resends them once a later append is rejected.
      sendAck();
      return;
    }
    if (log.matchesTerm(
        append.getPreviousIndex(), append.getPreviousTerm(), append.getPreviousTermId())) {
      storeEntries(append, payloads);
    } else if (append.hasSnapshot()
        && append.getPreviousIndex() > replica.commitTracker().getCommitIndex()) {
      snapshotReceiver.acceptOffer(leaderId, append.getSnapshot());
    } else {
      rejectAppend(append);
      return;
    }
    learnIndexes(append.getIndexes());
    // New entries are acknowledged after their fsync, but a slow disk must not look like silence.
    if (verifiedIndex <= log.getDurableIndex()
        || lastAck.getControllerId() == 0
        || lastContactNanos - lastAck.getSentNanos() >= Timing.TICK_NANOS) {
      sendAck();
    }
  }

  /** Completes the leader's delegated append with local entries, if they equal the leader's. */
  void forwardEntries(PeerMessage message) {
    Delegation delegation = message.getAppend().getDelegation();
    long firstIndex = message.getAppend().getPreviousIndex() + 1;
    EntryCache cache = replica.log().getCache();
    if (firstIndex < cache.getFirstIndex() || delegation.getLastIndex() > verifiedIndex) {
      return;
    }
    Append.Builder append = message.getAppend().toBuilder().clearDelegation();
    int batchBytes = replica.options().limits().batchBytes();
    for (LogEntry entry : cache.getEntries(firstIndex, delegation.getLastIndex(), batchBytes)) {
      append.addTerms(entry.term()).addPayloads(entry.payload());
    }
    replica.forwardToAll(
        List.of(delegation.getFollowerId()),
        message.toBuilder().setAppend(append).build().toByteArray());
  }

  /** Returns whether this controller is the successor, and holds the leader's whole log. */
  boolean canTakeOver(Handover handover) {
    return handover.getSuccessorId() == replica.getLocalId()
        && verifiedIndex >= handover.getLastIndex();
  }

  /**
   * Returns whether the leader belongs to another history, although it may have committed none of
   * it. A deposed leader can also contradict a committed entry, but it steps down sooner.
   */
  boolean hasForkedLeader() {
    return divergedTickCount >= Timing.DISCOVERY_TICKS;
  }

  @Override
  public void receive(int senderId, PeerMessage message) {
    switch (message.getBodyCase()) {
      case ACKS -> {
        for (Ack ack : message.getAcks().getAcksList()) {
          if (acks.record(ack) && message.getAcks().getForRelay()) {
            relay.addAck(ack);
          }
        }
        advanceIndexes();
      }
      case NOTICE -> {
        // Until an append has matched, the leader may belong to another history.
        if (verifiedIndex > 0) {
          learnIndexes(message.getNotice());
        }
      }
      case VOTE_REPLY -> {
        if (leaderIsSlow && message.getVoteReply().getGranted()) {
          transitions.becomeCandidate(0);
        }
      }
      default -> {}
    }
  }

  @Override
  public int getLeaderId() {
    return leaderId;
  }

  /** Gives up on the leader a little before a candidate would, whose last contact may be older. */
  @Override
  public boolean refusesPreVotes() {
    return !leaderIsSlow && replica.getNanos() - lastContactNanos < getTimeoutNanos() * 3 / 4;
  }

  @Override
  public void propose(Command command) {
    proposals.offer(command);
    proposalPacer.requestRun();
  }

  @Override
  public long getQueuedBytes() {
    return proposals.getQueuedBytes();
  }

  @Override
  public BitSet getConfirmedIds() {
    return BitSet.valueOf(confirmedIds.toByteArray());
  }

  @Override
  public BitSet getStalledIds() {
    return BitSet.valueOf(stalledIds.toByteArray());
  }

  /** Returns whether the state thread is so far behind that writes through it time out. */
  boolean isApplyingLate() {
    return applyLag.isLate();
  }

  @Override
  public void onTick(boolean timeoutsEnabled) {
    divergedTickCount += diverged ? 1 : 0;
    applyLag.onTick(replica.commitTracker().getAppliedIndex(), announcedCommitIndex);
    checkIncompleteMessage();
    if (timeoutsEnabled && replica.getNanos() - lastContactNanos >= getTimeoutNanos()) {
      transitions.becomeCandidate(0);
    }
  }

  @Override
  public void onDurable() {
    sendAck();
  }

  @Override
  public void onProgress() {
    if (replica.recoveryState().isConfirmed() && !lastAck.getStatus().getConfirmed()) {
      sendAck();
    }
  }

  @Override
  public void close() {
    relay.close();
    proposalPacer.close();
  }

  /**
   * On a slow link, one large message can take longer than any timeout, and heartbeats wait behind
   * it. Its bytes show that the leader is alive, and the acknowledgement that this follower is.
   */
  private void checkIncompleteMessage() {
    int previousBytes = incompleteMessageBytes;
    incompleteMessageBytes = replica.channel().getIncompleteMessageBytes(leaderId);
    if (incompleteMessageBytes > 0 && incompleteMessageBytes != previousBytes) {
      lastContactNanos = replica.getNanos();
      sendAck();
      checkSlowLeader();
    }
  }

  /**
   * The slow link may be the leader's, which an election cures, or this follower's, whose
   * acknowledgements the leader may need. So it remains a follower until another voter, which gets
   * no appends either, grants or requests a pre-vote.
   */
  private void checkSlowLeader() {
    long nowNanos = replica.getNanos();
    Configuration newest = replica.configurations().getNewest();
    leaderIsSlow =
        newest
                .voters()
                .hasCount(
                    id -> id != leaderId && replica.health().isAlive(id), QuorumRules::getMajority)
            && slowLeaderTimeout.recordDelay(
                replica.log().getCurrentTerm(), nowNanos - lastAppendNanos, nowNanos);
    if (leaderIsSlow && nowNanos - lastPreVoteNanos >= CandidateRole.RETRY_NANOS) {
      lastPreVoteNanos = nowNanos;
      replica.sendToAll(
          newest.voterIds(),
          replica
              .createMessage()
              .setVoteRequest(CandidateRole.createVoteRequest(replica).setPreVote(true)));
    }
  }

  /**
   * An append refutes an earlier report of death: the detector may not have reconnected yet. A
   * predecessor that is still alive was only slow, and this leader is slower until it has copied
   * the state, so another election would start a series (journal/overloaded-leader.md).
   */
  private long getTimeoutNanos() {
    if (!replica.health().isAlive(leaderId)) {
      return leaderWasAlive ? Timing.DEAD_LEADER_TIMEOUT_NANOS : Timing.ELECTION_TIMEOUT_NANOS;
    }
    boolean followsSlowLeader =
        previousLeaderId != 0
            && replica.health().isAlive(previousLeaderId)
            && replica.getNanos() - startNanos < Timing.ELECTION_BACKOFF_NANOS;
    return followsSlowLeader
        ? Timing.BACKOFF_ELECTION_TIMEOUT_NANOS
        : Timing.ELECTION_TIMEOUT_NANOS;
  }

  private void followPlan(Append append, byte[] encoded) {
    RelayPlan plan = append.getPlan();
    int localId = replica.getLocalId();
    RegionRelay.Route route = RegionRelay.Route.NONE;
    ackTargetId = leaderId;
    for (RelayGroup group : plan.getGroupsList()) {
      if (group.getRelayId() == localId) {
        ackTargetId = localId;
        List<Integer> memberIds = group.getMemberIdsList();
        if (plan.getForwardEntries()) {
          replica.forwardToAll(memberIds, encoded);
        }
        List<Integer> relayIds = plan.getShareAcks() ? RelayPlanner.getRelayIds(plan) : List.of();
        int ackCount = memberIds.size() + (plan.getLeaderRelayId() == localId ? 2 : 1);
        route = new RegionRelay.Route(ackCount, memberIds, relayIds, 0);
      } else if (group.getMemberIdsList().contains(localId)) {
        ackTargetId = group.getRelayId();
      }
    }
    relay.setRoute(route, append.getIndexes());
  }

  private void storeEntries(Append append, List<EntryPayload> payloads) {
    LocalLog log = replica.log();
    long firstIndex = append.getPreviousIndex() + 1;
    int count = payloads.size();
    int heldCount = 0;
    for (long termId = append.getPreviousTermId(); heldCount < count; heldCount++) {
      if (payloads.get(heldCount).hasTermId()) {
        termId = payloads.get(heldCount).getTermId();
      }
      if (!log.matchesTerm(firstIndex + heldCount, append.getTerms(heldCount), termId)) {
        break;
      }
    }
    long newIndex = firstIndex + heldCount;
    if (heldCount < count) {
      if (newIndex <= replica.commitTracker().getCommitIndex()) {
        diverged = true;
        return;
      }
      if (newIndex <= log.getLastIndex()) {
        log.truncateFrom(newIndex);
      }
      List<LogEntry> entries = new ArrayList<>(count - heldCount);
      for (int position = heldCount; position < count; position++) {
        entries.add(
            new LogEntry(
                firstIndex + position, append.getTerms(position), append.getPayloads(position)));
      }
      log.append(entries, payloads.subList(heldCount, count));
    }
    verifiedIndex = Math.max(verifiedIndex, append.getPreviousIndex() + count);
  }

  private void rejectAppend(Append append) {
    LocalLog log = replica.log();
    diverged |= append.getPreviousIndex() == log.getBaseIndex();
    long term = append.getPreviousTerm();
    long index = log.findLastIndex(append.getPreviousIndex(), term);
    if (!log.matchesTerm(index, term, append.getPreviousTermId())) {
      // This also skips a local term that has the same number but another id.
      index = log.findLastIndex(index, term - 1);
    }
    long hintIndex = Math.max(log.getBaseIndex(), index);
    Ack.Builder ack =
        replica
            .createAck(verifiedIndex)
            .setRejection(
                Rejection.newBuilder()
                    .setRound(append.getRound())
                    .setHintIndex(hintIndex)
                    .setHintTerm(log.getTermAt(hintIndex)));
    replica.send(leaderId, replica.createMessage().setAcks(AckBatch.newBuilder().addAcks(ack)));
  }

  private void learnIndexes(FrontierNotice notice) {
    announcedCommitIndex = Math.max(announcedCommitIndex, notice.getCommitIndex());
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      replica.commitTracker().advanceVisibleIndex(stateClass, notice.getVisibleIndexes(stateClass));
    }
    advanceIndexes();
  }

  private void advanceIndexes() {
    replica.commitTracker().advanceCommitIndex(Math.min(announcedCommitIndex, verifiedIndex));
    if (ackTargetId == replica.getLocalId()) {
      if (!replica.options().commitNoticesOnly()) {
        acks.advanceIndexes(verifiedIndex, replica.options().toleratedRollbacks());
      }
      relay.announceIndexes();
    }
  }

  private void sendAck() {
    lastAck = replica.createAck(verifiedIndex).build();
    if (ackTargetId == replica.getLocalId()) {
      acks.record(lastAck);
      relay.addAck(lastAck);
      advanceIndexes();
    } else {
      replica.send(
          ackTargetId,
          replica
              .createMessage()
              .setAcks(AckBatch.newBuilder().addAcks(lastAck).setForRelay(true)));
    }
  }

  private void sendProposals() {
    List<Command> batch = proposals.removeBatch(replica.options().limits().batchBytes());
    replica.send(
        leaderId,
        replica.createMessage().setProposals(Proposals.newBuilder().addAllCommands(batch)));
    if (proposals.getQueuedBytes() > 0) {
      proposalPacer.requestRun();
    }
  }
}
