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
import org.netquorum.model.LinkState;
import org.netquorum.model.ReservationRecord;
import org.netquorum.model.SwitchCondition;

/** The reservation "r" is installed on a-x-b, and a-b is a slower, wider alternative. */
class PathReinstallTest {
  private final ScriptedCluster cluster = new ScriptedCluster("a x 10 1", "x b 10 1", "a b 100 5");
  private final ScriptedCluster.Replica owner = cluster.replicas.get(1);
  private final ReservationRecord installed;

  PathReinstallTest() {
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
  void delayedReinstallDoesNotUndoAMove() {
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
  void moveThatATransitSwitchRefusesTakesAnotherPath() {
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    assertConfirmedBookings(0, 10);
    cluster.confirmsIngress = false;
    cluster.setLinkState(0, LinkState.UP);
    cluster.setLinkState(2, LinkState.DOWN);
    cluster.advanceMillis(100);
    cluster.setLinkState(2, LinkState.UP);
    refuseRules("x");
    cluster.advanceMillis(1000);
    assertConfirmedBookings(0, 10);
  }

  /** A switch that refuses a rule within its limit is faulty, and its owner retries the rule. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveThatAFaultyDestinationRefusesKeepsItsPathsAndRevision(boolean isOldPathBroken) {
    cluster.setLinkState(0, LinkState.DOWN);
    cluster.advanceMillis(100);
    cluster.setLinkState(0, isOldPathBroken ? LinkState.DOWN : LinkState.UP);
    long expectedRevision = getRecord().revision();
    refuseRules("b");
    cluster.advanceMillis(10_000);
    assertEquals(expectedRevision, getRecord().revision());
    assertEquals(2, getRecord().paths().size());
    assertConfirmedBookings(0, 10);
  }
}
