package org.netquorum.consensus.election;

import java.util.List;
import java.util.function.Predicate;
import org.netquorum.consensus.configuration.Configuration;
import org.netquorum.consensus.configuration.MemberCodec;
import org.netquorum.consensus.replica.PeerRegistry;
import org.netquorum.consensus.replica.RecoveryState;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.model.Member;
import org.netquorum.quorum.Participation;
import org.netquorum.quorum.QuorumRules;
import org.netquorum.quorum.VoterSet;

/**
 * Explains why there is no leader, by applying the election's rules to the peers' announcements.
 */
public final class ElectionDiagnosis {
  private final Replica replica;
  private final PeerRegistry peers;
  private final Configuration configuration;

  public ElectionDiagnosis(Replica replica, PeerRegistry peers) {
    this.replica = replica;
    this.peers = peers;
    configuration = getKnownConfiguration(replica);
  }

  /** Returns the newest members in the log, the membership record or {@code config.json}. */
  public static Configuration getKnownConfiguration(Replica replica) {
    Configuration newest = replica.configurations().getNewest();
    if (replica.containsLowerBound() && newest.getMemberCount() > 0) {
      return newest;
    }
    List<Member> members =
        replica.containsLowerBound()
            ? replica.options().members()
            : replica.lowerBound().getMembers();
    return Configuration.decode(0, Configuration.createRecord(members).build());
  }

  /**
   * Returns whether the log of every reachable member is known to end below the membership lower
   * bound.
   */
  public boolean areAllLogsBelowLowerBound() {
    return !replica.containsLowerBound()
        && listVoters(id -> id != replica.getLocalId() && isPresent(id)).stream()
            .map(peers::getAnnouncement)
            .allMatch(peer ->
                peer.hasLastEntry() && !replica.lowerBound().isReachedBy(peer.getLastEntry()));
  }

  /** Returns the reason and the remedy. */
  public String describeCause() {
    VoterSet voters = configuration.voters();
    String missingIds = formatVoters(id -> !isPresent(id));
    if (!voters.contains(replica.getLocalId())) {
      return "this controller is not a member; add it with \"netquorum add-controller\", or stop it if it was removed";
    }
    if (areAllLogsBelowLowerBound()) {
      return "the data directory of every reachable controller is older than the membership committed at log index %d; %s"
          .formatted(
              replica.lowerBound().getPosition().getIndex(),
              missingIds.isEmpty()
                  ? "put the current data directories back, or restore a backup"
                  : "start or reconnect " + missingIds + ", or restore a backup if they are lost");
    }
    if (!voters.hasCount(this::isPresent, QuorumRules::getMajority)) {
      return "no majority of the members is reachable; start or reconnect " + missingIds;
    }
    int toleratedRollbacks = replica.options().toleratedRollbacks();
    if (voters.isQuorum(this::getParticipation, toleratedRollbacks)) {
      return "an election is in progress";
    }
    String damagedIds = formatVoters(id -> getParticipation(id) == Participation.DAMAGED);
    if (!voters.isQuorum(
        id -> isPresent(id) ? getParticipation(id) : Participation.CONFIRMED, toleratedRollbacks)) {
      return ("too many disks have lost data (%s); restore a backup, or start every controller and run"
              + " \"netquorum accept-disks\" to continue from the remaining data, which can lose acknowledged writes")
          .formatted(damagedIds);
    }
    return "after a restart the election waits for %s; %s"
        .formatted(
            missingIds,
            damagedIds.isEmpty()
                ? "a rollback of %s cannot be ruled out. Start the missing controllers; if they are lost and no disk was rolled back, run \"netquorum accept-disks\""
                    .formatted(
                        formatVoters(id -> getParticipation(id) == Participation.UNCONFIRMED))
                : "%s lost data. Start the missing controllers; if they are lost, \"netquorum accept-disks\" continues without them, which can lose acknowledged writes"
                    .formatted(damagedIds));
  }

  private boolean isPresent(int id) {
    return id == replica.getLocalId()
        || (peers.isReachable(id) && !peers.hasForkedProcess(id) && replica.health().isAlive(id));
  }

  private Participation getParticipation(int id) {
    return isPresent(id)
        ? RecoveryState.getParticipation(peers.getStatus(id))
        : Participation.ABSENT;
  }

  private List<Integer> listVoters(Predicate<Integer> condition) {
    return configuration.voterIds().stream().filter(condition).toList();
  }

  private String formatVoters(Predicate<Integer> condition) {
    return MemberCodec.formatIds(listVoters(condition));
  }
}
