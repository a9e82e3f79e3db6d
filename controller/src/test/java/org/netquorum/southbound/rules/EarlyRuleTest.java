package org.netquorum.southbound.rules;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.netquorum.reservation.state.BlockWriter;
import org.netquorum.southbound.DataPlaneFixture;
import org.netquorum.southbound.FakeController;
import org.netquorum.southbound.FakeSwitch;
import org.netquorum.southbound.SeededBug;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;

/** Hop rules that are installed before their entry is committed. Durations are virtual time. */
class EarlyRuleTest {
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

  private int getFirstLabel(int sourceIndex, int targetIndex) {
    return DataPlaneFixture.getFirstLabel(fixture.inventory.findLink(sourceIndex, targetIndex + 1));
  }

  /** Appends a block with {@code labels}, whose sequence number commits with the next free ones. */
  private void appendRouteWithLabels(int... labels) {
    long index = fixture.log.size() + 1L;
    fixture.announceBlock(
        index, 0, DataPlaneFixture.toSequence(index), fixture.records.size(), ROUTE, labels);
    fixture.appendEntry(() -> fixture.reserve(null, 100, ROUTE));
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
  void ingressWaitsForTheCommitDespiteEarlyConfirmations() {
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(500);
    assertEquals(Map.of(), source.rules);
    fixture.commitAppended();
    awaitConvergence();
  }

  @Test
  void confirmationOfAnotherInputLabelIsNotAccepted() {
    appendRouteWithLabels(getFirstLabel(0, 1) + 1, getFirstLabel(1, 2));
    fixture.events.runFor(50);
    assertEquals(1, transit.rules.size());
    assertIngressWaitsForTransitSwitch(fixture::commitAppended);
  }

  @Test
  void confirmationOfAnotherOutputLabelIsNotAccepted() {
    appendRouteWithLabels(getFirstLabel(0, 1), getFirstLabel(1, 2) + 1);
    fixture.events.runFor(50);
    assertIngressWaitsForTransitSwitch(fixture::commitAppended);
  }

  @Test
  void confirmationOfAnotherPathIsNotAccepted() {
    fixture.appendReservation(ROUTE, () -> fixture.reserve(null, 100, 0, 1, 3, 2));
    fixture.events.runFor(50);
    assertIngressWaitsForTransitSwitch(fixture::commitAppended);
  }

  @Test
  void earlyRuleDoesNotReplaceACommittedRule() {
    fixture.reserve(null, 100, 0, 1);
    awaitConvergence();
    Map<FlowMatch, FlowRule> expectedRules = Map.copyOf(transit.rules);
    appendRouteWithLabels(getFirstLabel(0, 1), getFirstLabel(1, 2));
    fixture.events.runFor(50);
    assertEquals(expectedRules, transit.rules);
    fixture.commitAppended();
    awaitConvergence();
  }

  @Test
  void committedRuleWaitsUntilTheEarlyRuleOnItsMatchIsDecided() {
    fixture.appendEntry(() -> fixture.reserve(null, 100, 0, 1));
    fixture.appendReservation(ROUTE);
    fixture.events.runFor(50);
    Map<FlowMatch, FlowRule> earlyRules = Map.copyOf(transit.rules);
    fixture.commitAppended(1);
    fixture.events.runFor(500);
    assertEquals(earlyRules, transit.rules);
    assertFalse(fixture.records.get(0).isConfirmed());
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
  void ruleOutlivesItsLogIndexUntilItsSequenceNumberIsApplied() {
    long index = fixture.log.size() + 1L;
    fixture.announceBlock(
        index,
        1,
        DataPlaneFixture.toSequence(index + 1),
        0,
        ROUTE,
        getFirstLabel(0, 1),
        getFirstLabel(1, 2));
    fixture.events.runFor(50);
    // The leader of term 2 commits entries of term 0, which replace that block.
    fixture.commitNoOperation();
    fixture.events.runFor(3000);
    assertEquals(List.of(0, 1, 1, 0, 0), countRules());
    fixture.commitNoOperation();
    awaitConvergence();
    assertEquals(List.of(0, 0, 0, 0, 0), countRules());
  }

  @Test
  void hopsOfAMoveAreInstalledBeforeTheCommit() {
    int slot = fixture.reserve(null, 100, 0, 2);
    awaitConvergence();
    announceMove(slot, fixture.inventory.findLink(1, 3));
    assertEquals(List.of(1, 1, 2, 0, 0), countRules());
    fixture.messageLoss = () -> true;
    fixture.reroute(slot, 100, ROUTE);
    awaitConvergence();
  }

  @Test
  void pathOfAnUnappliedRecordOrLinkGetsNoEarlyRule() {
    int slot = fixture.reserve(null, 100, 0, 2);
    awaitConvergence();
    announceMove(slot + 1, fixture.inventory.findLink(1, 3));
    announceMove(slot, DataPlaneFixture.DIRECTED_LINK_COUNT);
    assertEquals(List.of(1, 0, 1, 0, 0), countRules());
  }

  /**
   * Appends a block that moves {@code slot} to the link from switch 0 to 1 and {@code lastLink}.
   */
  private void announceMove(int slot, int lastLink) {
    long index = fixture.log.size() + 1L;
    BlockWriter writer = new BlockWriter();
    writer.startBlock(DataPlaneFixture.toSequence(index), 0);
    writer.addMove(
        slot,
        100,
        new int[] {fixture.inventory.findLink(0, 2), lastLink},
        new int[] {getFirstLabel(0, 1), getFirstLabel(1, 2)},
        false);
    writer.endDecision();
    fixture.appendedBlocks.add(new DataPlaneFixture.AppendedBlock(index, 0, writer.finishBlock()));
    fixture.events.runFor(50);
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
  void successorAfterTheEntryKeepsTheEarlyRule() {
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
    assertTrue(fixture.records.get(0).isConfirmed());
    awaitConvergence();
    assertEquals(1, transit.executed.size());
  }
}
