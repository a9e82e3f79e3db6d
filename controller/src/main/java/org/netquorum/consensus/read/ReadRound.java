package org.netquorum.consensus.read;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.configuration.IncarnationTable;
import org.netquorum.consensus.wire.Incarnation;
import org.netquorum.consensus.wire.ReadReply;
import org.netquorum.consensus.wire.ReadRequest;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.quorum.VoterSet;

/** The reads of one class that share one request to the replicas, and the replies so far. */
final class ReadRound {
  /** One caller's read. */
  record Read(long key, long deadlineNanos, Consumer<ReadCoverage> callback) {}

  final List<Read> reads;
  final ReadRequest request;

  /** The reader's applied configuration when the round began. */
  final Configuration configuration;

  /** The least coverage that the reads accept. */
  final ReadCoverage required;

  /** The reader's lease when the round began, or 0 if it has none or needs a majority. */
  final int leasedWriteQuorum;

  /** Whether every voter has been asked. */
  boolean widened;

  private final Map<Integer, ReadReply> repliesById = new TreeMap<>();
  private final Map<Integer, ReplicaStatus> statusesById = new TreeMap<>();

  /** The replacements that responders have logged and the reader had not applied. */
  private final Set<Incarnation> replacements = new HashSet<>();

  ReadRound(
      long nonce,
      int stateClass,
      ReadCoverage required,
      List<Read> reads,
      Configuration configuration,
      long appliedIndex,
      int leasedWriteQuorum) {
    this.required = required;
    this.reads = reads;
    this.configuration = configuration;
    this.leasedWriteQuorum = leasedWriteQuorum;
    ReadRequest.Builder builder =
        ReadRequest.newBuilder()
            .setNonce(nonce)
            .setStateClass(stateClass)
            .setAppliedIndex(appliedIndex);
    reads.forEach(read -> builder.addKeys(read.key()));
    request = builder.build();
  }

  /**
   * Returns R: the configured size, or more if the lease does not cover that. Without a lease it is
   * a majority, since only that is sure to learn that one of its members was replaced.
   */
  static int getReadQuorum(Configuration configuration, int stateClass, int leasedWriteQuorum) {
    int memberCount = configuration.getMemberCount();
    int requiredCount =
        leasedWriteQuorum == 0
            ? QuorumRules.getMajority(memberCount)
            : memberCount - leasedWriteQuorum + 1;
    return Math.max(configuration.getSize(stateClass).read(), requiredCount);
  }

  int getReadQuorum() {
    return getReadQuorum(configuration, request.getStateClass(), leasedWriteQuorum);
  }

  boolean hasReply(int controllerId) {
    return repliesById.containsKey(controllerId);
  }

  /**
   * Records {@code reply}, and returns whether it counts toward R. A reply from a newer membership
   * counts for nothing, since writes may have moved to other replicas.
   */
  boolean addReply(int senderId, ReplicaStatus status, ReadReply reply) {
    if (!reply.getConfirmed()
        || reply.getMembershipIndex() > configuration.stored().getMembershipIndex()
        || reply.getIndexesCount() != reads.size()
        || reply.getTermsCount() != reads.size()) {
      return false;
    }
    repliesById.put(senderId, reply);
    statusesById.put(senderId, status);
    replacements.addAll(reply.getIncarnationsList());
    replacements.forEach(this::discardReplacedReply);
    return isLeased(senderId);
  }

  /** Returns whether the replies intersect every write quorum, given the reader's lease now. */
  boolean isComplete(int currentLeasedWriteQuorum) {
    VoterSet voters = configuration.voters();
    if (!configuration.isJoint()
        && currentLeasedWriteQuorum >= leasedWriteQuorum
        && voters.hasCount(this::isLeased, _ -> getReadQuorum())) {
      return true;
    }
    return widened && hasMajority();
  }

  private boolean hasMajority() {
    return configuration.voters().hasCount(this::hasReply, QuorumRules::getMajority);
  }

  /** Returns what a complete round covers. */
  ReadCoverage getCoverage() {
    int majority = QuorumRules.getMajority(configuration.getMemberCount());
    boolean intersectsMajority =
        (!configuration.isJoint() && getReadQuorum() + majority > configuration.getMemberCount())
            || hasMajority();
    return intersectsMajority ? ReadCoverage.COMMITTED : ReadCoverage.VISIBLE;
  }

  /**
   * Returns, by term, the highest index above {@code visibleIndex} that replies gave for a read.
   */
  Map<Long, Long> getAwaitedEntries(int position, long visibleIndex) {
    Map<Long, Long> indexByTerm = new TreeMap<>();
    for (ReadReply reply : repliesById.values()) {
      if (reply.getIndexes(position) > visibleIndex) {
        indexByTerm.merge(reply.getTerms(position), reply.getIndexes(position), Math::max);
      }
    }
    return indexByTerm;
  }

  private void discardReplacedReply(Incarnation replacement) {
    ReplicaStatus status = statusesById.get(replacement.getControllerId());
    if (status != null && IncarnationTable.isReplacedBy(status, replacement.getPosition())) {
      repliesById.remove(replacement.getControllerId());
    }
  }

  private boolean isLeased(int controllerId) {
    ReadReply reply = repliesById.get(controllerId);
    return reply != null && reply.getLeasedWriteQuorum() >= leasedWriteQuorum;
  }
}
