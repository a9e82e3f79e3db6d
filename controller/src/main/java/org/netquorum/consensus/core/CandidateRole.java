package org.netquorum.consensus.core;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.ConfigurationHistory;
import org.netquorum.consensus.election.CandidateCatchUp;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.Vote;
import org.netquorum.consensus.replica.RecoveryState;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.consensus.wire.VoteReply;
import org.netquorum.consensus.wire.VoteRequest;
import org.netquorum.model.Member;
import org.netquorum.quorum.Participation;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.quorum.VoterSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller without a leader. It waits for its turn, asks for pre-votes, and only with a quorum
 * of those starts a term and asks for votes.
 *
 * <p>The first live controller of the {@code CandidateOrder} should win, whichever timer expires
 * first. So the pre-vote of any other prompts it to start its own, and the other delays its
 * election. That delay is bounded, so a preferred controller that cannot win blocks nobody.
 */
final class CandidateRole implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(CandidateRole.class);

  /** Long enough for another candidate's two rounds over the WAN. */
  static final long RETRY_NANOS = 300 * Timing.MILLISECOND;

  /** From its pre-vote, the time that a candidate waits for that of a preferred controller. */
  private static final long PREFERENCE_NANOS = RETRY_NANOS / 3;

  /** The time within which a round of requests normally succeeds. */
  private static final long ROUND_NANOS = RETRY_NANOS / 2;

  private static final long STAGGER_NANOS = 5 * Timing.MILLISECOND;
  private static final int MAX_BACKOFF_FACTOR = 8;

  /** Puts the term after a break in the history above any that an absent controller remembers. */
  private static final int RECOVERY_TERM_STEP = 1000;

  /** One request to all voters, and the grants so far. */
  private record Ballot(long nonce, int toleratedRollbacks, Map<Integer, ReplicaStatus> grants) {}

  private final Replica replica;
  private final Transitions transitions;
  private final BooleanSupplier installingSnapshot;

  /** The leader that was lost, or 0. The failure detector may still report it alive. */
  private final int previousLeaderId;

  /** The voters that refused {@link #preVote}, usually because they still expected the leader. */
  private final List<Integer> refusingIds = new ArrayList<>();

  /** The controllers that the voters of {@link #preVote} await, if it rests on accepted disks. */
  private final Set<Integer> awaitedIds = new HashSet<>();

  private @Nullable Ballot preVote;

  /** It stays open for its whole term, since slow disks can delay votes beyond any timeout. */
  private @Nullable Ballot election;

  /** The pre-votes that started {@link #election}. */
  private Map<Integer, ReplicaStatus> preVotes = Map.of();

  private int electionCount;
  private long leaderExpectedUntilNanos;
  private long preVoteStartNanos;
  private long electionDelayNanos;
  private long deferredUntilNanos;
  private long timerDueNanos;
  private long timerNumber;
  private boolean closed;

  CandidateRole(
      Replica replica,
      Transitions transitions,
      BooleanSupplier installingSnapshot,
      int previousLeaderId) {
    this.replica = replica;
    this.transitions = transitions;
    this.installingSnapshot = installingSnapshot;
    this.previousLeaderId = previousLeaderId;
    leaderExpectedUntilNanos = replica.getNanos();
    deferredUntilNanos = replica.getNanos();
  }

  /** Abandons any pre-vote, and starts the next after {@code delayNanos} plus a delay by rank. */
  void postpone(long delayNanos) {
    preVote = null;
    refusingIds.clear();
    awaitedIds.clear();
    startTimer(addStagger(delayNanos));
  }

  /** Gives the candidate of this controller's vote, which has just become durable, time to win. */
  void awaitWinner() {
    leaderExpectedUntilNanos = replica.getNanos() + RETRY_NANOS;
    postpone(RETRY_NANOS * Math.max(2, 1 + electionCount));
  }

  /**
   * Returns whether this controller's pre-vote may be about to succeed. Concurrent candidates would
   * split the vote, which is fatal when nearly every member is needed.
   */
  boolean isCompeting() {
    return preVote != null && replica.getNanos() - preVoteStartNanos < ROUND_NANOS;
  }

  /**
   * Gives a preferred candidate, whose pre-vote has just arrived, the time to start its election.
   */
  void deferToOtherCandidate() {
    deferredUntilNanos = replica.getNanos() + ROUND_NANOS;
    if (isCompeting()) {
      delayElection(PREFERENCE_NANOS + ROUND_NANOS);
    } else {
      postpone(RETRY_NANOS);
    }
  }

  /** Starts a pre-vote soon, since a less preferred candidate has started one. */
  void expediteCampaign() {
    long nowNanos = replica.getNanos();
    long delayNanos = addStagger(0);
    if (!isCompeting()
        && electionCount == 0
        && nowNanos >= deferredUntilNanos
        && nowNanos + delayNanos < timerDueNanos) {
      startTimer(delayNanos);
    }
  }

  /** Starts a term and asks for votes. */
  void startElection() {
    if (!canCampaign()) {
      return;
    }
    int toleratedRollbacks =
        preVote == null ? replica.options().toleratedRollbacks() : preVote.toleratedRollbacks();
    preVotes = preVote == null ? Map.of() : preVote.grants();
    Ballot ballot = createBallot(toleratedRollbacks);
    election = ballot;
    electionCount = Math.min(electionCount + 1, MAX_BACKOFF_FACTOR);
    postpone(RETRY_NANOS);
    LocalLog log = replica.log();
    int termStep = isRecovery(ballot) ? RECOVERY_TERM_STEP : 1;
    log.saveVote(
        new Vote(
            log.getCurrentTerm() + termStep,
            replica.getLocalId(),
            replica.recoveryState().getIncarnation()));
    LOGGER.info("Starting the election of term {}", log.getCurrentTerm());
    requestVotes(replica.configurations().getNewest().voterIds(), ballot, false);
    log.runWhenDurable(() -> {
      if (ballot.equals(election)) {
        awaitWinner();
        countVote(ballot, replica.getLocalId(), replica.recoveryState().getStatus());
      }
    });
  }

  @Override
  public void receive(int senderId, PeerMessage message) {}

  /** Counts a reply; a pre-vote may come from a controller in an earlier term. */
  void countReply(int senderId, VoteReply reply) throws IOException {
    if (preVote != null && reply.getNonce() == preVote.nonce()) {
      if (!reply.getGranted()) {
        refusingIds.add(senderId);
      } else if (!reply.hasTail()
          || (canCampaign() && CandidateCatchUp.appendTail(replica.log(), reply.getTail()))) {
        preVote.grants().put(senderId, reply.getStatus());
        awaitedIds.addAll(reply.getAwaitedIdsList());
        startElectionIfDue();
      }
    } else if (reply.getGranted() && election != null && reply.getNonce() == election.nonce()) {
      countVote(election, senderId, reply.getStatus());
    }
  }

  @Override
  public int getLeaderId() {
    return 0;
  }

  /** An election is not disturbed while this controller's vote is on its way. */
  @Override
  public boolean refusesPreVotes() {
    return !replica.log().isVoteDurable() || replica.getNanos() < leaderExpectedUntilNanos;
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public BitSet getConfirmedIds() {
    return new BitSet();
  }

  @Override
  public void onTick(boolean timeoutsEnabled) {
    if (preVote != null && isCompeting()) {
      requestVotes(refusingIds, preVote, true);
    }
    refusingIds.clear();
  }

  @Override
  public void onDurable() {}

  @Override
  public void close() {
    closed = true;
    preVote = null;
    election = null;
  }

  private long countPreferredPeers() {
    return replica.configurations().getNewest().replicas().stream()
        .map(Member::id)
        .filter(id -> id != previousLeaderId && replica.health().isAlive(id))
        .filter(id -> replica.candidates().compare(id, replica.getLocalId()) < 0)
        .count();
  }

  private long addStagger(long delayNanos) {
    // The random part lets any candidate go first at times, in case the usual first cannot win.
    long jitterNanos = replica.random().nextLong(2 * STAGGER_NANOS + delayNanos / 2);
    return delayNanos + countPreferredPeers() * STAGGER_NANOS + jitterNanos;
  }

  private void startTimer(long delayNanos) {
    timerDueNanos = replica.getNanos() + delayNanos;
    long startedTimerNumber = ++timerNumber;
    replica
        .scheduler()
        .schedule(
            delayNanos,
            () -> {
              if (!closed && timerNumber == startedTimerNumber) {
                startPreVote();
              }
            });
  }

  private void startPreVote() {
    postpone(RETRY_NANOS);
    if (!refusesPreVotes()
        && canCampaign()
        && getVoters().hasCount(replica.health()::isAlive, QuorumRules::getMajority)) {
      preVoteStartNanos = replica.getNanos();
      Ballot ballot =
          createBallot(
              replica.recoveryState().areDisksAccepted()
                  ? QuorumRules.TRUST_ALL_DISKS
                  : replica.options().toleratedRollbacks());
      preVote = ballot;
      requestVotes(replica.configurations().getNewest().voterIds(), ballot, true);
      ballot.grants().put(replica.getLocalId(), replica.recoveryState().getStatus());
      delayElection(countPreferredPeers() == 0 ? 0 : PREFERENCE_NANOS);
    }
  }

  /**
   * A controller without a vote campaigns if it may be the only one that can win. One whose removal
   * is not committed may hold the only copy of that entry. A joining one may have a newer log than
   * a member whose uncommitted joint configuration needs its vote.
   */
  private boolean canCampaign() {
    ConfigurationHistory configurations = replica.configurations();
    long membershipIndex = configurations.getNewest().stored().getMembershipIndex();
    boolean removalPending =
        membershipIndex > replica.commitTracker().getCommitIndex()
            && configurations.getAt(membershipIndex - 1).voters().contains(replica.getLocalId());
    boolean isReplica =
        configurations.getNewest().replicas().stream()
            .anyMatch(member -> member.id() == replica.getLocalId());
    return !installingSnapshot.getAsBoolean()
        && replica.containsLowerBound()
        && replica.canVoteFor(replica.log().getLastPosition())
        && (isReplica || removalPending);
  }

  private Ballot createBallot(int toleratedRollbacks) {
    return new Ballot(replica.random().nextLong(), toleratedRollbacks, new HashMap<>());
  }

  private void requestVotes(List<Integer> voterIds, Ballot ballot, boolean isPreVote) {
    replica.sendToAll(
        voterIds,
        replica
            .createMessage()
            .setVoteRequest(
                createVoteRequest(replica)
                    .setPreVote(isPreVote)
                    .setSuccessor(!isPreVote && preVotes.isEmpty())
                    .setNonce(ballot.nonce())));
  }

  static VoteRequest.Builder createVoteRequest(Replica replica) {
    return VoteRequest.newBuilder()
        .setRank(replica.candidates().getRank(replica.getLocalId()))
        .setIncarnation(replica.recoveryState().getIncarnation())
        .setLastIndex(replica.log().getLastIndex())
        .setLastTerm(replica.log().getLastTerm());
  }

  /** Lets the election start no earlier than {@code delayNanos} after the start of the pre-vote. */
  private void delayElection(long delayNanos) {
    electionDelayNanos = delayNanos;
    replica
        .scheduler()
        .schedule(
            Math.max(0, preVoteStartNanos + delayNanos - replica.getNanos()),
            this::startElectionIfDue);
  }

  private void startElectionIfDue() {
    if (preVote != null
        && replica.getNanos() - preVoteStartNanos >= electionDelayNanos
        && hasQuorum(preVote, preVote.grants())
        && (preVote.toleratedRollbacks() != QuorumRules.TRUST_ALL_DISKS
            || hasAwaitedPreVotes(preVote))) {
      startElection();
    }
  }

  /**
   * A majority of accepted disks may lack entries that another member holds. With the pre-vote of
   * every reachable voter, the candidate has the newest log that remains.
   */
  private boolean hasAwaitedPreVotes(Ballot ballot) {
    awaitedIds.addAll(replica.recoveryState().getAwaitedIds());
    return replica.recoveryState().areDisksAccepted()
        && awaitedIds.stream().filter(getVoters()::contains).allMatch(ballot.grants()::containsKey);
  }

  private void countVote(Ballot ballot, int voterId, ReplicaStatus status) {
    ballot.grants().put(voterId, status);
    if (hasQuorum(ballot, preVotes)) {
      transitions.becomeLeader(ballot.toleratedRollbacks(), isRecovery(ballot));
    }
  }

  /** Returns whether the election with {@code ballot} follows a break in the history. */
  private boolean isRecovery(Ballot ballot) {
    return ballot.toleratedRollbacks() == QuorumRules.TRUST_ALL_DISKS
        || RecoveryState.followsRestore(preVotes.values());
  }

  /** A leader's own vote must be durable, even if the others suffice. */
  private boolean hasQuorum(Ballot ballot, Map<Integer, ReplicaStatus> earlierGrants) {
    return ballot.grants().containsKey(replica.getLocalId())
        && getVoters()
            .isQuorum(
                id -> getParticipation(ballot.grants().get(id), earlierGrants.get(id)),
                ballot.toleratedRollbacks());
  }

  /**
   * An unconfirmed vote counts only if that incarnation booted before this election began, which
   * its pre-vote proves. Otherwise it could complete a quorum with a vote that predates an
   * acknowledgement it has forgotten.
   */
  private static Participation getParticipation(
      @Nullable ReplicaStatus status, @Nullable ReplicaStatus earlierStatus) {
    if (status == null) {
      return Participation.ABSENT;
    }
    boolean bootedBefore =
        earlierStatus != null && earlierStatus.getIncarnation() == status.getIncarnation();
    return status.getConfirmed() || bootedBefore
        ? RecoveryState.getParticipation(status)
        : Participation.ABSENT;
  }

  private VoterSet getVoters() {
    return replica.configurations().getNewest().voters();
  }
}
