package org.netquorum.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.netquorum.model.EventQueue;
import org.netquorum.runtime.ControllerThread;
import org.netquorum.runtime.WorkerPool;

/**
 * Draws faults within the assumptions of docs/guarantees.md, and ends each after a random time. A
 * run enables a random subset of the kinds, so that no kind always hides the effects of another.
 */
final class FaultInjector {
  private static final long MAX_FAULT_MILLIS = 5000;

  /** For this long after a pause, a controller may refuse a write as possibly delayed. */
  private static final long PAUSE_BACKLOG_MILLIS = 1100;

  enum Fault {
    KILL_PROCESS,
    POWER_LOSS,
    STOP_ALL,
    PAUSE_PROCESS,
    PAUSE_THREAD,
    PAUSE_POOL,
    ROLL_BACK_DISK,
    SLOW_DISK,
    CLOCK_STEP,
    PARTITION,
    ONE_WAY_PARTITION,
    PACKET_LOSS,
    MESSAGE_LOSS,
    LAGGING_REPLICA,
    DEPOSED_OWNER,
    CONNECTION_RESET,
    CHANGE_MEMBERS,
    CHANGE_QUORUM,
    CHANGE_INVENTORY,
    DRAIN,
    LINK_FAILURE,
    SWITCH_POWER_LOSS,
    SWITCH_PAUSE,
    SWITCH_DISCONNECTION,
    SLOW_SWITCH,
    FULL_TABLE,
    /** Never drawn: it is long enough to hide most other faults, so it has its own seeds. */
    ISOLATED_INGRESS
  }

  private final SimulatedDeployment deployment;
  private final SimulatedOperator operator;
  private final RandomGenerator random;
  private final ControlNetwork network;
  private final DataPlane dataPlane;
  private final Consumer<String> trace;
  private final List<Fault> enabledFaults;
  private final Set<Integer> rolledBackIds = new TreeSet<>();
  private SimulatedSwitch isolatedSwitch;

  FaultInjector(
      SimulatedDeployment deployment,
      SimulatedOperator operator,
      List<Fault> enabledFaults,
      Consumer<String> trace) {
    this.deployment = deployment;
    this.operator = operator;
    this.trace = trace;
    random = deployment.getRandom();
    network = deployment.getNetwork();
    dataPlane = deployment.getDataPlane();
    this.enabledFaults = enabledFaults;
  }

  static List<Fault> drawFaultKinds(RandomGenerator random) {
    List<Fault> enabledFaults = new ArrayList<>(List.of(Fault.values()));
    enabledFaults.remove(Fault.ISOLATED_INGRESS);
    Collections.shuffle(enabledFaults, random);
    enabledFaults
        .subList(random.nextInt(2, enabledFaults.size() / 2), enabledFaults.size())
        .clear();
    // Restoration should race with every other fault.
    enabledFaults.addAll(Collections.nCopies(random.nextInt(3), Fault.LINK_FAILURE));
    // One thread that falls behind the others opens the most races.
    enabledFaults.addAll(Collections.nCopies(random.nextInt(3), Fault.PAUSE_THREAD));
    return enabledFaults;
  }

  void injectFault() {
    Fault fault = deployment.drawElement(enabledFaults);
    ControllerHost host = drawHost();
    SimulatedProcess process = host.getProcess();
    SimulatedSwitch target = deployment.drawElement(dataPlane.getSwitches());
    String hostFault = fault + " c" + host.getId();
    String switchFault = fault + " s" + target.getIndex();
    switch (fault) {
      case KILL_PROCESS -> applyFault(hostFault, host::killProcess, host::startProcess);
      case POWER_LOSS -> applyFault(hostFault, host::cutPower, host::startProcess);
      case STOP_ALL -> stopAllHosts();
      case PAUSE_PROCESS -> applyFault(hostFault, process::pause, process::resume);
      case PAUSE_THREAD -> {
        ControllerThread thread = deployment.drawElement(List.of(ControllerThread.values()));
        applyFault(
            hostFault + " " + thread,
            host.getThread(thread)::pause,
            host.getThread(thread)::resume);
      }
      case PAUSE_POOL -> {
        WorkerPool pool = deployment.drawElement(List.of(WorkerPool.values()));
        applyFault(
            hostFault + " " + pool,
            host.getPoolThread(pool)::pause,
            host.getPoolThread(pool)::resume);
      }
      case ROLL_BACK_DISK -> rollBackDisk(host);
      case SLOW_DISK ->
          applyFault(hostFault, () -> host.degradeDisk(random.nextInt(10, 600)), host::repairDisk);
      case CLOCK_STEP ->
          applyFault(
              hostFault, () -> process.stepClock(random.nextLong(2000 * EventQueue.MILLISECOND)));
      case PARTITION -> partitionNetwork(host);
      case ONE_WAY_PARTITION -> {
        int otherId = drawHost().getId();
        applyFault(
            hostFault + " to c" + otherId,
            () -> network.blockOneWay(host.getId(), otherId),
            network::healPartitions);
      }
      case PACKET_LOSS ->
          applyFault(
              fault.name(),
              () -> network.setPacketLossProbability(random.nextDouble(0.1)),
              () -> network.setPacketLossProbability(0));
      case MESSAGE_LOSS -> dropMessages(host);
      case LAGGING_REPLICA ->
          applyFault(
              hostFault,
              () ->
                  deployment.setDropFilter((_, receiverId, topic, message) ->
                      receiverId == host.getId() && PeerMessages.carriesEntries(topic, message)),
              () -> deployment.setDropFilter(null));
      case DEPOSED_OWNER -> restartSwitchDuringIsolation(host, target);
      case CONNECTION_RESET ->
          applyFault(hostFault, () -> host.getTransport().closeConnections(drawHost().getId()));
      case CHANGE_MEMBERS -> operator.changeMembers();
      case CHANGE_QUORUM -> operator.changeQuorum();
      case CHANGE_INVENTORY -> operator.changeInventory();
      case DRAIN -> applyFault(hostFault, () -> {}, operator.startConcurrentDrains(host.getId()));
      case LINK_FAILURE -> {
        int linkIndex = random.nextInt(dataPlane.getLinkCount());
        toggleFault(fault + " " + linkIndex, isActive -> dataPlane.setLinkCut(linkIndex, isActive));
      }
      case SWITCH_POWER_LOSS ->
          toggleFault(
              switchFault, isActive -> dataPlane.setSwitchPowered(target.getIndex(), !isActive));
      case SWITCH_PAUSE -> toggleFault(switchFault, target::setPaused);
      case SWITCH_DISCONNECTION -> applyFault(switchFault, target::closeConnections);
      case SLOW_SWITCH ->
          toggleFault(
              switchFault,
              isActive -> target.setSlowdown(isActive ? random.nextInt(100, 5000) : 1));
      case ISOLATED_INGRESS -> isolateIngress(target);
      case FULL_TABLE -> toggleFault(switchFault, target::setTableFull);
    }
  }

  /** Runs the simulation until every fault has ended. */
  void awaitRecoveries() {
    deployment.getEvents().runFor(MAX_FAULT_MILLIS + PAUSE_BACKLOG_MILLIS);
  }

  /** The switch keeps its rules and stops answering, and most of its links are down for a while. */
  private void isolateIngress(SimulatedSwitch target) {
    if (isolatedSwitch != null) {
      return;
    }
    isolatedSwitch = target;
    List<Integer> links =
        IntStream.range(0, 2 * dataPlane.getLinkCount())
            .filter(direction -> dataPlane.getSourceSwitch(direction) == target.getIndex())
            .filter(_ -> random.nextInt(4) > 0)
            .mapToObj(direction -> direction / 2)
            .toList();
    applyFault(
        Fault.ISOLATED_INGRESS + " s" + target.getIndex() + ", links " + links,
        () -> {
          target.setPaused(true);
          target.closeConnections();
        });
    for (int linkIndex : links) {
      dataPlane.setLinkCut(linkIndex, true);
      deployment
          .getEvents()
          .schedule(
              random.nextLong(1500, MAX_FAULT_MILLIS) * EventQueue.MILLISECOND,
              () -> dataPlane.setLinkCut(linkIndex, false));
    }
    deployment
        .getEvents()
        .schedule(
            random.nextLong(2000, MAX_FAULT_MILLIS) * EventQueue.MILLISECOND,
            () -> {
              trace.accept("end of fault " + Fault.ISOLATED_INGRESS + " s" + target.getIndex());
              target.setPaused(false);
              isolatedSwitch = null;
            });
  }

  private void stopAllHosts() {
    if (random.nextInt(4) == 0) {
      boolean cutsPower = random.nextBoolean();
      for (ControllerHost host : deployment.getHosts()) {
        applyFault(
            (cutsPower ? Fault.POWER_LOSS : Fault.KILL_PROCESS) + " c" + host.getId(),
            cutsPower ? host::cutPower : host::killProcess,
            host::startProcess);
      }
    }
  }

  /** At most a minority of the smallest membership has a disk that is not yet repaired. */
  private void rollBackDisk(ControllerHost host) {
    drawHost().takeBackup();
    rolledBackIds.removeIf(id -> deployment.getHost(id).isReady());
    if (!rolledBackIds.contains(host.getId())
        && rolledBackIds.size() >= (deployment.getSettings().memberCount() - 1) / 2) {
      return;
    }
    rolledBackIds.add(host.getId());
    boolean cutsPower = random.nextBoolean();
    if (cutsPower) {
      host.cutPower();
    }
    String description =
        Fault.ROLL_BACK_DISK + " c" + host.getId() + (cutsPower ? " with a reboot: " : ": ");
    switch (random.nextInt(3)) {
      case 0 -> applyFault(description + "empty", host::wipeDisk, host::startProcess);
      case 1 -> applyFault(description + "corrupt", host::corruptDisk, host::startProcess);
      default ->
          applyFault(
              description + "old",
              () -> host.restoreBackup(random.nextInt(host.getBackupCount())),
              host::startProcess);
    }
  }

  /**
   * The switch forgets its generation once it has a new owner, while the old one still reaches it.
   */
  private void restartSwitchDuringIsolation(ControllerHost host, SimulatedSwitch target) {
    applyFault(
        Fault.DEPOSED_OWNER + " c" + host.getId(),
        () -> network.isolateControllers(List.of(host.getId())));
    long restartNanos = random.nextLong(1000, 2000) * EventQueue.MILLISECOND;
    deployment
        .getEvents()
        .schedule(
            restartNanos,
            () ->
                applyFault(
                    "restart of s" + target.getIndex(),
                    () -> {
                      dataPlane.setSwitchPowered(target.getIndex(), false);
                      dataPlane.setSwitchPowered(target.getIndex(), true);
                    }));
    deployment.getEvents().schedule(2 * restartNanos, network::healPartitions);
  }

  /** Each switch reaches both sides, or only one of them. */
  private void partitionNetwork(ControllerHost first) {
    List<Integer> firstSide = new ArrayList<>();
    List<Integer> secondSide = new ArrayList<>();
    for (ControllerHost host : deployment.getHosts()) {
      (host.equals(first) || random.nextInt(4) == 0 ? firstSide : secondSide).add(host.getId());
    }
    if (random.nextBoolean()) {
      for (SimulatedSwitch simulatedSwitch : dataPlane.getSwitches()) {
        (random.nextInt(4) == 0 ? firstSide : secondSide)
            .add(ControlNetwork.getSwitchAddress(simulatedSwitch.getIndex()));
      }
    }
    applyFault(
        Fault.PARTITION + " " + firstSide + " from " + secondSide,
        () -> network.partition(firstSide, secondSide),
        network::healPartitions);
  }

  /** Drops a share of all messages, or most messages of some protocols to one controller. */
  private void dropMessages(ControllerHost host) {
    double probability = random.nextDouble(0.2);
    int topicMask = random.nextBoolean() ? 0 : random.nextInt(1 << 16);
    SimulatedDeployment.MessageFilter filter =
        topicMask == 0
            ? (_, _, _, _) -> random.nextDouble() < probability
            : (_, receiverId, topic, _) ->
                receiverId == host.getId()
                    && (topicMask >> topic & 1) != 0
                    && random.nextDouble() > probability;
    toggleFault(
        Fault.MESSAGE_LOSS
            + (topicMask == 0
                ? ""
                : " to c" + host.getId() + ", topic mask " + Integer.toBinaryString(topicMask)),
        isActive -> deployment.setDropFilter(isActive ? filter : null));
  }

  private ControllerHost drawHost() {
    ControllerHost any = deployment.drawElement(deployment.getHosts());
    return random.nextInt(3) == 0 ? deployment.findLeader().orElse(any) : any;
  }

  private void toggleFault(String description, Consumer<Boolean> setActive) {
    applyFault(description, () -> setActive.accept(true), () -> setActive.accept(false));
  }

  private void applyFault(String description, Runnable fault) {
    trace.accept("fault " + description);
    fault.run();
  }

  private void applyFault(String description, Runnable fault, Runnable recovery) {
    applyFault(description, fault);
    long maxMillis = deployment.drawElement(List.of(200L, 200L, 1500L, 1500L, MAX_FAULT_MILLIS));
    deployment
        .getEvents()
        .schedule(
            random.nextLong(maxMillis * EventQueue.MILLISECOND),
            () -> {
              trace.accept("end of fault " + description);
              recovery.run();
            });
  }
}
