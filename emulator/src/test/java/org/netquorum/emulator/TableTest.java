package org.netquorum.emulator;

import static org.junit.jupiter.api.Assertions.*;
import static org.netquorum.emulator.Messages.*;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.projectfloodlight.openflow.protocol.*;
import org.projectfloodlight.openflow.protocol.match.*;
import org.projectfloodlight.openflow.types.*;

class TableTest {
  private final EmulatedNetwork network = EmbeddedController.createNetwork(3);
  private final EmbeddedController controller = new EmbeddedController(network, 0, 0);

  @Test
  void featuresAndPortsDescribeTheTopology() {
    assertEquals(
        DatapathId.of(1),
        ((OFFeaturesReply) controller.sendRequest(FACTORY.buildFeaturesRequest().build()))
            .getDatapathId());
    List<OFPortDesc> ports =
        ((OFPortDescStatsReply) controller.sendRequest(FACTORY.buildPortDescStatsRequest().build()))
            .getEntries();
    assertEquals(
        IntStream.rangeClosed(0, 64)
            .mapToObj(port -> port == 0 ? OFPort.LOCAL : OFPort.of(port))
            .toList(),
        ports.stream().map(OFPortDesc::getPortNo).toList());
    assertEquals(1_000_000, ports.get(1).getCurrSpeed());
    assertEquals(10_000_000, ports.get(10).getCurrSpeed());
  }

  @Test
  void flowDumpReturnsAnIpv4RuleAsItWasAdded() {
    Match match =
        FACTORY
            .buildMatch()
            .setExact(MatchField.IN_PORT, OFPort.of(7))
            .setExact(MatchField.ETH_TYPE, EthType.IPv4)
            .setExact(MatchField.VLAN_VID, OFVlanVidMatch.ofVlan(12))
            .setExact(MatchField.IPV4_SRC, IPv4Address.of("10.0.0.1"))
            .setMasked(MatchField.IPV4_DST, IPv4AddressWithMask.of("10.2.0.0/16"))
            .build();
    OFFlowAdd rule =
        buildRule(
                match,
                1,
                FACTORY.actions().pushMpls(EthType.MPLS_UNICAST),
                createSetLabel(16),
                createOutput(OFPort.IN_PORT))
            .setCookie(U64.of(77))
            .setFlags(Set.of(OFFlowModFlags.SEND_FLOW_REM))
            .build();
    controller.assertAccepted(createMeterMod(OFMeterModCommand.ADD, 1, 500), rule);
    OFFlowStatsEntry entry = dumpRules().getFirst();
    assertEquals(
        List.of(
            match, rule.getInstructions(), rule.getCookie(), rule.getPriority(), rule.getFlags()),
        List.of(
            entry.getMatch(),
            entry.getInstructions(),
            entry.getCookie(),
            entry.getPriority(),
            entry.getFlags()));

    OFFlowRemoved removed =
        (OFFlowRemoved) controller.sendRequest(FACTORY.buildFlowDelete().build());
    assertEquals(
        List.of(match, rule.getCookie(), OFFlowRemovedReason.DELETE),
        List.of(removed.getMatch(), removed.getCookie(), removed.getReason()));
  }

  @Test
  void largeDumpsAreSplitIntoSeveralMessages() {
    for (int id = 1; id <= 3000; id++) {
      controller.assertAccepted(
          createTransitRule(id, 16), createMeterMod(OFMeterModCommand.ADD, id, id));
    }
    assertEquals(3000, dumpRules().stream().map(OFFlowStatsEntry::getCookie).distinct().count());
    controller.writeBytes(
        encodeMessages(FACTORY.buildMeterConfigStatsRequest().setMeterId(0xffffffffL).build()));
    List<OFMeterConfigStatsReply> replies =
        controller.readMessages().stream().map(OFMeterConfigStatsReply.class::cast).toList();
    assertEquals(
        List.of(Set.of(OFStatsReplyFlags.REPLY_MORE), Set.of()),
        replies.stream().map(OFStatsReply::getFlags).toList());
    assertEquals(3000, replies.stream().mapToInt(reply -> reply.getEntries().size()).sum());
  }

  @Test
  void strictDeleteNeedsThePriorityAndCookie() {
    controller.assertAccepted(
        createTransitRule(16, 20),
        createTransitRule(16, 21),
        createTransitRule(16, 22).createBuilder().setPriority(5).build());
    assertEquals(2, dumpRules().size());
    OFFlowDeleteStrict.Builder delete =
        FACTORY
            .buildFlowDeleteStrict()
            .setMatch(createLabelMatch(1, 16))
            .setCookieMask(U64.NO_MASK);
    controller.assertAccepted(
        delete.setPriority(100).setCookie(U64.of(17)).build(),
        delete.setPriority(99).setCookie(U64.of(16)).build());
    assertEquals(2, dumpRules().size());
    controller.assertAccepted(delete.setPriority(100).build());
    assertEquals(List.of(5), dumpRules().stream().map(OFFlowStatsEntry::getPriority).toList());
  }

  @Test
  void nonStrictDeleteRemovesOnlyTheCoveredRules() {
    controller.assertAccepted(
        createTransitRule(16, 20),
        createTransitRule(17, 20),
        buildRule(createLabelMatch(0, 18), 0).build());
    controller.assertAccepted(
        FACTORY.buildFlowDelete().setMatch(createLabelMatch(0, 16)).build(),
        FACTORY.buildFlowDelete().setMatch(createLabelMatch(1, 18)).build());
    assertEquals(
        Set.of(createLabelMatch(1, 17), createLabelMatch(0, 18)),
        dumpRules().stream().map(OFFlowStatsEntry::getMatch).collect(Collectors.toSet()));
  }

  @Test
  void deletingAMeterDeletesItsRules() {
    controller.assertAccepted(
        createMeterMod(OFMeterModCommand.ADD, 1, 500),
        createIngressRule(16),
        createTransitRule(16, 17));
    controller.assertAccepted(
        createMeterMod(OFMeterModCommand.DELETE, 1, 0),
        createMeterMod(OFMeterModCommand.DELETE, 1, 0));
    assertEquals(1, dumpRules().size());
  }

  @Test
  void invalidCommandsGetTheErrorsOfOpenVswitchAndChangeNothing() {
    controller.assertRejected(12, 2, createIngressRule(16));
    controller.assertRejected(12, 3, createMeterMod(OFMeterModCommand.MODIFY, 1, 500));
    controller.assertRejected(12, 6, createMeterMod(OFMeterModCommand.ADD, 1, 0));
    controller.assertAccepted(createMeterMod(OFMeterModCommand.ADD, 1, 500));
    controller.assertRejected(12, 1, createMeterMod(OFMeterModCommand.ADD, 1, 600));
    Match ipv4 = FACTORY.buildMatch().setExact(MatchField.ETH_TYPE, EthType.IPv4).build();
    controller.assertRejected(2, 10, buildRule(ipv4, 0, createSetLabel(16)).build());
    controller.assertRejected(
        2, 10, buildRule(ipv4, 0, FACTORY.actions().popMpls(EthType.IPv4)).build());
    controller.assertRejected(2, 4, buildRule(ipv4, 0, createOutput(OFPort.of(65_280))).build());
    controller.assertRejected(4, 7, buildRule(createLabelMatch(65_280, 16), 0).build());
    controller.assertRejected(2, 15, createTransitRule(16, 1 << 20));
    controller.assertRejected(
        4,
        9,
        buildRule(FACTORY.buildMatch().setExact(MatchField.MPLS_LABEL, U32.of(16)).build(), 0)
            .build());
    assertEquals(List.of(), dumpRules());
    assertEquals(Map.of(1, 500L), network.getHostedSwitch(0).dumpTables().getMetersKbpsMap());
  }

  @Test
  void ruleLimitDelaysBarriersButNotEchoes() {
    network.setRuleLimit(1);
    List<OFMessage> replies =
        controller.sendMessages(
            createTransitRule(16, 17),
            createTransitRule(17, 18),
            createTransitRule(18, 19),
            createTransitRule(19, 20),
            FACTORY.buildBarrierRequest().build(),
            FACTORY.buildEchoRequest().build());
    assertEquals(List.of(OFType.ECHO_REPLY), replies.stream().map(OFMessage::getType).toList());
    assertTrue(network.getStatus().getRuleCount() < 4);
    network.setRuleLimit(0);
    controller.channel.advanceTimeBy(2, TimeUnit.SECONDS);
    controller.channel.runPendingTasks();
    assertEquals(
        List.of(OFType.BARRIER_REPLY),
        controller.readMessages().stream().map(OFMessage::getType).toList());
    assertEquals(4, network.getStatus().getRuleCount());
  }

  @Test
  void lateEventLoopLosesNoPermitsAndIdleSwitchSavesNone() throws InterruptedException {
    network.setRuleLimit(100);
    Thread.sleep(300);
    long startNanos = System.nanoTime();
    controller.sendMessages(
        IntStream.range(16, 46)
            .mapToObj(label -> createTransitRule(label, label + 1))
            .toArray(OFMessage[]::new));
    long ruleCount = network.getStatus().getRuleCount();
    assertTrue(ruleCount <= 2 + (System.nanoTime() - startNanos) / 10_000_000);
    Thread.sleep(300);
    controller.channel.runScheduledPendingTasks();
    assertEquals(30, network.getStatus().getRuleCount());
  }

  private List<OFFlowStatsEntry> dumpRules() {
    return controller
        .sendMessages(FACTORY.buildFlowStatsRequest().setOutGroup(OFGroup.ANY).build())
        .stream()
        .flatMap(reply -> ((OFFlowStatsReply) reply).getEntries().stream())
        .toList();
  }
}
