package org.netquorum.emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.netquorum.api.Link;
import org.netquorum.api.Node;
import org.netquorum.api.Topology;
import org.netquorum.emulator.wire.Packet;
import org.projectfloodlight.openflow.exceptions.OFParseError;
import org.projectfloodlight.openflow.protocol.*;
import org.projectfloodlight.openflow.protocol.action.OFAction;
import org.projectfloodlight.openflow.protocol.instruction.OFInstruction;
import org.projectfloodlight.openflow.protocol.match.*;
import org.projectfloodlight.openflow.types.*;

/** Builds and parses messages with openflowj, which is independent of the emulator's codec. */
final class Messages {
  static final OFFactory FACTORY = OFFactories.getFactory(OFVersion.OF_13);
  static final int BINDING_LABEL = 1000;

  // The bytes that ovs-ofctl sends for push:vlan_tci, set_field:0->vlan_tci, pop:vlan_tci,
  // clone(decap()) and push_mpls:0x8847.
  static final String SAVE_TAG = "ffff001800002320001b0000000008020010000000000000";
  static final String CLEAR_TAG = "00190010000008020000000000000000";
  static final String RESTORE_TAG = "ffff001800002320001c0000000008020010000000000000";
  static final String CLONE_DECAP =
      "ffff002000002320002a000000000000ffff001000002320002f00000000fffe";
  static final String PUSH_LABEL = "0013000888470000";

  private Messages() {}

  /** Returns a ring of switches s0, s1, ...; port 2 of each connects to port 1 of the next. */
  static Topology createRing(int switchCount) {
    Topology.Builder topology = Topology.newBuilder();
    for (int index = 0; index < switchCount; index++) {
      topology.addNodes(Node.newBuilder().setId("s" + index).setDpid(index + 1).setRegion("west"));
      topology.addLinks(
          Link.newBuilder()
              .setSource("s" + index)
              .setSourcePort(2)
              .setTarget("s" + (index + 1) % switchCount)
              .setTargetPort(1)
              .setCapacityMbps(1000)
              .setDelayUs(10));
    }
    return topology.build();
  }

  static Match createLabelMatch(int inPort, int label) {
    Match.Builder match =
        FACTORY
            .buildMatch()
            .setExact(MatchField.ETH_TYPE, EthType.MPLS_UNICAST)
            .setExact(MatchField.MPLS_LABEL, U32.of(label));
    return (inPort == 0 ? match : match.setExact(MatchField.IN_PORT, OFPort.of(inPort))).build();
  }

  static OFAction createOutput(OFPort port) {
    return FACTORY.actions().output(port, 0);
  }

  static OFAction createSetLabel(int label) {
    return FACTORY.actions().setField(FACTORY.oxms().mplsLabel(U32.of(label)));
  }

  static OFFlowAdd.Builder buildRule(Match match, int meterId, OFAction... actions) {
    OFInstruction apply = FACTORY.instructions().applyActions(List.of(actions));
    return FACTORY
        .buildFlowAdd()
        .setPriority(100)
        .setMatch(match)
        .setBufferId(OFBufferId.NO_BUFFER)
        .setInstructions(
            meterId == 0 ? List.of(apply) : List.of(FACTORY.instructions().meter(meterId), apply));
  }

  static OFFlowAdd createIngressRule(int outLabel) {
    return buildRule(
            createLabelMatch(0, BINDING_LABEL),
            1,
            createSetLabel(outLabel),
            createOutput(OFPort.of(2)))
        .build();
  }

  static OFFlowAdd createTransitRule(int inLabel, int outLabel) {
    return buildRule(
            createLabelMatch(1, inLabel), 0, createSetLabel(outLabel), createOutput(OFPort.of(2)))
        .setCookie(U64.of(inLabel))
        .build();
  }

  static OFFlowAdd createEgressRule(int inLabel) {
    return buildRule(
            createLabelMatch(1, inLabel),
            0,
            FACTORY.actions().popMpls(EthType.IPv4),
            createOutput(OFPort.LOCAL))
        .build();
  }

  /** Encodes a rule of {@link #buildRule}, with {@code actionsHex} before its actions. */
  static byte[] prependActions(OFFlowAdd rule, String actionsHex) {
    byte[] original = encodeMessages(rule);
    ByteBuf instruction = Unpooled.buffer();
    rule.getInstructions().getLast().writeTo(instruction);
    int instructionOffset = original.length - instruction.readableBytes();
    ByteBuf message =
        Unpooled.buffer()
            .writeBytes(original, 0, instructionOffset + 8)
            .writeBytes(ByteBufUtil.decodeHexDump(actionsHex))
            .writeBytes(instruction.skipBytes(8));
    message.setShort(2, message.writerIndex());
    message.setShort(instructionOffset + 2, message.writerIndex() - instructionOffset);
    return ByteBufUtil.getBytes(message);
  }

  static OFMeterMod createMeterMod(OFMeterModCommand command, int meterId, long rateKbps) {
    return FACTORY
        .buildMeterMod()
        .setCommand(command)
        .setMeterId(meterId)
        .setFlags(Set.of(OFMeterFlags.KBPS))
        .setMeters(List.of(FACTORY.meterBands().drop(rateKbps, 0)))
        .build();
  }

  /** The first rule stamps and returns a multicast probe; the second reports a returned one. */
  static OFMessage[] createProbeRules(int switchIndex) {
    Match.Builder match = FACTORY.buildMatch().setExact(MatchField.ETH_TYPE, EthType.of(0x88b5));
    OFFlowAdd report =
        buildRule(match.build(), 0, FACTORY.actions().output(OFPort.CONTROLLER, 32))
            .setPriority(99)
            .build();
    MacAddress multicast = MacAddress.of(1L << 40);
    OFAction stamp = FACTORY.actions().setField(FACTORY.oxms().ethDst(MacAddress.of(switchIndex)));
    return new OFMessage[] {
      buildRule(
              match.setMasked(MatchField.ETH_DST, multicast, multicast).build(),
              0,
              stamp,
              createOutput(OFPort.IN_PORT))
          .build(),
      report
    };
  }

  static OFPacketOut createProbe(int port, int payloadLength) {
    ByteBuf frame =
        Unpooled.buffer().writeByte(1).writeZero(11).writeShort(0x88b5).writeZero(payloadLength);
    return FACTORY
        .buildPacketOut()
        .setBufferId(OFBufferId.NO_BUFFER)
        .setInPort(OFPort.CONTROLLER)
        .setActions(List.of(createOutput(OFPort.of(port))))
        .setData(ByteBufUtil.getBytes(frame))
        .build();
  }

  /** Returns the switch that stamped a probe, and the port on which it returned. */
  static String describeProbe(OFPacketIn reply) {
    return "s" + reply.getData()[5] + " on " + reply.getMatch().get(MatchField.IN_PORT);
  }

  static OFRoleRequest createRoleRequest(OFControllerRole role, long generation) {
    return FACTORY.buildRoleRequest().setRole(role).setGenerationId(U64.of(generation)).build();
  }

  static Packet createIngressPacket() {
    return Packet.newBuilder().setSwitch("s0").setLabel(BINDING_LABEL).build();
  }

  static byte[] encodeMessages(OFMessage... messages) {
    ByteBuf buffer = Unpooled.buffer();
    Arrays.stream(messages).forEach(message -> message.writeTo(buffer));
    return ByteBufUtil.getBytes(buffer);
  }

  static OFMessage parseMessage(byte[] frame) {
    try {
      return OFFactories.getGenericReader().readFrom(Unpooled.wrappedBuffer(frame));
    } catch (OFParseError error) {
      throw new AssertionError(ByteBufUtil.hexDump(frame), error);
    }
  }
}
