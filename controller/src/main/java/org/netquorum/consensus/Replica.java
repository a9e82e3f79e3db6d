package org.netquorum.consensus;

import java.util.List;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.model.PeerChannel;
import org.netquorum.model.PeerHealth;
import org.netquorum.model.Scheduler;

/** The state and services of one boot that outlive roles and terms. */
record Replica(
    ConsensusOptions options,
    Scheduler scheduler,
    PeerChannel channel,
    PeerHealth health,
    RandomGenerator random,
    LocalLog log,
    ConfigurationHistory configurations,
    KeyIndex keys,
    Confirmation confirmation,
    Frontiers frontiers,
    ReadLease lease) {
  static Replica create(
      ConsensusOptions options,
      Scheduler scheduler,
      PeerChannel channel,
      PeerHealth health,
      LogStorage storage,
      RandomGenerator random) {
    long incarnation = random.nextLong(1, Long.MAX_VALUE);
    var configurations = new ConfigurationHistory();
    var keys = new KeyIndex(options.limits().keyBucketCount());
    var confirmation = new Confirmation(options.localId(), incarnation, scheduler, storage);
    var log = new LocalLog(storage, List.of(configurations, keys, confirmation));
    return new Replica(
        options,
        scheduler,
        channel,
        health,
        random,
        log,
        configurations,
        keys,
        confirmation,
        new Frontiers(scheduler, log, confirmation, options.limits().cacheBytes()),
        new ReadLease(options.localId(), incarnation, scheduler));
  }

  int getLocalId() {
    return options.localId();
  }

  long getNanos() {
    return scheduler.getNanos();
  }

  /** Returns the minimum time between batches. A shortage of CPU makes batches larger and rarer. */
  long getBatchIntervalNanos() {
    return Timing.getBatchIntervalNanos(
        configurations.getNewest().getMemberCount(), scheduler.getLagNanos());
  }

  /** Returns whether messages that only save latency should be omitted. */
  boolean isShortOfCpu() {
    return scheduler.getLagNanos() > 0;
  }

  Configuration getAppliedConfiguration() {
    return configurations.getAt(frontiers.getAppliedIndex());
  }

  /** Returns whether an entry of the current term is committed. */
  boolean hasCommittedInTerm() {
    return log.getTermAt(frontiers.getCommitIndex()) == log.getCurrentTerm();
  }

  /** Starts a message of the current term. */
  PeerMessage.Builder createMessage() {
    return PeerMessage.newBuilder().setTerm(log.getCurrentTerm());
  }

  /**
   * Starts this controller's acknowledgement. It promises nothing until the term is durable, since
   * a crash would otherwise let an earlier leader overwrite the acknowledged entries.
   */
  Ack.Builder createAck(long verifiedIndex) {
    boolean durable = log.isVoteDurable();
    return Ack.newBuilder()
        .setControllerId(getLocalId())
        .setStatus(confirmation.getStatus())
        .setSentNanos(getNanos())
        .setRound(lease.getRound())
        .setVerifiedIndex(verifiedIndex)
        .setMatchIndex(durable ? Math.min(verifiedIndex, log.getDurableIndex()) : 0)
        .setConfirmationIndex(confirmation.isConfirmed() ? 0 : confirmation.getEntryIndex());
  }

  void send(int controllerId, PeerMessage.Builder message) {
    channel.send(controllerId, message.build().toByteArray());
  }

  /** Serializes {@code message} once and sends it to each id except the local one. */
  void sendToAll(List<Integer> controllerIds, PeerMessage.Builder message) {
    if (!controllerIds.isEmpty()) {
      forwardToAll(controllerIds, message.build().toByteArray());
    }
  }

  void forwardToAll(List<Integer> controllerIds, byte[] message) {
    for (int controllerId : controllerIds) {
      if (controllerId != getLocalId()) {
        channel.send(controllerId, message);
      }
    }
  }
}
