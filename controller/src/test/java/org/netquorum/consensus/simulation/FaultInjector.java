package org.netquorum.consensus.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.netquorum.consensus.LogAdministration;
import org.netquorum.model.EventQueue;
import org.netquorum.model.Member;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;

/**
 * Draws faults and adversarial administration requests. Each run enables a random subset of kinds.
 */
final class FaultInjector {
  private enum Fault {
    CRASH,
    CRASH_ALL,
    PAUSE,
    ROLL_BACK_DISK,
    SLOW_DISK,
    PARTITION,
    ONE_WAY_PARTITION,
    UNRELIABLE_NETWORK,
    LAGGING_REPLICAS,
    CLOCK_STEP,
    TRANSFER_LEADERSHIP,
    CHANGE_MEMBERS
  }

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final int minMemberCount;
  private final int maxRolledBackCount;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
    enabledFaults.addAll(List.of(Fault.values()));
    Collections.shuffle(enabledFaults, random);
    enabledFaults
        .subList(random.nextInt(2, enabledFaults.size() + 1), enabledFaults.size())
        .clear();
    ClusterSettings settings = cluster.getSettings();
    minMemberCount = Math.max(3, settings.memberCount() - settings.spareCount());
    maxRolledBackCount =
        Math.min((minMemberCount - 1) / 2, cluster.createOptions(1).toleratedRollbacks());
  }

  void injectFault() {
    SimulatedController target = drawTarget();
    SimulatedNetwork network = cluster.getNetwork();
    switch (enabledFaults.get(random.nextInt(enabledFaults.size()))) {
      case CRASH -> {
        target.crash();
        scheduleRecovery(target::start);
      }
      case CRASH_ALL -> {
        if (random.nextInt(4) == 0) {
          cluster.getControllers().forEach(SimulatedController::crash);
          cluster.getControllers().forEach(controller -> scheduleRecovery(controller::start));
        }
      }
      case PAUSE -> {
        target.pause();
        scheduleRecovery(target::start);
      }
      case ROLL_BACK_DISK -> rollBackDisk(target);
      case SLOW_DISK -> {
        target.degradeDisk(random.nextInt(10, 600), 0.2);
        scheduleRecovery(target::repairDisk);
      }
      case PARTITION -> {
        network.partition(drawSide(target));
        scheduleRecovery(network::heal);
      }
      case ONE_WAY_PARTITION -> {
        for (int id : drawSide(drawTarget())) {
          boolean outbound = random.nextBoolean();
          network.blockOneWay(outbound ? target.getId() : id, outbound ? id : target.getId());
        }
        scheduleRecovery(network::heal);
      }
      case UNRELIABLE_NETWORK -> {
        network.setFaultProbability(random.nextDouble(0.2));
        scheduleRecovery(() -> network.setFaultProbability(0.002));
      }
      case LAGGING_REPLICAS -> {
        // Heartbeats, and with them leases and frontiers, still arrive.
        List<Integer> laggingIds =
            random.nextBoolean() ? List.of(target.getId()) : drawSide(target);
        network.setDropFilter((_, receiverId, message) ->
            laggingIds.contains(receiverId)
                && (message.getAppend().getPayloadsCount() > 0 || message.hasChunkReply()));
        scheduleRecovery(() -> network.setDropFilter(null));
      }
      case CLOCK_STEP ->
          target.getThread().stepClock(random.nextLong(2000 * EventQueue.MILLISECOND));
      case TRANSFER_LEADERSHIP -> administer(log -> log.transferLeadership(drawTarget().getId()));
      case CHANGE_MEMBERS -> administer(log -> log.changeMembers(drawMembers()));
    }
  }

  /** Requests any size, extreme and unsafe ones included. */
  void resizeQuorum() {
    int memberCount = Math.max(3, cluster.getMembers().size());
    int write =
        switch (random.nextInt(4)) {
          case 0 -> memberCount / 2 + 1;
          case 1 -> memberCount - random.nextInt(2);
          default -> random.nextInt(memberCount / 2, memberCount + 1);
        };
    int read = memberCount - write + (random.nextInt(4) == 0 ? random.nextInt(3) : 1);
    QuorumSize size = new QuorumSize(write, read);
    StateClass stateClass = StateClass.values()[random.nextInt(4) / 3];
    administer(log ->
        switch (random.nextInt(20)) {
          case 0 -> log.pinQuorum(stateClass, size, "adversarial operator");
          case 1, 2, 3 -> log.unpinQuorum(stateClass, "adversarial operator");
          default -> log.adaptQuorum(stateClass, size, "adversarial policy");
        });
  }

  void endFaults() {
    cluster.getNetwork().heal();
    cluster.getNetwork().setDropFilter(null);
    cluster.getNetwork().setFaultProbability(0);
    for (SimulatedController controller : cluster.getControllers()) {
      controller.repairDisk();
      controller.start();
    }
  }

  private void rollBackDisk(SimulatedController target) {
    drawTarget().takeBackup();
    long rolledBackCount =
        cluster.getControllers().stream()
            .filter(controller -> controller.isRolledBack() || controller.equals(target))
            .count();
    if (rolledBackCount <= maxRolledBackCount) {
      switch (random.nextInt(3)) {
        case 0 -> target.wipeDisk();
        case 1 -> target.restoreBackup();
        default -> target.damageDisk(disk -> disk.corrupt(random));
      }
      scheduleRecovery(target::start);
    }
  }

  private void administer(Function<LogAdministration, CompletableFuture<Void>> request) {
    SimulatedController controller = drawTarget();
    if (controller.isRunning()) {
      var _ = request.apply(controller.getAdministration());
    }
  }

  private void scheduleRecovery(Runnable recovery) {
    long maxDelayMillis = random.nextBoolean() ? 200 : 2500;
    cluster
        .getEvents()
        .schedule(random.nextLong(maxDelayMillis * EventQueue.MILLISECOND), recovery);
  }

  private SimulatedController drawTarget() {
    List<SimulatedController> controllers = cluster.getControllers();
    SimulatedController any = controllers.get(random.nextInt(controllers.size()));
    return random.nextInt(3) == 0 ? cluster.findLeader().orElse(any) : any;
  }

  /** Returns consecutive ids, so that whole regions are cut off together. */
  private List<Integer> drawSide(SimulatedController first) {
    int controllerCount = cluster.getControllers().size();
    return IntStream.range(0, random.nextInt(1, controllerCount))
        .mapToObj(offset -> (first.getId() - 1 + offset) % controllerCount + 1)
        .toList();
  }

  private List<Member> drawMembers() {
    List<Integer> ids =
        new ArrayList<>(SimulatedCluster.listIds(1, cluster.getControllers().size()));
    Collections.shuffle(ids, random);
    return cluster
        .getSettings()
        .createMembers(ids.subList(0, random.nextInt(minMemberCount, ids.size() + 1)));
  }
}
