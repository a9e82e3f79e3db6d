package org.netquorum.consensus.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.netquorum.consensus.core.ConsensusInspector;
import org.netquorum.model.StateClass;
import org.netquorum.quorum.QuorumRules;

/**
 * Once faults end, every member becomes ready and serves reads and writes. That needs an operator
 * only if exactly half of the members, or of the new ones during a change, have lost state to an
 * injected fault, and the status says so.
 */
final class Liveness {
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long RETRY_MILLIS = 500;

  void check(SimulatedCluster cluster) {
    // Like any client, a member retries what an election or a full queue has lost.
    Map<Integer, BooleanSupplier> resultsById = new HashMap<>();
    for (long elapsedMillis = 0; elapsedMillis < TIMEOUT_MILLIS; elapsedMillis += RETRY_MILLIS) {
      // A supervisor restarts a process that learns only now that it was replaced.
      cluster.getControllers().forEach(SimulatedController::start);
      if (elapsedMillis >= TIMEOUT_MILLIS / 2
          && isHalfDamaged(cluster)
          && asksToAcceptDisks(cluster)) {
        for (SimulatedController controller : cluster.getControllers()) {
          var _ = controller.getAdministration().acceptDisks();
        }
      }
      if (cluster.areMembersReady()) {
        List<SimulatedController> unfinished =
            cluster.getMembers().stream()
                .filter(
                    member -> !resultsById.getOrDefault(member.getId(), () -> false).getAsBoolean())
                .toList();
        if (unfinished.isEmpty()) {
          return;
        }
        for (SimulatedController member : unfinished) {
          resultsById.put(member.getId(), cluster.getWorkload().startFinalOperations(member));
          cluster.getEvents().runFor(10);
        }
      }
      cluster.getEvents().runFor(RETRY_MILLIS);
    }
    InvariantViolation.check(false, this, () -> describeControllers(cluster));
  }

  /**
   * With the largest minority of a healthy cluster dead, any of the other processes may restart.
   */
  void checkProcessRestarts(SimulatedCluster cluster) {
    InvariantViolation.check(
        cluster.getEvents().runUntil(TIMEOUT_MILLIS, () -> isMembershipStable(cluster)),
        this,
        () -> "during a membership change, " + describeControllers(cluster));
    List<SimulatedController> members = new ArrayList<>(cluster.getMembers());
    Collections.shuffle(members, cluster.getRandom());
    List<SimulatedController> survivors = members.subList(0, members.size() / 2 + 1);
    members.subList(survivors.size(), members.size()).forEach(SimulatedController::crash);
    for (SimulatedController survivor :
        survivors.subList(0, 1 + cluster.getRandom().nextInt(survivors.size()))) {
      survivor.killProcess();
      survivor.start();
    }
    InvariantViolation.check(
        cluster
            .getEvents()
            .runUntil(
                TIMEOUT_MILLIS,
                () -> survivors.stream().allMatch(survivor -> survivor.getLog().isReady())),
        this,
        () -> "after process restarts, " + describeControllers(cluster));
  }

  /**
   * Returns whether no member knows a joining or outgoing one. The commit of a joint configuration
   * appends the final one, so a log that is applied to its end is not joint.
   */
  private static boolean isMembershipStable(SimulatedCluster cluster) {
    List<SimulatedController> members = cluster.getMembers();
    return cluster.areMembersReady()
        && members.stream()
            .map(SimulatedController::getLog)
            .allMatch(log ->
                log.getMembers().size() == members.size()
                    && log.getAppliedIndex() == ConsensusInspector.getStatus(log).lastIndex());
  }

  /**
   * A change of members needs a quorum of its new members too, if the newest undamaged log holds it
   * and the members whose logs lack it cannot elect a leader.
   */
  private static boolean isHalfDamaged(SimulatedCluster cluster) {
    List<SimulatedController> members = cluster.getMembers();
    List<SimulatedController> undamaged =
        members.stream().filter(member -> !isDamaged(member)).toList();
    if (2 * undamaged.size() == members.size()) {
      return true;
    }
    List<Integer> newestVoterIds =
        undamaged.stream()
            .map(SimulatedController::getLog)
            .reduce((newest, log) -> ConsensusInspector.hasNewerLog(log, newest) ? log : newest)
            .map(ConsensusInspector::getVoterIds)
            .orElse(List.of());
    long damagedCount =
        newestVoterIds.stream().map(cluster::getController).filter(Liveness::isDamaged).count();
    return damagedCount > 0
        && 2 * damagedCount == newestVoterIds.size()
        && !isQuorum(
            cluster,
            members.stream()
                .filter(member ->
                    isDamaged(member)
                        || !ConsensusInspector.getVoterIds(member.getLog()).equals(newestVoterIds))
                .toList());
  }

  private static boolean asksToAcceptDisks(SimulatedCluster cluster) {
    return cluster.getControllers().stream()
        .map(controller -> controller.getAdministration().getStatus().noLeaderReason())
        .anyMatch(reason -> reason.startsWith("too many disks have lost data"));
  }

  private static boolean isDamaged(SimulatedController controller) {
    return controller.isRolledBack()
        && controller.getRecords().getRuntimeRecord().getStatus().getDamaged();
  }

  private static boolean isQuorum(SimulatedCluster cluster, List<SimulatedController> voters) {
    List<SimulatedController> members = cluster.getMembers();
    return QuorumRules.isQuorum(
        members.size(),
        voters.size(),
        (int)
            voters.stream()
                .filter(voter -> ConsensusInspector.getStatus(voter.getLog()).confirmed())
                .count(),
        (int) voters.stream().filter(Liveness::isDamaged).count(),
        cluster.createOptions(members.getFirst().getId()).toleratedRollbacks());
  }

  private static String describeControllers(SimulatedCluster cluster) {
    return cluster.getControllers().stream()
        .map(controller ->
            "%n  c%d member=%b leader=%d visible=%d %s %s"
                .formatted(
                    controller.getId(),
                    cluster.getMembers().contains(controller),
                    controller.getLog().getLeaderId(),
                    controller.getLog().getVisibleIndex(StateClass.RESERVATION),
                    controller.getAdministration().getQuorum(StateClass.RESERVATION).size(),
                    controller.getAdministration().getStatus()))
        .collect(Collectors.joining("", "the cluster did not recover", ""));
  }
}
