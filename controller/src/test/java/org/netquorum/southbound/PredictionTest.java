package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;

/** Hop rules that are installed before their entry is committed. Durations are virtual time. */
class PredictionTest {
  private static final int[] ROUTE = {0, 1, 2};

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);
  private final FakeSwitch transit = fixture.getSwitch(1);

  private void awaitConvergence() {
    fixture.events.runFor(5000);
    fixture.invariants.checkConverged();
  }

  private List<Integer> countRules() {
    return fixture.switches.stream().map(fake -> fake.rules.size()).toList();
  }

  /** Commits while the transit switch executes nothing, so only its early confirmation exists. */
  private void assertIngressWaitsForTransitSwitch(Runnable commitAction) {
    transit.setSilent(true);
    commitAction.run();
    fixture.events.runFor(500);
    assertEquals(Map.of(), source.rules);
    transit.setSilent(false);
    awaitConvergence();
  }

  @Test
  void hopsAreInstalledBeforeTheCommitAndTheIngressNeedsNoLaterMessage() {
    fixture.appendReservation(0, 1, 2, 3);
    fixture.appendReservation(0, 1, 2, 4);
    fixture.events.runFor(50);
    assertEquals(List.of(0, 2, 2, 1, 1), countRules());

    fixture.messageLoss = () -> true;
    fixture.commitAppended();
    awaitConvergence();
    assertEquals(10, fixture.countExecutedCommands());
  }

  @Test
  void ingressWaitsForVisibilityDespiteEarlyConfirmations() {
    fixture.visibleLimit = fixture.getVisibleIndex();
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    fixture.commitAppended();
    fixture.events.runFor(500);
    assertEquals(Map.of(), source.rules);
    fixture.visibleLimit = Long.MAX_VALUE;
    awaitConvergence();
  }

  @Test
  void mispredictedInputLabelIsNotAccepted() {
    fixture.appendReservation(new int[] {0, 1}, fixture::commitNoOperation);
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    assertEquals(2, transit.rules.size());
    assertIngressWaitsForTransitSwitch(fixture::commitAppended);
  }

  @Test
  void mispredictedOutputLabelIsNotAccepted() {
    fixture.appendReservation(new int[] {1, 2}, fixture::commitNoOperation);
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    assertIngressWaitsForTransitSwitch(fixture::commitAppended);
  }

  @Test
  void mispredictedPathIsNotAccepted() {
    fixture.appendReservation(ROUTE, () -> fixture.reserve(null, 100, 0, 1, 3, 2));
    fixture.events.runFor(50);
    assertIngressWaitsForTransitSwitch(fixture::commitAppended);
  }

  @Test
  void predictionDoesNotReplaceACommittedRule() {
    fixture.reserve(null, 100, 0, 1);
    awaitConvergence();
    Map<FlowMatch, FlowRule> expectedRules = Map.copyOf(transit.rules);
    fixture.getController(2).rewindLabels();
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    assertEquals(expectedRules, transit.rules);
    fixture.commitAppended();
    awaitConvergence();
  }

  @Test
  void committedRuleWaitsUntilThePredictionOnItsMatchIsDecided() {
    fixture.appendEntry(() -> fixture.reserve(null, 100, 0, 1));
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    Map<FlowMatch, FlowRule> predictedRules = Map.copyOf(transit.rules);
    fixture.commitAppended(1);
    fixture.events.runFor(500);
    assertEquals(predictedRules, transit.rules);
    assertFalse(fixture.records.get(0).isSettled());
    fixture.commitAppended();
    awaitConvergence();
  }

  @Test
  void truncatedRulesAreRemovedAlthoughTheLogNeverReachesTheirIndex() {
    fixture.appendEntry(fixture::commitNoOperation);
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    assertEquals(List.of(0, 1, 1, 0, 0), countRules());
    fixture.startTerm();
    awaitConvergence();
  }

  @Test
  void confirmationOfATruncatedEntryIsNotAcceptedForAnEqualEntryOfALaterTerm() {
    fixture.appendEntry(fixture::commitNoOperation);
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    fixture.startTerm();
    fixture.events.runFor(1400);
    assertEquals(Map.of(), transit.rules);
    assertIngressWaitsForTransitSwitch(() -> fixture.reserve(null, 100, ROUTE));
  }

  @Test
  void confirmationOfAnOwnerThatIsDeposedBeforeTheEntryIsNotAccepted() {
    fixture.appendEntry(() -> fixture.assignOwner(transit.index, 3));
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    assertEquals(1, transit.rules.size());
    fixture.commitAppended(1);
    fixture.events.runFor(1200);
    assertEquals(Map.of(), transit.rules);
    assertIngressWaitsForTransitSwitch(fixture::commitAppended);
  }

  @Test
  void successorAfterTheEntryKeepsThePredictedRule() {
    fixture.appendReservation(ROUTE);
    fixture.appendEntry(() -> fixture.assignOwner(transit.index, 3));
    fixture.events.runFor(50);
    fixture.commitAppended();
    awaitConvergence();
    assertEquals(1, transit.executed.size());
  }

  @Test
  void confirmedRuleSurvivesASnapshotAndAReconnection() {
    FakeController owner = fixture.getController(2);
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    owner.loadSnapshot();
    fixture.events.runFor(100);
    transit.findConnection(owner).close();
    fixture.connectAll();
    fixture.events.runFor(100);
    assertEquals(3, transit.listingCount);
    fixture.commitAppended();
    fixture.events.runFor(30);
    assertTrue(fixture.records.get(0).isSettled());
    awaitConvergence();
    assertEquals(1, transit.executed.size());
  }
}
