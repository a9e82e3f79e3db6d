package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.FlowRule;

/** Confirmed paths keep their table entries, and a path that lacks one is not confirmed. */
class FullTableTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);

  private static TrafficMatch createMatch(int inPort, int vlan) {
    return new TrafficMatch(inPort, vlan, 0, 0, 0, 0, 10);
  }

  private static void limitTable(FakeSwitch target, int ruleCount) {
    target.refusal =
        command ->
            command instanceof AddRule add
                && !target.rules.containsKey(add.rule().match())
                && target.rules.size() >= ruleCount;
  }

  private void restartSwitch(FakeSwitch target) {
    target.restart();
    fixture.connectAll();
    fixture.events.runFor(200);
  }

  private void awaitConvergence() {
    fixture.events.runFor(8000);
    fixture.invariants.checkConverged();
  }

  private Set<Long> collectSettledCookies() {
    return fixture.records.values().stream()
        .filter(ReservationRecord::isConfirmed)
        .map(ReservationRecord::createdRevision)
        .collect(Collectors.toSet());
  }

  private static Set<Long> collectForwardingCookies(FakeSwitch target) {
    return target.listRules().stream()
        .filter(rule -> !rule.isDropRule())
        .map(FlowRule::createdRevision)
        .collect(Collectors.toSet());
  }

  private void assertRestartKeepsConfirmedRules(int expectedCount) {
    fixture.events.runFor(1000);
    Set<Long> expected = collectSettledCookies();
    assertEquals(expectedCount, expected.size());
    restartSwitch(source);
    fixture.events.runFor(5000);
    assertEquals(expected, collectForwardingCookies(source));
    assertEquals(expected, collectSettledCookies());
  }

  @Test
  void confirmedIngressRulesPrecedeRefusedHopRules() {
    for (int count = 0; count < 30; count++) {
      fixture.reserve(null, 1, 0, 1);
    }
    awaitConvergence();
    limitTable(source, 30);
    fixture.reserve(null, 1, 1, 0);
    assertRestartKeepsConfirmedRules(30);
  }

  @Test
  void dropRuleThatAConfirmedRuleAwaitsPrecedesRefusedHopRules() {
    limitTable(fixture.getSwitch(2), 0);
    limitTable(source, 2);
    fixture.reserve(createMatch(9, 0), 1, 0, 1);
    fixture.reserve(createMatch(9, 7), 1, 0, 2);
    fixture.events.runFor(1000);
    fixture.reserve(null, 1, 1, 0);
    assertRestartKeepsConfirmedRules(1);
  }

  @Test
  void confirmedRuleDoesNotAwaitManyRefusedMatchesOfAnotherPort() {
    fixture.reserve(createMatch(9, 0), 1, 0, 1);
    awaitConvergence();
    limitTable(source, 1);
    for (int vlan = 1; vlan <= 300; vlan++) {
      fixture.reserve(createMatch(8, vlan), 1, 0, 1);
    }
    assertRestartKeepsConfirmedRules(1);
  }

  @Test
  void dropRulesThatAConfirmedRuleAwaitsAreWrittenTogether() {
    int slot = fixture.reserve(createMatch(9, 0), 1, 0, 1);
    for (int vlan = 1; vlan <= 300; vlan++) {
      fixture.deactivate(
          fixture.reserve(createMatch(9, vlan), 1, 0, 1), ReservationRecord.Phase.DOWN);
    }
    awaitConvergence();
    restartSwitch(source);
    assertEquals(
        Set.of(fixture.records.get(slot).createdRevision()), collectForwardingCookies(source));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void reinstalledPathGetsAFreeEntryAfterConfirmedPathsAndBeforeNewOnes(int switchIndex) {
    FakeSwitch target = fixture.getSwitch(switchIndex);
    fixture.reserve(null, 1, 0, 1, 2);
    fixture.reserve(createMatch(9, 0), 1, 0, 1, 2);
    fixture.reserve(null, 1, 3, switchIndex);
    awaitConvergence();
    Set<Long> expected = collectSettledCookies();
    limitTable(target, 1);
    for (int count = 0; count < 10; count++) {
      fixture.reserve(null, 1, 4, switchIndex);
    }
    restartSwitch(target);
    Set<Long> confirmed = collectSettledCookies();
    assertEquals(1, confirmed.size());
    restartSwitch(target);
    assertEquals(confirmed, collectSettledCookies());
    limitTable(target, 3);
    restartSwitch(target);
    fixture.events.runFor(2000);
    assertEquals(expected, collectSettledCookies());
    limitTable(target, 14);
    awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void pathsThatASmallerTableRefusesAreUnconfirmedUntilItAcceptsThem(int switchIndex) {
    for (int count = 0; count < 5; count++) {
      fixture.reserve(null, 1, 0, 1, 2);
    }
    awaitConvergence();
    FakeSwitch target = fixture.getSwitch(switchIndex);
    FakeSwitch other = fixture.getSwitch((switchIndex + 1) % 3);
    other.executed.clear();
    limitTable(target, 3);
    restartSwitch(target);
    for (int millis : new int[] {0, 10_000}) {
      fixture.events.runFor(millis);
      assertEquals(3, collectSettledCookies().size());
      assertEquals(collectForwardingCookies(target), collectSettledCookies());
    }
    limitTable(target, 6);
    awaitConvergence();
    assertEquals(List.of(), other.executed);
  }

  /** OUTAGE-64. */
  @Test
  void unusedRulesOfBlockedMovesDisplaceNoConfirmedPathAfterARestart() {
    for (int count = 0; count < 20; count++) {
      fixture.reserve(null, 1, 0, 1, 2);
    }
    awaitConvergence();
    limitTable(fixture.getSwitch(3), 0);
    for (int slot = 0; slot < 10; slot++) {
      fixture.reroute(slot, 2, 0, 3, 2);
    }
    fixture.events.runFor(1000);
    Set<Long> expected = collectSettledCookies();
    assertEquals(10, expected.size());
    limitTable(fixture.getSwitch(2), 20);
    restartSwitch(fixture.getSwitch(2));
    fixture.events.runFor(5000);
    assertEquals(expected, collectSettledCookies());
    assertEquals(20, collectForwardingCookies(fixture.getSwitch(2)).size());
  }

  @Test
  void pathWhoseLostMeterIsRefusedIsUnconfirmed() {
    int slot = fixture.reserve(null, 1, 0, 1);
    awaitConvergence();
    source.refusal = command -> command instanceof AddMeter;
    restartSwitch(source);
    assertFalse(fixture.records.get(slot).isConfirmed());
    source.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void wideMatchIsUnconfirmedWhileItDropsForARefusedNarrowMatch() {
    fixture.reserve(createMatch(9, 0), 1, 0, 1);
    awaitConvergence();
    limitTable(source, 1);
    fixture.reserve(createMatch(9, 7), 1, 0, 2);
    fixture.events.runFor(100);
    assertEquals(Set.of(), collectSettledCookies());
    limitTable(source, 3);
    awaitConvergence();
  }

  @Test
  void legacyRulesStayConfirmedWhileTheirConversionIsRefused() {
    int slot = fixture.reserve(createMatch(9, 0), 1, 0, 1, 2);
    awaitConvergence();
    ReservationRecord expected = fixture.records.get(slot);
    for (FakeSwitch target : fixture.switches) {
      target.revertToLegacyFormat();
      target.refusal = command -> command instanceof AddRule;
    }
    fixture.connectAll();
    fixture.events.runFor(5000);
    assertEquals(expected, fixture.records.get(slot));
  }
}
