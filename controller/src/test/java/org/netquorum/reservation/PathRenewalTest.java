package org.netquorum.reservation;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.BlockedIngressListener.BlockedIngress;
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;

/** The reservation "r" is installed on a-x-b, and a-b is a slower, wider alternative. */
class PathRenewalTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a x 10 1", "x b 10 1", "a b 100 5");
  private final ScriptedCluster.Replica owner = cluster.replicas.get(1);
  private final ReservationRecord installed;

  PathRenewalTest() {
    cluster.await(cluster.reserve(1, "r", "a", "b", 10));
    installed = getRecord();
    cluster.confirmsIngress = false;
  }

  private ReservationRecord getRecord() {
    return cluster.getState().findRecord("r");
  }

  private void reportMissingRule(long pathRevision) {
    owner.manager.getMissingRuleListener().onRuleMissing(installed.slot(), pathRevision);
    cluster.advanceMillis(50);
  }

  private void refuseRules(String switchId) {
    cluster.linkStates.setCondition(
        cluster.getState().getInventory().findSwitch(switchId), SwitchCondition.REFUSED_RULE);
  }

  private void reportRefusedMove() {
    reportRefusedMove(installed.revision(), /* areHopsConfirmed= */ true);
  }

  private void reportRefusedMove(long installedPathRevision, boolean areHopsConfirmed) {
    refuseRules("b");
    reportBlockedIngress(installedPathRevision, areHopsConfirmed, List.of());
  }

  private void reportBlockedIngress(
      long installedPathRevision, boolean areHopsConfirmed, List<Integer> lostHops) {
    owner
        .manager
        .getBlockedIngressListener()
        .onBlockedIngressChanged(
            installed.slot(),
            new BlockedIngress(getRecord(), installedPathRevision, areHopsConfirmed, lostHops));
    cluster.advanceMillis(1000);
  }

  private void assertConfirmedBookings(long transitMbps, long directMbps) {
    cluster.confirmsIngress = true;
    cluster.advanceMillis(100);
    assertTrue(getRecord().isConfirmed());
    assertEquals(
        List.of(transitMbps, directMbps),
        List.of(cluster.getBookedMbps(0), cluster.getBookedMbps(2)));
  }

  @Test
  void missingRuleUnconfirmsItsPathOnceAndKeepsItsLabels() throws IOException {
    reportMissingRule(installed.revision());
    long revision = getRecord().revision();
    assertTrue(revision > installed.revision());
    reportMissingRule(installed.revision());
    reportMissingRule(revision);
    cluster.reloadSnapshots();
    assertEquals(revision, getRecord().revision());
    assertFalse(getRecord().isConfirmed());
    assertArrayEquals(installed.getCurrentPath().labels(), getRecord().getCurrentPath().labels());
    assertConfirmedBookings(10, 0);
  }

  @Test
  void pathLeavesATransitSwitchThatRefusesItsLostRule() {
    refuseRules("x");
    reportMissingRule(installed.revision());
    assertConfirmedBookings(0, 10);
  }

  @Test
  void delayedRenewalDoesNotUndoAMove() {
    owner.withholdsProposals = true;
    reportMissingRule(installed.revision());
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    long expectedRevision = getRecord().revision();
    cluster.commit(cluster.withheldProposals.getFirst());
    cluster.advanceMillis(100);
    assertEquals(expectedRevision, getRecord().revision());
    assertConfirmedBookings(0, 10);
  }

  @Test
  void moveThatItsDestinationRefusesReturnsToTheWorkingPath() {
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    cluster.setLinkState(0, LinkState.UP);
    assertEquals(10, cluster.getBookedMbps(2));
    reportRefusedMove();
    assertConfirmedBookings(10, 0);
  }

  @Test
  void refusedMoveReturnsOnceToAWorkingPathThatCrossesAnotherFullTable() {
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    cluster.setLinkState(0, LinkState.UP);
    refuseRules("x");
    reportRefusedMove();
    ReservationRecord renewed = getRecord();
    assertArrayEquals(installed.getCurrentPath().labels(), renewed.getCurrentPath().labels());
    assertEquals(2, renewed.paths().size());
    cluster.advanceMillis(10_000);
    assertEquals(renewed.revision(), getRecord().revision());
    assertConfirmedBookings(10, 0);
  }

  @Test
  void refusedMoveIsTornDownIfTheEarlierPathHasLostItsTransitRule() {
    reportMissingRule(installed.revision());
    long renewedRevision = getRecord().revision();
    refuseRules("x");
    cluster.advanceMillis(1000);
    reportRefusedMove(renewedRevision, /* areHopsConfirmed= */ false);
    assertTeardownAndRestoration(10);
  }

  @Test
  void returnToAPathThatHasLostItsTransitRuleIsTornDown() {
    moveToDirectPath();
    refuseRules("x");
    reportRefusedMove();
    reportRefusedMove(getRecord().revision(), /* areHopsConfirmed= */ false);
    assertTeardownAndRestoration(10);
  }

  @Test
  void refusedResizeIsTornDownIfItsIngressRuleIsLost() {
    cluster.resize("r", 50);
    cluster.advanceMillis(100);
    reportRefusedMove(/* installedPathRevision= */ 0, /* areHopsConfirmed= */ true);
    assertTeardownAndRestoration(50);
  }

  @Test
  void refusedMoveReturnsToTheConfirmedPathIfItsIngressRuleIsLost() {
    moveToDirectPath();
    reportRefusedMove(/* installedPathRevision= */ 0, /* areHopsConfirmed= */ true);
    assertArrayEquals(installed.getCurrentPath().labels(), getRecord().getCurrentPath().labels());
    assertConfirmedBookings(10, 0);
  }

  private void moveToDirectPath() {
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    cluster.setLinkState(0, LinkState.UP);
  }

  private void assertTeardownAndRestoration(long directMbps) {
    assertEquals(ReservationRecord.Phase.DOWN, getRecord().phase());
    cluster.confirmsIngress = true;
    cluster.advanceMillis(3000);
    assertConfirmedBookings(0, directMbps);
  }

  @Test
  void refusedResizeIsTornDownIfItsEarlierPathLosesATransitRule() {
    cluster.resize("r", 50);
    cluster.advanceMillis(100);
    refuseRules("x");
    refuseRules("b");
    reportBlockedIngress(installed.revision(), /* areHopsConfirmed= */ false, List.of(0));
    assertTeardownAndRestoration(50);
  }

  @Test
  void refusedResizeIsNotTornDownIfTheLostRuleIsThatOfTheFullTable() {
    cluster.resize("r", 50);
    cluster.advanceMillis(100);
    refuseRules("x");
    refuseRules("b");
    reportBlockedIngress(installed.revision(), /* areHopsConfirmed= */ false, List.of(0, 1));
    assertEquals(ReservationRecord.Phase.ACTIVE, getRecord().phase());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedResizeIsNotTornDownForAnotherFullTableUnlessItsIngressRuleIsLost(
      boolean isIngressLost) {
    ScriptedCluster diamond = new ScriptedCluster("a x 10 1", "x b 10 1", "a y 100 5", "y b 100 5");
    diamond.await(diamond.reserve(1, "r", "a", "b", 10));
    long installedRevision = diamond.getState().findRecord("r").revision();
    diamond.confirmsIngress = false;
    diamond.resize("r", 50);
    diamond.advanceMillis(100);
    for (String switchId : List.of("x", "y")) {
      diamond.linkStates.setCondition(
          diamond.getState().getInventory().findSwitch(switchId), SwitchCondition.REFUSED_RULE);
    }
    ReservationRecord resized = diamond.getState().findRecord("r");
    diamond
        .replicas
        .get(1)
        .manager
        .getBlockedIngressListener()
        .onBlockedIngressChanged(
            resized.slot(),
            isIngressLost
                ? new BlockedIngress(resized, 0, true, List.of())
                : new BlockedIngress(resized, installedRevision, false, List.of(0)));
    diamond.advanceMillis(3000);
    ReservationRecord actual = diamond.getState().findRecord("r");
    assertEquals(isIngressLost, actual.phase() == ReservationRecord.Phase.DOWN);
    assertEquals(isIngressLost, actual.revision() != resized.revision());
  }

  @Test
  void refusedResizeDoesNotReturnToANarrowerPath() {
    cluster.resize("r", 50);
    cluster.advanceMillis(100);
    reportRefusedMove();
    assertConfirmedBookings(0, 50);
  }
}
