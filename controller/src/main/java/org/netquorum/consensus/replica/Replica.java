package org.netquorum.consensus.replica;

import java.util.List;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.configuration.ConfigurationHistory;
import org.netquorum.consensus.configuration.IncarnationTable;
import org.netquorum.consensus.configuration.MembershipLowerBound;
import org.netquorum.consensus.log.HostRecords;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.log.LogStorage;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.LogPosition;
import org.netquorum.consensus.wire.Origin;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;

/** The state and services of one boot that outlive roles and terms. */
public record Replica(
    ConsensusOptions options,
    Scheduler scheduler,
    StateChannel state,
    PeerChannel channel,
    PeerHealth health,
    RandomGenerator random,
    LocalLog log,
    ConfigurationHistory configurations,
    KeyIndex keys,
    IncarnationTable incarnations,
    MembershipLowerBound lowerBound,
    CandidateOrder candidates,
    RecoveryState recoveryState,
    CommitTracker commitTracker,
    ReadLease lease,
    BatchExtension batchExtension,
    BlockChannel blocks,
    StoredVersion storedVersion) {
  public static Replica create(
      ConsensusOptions options,
      Scheduler scheduler,
      StateChannel state,
      PeerChannel channel,
      PeerHealth health,
      LogStorage storage,
      HostRecords records,
      RandomGenerator random) {
    long incarnation = random.nextLong(1, Long.MAX_VALUE);
    var configurations = new ConfigurationHistory();
    var keys = new KeyIndex(options.limits().keyBucketCount());
    var incarnations = new IncarnationTable();
    var recoveryState =
        new RecoveryState(
            options.localId(), incarnation, scheduler, storage, records, incarnations);
    var log = new LocalLog(storage, List.of(configurations, keys, recoveryState, incarnations));
    var batchExtension = new BatchExtension(scheduler.getNanos());
    return new Replica(
        options,
        scheduler,
        state,
        channel,
        health,
        random,
        log,
        configurations,
        keys,
        incarnations,
        new MembershipLowerBound(records),
        new CandidateOrder(),
        recoveryState,
        new CommitTracker(scheduler, state, log, recoveryState, options.limits()),
        new ReadLease(options.localId(), incarnation, scheduler),
        batchExtension,
        new BlockChannel(scheduler, batchExtension),
        new StoredVersion(storage));
  }

  public int getLocalId() {
    return options.localId();
  }

  public long getNanos() {
    return scheduler.getNanos();
  }

  /** Returns the minimum time between batches. */
  public long getBatchIntervalNanos() {
    return getBaseIntervalNanos(getMajorityRoundTripNanos()) + batchExtension.getNanos();
  }

  /** Called on each tick. */
  public void updateBatchExtension() {
    long roundTripNanos = getMajorityRoundTripNanos();
    batchExtension.updateRate(
        getNanos(),
        commitTracker.getDeliveredBytes(),
        getBaseIntervalNanos(roundTripNanos),
        roundTripNanos);
  }

  private long getBaseIntervalNanos(long majorityRoundTripNanos) {
    return Timing.getBatchIntervalNanos(
        configurations.getNewest().getMemberCount(), majorityRoundTripNanos);
  }

  private long getMajorityRoundTripNanos() {
    // The largest negated value that a majority reaches is the round trip to the nearest majority.
    return -configurations
        .getNewest()
        .voters()
        .getReachedValue(id -> -health.getRoundTripNanos(id), QuorumRules::getMajority);
  }

  public Configuration getDeliveredConfiguration() {
    return configurations.getAt(commitTracker.getDeliveredIndex());
  }

  /** Returns whether an entry of the current term is committed. */
  public boolean hasCommittedInTerm() {
    return log.getTermAt(commitTracker.getCommitIndex()) == log.getCurrentTerm();
  }

  /**
   * Returns whether this boot is confirmed and has delivered everything committed before it began.
   */
  public boolean hasCaughtUp() {
    long entryIndex = recoveryState.getEntryIndex();
    return recoveryState.isConfirmed()
        && entryIndex > 0
        && commitTracker.getDeliveredIndex() >= entryIndex;
  }

  /** Returns whether the local log has the newest membership that is known to be committed. */
  public boolean containsLowerBound() {
    return log.containsEntry(lowerBound.getPosition());
  }

  /**
   * Returns whether a candidate, this controller included, whose log ends at {@code lastEntry} may
   * get a vote. An unconfirmed boot first lets its peers announce a newer membership.
   */
  public boolean canVoteFor(LogPosition lastEntry) {
    return lowerBound.isReachedBy(lastEntry)
        && (recoveryState.isConfirmed() || !recoveryState.isDiscovering());
  }

  /** Returns whether no log can contain both {@code committed} and the local committed entries. */
  boolean contradictsHistory(LogPosition committed) {
    long commitIndex = commitTracker.getCommitIndex();
    if (committed.getIndex() <= commitIndex) {
      return !log.containsEntry(committed);
    }
    LogPosition local = log.getTerms().getTermStart(commitIndex);
    return committed.getTerm() < local.getTerm()
        || (committed.getTerm() == local.getTerm() && committed.getTermId() != local.getTermId());
  }

  public boolean contradictsLowerBound() {
    return contradictsHistory(lowerBound.getPosition());
  }

  /** Starts a message of the current term. */
  public PeerMessage.Builder createMessage() {
    return PeerMessage.newBuilder().setTerm(log.getCurrentTerm());
  }

  /**
   * Starts this controller's acknowledgement. It promises nothing until the term is durable, since
   * a crash would otherwise let an earlier leader overwrite the acknowledged entries.
   */
  public Ack.Builder createAck(long verifiedIndex) {
    boolean durable = log.isVoteDurable();
    return Ack.newBuilder()
        .setControllerId(getLocalId())
        .setStatus(recoveryState.getStatus())
        .setSentNanos(getNanos())
        .setRound(lease.getRound())
        .setVerifiedIndex(verifiedIndex)
        .setMatchIndex(durable ? Math.min(verifiedIndex, log.getDurableIndex()) : 0)
        .setNeedsEntry(recoveryState.getEntryIndex() == 0)
        .setConfirmationIndex(recoveryState.isConfirmed() ? 0 : recoveryState.getEntryIndex());
  }

  public void send(int controllerId, PeerMessage.Builder message) {
    channel.send(controllerId, encodeMessage(message));
  }

  /** Serializes {@code message} once and sends it to each id except the local one. */
  public void sendToAll(List<Integer> controllerIds, PeerMessage.Builder message) {
    if (!controllerIds.isEmpty()) {
      forwardToAll(controllerIds, encodeMessage(message));
    }
  }

  public void forwardToAll(List<Integer> controllerIds, byte[] message) {
    for (int controllerId : controllerIds) {
      if (controllerId != getLocalId()) {
        channel.send(controllerId, message);
      }
    }
  }

  private byte[] encodeMessage(PeerMessage.Builder message) {
    return message
        .setOrigin(
            Origin.newBuilder()
                .setControllerId(getLocalId())
                .setClusterVersion(configurations.getNewest().getClusterVersion())
                .setStatus(recoveryState.getStatus())
                .setCommitted(log.getPosition(commitTracker.getCommitIndex())))
        .build()
        .toByteArray();
  }
}
