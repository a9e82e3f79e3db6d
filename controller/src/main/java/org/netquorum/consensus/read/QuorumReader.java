package org.netquorum.consensus.read;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.Timing;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.log.LocalLog;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.PeerMessage;
import org.netquorum.consensus.wire.ReadReply;
import org.netquorum.consensus.wire.ReadRequest;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.model.Member;
import org.netquorum.model.StateClass;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.runtime.Pacer;
import org.netquorum.runtime.PeerHealth;

/**
 * Linearizable reads without the leader. A read asks the R nearest replicas for their newest entry
 * that may touch its key, then waits until each of those is visible here or can never be.
 */
public final class QuorumReader {
  private static final long TIMEOUT_NANOS = 1800 * Timing.MILLISECOND;
  private static final long WIDEN_MARGIN_NANOS = 30 * Timing.MILLISECOND;
  private static final long RETRY_NANOS = 200 * Timing.MILLISECOND;

  /** A round costs two messages per replica, so wide rounds are spaced further apart. */
  private static final long INTERVAL_PER_REPLICA_NANOS = 200_000;

  /** Replicas asked beyond R, so that the slowest replies are not awaited. */
  private static final int SPARE_REPLICA_COUNT = 2;

  /** A spare that is this much further away than the last of the R nearest would never be first. */
  private static final long SPARE_MARGIN_NANOS = 3 * Timing.MILLISECOND;

  private record WaitingRead(
      ReadRound.Read read, int stateClass, ReadCoverage coverage, Map<Long, Long> indexByTerm) {}

  /** The reads of one class and coverage that wait for their round. */
  private final class ReadQueue {
    final int stateClass;
    final ReadCoverage required;
    final Pacer pacer;
    List<ReadRound.Read> reads = new ArrayList<>();

    ReadQueue(int stateClass, ReadCoverage required) {
      this.stateClass = stateClass;
      this.required = required;
      pacer = new Pacer(replica.scheduler(), this::getIntervalNanos, () -> startRound(this));
    }

    /** A read without a lease asks a majority. */
    int getLeasedWriteQuorum(Configuration configuration) {
      return required == ReadCoverage.COMMITTED
          ? 0
          : replica.lease().getWriteQuorum(stateClass, configuration);
    }

    private long getIntervalNanos() {
      Configuration configuration = replica.getDeliveredConfiguration();
      int readQuorum =
          ReadRound.getReadQuorum(configuration, stateClass, getLeasedWriteQuorum(configuration));
      return (readQuorum - 1) * INTERVAL_PER_REPLICA_NANOS;
    }
  }

  private final Replica replica;
  private final Supplier<BitSet> confirmedIds;
  private final List<ReadQueue> queues = new ArrayList<>();
  private final Map<Long, ReadRound> roundsByNonce = new LinkedHashMap<>();
  private final List<WaitingRead> waitingReads = new ArrayList<>();

  public QuorumReader(Replica replica, Supplier<BitSet> confirmedIds) {
    this.replica = replica;
    this.confirmedIds = confirmedIds;
    for (StateClass stateClass : StrongClasses.ALL) {
      queues.add(new ReadQueue(stateClass.ordinal(), ReadCoverage.VISIBLE));
      queues.add(new ReadQueue(stateClass.ordinal(), ReadCoverage.COMMITTED));
    }
  }

  /** Passes {@code NONE}, or at least the coverage {@code required}, to {@code callback}. */
  public void read(
      int stateClass, long key, ReadCoverage required, Consumer<ReadCoverage> callback) {
    ReadQueue queue = getQueue(stateClass, required);
    queue.reads.add(new ReadRound.Read(key, replica.getNanos() + TIMEOUT_NANOS, callback));
    queue.pacer.requestRun();
  }

  private ReadQueue getQueue(int stateClass, ReadCoverage required) {
    return queues.get(2 * stateClass + (required == ReadCoverage.COMMITTED ? 1 : 0));
  }

  /** Returns this replica's answer. The lease is checked after the state has been read. */
  public ReadReply createReply(ReadRequest request) {
    ReadReply.Builder reply = ReadReply.newBuilder().setNonce(request.getNonce());
    if (!replica.recoveryState().isConfirmed()) {
      return reply.build();
    }
    LocalLog log = replica.log();
    for (int position = 0; position < request.getKeysCount(); position++) {
      long newestIndex =
          replica.keys().getNewestIndex(request.getStateClass(), request.getKeys(position));
      long index = Math.clamp(newestIndex, log.getBaseIndex(), log.getLastIndex());
      reply.addIndexes(index).addTerms(log.getTermAt(index));
    }
    Configuration newest = replica.configurations().getNewest();
    return reply
        .setConfirmed(true)
        .addAllIncarnations(replica.incarnations().getEntriesAfter(request.getAppliedIndex()))
        .setMembershipIndex(newest.stored().getMembershipIndex())
        .setLeasedWriteQuorum(replica.lease().getWriteQuorum(request.getStateClass(), newest))
        .build();
  }

  public void receiveReply(int senderId, ReplicaStatus status, ReadReply reply) {
    ReadRound round = roundsByNonce.get(reply.getNonce());
    if (round == null) {
      return;
    }
    boolean counted = round.addReply(senderId, status, reply);
    if (!completeRound(round) && !counted && !round.widened) {
      widenRound(round);
    }
  }

  /**
   * Completes the reads whose entries are visible, and fails those that are past their deadline.
   */
  public void completeWaitingReads() {
    if (waitingReads.isEmpty()) {
      return;
    }
    long nowNanos = replica.getNanos();
    List<WaitingRead> candidates = List.copyOf(waitingReads);
    waitingReads.clear();
    for (WaitingRead waiting : candidates) {
      boolean satisfied = isSatisfied(waiting);
      if (satisfied || nowNanos >= waiting.read().deadlineNanos()) {
        waiting.read().callback().accept(satisfied ? waiting.coverage() : ReadCoverage.NONE);
      } else {
        waitingReads.add(waiting);
      }
    }
  }

  private void startRound(ReadQueue queue) {
    List<ReadRound.Read> reads = queue.reads;
    queue.reads = new ArrayList<>();
    Configuration configuration = replica.getDeliveredConfiguration();
    ReadRound round =
        new ReadRound(
            replica.random().nextLong(),
            queue.stateClass,
            queue.required,
            reads,
            configuration,
            replica.commitTracker().getDeliveredIndex(),
            queue.getLeasedWriteQuorum(configuration));
    roundsByNonce.put(round.request.getNonce(), round);
    PeerHealth health = replica.health();
    BitSet confirmed = confirmedIds.get();
    long[] roundTripNanos = new long[Member.MAX_ID + 1];
    List<Integer> candidateIds = new ArrayList<>();
    for (int id : configuration.voterIds()) {
      if (health.isAlive(id) && (confirmed.isEmpty() || confirmed.get(id))) {
        candidateIds.add(id);
        roundTripNanos[id] = health.getRoundTripNanos(id);
      }
    }
    if (configuration.isJoint()
        || candidateIds.isEmpty()
        || candidateIds.size() < round.getReadQuorum()) {
      widenRound(round);
      scheduleRetry(round, RETRY_NANOS);
    } else {
      candidateIds.sort(Comparator.comparingLong(id -> roundTripNanos[id]));
      int readQuorum = round.getReadQuorum();
      long expectedNanos = roundTripNanos[candidateIds.get(readQuorum - 1)];
      int spareCount = readQuorum == 1 ? 0 : SPARE_REPLICA_COUNT;
      askReplicas(
          round,
          candidateIds.stream()
              .filter(id -> roundTripNanos[id] <= expectedNanos + SPARE_MARGIN_NANOS)
              .limit(readQuorum + spareCount)
              .toList());
      scheduleRetry(round, expectedNanos * 3 / 2 + WIDEN_MARGIN_NANOS);
    }
  }

  private void scheduleRetry(ReadRound round, long delayNanos) {
    replica.scheduler().schedule(Math.min(delayNanos, RETRY_NANOS), () -> retryRound(round));
  }

  private void retryRound(ReadRound round) {
    long nonce = round.request.getNonce();
    if (!roundsByNonce.containsKey(nonce)) {
      return;
    }
    Configuration applied = replica.getDeliveredConfiguration();
    boolean expired = replica.getNanos() + RETRY_NANOS >= round.reads.getFirst().deadlineNanos();
    boolean cutOff =
        round.widened
            && applied.getMemberCount() > 0
            && !applied.voters().hasCount(replica.health()::isAlive, QuorumRules::getMajority);
    if (expired || cutOff) {
      roundsByNonce.remove(nonce);
      round.reads.forEach(read -> read.callback().accept(ReadCoverage.NONE));
    } else if (applied.stored().getMembershipIndex()
        != round.configuration.stored().getMembershipIndex()) {
      roundsByNonce.remove(nonce);
      ReadQueue queue = getQueue(round.request.getStateClass(), round.required);
      queue.reads.addAll(0, round.reads);
      queue.pacer.requestRun();
    } else {
      widenRound(round);
      scheduleRetry(round, RETRY_NANOS);
    }
  }

  private void widenRound(ReadRound round) {
    round.widened = true;
    if (!completeRound(round)) {
      askReplicas(
          round,
          round.configuration.voterIds().stream().filter(id -> !round.hasReply(id)).toList());
    }
  }

  private void askReplicas(ReadRound round, List<Integer> controllerIds) {
    replica.sendToAll(controllerIds, PeerMessage.newBuilder().setReadRequest(round.request));
    if (controllerIds.contains(replica.getLocalId())) {
      receiveReply(
          replica.getLocalId(), replica.recoveryState().getStatus(), createReply(round.request));
    }
  }

  private boolean completeRound(ReadRound round) {
    int stateClass = round.request.getStateClass();
    if (!round.isComplete(replica.lease().getWriteQuorum(stateClass, round.configuration))) {
      return false;
    }
    roundsByNonce.remove(round.request.getNonce());
    long visibleIndex = replica.commitTracker().getVisibleIndex(stateClass);
    ReadCoverage coverage = round.getCoverage();
    for (int position = 0; position < round.reads.size(); position++) {
      ReadRound.Read read = round.reads.get(position);
      var waiting =
          new WaitingRead(
              read, stateClass, coverage, round.getAwaitedEntries(position, visibleIndex));
      if (isSatisfied(waiting)) {
        read.callback().accept(coverage);
      } else {
        waitingReads.add(waiting);
      }
    }
    return true;
  }

  /** A visible entry of a higher term follows every entry of a lower term that ever commits. */
  private boolean isSatisfied(WaitingRead waiting) {
    long visibleIndex = replica.commitTracker().getVisibleIndex(waiting.stateClass());
    for (Map.Entry<Long, Long> entry : waiting.indexByTerm().entrySet()) {
      if (entry.getValue() > visibleIndex
          && replica.log().getTermAt(visibleIndex) <= entry.getKey()) {
        return false;
      }
    }
    return replica.recoveryState().isConfirmed();
  }
}
