package org.netquorum.consensus.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.netquorum.consensus.ConsensusInspector;
import org.netquorum.model.StateClass;

/**
 * Once faults end, every member becomes ready and serves reads and writes. That needs an operator
 * only if exactly half of the members have lost state to an injected fault, and know it.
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
      if (elapsedMillis >= TIMEOUT_MILLIS / 2 && isHalfDamaged(cluster)) {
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

  /** A change that the logs of all undamaged members hold needs a quorum of its members too. */
  private static boolean isHalfDamaged(SimulatedCluster cluster) {
    List<Integer> damagedIds =
        cluster.getMembers().stream()
            .filter(SimulatedController::isRolledBack)
            .filter(member -> member.getRecords().getRuntimeRecord().getStatus().getDamaged())
            .map(SimulatedController::getId)
            .toList();
    List<List<Integer>> voterLists =
        cluster.getMembers().stream()
            .filter(member -> !damagedIds.contains(member.getId()))
            .map(member -> ConsensusInspector.getVoterIds(member.getLog()))
            .distinct()
            .toList();
    return 2 * damagedIds.size() == cluster.getMembers().size()
        || (voterLists.size() == 1
            && 2 * voterLists.getFirst().stream().filter(damagedIds::contains).count()
                == voterLists.getFirst().size());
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
