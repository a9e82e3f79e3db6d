package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.netquorum.model.Gate;
import org.netquorum.model.GateListener.Report;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.GateRules;

/** What the other switches of a path confirm while one of them is unreachable. */
class UnreachableSwitchTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);

  /** Commits a gate on the link from switch 0 to switch 1, and returns its link. */
  private int commitGate(Gate.State state, long number) {
    int link = fixture.inventory.findLink(0, 2);
    fixture.log.add(controller -> controller.applyGate(new Gate(link, state, number)));
    return link;
  }

  private boolean hasGateRule() {
    return fixture.getSwitch(1).tables.findRule(GateRules.getKey(1)) != null;
  }

  @Test
  void targetReportsItsGateAndNoLaterOwnerUndoesThat() {
    fixture.reserve(null, 100, 0, 1, 2);
    fixture.events.runFor(2000);
    fixture.getSwitch(0).setSilent(true);
    int link = commitGate(Gate.State.CLOSING, 7);
    fixture.events.runFor(1000);
    var expected = List.of(new Report(link, 7, Gate.State.CLOSED));
    assertTrue(hasGateRule());
    assertEquals(expected, fixture.getController(2).gateReports);
    assertEquals(List.of(), fixture.getController(1).gateReports);

    int commandCount = fixture.getSwitch(1).executedStaticCommands.size();
    fixture.assignOwner(1, 3);
    fixture.events.runFor(5000);
    assertEquals(commandCount, fixture.getSwitch(1).executedStaticCommands.size());
    assertEquals(expected, fixture.getController(3).gateReports);

    commitGate(Gate.State.OPENING, 8);
    fixture.events.runFor(200);
    assertFalse(hasGateRule());
    assertEquals(
        new Report(link, 8, Gate.State.OPEN), fixture.getController(3).gateReports.getLast());
  }

  @Test
  void unreachableTargetReportsNothing() {
    fixture.getSwitch(1).setSilent(true);
    commitGate(Gate.State.CLOSING, 7);
    fixture.events.runFor(20_000);
    commitGate(Gate.State.OPENING, 8);
    fixture.events.runFor(20_000);
    assertEquals(List.of(), fixture.getController(2).gateReports);
  }

  @Test
  void sourceDropsARuleOnAGatedLinkUntilTheGateOpens() {
    fixture.reserve(null, 100, 0, 1, 2);
    fixture.reserve(null, 100, 0, 3, 2);
    fixture.events.runFor(2000);
    int link = commitGate(Gate.State.CLOSING, 7);
    fixture.events.runFor(1000);
    assertEquals(List.of(0, 4), listOutPortsOfSource(), "the rule forwards");
    assertEquals(
        List.of(new Report(link, 7, Gate.State.OPENING)), fixture.getController(1).gateReports);

    commitGate(Gate.State.OPEN, 8);
    fixture.events.runFor(5000);
    assertEquals(List.of(2, 4), listOutPortsOfSource());
    fixture.invariants.checkConverged();
  }

  @Test
  void slowSourceReportsAGateOnlyAfterItsLastRule() {
    for (int count = 0; count < 300; count++) {
      fixture.reserve(null, 1, 0, 1, 2);
    }
    fixture.events.runFor(2000);
    fixture.getSwitch(0).nanosPerCommand = 2_000_000;
    commitGate(Gate.State.CLOSING, 7);
    List<Report> reports = fixture.getController(1).gateReports;
    for (int millis = 0; millis < 10_000 && reports.isEmpty(); millis++) {
      fixture.events.runFor(1);
    }
    assertEquals(1, reports.size());
    assertFalse(listOutPortsOfSource().contains(2), "a rule forwards");
  }

  private List<Integer> listOutPortsOfSource() {
    return fixture.getSwitch(0).listRules().stream().map(FlowRule::outPort).sorted().toList();
  }

  /** A restore leaves such a record: unconfirmed, although its ingress rule is in place. */
  @Test
  void listedIngressRuleIsNotConfirmedWithoutItsHops() {
    int slot = fixture.reserve(null, 100, 0, 1, 2);
    fixture.getSwitch(0).commandListener =
        () -> fixture.getSwitch(0).setSilent(!fixture.getSwitch(0).rules.isEmpty());
    fixture.events.runFor(200);
    assertFalse(fixture.getSwitch(0).rules.isEmpty());
    assertFalse(fixture.records.get(slot).isConfirmed());

    fixture.getSwitch(0).commandListener = () -> {};
    fixture.getSwitch(1).restart();
    fixture.assignOwner(0, 3);
    fixture.events.runFor(100);
    fixture.getSwitch(0).setSilent(false);
    fixture.events.runFor(5000);
    assertFalse(fixture.records.get(slot).isConfirmed());

    fixture.connectAll();
    fixture.events.runFor(5000);
    assertTrue(fixture.records.get(slot).isConfirmed());
  }
}
