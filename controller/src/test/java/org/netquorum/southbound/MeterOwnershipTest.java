package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.TestRules;

/** Meters that another writer shares, replaces or attaches to our rules, in virtual time. */
class MeterOwnershipTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);
  private final int slot = fixture.reserve(null, 100, 0, 1);

  @BeforeEach
  void awaitConvergence() {
    fixture.events.runFor(3000);
    fixture.invariants.checkConverged();
  }

  private void attachMeterToAllRules(int meterId) {
    source.rules.replaceAll((match, rule) ->
        TestRules.createRule(
            match, rule.createdRevision(), meterId, rule.outLabel(), rule.outPort()));
  }

  private List<Long> listBursts(Integer... meterIds) {
    return Stream.of(meterIds).map(id -> source.meterBursts.getOrDefault(id, 0L)).toList();
  }

  /** The owner lists foreign rules at most 5 s after their number has changed. */
  private void awaitAudit() {
    fixture.events.runFor(5500);
    awaitConvergence();
  }

  @Test
  void releasedMeterStaysAndIsReportedAsLongAsAForeignRuleUsesIt() {
    source.foreignMeterIds.add(101);
    awaitAudit();
    assertTrue(fixture.getController(1).conditions.get("s0 FOREIGN_RULE").contains("meter 101"));
    fixture.deactivate(slot, Phase.RELEASED);
    awaitConvergence();
    fixture.reserve(null, 5, 0, 1);
    awaitConvergence();
    assertEquals(Map.of(101, 100_000L, 102, 5000L), source.meterRates);
    source.foreignMeterIds.clear();
    awaitAudit();
    assertEquals(Map.of(102, 5000L), source.meterRates);
    assertEquals(Map.of(), fixture.getController(1).conditions);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 900})
  void releaseKeepsTheMeterOfAForeignRuleThatIsNotListedYet(int delayMillis) {
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(delayMillis);
    source.foreignMeterIds.add(101);
    fixture.events.runFor(500);
    fixture.reserve(null, 5, 0, 1);
    fixture.events.runFor(1000);
    assertEquals(Map.of(101, 100_000L, 102, 5000L), source.meterRates);
    source.foreignMeterIds.clear();
    awaitAudit();
    assertEquals(Map.of(102, 5000L), source.meterRates);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resizeLeavesASharedMeterToTheForeignRule(boolean isListed) {
    source.foreignMeterIds.add(101);
    if (isListed) {
      awaitAudit();
    }
    fixture.resize(slot, 20);
    fixture.events.runFor(50);
    assertTrue(fixture.records.get(slot).isConfirmed());
    awaitConvergence();
    assertEquals(Map.of(101, 100_000L, 102, 20_000L), source.meterRates);
  }

  @Test
  void releaseKeepsTheRuleOfAnotherReservationThatWasGivenItsMeter() {
    fixture.reserve(null, 100, 0, 1);
    awaitConvergence();
    attachMeterToAllRules(101);
    fixture.assignOwner(0, 2);
    fixture.events.runFor(100);
    fixture.deactivate(slot, Phase.RELEASED);
    awaitConvergence();
  }

  @ParameterizedTest
  @CsvSource({"100, 10, true", "100, 10, false", "100, 3, true", "20, 10, true"})
  void rulesThatShareAMeterGetOneEach(long otherMbps, int meterLimit, boolean changesOwner) {
    fixture.reserve(null, otherMbps, 0, 1);
    fixture.reserve(null, otherMbps, 0, 1);
    awaitConvergence();
    source.refusal =
        command -> command instanceof AddMeter && source.meterRates.size() >= meterLimit;
    attachMeterToAllRules(102);
    if (changesOwner) {
      fixture.assignOwner(0, 2);
    }
    fixture.events.runFor(changesOwner ? 5000 : 125_000);
    assertEquals(3, source.listRules().stream().map(FlowRule::meterId).distinct().count());
    assertEquals(3, source.meterRates.size());
    awaitConvergence();
  }

  @ParameterizedTest
  @CsvSource({"true, 100000", "false, 1000", "false, 200000"})
  void ruleWhoseMoveIsBlockedGetsItsOwnRateBack(boolean sharesMeter, long rateKbps) {
    int otherSlot = fixture.reserve(null, 100, 0, 1);
    awaitConvergence();
    fixture.getSwitch(2).refusal = command -> command instanceof AddRule;
    fixture.reroute(slot, 200, 0, 2, 1);
    fixture.reroute(otherSlot, 200, 0, 2, 1);
    fixture.events.runFor(1000);
    source.meterRates.put(101, rateKbps);
    if (sharesMeter) {
      attachMeterToAllRules(101);
    }
    fixture.events.runFor(125_000);
    assertEquals(
        List.of(100_000L, 100_000L),
        source.listRules().stream()
            .map(FlowRule::meterId)
            .distinct()
            .map(source.meterRates::get)
            .toList());
    source.executed.clear();
    fixture.events.runFor(10_000);
    assertEquals(List.of(), source.executed);
    fixture.getSwitch(2).refusal = _ -> false;
    fixture.events.runFor(5000);
    awaitConvergence();
  }

  /** A meter without a burst is that of release 0.1.0 (MINOR-18). */
  @ParameterizedTest
  @CsvSource({"0, 0", "2000, 0", "2500, 600", "100000, 9000"})
  void takeoverDeletesExactlyTheUnusedMetersOfTheRange(long rateKbps, long burstKilobits) {
    for (int meterId : List.of(100, 500, 501)) {
      source.meterRates.put(meterId, rateKbps);
      source.meterBursts.put(meterId, burstKilobits);
    }
    source.foreignMeterIds.add(501);
    fixture.assignOwner(0, 2);
    fixture.events.runFor(125_000);
    assertEquals(Map.of(100, rateKbps, 101, 100_000L, 501, rateKbps), source.meterRates);
    assertEquals(List.of(burstKilobits, 600L, burstKilobits), listBursts(100, 101, 501));
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, true",
    "0, 0, false",
    "2000, 0, true",
    "2500, 600, true",
    "100000, 9000, true",
    "100000, 9000, false"
  })
  void foreignMeterThatAnotherWriterPutsIntoOurRuleIsKept(
      long rateKbps, long burstKilobits, boolean changesOwner) {
    for (int meterId : List.of(50, 500)) {
      source.meterRates.put(meterId, rateKbps);
      source.meterBursts.put(meterId, burstKilobits);
    }
    source.foreignMeterIds.add(500);
    for (int meterId : List.of(50, 500)) {
      attachMeterToAllRules(meterId);
      if (changesOwner) {
        fixture.assignOwner(0, meterId == 50 ? 2 : 3);
      }
      fixture.events.runFor(125_000);
      assertEquals(
          Map.of(50, rateKbps, source.listRules().getFirst().meterId(), 100_000L, 500, rateKbps),
          source.meterRates);
    }
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(2000);
    assertEquals(Map.of(50, rateKbps, 500, rateKbps), source.meterRates);
    assertEquals(List.of(burstKilobits, burstKilobits), listBursts(50, 500));
  }

  @Test
  void unusedMeterAndMeterOfAnOrphanRuleWithAnEarlierBurstAreDeleted() {
    List.copyOf(source.connections).forEach(FakeSwitch.Connection::close);
    source.rules.replaceAll((match, rule) ->
        TestRules.createRule(match, 1, rule.meterId(), rule.outLabel(), rule.outPort()));
    source.meterRates.put(102, 10_000L);
    source.meterBursts.putAll(Map.of(101, 9000L, 102, 900L));
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.connectAll();
    awaitConvergence();
    assertEquals(Map.of(), source.meterRates);
  }

  @Test
  void meterThatWasSharedAtATakeoverIsDeletedByAReconciliationAfterItsLastRule() {
    source.foreignMeterIds.add(101);
    fixture.assignOwner(0, 2);
    awaitConvergence();
    source.foreignMeterIds.clear();
    fixture.assignOwner(0, 3);
    awaitConvergence();
    assertEquals(Map.of(102, 100_000L), source.meterRates);
  }

  @Test
  void takeoverAfterTheFirstCommandOfAConversionLeavesNoLegacyMeter() {
    source.revertToLegacyFormat();
    source.commandListener =
        () -> List.copyOf(source.connections).forEach(FakeSwitch.Connection::close);
    fixture.connectAll();
    fixture.events.runFor(1000);
    source.commandListener = () -> {};
    fixture.assignOwner(0, 2);
    fixture.events.runFor(100);
    fixture.connectAll();
    awaitConvergence();
    assertEquals(Map.of(101, 600L), source.meterBursts);
  }

  /** Regression test of MINOR-35. */
  @Test
  void meterThatWasSharedAtATakeoverIsDeletedAfterItsLastRuleWithoutAnotherTakeover() {
    source.foreignMeterIds.add(101);
    fixture.assignOwner(0, 2);
    awaitConvergence();
    source.foreignMeterIds.clear();
    awaitAudit();
    assertEquals(Map.of(102, 100_000L), source.meterRates);
  }

  /** Regression test of MINOR-30. */
  @Test
  void meterWithTheBurstOfAnEarlierConfigurationIsConvertedInPlace() {
    source.meterBursts.put(101, 9000L);
    fixture.assignOwner(0, 2);
    awaitConvergence();
    assertEquals(Map.of(101, 600L), source.meterBursts);
  }
}
