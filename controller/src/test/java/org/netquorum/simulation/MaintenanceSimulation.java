package org.netquorum.simulation;

import java.io.PrintStream;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.netquorum.api.Reason;
import org.netquorum.simulation.FaultInjector.Fault;
import org.netquorum.simulation.checker.BookedForwarding;
import org.netquorum.simulation.checker.ExactChanges;
import org.netquorum.simulation.checker.LinkCapacity;
import org.netquorum.simulation.checker.NetworkHistory;
import org.netquorum.simulation.checker.SettledPaths;
import org.netquorum.simulation.checker.TimelyAnswers;

/**
 * One seeded run of whole controllers under a {@link MaintenanceWorkload}. Each round has
 * concurrent writes and faults, and then single writes. The paths must settle after each.
 */
final class MaintenanceSimulation {
  private static final int ROUND_COUNT = 3;
  private static final int SINGLE_WRITE_COUNT = 8;

  /** Longer than the confirmations of a move, which free its old path. */
  private static final long SHORT_IDLE_MILLIS = 2000;

  /** Longer than two sweeps for better routes. */
  private static final long FINAL_IDLE_MILLIS = 65_000;

  /** They end by themselves, and change neither the members nor the inventory. */
  private static final List<Fault> FAULTS =
      List.of(
          Fault.KILL_PROCESS,
          Fault.PAUSE_PROCESS,
          Fault.PAUSE_THREAD,
          Fault.PAUSE_POOL,
          Fault.PARTITION,
          Fault.MESSAGE_LOSS,
          Fault.LAGGING_REPLICA,
          Fault.SWITCH_POWER_LOSS,
          Fault.SWITCH_PAUSE,
          Fault.SWITCH_DISCONNECTION,
          Fault.SLOW_SWITCH);

  private final RandomGenerator random;
  private final SimulatedDeployment deployment;
  private final SimulatedOperator operator;
  private final Consumer<String> trace;
  private final Map<Reason, Integer> callCounts = new EnumMap<>(Reason.class);

  private MaintenanceSimulation(long seed, PrintStream traceOutput) {
    random = new SplittableRandom(seed).split();
    deployment =
        new SimulatedDeployment(
            DeploymentSettings.create(3, MaintenanceWorkload.drawTopology(random))
                .withRegions(random.nextInt(1, 4), random.nextInt(10)),
            random);
    operator = new SimulatedOperator(deployment);
    if (traceOutput == null) {
      trace = _ -> {};
    } else {
      TracePrinter printer = new TracePrinter(deployment, traceOutput);
      deployment.addObserver(printer);
      trace = printer::printEvent;
    }
  }

  /** See {@link ControllerSimulation#runSeed(long, PrintStream)}. */
  static ControllerSimulation.Result runSeed(long seed, PrintStream traceOutput) {
    return new MaintenanceSimulation(seed, traceOutput).runRounds();
  }

  private ControllerSimulation.Result runRounds() {
    NetworkHistory networkHistory = new NetworkHistory(deployment);
    deployment.addObserver(networkHistory);
    deployment.addObserver(new TimelyAnswers());
    deployment.addObserver(new LinkCapacity(deployment.getDataPlane(), networkHistory));
    deployment.addObserver(new BookedForwarding(deployment));
    deployment.addObserver(
        new DeploymentObserver() {
          @Override
          public void onCallCompleted(ClientCall<?, ?> call) {
            callCounts.merge(call.getReason(), 1, Integer::sum);
          }
        });
    deployment.loadInventory();
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      simulatedSwitch.setControllers(operator.getMemberIds());
      simulatedSwitch.dialPeriodically();
    }
    deployment.getEvents().runFor(5000);

    var workload = new MaintenanceWorkload(deployment, trace);
    var faults = new FaultInjector(deployment, operator, FAULTS, trace);
    var settledPaths = new SettledPaths(deployment, operator);
    var exactChanges = new ExactChanges(deployment, operator);
    for (int index = 0; index < workload.getIdCount(); index++) {
      workload.startReserve("r" + index).awaitCompletion();
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      trace.accept("round " + round);
      runConcurrentActions(workload, faults);
      trace.accept("calm period");
      settledPaths.awaitLinkStates();
      settledPaths.recordRevisionsBeforeRepair();
      workload.drainAndUndrain();
      settledPaths.awaitSettlement(SHORT_IDLE_MILLIS);
      for (int count = 0; count < SINGLE_WRITE_COUNT; count++) {
        exactChanges.checkWrite(workload::startWrite);
        settledPaths.awaitSettlement(SHORT_IDLE_MILLIS);
      }
    }
    settledPaths.awaitSettlement(FINAL_IDLE_MILLIS);
    return new ControllerSimulation.Result(deployment.getTrafficHash(), callCounts);
  }

  private void runConcurrentActions(MaintenanceWorkload workload, FaultInjector faults) {
    boolean hasFaults = random.nextBoolean();
    int meanIntervalMillis = random.nextInt(10, 300);
    for (int count = random.nextInt(10, 60); count > 0; count--) {
      workload.startAction();
      if (hasFaults && random.nextInt(10) == 0) {
        faults.injectFault();
      }
      deployment.getEvents().runFor((long) (random.nextExponential() * meanIntervalMillis));
    }
    faults.awaitRecoveries();
  }
}
