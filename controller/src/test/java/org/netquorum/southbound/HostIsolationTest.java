package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.Grant;
import org.netquorum.model.ReservationRecord.Phase;
import org.netquorum.model.RestrictedPorts;
import org.netquorum.model.TrafficMatch;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.openflow.Action;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowMatch;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.Instruction;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.openflow.MatchField;
import org.netquorum.southbound.openflow.Pipeline;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.Forwarding;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.Packet;

/** Regression tests of SECURITY-611 and SECURITY-615, in virtual time. */
class HostIsolationTest {
  private static final int OPEN_PORT = 10;
  private static final int RESTRICTED_PORT = 11;
  private static final int ADDRESS = 0x0a000001;
  private static final RestrictedPorts OTHER_TENANT =
      new RestrictedPorts(Map.of(RESTRICTED_PORT, Set.of("other")));
  private static final FlowRule HANDOFF_RULE =
      new FlowRule(
          /* table= */ 100,
          1,
          FlowMatch.ANY,
          0,
          List.of(new Instruction.ApplyActions(new Action.Output(20))),
          0,
          0,
          0);

  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch source = fixture.getSwitch(0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newReservationWithoutAPortNeverTakesARestrictedPort(boolean isLabeled) {
    restartAsOpenVSwitch();
    source.restrictedPorts = OTHER_TENANT;
    int slot = reservePortless(isLabeled);
    for (int millis = 0; millis < 500; millis++) {
      assertFalse(isForwarded(slot, RESTRICTED_PORT));
      fixture.events.runFor(1);
    }
    assertTrue(fixture.records.get(slot).isConfirmed() && isForwarded(slot, OPEN_PORT));

    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(3000);
    assertEquals(List.of(), source.listRules());
    assertEquals(0, countPortRules(source));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void finalizationRestrictsAnInstalledRuleWithoutAGap(boolean isLabeled) {
    fixture.clusterVersion = VersionRange.FIRST_VERSION;
    restartAsOpenVSwitch();
    source.restrictedPorts = OTHER_TENANT;
    int slot = reservePortless(isLabeled);
    fixture.events.runFor(2000);
    assertTrue(isForwarded(slot, RESTRICTED_PORT));
    assertFalse(holdsAnyHostFilter());

    int listingCount = source.listingCount;
    source.commandListener = () -> assertTrue(isForwarded(slot, OPEN_PORT));
    fixture.clusterVersion = VersionRange.SECOND_VERSION;
    fixture.events.runFor(2000);
    assertFalse(isForwarded(slot, RESTRICTED_PORT));
    assertTrue(source.tables.listAllRules().containsAll(IsolationRules.createHostFilters()));
    assertEquals(1, source.listRules().size());
    assertEquals(listingCount, source.listingCount);

    int commandCount = source.executed.size();
    fixture.assignOwner(0, 2);
    fixture.events.runFor(3000);
    assertEquals(commandCount, source.executed.size());
    fixture.reroute(slot, 1, 0, 2, 1);
    fixture.events.runFor(2000);
    assertTrue(fixture.records.get(slot).isConfirmed());
    assertFalse(isForwarded(slot, RESTRICTED_PORT));

    source.restrictedPorts = RestrictedPorts.NONE;
    fixture.events.runFor(3000);
    assertTrue(isForwarded(slot, RESTRICTED_PORT));
  }

  @Test
  void tenantKeepsItsOwnPort() {
    restartAsOpenVSwitch();
    source.restrictedPorts =
        new RestrictedPorts(Map.of(RESTRICTED_PORT, Set.of("other", Grant.DEFAULT_TENANT)));
    int slot = reservePortless(/* isLabeled= */ true);
    fixture.events.runFor(2000);
    assertTrue(isForwarded(slot, RESTRICTED_PORT));
    assertEquals(0, countPortRules(source));
  }

  @Test
  void standardSwitchDropsTheLabelsOfARestrictedPort() {
    source.restrictedPorts = OTHER_TENANT;
    int slot = reservePortless(/* isLabeled= */ true);
    fixture.events.runFor(2000);
    assertTrue(isForwarded(slot, OPEN_PORT));
    assertFalse(isForwarded(slot, RESTRICTED_PORT));
  }

  @Test
  void standardSwitchHandsOffTheIpv4PacketsOfRestrictedPortsAndLinks() {
    source.restrictedPorts = OTHER_TENANT;
    source.foreignRules.add(HANDOFF_RULE);
    int slot = reservePortless(/* isLabeled= */ false);
    for (int millis = 0; millis < 500; millis++) {
      assertEquals("switch 0 port 20", traceIpv4Packet(0, RESTRICTED_PORT));
      assertEquals("switch 0 port 20", traceIpv4Packet(0, getLinkPort()));
      fixture.events.runFor(1);
    }
    assertEquals("switch 1 port 10", traceIpv4Packet(0, OPEN_PORT));

    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(3000);
    assertEquals(0, countPortRules(source));
  }

  @Test
  void standardSwitchKeepsTheReservationsOfAPortWhileItsRestrictionChanges() {
    reservePortless(/* isLabeled= */ false);
    // Nested prefixes, whose lengths are far enough apart that no hash order sorts them.
    int matchCount = 8;
    for (int index = 0; index < matchCount; index++) {
      fixture.reserve(
          new TrafficMatch(RESTRICTED_PORT, 0, 0, 0, 0x0b000000, 8 + 3 * index, 30 + index),
          1,
          0,
          1);
    }
    fixture.events.runFor(2000);
    source.commandListener =
        () -> {
          for (int index = 0; index < matchCount; index++) {
            assertEquals(
                "switch 1 port " + (30 + index),
                traceIpv4Packet(0, RESTRICTED_PORT, 0x0b000000 | (0x800000 >> (3 * index))));
          }
        };
    List<FlowRule> usualRules = source.listRules();
    int listingCount = source.listingCount;
    source.restrictedPorts = OTHER_TENANT;
    fixture.events.runFor(3000);
    assertEquals("dropped", traceIpv4Packet(0, RESTRICTED_PORT));
    assertEquals(usualRules.size(), source.listRules().size());
    assertEquals(listingCount, source.listingCount);

    int commandCount = source.executed.size();
    fixture.assignOwner(0, 2);
    fixture.events.runFor(3000);
    assertEquals(commandCount, source.executed.size());

    source.restrictedPorts = RestrictedPorts.NONE;
    fixture.events.runFor(5000);
    assertEquals("switch 1 port 10", traceIpv4Packet(0, RESTRICTED_PORT));
    assertEquals(Set.copyOf(usualRules), Set.copyOf(source.listRules()));
  }

  @Test
  void standardSwitchMovesAndRepairsTheRuleOfARestrictedPort() {
    source.restrictedPorts = OTHER_TENANT;
    reservePortless(/* isLabeled= */ false);
    int slot = fixture.reserve(new TrafficMatch(RESTRICTED_PORT, 0, 0, 0, 7, 32, 30), 1, 0, 1);
    fixture.events.runFor(2000);
    source.commandListener =
        () -> assertEquals("switch 1 port 30", traceIpv4Packet(0, RESTRICTED_PORT, 7));
    fixture.reroute(slot, 1, 0, 2, 1);
    fixture.events.runFor(2000);
    assertTrue(fixture.records.get(slot).isConfirmed());

    source.commandListener = () -> {};
    source.restart();
    fixture.connectAll();
    fixture.events.runFor(3000);
    assertEquals("switch 1 port 30", traceIpv4Packet(0, RESTRICTED_PORT, 7));
    assertEquals("dropped", traceIpv4Packet(0, RESTRICTED_PORT));
  }

  /** A bypass rule would take the packets of that rule, which must keep working. */
  @Test
  void standardSwitchWithAForeignRuleInTableZeroIsolatesNoIpv4Packets() {
    source.restrictedPorts = OTHER_TENANT;
    source.foreignRules.add(HANDOFF_RULE.withKey(new FlowKey(0, 1, FlowMatch.ANY)));
    fixture.events.runFor(7000);
    reservePortless(/* isLabeled= */ false);
    fixture.events.runFor(2000);
    assertEquals("switch 0 port 20", traceIpv4Packet(0, RESTRICTED_PORT, 7));
    expectFailure(
        "SECURITY-611",
        "but was: <switch 1 port 10>",
        () -> assertEquals("switch 0 port 20", traceIpv4Packet(0, RESTRICTED_PORT)));
  }

  @Test
  void foreignRuleForwardsNoHostIntoAReservationOfTheNeighbor() {
    FakeSwitch neighbor = fixture.getSwitch(1);
    neighbor.dialect = Dialect.OPEN_VSWITCH;
    neighbor.restart();
    restartAsOpenVSwitch();
    Instruction outputToNeighbor = new Instruction.ApplyActions(new Action.Output(2));
    source.foreignRules.add(
        new FlowRule(/* table= */ 100, 1, FlowMatch.ANY, 0, List.of(outputToNeighbor), 0, 0, 0));
    int slot = fixture.reserve(new TrafficMatch(0, 0, 0, 0, ADDRESS, 32, OPEN_PORT), 1, 1, 2);
    fixture.events.runFor(2000);
    assertEquals("switch 2 port 10", traceIpv4Packet(0, RESTRICTED_PORT));

    neighbor.commandListener =
        () -> assertEquals("switch 2 port 10", traceIpv4Packet(1, OPEN_PORT));
    source.restrictedPorts = OTHER_TENANT;
    neighbor.restrictedPorts = RestrictedPorts.LINKS_ONLY;
    fixture.events.runFor(2000);
    assertEquals("dropped", traceIpv4Packet(0, RESTRICTED_PORT));
    assertEquals(1, neighbor.listRules().size());

    neighbor.commandListener = () -> {};
    fixture.deactivate(slot, Phase.RELEASED);
    fixture.events.runFor(3000);
    assertEquals(0, countPortRules(neighbor));
  }

  /** LOSS-882: a foreign rule of table 0 skips the handoff rule, which clears the flags. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void foreignPipelineKeepsTheMetadataOfARestrictedPortOrLink(boolean isLink) {
    restartAsOpenVSwitch();
    source.restrictedPorts = OTHER_TENANT;
    source.foreignRules.add(
        HANDOFF_RULE
            .withKey(new FlowKey(0, 1, FlowMatch.ANY))
            .withInstructions(
                List.of(new Instruction.WriteMetadata(5, 0xff), new Instruction.GotoTable(10))));
    source.foreignRules.add(
        HANDOFF_RULE.withKey(
            new FlowKey(10, 1, FlowMatch.ANY.withField(MatchField.ofMetadata(5, -1)))));
    reservePortless(/* isLabeled= */ false);
    fixture.events.runFor(7000);
    assertEquals("switch 0 port 20", traceIpv4Packet(0, isLink ? getLinkPort() : RESTRICTED_PORT));
    assertEquals("switch 1 port 10", traceIpv4Packet(0, OPEN_PORT));
  }

  /** OUTAGE-881: a label filter outlives its foreign rule until the next listing. */
  @ParameterizedTest
  @CsvSource({
    "true, 39990",
    "true, 41000",
    "true, 55000",
    "true, 65000",
    "false, 39990",
    "false, 41000",
    "false, 55000"
  })
  void staleLabelFilterKeepsTheLabelsOfReservationsAndTheirIsolation(
      boolean isOpenVSwitch, int priority) {
    if (isOpenVSwitch) {
      restartAsOpenVSwitch();
    }
    source.restrictedPorts = OTHER_TENANT;
    int labeledSlot = reservePortless(/* isLabeled= */ true);
    fixture.reserve(new TrafficMatch(OPEN_PORT, 0, 0, 0, ADDRESS, 32, 30), 1, 1, 0);
    Instruction outputToLink = new Instruction.ApplyActions(new Action.Output(getLinkPort()));
    for (int port : List.of(0, 1, 2, 3, OPEN_PORT, RESTRICTED_PORT)) {
      source.foreignRules.add(
          HANDOFF_RULE
              .withKey(new FlowKey(0, priority, FlowMatch.ANY.withInPort(port)))
              .withInstructions(List.of(outputToLink)));
    }
    fixture.events.runFor(7000);
    source.foreignRules.clear();
    assertEquals("switch 0 port 30", traceIpv4Packet(1, OPEN_PORT));
    assertTrue(isForwarded(labeledSlot, OPEN_PORT));
    assertFalse(isForwarded(labeledSlot, RESTRICTED_PORT));
  }

  /** The reservation is older than the endpoints of its tenant. */
  @Test
  void ruleThatExcludesTheLinksKeepsItsTenantsPortUntilAnotherTenantHasOne() {
    restartAsOpenVSwitch();
    int linkPort = getLinkPort();
    source.restrictedPorts =
        new RestrictedPorts(Map.of(RESTRICTED_PORT, Set.of(Grant.DEFAULT_TENANT)));
    int slot = reservePortless(/* isLabeled= */ false);
    for (int millis = 0; millis < 2000; millis++) {
      assertFalse(isForwarded(slot, linkPort));
      fixture.events.runFor(1);
    }
    assertTrue(isForwarded(slot, RESTRICTED_PORT));

    int listingCount = source.listingCount;
    source.commandListener =
        () -> assertTrue(isForwarded(slot, OPEN_PORT) && !isForwarded(slot, linkPort));
    source.restrictedPorts = OTHER_TENANT;
    fixture.events.runFor(3000);
    assertFalse(isForwarded(slot, RESTRICTED_PORT));
    assertEquals(1, source.listRules().size());
    assertEquals(listingCount, source.listingCount);

    int commandCount = source.executed.size();
    fixture.assignOwner(0, 2);
    fixture.events.runFor(3000);
    assertEquals(commandCount, source.executed.size());
  }

  @Test
  void tableWithoutBookedEntriesGetsNoFurtherRuleUntilItHasThem() {
    fixture.clusterVersion = VersionRange.FIRST_VERSION;
    restartAsOpenVSwitch();
    source.restrictedPorts = OTHER_TENANT;
    int slot = reservePortless(/* isLabeled= */ true);
    fixture.events.runFor(2000);
    source.exceedsDeclaredRuleLimit = true;
    fixture.clusterVersion = VersionRange.SECOND_VERSION;
    fixture.events.runFor(3000);
    assertFalse(holdsAnyHostFilter());
    assertEquals(0, countPortRules(source));
    assertTrue(isForwarded(slot, OPEN_PORT));

    source.exceedsDeclaredRuleLimit = false;
    fixture.events.runFor(2000);
    source.exceedsDeclaredRuleLimit = true;
    fixture.events.runFor(3000);
    assertTrue(holdsAnyHostFilter());
    assertFalse(isForwarded(slot, RESTRICTED_PORT));
  }

  private void restartAsOpenVSwitch() {
    source.dialect = Dialect.OPEN_VSWITCH;
    source.restart();
    fixture.connectAll();
    fixture.events.runFor(3000);
  }

  private int getLinkPort() {
    return fixture.inventory.getSourcePort(fixture.inventory.getOutgoingLinks(0)[0]);
  }

  private int reservePortless(boolean isLabeled) {
    return fixture.reserve(
        isLabeled ? null : new TrafficMatch(0, 0, 0, 0, ADDRESS, 32, OPEN_PORT), 1, 0, 1);
  }

  private boolean isForwarded(int slot, int inPort) {
    Packet packet =
        new Packet().setField(Field.IN_PORT, inPort).setField(Field.IPV4_DESTINATION, ADDRESS);
    if (fixture.records.get(slot).demand().match() == null) {
      packet.pushLabel(fixture.records.get(slot).bindingLabel());
    }
    return !source.tables.model.tracePacket(packet, Lookup.TABLES).outputs().isEmpty();
  }

  private String traceIpv4Packet(int firstSwitchIndex, int inPort) {
    return traceIpv4Packet(firstSwitchIndex, inPort, ADDRESS);
  }

  /** Returns the switch and port at which a packet to {@code address} leaves the network. */
  private String traceIpv4Packet(int firstSwitchIndex, int inPort, int address) {
    Packet packet =
        new Packet().setField(Field.IN_PORT, inPort).setField(Field.IPV4_DESTINATION, address);
    int switchIndex = firstSwitchIndex;
    for (int hop = 0; hop < DataPlaneFixture.SWITCH_COUNT; hop++) {
      List<Forwarding.Output> outputs =
          fixture.getSwitch(switchIndex).tables.model.tracePacket(packet, Lookup.TABLES).outputs();
      if (outputs.isEmpty()) {
        return "dropped";
      }
      int link = fixture.inventory.findLink(switchIndex, outputs.getFirst().port());
      if (link < 0) {
        return "switch %d port %d".formatted(switchIndex, outputs.getFirst().port());
      }
      switchIndex = fixture.inventory.getTarget(link);
      packet = outputs.getFirst().packet().copyForPort(fixture.inventory.getTargetPort(link));
    }
    return "forwarding loop";
  }

  private boolean holdsAnyHostFilter() {
    return IsolationRules.createHostFilters().stream()
        .anyMatch(source.tables.listAllRules()::contains);
  }

  private static long countPortRules(FakeSwitch target) {
    return target.tables.listAllRules().stream()
        .mapToInt(FlowRule::priority)
        .filter(priority -> priority == Pipeline.RESTRICTED_PORT_PRIORITY)
        .count();
  }
}
