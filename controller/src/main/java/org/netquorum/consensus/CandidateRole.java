package org.netquorum.consensus;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.consensus.wire.VoteReply;
import org.netquorum.consensus.wire.VoteRequest;
import org.netquorum.quorum.Participation;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.quorum.VoterSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller without a leader. It waits for its turn, asks for pre-votes, and only with a quorum
 * of those starts a term and asks for votes.
 */
final class CandidateRole implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(CandidateRole.class);

  /** Long enough for another candidate's two rounds over the WAN. */
  static final long RETRY_NANOS = 300 * Timing.MILLISECOND;

  private static final long STAGGER_NANOS = 5 * Timing.MILLISECOND;
  private static final int MAX_BACKOFF_FACTOR = 8;

  /** Puts a term that rests on accepted disks above any that an absent controller remembers. */
  private static final int ACCEPTED_DISKS_TERM_STEP = 1000;

  /** One request to all voters, and the grants so far. */
  private record Ballot(long nonce, int toleratedRollbacks, Map<Integer, ReplicaStatus> grants) {}

  private final Replica replica;
  private final Transitions transitions;
  private final BooleanSupplier installingSnapshot;
  private @Nullable Ballot preVote;

  /** It stays open for its whole term, since slow disks can delay votes beyond any timeout. */
  private @Nullable Ballot election;

  /** The pre-votes that started {@link #election}. */
  private Map<Integer, ReplicaStatus> preVotes = Map.of();

  private int electionCount;
  private long leaderExpectedUntilNanos;
  private long preVoteStartNanos;
  private long timerNumber;
  private boolean closed;

  CandidateRole(Replica replica, Transitions transitions, BooleanSupplier installingSnapshot) {
    this.replica = replica;
    this.transitions = transitions;
    this.installingSnapshot = installingSnapshot;
    leaderExpectedUntilNanos = replica.getNanos();
  }

  /** Abandons any pre-vote, and starts the next after {@code delayNanos} plus a delay by rank. */
  void postpone(long delayNanos) {
    preVote = null;
    startTimer(delayNanos);
  }

  /** Gives the candidate of this controller's vote, which has just become durable, time to win. */
  void awaitWinner() {
    leaderExpectedUntilNanos = replica.getNanos() + RETRY_NANOS;
    postpone(RETRY_NANOS * Math.max(2, 1 + electionCount));
  }

  /**
   * Returns whether to grant a pre-vote to a candidate whose log is at least as new. Concurrent
   * candidates would split the vote, which is fatal when nearly every member is needed, so all but
   * the one with the newest log and lowest id give way.
   */
  boolean yieldTo(int candidateId, boolean hasNewerLog) {

    // A round that has not succeeded by now must not block a candidate that can win.
    boolean competing = preVote != null && replica.getNanos() - preVoteStartNanos < RETRY_NANOS / 2;
    if (competing && !hasNewerLog && candidateId > replica.getLocalId()) {
      return false;
    }
    postpone(RETRY_NANOS);
    return true;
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
    int termStep = toleratedRollbacks == QuorumRules.TRUST_ALL_DISKS ? ACCEPTED_DISKS_TERM_STEP : 1;
    log.saveVote(
        new Vote(
            log.getCurrentTerm() + termStep,
            replica.getLocalId(),
            replica.confirmation().getIncarnation()));
    LOGGER.info("Starting the election of term {}", log.getCurrentTerm());
    requestVotes(ballot, false);
    log.runWhenDurable(() -> {
      if (ballot.equals(election)) {
        awaitWinner();
        countVote(ballot, replica.getLocalId(), replica.confirmation().getStatus());
      }
    });
  }

  @Override
  public void receive(int senderId, PeerMessage message) {}

  /** Counts a reply; a pre-vote may come from a controller in an earlier term. */
  void countReply(int senderId, VoteReply reply) {
    if (!reply.getGranted()) {
      return;
    }
    if (preVote != null && reply.getNonce() == preVote.nonce()) {
      countPreVote(preVote, senderId, reply.getStatus());
    } else if (election != null && reply.getNonce() == election.nonce()) {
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
  public void onTick(boolean timeoutsEnabled) {}

  @Override
  public void onDurable() {}

  @Override
  public void close() {
    closed = true;
    preVote = null;
    election = null;
  }

  private void startTimer(long delayNanos) {
    long rank =
        replica.configurations().getNewest().replicas().stream()
            .filter(member -> member.id() < replica.getLocalId())
            .filter(member -> replica.health().isAlive(member.id()))
            .count();
    // The random part lets any candidate go first at times, in case the usual first cannot win.
    long jitterNanos = replica.random().nextLong(2 * STAGGER_NANOS + delayNanos / 2);
    long startedTimerNumber = ++timerNumber;
    replica
        .scheduler()
        .schedule(
            delayNanos + rank * STAGGER_NANOS + jitterNanos,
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
              replica.confirmation().areDisksAccepted()
                  ? QuorumRules.TRUST_ALL_DISKS
                  : replica.options().toleratedRollbacks());
      preVote = ballot;
      requestVotes(ballot, true);
      countPreVote(ballot, replica.getLocalId(), replica.confirmation().getStatus());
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
        membershipIndex > replica.frontiers().getCommitIndex()
            && configurations.getAt(membershipIndex - 1).voters().contains(replica.getLocalId());
    boolean isReplica =
        configurations.getNewest().replicas().stream()
            .anyMatch(member -> member.id() == replica.getLocalId());
    return !installingSnapshot.getAsBoolean()
        && replica.containsFloor()
        && replica.canVoteFor(replica.log().getLastPosition())
        && (isReplica || removalPending);
  }

  private Ballot createBallot(int toleratedRollbacks) {
    return new Ballot(replica.random().nextLong(), toleratedRollbacks, new HashMap<>());
  }

  private void requestVotes(Ballot ballot, boolean isPreVote) {
    replica.sendToAll(
        replica.configurations().getNewest().voterIds(),
        replica
            .createMessage()
            .setVoteRequest(
                VoteRequest.newBuilder()
                    .setPreVote(isPreVote)
                    .setNonce(ballot.nonce())
                    .setIncarnation(replica.confirmation().getIncarnation())
                    .setLastIndex(replica.log().getLastIndex())
                    .setLastTerm(replica.log().getLastTerm())));
  }

  private void countPreVote(Ballot ballot, int voterId, ReplicaStatus status) {
    ballot.grants().put(voterId, status);
    if (hasQuorum(ballot, ballot.grants())) {
      startElection();
    }
  }

  private void countVote(Ballot ballot, int voterId, ReplicaStatus status) {
    ballot.grants().put(voterId, status);
    if (hasQuorum(ballot, preVotes)) {
      transitions.becomeLeader(ballot.toleratedRollbacks());
    }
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
        ? Confirmation.getParticipation(status)
        : Participation.ABSENT;
  }

  private VoterSet getVoters() {
    return replica.configurations().getNewest().voters();
  }
}
