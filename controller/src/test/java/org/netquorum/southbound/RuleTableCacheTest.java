package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.TestRules;

/** One controller owns more rules than its memory holds. */
class RuleTableCacheTest {
  private static final int RECORD_COUNT = 20;

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeController owner = fixture.getController(1);

  RuleTableCacheTest() {
    for (int index = 0; index < RECORD_COUNT; index++) {
      fixture.reserve(null, 100, 0, 1, 2, 3, 4);
    }
    fixture.events.runFor(2000);
    owner.ruleCapacity = RECORD_COUNT + 5;
    for (int index = 0; index < DataPlaneFixture.SWITCH_COUNT; index++) {
      fixture.assignOwner(index, owner.id);
    }
  }

  @Test
  void tablesAreLoadedOneAtATimeWithoutDisturbingRulesOrMonitoring() {
    int commandCount = fixture.countExecutedCommands();
    int listingCount = fixture.getSwitch(4).listingCount;
    fixture.events.runFor(200);
    owner.observations.clear();
    for (int step = 0; step < 200; step++) {
      fixture.events.runFor(100);
      assertTrue(owner.southbound.getReconciledSwitchCount() <= 1);
    }
    assertTrue(fixture.getSwitch(4).listingCount > listingCount);
    assertEquals(commandCount, fixture.countExecutedCommands());
    assertEquals(List.of(), owner.observations);
    owner
        .lastVerifiedNanos
        .values()
        .forEach(nanos -> assertTrue(owner.scheduler.getNanos() - nanos < 300_000_000));
  }

  @Test
  void changesAreInstalledAndAllTablesStayLoadedOnceTheyFit() {
    fixture.events.runFor(3000);
    fixture.reserve(null, 100, 4, 3, 2, 1, 0);
    fixture.reroute(0, 50, 0, 3, 1, 4);
    fixture.events.runFor(30_000);
    fixture.invariants.checkConverged();

    for (int slot = 1; slot < RECORD_COUNT; slot++) {
      fixture.deactivate(slot, Phase.RELEASED);
    }
    fixture.events.runFor(30_000);
    fixture.invariants.checkConverged();
    assertEquals(DataPlaneFixture.SWITCH_COUNT, owner.southbound.getReconciledSwitchCount());
  }

  /** The delays shift the meter's inspection across the period of the rotation. */
  @ParameterizedTest
  @ValueSource(ints = {1, 50, 100, 150, 200, 250, 300, 350, 400})
  void orphanMeterIsDeletedBeforeItsTableIsUnloaded(int replyDelayMillis) {
    FakeSwitch fake = fixture.getSwitch(4);
    fake.replyDelayNanos = replyDelayMillis * 1_000_000L;
    fake.meterRates.put(500, 7000L);
    fake.meterBursts.put(500, fixture.meterBurst.computeKilobits(7000));
    fixture.events.runFor(30_000);
    assertEquals(Map.of(), fake.meterRates);
  }

  @Test
  void surplusRulesAreDeletedInPortionsThatFit() {
    FakeSwitch fake = fixture.getSwitch(4);
    fixture.events.runFor(100);
    for (int label = 100; label < 200; label++) {
      FlowMatch match = FlowMatch.ofLabel(1, label);
      fake.rules.put(match, TestRules.createRule(match, 1, 0, label, 2));
    }
    fixture.getController(2).ruleCapacity = 30;
    fixture.assignOwner(4, 2);
    fixture.events.runFor(1600);
    assertEquals(RECORD_COUNT + 70, fake.rules.size());
    fixture.events.runFor(5000);
    fixture.invariants.checkConverged();
  }
}
