package org.netquorum.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.api.Reservation;
import org.netquorum.model.VersionRange;
import org.netquorum.reservation.state.RequestLimits;
import org.netquorum.southbound.SwitchTables;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Role;

@Tag("simulation")
class ControllerSimulationTest {
  private static final int SEED_COUNT = 20;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, SEED_COUNT);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void faultsBreakNoPromiseAndTheClusterConverges(long seed) {
    assertDoesNotThrow(() -> ControllerSimulation.runSeed(seed));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 17, 18})
  void faultsBeforeTheFinalizationOfAnUpgradeBreakNoPromise(long seed) {
    assertEquals(VersionRange.FIRST_VERSION, ControllerSimulation.runSeedAtFirstVersion(seed));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void evictedHistoryAndExpiringMemoryBreakNoPromise(long seed) {
    var limits = new RequestLimits(/* historyCapacity= */ 64, 6000, /* retentionMillis= */ 9000);
    assertDoesNotThrow(() -> ControllerSimulation.runSeedWithRequestLimits(seed, limits));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void smallTablesAndAccessPortsBreakNoPromise(long seed) {
    assertDoesNotThrow(() -> ControllerSimulation.runSeedWithSwitchLimits(seed, null));
  }

  @Test
  void gatesUnderFaultsBreakNoPromise() {
    int closedGateCount = 0;
    for (long seed : new long[] {1, 2, 3, 4, 17, 18}) {
      closedGateCount +=
          assertDoesNotThrow(
              () -> ControllerSimulation.runSeedWithGates(seed, null), "seed " + seed);
    }
    assertTrue(closedGateCount >= 4, "only " + closedGateCount + " gates were closed");
  }

  @Test
  void preemptionsUnderFaultsBreakNoPromise() {
    int victimCount = 0;
    for (long seed : new long[] {1, 2, 3, 17, 18}) {
      victimCount +=
          assertDoesNotThrow(
              () -> ControllerSimulation.runSeedWithPriorities(seed, null), "seed " + seed);
    }
    assertTrue(victimCount >= 4, "only " + victimCount + " reservations were preempted");
  }

  @Test
  void twoWayReservationsUnderFaultsBreakNoPromise() {
    Set<String> installedKinds = new TreeSet<>();
    for (long seed : new long[] {1, 2, 3, 4, 17, 18}) {
      assertDoesNotThrow(() -> ControllerSimulation.runSeedWithTwoWay(seed, null), "seed " + seed)
          .stream()
          .filter(Reservation::getBidirectional)
          .map(reservation ->
              reservation.getPathCount() == 1
                  ? "local"
                  : reservation.hasMatch() ? reservation.getPayload().name() : "label")
          .forEach(installedKinds::add);
    }
    assertEquals(Set.of("ETHERNET", "IPV4", "label", "local"), installedKinds);
  }

  @Test
  void standbyPathsUnderFaultsBreakNoPromise() {
    int switchoverCount = 0;
    for (long seed : new long[] {4, 7, 12, 14, 17, 20}) {
      switchoverCount +=
          assertDoesNotThrow(
              () -> ControllerSimulation.runSeedWithStandbys(seed, null), "seed " + seed);
    }
    assertTrue(switchoverCount >= 4, "only " + switchoverCount + " ingresses switched over");
  }

  @Test
  void reusedLabelsBreakNoPromise() {
    long reuseCount = 0;
    long sharedReuseCount = 0;
    // Few schedules reuse a per-hop label, so further seeds follow until one has.
    long[] seeds =
        LongStream.concat(LongStream.of(1, 2, 3, 4, 17, 18), LongStream.range(19, 50)).toArray();
    for (int index = 0; index < seeds.length && (index < 6 || reuseCount == 0); index++) {
      long seed = seeds[index];
      LabelReuseCounter counter = new LabelReuseCounter();
      assertDoesNotThrow(
          () -> ControllerSimulation.runSeedWithLabelCount(seed, /* linkLabelCount= */ 8, counter),
          "seed " + seed);
      reuseCount += counter.reuseCount;
      sharedReuseCount += counter.sharedReuseCount;
    }
    assertTrue(reuseCount > 0, "no per-hop label was reused");
    assertTrue(sharedReuseCount > 0, "no shared label was reused");
  }

  /** Counts the hop rules whose match another reservation or allocation has had. */
  private static final class LabelReuseCounter implements DeploymentObserver {
    private final Map<Map.Entry<Integer, FlowMatch>, Long> cookiesByHop = new HashMap<>();
    int reuseCount;
    int sharedReuseCount;

    @Override
    public void onCommandExecuted(
        int switchIndex, int controllerId, Role role, ControllerMessage.Command command) {
      if (command instanceof ControllerMessage.AddRule(FlowRule rule)
          && rule.match().label() != 0
          && (rule.match().inPort() != 0 || SwitchTables.isSharedKey(rule.getKey()))) {
        Long previousCookie = cookiesByHop.put(Map.entry(switchIndex, rule.match()), rule.cookie());
        if (previousCookie != null && previousCookie != rule.cookie()) {
          reuseCount += rule.match().inPort() != 0 ? 1 : 0;
          sharedReuseCount += rule.match().inPort() == 0 ? 1 : 0;
        }
      }
    }
  }

  /** The control of a row of {@link SeededBugTest}, on its seeds without flow cache lag. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {17, 18, 19, 20})
  void slowSwitchInterruptsNoDelivery(long seed) {
    assertDoesNotThrow(() ->
        ControllerSimulation.runSeedWithChecker(
            seed, "InstalledDelivery", FaultInjector.Fault.SLOW_SWITCH));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void concurrentDrainsAndRemovalsLeaveAMajority(long seed) {
    assertDoesNotThrow(() ->
        ControllerSimulation.runSeedWithChecker(
            seed, "StoppableMinority", FaultInjector.Fault.DRAIN));
  }

  @Test
  void finishedRunIsUnreachable() {
    WeakReference<PrintStream> traceOutput = runTracedSeed();
    System.gc();
    assertTrue(traceOutput.refersTo(null));
  }

  /** Returns a reference to an object that the run's deployment retains. */
  private static WeakReference<PrintStream> runTracedSeed() {
    PrintStream traceOutput = new PrintStream(OutputStream.nullOutputStream(), false, UTF_8);
    ControllerSimulation.runSeed(1, traceOutput);
    return new WeakReference<>(traceOutput);
  }

  @Test
  void oneSeedAlwaysGivesTheSameRun() {
    ControllerSimulation.Result result = ControllerSimulation.runSeed(1);
    assertEquals(result, ControllerSimulation.runSeed(1));
    assertNotEquals(result, ControllerSimulation.runSeed(2));
  }
}
