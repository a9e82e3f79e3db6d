package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.southbound.openflow.TestRules.createForeignRule;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.wire.MoveRequest;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.Packet;

/** The label filters of Open vSwitch follow the foreign rules and their moves, in virtual time. */
class LabelFilterTest {
  private static final int ACCESS_PORT = 9;
  private static final int AUDIT_MILLIS = 7000;
  private static final int MPLS_TYPE = 0x8847;
  private static final int IPV4_TYPE = 0x0800;
  private static final List<Integer> LABEL_TYPES = List.of(MPLS_TYPE, 0x8100, 0x88a8);
  private static final FlowMatch ACCESS_MATCH = FlowMatch.ANY.withInPort(ACCESS_PORT);
  private static final FlowRule OUTRANKING_RULE = createForeignRule(0, 41_000, 0, ACCESS_MATCH);

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch target = fixture.getSwitch(0);

  @BeforeEach
  void restartAsOpenVSwitch() {
    target.dialect = Dialect.OPEN_VSWITCH;
    target.restart();
    fixture.connectAll();
    fixture.events.runFor(3000);
  }

  private void addRules(FlowRule... rules) {
    target.foreignRules.addAll(List.of(rules));
    fixture.events.runFor(AUDIT_MILLIS);
  }

  private static FlowRule[] createDropRules(int table, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> createForeignRule(table, 1, 7, FlowMatch.ANY.withInPort(100 + index)))
        .map(rule -> rule.withInstructions(List.of()))
        .toArray(FlowRule[]::new);
  }

  private boolean reachesForeignRule(int inPort, int ethType) {
    Packet packet = new Packet().setField(Field.IN_PORT, inPort);
    if (ethType == MPLS_TYPE) {
      packet.pushLabel(78);
    } else {
      packet.setField(Field.ETHER_TYPE, ethType);
    }
    return target.tables.model.tracePacket(packet, Lookup.TABLES).rules().stream()
        .map(target.tables::decodeRule)
        .anyMatch(rule -> !rule.isOwn());
  }

  private void assertFiltered(int inPort) {
    assertTrue(reachesForeignRule(inPort, IPV4_TYPE));
    for (int ethType : LABEL_TYPES) {
      assertFalse(reachesForeignRule(inPort, ethType), "port " + inPort + ", type " + ethType);
    }
  }

  private boolean holdsFilterOfOutrankingRule() {
    return target.tables.listAllRules().stream()
        .anyMatch(rule -> rule.priority() == OUTRANKING_RULE.priority() + 1);
  }

  private void moveRules() {
    var result =
        fixture
            .getController(1)
            .southbound
            .moveForeignRules(
                MoveRequest.newBuilder().setEpoch(fixture.getVisibleEpoch(0)).build());
    fixture.events.runFor(AUDIT_MILLIS);
    assertEquals(1, result.resultNow().getRuleCount());
  }

  /** OUTAGE-864: the number of foreign rules does not change. */
  @ParameterizedTest
  @CsvSource({"100, 0", "100, 300", "0, 0", "0, 300"})
  void filterEndsWithARuleThatAnotherReplaces(int nextTable, int otherRuleCount) {
    addRules(createDropRules(100, otherRuleCount));
    addRules(OUTRANKING_RULE);
    assertTrue(holdsFilterOfOutrankingRule());
    target.foreignRules.remove(OUTRANKING_RULE);
    addRules(createForeignRule(nextTable, 2, 0, ACCESS_MATCH));
    assertFalse(holdsFilterOfOutrankingRule());
    int listingCount = target.listingCount;
    fixture.events.runFor(2 * AUDIT_MILLIS);
    assertEquals(listingCount, target.listingCount);
  }

  /** OUTAGE-864. */
  @Test
  void periodicListingEndsAFilterInACrowdedTableZero() {
    addRules(createDropRules(0, 300));
    addRules(OUTRANKING_RULE);
    assertTrue(holdsFilterOfOutrankingRule());
    target.foreignRules.remove(OUTRANKING_RULE);
    addRules(OUTRANKING_RULE.withPriority(2));
    fixture.events.runFor(120_000);
    assertFalse(holdsFilterOfOutrankingRule());
  }

  /** OUTAGE-864. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ruleThatReplacesAnotherGetsAFilter(boolean hasSameKey) {
    addRules(createDropRules(100, 300));
    FlowRule replaced =
        hasSameKey
            ? OUTRANKING_RULE.withInstructions(List.of())
            : createForeignRule(100, 2, 0, ACCESS_MATCH);
    addRules(replaced);
    target.foreignRules.remove(replaced);
    addRules(OUTRANKING_RULE);
    assertFalse(reachesForeignRule(ACCESS_PORT, MPLS_TYPE));
    assertTrue(fixture.getController(1).conditions.containsKey("s0 FOREIGN_RULE"));
  }

  /** SECURITY-865. */
  @ParameterizedTest
  @ValueSource(ints = {34_900, 36_000, 41_000})
  void labelsBehindTagsReachNoRuleAboveTheHostFiltersOrItsCopy(int priority) {
    addRules(OUTRANKING_RULE.withPriority(priority));
    assertFiltered(ACCESS_PORT);
    moveRules();
    assertFiltered(ACCESS_PORT);
    assertEquals(Map.of(), fixture.getController(1).conditions);
  }

  /** SECURITY-865. */
  @Test
  void entryRuleThatPassesLabelsBehindTagsToALinkIsReported() {
    addRules(
        OUTRANKING_RULE
            .withPriority(34_950)
            .withInstructions(List.of(new Instruction.GotoTable(100))),
        createForeignRule(100, 0, 0, FlowMatch.ANY));
    assertTrue(fixture.getController(1).conditions.toString().contains("send labels onto a link"));
  }

  /** SECURITY-866. */
  @Test
  void sixteenRulesGetTheirFilters() {
    addRules(
        IntStream.range(0, 16)
            .mapToObj(index ->
                createForeignRule(0, 42_000 - 2 * index, 0, FlowMatch.ANY.withInPort(20 + index)))
            .toArray(FlowRule[]::new));
    IntStream.range(20, 36).forEach(port -> assertFalse(reachesForeignRule(port, MPLS_TYPE)));
  }

  /** LOSS-867. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void moveKeepsTheLabelsOfARuleWithoutAFilter(boolean isFinalized) {
    target.exceedsDeclaredRuleLimit = isFinalized;
    fixture.clusterVersion = isFinalized ? VersionRange.SECOND_VERSION : VersionRange.FIRST_VERSION;
    restartAsOpenVSwitch();
    addRules(OUTRANKING_RULE);
    assertTrue(reachesForeignRule(ACCESS_PORT, MPLS_TYPE));
    moveRules();
    assertTrue(
        target
            .tables
            .model
            .tracePacket(
                new Packet().setField(Field.IN_PORT, ACCESS_PORT).pushLabel(78), Lookup.TABLES)
            .rules()
            .stream()
            .anyMatch(rule -> target.tables.decodeRule(rule).table() == 100));
  }
}
