package org.netquorum.consensus.replication;

import java.util.List;
import java.util.Optional;
import org.netquorum.consensus.PeerRegistry;
import org.netquorum.consensus.Replica;
import org.netquorum.consensus.configuration.MemberCodec;
import org.netquorum.consensus.log.LogPositions;
import org.netquorum.consensus.wire.CommittedMembership;
import org.netquorum.consensus.wire.MemberRecord;
import org.netquorum.quorum.QuorumRules;

/**
 * Decides whether this controller may continue after a fork, which only faults beyond the
 * assumptions can cause. Both sides count among the newest membership that either knows, so at most
 * one has a majority.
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
    CommittedMembership newest = replica.floor().getMembership();
    if (replica.contradictsFloor()) {
      return Optional.of(
          "the log has forked: this controller's history lacks the membership committed at index %d in term %d%s"
              .formatted(newest.getPosition().getIndex(), newest.getPosition().getTerm(), REMEDY));
    }
    List<Integer> forkedIds = peers.listForkedIds().stream().filter(peers::isReachable).toList();
    if (forkedIds.isEmpty() || replica.confirmation().isDiscovering()) {
      return Optional.empty();
    }
    for (int id : forkedIds) {
      CommittedMembership announced = peers.getAnnouncement(id).getMembership();
      if (announced.getMembersCount() > 0
          && LogPositions.isAfter(announced.getPosition(), newest.getPosition())) {
        newest = announced;
      }
    }
    long agreeingCount =
        newest.getMembersList().stream().map(MemberRecord::getId).filter(peers::isAgreeing).count();
    if (agreeingCount >= QuorumRules.getMajority(newest.getMembersCount())) {
      return Optional.empty();
    }
    replica.floor().raiseTo(newest);
    return Optional.of(
        "the log has forked: %s committed other entries, and only %d of the %d newest members agree with this controller%s"
            .formatted(
                MemberCodec.formatIds(forkedIds), agreeingCount, newest.getMembersCount(), REMEDY));
  }
}
