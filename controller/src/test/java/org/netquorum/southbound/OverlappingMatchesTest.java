package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TrafficMatch;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.TestRules;

/**
 * A wider match never takes the packets of a narrower one. All traffic enters port 9 of switch 0.
 */
class OverlappingMatchesTest {
  private static final int UNTAGGED = 0;

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);
  private final int wide = reserveVlan(UNTAGGED, 0, 2);

  private int reserveVlan(int vlan, int... route) {
    return fixture.reserve(new TrafficMatch(9, vlan, 0, 0, 0, 0, 10), 100, route);
  }

  private void awaitConvergence() {
    fixture.events.runFor(8000);
    fixture.invariants.checkConverged();
  }

  private FlowRule findRule(int vlan) {
    return source.findRule(9, vlan, 0);
  }

  private void assertHandledBy(int slot, int vlan) {
    assertEquals(fixture.records.get(slot).createdRevision(), findRule(vlan).createdRevision());
  }

  @Test
  void downReservationDropsItsPacketsUntilItIsRestoredOrReleased() {
    int narrow = reserveVlan(7, 0, 1);
    awaitConvergence();
    source.commandListener = () -> assertHandledBy(narrow, 7);
    fixture.deactivate(narrow, Phase.DOWN);
    awaitConvergence();
    assertTrue(findRule(7).isDropRule());
    fixture.reroute(narrow, 100, 0, 3, 1);
    awaitConvergence();
    fixture.deactivate(narrow, Phase.DOWN);
    awaitConvergence();

    fixture.deactivate(narrow, Phase.RELEASED);
    source.commandListener =
        () ->
            assertTrue(fixture.records.containsKey(narrow), "retired before its rule was deleted");
    awaitConvergence();
    assertHandledBy(wide, 7);
  }

  @Test
  void wideReservationIsConfirmedOnlyAfterTheRuleOfAReleasedNarrowMatchIsDeleted() {
    int narrow = fixture.reserve(new TrafficMatch(8, 7, 0, 0, 0, 0, 10), 100, 0, 1);
    awaitConvergence();
    source.refusal = command -> command instanceof DeleteRule;
    fixture.deactivate(narrow, Phase.RELEASED);
    int overlapping = fixture.reserve(new TrafficMatch(8, 0, 0, 0, 0, 0, 10), 100, 0, 2);
    int disjoint = fixture.reserve(new TrafficMatch(7, 0, 0, 0, 0, 0, 10), 100, 0, 2);
    fixture.events.runFor(1000);
    assertFalse(fixture.records.get(overlapping).isConfirmed());
    assertTrue(fixture.records.get(disjoint).isConfirmed());
    source.refusal = _ -> false;
    awaitConvergence();
    assertTrue(fixture.records.get(overlapping).isConfirmed());
  }

  @Test
  void laterReleaseOfANarrowMatchDoesNotDelayAResize() {
    int narrow = reserveVlan(7, 0, 1);
    awaitConvergence();
    source.refusal = command -> command instanceof DeleteRule;
    fixture.deactivate(narrow, Phase.RELEASED);
    fixture.resize(wide, 50);
    fixture.events.runFor(1000);
    assertTrue(fixture.records.get(wide).isConfirmed());
    source.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void reservationDropsItsPacketsWhileItsHopsAreUnconfirmed() {
    fixture.getSwitch(1).setSilent(true);
    reserveVlan(7, 0, 1);
    fixture.events.runFor(50);
    assertTrue(findRule(7).isDropRule());
    assertFalse(findRule(UNTAGGED).isDropRule());
    fixture.getSwitch(1).setSilent(false);
    awaitConvergence();
  }

  @Test
  void reservationDropsItsPacketsWhileItsMeterIsRefused() {
    awaitConvergence();
    source.refusal = command -> command instanceof AddMeter;
    reserveVlan(7, 0, 1);
    fixture.events.runFor(50);
    assertTrue(findRule(7).isDropRule());
    source.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void restartedSwitchGetsNarrowRulesBeforeWideRules() {
    // More matches than IngressOrder compares.
    int vlanCount = 300;
    for (int vlan = 1; vlan <= vlanCount; vlan++) {
      int slot = reserveVlan(vlan, 0, 1);
      if (vlan % 2 == 0) {
        fixture.deactivate(slot, Phase.DOWN);
      }
    }
    awaitConvergence();
    source.restart();
    source.commandListener =
        () -> assertTrue(findRule(UNTAGGED) == null || source.rules.size() == vlanCount + 1);
    fixture.events.runFor(8000); // The longest reconnect backoff of Open vSwitch.
    fixture.connectAll();
    awaitConvergence();
  }

  @Test
  void refusedNarrowRuleBlocksOnlyTheMatchesThatOverlapIt() {
    source.refusal = command -> command instanceof AddRule add && add.rule().match().vlan() == 7;
    reserveVlan(7, 0, 1);
    int otherPort = fixture.reserve(new TrafficMatch(8, 0, 0, 0, 0, 0, 10), 100, 0, 2);
    fixture.events.runFor(1000);
    assertTrue(findRule(7).isDropRule());
    assertTrue(fixture.records.get(otherPort).isConfirmed());
    source.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void fullTableDoesNotBlockTheRestorationOfAMatchThatNoRefusedRuleOverlaps() {
    int otherPort = fixture.reserve(new TrafficMatch(8, 0, 0, 0, 0, 0, 10), 100, 0, 2);
    fixture.deactivate(otherPort, Phase.DOWN);
    awaitConvergence();
    source.refusal =
        command -> command instanceof AddRule add && !source.rules.containsKey(add.rule().match());
    // More matches than IngressOrder compares for a new rule.
    for (int vlan = 1; vlan <= 300; vlan++) {
      reserveVlan(vlan, 0, 1);
    }
    fixture.reroute(otherPort, 100, 0, 3, 2);
    fixture.events.runFor(1000);
    assertTrue(fixture.records.get(otherPort).isConfirmed());
  }

  @Test
  void enclosingMatchDropsWhileAFullTableRefusesANarrowMatch() {
    int middle = reserveVlan(7, 0, 1);
    awaitConvergence();
    source.refusal =
        command -> command instanceof AddRule add && !source.rules.containsKey(add.rule().match());
    fixture.reserve(new TrafficMatch(9, 7, 0, 0, 1, 32, 10), 100, 0, 3);
    fixture.events.runFor(50);
    assertTrue(source.findRule(9, 7, 1).isDropRule());
    assertFalse(findRule(UNTAGGED).isDropRule());

    fixture.assignOwner(0, 2);
    source.commandListener = () -> assertTrue(source.findRule(9, 7, 1).isDropRule());
    fixture.events.runFor(1000);
    source.commandListener = () -> {};
    fixture.deactivate(middle, Phase.RELEASED);
    fixture.events.runFor(50);
    assertTrue(source.findRule(9, 7, 1).isDropRule());
    source.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void wideRuleIsNotStoppedAfterItsSwitchHasRecovered() {
    awaitConvergence();
    source.refusal = command -> command instanceof AddRule;
    reserveVlan(7, 0, 1);
    reserveVlan(8, 0, 1);
    fixture.events.runFor(1000);
    source.refusal = _ -> false;
    source.commandListener = () -> assertFalse(findRule(UNTAGGED).isDropRule());
    awaitConvergence();
  }

  @Test
  void continuousNarrowReservesDoNotStarveAnEnclosingMatch() {
    awaitConvergence();
    int middle = -1;
    for (int address = 1; address <= 300; address++) {
      fixture.reserve(new TrafficMatch(9, 7, 0, 0, address, 32, 10), 1, 0, 1);
      middle = address == 20 ? reserveVlan(7, 0, 3) : middle;
      source.nanosPerCommand = 300_000;
      fixture.events.runFor(1);
    }
    assertHandledBy(middle, 7);
    assertTrue(fixture.records.get(middle).isConfirmed());
    awaitConvergence();
  }

  @Test
  void releaseIsUnconfirmedWhileAnEarlierRuleOfItsMatchForwards() {
    int earlier = reserveVlan(7, 0, 1);
    awaitConvergence();
    source.refusal = command -> command instanceof DeleteRule;
    fixture.deactivate(earlier, Phase.RELEASED);
    int later = reserveVlan(7, 0, 3);
    fixture.deactivate(later, Phase.RELEASED);
    fixture.events.runFor(2000);
    assertHandledBy(earlier, 7);
    assertTrue(fixture.records.containsKey(later), "confirmed while its match is forwarded");
    source.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void legacyRulesAreConvertedWithoutAGapAlsoIfTheOwnerChanges() {
    int narrow = reserveVlan(7, 0, 1);
    int down = reserveVlan(8, 0, 1);
    fixture.deactivate(down, Phase.DOWN);
    awaitConvergence();
    List<FlowRule> forwardingRules = List.of(findRule(UNTAGGED), findRule(7));
    source.commandListener =
        () -> {
          for (FlowRule rule : forwardingRules) {
            assertEquals(rule, TestRules.PIPELINE.convertRule(findRule(rule.match().vlan())));
          }
        };
    for (int delayMillis = 0; delayMillis < 40; delayMillis++) {
      fixture.switches.forEach(FakeSwitch::revertToLegacyFormat);
      fixture.connectAll();
      fixture.events.runFor(delayMillis);
      fixture.assignOwner(0, 2 + delayMillis % 2);
      awaitConvergence();
      assertHandledBy(narrow, 7);
      assertHandledBy(down, 8);
      assertEquals(Map.of(101, 600L, 102, 600L), source.meterBursts);
      for (FakeSwitch fake : fixture.switches) {
        fake.listRules().forEach(rule -> assertEquals(TestRules.PIPELINE.convertRule(rule), rule));
      }
    }
  }

  @Test
  void legacyRuleOfAnUnfinishedMoveKeepsItsOldPath() {
    int narrow = reserveVlan(7, 0, 1);
    awaitConvergence();
    FlowRule oldRule = findRule(7);
    source.revertToLegacyFormat();
    fixture.getSwitch(3).setSilent(true);
    fixture.reroute(narrow, 200, 0, 3, 1);
    source.commandListener = () -> assertHandledBy(narrow, 7);
    fixture.connectAll();
    fixture.events.runFor(500);
    assertEquals(oldRule, findRule(7));
    assertEquals(Map.of(), source.legacyRules);
    fixture.getSwitch(3).setSilent(false);
    awaitConvergence();
  }

  @Test
  void legacyRuleInAFullTableIsResizedMovedAndDroppedInPlace() {
    int narrow = reserveVlan(7, 0, 1);
    awaitConvergence();
    source.revertToLegacyFormat();
    source.refusal =
        command ->
            command instanceof AddRule add
                && add.rule().priority() == add.rule().match().getPriority();
    fixture.connectAll();
    fixture.events.runFor(1000);
    for (Runnable change :
        List.<Runnable>of(
            () -> fixture.resize(narrow, 10),
            () -> fixture.reroute(narrow, 20, 0, 3, 1),
            () -> fixture.deactivate(narrow, Phase.DOWN),
            () -> fixture.reroute(narrow, 20, 0, 1))) {
      change.run();
      fixture.events.runFor(8000);
      assertTrue(fixture.records.get(narrow).isConfirmed());
      assertHandledBy(narrow, 7);
    }
    source.refusal = _ -> false;
    awaitConvergence();
  }

  @Test
  void widestMatchGetsADropRuleOnceItsHopsAreOverdue() {
    fixture.getSwitch(2).setSilent(true);
    fixture.events.runFor(250);
    assertTrue(findRule(UNTAGGED).isDropRule());
  }

  @Test
  void wideLegacyRuleIsNotRaisedAboveAnUnconvertedNarrowRule() {
    int narrow = reserveVlan(7, 0, 1);
    awaitConvergence();
    source.revertToLegacyFormat();
    source.refusal = command -> command instanceof AddRule add && add.rule().match().vlan() == 7;
    source.commandListener = () -> assertHandledBy(narrow, 7);
    fixture.connectAll();
    fixture.events.runFor(1000);
    assertEquals(2, source.legacyRules.size());
    source.refusal = _ -> false;
    awaitConvergence();
  }
}
