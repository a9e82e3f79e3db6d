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
  enum Fault {
    KILL_PROCESS,
    CRASH,
    CRASH_ALL,
    CLONE_HOST,
    REPLACE_ACROSS_PARTITION,
    ACCEPT_DISKS,
    PAUSE,
    STALL_THREAD,
    ROLL_BACK_DISK,
    ROLL_BACK_MEMBERSHIP,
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
  private final RollbackBudget budget;

  FaultInjector(SimulatedCluster cluster, List<Fault> allowedFaults) {
    this.cluster = cluster;
    random = cluster.getRandom();
    enabledFaults.addAll(allowedFaults);
    Collections.shuffle(enabledFaults, random);
    enabledFaults
        .subList(random.nextInt(2, enabledFaults.size() + 1), enabledFaults.size())
        .clear();
    budget = new RollbackBudget(cluster);
  }

  void injectFault() {
    SimulatedController target = drawTarget();
    SimulatedNetwork network = cluster.getNetwork();
    switch (enabledFaults.get(random.nextInt(enabledFaults.size()))) {
      case KILL_PROCESS -> {
        target.killProcess();
        scheduleRecovery(target::start);
      }
      case CLONE_HOST -> cloneHost(target.getId());
      case REPLACE_ACROSS_PARTITION -> replaceAcrossPartition();
      case ACCEPT_DISKS -> {
        if (cluster.findLeader().isEmpty() && budget.tryAcceptDisks()) {
          administer(LogAdministration::acceptDisks);
        }
      }
      case CRASH -> {
        target.crash();
        scheduleRecovery(target::start);
      }
      case CRASH_ALL -> {
        if (random.nextInt(4) == 0) {
          cluster
              .getControllers()
              .forEach(
                  random.nextBoolean()
                      ? SimulatedController::crash
                      : SimulatedController::killProcess);
          cluster.getControllers().forEach(controller -> scheduleRecovery(controller::start));
        }
      }
      case PAUSE -> {
        target.pause();
        scheduleRecovery(target::start);
      }
      case STALL_THREAD -> {
        for (SimulatedThread thread :
            List.of(target.getThread(), target.getStateThread(), target.getAdmissionThread())) {
          if (random.nextBoolean()) {
            thread.stallFor(drawFaultDurationNanos());
          }
        }
      }
      case ROLL_BACK_DISK -> rollBackDisk(target);
      case ROLL_BACK_MEMBERSHIP -> rollBackMembership();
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
        // Heartbeats, and with them leases and commit and visible indexes, still arrive.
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
      case CHANGE_MEMBERS -> changeMembers();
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
    cluster.listClonedIds().forEach(id -> cluster.removeDuplicate(id, random.nextBoolean()));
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
    if (budget.allowsRollback(target.getId(), false)) {
      switch (random.nextInt(3)) {
        case 0 -> target.wipeDisk();
        case 1 -> restoreBackup(target);
        default -> target.editDisk(disk -> disk.corrupt(random));
      }
      scheduleRecovery(target::start);
    }
  }

  /** Restores any backup: of the whole host, or of the data directory with or without a reboot. */
  private void restoreBackup(SimulatedController target) {
    int backupIndex = random.nextInt(target.getBackupCount());
    if (random.nextInt(3) == 0 && budget.allowsRollback(target.getId(), true)) {
      target.restoreHost(backupIndex);
      return;
    }
    if (random.nextInt(3) > 0) {
      target.crash();
    }
    target.restoreDataDirectory(backupIndex);
  }

  /** Starts a second host of a member, separates its two hosts, or destroys one of them. */
  private void cloneHost(int targetId) {
    if (budget.allowsClone(targetId)) {
      startClone(targetId);
    } else if (cluster.findClone(targetId).isPresent() && random.nextBoolean()) {
      cluster.removeDuplicate(targetId, random.nextBoolean());
    }
    for (int id : cluster.listClonedIds()) {
      SimulatedController original = cluster.getController(id);
      // A supervisor restarts the process that exits.
      scheduleRecovery(original::start);
      scheduleRecovery(cluster.findClone(id).orElseThrow()::start);
      if (random.nextInt(4) > 0) {
        cluster.getNetwork().partition(drawSide(original));
        scheduleLateHealing();
      }
    }
  }

  private void startClone(int id) {
    if (random.nextBoolean()) {
      cluster.startClone(id);
    } else {
      cluster.startEmptyClone(id);
    }
  }

  /** Splits the members into halves, each of which gets second hosts for members of the other. */
  private void replaceAcrossPartition() {
    List<SimulatedController> members = new ArrayList<>(cluster.getMembers());
    Collections.shuffle(members, random);
    List<Integer> firstSide = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      int id = members.get(index).getId();
      firstSide.add(index % 2 == 0 ? id : cluster.getNetwork().getCloneAddress(id));
      if (budget.allowsClone(id)) {
        startClone(id);
      }
    }
    cluster.getNetwork().partition(firstSide);
    scheduleLateHealing();
  }

  /** The partition can outlast the wait of unconfirmed boots and the election that follows. */
  private void scheduleLateHealing() {
    cluster
        .getEvents()
        .schedule(random.nextLong(6000 * EventQueue.MILLISECOND), cluster.getNetwork()::heal);
  }

  /** Restores backups on the members of one past or present membership, and may isolate them. */
  private void rollBackMembership() {
    var memberships = cluster.getMemberships();
    if (memberships.size() == 1 && random.nextInt(4) > 0) {
      changeMembers();
      return;
    }
    List<Integer> ids = memberships.get(random.nextInt(memberships.size())).ids();
    for (int id : ids) {
      if (budget.allowsRollback(id, false)) {
        restoreBackup(cluster.getController(id));
        cluster.getController(id).start();
      }
    }
    if (random.nextInt(4) > 0) {
      cluster.getNetwork().partition(ids);
      scheduleLateHealing();
    }
  }

  private void administer(Function<LogAdministration, CompletableFuture<Void>> request) {
    SimulatedController controller = drawTarget();
    if (controller.isRunning()) {
      var _ = request.apply(controller.getAdministration());
    }
  }

  private void scheduleRecovery(Runnable recovery) {
    cluster.getEvents().schedule(drawFaultDurationNanos(), recovery);
  }

  private long drawFaultDurationNanos() {
    long maxMillis = random.nextBoolean() ? 200 : 2500;
    return random.nextLong(maxMillis * EventQueue.MILLISECOND);
  }

  private SimulatedController drawTarget() {
    List<SimulatedController> controllers = cluster.getHosts();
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

  private void changeMembers() {
    List<Integer> ids =
        new ArrayList<>(SimulatedCluster.listIds(1, cluster.getControllers().size()));
    Collections.shuffle(ids, random);
    // Large memberships are more likely, since they tolerate more faults.
    int memberCount = 1 + (int) (ids.size() * Math.sqrt(random.nextDouble()));
    List<Integer> memberIds = List.copyOf(ids.subList(0, memberCount));
    if (budget.tryAddRequest(memberIds)) {
      List<Member> members = cluster.getSettings().createMembers(memberIds);
      administer(log -> log.changeMembers(members).thenRun(() -> budget.removeRequest(memberIds)));
    }
  }
}
