package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;
import static org.netquorum.southbound.openflow.TestRules.PIPELINE;
import static org.netquorum.southbound.openflow.TestRules.createForeignRule;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.TableKind;
import org.netquorum.reservation.state.InventoryChanges;
import org.netquorum.reservation.wire.InventoryChange;
import org.netquorum.southbound.openflow.Action;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.Packet;

/** The static rules that keep unknown labels from the rules of other writers, in virtual time. */
class UnknownLabelTest {
  private static final int ACCESS_PORT = 9;
  private static final int DROP_PRIORITY = Pipeline.MPLS_DROP_PRIORITY;
  private static final FlowRule DEFAULT_RULE = createForeignRule(0, 0, 0, FlowMatch.ANY);
  private static final FlowRule HANDOFF_DEFAULT_RULE = createForeignRule(100, 0, 0, FlowMatch.ANY);
  private static final Action OUTPUT_TO_HOST = new Action.Output(ACCESS_PORT + 1);
  private static final Action OUTPUT_TO_LINK = new Action.Output(2);
  private static final Action PUSH_LABEL = new Action.PushMpls(0x8847);

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch target = fixture.getSwitch(0);

  private static FlowRule createEntryRule(int port) {
    return createForeignRule(0, 39_950, 0, FlowMatch.ANY_MPLS.withInPort(port))
        .withInstructions(List.of(new Instruction.GotoTable(100)));
  }

  private static FlowRule createRule(int table, int priority, FlowMatch match, Action... actions) {
    return createForeignRule(table, priority, 0, match)
        .withInstructions(List.of(new Instruction.ApplyActions(actions)));
  }

  private boolean reachesForeignRule(int inPort, int label) {
    Packet packet = new Packet().setField(Field.IN_PORT, inPort);
    if (label != 0) {
      packet.pushLabel(label);
    }
    return target.tables.model.tracePacket(packet, Lookup.TABLES).rules().stream()
        .map(target.tables::decodeRule)
        .anyMatch(rule -> !rule.isOwn());
  }

  private void assertPrioritiesAfterAudit(Integer... expected) {
    fixture.events.runFor(7000);
    assertEquals(List.of(expected), target.mplsDropPriorities);
  }

  private Map<String, String> getConditions() {
    return fixture.getController(1).conditions;
  }

  private void restartWithRules(FlowRule... rules) {
    target.restart();
    target.foreignRules.addAll(List.of(rules));
    fixture.connectAll();
  }

  private void restartAsOpenVSwitch() {
    target.dialect = Dialect.OPEN_VSWITCH;
    restartWithRules();
  }

  /** Regression test of SECURITY-23: the protection does not wait for a listing. */
  @Test
  void bindingRuleOfAnEarlierReleaseStopsTakingStacksWithoutAGap() {
    int slot = fixture.reserve(null, 100, 0, 1);
    fixture.events.runFor(2000);
    FakeSwitch source = fixture.getSwitch(0);
    int label = fixture.records.get(slot).bindingLabel();
    Packet packet = new Packet().pushLabel(label);
    Packet stack = new Packet().pushLabel(16).pushLabel(label);
    Predicate<Packet> isForwarded =
        sent -> !source.tables.model.tracePacket(sent, Lookup.TABLES).outputs().isEmpty();
    source.revertToLegacyFormat();
    assertTrue(isForwarded.test(stack));
    source.commandListener = () -> assertTrue(isForwarded.test(packet));
    fixture.connectAll();
    fixture.events.runFor(5000);
    assertTrue(isForwarded.test(packet));
    assertFalse(isForwarded.test(stack));
    assertEquals(1, source.listRules().size());
  }

  @Test
  void newForeignRuleNeverGetsAnUnknownLabel() {
    int slot = fixture.reserve(null, 1, 0, 1);
    int label = fixture.records.get(slot).bindingLabel();
    fixture.events.runFor(100);
    fixture.deactivate(slot, Phase.RELEASED);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    for (FlowRule rule :
        List.of(
            createForeignRule(100, 65_535, 0, FlowMatch.ANY),
            createForeignRule(100, 65_535, 0, FlowMatch.ANY_MPLS),
            DEFAULT_RULE,
            createForeignRule(0, 1, 0, FlowMatch.ANY_MPLS),
            createForeignRule(0, 32_768, 0, FlowMatch.ANY_MPLS))) {
      target.foreignRules.add(rule);
      for (int step = 0; step < 70; step++) {
        assertFalse(reachesForeignRule(ACCESS_PORT, label) || reachesForeignRule(1, 16));
        assertTrue(reachesForeignRule(ACCESS_PORT, 0));
        fixture.events.runFor(100);
      }
    }
    fixture.assignOwner(0, 2);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
  }

  @Test
  void dropRuleOutlastsAuditsAndTakeoversAndIsRepaired() {
    fixture.reserve(null, 1, 0, 1);
    target.foreignRules.add(HANDOFF_DEFAULT_RULE);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    target.executedStaticCommands.clear();
    target.listingCount = 0;
    fixture.events.runFor(120_000);
    assertEquals(1, target.listingCount);
    fixture.assignOwner(0, 2);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertEquals(List.of(), target.executedStaticCommands);
    target.mplsDropPriorities.clear();
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    target.mplsDropPriorities.add(7);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
  }

  @Test
  void probeRuleDoesNotOverwriteAForeignRuleWithItsKey() {
    FlowRule rule =
        createForeignRule(0, Pipeline.PROBE_PRIORITY, 5, FlowMatch.ANY.withEthType(0x88b5));
    restartWithRules(rule);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertEquals(List.of(rule), List.copyOf(target.foreignRules));
  }

  @Test
  void firstDropRuleGoesBelowForeignMplsRulesAndRisesWithoutAGap() {
    FlowRule mplsRule = createForeignRule(0, 100, 0, FlowMatch.ofLabel(0, 77));
    FlowRule foreignDropRule =
        createForeignRule(0, 99, 0, FlowMatch.ANY_MPLS.withInPort(5)).withInstructions(List.of());
    restartWithRules(DEFAULT_RULE, mplsRule, foreignDropRule);
    assertPrioritiesAfterAudit(98);
    assertEquals(Set.of(DEFAULT_RULE, mplsRule, foreignDropRule), Set.copyOf(target.foreignRules));
    assertTrue(reachesForeignRule(ACCESS_PORT, 77));
    assertTrue(getConditions().get("s0 FOREIGN_RULE").contains("unknown labels"));
    target.foreignRules.remove(mplsRule);
    for (int step = 0; step < 7000; step++) {
      assertFalse(reachesForeignRule(ACCESS_PORT, 78));
      fixture.events.runFor(1);
    }
    assertEquals(List.of(DROP_PRIORITY), target.mplsDropPriorities);
  }

  /** Release 0.3.0 put the drop rule at 39999. */
  @Test
  void earlierDropRuleStaysInAFullTableUntilItsReplacementIsAccepted() {
    target.restart();
    target.foreignRules.add(DEFAULT_RULE);
    target.mplsDropPriorities.add(39_999);
    target.tables.model.setMaxRuleCount(2);
    fixture.connectAll();
    for (int step = 0; step < 7000; step++) {
      assertFalse(reachesForeignRule(ACCESS_PORT, 78));
      fixture.events.runFor(1);
    }
    assertEquals(List.of(39_999), target.mplsDropPriorities);
    target.tables.model.setMaxRuleCount(
        1 + TableKind.RULES.countStaticEntries(fixture.inventory, 0));
    assertPrioritiesAfterAudit(DROP_PRIORITY);
  }

  @Test
  void handoffRuleYieldsToAForeignRuleOfItsPriority() {
    restartWithRules(DEFAULT_RULE);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertFalse(target.tables.listAllRules().contains(PIPELINE.createHandoffRule()));
    assertEquals(List.of(DEFAULT_RULE), target.foreignRules);
    target.foreignRules.clear();
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertTrue(target.tables.listAllRules().contains(PIPELINE.createHandoffRule()));
  }

  /** OpenFlow leaves the choice between rules of equal priority to the switch. */
  @Test
  void newForeignRuleOfPriorityZeroCompetesWithTheHandoffRuleUntilAnAudit() {
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    target.foreignRules.add(createForeignRule(0, 0, 0, FlowMatch.ANY.withInPort(ACCESS_PORT)));
    expectFailure(
        "MINOR-51",
        "misses the foreign rule",
        () -> assertTrue(reachesForeignRule(ACCESS_PORT, 0), "the packet misses the foreign rule"));
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertTrue(reachesForeignRule(ACCESS_PORT, 0));
  }

  @Test
  void handoffRuleDoesNotOverwriteARuleThatIsAddedAfterTheListing() {
    restartWithRules();
    target.staticRefusal =
        _ -> {
          if (target.foreignRules.isEmpty()) {
            target.foreignRules.add(DEFAULT_RULE);
          }
          return false;
        };
    fixture.events.runFor(1000);
    target.staticRefusal = _ -> false;
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertEquals(List.of(DEFAULT_RULE), target.foreignRules);
  }

  @Test
  void removedSwitchKeepsItsStaticRulesOnlyForTheHandoffTable() {
    target.foreignRules.add(HANDOFF_DEFAULT_RULE);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    var removal = InventoryChange.newBuilder().addRemovedSwitches(0).build();
    fixture.log.add(controller ->
        controller.applyInventory(InventoryChanges.previewChange(fixture.inventory, removal)));
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertTrue(reachesForeignRule(ACCESS_PORT, 0));
    target.foreignRules.clear();
    assertPrioritiesAfterAudit();
    assertEquals(List.of(), target.tables.listAllRules());
  }

  /** Regression test of WRONG-63: the other writer needs no command of the owner. */
  @Test
  void entryRuleWorksAtOnceOnAFullTable() {
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    target.refusal = command -> command instanceof AddRule;
    target.staticRefusal = target.refusal;
    target.foreignRules.addAll(
        List.of(createRule(100, 1, FlowMatch.ANY, OUTPUT_TO_HOST), createEntryRule(ACCESS_PORT)));
    assertTrue(reachesForeignRule(ACCESS_PORT, 77));
    assertFalse(reachesForeignRule(ACCESS_PORT + 1, 77));
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertEquals(Map.of(), getConditions());
  }

  @Test
  void entryRuleOnALinkIsReported() {
    int port = fixture.inventory.getSourcePort(fixture.inventory.getOutgoingLinks(0)[0]);
    target.foreignRules.add(createEntryRule(port));
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertTrue(getConditions().get("s0 FOREIGN_RULE").endsWith("link on port " + port));
  }

  @ParameterizedTest
  @CsvSource({"false, 39900", "false, 39901", "true, 39900", "true, 42000", "true, 60998"})
  void foreignRuleAboveTheDropRuleSendsNoLabelOntoALink(boolean isOpenVSwitch, int priority) {
    if (isOpenVSwitch) {
      restartAsOpenVSwitch();
    }
    int slot = fixture.reserve(null, 1, 0, 1);
    FlowRule rule = createForeignRule(0, priority, 0, FlowMatch.ANY.withInPort(ACCESS_PORT));
    target.foreignRules.add(rule);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertFalse(reachesForeignRule(ACCESS_PORT, 78));
    assertTrue(reachesForeignRule(ACCESS_PORT, 0));
    Packet reserved = new Packet().setField(Field.IN_PORT, ACCESS_PORT + 1);
    reserved.pushLabel(fixture.records.get(slot).bindingLabel());
    assertEquals(1, target.tables.model.tracePacket(reserved, Lookup.TABLES).outputs().size());

    target.executedStaticCommands.clear();
    fixture.assignOwner(0, 2);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    target.executedStaticCommands.removeIf(command ->
        (command instanceof AddRule add && PIPELINE.findSentinelIndex(add.rule().getKey()) >= 0)
            || (command instanceof DeleteRule deletion
                && PIPELINE.findSentinelIndex(deletion.key()) >= 0));
    assertEquals(List.of(), target.executedStaticCommands);

    target.foreignRules.clear();
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertTrue(
        target.tables.listAllRules().stream().noneMatch(own -> own.priority() == priority + 1));
  }

  @Test
  void foreignRuleAboveTheDropRuleKeepsTheLabelsThatItSendsToAHost() {
    restartAsOpenVSwitch();
    target.foreignRules.addAll(
        List.of(
            createRule(0, 42_000, FlowMatch.ANY.withInPort(ACCESS_PORT), OUTPUT_TO_HOST),
            createRule(0, 42_000, FlowMatch.ANY.withInPort(ACCESS_PORT + 1), OUTPUT_TO_LINK)));
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertTrue(reachesForeignRule(ACCESS_PORT, 78));
    assertFalse(reachesForeignRule(ACCESS_PORT + 1, 78));
  }

  @Test
  void foreignRulesThatCanSendLabelsOntoALinkAreReported() {
    FlowRule entryRule = createEntryRule(ACCESS_PORT);
    FlowRule pushRule =
        createForeignRule(100, 7, 0, FlowMatch.ANY.withInPort(ACCESS_PORT))
            .withInstructions(
                List.of(new Instruction.ApplyActions(PUSH_LABEL), new Instruction.GotoTable(101)));
    assertLeak(
        "table 100, priority 7", createRule(100, 7, FlowMatch.ANY, PUSH_LABEL, OUTPUT_TO_LINK));
    assertLeak("table 100, priority 0", entryRule, HANDOFF_DEFAULT_RULE);
    assertLeak(
        null,
        entryRule,
        HANDOFF_DEFAULT_RULE,
        createRule(100, 7, FlowMatch.ANY_MPLS.withInPort(ACCESS_PORT), OUTPUT_TO_HOST));
    assertLeak(
        "table 101, priority 3", pushRule, createRule(101, 3, FlowMatch.ANY, OUTPUT_TO_LINK));
    assertLeak(
        null, pushRule, createRule(101, 3, FlowMatch.ANY, OUTPUT_TO_HOST), HANDOFF_DEFAULT_RULE);
    assertLeak(
        null,
        entryRule,
        createRule(100, 7, FlowMatch.ANY_MPLS, new Action.PopMpls(0x0800), OUTPUT_TO_LINK));
  }

  /** {@code expectedRule} is null if {@code rules} must cause no report. */
  private void assertLeak(String expectedRule, FlowRule... rules) {
    restartWithRules(rules);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertEquals(
        expectedRule == null
            ? null
            : "has a rule of another writer that can send labels onto a link: %s, cookie 0x0"
                .formatted(expectedRule),
        getConditions().get("s0 FOREIGN_RULE"));
  }

  @ParameterizedTest
  @CsvSource({"false, 65535, 0", "false, 42000, 9", "true, 42000, 0", "true, 65000, 9"})
  void foreignRuleWithoutAFilterGetsUnknownLabels(boolean isOpenVSwitch, int priority, int inPort) {
    if (isOpenVSwitch) {
      restartAsOpenVSwitch();
    }
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    target.foreignRules.add(createForeignRule(0, priority, 0, FlowMatch.ANY.withInPort(inPort)));
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertTrue(getConditions().containsKey("s0 FOREIGN_RULE"));
    expectFailure(
        "SECURITY-23",
        "gets the label",
        () -> assertFalse(reachesForeignRule(ACCESS_PORT, 78), "the foreign rule gets the label"));
  }

  /** Regression test of OUTAGE-65. */
  @Test
  void foreignRuleLeavesTheEntryThatATeardownFreesToTheRestoration() {
    int slot = fixture.reserve(null, 1, 1, 0);
    fixture.events.runFor(1000);
    target.foreignRules.add(createForeignRule(0, 5, 0, FlowMatch.ANY));
    target.tables.model.setMaxRuleCount(target.tables.listAllRules().size());
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    fixture.deactivate(slot, Phase.DOWN);
    fixture.events.runFor(5500);
    fixture.reroute(slot, 1, 1, 2, 0);
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertTrue(fixture.records.get(slot).isConfirmed());
    assertEquals(1, target.listRules().size());
  }

  /** SECURITY-863. */
  @Test
  void handoffRuleLeavesTheLastEntryToARefusedDropRule() {
    target.restart();
    target.foreignRules.add(HANDOFF_DEFAULT_RULE);
    target.tables.model.setMaxRuleCount(1);
    fixture.connectAll();
    assertPrioritiesAfterAudit();
    target.staticRefusal =
        command -> command instanceof AddRule add && Pipeline.isMplsDropRule(add.rule());
    target.tables.model.setMaxRuleCount(1000);
    assertPrioritiesAfterAudit();
    assertFalse(reachesForeignRule(ACCESS_PORT, 78));
    target.staticRefusal = _ -> false;
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertTrue(reachesForeignRule(ACCESS_PORT, 0));
  }

  @Test
  void refusedDropRuleIsReportedAndRetriedAndDelaysConfirmations() {
    target.staticRefusal = command -> command instanceof AddRule;
    restartWithRules();
    int slot = fixture.reserve(null, 1, 1, 0);
    assertPrioritiesAfterAudit();
    assertEquals(Set.of("s0 REFUSED_RULE"), getConditions().keySet());
    assertFalse(fixture.records.get(slot).isConfirmed());
    target.staticRefusal = _ -> false;
    assertPrioritiesAfterAudit(DROP_PRIORITY);
    assertEquals(Map.of(), getConditions());
    assertTrue(fixture.records.get(slot).isConfirmed());
  }
}
