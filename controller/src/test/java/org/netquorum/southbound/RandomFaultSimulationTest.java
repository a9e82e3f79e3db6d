package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.southbound.DataPlaneFixture.CONTROLLER_COUNT;
import static org.netquorum.southbound.DataPlaneFixture.SWITCH_COUNT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.Demand;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;

/** Seeded reservation changes under faults, followed by a phase in which the tables converge. */
@Tag("simulation")
class RandomFaultSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("southbound.seeds", 200);
  private static final int STEP_COUNT = 400;

  @Test
  void invariantsHoldAndTablesConvergeUnderFaults() {
    runSeeds(SeededBug.NONE, false);
  }

  @Test
  void invariantsHoldAndTablesConvergeWithEarlyRules() {
    runSeeds(SeededBug.NONE, true);
  }

  @Test
  void invariantsHoldAndTablesConvergeWithDelayedConfirmations() {
    runSeeds(DataPlaneFixture::startWithFlowCacheLag, true, SEED_COUNT / 2);
  }

  @Test
  void invariantsHoldAndTablesConvergeWithSegments() {
    runSeeds(() -> startWithSegments(SeededBug.NONE), true, SEED_COUNT);
  }

  @Test
  void invariantsHoldAndTablesConvergeWithStandbys() {
    runSeeds(() -> enableStandbys(startWithSegments(SeededBug.NONE)), true, SEED_COUNT / 2);
    runSeeds(() -> enableStandbys(DataPlaneFixture.startWithFlowCacheLag()), false, SEED_COUNT / 4);
  }

  private static DataPlaneFixture enableStandbys(DataPlaneFixture fixture) {
    fixture.hasStandbys = true;
    return fixture;
  }

  /**
   * The links select per-hop rules, one segment or the split hop, so paths also change their kind.
   */
  private static DataPlaneFixture startWithSegments(SeededBug bug) {
    DataPlaneFixture fixture = DataPlaneFixture.start(bug);
    fixture.splitHopSelector =
        links -> Math.floorMod(Arrays.hashCode(links), links.length + 1) + DataPlaneFixture.PER_HOP;
    return fixture;
  }

  @ParameterizedTest
  @CsvSource({
    "INGRESS_FIRST, IngressLast",
    "SKIP_OWNERSHIP_READ, NoStaleMaster",
    "SKIP_VISIBILITY, VisibleEpoch",
    "BARRIER_MEANS_SUCCESS, is violated"
  })
  void seededBugViolatesAnInvariant(SeededBug bug, String expectedText) {
    String message = assertThrows(AssertionError.class, () -> runSeeds(bug, false)).getMessage();
    assertTrue(message.contains(expectedText), message);
    message =
        assertThrows(
                AssertionError.class,
                () -> runSeeds(() -> startWithSegments(bug), false, SEED_COUNT))
            .getMessage();
    assertTrue(message.contains(expectedText), message);
  }

  private static void runSeeds(SeededBug bug, boolean withEarlyRules) {
    runSeeds(() -> DataPlaneFixture.start(bug), withEarlyRules, SEED_COUNT);
  }

  private static void runSeeds(
      Supplier<DataPlaneFixture> createFixture, boolean withEarlyRules, int seedCount) {
    for (int seed = 0; seed < seedCount; seed++) {
      try {
        runSeed(createFixture.get(), withEarlyRules, new SplittableRandom(seed));
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed + ": " + failure, failure);
      }
    }
  }

  private static void runSeed(
      DataPlaneFixture fixture, boolean withEarlyRules, RandomGenerator random) {
    fixture.messageLoss = () -> random.nextInt(10) == 0;
    fixture.switches.forEach(fake -> fake.refusal = _ -> random.nextInt(50) == 0);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (fixture.hasStandbys && random.nextInt(3) == 0) {
        changeProtection(fixture, random);
        changeView(fixture, random);
      } else if (withEarlyRules && random.nextInt(3) == 0) {
        replicateEntries(fixture, random);
      } else if (random.nextInt(4) == 0) {
        injectFault(fixture, random);
      } else {
        changeReservation(fixture, random);
      }
      fixture.events.runFor(random.nextInt(random.nextInt(20) == 0 ? 500 : 10));
      for (int id = 1; id <= CONTROLLER_COUNT; id++) {
        Map<String, String> conditions = fixture.getController(id).conditions;
        assertTrue(
            conditions.keySet().stream().noneMatch(key -> key.endsWith("DUPLICATE_DPID")),
            conditions::toString);
      }
    }

    fixture.messageLoss = () -> false;
    fixture.switches.forEach(fake -> fake.refusal = _ -> false);
    repairFaults(fixture);
    fixture.events.runFor(100);
    fixture.connectAll();
    fixture.events.runFor(10_000);
    fixture.invariants.checkConverged();
    int reconciledCount = 0;
    for (int id = 1; id <= CONTROLLER_COUNT; id++) {
      reconciledCount += fixture.getController(id).southbound.getReconciledSwitchCount();
      assertEquals(List.of(), fixture.getController(id).southbound.getProblems());
      assertEquals(Map.of(), fixture.getController(id).conditions);
    }
    assertEquals(SWITCH_COUNT, reconciledCount);
  }

  /** Appends a few entries, and commits or truncates them while faults occur. */
  private static void replicateEntries(DataPlaneFixture fixture, RandomGenerator random) {
    int source = random.nextInt(SWITCH_COUNT);
    int destination = (source + 1 + random.nextInt(SWITCH_COUNT - 1)) % SWITCH_COUNT;
    int[] route = createRoute(source, destination, random);
    int entryCount = 1 + random.nextInt(3);
    for (int position = 0; position < entryCount; position++) {
      int[] otherRoute = createRoute(source, destination, random);
      int switchIndex = route[random.nextInt(route.length)];
      int controllerId = 1 + random.nextInt(CONTROLLER_COUNT);
      switch (random.nextInt(8)) {
        case 0 -> fixture.appendEntry(() -> fixture.assignOwner(switchIndex, controllerId));
        case 1 -> fixture.appendReservation(route, fixture::commitNoOperation);
        case 2 -> fixture.appendReservation(route, () -> fixture.reserve(null, 100, otherRoute));
        default -> fixture.appendReservation(route);
      }
    }
    for (int position = 0; position < entryCount; position++) {
      fixture.events.runFor(random.nextInt(random.nextInt(10) == 0 ? 300 : 25));
      switch (random.nextInt(10)) {
        case 0 -> {
          fixture.startTerm();
          fixture.events.runFor(random.nextInt(300));
          fixture.reserve(null, 100, route);
        }
        case 1 -> injectFault(fixture, random);
        default -> fixture.commitAppended(1);
      }
    }
    fixture.commitAppended();
  }

  private static void injectFault(DataPlaneFixture fixture, RandomGenerator random) {
    FakeSwitch fake = fixture.getSwitch(random.nextInt(SWITCH_COUNT));
    FakeController controller = fixture.getController(1 + random.nextInt(CONTROLLER_COUNT));
    switch (random.nextInt(14)) {
      case 0, 1, 2 -> fixture.assignOwner(fake.index, controller.id);
      case 3 -> controller.partitioned = true;
      case 4 -> controller.scheduler.setPaused(true);
      case 5 -> fake.setSilent(true);
      case 6 -> fixture.visibleLimit = fixture.getVisibleIndex();
      case 7 -> fake.restart();
      case 8 -> {
        if (fake.findConnection(controller) != null) {
          fake.findConnection(controller).close();
        }
      }
      case 9 -> controller.scheduler.execute(controller::loadSnapshot);
      case 10, 11 -> fixture.connectAll();
      default -> repairFaults(fixture);
    }
  }

  private static void changeProtection(DataPlaneFixture fixture, RandomGenerator random) {
    List<ReservationRecord> active =
        fixture.records.values().stream().filter(r -> r.phase() == Phase.ACTIVE).toList();
    if (active.isEmpty()) {
      return;
    }
    ReservationRecord record = active.get(random.nextInt(active.size()));
    Demand demand = record.demand();
    switch (record.isPathConfirmed(/* isStandby= */ true) ? random.nextInt(4) : random.nextInt(2)) {
      case 0 -> fixture.unprotect(record.slot());
      case 1, 2 ->
          fixture.protect(
              record.slot(), createRoute(demand.source(), demand.destination(), random));
      default -> fixture.promote(record.slot());
    }
  }

  /** The controllers disagree, so a new owner may reverse the switchover of the previous one. */
  private static void changeView(DataPlaneFixture fixture, RandomGenerator random) {
    FakeController controller = fixture.getController(1 + random.nextInt(CONTROLLER_COUNT));
    controller.linkStates.isFresh = random.nextInt(5) != 0;
    for (int link = 0; link < DataPlaneFixture.DIRECTED_LINK_COUNT; link += 2) {
      controller.linkStates.setState(link, random.nextInt(5) == 0 ? LinkState.DOWN : LinkState.UP);
    }
  }

  private static void repairFaults(DataPlaneFixture fixture) {
    fixture.visibleLimit = Long.MAX_VALUE;
    fixture.switches.forEach(fake -> fake.setSilent(false));
    for (int id = 1; id <= CONTROLLER_COUNT; id++) {
      fixture.getController(id).partitioned = false;
      fixture.getController(id).scheduler.setPaused(false);
    }
  }

  private static void changeReservation(DataPlaneFixture fixture, RandomGenerator random) {
    List<ReservationRecord> unreleased =
        fixture.records.values().stream().filter(r -> r.phase() != Phase.RELEASED).toList();
    long bandwidthMbps = random.nextLong(1, 101);
    if (unreleased.size() <= random.nextInt(12)) {
      int source = random.nextInt(SWITCH_COUNT);
      int destination = (source + 1 + random.nextInt(SWITCH_COUNT - 1)) % SWITCH_COUNT;
      // Two overlapping matches per switch, so that new and released records often share one.
      TrafficMatch match = new TrafficMatch(9, random.nextInt(2), 0, 0, 0, 0, 10);
      boolean taken =
          unreleased.stream()
              .anyMatch(r -> r.demand().source() == source && match.equals(r.demand().match()));
      fixture.reserve(
          taken ? null : match, bandwidthMbps, createRoute(source, destination, random));
      return;
    }
    ReservationRecord record = unreleased.get(random.nextInt(unreleased.size()));
    Demand demand = record.demand();
    switch (record.phase() == Phase.ACTIVE ? random.nextInt(5) : random.nextInt(3)) {
      case 0 -> fixture.deactivate(record.slot(), Phase.RELEASED);
      case 1, 2 ->
          fixture.reroute(
              record.slot(),
              bandwidthMbps,
              createRoute(demand.source(), demand.destination(), random));
      case 3 -> fixture.resize(record.slot(), bandwidthMbps);
      default -> fixture.deactivate(record.slot(), Phase.DOWN);
    }
  }

  private static int[] createRoute(int source, int destination, RandomGenerator random) {
    IntArrayList route = IntArrayList.of(source, destination);
    for (int index = 0; index < SWITCH_COUNT; index++) {
      if (!route.contains(index) && random.nextBoolean()) {
        route.add(1 + random.nextInt(route.size() - 1), index);
      }
    }
    return route.toIntArray();
  }
}
