package org.netquorum.southbound.foreign;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.southbound.openflow.TestRules.PIPELINE;
import static org.netquorum.southbound.openflow.TestRules.createForeignRule;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.netquorum.southbound.openflow.Action;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.openflow.MatchField;
import org.netquorum.southbound.openflow.Pipeline;

class MovePlanTest {
  private static final int LINK_PORT = 1;
  private static final long DROPPED = -1;
  private static final FlowRule DEFAULT_RULE = createForeignRule(0, 5, 0, FlowMatch.ANY);

  private static MovePlan createPlan(Pipeline pipeline, FlowRule... rules) {
    return MovePlan.create(
        pipeline,
        List.of(rules),
        List.of(),
        port -> port == LINK_PORT,
        /* addsLabelFilters= */ false);
  }

  private static void assertRefused(String expected, FlowRule... rules) {
    List<String> refusalReasons = createPlan(PIPELINE, rules).refusalReasons();
    assertTrue(
        refusalReasons.size() == 1 && refusalReasons.getFirst().contains(expected),
        refusalReasons::toString);
  }

  /** Returns the cookies of all rules that a switch may choose for {@code packet}. */
  private static Set<Long> findOutcomes(List<FlowRule> rules, int table, FlowMatch packet) {
    List<FlowRule> matching =
        rules.stream()
            .filter(rule -> rule.table() == table && rule.match().overlaps(packet))
            .toList();
    int priority = matching.stream().mapToInt(FlowRule::priority).max().orElse(-1);
    return matching.isEmpty()
        ? Set.of(DROPPED)
        : matching.stream()
            .filter(rule -> rule.priority() == priority)
            .flatMap(rule -> followRule(rules, rule, packet).stream())
            .collect(Collectors.toSet());
  }

  private static Set<Long> followRule(List<FlowRule> rules, FlowRule rule, FlowMatch packet) {
    if (rule.isDropRule()) {
      return Set.of(DROPPED);
    }
    return rule.instructions().getFirst() instanceof Instruction.GotoTable(int table)
        ? findOutcomes(rules, table, packet)
        : Set.of(rule.cookie());
  }

  /** MPLS rules outrank all others, as release 0.3.0 required. */
  private static List<FlowRule> drawRules(Random random) {
    List<Integer> priorities = new ArrayList<>(IntStream.range(0, 8).boxed().toList());
    Collections.shuffle(priorities, random);
    List<FlowRule> rules = new ArrayList<>();
    for (int priority : priorities.subList(0, 1 + random.nextInt(7))) {
      FlowRule rule =
          switch (random.nextInt(3)) {
            case 0 ->
                createForeignRule(
                    0, priority, priority, FlowMatch.ANY.withInPort(random.nextInt(4)));
            case 1 ->
                createForeignRule(
                    0,
                    priority,
                    priority,
                    new FlowMatch(random.nextInt(4), 0, random.nextInt(3), 0, 0, 0, 0));
            default ->
                createForeignRule(
                    0,
                    100 + priority,
                    priority,
                    FlowMatch.ofLabel(2 + random.nextInt(2), 16).withEthType(0x8847));
          };
      rules.add(random.nextInt(4) == 0 ? rule.withInstructions(List.of()) : rule);
    }
    return rules;
  }

  @Test
  void everyPacketKeepsItsRuleAfterEachStepAlsoUnderANewOwner() {
    for (int seed = 0; seed < 1000; seed++) {
      List<FlowRule> rules = drawRules(new Random(seed));
      List<FlowRule> foreignRules = List.copyOf(rules);
      Map<FlowMatch, Set<Long>> expected = new HashMap<>();
      for (int port = 1; port <= 3; port++) {
        for (int value = 1; value <= 2; value++) {
          FlowMatch ipv4 = new FlowMatch(port, 0, value, 0, 0, 0, 0);
          expected.put(ipv4, findOutcomes(rules, 0, ipv4));
          FlowMatch mpls = FlowMatch.ofLabel(port, 15 + value);
          expected.put(
              mpls,
              findOutcomes(rules.stream().filter(rule -> rule.match().isMpls()).toList(), 0, mpls));
        }
      }
      String context = "seed " + seed;
      Runnable checkPackets =
          () ->
              expected.forEach((packet, outcomes) ->
                  assertEquals(outcomes, findOutcomes(rules, 0, packet), context));
      Runnable reconcile =
          () -> {
            List<FlowRule> staticRules = new ForeignRules(PIPELINE, rules).createTableRules();
            List<FlowRule> inputs = new ForeignRules(PIPELINE, rules).listStaticRuleInputs();
            assertEquals(staticRules, new ForeignRules(PIPELINE, inputs).createTableRules());
            rules.removeIf(FlowRule::isOwn);
            rules.addAll(staticRules);
            checkPackets.run();
          };
      reconcile.run();
      MovePlan plan = createPlan(PIPELINE, rules.toArray(FlowRule[]::new));
      assertEquals(List.of(), plan.refusalReasons());
      for (List<FlowRule> additions : List.of(plan.copies(), plan.entryRules())) {
        for (FlowRule rule : additions) {
          rules.add(rule);
          checkPackets.run();
          reconcile.run();
          assertEquals(
              List.of(), createPlan(PIPELINE, rules.toArray(FlowRule[]::new)).refusalReasons());
        }
      }
      for (FlowRule rule : plan.originals()) {
        rules.remove(rule);
        checkPackets.run();
        reconcile.run();
      }
      assertEquals(
          foreignRules.size(), new ForeignRules(PIPELINE, rules).listHandoffTable().size());
      assertEquals(List.of(), createPlan(PIPELINE, rules.toArray(FlowRule[]::new)).originals());
    }
  }

  @Test
  void largeMoveCanBeRepeatedAfterHalfOfItsDeletions() {
    for (int priorityCount : List.of(1, 4000)) {
      List<FlowRule> rules =
          IntStream.range(0, 4000)
              .mapToObj(index ->
                  createForeignRule(
                      0, 1 + index % priorityCount, 0, FlowMatch.ANY.withInPort(10 + index)))
              .toList();
      MovePlan plan = createPlan(PIPELINE, rules.toArray(FlowRule[]::new));
      List<FlowRule> remaining = new ArrayList<>(plan.originals().subList(2000, 4000));
      remaining.addAll(plan.copies());
      MovePlan repetition = createPlan(PIPELINE, remaining.toArray(FlowRule[]::new));
      assertEquals(List.of(), repetition.refusalReasons());
      assertEquals(2000, repetition.originals().size());
    }
  }

  @Test
  void ruleWhoseBehaviorCannotBePreservedIsNamed() {
    assertRefused("private table", createForeignRule(99, 5, 0, FlowMatch.ANY));
    assertRefused("in_port", createForeignRule(0, 5, 0, FlowMatch.ANY_MPLS));
    assertRefused("in_port", createForeignRule(0, 5, 0, FlowMatch.ofLabel(LINK_PORT, 16)));
    assertRefused("timeout", new FlowRule(0, 5, FlowMatch.ANY, 0, List.of(), 0, 9, 0));
    assertRefused(
        "would lose packets to the rule with table 100, priority 5, cookie 0x7",
        DEFAULT_RULE,
        createForeignRule(100, 5, 7, FlowMatch.ANY.withInPort(3)));
    Action resubmit = new Action.Opaque(ByteString.fromHex("ffff0010000023200001000400000000"));
    assertRefused(
        "returns packets to table 0",
        DEFAULT_RULE.withInstructions(List.of(new Instruction.ApplyActions(resubmit))));
  }

  /** Such a packet keeps its metadata, so the handoff rule need not match it. */
  @Test
  void pipelineThatReturnsPacketsToTableZeroIsRefused() {
    String resubmitFormat = "ffff001000002320000efff8%02x000000";
    String conntrackFormat = "ffff0018000023200023000000000000" + "0000%02x0000000000";
    String cloneFormat = "ffff002000002320002a000000000000" + resubmitFormat;
    for (String format : List.of(resubmitFormat, conntrackFormat, cloneFormat)) {
      FlowRule returning = createRuleWithAction(format.formatted(0));
      assertRefused(
          "table 5, priority 1, cookie 0x0 returns packets to table 0", DEFAULT_RULE, returning);
      assertEquals(List.of(), createPlan(PIPELINE, returning).refusalReasons());
      FlowRule continuing = createRuleWithAction(format.formatted(6));
      assertEquals(List.of(), createPlan(PIPELINE, DEFAULT_RULE, continuing).refusalReasons());
    }
    assertRefused(
        "matches metadata",
        createForeignRule(0, 5, 0, FlowMatch.ANY.withField(MatchField.ofMetadata(1, -1))));
  }

  /** LOSS-660. */
  @Test
  void ruleThatMayLeadBackToTheMovedRulesIsRefused() {
    FlowRule later = createForeignRule(5, 1, 0, FlowMatch.ANY);
    assertRefused(
        "in table 100",
        DEFAULT_RULE,
        later.withInstructions(List.of(new Instruction.GotoTable(100))));
    Instruction tableOutput = new Instruction.ApplyActions(new Action.Output(0xfffffff9));
    assertRefused("table 0", DEFAULT_RULE, later.withInstructions(List.of(tableOutput)));
    assertRefused("table 0", DEFAULT_RULE.withInstructions(List.of(tableOutput)));
    assertRefused(
        "unknown", DEFAULT_RULE, createRuleWithAction("ffff00100000232000ff000000000000"));
    assertRefused(
        "unknown", DEFAULT_RULE, createRuleWithAction("ffff0010000012340002000000000000"));
    String learnFormat = "ffff0020000023200010" + "00".repeat(16) + "%02x0000000000";
    assertRefused("table 0", DEFAULT_RULE, createRuleWithAction(learnFormat.formatted(0)));
    FlowRule learning = createRuleWithAction(learnFormat.formatted(6));
    assertEquals(List.of(), createPlan(PIPELINE, DEFAULT_RULE, learning).refusalReasons());
    assertRefused("state", DEFAULT_RULE.withInstructions(learning.instructions()));

    FlowRule resubmitting = createRuleWithAction("ffff0010000023200001000400000000");
    assertEquals(List.of(), createPlan(PIPELINE, DEFAULT_RULE, resubmitting).refusalReasons());
    assertRefused(
        "in table 100",
        DEFAULT_RULE,
        createForeignRule(100, 1, 0, FlowMatch.ANY).withInstructions(resubmitting.instructions()));
  }

  /** LOSS-660. */
  @Test
  void ruleAboveTheDropRuleKeepsItsMplsPackets() {
    FlowRule crossConnect = createForeignRule(0, 45_000, 7, FlowMatch.ANY.withInPort(2));
    List<FlowRule> staticRules = new ForeignRules(PIPELINE, List.of()).createTableRules();
    MovePlan plan = createPlan(PIPELINE, crossConnect);
    assertEquals(List.of(), plan.refusalReasons());
    assertEquals(
        Set.of(7L), findOutcomes(plan.applyAdditions(staticRules), 0, FlowMatch.ofLabel(2, 16)));
    assertRefused("in_port", createForeignRule(0, 45_000, 7, FlowMatch.ANY));
    assertRefused("would get the packets", DEFAULT_RULE, plan.entryRules().getFirst());
  }

  /** LOSS-660. */
  @Test
  void vlanActionThatOpenVSwitchMayListInexactlyIsRefused() {
    Pipeline openVSwitch = new Pipeline(Dialect.OPEN_VSWITCH, 100);
    for (Action action : List.of(Action.PUSH_VLAN, Action.POP_VLAN)) {
      List<Instruction> instructions = List.of(new Instruction.ApplyActions(action));
      FlowRule rule = DEFAULT_RULE.withInstructions(instructions);
      assertEquals(1, createPlan(openVSwitch, rule).refusalReasons().size());
      assertEquals(List.of(), createPlan(PIPELINE, rule).refusalReasons());
      FlowRule tagged =
          createForeignRule(0, 5, 0, FlowMatch.ofEthernet(2, 7)).withInstructions(instructions);
      assertEquals(List.of(), createPlan(openVSwitch, tagged).refusalReasons());
    }
  }

  /** LOSS-772. */
  @Test
  void ruleAboveAHostFilterGetsAnEntryRuleOrIsRefused() {
    Pipeline openVSwitch = new Pipeline(Dialect.OPEN_VSWITCH, 100);
    FlowRule aboveFilters = createForeignRule(0, 36_000, 0, FlowMatch.ANY.withInPort(10));
    FlowRule exemption =
        aboveFilters.withPriority(34_950).withInstructions(List.of(new Instruction.GotoTable(100)));
    MovePlan plan = createPlan(openVSwitch, aboveFilters);
    assertEquals(List.of(), plan.refusalReasons());
    assertEquals(List.of(exemption), plan.entryRules());
    MovePlan lowPlan = createPlan(openVSwitch, aboveFilters.withPriority(32_768));
    assertEquals(List.of(), lowPlan.refusalReasons());
    assertEquals(List.of(), lowPlan.entryRules());
    for (FlowRule refused :
        List.of(
            createForeignRule(0, 36_000, 0, FlowMatch.ANY), aboveFilters.withPriority(34_950))) {
      assertTrue(
          createPlan(openVSwitch, refused).refusalReasons().getFirst().contains("host filter"));
    }
    assertRefused("entry rule", DEFAULT_RULE, exemption);
  }

  /** LOSS-772. */
  @Test
  void cloneIsNotMoved() {
    FlowRule cloning =
        createRuleWithAction("ffff001800002320002a000000000000" + "0011000881000000");
    assertRefused("clone", DEFAULT_RULE.withInstructions(cloning.instructions()));
  }

  private static FlowRule createRuleWithAction(String hexEncoding) {
    Action action = new Action.Opaque(ByteString.fromHex(hexEncoding));
    return createForeignRule(5, 1, 0, FlowMatch.ANY)
        .withInstructions(List.of(new Instruction.ApplyActions(action)));
  }

  @Test
  void gotoToALowerTableNeedsOpenVSwitch() {
    FlowRule rule = DEFAULT_RULE.withInstructions(List.of(new Instruction.GotoTable(1)));
    assertRefused("continues in table 1", rule);
    Pipeline openVSwitch = new Pipeline(Dialect.OPEN_VSWITCH, 100);
    assertEquals(List.of(), createPlan(openVSwitch, rule).refusalReasons());
    for (int table : List.of(99, 100)) {
      FlowRule other = rule.withInstructions(List.of(new Instruction.GotoTable(table)));
      assertFalse(createPlan(openVSwitch, other).refusalReasons().isEmpty());
    }
    FlowRule higher = rule.withInstructions(List.of(new Instruction.GotoTable(101)));
    assertEquals(
        higher.instructions(), createPlan(PIPELINE, higher).copies().getFirst().instructions());
  }

  @Test
  void rulesBeyondTheLimitOfAReportCountAsMatchingEveryPacket() {
    List<FlowRule> rules = new ArrayList<>();
    for (int port = 1; port <= OverridingRules.MAX_KEY_COUNT; port++) {
      rules.add(createForeignRule(0, 50_000, 0, FlowMatch.ANY.withInPort(port)));
    }
    FlowMatch match = FlowMatch.ofLabel(9999, 16);
    assertFalse(OverridingRules.overridesMatch(OverridingRules.encodeRules(rules), match));
    rules.add(createForeignRule(0, 40_000, 0, FlowMatch.ANY.withInPort(9999)));
    assertTrue(OverridingRules.overridesMatch(OverridingRules.encodeRules(rules), match));
  }
}
