package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.netquorum.model.Gate;
import org.netquorum.model.LegRole;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.southbound.openflow.FlowRule;

/** One reservation from switch 0 to 4, over switch 1 with a standby over switch 2. */
class SwitchoverTest {
  private static final int PRIMARY = 1;
  private static final int STANDBY = 2;

  /** One command and its barrier, but no poll and no query. */
  private static final int COMMAND_MILLIS = 5;

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);
  private final FakeController owner = fixture.getController(1);
  private final int slot = fixture.reserve(null, 100, 0, PRIMARY, 4);

  private ReservationRecord getRecord() {
    return fixture.records.get(slot);
  }

  private void installStandby() {
    fixture.protect(slot, 0, STANDBY, 4);
    fixture.events.runFor(500);
    assertTrue(getRecord().isConfirmed());
    assertEquals(PRIMARY, getNextSwitch());
  }

  /** Returns the switch to which the ingress rule outputs. */
  private int getNextSwitch() {
    long createdRevision = getRecord().createdRevision();
    return source.tables.streamRules(createdRevision).mapToInt(FlowRule::outPort).sum() - 1;
  }

  private int getLastLink(int transitSwitch) {
    return fixture.inventory.findLink(transitSwitch, 4 + 1);
  }

  private void reportLink(int transitSwitch, LinkState state) {
    owner.linkStates.setState(getLastLink(transitSwitch), state);
  }

  private void assertNextSwitchAfter(int millis, int expectedSwitch) {
    fixture.events.runFor(millis);
    assertEquals(expectedSwitch, getNextSwitch());
  }

  @Test
  void switchoverIsOneCommandAndNoLogEntry() {
    installStandby();
    int commandCount = fixture.countExecutedCommands();
    int entryCount = fixture.log.size();
    owner.partitioned = true;

    reportLink(PRIMARY, LinkState.DOWN);

    assertNextSwitchAfter(COMMAND_MILLIS, STANDBY);
    assertEquals(commandCount + 1, fixture.countExecutedCommands());
    assertEquals(entryCount, fixture.log.size());
  }

  @Test
  void unconfirmedStandbyTakesNoTrafficAndDelaysOnlyItsOwnLeg() {
    fixture.getSwitch(STANDBY).refusal = _ -> true;
    fixture.protect(slot, 0, STANDBY, 4);
    fixture.events.runFor(500);
    assertFalse(getRecord().isConfirmed());
    assertEquals(getRecord().revision(), getRecord().legs().getFirst().confirmedRevision());

    reportLink(PRIMARY, LinkState.DOWN);
    assertNextSwitchAfter(500, PRIMARY);

    fixture.getSwitch(STANDBY).refusal = _ -> false;
    assertNextSwitchAfter(4000, STANDBY);
    assertTrue(getRecord().isConfirmed());
  }

  @Test
  void standbyThatIsDownTakesTheTrafficOnceItRecovers() {
    installStandby();
    reportLink(STANDBY, LinkState.DOWN);
    reportLink(PRIMARY, LinkState.DOWN);
    assertNextSwitchAfter(500, PRIMARY);

    reportLink(STANDBY, LinkState.UP);
    assertNextSwitchAfter(100, STANDBY);
  }

  @Test
  void lastReportsSufficeToLeaveThePrimaryButNotToReturn() {
    installStandby();
    owner.linkStates.isFresh = false;
    reportLink(PRIMARY, LinkState.DOWN);
    assertNextSwitchAfter(COMMAND_MILLIS, STANDBY);

    reportLink(PRIMARY, LinkState.UP);
    assertNextSwitchAfter(1000, STANDBY);

    owner.linkStates.isFresh = true;
    assertNextSwitchAfter(100, PRIMARY);
  }

  @ParameterizedTest
  @EnumSource(names = {"DAMPED", "SUSPECT", "UNVERIFIED", "UNREACHABLE", "STALE"})
  void doubtfulPrimaryNeitherLosesNorRegainsTheTraffic(LinkState state) {
    installStandby();
    reportLink(PRIMARY, state);
    assertNextSwitchAfter(500, PRIMARY);

    reportLink(PRIMARY, LinkState.DOWN);
    fixture.events.runFor(COMMAND_MILLIS);
    reportLink(PRIMARY, state);
    assertNextSwitchAfter(500, STANDBY);

    reportLink(STANDBY, LinkState.DOWN);
    assertNextSwitchAfter(COMMAND_MILLIS, state.isUncertain() ? STANDBY : PRIMARY);
  }

  @Test
  void returnWaitsUntilARestartedSwitchHoldsTheRulesOfThePrimary() {
    int[] otherSlots =
        IntStream.range(0, 100).map(_ -> fixture.reserve(null, 1, 3, PRIMARY, 4)).toArray();
    installStandby();
    assertTrue(fixture.records.get(otherSlots[99]).isConfirmed());
    reportLink(PRIMARY, LinkState.DOWN);
    assertNextSwitchAfter(COMMAND_MILLIS, STANDBY);
    FakeSwitch transit = fixture.getSwitch(PRIMARY);
    fixture.restartWithCommandRate(transit, 50);

    reportLink(PRIMARY, LinkState.UP);

    fixture.events.runFor(100);
    while (transit.tables.streamRules(getRecord().createdRevision()).findAny().isEmpty()) {
      assertEquals(STANDBY, getNextSwitch());
      fixture.events.runFor(1);
    }
    assertNextSwitchAfter(2000, PRIMARY);
  }

  @Test
  void gatedPrimaryCountsAsDownUntilItsGateIsOpen() {
    installStandby();
    int link = getLastLink(PRIMARY);
    for (Gate.State state : List.of(Gate.State.CLOSING, Gate.State.OPENING)) {
      fixture.log.add(controller -> controller.applyGate(new Gate(link, state, 1)));
      assertNextSwitchAfter(20, STANDBY);
    }
    fixture.log.add(controller -> controller.applyGate(new Gate(link, Gate.State.OPEN, 1)));
    assertNextSwitchAfter(100, PRIMARY);
  }

  @Test
  void switchoverDoesNotWaitForTheVisibilityOfAResize() {
    installStandby();
    fixture.visibleLimit = fixture.getVisibleIndex();
    fixture.resize(slot, 200);
    fixture.events.runFor(100);

    reportLink(PRIMARY, LinkState.DOWN);

    assertNextSwitchAfter(COMMAND_MILLIS, STANDBY);
    assertEquals(List.of(200_000L), List.copyOf(source.meterRates.values()));
  }

  @Test
  void promotionMovesTheIngressRuleWithoutHopConfirmations() {
    installStandby();
    fixture.messageLoss = () -> true;
    int commandCount = fixture.countExecutedCommands();

    fixture.promote(slot);

    assertNextSwitchAfter(20, STANDBY);
    assertEquals(commandCount + 1, fixture.countExecutedCommands());
    fixture.messageLoss = () -> false;
    fixture.events.runFor(3000);
    assertNull(getRecord().findLeg(LegRole.FORWARD_STANDBY));
    fixture.invariants.checkConverged();
  }

  @Test
  void standbyTakesTheTrafficOfAFailedPathUntilItsSuccessorIsConfirmed() {
    installStandby();
    fixture.getSwitch(3).refusal = _ -> true;
    fixture.reroute(slot, 100, 0, 3, 4);
    assertNextSwitchAfter(500, PRIMARY);

    reportLink(PRIMARY, LinkState.DOWN);
    assertNextSwitchAfter(COMMAND_MILLIS, STANDBY);

    fixture.getSwitch(3).refusal = _ -> false;
    assertNextSwitchAfter(4000, 3);
  }

  @Test
  void standbyInUseIsFreedOnlyAfterTheIngressHasLeftIt() {
    installStandby();
    owner.partitioned = true;
    reportLink(PRIMARY, LinkState.DOWN);
    fixture.unprotect(slot);
    assertNextSwitchAfter(500, STANDBY);
    assertEquals(2, DataPlaneFixture.listPaths(getRecord()).size());

    // The next owner has never seen the failure, and learns of the switchover from the switch.
    fixture.assignOwner(0, 2);
    assertNextSwitchAfter(1000, PRIMARY);
    assertEquals(1, DataPlaneFixture.listPaths(getRecord()).size());
  }

  @Test
  void newOwnerWithoutAFreshViewKeepsTheStandby() {
    installStandby();
    reportLink(PRIMARY, LinkState.DOWN);
    fixture.getController(2).linkStates.isFresh = false;
    fixture.events.runFor(COMMAND_MILLIS);

    fixture.assignOwner(0, 2);

    assertNextSwitchAfter(1000, STANDBY);
    owner.linkStates.setState(getLastLink(PRIMARY), LinkState.UP);
    assertNextSwitchAfter(1000, STANDBY);
  }

  @Test
  void restartedIngressGetsTheWorkingPath() {
    installStandby();
    reportLink(PRIMARY, LinkState.DOWN);
    source.restart();
    fixture.connectAll();
    assertNextSwitchAfter(1000, STANDBY);
  }

  @Test
  void switchoverPrecedesTheBacklogOfItsSwitch() {
    installStandby();
    int[] otherSlots = IntStream.range(0, 1000).map(_ -> fixture.reserve(null, 1, 0, 3)).toArray();
    fixture.events.runFor(1000);
    fixture.restartWithCommandRate(source, 1000);
    fixture.events.runFor(5000);
    Arrays.stream(otherSlots).forEach(other -> fixture.reroute(other, 1, 0, 4, 3));
    fixture.events.runFor(100);

    reportLink(PRIMARY, LinkState.DOWN);

    assertNextSwitchAfter(200, STANDBY);
    assertTrue(
        fixture.records.values().stream().filter(ReservationRecord::isConfirmed).count() < 500,
        "the backlog must outlast the switchover");
  }

  @Test
  void releaseAfterASwitchoverRemovesBothPaths() {
    installStandby();
    reportLink(PRIMARY, LinkState.DOWN);
    fixture.events.runFor(COMMAND_MILLIS);

    fixture.deactivate(slot, Phase.RELEASED);

    fixture.events.runFor(3000);
    assertNull(getRecord());
    fixture.invariants.checkConverged();
  }
}
