package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.SwitchCondition;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.southbound.openflow.TestRules;

/** The drop rule that keeps unknown labels from the rules of other writers, in virtual time. */
class UnknownLabelTest {
  private static final int MPLS = 0x8847;
  private static final FlowRule DEFAULT_RULE = TestRules.createForeignRule(0, 0, 0, FlowMatch.ANY);

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch target = fixture.getSwitch(0);

  private void addForeignRule(int priority, int ethernetType, boolean isDropRule) {
    FlowRule rule =
        TestRules.createForeignRule(0, priority, 0, FlowMatch.ANY.withEthType(ethernetType));
    target.foreignRules.add(isDropRule ? rule.withInstructions(List.of()) : rule);
  }

  private void assertPrioritiesAfterAudit(Integer... expected) {
    fixture.events.runFor(5500);
    assertEquals(Set.of(expected), target.mplsDropPriorities);
  }

  private void assertConditions(SwitchCondition... expected) {
    assertEquals(
        Stream.of(expected).map(condition -> "s0 " + condition).toList(),
        List.copyOf(fixture.getController(1).conditions.keySet()));
  }

  @Test
  void dropRuleExistsOnlyWhileAForeignRuleCanForwardLabels() {
    addForeignRule(100, 0x0800, /* isDropRule= */ false);
    target.foreignRules.add(DEFAULT_RULE.withInstructions(List.of()));
    assertPrioritiesAfterAudit();
    target.foreignRules.add(DEFAULT_RULE);
    assertPrioritiesAfterAudit(39_999);
    assertConditions();
    target.foreignRules.remove(DEFAULT_RULE);
    assertPrioritiesAfterAudit();
  }

  @Test
  void dropRuleOutlastsAuditsAndTakeoversAndIsRepaired() {
    fixture.reserve(null, 1, 0, 1);
    target.foreignRules.add(DEFAULT_RULE);
    assertPrioritiesAfterAudit(39_999);
    target.executed.clear();
    target.listingCount = 0;
    fixture.events.runFor(120_000);
    assertEquals(1, target.listingCount);
    fixture.assignOwner(0, 2);
    assertPrioritiesAfterAudit(39_999);
    assertEquals(List.of(), target.executed);
    target.mplsDropPriorities.clear();
    assertPrioritiesAfterAudit(39_999);
    target.mplsDropPriorities.add(7);
    assertPrioritiesAfterAudit(39_999);
  }

  @Test
  void dropRuleMovesBelowForeignMplsRulesWithoutAGap() {
    target.foreignRules.add(DEFAULT_RULE);
    assertPrioritiesAfterAudit(39_999);
    target.executed.clear();
    addForeignRule(100, MPLS, /* isDropRule= */ false);
    addForeignRule(99, MPLS, /* isDropRule= */ true);
    addForeignRule(1, MPLS, /* isDropRule= */ true);
    assertPrioritiesAfterAudit(98);
    assertEquals(
        List.of(
            new AddRule(Pipeline.createMplsDropRule(98)),
            new DeleteRule(Pipeline.createMplsDropRule(39_999).getKey())),
        target.executed);
    assertConditions();
  }

  /** Asserts a symptom of the known issue SECURITY-23. */
  @Test
  void defaultRuleWithoutAFreePriorityAboveItIsOnlyReported() {
    target.foreignRules.add(DEFAULT_RULE);
    addForeignRule(1, MPLS, /* isDropRule= */ false);
    assertPrioritiesAfterAudit();
    assertConditions(SwitchCondition.FOREIGN_RULE);
  }

  @Test
  void removedSwitchGetsNoDropRule() {
    var removal = InventoryChange.newBuilder().addRemovedSwitches(0).build();
    fixture.log.add(controller ->
        controller.applyInventory(InventoryChanges.previewChange(fixture.inventory, removal)));
    fixture.events.runFor(500);
    target.foreignRules.add(DEFAULT_RULE);
    assertPrioritiesAfterAudit();
  }

  /** Asserts a symptom of the known issue WRONG-63: the drop rule precedes the MPLS rule. */
  @Test
  void fullTableKeepsTheDropRuleAboveAForeignMplsRule() {
    target.foreignRules.add(DEFAULT_RULE);
    assertPrioritiesAfterAudit(39_999);
    target.refusal = command -> command instanceof AddRule;
    addForeignRule(100, MPLS, /* isDropRule= */ false);
    fixture.events.runFor(20_000);
    assertPrioritiesAfterAudit(39_999);
  }

  /** Asserts the symptom of the known issue OUTAGE-65. */
  @Test
  void refusedDropRuleTakesTheEntryThatATeardownFrees() {
    int slot = fixture.reserve(null, 1, 1, 0);
    fixture.events.runFor(100);
    target.refusal =
        command ->
            command instanceof AddRule
                && target.rules.size() + target.mplsDropPriorities.size() > 0;
    target.foreignRules.add(DEFAULT_RULE);
    assertPrioritiesAfterAudit();
    fixture.deactivate(slot, Phase.DOWN);
    fixture.events.runFor(5500); // Covers the deletion and the next retry.
    fixture.reroute(slot, 1, 1, 2, 0);
    assertPrioritiesAfterAudit(39_999);
    assertEquals(List.of(), target.listRules(), "OUTAGE-65 is fixed");
  }

  @Test
  void refusedDropRuleIsReportedAndRetried() {
    target.refusal = command -> command instanceof AddRule;
    target.foreignRules.add(DEFAULT_RULE);
    assertPrioritiesAfterAudit();
    assertConditions(SwitchCondition.REFUSED_REQUEST);
    target.refusal = _ -> false;
    assertPrioritiesAfterAudit(39_999);
    assertConditions();
  }
}
