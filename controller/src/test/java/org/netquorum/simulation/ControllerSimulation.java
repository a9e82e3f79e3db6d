package org.netquorum.simulation;

import static org.netquorum.reservation.state.ReservationStateMachine.MAX_LINK_LABEL_COUNT;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.netquorum.api.Reason;
import org.netquorum.api.Reservation;
import org.netquorum.api.ReservationState;
import org.netquorum.api.Topology;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.DownReason;
import org.netquorum.model.EventQueue;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.RecordChange;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.simulation.checker.BookedForwarding;
import org.netquorum.simulation.checker.BoundedViews;
import org.netquorum.simulation.checker.CatchUpFirst;
import org.netquorum.simulation.checker.Convergence;
import org.netquorum.simulation.checker.CorrectEgress;
import org.netquorum.simulation.checker.DisjointMatches;
import org.netquorum.simulation.checker.Durability;
import org.netquorum.simulation.checker.ExactAdmission;
import org.netquorum.simulation.checker.InstalledDelivery;
import org.netquorum.simulation.checker.Linearizability;
import org.netquorum.simulation.checker.LinkCapacity;
import org.netquorum.simulation.checker.MinorityRefusal;
import org.netquorum.simulation.checker.MonotonicRevisions;
import org.netquorum.simulation.checker.NetworkHistory;
import org.netquorum.simulation.checker.ReadyStandbys;
import org.netquorum.simulation.checker.ReservationHistory;
import org.netquorum.simulation.checker.SingleOwner;
import org.netquorum.simulation.checker.StoppableMinority;
import org.netquorum.simulation.checker.SwitchCapacity;
import org.netquorum.simulation.checker.TimelyAnswers;
import org.netquorum.simulation.checker.TruthfulRefusals;

/** One seeded run of whole controllers: a fault phase under load, then a liveness phase. */
public final class ControllerSimulation {
  private static final long FAULT_PHASE_MILLIS = 12_000;
  private static final int SEEDS_PER_LAG = 16;

  /** Exceeds the attempts of one write with their backoff. */
  private static final long CLIENT_TIMEOUT_MILLIS = 30_000;

  /**
   * The summary of a run that passed.
   *
   * @param callCounts the number of calls by their result
   */
  public record Result(long trafficHash, Map<Reason, Integer> callCounts) {}

  private final SimulatedDeployment deployment;
  private final RandomGenerator random;
  private final SimulatedOperator operator;
  private final CallCounter callCounter = new CallCounter();
  private final BookedForwarding bookedForwarding;
  private final ReadyStandbys readyStandbys;
  private final Consumer<String> trace;
  private List<Integer> priorities = List.of();
  private boolean hasTwoWayReserves;
  private boolean hasStandbys;
  private boolean hasFullMtus = true;
  private boolean faultPhase = true;

  private ControllerSimulation(long seed, PrintStream traceOutput) {
    this(
        seed,
        traceOutput,
        RequestLimits.DEFAULT,
        /* hasSwitchLimits= */ false,
        MAX_LINK_LABEL_COUNT);
  }

  private ControllerSimulation(
      long seed,
      PrintStream traceOutput,
      RequestLimits requestLimits,
      boolean hasSwitchLimits,
      int linkLabelCount) {
    this(
        seed,
        traceOutput,
        requestLimits,
        hasSwitchLimits,
        linkLabelCount,
        VersionRange.SUPPORTED.max());
  }

  private ControllerSimulation(
      long seed,
      PrintStream traceOutput,
      RequestLimits requestLimits,
      boolean hasSwitchLimits,
      int linkLabelCount,
      int clusterVersion) {
    random = new SplittableRandom(seed).split();
    deployment =
        new SimulatedDeployment(
            drawSettings(
                random, selectFlowCacheLag(seed), requestLimits, hasSwitchLimits, linkLabelCount),
            random,
            clusterVersion);
    operator = new SimulatedOperator(deployment);
    deployment.addObserver(callCounter);
    bookedForwarding = new BookedForwarding(deployment);
    readyStandbys = new ReadyStandbys(deployment);
    if (seed % 3 == 0) {
      reduceLinkMtus();
    }
    if (traceOutput == null) {
      trace = _ -> {};
    } else {
      TracePrinter printer = new TracePrinter(deployment, traceOutput);
      deployment.addObserver(printer);
      trace = printer::printEvent;
    }
  }

  /** Leaves every third link room for one label only, so that paths of both forms occur. */
  private void reduceLinkMtus() {
    hasFullMtus = false;
    DataPlane dataPlane = deployment.getDataPlane();
    for (int link = 0; link < dataPlane.getLinkCount(); link += 3) {
      dataPlane.getCabling().setMtu(dataPlane.getSourcePort(2 * link), 1504);
    }
  }

  /** Throws an {@link AssertionError} that names the checker if a promise is broken. */
  public static Result runSeed(long seed) {
    return runSeed(seed, null);
  }

  /** Prints every fault, call and switch command to {@code traceOutput}, unless that is null. */
  static Result runSeed(long seed, PrintStream traceOutput) {
    ControllerSimulation simulation = new ControllerSimulation(seed, traceOutput);
    return simulation.runPhases(FaultInjector.drawFaultKinds(simulation.random), _ -> true);
  }

  /** Runs a cluster whose upgrade is not finalized, and returns its final cluster version. */
  static int runSeedAtFirstVersion(long seed) {
    var simulation =
        new ControllerSimulation(
            seed,
            null,
            RequestLimits.DEFAULT,
            /* hasSwitchLimits= */ false,
            MAX_LINK_LABEL_COUNT,
            VersionRange.FIRST_VERSION);
    simulation.runPhases(FaultInjector.drawFaultKinds(simulation.random), _ -> true);
    int leaderId = simulation.deployment.findLeader().orElseThrow().getId();
    return simulation.deployment.readStatus(leaderId).getClusterVersion();
  }

  static Result runSeedWithRequestLimits(long seed, RequestLimits requestLimits) {
    ControllerSimulation simulation =
        new ControllerSimulation(
            seed, null, requestLimits, /* hasSwitchLimits= */ false, MAX_LINK_LABEL_COUNT);
    return simulation.runPhases(FaultInjector.drawFaultKinds(simulation.random), _ -> true);
  }

  /**
   * Declares small tables and access ports, and sends half of the matches without allow_overlap.
   */
  static Result runSeedWithSwitchLimits(long seed, PrintStream traceOutput) {
    var simulation =
        new ControllerSimulation(
            seed,
            traceOutput,
            RequestLimits.DEFAULT,
            /* hasSwitchLimits= */ true,
            MAX_LINK_LABEL_COUNT);
    return simulation.runPhases(FaultInjector.drawFaultKinds(simulation.random), _ -> true);
  }

  static Result runSeedWithLabelCount(long seed, int linkLabelCount, DeploymentObserver observer) {
    var simulation =
        new ControllerSimulation(
            seed, null, RequestLimits.DEFAULT, /* hasSwitchLimits= */ false, linkLabelCount);
    simulation.deployment.addObserver(observer);
    return simulation.runPhases(FaultInjector.drawFaultKinds(simulation.random), _ -> true);
  }

  /** Adds isolated ingresses to the faults of the seed, and returns the number of closed gates. */
  static int runSeedWithGates(long seed, PrintStream traceOutput) {
    var simulation = new ControllerSimulation(seed, traceOutput);
    List<FaultInjector.Fault> faultKinds = FaultInjector.drawFaultKinds(simulation.random);
    faultKinds.addAll(Collections.nCopies(faultKinds.size(), FaultInjector.Fault.ISOLATED_INGRESS));
    simulation.runPhases(faultKinds, _ -> true);
    return simulation.bookedForwarding.getClosedGateCount();
  }

  /** Mixes four priorities, and returns how many reservations were marked as preempted. */
  static int runSeedWithPriorities(long seed, PrintStream traceOutput) {
    var simulation = new ControllerSimulation(seed, traceOutput);
    simulation.priorities = List.of(1, 4, 6, 7);
    Set<Long> victimRevisions = new HashSet<>();
    var listener =
        new ReservationTable.Listener() {
          @Override
          public void onRecordChanged(RecordChange change) {
            if (change.getAfter() != null
                && change.getAfter().getDownReason() == DownReason.PREEMPTED) {
              victimRevisions.add(change.getAfter().getCreatedRevision());
            }
          }
        };
    simulation
        .deployment
        .getHosts()
        .forEach(host -> host.getAssembly().getReservations().addListener(listener));
    simulation.runPhases(FaultInjector.drawFaultKinds(simulation.random), _ -> true);
    return victimRevisions.size();
  }

  /**
   * Mixes one-way and two-way reservations of both payloads, in even seeds also with priorities and
   * isolated ingresses. Returns the reservations that a reply showed as {@code INSTALLED}.
   */
  static List<Reservation> runSeedWithTwoWay(long seed, PrintStream traceOutput) {
    var simulation = new ControllerSimulation(seed, traceOutput);
    simulation.hasTwoWayReserves = true;
    List<FaultInjector.Fault> faultKinds = FaultInjector.drawFaultKinds(simulation.random);
    if (seed % 2 == 0) {
      simulation.priorities = List.of(1, 4, 7);
      faultKinds.add(FaultInjector.Fault.ISOLATED_INGRESS);
    }
    List<Reservation> installed = new ArrayList<>();
    simulation.deployment.addObserver(
        new DeploymentObserver() {
          @Override
          public void onCallCompleted(ClientCall<?, ?> call) {
            if (call.getResponse() instanceof Reservation reservation
                && reservation.getState() == ReservationState.INSTALLED) {
              installed.add(reservation);
            }
          }
        });
    simulation.runPhases(faultKinds, _ -> true);
    return installed;
  }

  /**
   * Mixes protected and plain reservations under more link failures. Seeds take turns with two-way
   * services, priorities, small tables and isolated ingresses. Returns the number of local
   * switchovers.
   */
  static int runSeedWithStandbys(long seed, PrintStream traceOutput) {
    var simulation =
        new ControllerSimulation(
            seed,
            traceOutput,
            RequestLimits.DEFAULT,
            /* hasSwitchLimits= */ seed % 8 == 1,
            MAX_LINK_LABEL_COUNT);
    simulation.hasStandbys = true;
    simulation.hasTwoWayReserves = seed % 2 == 0;
    simulation.priorities = seed % 4 < 2 ? List.of() : List.of(1, 4, 7);
    List<FaultInjector.Fault> faultKinds = FaultInjector.drawFaultKinds(simulation.random);
    faultKinds.addAll(
        Collections.nCopies(faultKinds.size() / 2 + 1, FaultInjector.Fault.LINK_FAILURE));
    if (seed % 5 == 0) {
      faultKinds.add(FaultInjector.Fault.ISOLATED_INGRESS);
    }
    simulation.runPhases(faultKinds, _ -> true);
    return simulation.readyStandbys.getSwitchoverCount();
  }

  /** Enables one kind of fault and, of the checkers that observe each event, only the named one. */
  static Result runSeedWithChecker(long seed, String checkerName, FaultInjector.Fault fault) {
    var simulation = new ControllerSimulation(seed, null);
    simulation.hasStandbys = checkerName.equals(ReadyStandbys.class.getSimpleName());
    return simulation.runPhases(
        List.of(fault), checker -> checker.getClass().getSimpleName().equals(checkerName));
  }

  /**
   * Blocks of seeds alternate between the default lag and none. The lag would hide a confirmation
   * that precedes the rule of a slow switch.
   */
  private static FlowCacheLag selectFlowCacheLag(long seed) {
    return (seed - 1) / SEEDS_PER_LAG % 2 == 0 ? FlowCacheLag.DEFAULT : FlowCacheLag.NONE;
  }

  private static DeploymentSettings drawSettings(
      RandomGenerator random,
      FlowCacheLag flowCacheLag,
      RequestLimits requestLimits,
      boolean hasSwitchLimits,
      int linkLabelCount) {
    // Small limits make a short run evict entries, compact the log and send snapshots.
    ConsensusOptions.Limits limits =
        random.nextInt(4) == 0
            ? ConsensusOptions.Limits.DEFAULT
            : new ConsensusOptions.Limits(
                random.nextInt(1000, 8000), random.nextInt(8000), random.nextInt(2000, 40_000), 16);
    return new DeploymentSettings(
        random.nextInt(10) == 0 ? random.nextInt(6, 10) : random.nextInt(3, 6),
        random.nextInt(3),
        random.nextInt(1, 4),
        random.nextInt(20),
        random.nextBoolean() ? 100 : random.nextInt(5000),
        limits,
        drawTopology(random, hasSwitchLimits),
        flowCacheLag,
        requestLimits,
        linkLabelCount);
  }

  private static Topology drawTopology(RandomGenerator random, boolean hasSwitchLimits) {
    Topology topology = Topologies.drawRingWithChords(random.nextInt(4, 10), random);
    return hasSwitchLimits ? Topologies.addSwitchLimits(topology, random) : topology;
  }

  private Result runPhases(
      List<FaultInjector.Fault> faultKinds, Predicate<DeploymentObserver> isCheckerEnabled) {
    ReservationHistory history = new ReservationHistory();
    NetworkHistory networkHistory = new NetworkHistory(deployment);
    deployment.addObserver(history);
    deployment.addObserver(networkHistory);
    Stream.of(
            new TimelyAnswers(),
            new MonotonicRevisions(history),
            new LinkCapacity(deployment.getDataPlane(), networkHistory),
            bookedForwarding,
            readyStandbys,
            new SwitchCapacity(deployment),
            new DisjointMatches(),
            new SingleOwner(deployment),
            new BoundedViews(deployment.getDataPlane(), networkHistory),
            new MinorityRefusal(deployment, operator),
            new StoppableMinority(operator),
            new CatchUpFirst(deployment),
            new TruthfulRefusals(deployment, networkHistory),
            new CorrectEgress(deployment.getDataPlane()),
            new InstalledDelivery(deployment, history, networkHistory))
        .filter(isCheckerEnabled)
        .forEach(deployment::addObserver);
    connectSwitches();
    deployment.loadInventory();
    Convergence convergence = new Convergence(deployment, operator);
    convergence.awaitConvergence();

    if (random.nextInt(4) == 0) {
      operator.pinSmallReadQuorum();
    }

    FaultInjector faults = new FaultInjector(deployment, operator, faultKinds, trace);
    ClientWorkload workload = new ClientWorkload(deployment);
    workload.priorities = priorities;
    workload.hasTwoWayReserves = hasTwoWayReserves;
    workload.hasStandbys = hasStandbys;
    workload.hasEthernetServices = hasFullMtus;
    repeatDuringFaults(random.nextInt(8, 40), workload::startCalls);
    repeatDuringFaults(random.nextInt(150, 1200), faults::injectFault);
    deployment.getEvents().runFor(FAULT_PHASE_MILLIS);
    faultPhase = false;
    faults.awaitRecoveries();

    trace.accept("liveness phase");
    deployment.runUntil(CLIENT_TIMEOUT_MILLIS, "the clients have finished", workload::isIdle);
    new Linearizability().checkHistory(history);
    operator.finishChanges();
    convergence.awaitConvergence();
    new ExactAdmission(
            deployment,
            operator,
            priorities.isEmpty() ? DemandOptions.DEFAULT_PRIORITY : priorities.getLast())
        .probeAdmission(convergence);
    new Durability(deployment, operator, convergence).checkPowerLoss();
    convergence.releaseReservations();
    new Linearizability().checkHistory(history);
    return new Result(deployment.getTrafficHash(), callCounter.counts);
  }

  /** Each switch dials enough controllers that two of them are members at any time. */
  private void connectSwitches() {
    List<Integer> ids =
        new ArrayList<>(deployment.getHosts().stream().map(ControllerHost::getId).toList());
    for (SimulatedSwitch simulatedSwitch : deployment.getDataPlane().getSwitches()) {
      Collections.shuffle(ids, random);
      simulatedSwitch.setControllers(
          ids.subList(0, Math.max(3, deployment.getSettings().spareCount() + 2)));
      simulatedSwitch.dialPeriodically();
    }
  }

  private void repeatDuringFaults(long meanIntervalMillis, Runnable action) {
    deployment
        .getEvents()
        .schedule(
            (long) (random.nextExponential() * meanIntervalMillis * EventQueue.MILLISECOND),
            () -> {
              if (faultPhase) {
                action.run();
                repeatDuringFaults(meanIntervalMillis, action);
              }
            });
  }

  private static final class CallCounter implements DeploymentObserver {
    final Map<Reason, Integer> counts = new EnumMap<>(Reason.class);

    @Override
    public void onCallCompleted(ClientCall<?, ?> call) {
      counts.merge(call.getReason(), 1, Integer::sum);
    }
  }
}
