package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.*;
import static org.netquorum.emulator.Messages.*;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.netquorum.emulator.wire.Failure;
import org.netquorum.emulator.wire.Packet;
import org.netquorum.emulator.wire.SwitchChange;
import org.netquorum.emulator.wire.Trace;
import org.netquorum.emulator.wire.TraceHop;
import org.projectfloodlight.openflow.protocol.*;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstructions;
import org.projectfloodlight.openflow.protocol.match.*;
import org.projectfloodlight.openflow.types.*;

/** Traces and traffic on the path s0, s1, s2 of a three-switch ring. */
class ForwardingTest {
  private final EmulatedNetwork network = EmbeddedController.createNetwork(3);
  private final List<EmbeddedController> controllers =
      IntStream.range(0, 3).mapToObj(index -> new EmbeddedController(network, index, 0)).toList();

  @BeforeEach
  void installPath() {
    controllers
        .get(0)
        .assertAccepted(createMeterMod(OFMeterModCommand.ADD, 1, 8000), createIngressRule(16));
    controllers.get(1).assertAccepted(createTransitRule(16, 17));
    controllers.get(2).assertAccepted(createEgressRule(17));
  }

  @Test
  void packetFollowsTheLabels() {
    Trace trace = tracePacket(createIngressPacket());
    assertEquals(Trace.Outcome.DELIVERED, trace.getOutcome());
    assertEquals(
        List.of(16, 17, 0), trace.getHopsList().stream().map(TraceHop::getOutLabel).toList());
    assertEquals(8000, trace.getHops(0).getMeterKbps());
  }

  @Test
  void higherPriorityWinsAndPlainOutputNeverReturnsOnTheInPort() {
    controllers
        .get(1)
        .assertAccepted(
            buildRule(createLabelMatch(0, 16), 0, createOutput(OFPort.of(1)))
                .setPriority(101)
                .build());
    assertEquals("DROPPED at s1", describeTrace(createIngressPacket()));
    controllers
        .get(1)
        .assertAccepted(
            buildRule(createLabelMatch(0, 16), 0, createOutput(OFPort.IN_PORT))
                .setPriority(101)
                .build());
    assertEquals("NO_RULE at s0", describeTrace(createIngressPacket()));
  }

  @Test
  void ipv4RuleMatchesOnlyItsPrefix() {
    Match match =
        FACTORY
            .buildMatch()
            .setExact(MatchField.ETH_TYPE, EthType.IPv4)
            .setMasked(MatchField.IPV4_DST, IPv4AddressWithMask.of("10.2.0.0/16"))
            .build();
    controllers
        .get(0)
        .assertAccepted(
            buildRule(
                    match,
                    1,
                    FACTORY.actions().pushMpls(EthType.MPLS_UNICAST),
                    createSetLabel(16),
                    createOutput(OFPort.of(2)))
                .build());
    Packet.Builder packet = Packet.newBuilder().setSwitch("s0").setInPort(9);
    assertEquals(
        "DELIVERED at s2",
        describeTrace(packet.setIpv4Destination(EmulatorClient.parseIpv4("10.2.255.1")).build()));
    assertEquals(
        "NO_RULE at s0",
        describeTrace(packet.setIpv4Destination(EmulatorClient.parseIpv4("10.3.0.1")).build()));
  }

  @Test
  void ratesFollowMetersRulesAndLinks() {
    assertEquals(List.of(8000L, 8000L, 0L), computeRates());
    controllers.get(0).assertAccepted(createMeterMod(OFMeterModCommand.MODIFY, 1, 3000));
    assertEquals(List.of(3000L, 3000L, 0L), computeRates());
    Failure.Builder failure = Failure.newBuilder().setSwitch("s1").setPort(1);
    network.applyFailures(List.of(failure.build()));
    assertEquals("LINK_DOWN at s0", describeTrace(createIngressPacket()));
    assertEquals(List.of(0L, 0L, 0L), computeRates());
    network.applyFailures(List.of(failure.setUp(true).build()));
    assertEquals(List.of(3000L, 3000L, 0L), computeRates());
    controllers.get(1).sendMessages(FACTORY.buildFlowDelete().build());
    assertEquals(List.of(3000L, 0L, 0L), computeRates());
  }

  @Test
  void traceAndRatesFollowALabelStackThroughSeveralTables() {
    OFAction push = FACTORY.actions().pushMpls(EthType.MPLS_UNICAST);
    controllers
        .get(0)
        .assertAccepted(
            buildRule(
                    createLabelMatch(0, BINDING_LABEL),
                    1,
                    createSetLabel(5),
                    push,
                    createSetLabel(30),
                    push,
                    createSetLabel(20),
                    createOutput(OFPort.of(2)))
                .build());
    OFInstructions instructions = FACTORY.instructions();
    OFFlowAdd pop =
        buildRule(createLabelMatch(1, 20), 0)
            .setInstructions(
                List.of(
                    instructions.applyActions(
                        List.of(FACTORY.actions().popMpls(EthType.MPLS_UNICAST))),
                    instructions.gotoTable(TableId.of(4))))
            .build();
    controllers.get(1).assertAccepted(pop);
    assertEquals(List.of(8000L, 0L, 0L), computeRates());

    controllers
        .get(1)
        .assertAccepted(
            createTransitRule(30, 31).createBuilder().setTableId(TableId.of(4)).build());
    assertEquals(List.of(8000L, 8000L, 0L), computeRates());
    assertEquals(
        List.of(3, 2, 0),
        tracePacket(createIngressPacket()).getHopsList().stream()
            .map(TraceHop::getOutLabelsCount)
            .toList());
  }

  @Test
  void portCountersIntegrateTheRate() {
    computeRates();
    long nowNanos = System.nanoTime();
    PortCounters counters = network.traffic.counters;
    long startBytes = counters.getTransmittedBytes(2, nowNanos);
    assertEquals(
        startBytes + 1_000_000.0,
        (double) counters.getTransmittedBytes(2, nowNanos + 1_000_000_000),
        1);
    assertEquals(
        startBytes + 1_000_000.0,
        (double) counters.getReceivedBytes(3, nowNanos + 1_000_000_000),
        1);
  }

  @Test
  void loopIsDetectedAndSaturatesItsLinks() {
    controllers.get(2).assertAccepted(createTransitRule(17, 18));
    controllers.get(0).assertAccepted(createTransitRule(18, 16));
    assertEquals("LOOP at s1", describeTrace(createIngressPacket()));
    for (int batch = 0; batch < 3; batch++) {
      computeRates();
    }
    assertEquals(1_000_000L, computeRates().get(1));
  }

  @Test
  void invalidFailureInABatchChangesNothing() {
    List<Failure> failures =
        List.of(
            Failure.newBuilder().setSwitch("s1").build(),
            Failure.newBuilder().setSwitch("s1").setPort(9).build());
    assertEquals(
        "port 9 of switch \"s1\" has no link",
        assertThrows(IllegalArgumentException.class, () -> network.applyFailures(failures))
            .getMessage());
    assertEquals("DELIVERED at s2", describeTrace(createIngressPacket()));
  }

  @Test
  void taggedPacketPassesOnlyRulesThatRemoveTheTagWhileTheyPushOrPop() {
    Match match = FACTORY.buildMatch().setExact(MatchField.ETH_TYPE, EthType.IPv4).build();
    OFFlowAdd ingress =
        buildRule(
                match,
                1,
                createSetLabel(16),
                FACTORY.actions().setQueue(1),
                createOutput(OFPort.of(2)))
            .build();
    Packet packet = Packet.newBuilder().setSwitch("s0").setInPort(10).setVlan(7).build();
    controllers.get(0).assertAccepted(prependActions(ingress, PUSH_LABEL));
    assertEquals("TAGGED_MPLS at s0", describeTrace(packet));
    assertEquals("DELIVERED at s2", describeTrace(packet.toBuilder().clearVlan().build()));

    controllers
        .get(0)
        .assertAccepted(prependActions(ingress, SAVE_TAG + CLEAR_TAG + PUSH_LABEL + RESTORE_TAG));
    assertEquals("TAGGED_MPLS at s2", describeTrace(packet));
    controllers
        .get(2)
        .assertAccepted(prependActions(createEgressRule(17), SAVE_TAG + CLEAR_TAG + RESTORE_TAG));
    assertEquals("TAGGED_MPLS at s2", describeTrace(packet));

    controllers
        .get(2)
        .assertAccepted(
            prependActions(createEgressRule(17), SAVE_TAG + CLEAR_TAG + CLONE_DECAP + RESTORE_TAG));
    assertEquals("DELIVERED at s2", describeTrace(packet));
    assertEquals(7, tracePacket(packet).getHops(2).getOutVlan());
    assertEquals(1, tracePacket(packet).getHops(0).getQueueId());
  }

  @Test
  void accessPortThatIsDownOrAbsentCarriesNoPacket() {
    controllers
        .get(2)
        .assertAccepted(buildRule(createLabelMatch(1, 17), 0, createOutput(OFPort.of(99))).build());
    assertEquals("PORT_DOWN at s2", describeTrace(createIngressPacket()));
    controllers
        .get(2)
        .assertAccepted(buildRule(createLabelMatch(1, 17), 0, createOutput(OFPort.of(10))).build());
    Packet packet = createIngressPacket().toBuilder().setInPort(10).build();
    assertEquals("DELIVERED at s2", describeTrace(packet));
    SwitchChange failure = SwitchChange.newBuilder().setPort(10).setAccessPortUp(false).build();
    network.getHostedSwitch(2).applyChange(failure);
    assertEquals("PORT_DOWN at s2", describeTrace(packet));
    network.getHostedSwitch(0).applyChange(failure);
    assertEquals("PORT_DOWN at s0", describeTrace(packet));
  }

  @Test
  void meterBurstDefaultsToOneSecondAndMustHoldOneMillisecond() {
    assertEquals(8000, tracePacket(createIngressPacket()).getHops(0).getMeterBurstKilobits());
    OFMeterMod.Builder meter =
        createMeterMod(OFMeterModCommand.MODIFY, 1, 1)
            .createBuilder()
            .setFlags(Set.of(OFMeterFlags.KBPS, OFMeterFlags.BURST));
    controllers
        .get(0)
        .assertAccepted(meter.setMeters(List.of(FACTORY.meterBands().drop(600_000, 600))).build());
    assertEquals(600, tracePacket(createIngressPacket()).getHops(0).getMeterBurstKilobits());
    controllers
        .get(0)
        .assertAccepted(meter.setMeters(List.of(FACTORY.meterBands().drop(601_000, 600))).build());
    assertEquals("BURST_TOO_SMALL at s0", describeTrace(createIngressPacket()));
  }

  @Test
  void cachedPacketGetsTheOldActionsUntilRevalidation() {
    ManualRuntime runtime = (ManualRuntime) network.runtime;
    runtime.advanceTime(1_000_000);
    network
        .getHostedSwitch(0)
        .applyChange(SwitchChange.newBuilder().setExtraFlowCount(89_999).build());
    controllers
        .get(0)
        .assertAccepted(buildRule(createLabelMatch(0, Messages.BINDING_LABEL), 0).build());
    Packet cached = createIngressPacket().toBuilder().setCached(true).build();

    assertEquals("DROPPED at s0", describeTrace(createIngressPacket()));
    runtime.advanceTime(269_999);
    assertEquals("DELIVERED at s2", describeTrace(cached));
    controllers.get(1).assertAccepted(FACTORY.buildFlowDelete().build());
    assertEquals("NO_RULE at s1", describeTrace(cached));
    runtime.advanceTime(1);
    assertEquals("DROPPED at s0", describeTrace(cached));
  }

  private Trace tracePacket(Packet packet) {
    return PacketTracer.tracePacket(network, packet);
  }

  private String describeTrace(Packet packet) {
    Trace trace = tracePacket(packet);
    return trace.getOutcome() + " at " + trace.getHopsList().getLast().getSwitch();
  }

  /** Returns the rate that each switch sends to the next. */
  private List<Long> computeRates() {
    network.traffic.propagateChanges(_ -> fail("all switches are in this process"));
    return Stream.of(0, 2, 4).map(network.traffic.counters::getRateKbps).toList();
  }
}
