package org.netquorum.consensus.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.consensus.replica.Replica;
import org.netquorum.consensus.wire.RelayGroup;
import org.netquorum.consensus.wire.RelayPlan;
import org.netquorum.quorum.QuorumRules;

/** Chooses one relay for each region other than the leader's. */
public final class RelayPlanner {
  /** With fewer, a relay saves the leader at most one copy. */
  private static final int MIN_LEADER_REGION_FOLLOWERS = 3;

  private final Replica replica;
  private final boolean isSuccessor;

  /** A relay stays while it can, since a change can reorder the messages to its region. */
  private List<Integer> previousRelayIds = List.of();

  /**
   * After a transfer, {@code isSuccessor} lets the first batch use relays. After a failure, a
   * follower must answer first, since it may have failed too.
   */
  public RelayPlanner(Replica replica, boolean isSuccessor) {
    this.replica = replica;
    this.isSuccessor = isSuccessor;
  }

  public static List<Integer> getRelayIds(RelayPlan plan) {
    return plan.getGroupsList().stream().map(RelayGroup::getRelayId).toList();
  }

  /** Plans a broadcast to {@code peers}; those that the plan omits talk to the leader directly. */
  RelayPlan createPlan(List<PeerProgress> peers, String leaderRegion) {
    ConsensusOptions options = replica.options();
    if (options.directFanOut() && options.commitNoticesOnly()) {
      return RelayPlan.getDefaultInstance();
    }
    boolean relaysLeaderRegion = shouldRelayLeaderRegion(peers, leaderRegion);
    long nowNanos = replica.getNanos();
    Map<String, List<Integer>> idsByRegion = new LinkedHashMap<>();
    for (PeerProgress peer : peers) {
      String region = peer.member.region();
      if ((relaysLeaderRegion || !region.equals(leaderRegion))
          && peer.canUseRelay(nowNanos, replica.health())
          && (isSuccessor || peer.hasAnswered())) {
        List<Integer> ids = idsByRegion.computeIfAbsent(region, _ -> new ArrayList<>());
        ids.add(previousRelayIds.contains(peer.member.id()) ? 0 : ids.size(), peer.member.id());
      }
    }
    RelayPlan.Builder builder =
        RelayPlan.newBuilder()
            .setForwardEntries(!options.directFanOut())
            .setShareAcks(!options.commitNoticesOnly());
    for (List<Integer> ids : idsByRegion.values()) {
      ids.sort(Comparator.comparing(replica.health()::isDegraded));
      builder.addGroups(
          RelayGroup.newBuilder()
              .setRelayId(ids.getFirst())
              .addAllMemberIds(ids.subList(1, ids.size())));
    }
    if (idsByRegion.containsKey(leaderRegion)) {
      builder.setLeaderRelayId(idsByRegion.get(leaderRegion).getFirst());
    }
    RelayPlan plan = builder.build();
    previousRelayIds = getRelayIds(plan);
    return plan;
  }

  /**
   * Each copy of a batch costs the leader's thread an encryption and a system call. A relay in its
   * own region delays no commit if that region is not a majority.
   */
  private boolean shouldRelayLeaderRegion(List<PeerProgress> peers, String leaderRegion) {
    long followerCount =
        peers.stream().filter(peer -> peer.member.region().equals(leaderRegion)).count();
    int memberCount = replica.configurations().getNewest().getMemberCount();
    return !replica.options().commitNoticesOnly()
        && followerCount >= MIN_LEADER_REGION_FOLLOWERS
        && followerCount + 1 < QuorumRules.getMajority(memberCount);
  }
}
