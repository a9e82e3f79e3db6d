package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.TableKind.NO_LIMIT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.wire.StoredSwitchAttributes;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteMeter;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TestRules;

/** The owner keeps switch 0 within its declared or learned limits. Durations are virtual time. */
class TableLimitTest {
  private DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private FakeSwitch target = fixture.getSwitch(0);
  private final int staticRuleCount = target.tables.listAllRules().size();

  private int countEntries(TableKind kind, int pathCount) {
    return kind == TableKind.RULES ? staticRuleCount + pathCount : pathCount;
  }

  private void limitTable(TableKind kind, int pathCount) {
    if (kind == TableKind.RULES) {
      target.tables.model.setMaxRuleCount(countEntries(kind, pathCount));
    } else {
      target.tables.model.setMaxMeterCount(pathCount);
    }
  }

  private void declareLimits(int pathCount) {
    fixture.commitAttributes(
        StoredSwitchAttributes.newBuilder()
            .setMaxRules(staticRuleCount + pathCount)
            .setMaxMeters(pathCount));
    fixture.events.runFor(1500);
  }

  /** Each path needs one entry of {@code kind} on switch 0. */
  private List<Integer> reservePaths(TableKind kind, int count) {
    List<Integer> slots = new ArrayList<>();
    while (slots.size() < count) {
      slots.add(
          kind == TableKind.RULES
              ? fixture.reserve(null, 1, 1, 0)
              : fixture.reserve(null, 1, 0, 1));
    }
    return slots;
  }

  private long countConfirmed() {
    return fixture.records.values().stream().filter(ReservationRecord::isConfirmed).count();
  }

  private Set<String> getConditions() {
    return fixture.getController(1).conditions.keySet();
  }

  @ParameterizedTest
  @EnumSource
  void unusedEntriesAreDeletedOnlyAsAdditionsNeedThem(TableKind kind) {
    declareLimits(10);
    limitTable(kind, 10);
    List<Integer> slots = reservePaths(kind, 10);
    fixture.events.runFor(100);
    slots.forEach(slot -> fixture.deactivate(slot, Phase.RELEASED));
    fixture.events.runFor(100);
    assertEquals(Map.of(), fixture.records);

    target.executed.clear();
    int[] additionCount = {0};
    target.refusal =
        command -> {
          additionCount[0] += command instanceof AddRule || command instanceof AddMeter ? 1 : 0;
          return false;
        };
    reservePaths(kind, 4);
    fixture.events.runFor(100);
    assertEquals(4, countConfirmed());
    assertEquals(10, (kind == TableKind.RULES ? target.rules : target.meterRates).size());
    assertEquals(kind == TableKind.RULES ? 4 : 8, additionCount[0], "an addition was refused");
    fixture.events.runFor(2000);
    fixture.invariants.checkConverged();
  }

  @Test
  void unusedMeterOutlastsTheFlowCacheEvenIfItsEntryIsNeeded() {
    fixture = DataPlaneFixture.startWithFlowCacheLag();
    target = fixture.getSwitch(0);
    declareLimits(1);
    limitTable(TableKind.METERS, 1);
    int slot = fixture.reserve(null, 1, 0, 1);
    fixture.events.runFor(1000);
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.reserve(null, 2, 0, 1);
    fixture.events.runFor(380);
    assertFalse(target.executed.stream().anyMatch(DeleteMeter.class::isInstance));
    fixture.events.runFor(5000);
    fixture.invariants.checkConverged();
  }

  @Test
  void earlyRulesLeaveAQuarterOfTheLimit() {
    declareLimits(40 - staticRuleCount);
    for (int count = 0; count < 40 - staticRuleCount; count++) {
      fixture.appendReservation(1, 0);
    }
    fixture.events.runFor(100);
    assertEquals(30, target.tables.listAllRules().size());
    fixture.commitAppended();
    fixture.events.runFor(100);
    fixture.invariants.checkConverged();
  }

  /** The test books like admission: a path holds its entries until it is retired. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void switchNeverRefusesWhatTheLogImpliesWithinItsDeclaredLimit(int seed) {
    int limit = 12;
    RandomGenerator random = new SplittableRandom(seed);
    declareLimits(limit);
    int[] maxCounts = new int[2];
    target.commandListener =
        () -> {
          maxCounts[0] = Math.max(maxCounts[0], target.listRules().size());
          maxCounts[1] = Math.max(maxCounts[1], target.meterRates.size());
        };
    for (int step = 0; step < 1500; step++) {
      List<ReservationRecord> records = List.copyOf(fixture.records.values());
      boolean fits =
          records.stream().mapToInt(record -> Math.max(1, record.paths().size())).sum() < limit;
      ReservationRecord record =
          records.isEmpty() ? null : records.get(random.nextInt(records.size()));
      int action = record == null || record.phase() == Phase.RELEASED ? 0 : random.nextInt(4);
      if (action <= 1 && fits) {
        reservePaths(random.nextBoolean() ? TableKind.RULES : TableKind.METERS, 1);
      } else if (action == 2 && fits) {
        int source = record.demand().source();
        fixture.reroute(record.slot(), 1 + step, source, 2 + random.nextInt(3), 1 - source);
      } else if (action == 3) {
        fixture.deactivate(record.slot(), Phase.RELEASED);
      }
      if (random.nextInt(200) == 0) {
        fixture.assignOwner(0, 1 + random.nextInt(DataPlaneFixture.CONTROLLER_COUNT));
      }
      fixture.events.runFor(random.nextInt(12));
    }
    assertEquals(List.of(limit, limit), List.of(maxCounts[0], maxCounts[1]));
    fixture.events.runFor(3000);
    fixture.invariants.checkConverged();
  }

  @ParameterizedTest
  @EnumSource
  void limitIsLearnedFromARefusalAndWithdrawnOnceTheSwitchHoldsMore(TableKind kind) {
    limitTable(kind, 40);
    List<Integer> slots = reservePaths(kind, 45);
    fixture.events.runFor(200);
    assertEquals(40, countConfirmed());
    assertEquals(countEntries(kind, 40), fixture.getLearnedLimit(0, kind));

    slots.subList(25, 45).forEach(slot -> fixture.deactivate(slot, Phase.RELEASED));
    fixture.events.runFor(5000);
    fixture.assignOwner(0, 2);
    for (int second = 0; second < 20; second++) {
      fixture.events.runFor(1000);
      assertEquals(countEntries(kind, 40), fixture.getLearnedLimit(0, kind));
      assertEquals(Map.of(), fixture.getController(2).conditions);
    }

    limitTable(kind, 41);
    fixture.events.runFor(5000);
    assertEquals(NO_LIMIT, fixture.getLearnedLimit(0, kind));
    fixture.invariants.checkConverged();
  }

  /** MINOR-500. */
  @Test
  void probeThatDeletionsPrecedeContinuesUntilItExceedsTheLimit() {
    limitTable(TableKind.RULES, 5);
    List<Integer> slots = reservePaths(TableKind.RULES, 6);
    fixture.events.runFor(500);
    fixture.deactivate(slots.getLast(), Phase.RELEASED);
    fixture.events.runFor(2000);
    // The next probe waits behind deletions, so its first entries do not exceed the limit.
    target.prioritizesEchoes = true;
    target.nanosPerCommand = 700_000_000;
    slots.subList(0, 4).forEach(slot -> fixture.deactivate(slot, Phase.RELEASED));
    limitTable(TableKind.RULES, 1000);
    fixture.events.runFor(3000);
    target.nanosPerCommand = 0;
    fixture.events.runFor(2500);
    assertEquals(NO_LIMIT, fixture.getLearnedLimit(0, TableKind.RULES));
  }

  /** MINOR-500. */
  @Test
  void refusedProbeThatWaitedForTheSwitchDoesNotDelayTheNextOne() {
    limitTable(TableKind.RULES, 5);
    List<Integer> slots = reservePaths(TableKind.RULES, 6);
    fixture.events.runFor(500);
    slots.subList(4, 6).forEach(slot -> fixture.deactivate(slot, Phase.RELEASED));
    fixture.events.runFor(10_000);
    target.prioritizesEchoes = true;
    target.nanosPerCommand = 1_500_000_000;
    fixture.events.runFor(6000);
    target.nanosPerCommand = 0;
    limitTable(TableKind.RULES, 1000);
    fixture.events.runFor(6000);
    assertEquals(NO_LIMIT, fixture.getLearnedLimit(0, TableKind.RULES));
  }

  @ParameterizedTest
  @EnumSource
  void probeOfALearnedLimitRefusesNoBookedEntry(TableKind kind) {
    limitTable(kind, 30);
    List<Integer> slots = reservePaths(kind, 31);
    fixture.events.runFor(200);
    slots.forEach(slot -> fixture.deactivate(slot, Phase.RELEASED));
    fixture.events.runFor(5000);
    target.nanosPerCommand = 1_000_000;
    // The rounds drift across several probes.
    for (int round = 0; round < 200; round++) {
      slots = reservePaths(kind, 3);
      for (int millis = 0; millis < 150; millis++) {
        fixture.events.runFor(1);
        assertEquals(Set.of(), getConditions());
      }
      assertEquals(3, countConfirmed());
      slots.forEach(slot -> fixture.deactivate(slot, Phase.RELEASED));
      fixture.events.runFor(round % 10 == 0 ? 2800 : 60);
    }
  }

  /** WRONG-702. The second owner does not know which table has refused. */
  @ParameterizedTest
  @ValueSource(ints = {92, 93})
  void limitLastsWhileOnlyAPrivateTableIsFull(int table) {
    target.refusal = command -> command instanceof AddRule add && add.rule().table() == table;
    target.staticRefusal = target.refusal;
    fixture.splitHopSelector = _ -> 0;
    List<Integer> slots =
        List.of(
            fixture.reserve(null, 1, 1, 0, 2),
            fixture.reserve(null, 1, 1, 0, 2, 3),
            fixture.reserve(null, 1, 1, 0));
    fixture.events.runFor(200);
    assertEquals(Set.of("s0 REFUSED_RULE"), getConditions());
    slots.forEach(slot -> fixture.deactivate(slot, Phase.RELEASED));
    for (int step = 0; step < 600; step++) {
      if (step == 300) {
        fixture.assignOwner(0, 2);
      }
      fixture.events.runFor(100);
      assertTrue(fixture.getLearnedLimit(0, TableKind.RULES) < NO_LIMIT, "at step " + step);
    }

    target.refusal = _ -> false;
    target.staticRefusal = _ -> false;
    fixture.events.runFor(5000);
    assertEquals(NO_LIMIT, fixture.getLearnedLimit(0, TableKind.RULES));
    fixture.invariants.checkConverged();
  }

  @Test
  void newOwnerProbesAllTablesOfALiftedLimitWithoutPauses() {
    limitTable(TableKind.RULES, 5);
    List<Integer> slots = reservePaths(TableKind.RULES, 6);
    fixture.events.runFor(200);
    slots.forEach(slot -> fixture.deactivate(slot, Phase.RELEASED));
    fixture.events.runFor(5000);
    assertEquals(countEntries(TableKind.RULES, 5), fixture.getLearnedLimit(0, TableKind.RULES));

    fixture.assignOwner(0, 2);
    limitTable(TableKind.RULES, 100);
    fixture.events.runFor(2500);
    assertEquals(NO_LIMIT, fixture.getLearnedLimit(0, TableKind.RULES));
    fixture.invariants.checkConverged();
  }

  @Test
  void lostReportOfALimitIsRepeated() {
    limitTable(TableKind.RULES, 1);
    fixture.messageLoss = () -> true;
    reservePaths(TableKind.RULES, 2);
    fixture.events.runFor(3000);
    assertEquals(NO_LIMIT, fixture.getLearnedLimit(0, TableKind.RULES));
    fixture.messageLoss = () -> false;
    fixture.events.runFor(1500);
    assertEquals(staticRuleCount + 1, fixture.getLearnedLimit(0, TableKind.RULES));
  }

  @Test
  void firstRefusalIsNoFaultIfAnUnusedRuleHoldsTheEntry() {
    limitTable(TableKind.RULES, 1);
    int slot = reservePaths(TableKind.RULES, 1).getFirst();
    fixture.events.runFor(100);
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(100);
    reservePaths(TableKind.RULES, 1);
    for (int millis = 0; millis < 50; millis++) {
      fixture.events.runFor(1);
      assertEquals(Set.of(), getConditions());
    }
    assertEquals(1, countConfirmed());
    assertEquals(staticRuleCount + 1, fixture.getLearnedLimit(0, TableKind.RULES));
  }

  @Test
  void switchThatRefusesWithinItsDeclaredLimitIsFaultyAndLearnsNone() {
    declareLimits(10);
    limitTable(TableKind.RULES, 2);
    reservePaths(TableKind.RULES, 3);
    fixture.events.runFor(10_000);
    assertEquals(Set.of("s0 REFUSED_RULE"), getConditions());
    assertEquals(NO_LIMIT, fixture.getLearnedLimit(0, TableKind.RULES));
    limitTable(TableKind.RULES, 10);
    fixture.events.runFor(4000);
    assertEquals(Set.of(), getConditions());
    fixture.invariants.checkConverged();
  }

  @Test
  void surplusRulesOfAListingLeaveTheirEntriesToConfirmedPaths() {
    reservePaths(TableKind.RULES, 5);
    fixture.events.runFor(100);
    Map<Integer, ReservationRecord> expected = Map.copyOf(fixture.records);
    target.restart();
    limitTable(TableKind.RULES, 5);
    for (int label = 100; label < 105; label++) {
      target.tables.putRule(TestRules.createRule(FlowMatch.ofLabel(2, label), 1, 0, label, 3));
    }
    fixture.connectAll();
    fixture.events.runFor(200);
    assertEquals(expected, fixture.records);
    fixture.invariants.checkConverged();
  }

  /** OUTAGE-80, as after a link is added to a full switch. */
  @ParameterizedTest
  @CsvSource({"RULES, true", "RULES, false", "METERS, true", "METERS, false"})
  void newPathWaitsForNoStaticRuleButTheMplsDropRule(TableKind kind, boolean refusesDropRule) {
    target.staticRefusal =
        command ->
            command instanceof AddRule add
                && Pipeline.isMplsDropRule(add.rule()) == refusesDropRule;
    target.restart();
    fixture.connectAll();
    fixture.events.runFor(200);
    reservePaths(kind, 1);
    fixture.events.runFor(5000);
    assertEquals(Set.of("s0 REFUSED_RULE"), getConditions());
    assertEquals(refusesDropRule ? 0 : 1, countConfirmed());
    target.staticRefusal = _ -> false;
    fixture.events.runFor(8000);
    fixture.invariants.checkConverged();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newPathWaitsForTheStaticRulesButAReleaseDoesNot(boolean isIngress) {
    TableKind kind = isIngress ? TableKind.METERS : TableKind.RULES;
    int released = reservePaths(kind, 1).getFirst();
    fixture.events.runFor(100);
    target.staticRefusal = _ -> true;
    target.restart();
    fixture.connectAll();
    fixture.events.runFor(200);
    assertTrue(fixture.records.get(released).isConfirmed());
    reservePaths(kind, 1);
    fixture.deactivate(released, Phase.RELEASED);
    fixture.events.runFor(5000);
    assertEquals(List.of(1L, 0L), List.of((long) fixture.records.size(), countConfirmed()));
    assertEquals(Set.of("s0 REFUSED_RULE"), getConditions());
    target.staticRefusal = _ -> false;
    fixture.events.runFor(8000);
    fixture.invariants.checkConverged();
  }
}
