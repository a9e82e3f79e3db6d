package org.netquorum.consensus.replication;

import java.util.Arrays;
import org.netquorum.consensus.StrongClasses;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.replica.CommitTracker;
import org.netquorum.consensus.replica.RecoveryState;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.Ack;
import org.netquorum.consensus.wire.ReplicaStatus;
import org.netquorum.model.Member;
import org.netquorum.quorum.Participation;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.quorum.VoterSet;

/**
 * The newest acknowledgement of each controller in one term, and the commit and visible indexes
 * that follow from them. The leader and the relays count with the same rules.
 */
public final class AckTable {
  private final Replica replica;
  private final Ack[] acksById = new Ack[Member.MAX_ID + 1];

  public AckTable(Replica replica) {
    this.replica = replica;
    Arrays.fill(acksById, Ack.getDefaultInstance());
  }

  /** Returns the default instance, whose controller id is 0, if there is none. */
  public Ack getAck(int controllerId) {
    return acksById[controllerId];
  }

  /** Records {@code ack} unless it is outdated. Another incarnation's is always replaced. */
  public boolean record(Ack ack) {
    Ack previous = acksById[ack.getControllerId()];
    if (previous.getStatus().getIncarnation() == ack.getStatus().getIncarnation()
        && ack.getSentNanos() < previous.getSentNanos()) {
      return false;
    }
    acksById[ack.getControllerId()] = ack;
    return true;
  }

  /** A relay may record an acknowledgement before it gets the entry that replaces its sender. */
  public boolean isConfirmed(int controllerId) {
    ReplicaStatus status = acksById[controllerId].getStatus();
    return status.getConfirmed() && !replica.incarnations().isReplaced(controllerId, status);
  }

  /** Returns the newest round in which a confirmed majority was still in this term. */
  public long getConfirmedRound(VoterSet voters) {
    return voters.getReachedValue(
        id -> isConfirmed(id) ? acksById[id].getRound() : 0, QuorumRules::getMajority);
  }

  /**
   * Advances the commit and visible indexes within the prefix that is known to equal the leader's
   * log.
   */
  public void advanceIndexes(long verifiedIndex, int toleratedRollbacks) {
    CommitTracker commitTracker = replica.commitTracker();
    if (verifiedIndex > commitTracker.getCommitIndex()) {
      long index = findCommittedIndex(verifiedIndex, toleratedRollbacks);
      if (isInCurrentTerm(index)) {
        commitTracker.advanceCommitIndex(index);
      }
    }
    long endIndex = Math.min(verifiedIndex, commitTracker.getCommitIndex());
    for (int stateClass = 0; stateClass < StrongClasses.COUNT; stateClass++) {
      commitTracker.advanceVisibleIndex(stateClass, findVisibleIndex(stateClass, endIndex));
    }
  }

  private long findCommittedIndex(long verifiedIndex, int toleratedRollbacks) {
    Configuration configuration = replica.configurations().getAt(verifiedIndex);
    VoterSet voters = configuration.voters();
    long committedIndex =
        Math.min(
            verifiedIndex,
            voters.getReachedValue(this::getConfirmedMatchIndex, QuorumRules::getMajority));
    if (configuration.replicas().stream()
        .allMatch(member -> acksById[member.id()].getConfirmationIndex() == 0)) {
      return committedIndex;
    }
    for (Member member : configuration.replicas()) {
      long index = Math.min(verifiedIndex, acksById[member.id()].getMatchIndex());
      if (index > committedIndex
          && voters.isQuorum(id -> getParticipation(id, index), toleratedRollbacks)) {
        committedIndex = index;
      }
    }
    return committedIndex;
  }

  /**
   * An unconfirmed controller counts only for entries that were created after it booted. Otherwise
   * it could complete a quorum with an acknowledgement that predates a vote it has forgotten.
   */
  private Participation getParticipation(int controllerId, long index) {
    Ack ack = acksById[controllerId];
    boolean createdAfterBoot =
        ack.getConfirmationIndex() > 0 && ack.getConfirmationIndex() <= index;
    return ack.getMatchIndex() >= index && (isConfirmed(controllerId) || createdAfterBoot)
        ? RecoveryState.getParticipation(ack.getStatus())
        : Participation.ABSENT;
  }

  /** Each entry needs the write quorum of the last configuration at or before it. */
  private long findVisibleIndex(int stateClass, long commitIndex) {
    long endIndex = commitIndex;
    while (endIndex > replica.commitTracker().getKnownVisibleIndex(stateClass)) {
      Configuration configuration = replica.configurations().getAt(endIndex);
      long heldIndex =
          configuration
              .voters()
              .getReachedValue(
                  this::getConfirmedMatchIndex,
                  groupSize -> configuration.getWriteQuorum(stateClass, groupSize));
      long index = Math.min(endIndex, heldIndex);
      if (index >= configuration.index()) {
        return isInCurrentTerm(index) ? index : 0;
      }
      endIndex = configuration.index() - 1;
    }
    return 0;
  }

  private long getConfirmedMatchIndex(int controllerId) {
    return isConfirmed(controllerId) ? acksById[controllerId].getMatchIndex() : 0;
  }

  /** Copies of an earlier term's entry prove nothing: a later leader may still replace it. */
  private boolean isInCurrentTerm(long index) {
    return replica.log().getTermAt(index) == replica.log().getCurrentTerm();
  }
}
