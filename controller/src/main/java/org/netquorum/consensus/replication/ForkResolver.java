package org.netquorum.consensus.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.netquorum.consensus.configuration.MemberCodec;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.replica.PeerRegistry;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.quorum.QuorumRules;

/**
 * Decides whether this controller may continue after a fork, which only faults beyond the
 * assumptions can cause. A history that lacks the newest membership loses, whatever its size. If
 * both histories contain it, they count among its members, so at most one has a majority.
 */
public final class ForkResolver {
  private static final String REMEDY =
      ". Its data directory may hold acknowledged writes that the others lack. To rejoin, move the"
          + " data directory and the membership record away, and start it again";

  private ForkResolver() {}

  /**
   * Returns why this controller must stop, if so. It then records the newest membership, so that a
   * restart behind a partition does not revive an earlier one.
   */
  public static Optional<String> resolveFork(Replica replica, PeerRegistry peers) {
    CommittedMembership newest = replica.lowerBound().getMembership();
    if (replica.contradictsLowerBound()) {
      return Optional.of(describeMissingEntry(newest));
    }
    if (replica.recoveryState().isDiscovering()) {
      return Optional.empty();
    }
    List<Integer> forkedIds = new ArrayList<>();
    for (int id : peers.listConflictingIds()) {
      CommittedMembership announced = peers.getAnnouncement(id).getMembership();
      boolean hasSameMembers =
          announced.getPosition().equals(replica.lowerBound().getPosition())
              || announced
                  .getMembersList()
                  .equals(replica.lowerBound().getMembership().getMembersList());
      if (announced.getMembersCount() > 0
          && LogPositions.isAfter(announced.getPosition(), newest.getPosition())) {
        newest = announced;
      }
      if (hasSameMembers && !peers.getAnnouncement(id).getLacksMembership()) {
        forkedIds.add(id);
      }
    }
    if (!newest.getMembersList().equals(replica.lowerBound().getMembership().getMembersList())) {
      // The next tick counts among the new members, if this history contains them too.
      replica.lowerBound().raiseTo(newest);
      return replica.log().containsEntry(newest.getPosition())
          ? Optional.empty()
          : Optional.of(describeMissingEntry(newest));
    }
    // Controllers that all lack the entry do not make each other's history the newest.
    long agreeingCount =
        newest.getMembersList().stream()
            .map(MemberRecord::getId)
            .filter(peers::isAgreeing)
            .filter(id ->
                replica.containsLowerBound() || !peers.getAnnouncement(id).getLacksMembership())
            .count();
    if (forkedIds.isEmpty() || agreeingCount >= QuorumRules.getMajority(newest.getMembersCount())) {
      return Optional.empty();
    }
    return Optional.of(
        "the log has forked: %s committed other entries, and only %d of the %d newest members agree with this controller%s"
            .formatted(
                MemberCodec.formatIds(forkedIds), agreeingCount, newest.getMembersCount(), REMEDY));
  }

  private static String describeMissingEntry(CommittedMembership membership) {
    return "the log has forked: this controller's history lacks the membership committed at index %d in term %d%s"
        .formatted(membership.getPosition().getIndex(), membership.getPosition().getTerm(), REMEDY);
  }
}
