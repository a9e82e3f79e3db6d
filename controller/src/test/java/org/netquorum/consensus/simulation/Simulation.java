package org.netquorum.consensus.simulation;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.netquorum.consensus.ConsensusOptions;
import org.netquorum.model.EventQueue;
import org.netquorum.quorum.QuorumRules;

/** One seeded run: a fault phase under load and adversarial resizing, then a liveness phase. */
public final class Simulation {
  private static final long FAULT_PHASE_MILLIS = 12_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private boolean faultPhase = true;

  private Simulation(ClusterSettings settings, Workload workload, RandomGenerator random) {

    this.random = random;
    cluster = new SimulatedCluster(settings, workload, random);
  }

  /** Runs {@code seed} with a cluster size that it determines, and returns the traffic hash. */
  public static long runSeed(long seed, Workload workload) {
    RandomGenerator random = new SplittableRandom(seed);
    int percentile = random.nextInt(100);
    int memberCount =
        percentile < 92
            ? random.nextInt(3, 8)
            : percentile < 99 ? random.nextInt(8, 17) : random.nextInt(17, 49);
    return runSeed(seed, memberCount, workload);
  }

  public static long runSeed(long seed, int memberCount, Workload workload) {
    return runSeed(seed, memberCount, workload, List.of(FaultInjector.Fault.values()));
  }

  /** Enables at least two of {@code allowedFaults}. */
  static long runSeed(
      long seed, int memberCount, Workload workload, List<FaultInjector.Fault> allowedFaults) {
    RandomGenerator random = new SplittableRandom(seed).split();
    return new Simulation(drawSettings(memberCount, random), workload, random)
        .runPhases(allowedFaults);
  }

  private static ClusterSettings drawSettings(int memberCount, RandomGenerator random) {
    boolean directFanOut = random.nextInt(5) == 0;
    boolean commitNoticesOnly = random.nextInt(5) == 0;
    int toleratedRollbacks = random.nextInt(4) == 0 ? random.nextInt(2) : QuorumRules.ANY_MINORITY;
    var limits =
        new ConsensusOptions.Limits(
            random.nextInt(100, 2000), random.nextInt(4000), random.nextInt(1000, 20_000), 16);
    return new ClusterSettings(
        "secret",
        memberCount,
        random.nextInt(6),
        random.nextInt(1, 4) + memberCount / 12,
        random.nextInt(6),
        random.nextInt(600),
        options ->
            new ConsensusOptions(
                options.localId(),
                options.members(),
                toleratedRollbacks,
                directFanOut,
                commitNoticesOnly,
                limits,
                options.wallClock(),
                options.revokedIds(),
                options.supportedVersions()));
  }

  private long runPhases(List<FaultInjector.Fault> allowedFaults) {
    FaultInjector faults = new FaultInjector(cluster, allowedFaults);
    double preemptionProbability = random.nextDouble(0.2) / cluster.getControllers().size();
    cluster
        .getControllers()
        .forEach(controller -> controller.setPreemptionProbability(preemptionProbability));
    cluster.getEvents().runFor(random.nextInt(1500, 3500));
    repeatDuringFaults(random.nextInt(100, 1200), faults::injectFault);
    repeatDuringFaults(random.nextInt(30, 1000), faults::resizeQuorum);
    repeatDuringFaults(random.nextInt(4, 40), this::startOperation);
    cluster.getEvents().runFor(FAULT_PHASE_MILLIS);
    faultPhase = false;
    // Pending recoveries end first, since one of them would turn message loss back on.
    cluster.getEvents().runFor(2500);
    faults.endFaults();
    new Liveness().check(cluster);
    new Liveness().checkProcessRestarts(cluster);
    return cluster.getNetwork().getTrafficHash();
  }

  private void startOperation() {
    List<SimulatedController> controllers = cluster.getHosts();
    SimulatedController controller = controllers.get(random.nextInt(controllers.size()));
    if (controller.isRunning()) {
      cluster.getWorkload().startOperation(controller, random);
    }
  }

  private void repeatDuringFaults(long meanIntervalMillis, Runnable action) {
    cluster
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
}
