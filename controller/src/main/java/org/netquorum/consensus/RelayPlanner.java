package org.netquorum.consensus;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.netquorum.consensus.wire.RelayGroup;
import org.netquorum.consensus.wire.RelayPlan;

/** Chooses one relay for each region other than the leader's. */
final class RelayPlanner {
  private final Replica replica;

  /** A relay stays while it can, since a change can reorder the messages to its region. */
  private List<Integer> previousRelayIds = List.of();

  RelayPlanner(Replica replica) {
    this.replica = replica;
  }

  static List<Integer> getRelayIds(RelayPlan plan) {
    return plan.getGroupsList().stream().map(RelayGroup::getRelayId).toList();
  }

  /** Plans a broadcast to {@code peers}; those that the plan omits talk to the leader directly. */
  RelayPlan createPlan(List<PeerProgress> peers, String leaderRegion) {
    ConsensusOptions options = replica.options();
    if (options.directFanOut() && options.commitNoticesOnly()) {
      return RelayPlan.getDefaultInstance();
    }
    long nowNanos = replica.getNanos();
    Map<String, List<Integer>> idsByRegion = new LinkedHashMap<>();
    for (PeerProgress peer : peers) {
      String region = peer.member.region();
      if (!region.equals(leaderRegion) && peer.canUseRelay(nowNanos, replica.health())) {
        List<Integer> ids = idsByRegion.computeIfAbsent(region, _ -> new ArrayList<>());
        ids.add(previousRelayIds.contains(peer.member.id()) ? 0 : ids.size(), peer.member.id());
      }
    }
    RelayPlan.Builder builder =
        RelayPlan.newBuilder()
            .setForwardEntries(!options.directFanOut())
            .setShareAcks(!options.commitNoticesOnly());
    for (List<Integer> ids : idsByRegion.values()) {
      builder.addGroups(
          RelayGroup.newBuilder()
              .setRelayId(ids.getFirst())
              .addAllMemberIds(ids.subList(1, ids.size())));
    }
    RelayPlan plan = builder.build();
    previousRelayIds = getRelayIds(plan);
    return plan;
  }
}
