package org.netquorum.consensus;

import org.slf4j.LoggerFactory;
import org.slf4j.Logger;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.netquorum.consensus.wire.Command;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.consensus.wire.VoteReply;
import org.netquorum.consensus.wire.VoteRequest;
import org.netquorum.quorum.Participation;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.quorum.VoterSet;

/**
 * A controller without a leader. It waits for its turn, asks for pre-votes, and only with a quorum
 * of those starts a term and asks for votes.
 */
final class CandidateRole implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(CandidateRole.class);

/** Long enough for another candidate's two rounds over the WAN. */
  static final long RETRY_NANOS = 300 * Timing.MILLISECOND;

  private static final long STAGGER_NANOS = 5 * Timing.MILLISECOND;
  private static final int MAX_BACKOFF_FACTOR = 16;

  /** Puts a term that rests on accepted disks above any that an absent controller remembers. */
  private static final int ACCEPTED_DISKS_TERM_STEP = 1000;

  private enum Phase {
    WAITING,
    PRE_VOTE,
    VOTE
  }

  private final Replica replica;
  private final Transitions transitions;
  private final BooleanSupplier installingSnapshot;
  private final Map<Integer, ReplicaStatus> grants = new HashMap<>();
  private Map<Integer, ReplicaStatus> preVotes = Map.of();
  private Phase phase = Phase.WAITING;
  private int toleratedRollbacks;

  private long nonce;
  private long preVoteStartNanos;
  private long timerNumber;

  CandidateRole(Replica replica, Transitions transitions, BooleanSupplier installingSnapshot) {
    this.replica = replica;
    this.transitions = transitions;
    this.installingSnapshot = installingSnapshot;
    toleratedRollbacks = replica.options().toleratedRollbacks();
  }

  /**
   * Returns how long the candidate and the voters of {@code term} wait for its leader. The timeout
   * grows with the terms since the last entry, which elected none, until it covers the syncs of the
   * votes on slow disks.
   */
  static long getVoteTimeoutNanos(long term, LocalLog log) {
    return RETRY_NANOS * (1 + Math.clamp(term - log.getLastTerm(), 1, MAX_BACKOFF_FACTOR));
  }

  /** Abandons any round, and starts the next after {@code delayNanos} plus a delay by rank. */
  void postpone(long delayNanos) {
    phase = Phase.WAITING;
    startTimer(delayNanos);
  }

  /**
   * Returns whether to grant a pre-vote to a candidate whose log is at least as new. Concurrent
   * candidates would split the vote, which is fatal when nearly every member is needed, so all but
   * the one with the newest log and lowest id give way.
   */
  boolean yieldTo(int candidateId, boolean hasNewerLog) {
    if (phase == Phase.VOTE) {
      return true;
    }
    // A round that has not succeeded by now must not block a candidate that can win.
    boolean competing =
        phase == Phase.PRE_VOTE && replica.getNanos() - preVoteStartNanos < RETRY_NANOS / 2;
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
    preVotes = phase == Phase.PRE_VOTE ? Map.copyOf(grants) : Map.of();
    phase = Phase.VOTE;
    grants.clear();
    nonce = replica.random().nextLong();
    LocalLog log = replica.log();
    startTimer(getVoteTimeoutNanos(log.getCurrentTerm() + 1, log));
    int termStep = toleratedRollbacks == QuorumRules.TRUST_ALL_DISKS ? ACCEPTED_DISKS_TERM_STEP : 1;
    log.saveVote(
        new Vote(
            log.getCurrentTerm() + termStep,
            replica.getLocalId(),
            replica.confirmation().getIncarnation()));
    LOGGER.info("Starting the election of term {}", log.getCurrentTerm());
requestVotes();
    long electionNonce = nonce;
    log.runWhenDurable(() -> {
      if (phase == Phase.VOTE && nonce == electionNonce) {
        countGrant(replica.getLocalId(), replica.confirmation().getStatus());
      }
    });
  }

  @Override
  public void receive(int senderId, PeerMessage message) {}

  /** Counts a reply; a pre-vote may come from a controller in an earlier term. */
  void countReply(int senderId, VoteReply reply) {
    if (phase != Phase.WAITING && reply.getNonce() == nonce && reply.getGranted()) {
      countGrant(senderId, reply.getStatus());
    }
  }

  @Override
  public int getLeaderId() {
    return 0;
  }

  @Override
  public boolean hasWorkingLeader() {
    return false;
  }

  @Override
  public ReplicatedLog.Admission propose(Command command) {
    return ReplicatedLog.Admission.NO_QUORUM;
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
    phase = Phase.WAITING;
    timerNumber++;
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
              if (timerNumber == startedTimerNumber) {
                startPreVote();
              }
            });
  }

  private void startPreVote() {
    postpone(RETRY_NANOS);
    if (canCampaign()
        && getVoters().hasCount(replica.health()::isAlive, QuorumRules::getMajority)) {
      phase = Phase.PRE_VOTE;
      preVoteStartNanos = replica.getNanos();
      grants.clear();
      nonce = replica.random().nextLong();
      toleratedRollbacks =
          replica.confirmation().areDisksAccepted()
              ? QuorumRules.TRUST_ALL_DISKS
              : replica.options().toleratedRollbacks();
      requestVotes();
      countGrant(replica.getLocalId(), replica.confirmation().getStatus());
    }
  }

  /** A controller whose removal is not committed may hold the only copy of that entry. */
  private boolean canCampaign() {
    ConfigurationHistory configurations = replica.configurations();
    long membershipIndex = configurations.getNewest().stored().getMembershipIndex();
    boolean removalPending =
        membershipIndex > replica.frontiers().getCommitIndex()
            && configurations.getAt(membershipIndex - 1).voters().contains(replica.getLocalId());
    return !installingSnapshot.getAsBoolean()
        && (getVoters().contains(replica.getLocalId()) || removalPending);
  }

  private void requestVotes() {
    replica.sendToAll(
        replica.configurations().getNewest().voterIds(),
        replica
            .createMessage()
            .setVoteRequest(
                VoteRequest.newBuilder()
                    .setPreVote(phase == Phase.PRE_VOTE)
                    .setNonce(nonce)
                    .setIncarnation(replica.confirmation().getIncarnation())
                    .setLastIndex(replica.log().getLastIndex())
                    .setLastTerm(replica.log().getLastTerm())));
  }

  private void countGrant(int voterId, ReplicaStatus status) {
    grants.put(voterId, status);
    // A leader's own vote must be durable, even if the others suffice.
    if (!grants.containsKey(replica.getLocalId())
        || !getVoters().isQuorum(this::getParticipation, toleratedRollbacks)) {
      return;
    }
    if (phase == Phase.PRE_VOTE) {
      startElection();
    } else {
      transitions.becomeLeader(toleratedRollbacks);
    }
  }

  /**
   * An unconfirmed vote counts only if that incarnation booted before this election began, which
   * its pre-vote proves. Otherwise it could complete a quorum with a vote that predates an
   * acknowledgement it has forgotten.
   */
  private Participation getParticipation(int voterId) {
    ReplicaStatus status = grants.get(voterId);
    if (status == null) {
      return Participation.ABSENT;
    }
    ReplicaStatus preVote = preVotes.getOrDefault(voterId, ReplicaStatus.getDefaultInstance());
    boolean bootedBefore = preVote.getIncarnation() == status.getIncarnation();
    return phase == Phase.PRE_VOTE || status.getConfirmed() || bootedBefore
        ? Confirmation.getParticipation(status)
        : Participation.ABSENT;
  }

  private VoterSet getVoters() {
    return replica.configurations().getNewest().voters();
  }
}
