package org.netquorum.southbound;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.netquorum.model.ExpectedFailures.expectFailure;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.netquorum.model.DemandOptions;
import org.netquorum.model.RestrictedPorts;
import org.netquorum.model.TrafficMatch;
import org.netquorum.model.VersionRange;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.Dialect;
import org.netquorum.southbound.openflow.FlowKey;
import org.netquorum.southbound.openflow.FlowRule;
import org.netquorum.southbound.openflow.IsolationRules;
import org.netquorum.southbound.probe.ProbeFrame;
import org.netquorum.switchmodel.Field;
import org.netquorum.switchmodel.Lookup;
import org.netquorum.switchmodel.Packet;

/** Regression tests of OUTAGE-771. Switch 0 has entries only for the static rules of 0.4.0. */
class FullTableUpgradeTest {
  private final DataPlaneFixture fixture = DataPlaneFixture.start(SeededBug.NONE);
  private final FakeSwitch fullSwitch = fixture.getSwitch(0);

  @BeforeEach
  void restartWithoutTheNewStaticRules() {
    fixture.clusterVersion = VersionRange.FIRST_VERSION;
    fullSwitch.staticRefusal =
        command ->
            command instanceof AddRule add
                && add.rule().table() != 0
                && (add.rule().priority() == 4 || add.rule().match().ethType() == 0x8848);
    for (FakeSwitch fake : fixture.switches) {
      fake.dialect = Dialect.OPEN_VSWITCH;
      fake.restart();
    }
    fixture.connectAll();
    fixture.events.runFor(3000);
    Set<FlowKey> keys = Set.copyOf(listRules().stream().map(FlowRule::getKey).toList());
    fullSwitch.staticRefusal =
        command -> command instanceof AddRule add && !keys.contains(add.rule().getKey());
  }

  @ParameterizedTest
  @ValueSource(ints = {VersionRange.FIRST_VERSION, VersionRange.SECOND_VERSION})
  void ethernetServicesFromAndToTheSwitchMove(int clusterVersion) {
    fixture.clusterVersion = clusterVersion;
    fixture.options = DemandOptions.DEFAULT.withService(false, DemandOptions.Payload.ETHERNET);
    TrafficMatch match = new TrafficMatch(10, 0, 0, 0, 0, 0, 11);
    int outgoingSlot = fixture.reserve(match, 1, 0, 1);
    int incomingSlot = fixture.reserve(match, 1, 1, 0);
    fixture.events.runFor(2000);
    fixture.reroute(outgoingSlot, 1, 0, 2, 1);
    fixture.reroute(incomingSlot, 1, 1, 2, 0);
    fixture.events.runFor(2000);
    assertTrue(fixture.records.get(outgoingSlot).isConfirmed());
    assertTrue(fixture.records.get(incomingSlot).isConfirmed());
  }

  @Test
  void switchReturnsProbesByItsEarlierRuleUntilItAcceptsTheNewOne() {
    fixture.clusterVersion = VersionRange.SECOND_VERSION;
    fixture.events.runFor(10_000);
    assertTrue(returnsProbe());
    fixture.assignOwner(0, 2);
    fixture.events.runFor(10_000);
    assertTrue(returnsProbe());

    List<FlowRule> earlierRules = listReturnRules();
    fullSwitch.staticRefusal = _ -> false;
    fixture.events.runFor(10_000);
    assertTrue(returnsProbe());
    assertEquals(1, listReturnRules().size());
    assertFalse(listReturnRules().containsAll(earlierRules));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newRestrictedReservationWaitsForThePortRulesButForNoHostFilter(boolean refusesPortRule) {
    fullSwitch.staticRefusal =
        command ->
            command instanceof AddRule add
                && (IsolationRules.createHostFilters().contains(add.rule())
                    || (refusesPortRule && IsolationRules.isPortRule(add.rule())));
    fixture.clusterVersion = VersionRange.SECOND_VERSION;
    fullSwitch.restrictedPorts = new RestrictedPorts(Map.of(11, Set.of("other")));
    int slot = fixture.reserve(null, 1, 0, 1);
    fixture.events.runFor(10_000);
    assertEquals(!refusesPortRule, fixture.records.get(slot).isConfirmed());
  }

  @Test
  void restrictedPortIsIsolatedOnlyOnceTheSwitchAcceptsItsRule() {
    int slot = fixture.reserve(null, 1, 0, 1);
    fixture.events.runFor(2000);
    fixture.clusterVersion = VersionRange.SECOND_VERSION;
    fullSwitch.restrictedPorts = new RestrictedPorts(Map.of(11, Set.of("other")));
    fixture.events.runFor(10_000);
    assertTrue(fixture.getController(1).conditions.containsKey("s0 REFUSED_RULE"));
    Packet packet =
        new Packet()
            .setField(Field.IN_PORT, 11)
            .pushLabel(fixture.records.get(slot).bindingLabel());
    Runnable assertIsolated =
        () ->
            assertTrue(
                fullSwitch.tables.model.tracePacket(packet, Lookup.TABLES).outputs().isEmpty(),
                "the packet enters the reservation");
    expectFailure("SECURITY-611", "enters the reservation", assertIsolated::run);
    fullSwitch.staticRefusal = _ -> false;
    fixture.events.runFor(10_000);
    assertIsolated.run();
  }

  private List<FlowRule> listRules() {
    return fullSwitch.tables.listAllRules();
  }

  private List<FlowRule> listReturnRules() {
    return listRules().stream()
        .filter(rule -> rule.table() != 0 && rule.match().ethType() == ProbeFrame.ETHERTYPE)
        .toList();
  }

  private boolean returnsProbe() {
    int linkPort = 2;
    Packet request =
        new Packet()
            .setField(Field.IN_PORT, linkPort)
            .setField(Field.ETHER_TYPE, ProbeFrame.ETHERTYPE)
            .setField(Field.ETH_DESTINATION, 0x034e_5100_0001L);
    return fullSwitch.tables.model.tracePacket(request, Lookup.TABLES).outputs().stream()
        .anyMatch(output -> output.port() == linkPort);
  }
}
