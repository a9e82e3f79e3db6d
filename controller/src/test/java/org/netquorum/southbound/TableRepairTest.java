package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.EventQueue.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TestRules;

/** Audits and retries on a switch that is busy, full, or changed by another writer. */
class TableRepairTest {
  private static final TrafficMatch MATCH = new TrafficMatch(9, 7, 0, 0, 0, 0, 10);

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);
  private final FakeSwitch destination = fixture.getSwitch(1);

  private void awaitConvergence() {
    fixture.events.runFor(5000);
    fixture.invariants.checkConverged();
  }

  private List<Integer> reservePaths(int count) {
    List<Integer> slots = new ArrayList<>();
    while (slots.size() < count) {
      slots.add(fixture.reserve(null, 1, 0, 1));
    }
    return slots;
  }

  private void limitDestinationTable(int ruleCount) {
    destination.refusal =
        command -> command instanceof AddRule && destination.rules.size() >= ruleCount;
  }

  @Test
  void alteredMeterOfABusySwitchIsRepaired() {
    fixture.reserve(MATCH, 10, 0, 1);
    int busySlot = fixture.reserve(null, 1, 2, 0);
    awaitConvergence();
    source.meterRates.put(fixture.firstMeterId, 4_000_000L);
    for (int millis = 0; millis < 10_500; millis++) {
      if (fixture.records.get(busySlot).canAddPath()) {
        fixture.reroute(busySlot, 1, 2, 0);
      }
      fixture.events.runFor(1);
    }
    assertEquals(10_000L, source.meterRates.get(fixture.firstMeterId));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void addedRuleWithOurCookieIsDeleted(int reservationCount) {
    reservePaths(reservationCount);
    awaitConvergence();
    FlowMatch match = new FlowMatch(9, 0, 7, 0, 0, 0, 0);
    source.rules.put(match, Pipeline.createDropRule(match, 5));
    fixture.events.runFor(5500);
    fixture.invariants.checkConverged();
  }

  @Test
  void ruleThatReturnsBeforeEachCountIsDeletedEachTime() {
    FlowMatch match = new FlowMatch(9, 0, 7, 0, 0, 0, 0);
    for (int round = 0; round < 3; round++) {
      source.rules.put(match, Pipeline.createDropRule(match, 5));
      awaitRepair(source.rules::isEmpty);
    }
  }

  @Test
  void meterOfALargeTableIsRestoredAfterEachDeletion() {
    reservePaths(1100);
    awaitConvergence();
    for (int round = 0; round < 3; round++) {
      FlowRule rule = source.listRules().getFirst();
      source.meterRates.remove(rule.meterId());
      source.rules.remove(rule.match());
      awaitRepair(() -> source.rules.containsKey(rule.match()));
    }
  }

  private void awaitRepair(BooleanSupplier isRepaired) {
    for (int millis = 0; millis < 5500 && !isRepaired.getAsBoolean(); millis += 100) {
      fixture.events.runFor(100);
    }
    assertTrue(isRepaired.getAsBoolean());
    fixture.events.runFor(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 52})
  void foreignRulesAreListedInShortReplies(int cookieShift) {
    reservePaths(3);
    awaitConvergence();
    int commandCount = source.executed.size();
    for (long index = 0; index < 3000; index++) {
      int priority = index == 1234 ? 50_000 : 100;
      source.foreignRules.add(
          TestRules.createForeignRule(
              0,
              priority,
              index << cookieShift,
              index == 1234 ? FlowMatch.ANY : FlowMatch.ANY.withInPort(100 + (int) index)));
    }
    fixture.events.runFor(5500);
    assertEquals(Set.of("s0 FOREIGN_RULE"), fixture.getController(1).conditions.keySet());
    assertTrue(source.maxListedCount <= 256, source.maxListedCount + " entries");
    int listingCount = source.listingCount;
    fixture.events.runFor(20_000);
    assertEquals(listingCount, source.listingCount);
    assertEquals(List.of(Pipeline.MPLS_DROP_PRIORITY), source.mplsDropPriorities);
    assertEquals(commandCount, source.executed.size());
  }

  @Test
  void sharedCookiesDoNotDelayTheReportOfAForeignRule() {
    reservePaths(1);
    awaitConvergence();
    source.replyDelayNanos = 60 * MILLISECOND;
    for (int index = 0; index < 6000; index++) {
      source.foreignRules.add(
          TestRules.createForeignRule(
              0, 100, 1 + index / 300, FlowMatch.ANY.withInPort(100 + index)));
    }
    source.foreignRules.add(TestRules.createForeignRule(0, 50_000, 0x77777, FlowMatch.ANY));
    fixture.events.runFor(10_000);
    assertEquals(Set.of("s0 FOREIGN_RULE"), fixture.getController(1).conditions.keySet());
  }

  @Test
  void lateReportOfOurOwnDeletionCausesNoListing() {
    source.removalDelayNanos = 70 * MILLISECOND;
    for (int round = 0; round < 50; round++) {
      int slot = fixture.reserve(MATCH, 10, 0, 1);
      fixture.events.runFor(100);
      fixture.deactivate(slot, Phase.RELEASED);
      fixture.events.runFor(25);
    }
    assertEquals(1, source.listingCount);
    assertTrue(source.meterRates.size() <= 10, source.meterRates.toString());
    awaitConvergence();
  }

  @Test
  void largeTablesAreAuditedInShortReplies() {
    reservePaths(1100);
    awaitConvergence();
    int meterId = fixture.firstMeterId + 700;
    source.maxListedCount = 0;
    fixture.events.runFor(120_000);
    assertEquals(2, source.listingCount);
    assertTrue(source.maxListedCount <= 256, source.maxListedCount + " entries");

    source.meterRates.put(meterId, 500L);
    FlowRule rule = destination.listRules().get(333);
    destination.rules.put(
        rule.match(), Pipeline.createDropRule(rule.match(), rule.createdRevision()));
    fixture.events.runFor(10_500);
    assertEquals(1000L, source.meterRates.get(meterId));
    fixture.events.runFor(110_000);
    assertEquals(rule, destination.rules.get(rule.match()));
  }

  @Test
  void retriesOfAFullSwitchDoNotDelayOtherCommands() {
    int slot = fixture.reserve(MATCH, 100, 1, 2);
    awaitConvergence();
    limitDestinationTable(1);
    destination.nanosPerCommand = 5 * MILLISECOND;
    reservePaths(1000);
    fixture.events.runFor(15_000);
    for (int bandwidthMbps = 200; bandwidthMbps <= 800; bandwidthMbps *= 2) {
      fixture.resize(slot, bandwidthMbps);
      fixture.events.runFor(1000);
      assertTrue(fixture.records.get(slot).isConfirmed());
    }
  }

  @Test
  void confirmedRulesGetTheEntriesOfAFullTableFirst() {
    reservePaths(4);
    awaitConvergence();
    limitDestinationTable(4);
    Set<FlowRule> confirmedRules = Set.copyOf(destination.listRules());
    List<Integer> refusedSlots = reservePaths(40);
    fixture.events.runFor(1000);
    confirmedRules.forEach(rule -> destination.removeRule(rule.match()));
    fixture.events.runFor(1000);
    assertEquals(confirmedRules, Set.copyOf(destination.listRules()));
    assertFalse(fixture.records.get(refusedSlots.getFirst()).isConfirmed());
  }

  @ParameterizedTest
  @CsvSource({"101, 2000, 0", "101, 100000, 600", "6, 2000, 600"})
  void lowMeterThatAnotherWriterPutsIntoOurRuleIsKept(
      int previousFirstMeterId, long rateKbps, long burstKilobits) {
    fixture.previousFirstMeterId = previousFirstMeterId;
    int slot = fixture.reserve(MATCH, 100, 0, 1);
    awaitConvergence();
    source.meterRates.put(5, rateKbps);
    source.meterBursts.put(5, burstKilobits);
    source.rules.replaceAll((match, rule) ->
        TestRules.createRule(match, rule.createdRevision(), 5, rule.outLabel(), rule.outPort()));
    fixture.assignOwner(0, 2);
    fixture.events.runFor(2000);
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(2000);
    assertEquals(Map.of(5, rateKbps), source.meterRates);
  }
}
