package org.netquorum.southbound.openflow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.model.DemandOptions.Payload;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.SwitchMessage.Port;
import org.projectfloodlight.openflow.protocol.OFBadRequestCode;
import org.projectfloodlight.openflow.protocol.OFBarrierRequest;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFEchoReply;
import org.projectfloodlight.openflow.protocol.OFEchoRequest;
import org.projectfloodlight.openflow.protocol.OFErrorMsg;
import org.projectfloodlight.openflow.protocol.OFFactories;
import org.projectfloodlight.openflow.protocol.OFFactory;
import org.projectfloodlight.openflow.protocol.OFFeaturesRequest;
import org.projectfloodlight.openflow.protocol.OFFlowAdd;
import org.projectfloodlight.openflow.protocol.OFFlowDeleteStrict;
import org.projectfloodlight.openflow.protocol.OFFlowModFlags;
import org.projectfloodlight.openflow.protocol.OFFlowRemoved;
import org.projectfloodlight.openflow.protocol.OFFlowRemovedReason;
import org.projectfloodlight.openflow.protocol.OFFlowStatsEntry;
import org.projectfloodlight.openflow.protocol.OFGroupType;
import org.projectfloodlight.openflow.protocol.OFHello;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFMeterConfig;
import org.projectfloodlight.openflow.protocol.OFMeterConfigStatsRequest;
import org.projectfloodlight.openflow.protocol.OFMeterFlags;
import org.projectfloodlight.openflow.protocol.OFMeterMod;
import org.projectfloodlight.openflow.protocol.OFMeterModCommand;
import org.projectfloodlight.openflow.protocol.OFPacketInReason;
import org.projectfloodlight.openflow.protocol.OFPacketOut;
import org.projectfloodlight.openflow.protocol.OFPortConfig;
import org.projectfloodlight.openflow.protocol.OFPortDesc;
import org.projectfloodlight.openflow.protocol.OFPortDescStatsRequest;
import org.projectfloodlight.openflow.protocol.OFPortFeatures;
import org.projectfloodlight.openflow.protocol.OFPortReason;
import org.projectfloodlight.openflow.protocol.OFPortState;
import org.projectfloodlight.openflow.protocol.OFPortStatsEntry;
import org.projectfloodlight.openflow.protocol.OFPortStatsRequest;
import org.projectfloodlight.openflow.protocol.OFRoleRequest;
import org.projectfloodlight.openflow.protocol.OFRoleRequestFailedCode;
import org.projectfloodlight.openflow.protocol.OFStatsReplyFlags;
import org.projectfloodlight.openflow.protocol.OFVersion;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.match.Match;
import org.projectfloodlight.openflow.protocol.match.MatchField;
import org.projectfloodlight.openflow.protocol.meterband.OFMeterBand;
import org.projectfloodlight.openflow.types.DatapathId;
import org.projectfloodlight.openflow.types.EthType;
import org.projectfloodlight.openflow.types.IPv4Address;
import org.projectfloodlight.openflow.types.IPv4AddressWithMask;
import org.projectfloodlight.openflow.types.IpProtocol;
import org.projectfloodlight.openflow.types.MacAddress;
import org.projectfloodlight.openflow.types.OFAuxId;
import org.projectfloodlight.openflow.types.OFGroup;
import org.projectfloodlight.openflow.types.OFPort;
import org.projectfloodlight.openflow.types.OFVlanVidMatch;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.TransportPort;
import org.projectfloodlight.openflow.types.U32;
import org.projectfloodlight.openflow.types.U64;

/** Compares the codec with openflowj, an independent implementation of the wire format. */
class CodecTest {
  private static final OFFactory FACTORY = OFFactories.getFactory(OFVersion.OF_13);
  private static final U64 COOKIE = U64.of(0x4e51_0000_0000_002aL);
  private static final FlowRule IPV4_INGRESS =
      TestRules.createRule(new FlowMatch(3, 0, 100, 0x0a000001, 32, 0xc0a80000, 16), 42, 7, 16, 2);
  private static final FlowRule EGRESS =
      TestRules.createRule(FlowMatch.ofLabel(1, 17), 42, 0, 0, 1);

  private static OFMessage encode(ControllerMessage message) throws Exception {
    ByteBuf buffer = Unpooled.buffer();
    MessageEncoder.encode(5, message, buffer);
    OFMessage parsed = OFFactories.getGenericReader().readFrom(buffer);
    assertFalse(buffer.isReadable());
    assertEquals(5, parsed.getXid());
    return parsed;
  }

  private static SwitchMessage decode(OFMessage message) {
    ByteBuf buffer = Unpooled.buffer();
    message.writeTo(buffer);
    return MessageDecoder.decode(buffer.slice());
  }

  private static SwitchMessage decodeHex(String hex) {
    return MessageDecoder.decode(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
  }

  private static OFFlowStatsEntry.Builder listRule(FlowRule rule) throws Exception {
    OFFlowAdd add = (OFFlowAdd) encode(new ControllerMessage.AddRule(rule));
    return FACTORY
        .buildFlowStatsEntry()
        .setTableId(add.getTableId())
        .setPriority(add.getPriority())
        .setCookie(add.getCookie())
        .setMatch(add.getMatch())
        .setInstructions(add.getInstructions());
  }

  private static SwitchMessage.Rules decodeRules(OFFlowStatsEntry.Builder... entries) {
    return (SwitchMessage.Rules)
        decode(
            FACTORY
                .buildFlowStatsReply()
                .setEntries(Stream.of(entries).map(OFFlowStatsEntry.Builder::build).toList())
                .build());
  }

  private static OFInstruction applyActions(OFAction... actions) {
    return FACTORY.instructions().applyActions(List.of(actions));
  }

  private static OFPortDesc.Builder describePort(int number) {
    return FACTORY.buildPortDesc().setPortNo(OFPort.of(number)).setName("eth" + number);
  }

  @Test
  void ingressRuleMatchesMetersAndPushes() throws Exception {
    Match match =
        FACTORY
            .buildMatch()
            .setExact(MatchField.IN_PORT, OFPort.of(3))
            .setExact(MatchField.ETH_TYPE, EthType.IPv4)
            .setExact(MatchField.VLAN_VID, OFVlanVidMatch.ofVlan(100))
            .setExact(MatchField.IPV4_SRC, IPv4Address.of("10.0.0.1"))
            .setMasked(MatchField.IPV4_DST, IPv4AddressWithMask.of("192.168.0.0/16"))
            .build();
    OFInstruction actions =
        applyActions(
            FACTORY.actions().pushMpls(EthType.MPLS_UNICAST),
            FACTORY.actions().setField(FACTORY.oxms().mplsLabel(U32.of(16))),
            FACTORY.actions().setQueue(1),
            FACTORY.actions().output(OFPort.of(2), 0));
    assertEquals(
        FACTORY
            .buildFlowAdd()
            .setXid(5)
            .setCookie(COOKIE)
            .setFlags(Set.of(OFFlowModFlags.SEND_FLOW_REM))
            .setTableId(TableId.ZERO)
            .setPriority(35_000 + (16 * 33 + 32) * 4 + 3)
            .setMatch(match)
            .setInstructions(List.of(FACTORY.instructions().meter(7), actions))
            .build(),
        encode(new ControllerMessage.AddRule(IPV4_INGRESS)));
  }

  @Test
  void egressToThePortOfArrivalUsesInPort() throws Exception {
    OFFlowAdd add = (OFFlowAdd) encode(new ControllerMessage.AddRule(EGRESS));
    assertEquals(U32.of(17), add.getMatch().get(MatchField.MPLS_LABEL));
    assertEquals(
        List.of(
            applyActions(
                FACTORY.actions().popMpls(EthType.IPv4),
                FACTORY.actions().output(OFPort.IN_PORT, 0))),
        add.getInstructions());
  }

  @Test
  void deletionIsStrictAndLimitedToOurCookie() throws Exception {
    OFFlowDeleteStrict delete =
        (OFFlowDeleteStrict) encode(new ControllerMessage.DeleteRule(EGRESS.getKey()));
    assertEquals(listRule(EGRESS).getMatch(), delete.getMatch());
    assertEquals(listRule(EGRESS).getPriority(), delete.getPriority());
    assertEquals(COOKIE.applyMask(delete.getCookieMask()), delete.getCookie());
    assertEquals(U64.of(0xffffL << 48), delete.getCookieMask());
    assertEquals(OFPort.ANY, delete.getOutPort());
    assertEquals(OFGroup.ANY, delete.getOutGroup());
  }

  @Test
  void meterRatesAreUnsignedKilobits() throws Exception {
    List<OFMeterBand> bands = List.of(FACTORY.meterBands().drop(4_000_000_000L, 600));
    OFMeterMod add = (OFMeterMod) encode(new ControllerMessage.AddMeter(9, 4_000_000_000L, 600));
    assertEquals(OFMeterModCommand.ADD, add.getCommand());
    assertEquals(Set.of(OFMeterFlags.KBPS, OFMeterFlags.BURST), add.getFlags());
    assertEquals(9, add.getMeterId());
    assertEquals(bands, add.getMeters());
    assertEquals(
        OFMeterModCommand.MODIFY,
        ((OFMeterMod) encode(new ControllerMessage.ModifyMeter(9, 1, 600))).getCommand());
    assertEquals(
        OFMeterModCommand.DELETE,
        ((OFMeterMod) encode(new ControllerMessage.DeleteMeter(9))).getCommand());
    OFMeterConfig meter =
        FACTORY.buildMeterConfig().setMeterId(9).setEntries(bands).setFlags(add.getFlags()).build();
    OFMeterConfig withoutBurst = meter.createBuilder().setFlags(Set.of(OFMeterFlags.KBPS)).build();
    OFMeterConfig inPackets = meter.createBuilder().setFlags(Set.of(OFMeterFlags.PKTPS)).build();
    assertEquals(
        new SwitchMessage.Meters(
            List.of(
                new SwitchMessage.Meter(9, 4_000_000_000L, 600),
                new SwitchMessage.Meter(9, 0, 0),
                new SwitchMessage.Meter(9, 4_000_000_000L, 0)),
            true),
        decode(
            FACTORY
                .buildMeterConfigStatsReply()
                .setEntries(List.of(meter, inPackets, withoutBurst))
                .build()));
  }

  @Test
  void requestsHaveTheirTypesAndSelectEverything() throws Exception {
    assertInstanceOf(OFHello.class, encode(Request.HELLO));
    assertInstanceOf(OFErrorMsg.class, encode(Request.HELLO_FAILED));
    assertInstanceOf(OFFeaturesRequest.class, encode(Request.FEATURES));
    assertInstanceOf(OFEchoRequest.class, encode(Request.ECHO));
    assertInstanceOf(OFBarrierRequest.class, encode(Request.BARRIER));
    assertInstanceOf(OFPortDescStatsRequest.class, encode(Request.PORTS));
    assertEquals(OFPort.ANY, ((OFPortStatsRequest) encode(Request.PORT_STATISTICS)).getPortNo());
    assertEquals(0xffffffffL, ((OFMeterConfigStatsRequest) encode(Request.METERS)).getMeterId());
    assertEquals(
        FACTORY
            .buildFlowStatsRequest()
            .setXid(5)
            .setTableId(TableId.ALL)
            .setOutGroup(OFGroup.ANY)
            .build(),
        encode(Request.RULES));
    assertEquals(
        7, ((OFMeterConfigStatsRequest) encode(new ControllerMessage.ListMeter(7))).getMeterId());
    assertEquals(
        FACTORY
            .buildFlowStatsRequest()
            .setXid(5)
            .setTableId(TableId.ALL)
            .setOutGroup(OFGroup.ANY)
            .setCookie(U64.of(0x4e51L << 48 | 3))
            .setCookieMask(U64.of(0xffffL << 48 | 7))
            .build(),
        encode(new ControllerMessage.ListRulePage(RulePage.of(3, 8, false))));
    byte[] data = {1, 2, 3};
    assertArrayEquals(
        data, ((OFEchoReply) encode(new ControllerMessage.EchoReply(data))).getData());
    OFRoleRequest role = (OFRoleRequest) encode(new ControllerMessage.RoleRequest(Role.MASTER, 12));
    assertEquals(OFControllerRole.ROLE_MASTER, role.getRole());
    assertEquals(U64.of(12), role.getGenerationId());
  }

  @Test
  void everyRuleOfTheLayoutIsReadBackUnchanged() throws Exception {
    List<FlowRule> rules = new ArrayList<>(List.of(IPV4_INGRESS, EGRESS));
    rules.add(Pipeline.createDropRule(IPV4_INGRESS.match(), 42));
    rules.add(TestRules.createRule(FlowMatch.ofLabel(0, 1 << 19), 42, 1, 99, 4));
    rules.add(TestRules.createRule(FlowMatch.ofLabel(2, 16), 42, 0, 0, FlowRule.LOCAL_PORT));
    for (int length = 0; length <= 32; length++) {
      int address = (int) (-1L << (32 - length));
      rules.add(
          TestRules.createRule(
              new FlowMatch(0, 0, 0, address, length, address, length), 1, 1, 16, 2));
    }
    for (FlowRule rule : rules) {
      assertEquals(List.of(rule), decodeRules(listRule(rule)).rules());
    }
  }

  @Test
  void rulesOutsideTheLayoutAreClassified() throws Exception {
    Match arp = FACTORY.buildMatch().setExact(MatchField.ETH_TYPE, EthType.ARP).build();
    SwitchMessage.Rules rules =
        decodeRules(
            listRule(IPV4_INGRESS).setCookie(U64.of(1)),
            listRule(EGRESS)
                .setInstructions(List.of(applyActions(FACTORY.actions().output(OFPort.of(2), 0)))),
            listRule(EGRESS).setMatch(arp).setPriority(3).setTableId(TableId.of(2)));
    assertEquals(List.of(false, true, true), rules.rules().stream().map(FlowRule::isOwn).toList());
    assertEquals(7, rules.rules().getFirst().meterId());
    assertEquals(EGRESS.getKey(), rules.rules().get(1).getKey());
    assertNotEquals(EGRESS, TestRules.PIPELINE.convertRule(rules.rules().get(1)));
    FlowKey key = rules.rules().getLast().getKey();
    assertFalse(Pipeline.isReservationKey(key));
    OFFlowDeleteStrict delete = (OFFlowDeleteStrict) encode(new ControllerMessage.DeleteRule(key));
    assertEquals(arp, delete.getMatch());
    assertEquals(3, delete.getPriority());
    assertEquals(TableId.of(2), delete.getTableId());
  }

  @Test
  void ruleOfAnotherWriterIsWrittenAsItWasListed() throws Exception {
    Match match =
        matchIpv4()
            .setExact(MatchField.IP_PROTO, IpProtocol.TCP)
            .setMasked(MatchField.IPV4_DST, IPv4AddressWithMask.of("10.0.3.0/255.0.255.0"))
            .setMasked(MatchField.ETH_DST, MacAddress.of(1L << 40), MacAddress.of(1L << 40))
            .setExact(MatchField.VLAN_VID, OFVlanVidMatch.UNTAGGED)
            .setExact(MatchField.TCP_DST, TransportPort.of(80))
            .build();
    List<OFInstruction> instructions =
        List.of(
            applyActions(
                FACTORY.actions().setField(FACTORY.oxms().ethSrc(MacAddress.of(5))),
                FACTORY.actions().group(OFGroup.of(3)),
                FACTORY.actions().output(OFPort.CONTROLLER, 64)),
            FACTORY.instructions().clearActions(),
            FACTORY.instructions().writeMetadata(U64.of(1), U64.of(3)),
            FACTORY.instructions().gotoTable(TableId.of(200)));
    OFFlowStatsEntry.Builder entry =
        listRule(EGRESS)
            .setCookie(U64.of(-2))
            .setTableId(TableId.of(9))
            .setPriority(65_535)
            .setIdleTimeout(3)
            .setHardTimeout(65_535)
            .setFlags(Set.of(OFFlowModFlags.NO_PKT_COUNTS))
            .setMatch(match)
            .setInstructions(instructions);
    assertEquals(
        FACTORY
            .buildFlowAdd()
            .setXid(5)
            .setCookie(U64.of(-2))
            .setTableId(TableId.of(9))
            .setPriority(65_535)
            .setIdleTimeout(3)
            .setHardTimeout(65_535)
            .setFlags(entry.getFlags())
            .setMatch(match)
            .setInstructions(instructions)
            .build(),
        encode(new ControllerMessage.AddRule(decodeRules(entry).rules().getFirst())));
  }

  /** Open vSwitch refuses a match in which a field precedes its prerequisite. */
  @Test
  void packetTypePrecedesTheOtherFieldsOfAMatch() {
    String encoding = "00010014" + "8000580400010800" + "8000180401010101" + "00000000";
    FlowMatch match =
        MatchCodec.readMatch(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(encoding)));
    ByteBuf output = Unpooled.buffer();
    MatchCodec.writeMatch(match, output);
    assertEquals(encoding, ByteBufUtil.hexDump(output));
  }

  @Test
  void packetsAreSentThroughOnePortAndReceivedOnlyFromOurRules() throws Exception {
    byte[] frame = {1, 2, 3};
    var sent = (OFPacketOut) encode(new ControllerMessage.PacketOut(4, frame));
    assertEquals(OFPort.CONTROLLER, sent.getInPort());
    assertEquals(List.of(FACTORY.actions().output(OFPort.of(4), 0)), sent.getActions());
    assertArrayEquals(frame, sent.getData());
    var packetIn =
        FACTORY
            .buildPacketIn()
            .setReason(OFPacketInReason.ACTION)
            .setTotalLen(1500)
            .setData(frame)
            .setMatch(FACTORY.buildMatch().setExact(MatchField.IN_PORT, OFPort.of(4)).build());
    assertEquals(SwitchMessage.Signal.OTHER, decode(packetIn.build()));
    var received = (SwitchMessage.PacketIn) decode(packetIn.setCookie(COOKIE).build());
    assertEquals(List.of(4, 1500), List.of(received.inPort(), received.totalLength()));
    assertArrayEquals(frame, received.data());
  }

  @Test
  void removalIsDecodedOnlyForOurCookie() throws Exception {
    OFFlowRemoved.Builder removed =
        FACTORY
            .buildFlowRemoved()
            .setReason(OFFlowRemovedReason.DELETE)
            .setTableId(TableId.ZERO)
            .setPriority(40_000)
            .setMatch(listRule(EGRESS).getMatch());
    assertEquals(SwitchMessage.Signal.OTHER, decode(removed.build()));
    assertEquals(
        new SwitchMessage.RuleRemoved(
            EGRESS.getKey(), COOKIE.getValue(), SwitchMessage.RuleRemoved.Reason.DELETE),
        decode(removed.setCookie(COOKIE).build()));
  }

  @Test
  void portsAndCountersAreDecoded() {
    List<OFPortDesc> ports =
        List.of(
            describePort(1)
                .setState(Set.of(OFPortState.LIVE))
                .setCurrSpeed(40_000_000)
                .setHwAddr(MacAddress.of("fe:00:00:00:00:01"))
                .build(),
            describePort(2).setState(Set.of(OFPortState.LINK_DOWN)).build(),
            describePort(3).setConfig(Set.of(OFPortConfig.PORT_DOWN)).build(),
            describePort(4).setState(Set.of(OFPortState.BLOCKED)).build(),
            describePort(5).setConfig(Set.of(OFPortConfig.NO_FWD)).build(),
            describePort(6).setConfig(Set.of(OFPortConfig.NO_RECV)).build(),
            describePort(7).setConfig(Set.of(OFPortConfig.NO_PACKET_IN)).build(),
            describePort(8).setCurr(Set.of(OFPortFeatures.PF_COPPER)).build(),
            describePort(9).setSupported(Set.of(OFPortFeatures.PF_FIBER)).build());
    assertEquals(
        new SwitchMessage.Ports(
            List.of(
                new Port(1, true, true, 40_000, 0xfe0000000001L),
                new Port(2, false),
                new Port(3, false),
                new Port(4, false),
                new Port(5, false),
                new Port(6, false),
                new Port(7, true),
                new Port(8, true, false, 0, 0, true),
                new Port(9, true, false, 0, 0, true)),
            false),
        decode(
            FACTORY
                .buildPortDescStatsReply()
                .setFlags(Set.of(OFStatsReplyFlags.REPLY_MORE))
                .setEntries(ports)
                .build()));
    assertEquals(
        new SwitchMessage.PortStatus(new Port(1, false), true),
        decode(
            FACTORY
                .buildPortStatus()
                .setReason(OFPortReason.DELETE)
                .setDesc(ports.get(0))
                .build()));
    OFPortStatsEntry counters =
        FACTORY
            .buildPortStatsEntry()
            .setPortNo(OFPort.of(4))
            .setTxBytes(U64.of(1234))
            .setDurationSec(5)
            .setDurationNsec(6)
            .build();
    OFPortStatsEntry unsupported = counters.createBuilder().setTxBytes(U64.NO_MASK).build();
    var statistics =
        (SwitchMessage.PortStatistics)
            decode(
                FACTORY
                    .buildPortStatsReply()
                    .setEntries(List.of(counters, unsupported, counters))
                    .build());
    assertArrayEquals(new int[] {4, 4}, statistics.ports());
    assertArrayEquals(new long[] {1234, 1234}, statistics.transmittedBytes());
    long receivedBytes = counters.getRxBytes().getValue();
    assertArrayEquals(new long[] {receivedBytes, receivedBytes}, statistics.receivedBytes());
    assertEquals(5_000_000_006L, statistics.durationNanos());
  }

  @Test
  void handshakeRolesAndErrorsAreDecoded() {
    assertEquals(
        new SwitchMessage.Features(-2, 3, 254),
        decode(
            FACTORY
                .buildFeaturesReply()
                .setDatapathId(DatapathId.of(-2))
                .setNTables((short) 254)
                .setAuxiliaryId(OFAuxId.of(3))
                .build()));
    assertEquals(
        new SwitchMessage.RoleReply(Role.SLAVE, 8),
        decode(
            FACTORY
                .buildRoleReply()
                .setRole(OFControllerRole.ROLE_SLAVE)
                .setGenerationId(U64.of(8))
                .build()));
    OFMessage stale =
        FACTORY
            .errorMsgs()
            .buildRoleRequestFailedErrorMsg()
            .setCode(OFRoleRequestFailedCode.STALE)
            .build();
    assertTrue(((SwitchMessage.ErrorReply) decode(stale)).isStaleGeneration());
    OFMessage slave =
        FACTORY.errorMsgs().buildBadRequestErrorMsg().setCode(OFBadRequestCode.IS_SLAVE).build();
    assertTrue(((SwitchMessage.ErrorReply) decode(slave)).isSlaveWrite());
    assertEquals(
        new SwitchMessage.RoleStatus(Role.SLAVE),
        decodeHex(
            "0404002000000000" + "4f4e460000000777" + "0000000300000000" + "0000000000000009"));
  }

  @Test
  void versionIsNegotiatedByHeaderOrBitmap() {
    assertEquals(new SwitchMessage.Hello(false), decodeHex("0100000800000001"));
    assertEquals(new SwitchMessage.Hello(true), decodeHex("0600000800000001"));
    assertEquals(new SwitchMessage.Hello(true), decodeHex("06000010000000010001000800000052"));
    assertEquals(new SwitchMessage.Hello(false), decodeHex("06000010000000010001000800000042"));
  }

  @Test
  void equalPrioritiesImplyEqualMasks() {
    Set<Integer> priorities = new HashSet<>();
    for (int mask = 0; mask < 4 * 33 * 33; mask++) {
      FlowMatch match = new FlowMatch(mask % 2, 0, mask / 2 % 2, 0, mask / 4 % 33, 0, mask / 132);
      assertTrue(priorities.add(match.getPriority()) && match.getPriority() <= 0xffff);
    }
  }

  @Test
  void descriptionSelectsTheDialect() {
    assertEquals(
        new SwitchMessage.Description(Dialect.OPEN_VSWITCH, "3.1.0"),
        decode(FACTORY.buildDescStatsReply().setHwDesc("Open vSwitch").setSwDesc("3.1.0").build()));
    assertEquals(
        new SwitchMessage.Description(Dialect.STANDARD, ""),
        decode(FACTORY.buildDescStatsReply().setMfrDesc("Example").setHwDesc("X1").build()));
  }

  @Test
  void openVSwitchEgressEqualsTheEncodingOfOvsOfctl() {
    ByteBuf instructions = Unpooled.buffer();
    InstructionCodec.writeInstructions(
        TransitRules.createEgressRule(
                new Pipeline(Dialect.OPEN_VSWITCH, 100), 1, 17, 42, Payload.IPV4, 2)
            .instructions(),
        instructions);
    // push:vlan_tci,set_field:0->vlan_tci,clone(decap()),pop:vlan_tci,pop_mpls:0x0800,output:2
    assertEquals(
        "0004008000000000ffff001800002320001b0000000008020010000000000000"
            + "00190010000008020000000000000000ffff002000002320002a000000000000"
            + "ffff001000002320002f00000000fffeffff001800002320001c000000000802"
            + "0010000000000000001400080800000000000010000000020000000000000000",
        ByteBufUtil.hexDump(instructions));
  }

  @Test
  void rulesOfAnotherDialectOrOfTheFirstReleaseAreConverted() {
    for (FlowRule rule : List.of(IPV4_INGRESS, EGRESS)) {
      FlowRule nicira =
          new Pipeline(Dialect.OPEN_VSWITCH, 100).convertRule(TestRules.toLegacyRule(rule));
      assertNotEquals(rule, nicira);
      assertEquals(rule, TestRules.PIPELINE.convertRule(nicira));
      ByteBuf instructions = Unpooled.buffer();
      InstructionCodec.writeInstructions(nicira.instructions(), instructions);
      assertEquals(nicira.instructions(), InstructionCodec.readInstructions(instructions));
    }
  }

  @Test
  void ruleAtTheLegacyPriorityIsRecognizedAndDeletedThere() throws Exception {
    int priority = 30_000 + (16 * 33 + 32) * 4 + 3;
    FlowRule listed = decodeRules(listRule(IPV4_INGRESS).setPriority(priority)).rules().getFirst();
    assertTrue(Pipeline.isReservationKey(listed.getKey()));
    assertEquals(IPV4_INGRESS, TestRules.PIPELINE.convertRule(listed));
    var delete = (OFFlowDeleteStrict) encode(new ControllerMessage.DeleteRule(listed.getKey()));
    assertEquals(priority, delete.getPriority());
  }

  @Test
  void matchesOverlapUnlessAFieldOfBothDiffers() {
    FlowMatch match = IPV4_INGRESS.match();
    assertTrue(match.overlaps(new FlowMatch(0, 0, 0, 0, 0, 0, 0)));
    assertTrue(match.overlaps(new FlowMatch(3, 0, 100, 0x0a000000, 8, 0xc0a80100, 24)));
    assertFalse(match.overlaps(new FlowMatch(4, 0, 0, 0, 0, 0, 0)));
    assertFalse(match.overlaps(new FlowMatch(0, 0, 101, 0, 0, 0, 0)));
    assertFalse(match.overlaps(new FlowMatch(0, 0, 0, 0x0a000000, 32, 0, 0)));
    assertFalse(match.overlaps(new FlowMatch(0, 0, 0, 0, 0, 0xc0a90000, 16)));
    assertFalse(match.overlaps(FlowMatch.ofLabel(3, 16)));
  }

  private static boolean shadowsIngress(int priority, Match.Builder match) {
    FlowRule rule =
        decodeRules(
                FACTORY
                    .buildFlowStatsEntry()
                    .setTableId(TableId.ZERO)
                    .setPriority(priority)
                    .setMatch(match.build()))
            .rules()
            .getFirst();
    return rule.priority() >= IPV4_INGRESS.priority()
        && rule.match().overlaps(IPV4_INGRESS.match());
  }

  private static Match.Builder matchIpv4() {
    return FACTORY.buildMatch().setExact(MatchField.ETH_TYPE, EthType.IPv4);
  }

  @Test
  void foreignRuleShadowsAnOverlappingMatchOfAtMostItsPriority() {
    int priority = IPV4_INGRESS.match().getPriority();
    assertTrue(shadowsIngress(priority, FACTORY.buildMatch()));
    assertFalse(shadowsIngress(priority - 1, FACTORY.buildMatch()));
    assertTrue(shadowsIngress(priority, matchIpv4().setExact(MatchField.IN_PORT, OFPort.of(3))));
    assertFalse(shadowsIngress(priority, matchIpv4().setExact(MatchField.IN_PORT, OFPort.of(4))));
    assertFalse(shadowsIngress(priority, matchIpv4().setExact(MatchField.ETH_TYPE, EthType.ARP)));
    assertTrue(
        shadowsIngress(priority, matchIpv4().setExact(MatchField.ETH_SRC, MacAddress.of(1))));
    assertFalse(
        shadowsIngress(
            priority, matchIpv4().setExact(MatchField.VLAN_VID, OFVlanVidMatch.UNTAGGED)));
    assertTrue(
        shadowsIngress(
            priority,
            matchIpv4()
                .setMasked(MatchField.VLAN_VID, OFVlanVidMatch.PRESENT, OFVlanVidMatch.PRESENT)));
    assertTrue(
        shadowsIngress(
            priority,
            matchIpv4().setMasked(MatchField.IPV4_DST, IPv4AddressWithMask.of("192.168.3.0/24"))));
    assertFalse(
        shadowsIngress(
            priority,
            matchIpv4().setMasked(MatchField.IPV4_SRC, IPv4AddressWithMask.of("10.1.0.0/16"))));
  }

  @Test
  void ownRulesAreCountedByTheirCookie() throws Exception {
    assertEquals(
        FACTORY
            .buildAggregateStatsRequest()
            .setXid(5)
            .setTableId(TableId.ALL)
            .setOutGroup(OFGroup.ANY)
            .setCookie(U64.of(0x4e51L << 48))
            .setCookieMask(U64.of(0xffffL << 48))
            .build(),
        encode(Request.OWN_RULE_COUNT));
    assertEquals(
        new SwitchMessage.RuleCount(12),
        decode(FACTORY.buildAggregateStatsReply().setFlowCount(12).build()));
    assertEquals(
        encode(Request.OWN_RULE_COUNT),
        encode(new ControllerMessage.CountRulePage(RulePage.of(0, 1, false))));
  }

  @Test
  void rulesOfAMeterAreCountedByItsStatistics() throws Exception {
    assertEquals(
        FACTORY.buildMeterStatsRequest().setXid(5).setMeterId(7).build(),
        encode(new ControllerMessage.ReadMeterStatistics(7)));
    assertEquals(
        SwitchMessage.MeterStatistics.ABSENT, decode(FACTORY.buildMeterStatsReply().build()));
    for (long flowCount : new long[] {2, 0xffffffffL}) {
      var statistics =
          FACTORY
              .buildMeterStats()
              .setMeterId(7)
              .setFlowCount(flowCount)
              .setPacketInCount(U64.of(9))
              .setByteInCount(U64.of(900))
              .setDurationSec(3)
              .setDurationNsec(5)
              .setBandStats(List.of(FACTORY.meterBandStats(U64.of(4), U64.of(400))))
              .build();
      assertEquals(
          new SwitchMessage.MeterStatistics(flowCount == 2 ? 2 : 0, 900, 400, 3_000_000_005L),
          decode(FACTORY.buildMeterStatsReply().setEntries(List.of(statistics)).build()));
    }
  }

  @Test
  void markerIsTheBucketCountOfOneGroup() throws Exception {
    var bucket = FACTORY.buildBucket().setWatchPort(OFPort.ANY).setWatchGroup(OFGroup.ANY).build();
    OFGroup group = OFGroup.of(0x4e514944);
    assertEquals(
        FACTORY
            .buildGroupAdd()
            .setXid(5)
            .setGroup(group)
            .setGroupType(OFGroupType.ALL)
            .setBuckets(List.of(bucket))
            .build(),
        encode(new ControllerMessage.WriteMarker(1, true)));
    assertEquals(
        FACTORY
            .buildGroupModify()
            .setXid(5)
            .setGroup(group)
            .setGroupType(OFGroupType.ALL)
            .setBuckets(List.of(bucket, bucket))
            .build(),
        encode(new ControllerMessage.WriteMarker(2, false)));
    assertEquals(
        FACTORY.buildGroupStatsRequest().setXid(5).setGroup(group).build(), encode(Request.GROUPS));
    var counter = FACTORY.buildBucketCounter().build();
    var entry =
        FACTORY.buildGroupStatsEntry().setGroup(group).setBucketStats(List.of(counter, counter));
    var reply = FACTORY.buildGroupStatsReply();
    assertEquals(new SwitchMessage.GroupBucketCount(0), decode(reply.build()));
    assertEquals(
        new SwitchMessage.GroupBucketCount(2),
        decode(reply.setEntries(List.of(entry.build())).build()));
  }
}
