package org.netquorum.policy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.netquorum.api.Quorum;
import org.netquorum.config.ControllerConfig;
import org.netquorum.model.FlowCacheLag;
import org.netquorum.model.HandoffTable;
import org.netquorum.model.ManualScheduler;
import org.netquorum.model.Member;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.policy.SimulatedLog.State;
import org.netquorum.runtime.PeerChannel;
import org.netquorum.runtime.PeerHealth;
import org.netquorum.runtime.Scheduler;
import org.netquorum.view.SimulatedNetwork;
import org.netquorum.view.WeakQuorums;

/**
 * The policies of 8 regions of 6 controllers on the reference round-trip times, in simulated time.
 * Arrivals are Poisson, and round-trip times and view ages are noisy.
 */
final class SimulatedPolicies {
  static final int SEATTLE = 0;
  static final int MIAMI = 1;
  static final int DENVER = 2;
  static final int ATLANTA = 5;
  static final int NEW_YORK = 7;
  static final int MEMBER_COUNT = 48;
  private static final int STEP_MILLIS = 10;

  /** A setting that a controller observed at {@code millis}. */
  record Change(long millis, QuorumSize size) {}

  final Random random;
  final SimulatedLog log;
  double readsPerSecond;
  double writesPerSecond;
  double ownerReadsPerSecond;
  double ownershipBatchesPerSecond;
  double eventsPerSecond;
  double viewAgeMillis = 220;
  double distanceFactor = 1;

  /** The mean of the exponential delay that queueing adds to each round-trip time. */
  double queueingMillis = 2;

  /** By controller id, a lasting delay that a busy host adds to each of its round trips. */
  final double[] hostDelayMillis = new double[MEMBER_COUNT + 1];

  IntPredicate draining = _ -> false;
  IntPredicate hasClients = _ -> true;
  private final ManualScheduler scheduler = new ManualScheduler();
  private final Controller[] controllers = new Controller[MEMBER_COUNT + 1];
  private final int writeBudgetMillis;
  private final List<Member> configuredMembers;
  private double eventCount;

  SimulatedPolicies(long seed, int leaderRegion, int writeBudgetMillis) {
    this(seed, leaderRegion, writeBudgetMillis, "r");
  }

  /**
   * The log's region names start with "r", and the configuration's with {@code configuredPrefix}.
   */
  SimulatedPolicies(long seed, int leaderRegion, int writeBudgetMillis, String configuredPrefix) {
    this.writeBudgetMillis = writeBudgetMillis;
    random = new Random(seed);
    configuredMembers = createMembers(configuredPrefix);
    List<Member> members = createMembers("r");
    log = new SimulatedLog(scheduler, members, 6 * leaderRegion + 1);
    members.forEach(member -> controllers[member.id()] = new Controller(member.id()));
  }

  private static List<Member> createMembers(String regionPrefix) {
    return IntStream.rangeClosed(1, MEMBER_COUNT)
        .mapToObj(id -> new Member(id, regionPrefix + getRegion(id), "localhost", 1, 2, 3))
        .toList();
  }

  static int getRegion(int id) {
    return (id - 1) / 6;
  }

  static IntStream listIds(int region) {
    return IntStream.rangeClosed(6 * region + 1, 6 * region + 6);
  }

  long getMillis() {
    return scheduler.getNanos() / 1_000_000;
  }

  List<Integer> getLeaderRegions() {
    return log.leaderIds.stream().map(SimulatedPolicies::getRegion).toList();
  }

  QuorumSize getSize(int id, StateClass stateClass) {
    return listChanges(id, stateClass, 0).getLast().size();
  }

  List<Change> listChanges(int id, StateClass stateClass, long sinceMillis) {
    return controllers[id].runner.getQuorums().getHistoryList().stream()
        .filter(quorum -> quorum.getClass_().equals(stateClass.getApiName()))
        .filter(quorum -> quorum.getSinceMs() >= sinceMillis)
        .map(SimulatedPolicies::toChange)
        .toList();
  }

  private static Change toChange(Quorum quorum) {
    return new Change(
        quorum.getSinceMs(), new QuorumSize(quorum.getWriteQuorum(), quorum.getReadQuorum()));
  }

  /** Changes the state of a controller after the delay; leaving DOWN starts a new process. */
  void scheduleState(int id, long delayMillis, State state) {
    scheduler.schedule(
        delayMillis * 1_000_000,
        () -> {
          boolean restarted = log.states[id] == State.DOWN && state != State.DOWN;
          log.states[id] = state;
          if (state == State.DOWN) {
            log.extendLeases();
          } else if (restarted) {
            controllers[id] = new Controller(id);
          }
        });
  }

  void sendToLeader(int senderId, byte[] message) {
    controllers[senderId].send(log.leaderIds.getLast(), message);
  }

  void runMillis(long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis += STEP_MILLIS) {
      int[] clientIds =
          IntStream.rangeClosed(1, MEMBER_COUNT)
              .filter(id -> log.states[id] == State.LIVE && hasClients.test(id))
              .toArray();
      drawArrivals(readsPerSecond, clientIds)
          .forEach(id -> controllers[id].counter.read(StateClass.RESERVATION, 1, _ -> {}));
      drawArrivals(ownerReadsPerSecond, clientIds)
          .forEach(id -> controllers[id].counter.read(StateClass.OWNERSHIP, 1, _ -> {}));
      drawArrivals(writesPerSecond, clientIds)
          .forEach(id -> controllers[id].propose(StateClass.RESERVATION, 1));
      drawArrivals(ownershipBatchesPerSecond, new int[] {log.leaderIds.getLast()})
          .forEach(id -> controllers[id].propose(StateClass.OWNERSHIP, 500));
      eventCount += eventsPerSecond * STEP_MILLIS / 1000 * random.nextDouble(2);
      scheduler.advanceMillis(STEP_MILLIS);
    }
  }

  private IntStream drawArrivals(double perSecond, int[] ids) {
    IntStream.Builder arrivals = IntStream.builder();
    double mean = perSecond * STEP_MILLIS / 1000;
    for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
      arrivals.add(ids[random.nextInt(ids.length)]);
    }
    return arrivals.build();
  }

  /** One process, with its clock, network, failure detector and view. */
  private final class Controller implements Scheduler, PeerChannel, PeerHealth, WeakQuorums {
    private final int id;
    private final CountingLog counter;
    private final PolicyRunner runner;
    private Receiver receiver = (_, _) -> {};

    Controller(int id) {
      this.id = id;
      counter = new CountingLog(log.createReplica(id));
      ControllerConfig config =
          new ControllerConfig(
              "test",
              id,
              Path.of(""),
              Path.of(""),
              configuredMembers,
              "",
              null,
              null,
              writeBudgetMillis,
              MeterBurst.DEFAULT,
              FlowCacheLag.DEFAULT,
              HandoffTable.DEFAULT,
              Set.of());
      runner =
          new PolicyRunner(
              config,
              this,
              counter,
              log,
              this,
              this,
              this,
              () -> draining.test(id),
              () -> Instant.ofEpochMilli(getMillis()));
      schedule(random.nextLong(200_000_000), runner::start);
    }

    void propose(StateClass stateClass, int keyCount) {
      counter.propose(stateClass, new long[keyCount], ByteString.EMPTY);
    }

    @Override
    public long getNanos() {
      return scheduler.getNanos();
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      scheduler.schedule(
          delayNanos,
          () -> {
            if (equals(controllers[id]) && isAlive(id)) {
              task.run();
            }
          });
    }

    @Override
    public void send(int controllerId, byte[] message) {
      Controller target = controllers[controllerId];
      target.schedule(
          getRoundTripNanos(controllerId) / 2,
          () -> {
            try {
              target.receiver.receive(id, message);
            } catch (IOException failure) {
              throw new UncheckedIOException(failure);
            }
          });
    }

    @Override
    public void setReceiver(Receiver newReceiver) {
      receiver = newReceiver;
    }

    @Override
    public boolean isAlive(int controllerId) {
      return log.states[controllerId] != State.DOWN;
    }

    @Override
    public long getRoundTripNanos(int controllerId) {
      double millis =
          distanceFactor
                  * SimulatedNetwork.getRoundTripMillis(getRegion(id), getRegion(controllerId))
              + hostDelayMillis[id]
              + hostDelayMillis[controllerId]
              + queueingMillis * random.nextExponential();
      return controllerId == id ? 0 : Math.round(millis * 1e6);
    }

    @Override
    public long getPortEventCount() {
      return (long) eventCount;
    }

    @Override
    public double getAgeMillis() {
      return viewAgeMillis + random.nextDouble(60);
    }

    @Override
    public void setQuorum(StateClass stateClass, QuorumSize size) {}
  }
}
