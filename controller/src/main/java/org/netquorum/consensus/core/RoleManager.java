package org.netquorum.consensus.core;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.netquorum.consensus.election.CandidateCatchUp;
import org.netquorum.consensus.election.SlowLeaderTimeout;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.log.Vote;
import org.netquorum.consensus.log.WireCodec;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.snapshot.SnapshotManager;
import org.netquorum.consensus.snapshot.SnapshotReceiver;
import org.netquorum.consensus.wire.Append;
import org.netquorum.consensus.wire.EntryPayload;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.LogTail;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.VoteReply;
import org.netquorum.consensus.wire.VoteRequest;
import org.netquorum.model.Member;
import org.netquorum.quorum.QuorumRules;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the current role, moves between terms, and answers vote requests. */
public final class RoleManager implements Role.Transitions {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleManager.class);

  private final Replica replica;
  private final SnapshotManager snapshots;
  private final SnapshotReceiver snapshotReceiver;
  private final Runnable leaderListener;
  private final ProposalRouter router;
  private final SlowLeaderTimeout slowLeaderTimeout = new SlowLeaderTimeout();
  private Role role;
  private long announcedTerm;
  private int lastLeaderId;

  /**
   * {@code leaderListener} runs, as a task of its own, once per term that has a known leader, and
   * {@code targetListener} once per target of the {@link ProposalRouter}.
   */
  RoleManager(
      Replica replica,
      SnapshotManager snapshots,
      SnapshotReceiver snapshotReceiver,
      Runnable leaderListener,
      Runnable targetListener) {
    this.replica = replica;
    this.snapshots = snapshots;
    this.snapshotReceiver = snapshotReceiver;
    this.leaderListener = leaderListener;
    role = new CandidateRole(replica, this, snapshotReceiver::isInstalling, 0);
    router = new ProposalRouter(replica, this::getRole, targetListener);
  }

  ProposalRouter getRouter() {
    return router;
  }

  public Role getRole() {
    return role;
  }

  /** Returns whether the leader has found a majority confirmed, which can elect its successors. */
  public boolean hasConfirmedMajority() {
    return replica
        .configurations()
        .getNewest()
        .voters()
        .hasCount(role.getConfirmedIds()::get, QuorumRules::getMajority);
  }

  /** Handles a message that belongs to a term; {@code encoded} is its serialized form. */
  void receive(int senderId, PeerMessage message, byte[] encoded) throws IOException {
    List<EntryPayload> payloads = WireCodec.parsePayloads(message.getAppend());
    if (message.getVoteRequest().getPreVote()) {
      answerPreVote(senderId, message.getTerm(), message.getVoteRequest());
      return;
    }
    LocalLog log = replica.log();
    advanceTerm(message.getTerm());
    if (message.hasVoteReply() && role instanceof CandidateRole candidate) {
      candidate.countReply(senderId, message.getVoteReply());
    } else if (message.getTerm() < log.getCurrentTerm()) {
      if (message.hasAppend()) {
        // An empty message of the current term deposes the sender.
        replica.sendToAll(List.of(message.getAppend().getLeaderId()), replica.createMessage());
      }
    } else if (message.hasVoteRequest()) {
      answerVote(senderId, message.getVoteRequest());
    } else if (message.getAppend().hasDelegation()) {
      if (role instanceof FollowerRole follower) {
        follower.forwardEntries(message);
      }
    } else if (message.hasAppend()) {
      receiveAppend(message.getAppend(), payloads, encoded);
    } else {
      role.receive(senderId, message);
    }
  }

  /** Enters {@code term} without a leader, if it is higher than the current one. */
  void advanceTerm(long term) {
    if (term > replica.log().getCurrentTerm()) {
      becomeCandidate(2 * CandidateRole.RETRY_NANOS);
      replica.log().saveVote(new Vote(term, 0, 0));
    }
  }

  @Override
  public CandidateRole becomeCandidate(long delayNanos) {
    CandidateRole candidate =
        new CandidateRole(replica, this, snapshotReceiver::isInstalling, role.getLeaderId());
    setRole(candidate);
    candidate.postpone(delayNanos);
    return candidate;
  }

  @Override
  public void becomeLeader(int toleratedRollbacks, boolean isRecovery) {
    boolean isSuccessor = router.getTargetId() == replica.getLocalId();
    LeaderRole leader = new LeaderRole(replica, this, snapshots, toleratedRollbacks, isSuccessor);
    setRole(leader);
    leader.start(isRecovery);
  }

  @Override
  public void expectSuccessor(int successorId) {
    router.expectSuccessor(successorId, replica.log().getCurrentTerm() + 1);
  }

  private void receiveAppend(Append append, List<EntryPayload> payloads, byte[] encoded) {
    int leaderId = append.getLeaderId();
    if (role instanceof CandidateRole && leaderId != replica.getLocalId()) {
      setRole(
          new FollowerRole(
              replica, this, snapshotReceiver, slowLeaderTimeout, leaderId, lastLeaderId));
    }
    if (role instanceof FollowerRole follower && follower.getLeaderId() == leaderId) {
      follower.receiveAppend(append, payloads, encoded);
      expectSuccessor(append.getHandover().getSuccessorId());
      if (follower.canTakeOver(append.getHandover())) {
        becomeCandidate(CandidateRole.RETRY_NANOS).startElection();
      } else if (append.getResigned()) {
        becomeCandidate(0);
      }
    }
  }

  private void setRole(Role newRole) {
    role.close();
    role = newRole;
    lastLeaderId = newRole.getLeaderId() == 0 ? lastLeaderId : newRole.getLeaderId();
    long term = replica.log().getCurrentTerm();
    if (newRole.getLeaderId() != 0 && term != announcedTerm) {
      announcedTerm = term;
      LOGGER.info("{} leads term {}", Member.formatId(newRole.getLeaderId()), term);
      replica.scheduler().execute(leaderListener);
      replica.scheduler().execute(router::updateTarget);
    }
  }

  private void answerPreVote(int candidateId, long candidateTerm, VoteRequest request) {
    int logOrder = compareWithLocalLog(request);
    boolean preferred =
        replica.candidates().isPreferred(candidateId, request.getRank(), replica.getLocalId());
    boolean open = candidateTerm >= replica.log().getCurrentTerm() && !role.refusesPreVotes();
    Optional<LogTail> tail =
        open && preferred && logOrder < 0
            ? CandidateCatchUp.createTail(replica, request)
            : Optional.empty();
    boolean granted = open && (logOrder >= 0 || tail.isPresent());
    if (granted) {
      CandidateRole candidate =
          role instanceof CandidateRole current ? current : becomeCandidate(0);
      // No voter can complete a log that ends in an earlier term.
      if (preferred || (logOrder > 0 && replica.log().getLastTerm() < candidateTerm)) {
        candidate.deferToOtherCandidate();
      } else {
        granted = logOrder > 0 || !candidate.isCompeting();
        candidate.expediteCampaign();
      }
    }
    PeerMessage.Builder reply = createVoteReply(request, granted);
    tail.ifPresent(reply.getVoteReplyBuilder()::setTail);
    replica.send(candidateId, reply);
  }

  private void answerVote(int candidateId, VoteRequest request) {
    LocalLog log = replica.log();
    // A candidate that lost its disk may ask twice in one term, as two incarnations.
    Vote vote = new Vote(log.getCurrentTerm(), candidateId, request.getIncarnation());
    boolean available = log.getVote().candidateId() == 0 || log.getVote().equals(vote);
    if (available && compareWithLocalLog(request) >= 0 && role instanceof CandidateRole candidate) {
      log.saveVote(vote);
      if (request.getSuccessor()) {
        // This request may arrive before the last append, which names the successor.
        router.expectSuccessor(candidateId, log.getCurrentTerm());
      }
      candidate.postpone(CandidateRole.RETRY_NANOS);
      PeerMessage.Builder reply = createVoteReply(request, true);
      log.runWhenDurable(() -> {
        candidate.awaitWinner();
        replica.send(candidateId, reply);
      });
    }
  }

  /** Returns a negative value for a candidate that must get no vote, and 0 for an equal log. */
  private int compareWithLocalLog(VoteRequest request) {
    LogPosition lastEntry =
        LogPositions.createPosition(request.getLastTerm(), request.getLastIndex());
    return replica.canVoteFor(lastEntry)
        ? LogPositions.comparePositions(lastEntry, replica.log().getLastPosition())
        : -1;
  }

  private PeerMessage.Builder createVoteReply(VoteRequest request, boolean granted) {
    return replica
        .createMessage()
        .setVoteReply(
            VoteReply.newBuilder()
                .setNonce(request.getNonce())
                .setGranted(granted)
                .addAllAwaitedIds(replica.recoveryState().getAwaitedIds())
                .setStatus(replica.recoveryState().getStatus()));
  }
}
