package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.MeterBurst;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.TestRules;

class InstallationTest {
  private static final TrafficMatch MATCH = new TrafficMatch(9, 7, 0, 0, 0x0a010000, 16, 10);

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);

  private void awaitConvergence() {
    fixture.events.runFor(5000);
    fixture.invariants.checkConverged();
  }

  private boolean isSettled(int slot) {
    return fixture.records.get(slot).isConfirmed();
  }

  @Test
  void reservationCostsOneCommandPerRuleAndOneForTheMeter() {
    int slot = fixture.reserve(MATCH, 100, 0, 1, 2, 3);
    fixture.events.runFor(30);
    assertTrue(isSettled(slot), "the unasked confirmations must suffice");
    awaitConvergence();
    assertEquals(5, fixture.countExecutedCommands());
    fixture.deactivate(slot, Phase.RELEASED);
    awaitConvergence();
    assertEquals(10, fixture.countExecutedCommands());
    fixture.switches.forEach(fake -> assertEquals(1, fake.listingCount));
  }

  @Test
  void removedSwitchDoesNotCountAsReconciled() {
    Southbound southbound = fixture.getController(1).southbound;
    fixture.events.runFor(500);
    assertEquals(2, southbound.getReconciledSwitchCount());
    var removal = InventoryChange.newBuilder().addRemovedSwitches(0).build();
    fixture.log.add(controller ->
        controller.applyInventory(InventoryChanges.previewChange(fixture.inventory, removal)));
    fixture.events.runFor(500);
    assertEquals(1, southbound.getReconciledSwitchCount());
  }

  @Test
  void repairAndTakeoverKeepOnlyTheUnusedMetersBelowTheFirstId() {
    fixture.reserve(MATCH, 100, 0, 1);
    awaitConvergence();
    source.meterRates.put(5, 7000L);
    source.meterRates.put(5000, 7000L);
    source.rules.replaceAll(
        (match, rule) -> TestRules.createRule(match, rule.createdRevision(), 5, 5000, 5));
    fixture.assignOwner(0, 2);
    fixture.events.runFor(5000);
    assertEquals(7000L, source.meterRates.remove(5));
    assertFalse(source.meterRates.containsKey(5000));
    awaitConvergence();
  }

  @Test
  void trafficMovesWhileResizesOvertakeEveryMeterCommand() {
    int slot = fixture.reserve(MATCH, 100, 0, 1);
    awaitConvergence();
    source.nanosPerCommand = 30_000_000;
    fixture.reroute(slot, 101, 0, 2, 1);
    for (int bandwidthMbps = 102; bandwidthMbps < 150; bandwidthMbps++) {
      fixture.resize(slot, bandwidthMbps);
      fixture.events.runFor(10);
    }
    assertEquals(3, source.listRules().getFirst().outPort());
    awaitConvergence();
  }

  @Test
  void deletionBacklogOfASaturatedSwitchIsBounded() {
    int commandsPerSecond = 200;
    int pendingCount = 300;
    FakeSwitch egress = fixture.getSwitch(2);
    egress.nanosPerCommand = 1_000_000_000 / commandsPerSecond;
    ArrayDeque<Integer> pendingSlots = new ArrayDeque<>();
    int releaseCount = 0;
    int maxRuleCount = 0;
    for (int step = 0; step < 600; step++) {
      while (!pendingSlots.isEmpty() && isSettled(pendingSlots.element())) {
        fixture.deactivate(pendingSlots.remove(), Phase.RELEASED);
        releaseCount++;
      }
      while (pendingSlots.size() < pendingCount) {
        pendingSlots.add(fixture.reserve(null, 1, 0, 2));
      }
      fixture.events.runFor(100);
      maxRuleCount = Math.max(maxRuleCount, egress.rules.size());
    }
    // Each reservation costs 2 commands, so 60 s suffice for 30 * commandsPerSecond of them.
    String counts = "maxRuleCount " + maxRuleCount + ", releaseCount " + releaseCount;
    assertTrue(releaseCount > 28 * commandsPerSecond, counts);
    assertTrue(maxRuleCount < 6 * commandsPerSecond, counts);
    fixture.events.runFor(5000);
    awaitConvergence();
  }

  @Test
  void resizeOnTheSamePathChangesOnlyTheMeter() {
    int slot = fixture.reserve(null, 100, 0, 1, 2);
    awaitConvergence();
    int commandCount = fixture.countExecutedCommands();
    fixture.resize(slot, 250);
    awaitConvergence();
    assertEquals(commandCount + 1, fixture.countExecutedCommands());
    assertEquals(
        new ControllerMessage.ModifyMeter(fixture.firstMeterId, 250_000, 1250),
        source.executed.getLast());
  }

  @Test
  void moveAtTheSameRateKeepsTheMeter() {
    int slot = fixture.reserve(MATCH, 100, 0, 1, 2);
    awaitConvergence();
    int commandCount = source.executed.size();
    fixture.reroute(slot, 100, 0, 3, 2);
    awaitConvergence();
    assertEquals(commandCount + 1, source.executed.size());
  }

  @Test
  void newIngressOwnerKeepsTheOldRuleUntilTheNewPathIsConfirmed() {
    int slot = fixture.reserve(MATCH, 100, 0, 1, 2);
    awaitConvergence();
    Map<FlowMatch, FlowRule> oldRules = Map.copyOf(source.rules);
    fixture.getSwitch(3).setSilent(true);
    fixture.reroute(slot, 200, 0, 3, 2);
    fixture.events.runFor(200);
    fixture.assignOwner(0, 2);
    fixture.events.runFor(1000);
    assertEquals(oldRules, source.rules);
    assertFalse(isSettled(slot));
    fixture.getSwitch(3).setSilent(false);
    awaitConvergence();
  }

  @Test
  void ingressDoesNotWaitUntilItsRevisionIsVisible() {
    fixture.visibleLimit = fixture.getVisibleIndex();
    fixture.reserve(null, 100, 0, 1);
    awaitConvergence();
    assertEquals(1, source.rules.size());
    assertEquals(1, fixture.getSwitch(1).rules.size());
  }

  @Test
  void lostConfirmationsAreRequestedAgain() {
    fixture.messageLoss = () -> true;
    int slot = fixture.reserve(null, 100, 0, 1, 2);
    fixture.events.runFor(3000);
    assertFalse(isSettled(slot));
    fixture.messageLoss = () -> false;
    awaitConvergence();
  }

  @Test
  void deadHopBlocksOnlyItsOwnReservations() {
    fixture.getSwitch(1).restart();
    int blocked = fixture.reserve(null, 100, 0, 1, 2);
    int healthy = fixture.reserve(null, 100, 0, 3, 2);
    fixture.events.runFor(100);
    assertFalse(isSettled(blocked));
    assertTrue(isSettled(healthy));
    fixture.deactivate(blocked, Phase.RELEASED);
    awaitConvergence();
  }

  @Test
  void releaseCompletesWhileANewReservationWithTheSameMatchIsBlocked() {
    int released = fixture.reserve(MATCH, 100, 0, 1);
    awaitConvergence();
    fixture.getSwitch(3).setSilent(true);
    fixture.deactivate(released, Phase.RELEASED);
    int created = fixture.reserve(MATCH, 50, 0, 3);
    fixture.events.runFor(500);
    assertEquals(Set.of(created), fixture.records.keySet());
    assertEquals(List.of(true), source.listRules().stream().map(FlowRule::isDropRule).toList());
    fixture.getSwitch(3).setSilent(false);
    awaitConvergence();
  }

  @Test
  void refusedRuleIsReportedAndRetriedWithoutBlockingOthers() {
    int refused = fixture.reserve(null, 100, 0, 1, 2);
    long createdRevision = fixture.records.get(refused).createdRevision();
    fixture.getSwitch(1).refusal =
        command ->
            command instanceof AddRule add && add.rule().createdRevision() == createdRevision;
    int accepted = fixture.reserve(null, 100, 0, 1, 2);
    fixture.events.runFor(1000);
    assertFalse(isSettled(refused));
    assertTrue(isSettled(accepted));
    assertEquals(
        Map.of("s1 REFUSED_RULE", "refused a rule with OpenFlow error type 5, code 1"),
        fixture.getController(2).conditions);
    fixture.getSwitch(1).refusal = _ -> false;
    awaitConvergence();
    assertEquals(Map.of(), fixture.getController(2).conditions);
  }

  @Test
  void refusedDeletionOfTheOldPathDoesNotDelayItsRetirementAndIsRetried() {
    int slot = fixture.reserve(MATCH, 100, 0, 1, 2);
    awaitConvergence();
    fixture.getSwitch(1).refusal = _ -> true;
    fixture.reroute(slot, 100, 0, 3, 2);
    fixture.events.runFor(1000);
    assertTrue(isSettled(slot), "the old path must be retired, which frees its bandwidth");
    assertEquals(1, fixture.getSwitch(1).rules.size());
    fixture.getSwitch(1).refusal = _ -> false;
    awaitConvergence();
    assertEquals(0, fixture.getSwitch(1).rules.size());
  }

  @Test
  void releaseAtAnyTimeDuringARerouteLeavesNoRuleOrMeter() {
    for (int delayMillis = 0; delayMillis < 30; delayMillis++) {
      int slot = fixture.reserve(MATCH, 100, 0, 1, 2);
      awaitConvergence();
      fixture.reroute(slot, 100, 0, 3, 4, 2);
      fixture.events.runFor(delayMillis);
      fixture.deactivate(slot, Phase.RELEASED);
      awaitConvergence();
      for (FakeSwitch fake : fixture.switches) {
        assertEquals(
            0, fake.rules.size() + fake.meterRates.size(), "release after " + delayMillis + " ms");
      }
    }
  }

  @Test
  void takeoverOfCorrectTablesWritesNothing() {
    // More records than one task of the scan covers.
    for (int count = 0; count < 9000; count++) {
      fixture.reserve(null, 10, count % 5, (count + 1) % 5);
    }
    awaitConvergence();
    int commandCount = fixture.countExecutedCommands();
    for (int index = 0; index < DataPlaneFixture.SWITCH_COUNT; index++) {
      fixture.assignOwner(index, 3);
    }
    awaitConvergence();
    assertEquals(commandCount, fixture.countExecutedCommands());
    assertEquals(5, fixture.getController(3).southbound.getReconciledSwitchCount());
  }

  @Test
  void reconciliationRepairsDifferencesAndKeepsForeignMeters() {
    fixture.reserve(MATCH, 100, 0, 1, 2);
    awaitConvergence();
    addSurplusRulesAndMeters();
    source.meterRates.putAll(Map.of(101, 7000L, 102, 7000L));
    source.meterBursts.put(102, fixture.meterBurst.computeKilobits(7000));
    corruptTransitRuleAndChangeOwners();
    awaitConvergence();
    assertEquals(Map.of(101, 100_000L, 103, 7000L), source.meterRates);
  }

  @Test
  void reconciliationRepairsRulesAndTheirMetersWhateverTheSettings() {
    fixture.reserve(MATCH, 100, 0, 1, 2);
    awaitConvergence();
    addSurplusRulesAndMeters();
    source.meterRates.putAll(Map.of(101, 7L, 102, 7L));
    corruptTransitRuleAndChangeOwners();
    fixture.events.runFor(5000);
    assertEquals(Map.of(101, 100_000L, 103, 7000L), source.meterRates);
    fixture.invariants.checkConverged();
  }

  /** Meter 102 has an orphan rule, 103 has a foreign rule, and 104 has no rule. */
  private void addSurplusRulesAndMeters() {
    FlowMatch orphanHop = FlowMatch.ofLabel(2, 5000);
    FlowMatch orphanIngress = FlowMatch.ofLabel(0, 600_000);
    source.rules.put(orphanHop, TestRules.createRule(orphanHop, 1, 0, 5001, 3));
    source.rules.put(orphanIngress, TestRules.createRule(orphanIngress, 1, 102, 5002, 3));
    source.meterRates.putAll(Map.of(103, 7000L, 104, 7000L));
    source.meterBursts.put(103, fixture.meterBurst.computeKilobits(7000));
    source.meterBursts.put(104, fixture.meterBurst.computeKilobits(7000));
    source.foreignMeterIds.add(103);
  }

  private void corruptTransitRuleAndChangeOwners() {
    fixture.getSwitch(1).rules.replaceAll((match, _) -> TestRules.createRule(match, 1, 0, 0, 5));
    fixture.assignOwner(1, 1);
    fixture.events.runFor(100);
    fixture.assignOwner(0, 2);
  }

  @Test
  void meterBelowTheFirstIdIsReplaced() {
    fixture.previousFirstMeterId = 1;
    int slot = fixture.reserve(MATCH, 100, 0, 1);
    awaitConvergence();
    source.rules.replaceAll((match, rule) ->
        TestRules.createRule(match, rule.createdRevision(), 1, rule.outLabel(), rule.outPort()));
    source.meterRates.put(1, source.meterRates.remove(fixture.firstMeterId));
    fixture.assignOwner(0, 2);
    fixture.events.runFor(2000);
    assertEquals(Map.of(fixture.firstMeterId, 100_000L), source.meterRates);
    awaitConvergence();
    fixture.deactivate(slot, Phase.RELEASED);
    awaitConvergence();
    assertEquals(Map.of(), source.meterRates);
  }

  @Test
  void clusterWhoseFirstMeterIdIsOneDeletesUnusedLowMetersAndReusesTheirIds() {
    DataPlaneFixture upgraded = DataPlaneFixture.start(SeededBug.NONE, 1, MeterBurst.DEFAULT);
    FakeSwitch ingress = upgraded.getSwitch(0);
    ingress.meterRates.putAll(Map.of(1, 7000L, 2, 1500L, 3, 7000L, 100, 7000L, 101, 7000L));
    ingress.foreignMeterIds.add(3);
    upgraded.assignOwner(0, 2);
    upgraded.events.runFor(2000);
    assertEquals(Map.of(3, 7000L), ingress.meterRates);
    upgraded.reserve(MATCH, 100, 0, 1);
    upgraded.events.runFor(100);
    assertEquals(Map.of(1, 100_000L, 3, 7000L), ingress.meterRates);
  }

  @Test
  void meterCreatedByAnotherWriterIsNoticedThroughItsError() {
    source.meterRates.put(101, 7L);
    source.foreignMeterIds.add(101);
    fixture.reserve(null, 100, 0, 1);
    awaitConvergence();
    assertEquals(Map.of(101, 7L, 102, 100_000L), source.meterRates);
  }

  @Test
  void rulesDeletedByAnotherWriterAreAddedAgain() {
    fixture.reserve(MATCH, 100, 0, 1, 2);
    fixture.reserve(null, 100, 3, 0, 2);
    awaitConvergence();
    for (FlowMatch match : List.copyOf(source.rules.keySet())) {
      source.removeRule(match);
    }
    awaitConvergence();
  }

  @Test
  void auditFindsADeletedMeterAndIsQuietOtherwise() {
    fixture.reserve(MATCH, 100, 0, 1, 2);
    fixture.events.runFor(30_000);
    assertEquals(1, source.listingCount);
    source.meterRates.clear();
    source.rules.clear();
    fixture.events.runFor(10_000);
    awaitConvergence();
  }

  /** After each pause, the reply to the inspection of the meter directly precedes a tick. */
  @Test
  void auditDoesNotMistakeAnUnconfirmedRateChangeForADifference() {
    int[] slots = IntStream.range(0, 600).map(_ -> fixture.reserve(null, 100, 0, 1)).toArray();
    awaitConvergence();
    PausableScheduler scheduler = fixture.getController(1).scheduler;
    source.messageLoss =
        message -> {
          if (message instanceof ControllerMessage.ReadMeterStatistics) {
            fixture.events.schedule(0, () -> scheduler.setPaused(true));
          }
          return false;
        };
    for (int slot : slots) {
      fixture.resize(slot, 50);
      fixture.events.runFor(25);
      scheduler.setPaused(false);
      fixture.events.runFor(5);
    }
    assertEquals(1, source.listingCount);
  }

  @Test
  void auditFindsModifiedAndOverwrittenRulesAndIsQuietOtherwise() {
    fixture.reserve(MATCH, 100, 0, 1, 2);
    fixture.events.runFor(200_000);
    // One reconciliation and two audits.
    assertEquals(3, source.listingCount);
    source.rules.replaceAll((match, rule) ->
        TestRules.createRule(match, rule.createdRevision(), rule.meterId(), rule.outLabel(), 5));
    fixture.events.runFor(120_000);
    awaitConvergence();
    // A rule that is overwritten with another cookie is no longer listed.
    fixture.getSwitch(2).rules.clear();
    fixture.events.runFor(120_000);
    awaitConvergence();
  }

  @Test
  void restartedSwitchGetsItsRulesAgain() {
    fixture.reserve(MATCH, 100, 0, 1, 2);
    fixture.reserve(null, 100, 3, 0, 2);
    awaitConvergence();
    source.restart();
    fixture.connectAll();
    awaitConvergence();
  }

  @Test
  void reconciliationKeepsUnusedMetersOfAnotherFormatOrIdRange() {
    int controllerMeterId = 0xfffffffe; // OFPM_CONTROLLER
    Map<Integer, Long> foreignRates =
        Map.of(1, 10_000L, 100, 10_000L, 101, 0L, 102, 1500L, controllerMeterId, 1000L);
    source.meterRates.putAll(foreignRates);
    fixture.assignOwner(0, 2);
    fixture.events.runFor(1000);
    assertEquals(foreignRates, source.meterRates);
    fixture.reserve(MATCH, 100, 0, 1);
    fixture.events.runFor(100);
    assertEquals(100_000L, source.meterRates.get(103));
  }

  @Test
  void oldPathAndMeterOutliveTheIngressChangeAlsoUnderANewOwner() {
    int slot = fixture.reserve(MATCH, 100, 0, 1, 2);
    awaitConvergence();
    fixture.reroute(slot, 200, 0, 3, 2);
    fixture.events.runFor(50);
    assertTrue(isSettled(slot), "the grace period must not delay the retirement");
    fixture.assignOwner(1, 3);
    fixture.events.runFor(900);
    assertEquals(1, fixture.getSwitch(1).rules.size());
    assertEquals(2, fixture.getSwitch(2).rules.size());
    assertEquals(2, source.meterRates.size());
    fixture.events.runFor(500);
    fixture.invariants.checkConverged();
  }

  @Test
  void meterHasTheConfiguredBurst() {
    DataPlaneFixture configured =
        DataPlaneFixture.start(SeededBug.NONE, 1, new MeterBurst(20, 100));
    configured.reserve(null, 1, 0, 1);
    configured.reserve(null, 1000, 0, 1);
    configured.events.runFor(100);
    assertEquals(Map.of(1, 100L, 2, 20_000L), configured.getSwitch(0).meterBursts);
  }
}
