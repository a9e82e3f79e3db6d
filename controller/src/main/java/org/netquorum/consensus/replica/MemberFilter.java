package org.netquorum.consensus.replica;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.netquorum.consensus.configuration.MembershipLowerBound;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.wire.Announcement;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.model.Member;
import org.netquorum.quorum.QuorumRules;

/**
 * Decides which controllers this one exchanges messages with. A certificate does not decide that,
 * since it outlives the removal of its controller.
 *
 * <p>The replicas of the local log are admitted, or the members of a membership lower bound that it
 * lacks. So are those that a peer with a newer log names, since a controller whose addition this
 * one has missed may be the only one that can lead.
 *
 * <p>A revoked controller is never admitted or believed. That needs no log or membership record, so
 * it also holds on an empty host, and on one that has missed the removal.
 */
public final class MemberFilter {
  private final Replica replica;
  private BitSet replicaIds = new BitSet();

  /** Never modified after it is assigned. */
  private volatile BitSet admittedIds = new BitSet();

  /** Whether a removed controller may report that it was added again. */
  private boolean acceptsRemoved;

  public MemberFilter(Replica replica) {
    this.replica = replica;
    updateIds(Map.of(), 0);
  }

  /** Callable from any thread. */
  public boolean isAdmitted(int id) {
    return admittedIds.get(id);
  }

  /**
   * Returns whether {@code id} may report a newer membership. A removed controller may have been
   * added again, and be the only one that knows it if the others were restored from images.
   */
  boolean canReportMembers(int id, Announcement announcement) {
    return isAdmitted(id) || mayHaveBeenAdded(id, announcement);
  }

  private boolean mayHaveBeenAdded(int id, Announcement announcement) {
    return !replica.options().revokedIds().contains(id)
        && (acceptsRemoved || !replica.lowerBound().isRemoved(id))
        && mayHaveHeldLog(id, announcement)
        && replica.lowerBound().acceptsMemberProof(id, announcement.getMemberSecretProof());
  }

  /** Returns false if {@code announcement} lacks the proof of a log secret that is known here. */
  boolean mayHaveHeldLog(int id, Announcement announcement) {
    MembershipLowerBound lowerBound = replica.lowerBound();
    return !lowerBound.hasSecret()
        || announcement.getSecretProof() == lowerBound.computeSecretProof(id);
  }

  /** Returns the controllers that are admitted without the report of a peer. */
  List<Integer> listReplicaIds() {
    return replicaIds.stream().boxed().toList();
  }

  /**
   * Recomputes the admitted controllers from the announcements of the reachable peers. The leader
   * {@code leaderId}, or 0, stays admitted after its removal, until it has named its successor.
   */
  void updateIds(Map<Integer, Announcement> announcementsById, int leaderId) {
    List<MemberRecord> members = replica.lowerBound().getMembership().getMembersList();
    long reachableCount =
        members.stream()
            .map(MemberRecord::getId)
            .filter(id -> id == replica.getLocalId() || announcementsById.containsKey(id))
            .count();
    // A controller that is catching up may have no secret to check yet, and cannot lead a fork.
    acceptsRemoved =
        replica.containsLowerBound()
            || (reachableCount < QuorumRules.getMajority(members.size())
                && !replica.recoveryState().isDiscovering());
    replicaIds = collectReplicaIds();
    BitSet ids = (BitSet) replicaIds.clone();
    ids.set(leaderId);
    announcementsById.forEach((id, announcement) -> {
      if ((replicaIds.get(id) || mayHaveBeenAdded(id, announcement)) && hasNewerLog(announcement)) {
        announcement.getReplicaIdsList().forEach(ids::set);
      }
    });
    replica.options().revokedIds().forEach(ids::clear);
    admittedIds = ids;
  }

  private boolean hasNewerLog(Announcement announcement) {
    MembershipLowerBound lowerBound = replica.lowerBound();
    return LogPositions.isAfter(announcement.getLastEntry(), replica.log().getLastPosition())
        && lowerBound.isReachedBy(announcement.getLastEntry())
        && lowerBound.isReachedBy(announcement.getMembership().getPosition());
  }

  private BitSet collectReplicaIds() {
    MembershipLowerBound lowerBound = replica.lowerBound();
    BitSet ids = new BitSet();
    if (replica.containsLowerBound()) {
      long commitIndex =
          Math.max(lowerBound.getPosition().getIndex(), replica.commitTracker().getCommitIndex());
      // A leader appends a secret only after the departures before it are committed.
      long secretIndex = lowerBound.getMembership().getMemberSecret().getPosition().getIndex();
      replica.configurations().getReplicas(Math.max(commitIndex, secretIndex)).stream()
          .map(Member::id)
          .forEach(ids::set);
    } else {
      lowerBound.getMembership().getMembersList().forEach(member -> ids.set(member.getId()));
    }
    if (ids.isEmpty()) {
      replica.options().members().stream().map(Member::id).forEach(ids::set);
    }
    replica.options().revokedIds().forEach(ids::clear);
    return ids;
  }
}
