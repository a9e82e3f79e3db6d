package org.netquorum.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.QuorumSize;
import org.netquorum.model.StateClass;
import org.netquorum.policy.Measurements.Replica;
import org.netquorum.view.SimulatedNetwork;

/** Runs the policy of the leader of 8 regions of 6 controllers, every 100 ms, with noisy input. */
class PolicyFunctionTest {
  private static final QuorumSize MAJORITY = new QuorumSize(25, 24);
  private static final QuorumSize REGIONAL_READS = new QuorumSize(43, 6);
  private static final int WINDOW_STEPS = 12;

  private final Random random = new Random(1);
  private final ArrayDeque<OperationCounts[]> window = new ArrayDeque<>();
  private final Map<Integer, Map<Integer, Float>> roundTripsById = new HashMap<>();
  private int changeCount;
  private PolicyState state = PolicyState.createInitial("r2", 0);
  private QuorumSize size = MAJORITY;
  private long nowNanos;
  private long lastReadNanos;
  private int leaderId = 13;
  private int writeBudgetMillis = 100;
  private double distanceFactor = 1;
  private double eventsPerSecond;
  private double viewAgeMillis = 280;
  private IntPredicate live = _ -> true;
  private IntPredicate hasClients = _ -> true;

  @Test
  void followsReadHeavyWriteHeavyStormRegionLossAndRecovery() {
    assertSettles(10_000, 100, REGIONAL_READS);
    assertEquals(new QuorumSize(48, 1), getSize(StateClass.TOPOLOGY));
    assertEquals(MAJORITY, getSize(StateClass.OWNERSHIP));
    assertSettles(100, 10_000, MAJORITY);

    eventsPerSecond = 40_000;
    runSteps(1, 10_000, 100);
    assertEquals(new QuorumSize(1, 1), getSize(StateClass.TOPOLOGY));
    assertSettles(10_000, 100, REGIONAL_READS);

    eventsPerSecond = 0;
    live = id -> id > 6;
    runSteps(1, 10_000, 100);
    assertEquals(MAJORITY, size);
    assertSettles(10_000, 100, new QuorumSize(37, 12));
    assertEquals(new QuorumSize(3, 1), getSize(StateClass.TOPOLOGY));

    live = _ -> true;
    assertSettles(10_000, 100, REGIONAL_READS);
    assertEquals(new QuorumSize(48, 1), getSize(StateClass.TOPOLOGY));
  }

  @Test
  void noConstantMixOscillatesAtAnyRate() {
    for (int rate : new int[] {5, 100, 5000}) {
      for (double readShare = 0.2; readShare < 0.6; readShare += 0.05) {
        runSteps(50, rate * readShare, rate * (1 - readShare));
        changeCount = 0;
        runSteps(200, rate * readShare, rate * (1 - readShare));
        assertTrue(
            changeCount <= 1, changeCount + " changes at " + rate + "/s, read share " + readShare);
      }
    }
  }

  @Test
  void workloadThatAlternatesEveryTwoSecondsIsDamped() {
    for (int cycle = 0; cycle < 30; cycle++) {
      runSteps(20, 5000, 0);
      runSteps(20, 0, 5000);
    }
    assertTrue(changeCount <= 20, changeCount + " changes for 60 phases");
  }

  @Test
  void keepsTheMajorityWithoutReadDemandOrAfterOneBurst() {
    runSteps(100, 0, 1000);
    runSteps(20, 0, 0);
    runSteps(1, 30_000, 0);
    runSteps(100, 0, 0);
    assertEquals(0, changeCount);
  }

  @Test
  void keepsTheMajorityWhenAllControllersAreNear() {
    distanceFactor = 0.01;
    runSteps(100, 10_000, 0);
    assertEquals(0, changeCount);
    size = REGIONAL_READS;
    assertSettles(10_000, 0, MAJORITY);
  }

  @Test
  void returnsToTheMajorityWhenReadsStop() {
    assertSettles(30, 0, REGIONAL_READS);
    runSteps(52, 0, 0);
    assertEquals(MAJORITY, size);
  }

  @Test
  void writeBudgetLimitsTheRaise() {
    writeBudgetMillis = 40;
    runSteps(100, 10_000, 100);
    assertEquals(MAJORITY, size);
  }

  @Test
  void fallsBackBeforeWritesStall() {
    assertSettles(10_000, 0, REGIONAL_READS);
    live = id -> id <= 43;
    runSteps(1, 10_000, 0);
    assertEquals(MAJORITY, size);
  }

  @Test
  void movesTheLeaderOnceToTheRegionThatWrites() {
    hasClients = id -> getRegion(id) == 1;
    runSteps(130, 0, 1000);
    int firstLeaderId = leaderId;
    assertTrue(getRegion(leaderId) != 2);
    runSteps(600, 0, 1000);
    assertEquals(firstLeaderId, leaderId);
  }

  @Test
  void lateFeedShrinksWAndWidensR() {
    runSteps(30, 0, 0);
    viewAgeMillis = 450;
    runSteps(1, 0, 0);
    assertEquals(new QuorumSize(1, 2), getSize(StateClass.TOPOLOGY));
    assertEquals(new QuorumSize(1, 1), getSize(StateClass.LOAD));
  }

  /** Asserts that the size is {@code expected} from 3 s to 10 s after a change of workload. */
  private void assertSettles(double readsPerSecond, double writesPerSecond, QuorumSize expected) {
    runSteps(30, readsPerSecond, writesPerSecond);
    assertEquals(expected, size);
    changeCount = 0;
    runSteps(70, readsPerSecond, writesPerSecond);
    assertEquals(0, changeCount);
  }

  private QuorumSize getSize(StateClass stateClass) {
    return state.getChoice(stateClass).value();
  }

  private static int getRegion(int id) {
    return (id - 1) / 6;
  }

  private void runSteps(int stepCount, double readsPerSecond, double writesPerSecond) {
    for (int step = 0; step < stepCount; step++) {
      nowNanos += 100_000_000;
      addDemand(readsPerSecond / 10, writesPerSecond / 10);
      state =
          PolicyFunction.decideQuorums(
              new Measurements(
                  nowNanos,
                  "r" + getRegion(leaderId),
                  leaderId,
                  writeBudgetMillis,
                  IntStream.rangeClosed(1, 48).mapToObj(this::describeReplica).toList(),
                  Map.of(StateClass.RESERVATION, size, StateClass.OWNERSHIP, MAJORITY),
                  Map.of(
                      StateClass.RESERVATION,
                      nowNanos - lastReadNanos,
                      StateClass.OWNERSHIP,
                      nowNanos),
                  eventsPerSecond,
                  viewAgeMillis),
              state);
      if (!getSize(StateClass.RESERVATION).equals(size)) {
        size = getSize(StateClass.RESERVATION);
        changeCount++;
        assertTrue(size.write() >= 25 && size.read() >= 2 && size.write() + size.read() > 48);
      }
      int region = Integer.parseInt(state.leaderRegion().value().substring(1));
      leaderId = region == getRegion(leaderId) ? leaderId : 6 * region + 1;
    }
  }

  /** Adds Poisson arrivals at random controllers. */
  private void addDemand(double meanReads, double meanWrites) {
    int[] ids = IntStream.rangeClosed(1, 48).filter(live.and(hasClients)).toArray();
    OperationCounts[] demands = new OperationCounts[49];
    Arrays.fill(demands, OperationCounts.NONE);
    double mean = meanReads + meanWrites;
    for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
      boolean read = random.nextDouble(mean) < meanReads;
      int id = ids[random.nextInt(ids.length)];
      demands[id] = demands[id].add(read ? new OperationCounts(1, 0) : new OperationCounts(0, 1));
      lastReadNanos = read ? nowNanos : lastReadNanos;
    }
    window.add(demands);
    if (window.size() > WINDOW_STEPS) {
      window.remove();
    }
  }

  private Map<Integer, Float> measureRoundTrips(int id) {
    Map<Integer, Float> roundTrips = new HashMap<>();
    for (int other = 1; other <= 48; other++) {
      double millis = SimulatedNetwork.getRoundTripMillis(getRegion(id), getRegion(other));
      roundTrips.put(
          other, id == other ? 0 : (float) (millis * distanceFactor + random.nextDouble(0.5)));
    }
    return roundTrips;
  }

  private Replica describeReplica(int id) {
    if (random.nextInt(10) == 0) {
      roundTripsById.remove(id);
    }
    Map<Integer, Float> roundTrips = roundTripsById.computeIfAbsent(id, this::measureRoundTrips);
    OperationCounts demand =
        window.stream()
            .map(demands -> demands[id])
            .reduce(OperationCounts.NONE, OperationCounts::add);
    return new Replica(
        id,
        "r" + getRegion(id),
        live.test(id),
        true,
        roundTrips,
        Map.of(StateClass.RESERVATION, demand));
  }
}
