package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;

/** Installation and confirmation of shared rules. Durations are virtual time. */
class SharedSegmentTest {
  private static final int[] ROUTE = {0, 1, 2};

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);
  private final FakeSwitch transit = fixture.getSwitch(1);
  private final FakeSwitch egress = fixture.getSwitch(2);

  SharedSegmentTest() {
    fixture.splitHopSelector = _ -> 0;
  }

  private void awaitConvergence() {
    fixture.connectAll();
    fixture.events.runFor(8000);
    fixture.invariants.checkConverged();
  }

  private List<Integer> countRules() {
    return fixture.switches.stream().map(fake -> fake.listRules().size()).toList();
  }

  private int reservePath(int... route) {
    return fixture.reserve(null, 100, route);
  }

  private void assertNoIngressRule() {
    fixture.events.runFor(500);
    assertEquals(Map.of(), source.rules, "the ingress did not wait");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void furtherPathWritesOnlyItsIngressAndNeedsNoReplyOfAnotherSwitch(int splitHop) {
    fixture.splitHopSelector = _ -> splitHop;
    reservePath(0, 1, 2, 3);
    awaitConvergence();
    int commandCount = fixture.countExecutedCommands();
    transit.setSilent(true);
    int slot = reservePath(0, 1, 2, 3);
    fixture.events.runFor(30);
    assertTrue(fixture.records.get(slot).isConfirmed());
    assertEquals(commandCount + 2, fixture.countExecutedCommands());
  }

  @Test
  void rulesAreInstalledAndConfirmedBeforeTheCommit() {
    fixture.appendReservation(ROUTE);
    fixture.appendReservation(3, 1, 2);
    fixture.events.runFor(50);
    assertEquals(List.of(0, 1, 2, 0, 0), countRules());
    fixture.messageLoss = () -> true;
    fixture.commitAppended();
    awaitConvergence();
    assertEquals(7, fixture.countExecutedCommands());
  }

  @Test
  void ruleIsDeletedOneGracePeriodAfterItsLastPath() {
    int first = reservePath(ROUTE);
    int second = reservePath(3, 1, 2);
    awaitConvergence();
    fixture.deactivate(first, Phase.RELEASED);
    awaitConvergence();
    fixture.deactivate(second, Phase.RELEASED);
    fixture.events.runFor(900);
    assertEquals(List.of(0, 1, 2, 0, 0), countRules());
    awaitConvergence();
  }

  @Test
  void unusedRuleIsDeletedAtOnceIfItsEntryIsNeeded() {
    int first = reservePath(ROUTE);
    awaitConvergence();
    transit.refusal = command -> command instanceof AddRule && !transit.listRules().isEmpty();
    fixture.deactivate(first, Phase.RELEASED);
    fixture.events.runFor(50);
    int second = reservePath(0, 1, 3);
    fixture.events.runFor(100);
    assertTrue(fixture.records.get(second).isConfirmed());
  }

  @Test
  void pathWaitsForItsServiceRule() {
    egress.refusal = command -> command instanceof AddRule add && add.rule().match().label() == 16;
    reservePath(ROUTE);
    assertNoIngressRule();
    egress.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void pathWaitsForTheStaticRulesOfEachSwitchInItsCurrentConnection() {
    reservePath(3, 1, 2);
    awaitConvergence();
    transit.staticRefusal =
        command ->
            command instanceof AddRule add
                && add.rule().priority() == Pipeline.SEGMENT_ENTRY_PRIORITY;
    transit.restart();
    fixture.connectAll();
    fixture.events.runFor(200);
    assertEquals(1, transit.listRules().size());
    reservePath(ROUTE);
    assertNoIngressRule();
    transit.staticRefusal = _ -> false;
    awaitConvergence();
  }

  /** The transit switch confirms, and then {@code fault} precedes the egress's confirmation. */
  private void assertConfirmationEndsWith(Runnable fault) {
    egress.setSilent(true);
    reservePath(ROUTE);
    fixture.events.runFor(50);
    assertEquals(1, transit.listRules().size());
    fault.run();
    fixture.events.runFor(20);
    egress.setSilent(false);
    assertNoIngressRule();
    transit.setSilent(false);
    fixture.getController(2).partitioned = false;
    awaitConvergence();
  }

  @Test
  void confirmationEndsWithItsConnection() {
    assertConfirmationEndsWith(transit::restart);
  }

  @Test
  void confirmationEndsWithItsEpoch() {
    assertConfirmationEndsWith(() -> {
      fixture.getController(2).partitioned = true;
      transit.setSilent(true);
      fixture.assignOwner(transit.index, 3);
    });
  }

  @Test
  void confirmationForAnEarlierPathDoesNotCountAfterAnUnreportedRestart() {
    int first = reservePath(ROUTE);
    fixture.events.runFor(50);
    assertTrue(fixture.records.get(first).isConfirmed());
    fixture.messageLoss = () -> true;
    transit.restart();
    fixture.events.runFor(20);
    fixture.messageLoss = () -> false;
    int second = reservePath(ROUTE);
    fixture.events.runFor(500);
    assertFalse(fixture.records.get(second).isConfirmed(), "the ingress did not wait");
    awaitConvergence();
  }

  @Test
  void confirmationOfAnEarlierRuleWithTheSameLabelDoesNotCount() {
    int first = reservePath(0, 1, 3);
    awaitConvergence();
    FlowRule earlierRule = transit.listRules().getFirst();
    // The owner of the transit switch answers queries, but applies no further entry.
    fixture.getController(2).appliesEntries = false;
    fixture.deactivate(first, Phase.RELEASED);
    fixture.events.runFor(4000);
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    assertEquals(List.of(earlierRule), transit.listRules(), "an early rule took a label in use");
    fixture.commitAppended();
    assertNoIngressRule();
    fixture.getController(2).appliesEntries = true;
    awaitConvergence();
    assertEquals(earlierRule.match(), transit.listRules().getFirst().match());
    assertNotEquals(earlierRule, transit.listRules().getFirst());
  }

  @Test
  void labelThatEndedASegmentIsConfirmedOnlyAfterItsPopRuleIsDeleted() {
    int first = reservePath(3, 1);
    awaitConvergence();
    transit.refusal = command -> !(command instanceof AddRule);
    fixture.deactivate(first, Phase.RELEASED);
    fixture.events.runFor(4000);
    reservePath(ROUTE);
    assertNoIngressRule();
    transit.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void restartedSwitchGetsItsSharedRulesWithoutALogEntry() {
    for (int count = 0; count < 100; count++) {
      reservePath(ROUTE);
    }
    awaitConvergence();
    int entryCount = fixture.log.size();
    transit.executed.clear();
    transit.restart();
    awaitConvergence();
    assertEquals(1, transit.executed.size());
    assertEquals(entryCount, fixture.log.size());
  }

  @Test
  void loggedConfirmationLetsARestartedIngressWriteItsRuleWithoutMessages() {
    reservePath(ROUTE);
    awaitConvergence();
    fixture.messageLoss = () -> true;
    source.restart();
    awaitConvergence();
  }

  @Test
  void onlyThePathsOfARefusedRuleAreUnconfirmed() {
    int first = reservePath(ROUTE);
    int second = reservePath(4, 1, 2);
    int other = reservePath(0, 1, 3);
    awaitConvergence();
    transit.refusal = command -> command instanceof AddRule add && add.rule().outPort() == 3;
    transit.restart();
    fixture.connectAll();
    fixture.events.runFor(500);
    assertEquals(
        List.of(false, false, true),
        List.of(first, second, other).stream()
            .map(fixture.records::get)
            .map(ReservationRecord::isConfirmed)
            .toList());
    transit.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void meterDoesNotRiseWhileTheIngressUsesARetiringPath() {
    int slot = reservePath(ROUTE);
    awaitConvergence();
    fixture.getSwitch(3).setSilent(true);
    fixture.reroute(slot, 200, 0, 3, 2);
    fixture.events.runFor(500);
    assertEquals(100_000, source.meterRates.get(source.listRules().getFirst().meterId()));
    fixture.getSwitch(3).setSilent(false);
    awaitConvergence();
  }

  @Test
  void moveOntoTheSameSegmentsChangesOnlyTheMeter() {
    int slot = reservePath(ROUTE);
    awaitConvergence();
    int commandCount = fixture.countExecutedCommands();
    fixture.reroute(slot, 200, ROUTE);
    awaitConvergence();
    assertEquals(commandCount + 1, fixture.countExecutedCommands());
  }

  @Test
  void takeoverOfCorrectTablesWritesNothing() {
    fixture.splitHopSelector = links -> links.length - 1;
    reservePath(0, 1, 2, 3);
    reservePath(4, 2, 1);
    awaitConvergence();
    int commandCount = fixture.countExecutedCommands();
    fixture.switches.forEach(fake -> fixture.assignOwner(fake.index, (fake.index + 1) % 3 + 1));
    awaitConvergence();
    assertEquals(commandCount, fixture.countExecutedCommands());
  }
}
