package org.netquorum.southbound.openflow;

import static org.netquorum.southbound.openflow.WireFormat.ANY;
import static org.netquorum.southbound.openflow.WireFormat.BARRIER_REQUEST;
import static org.netquorum.southbound.openflow.WireFormat.COOKIE_MARKER;
import static org.netquorum.southbound.openflow.WireFormat.COOKIE_MARKER_MASK;
import static org.netquorum.southbound.openflow.WireFormat.ECHO_REPLY;
import static org.netquorum.southbound.openflow.WireFormat.ECHO_REQUEST;
import static org.netquorum.southbound.openflow.WireFormat.ERROR;
import static org.netquorum.southbound.openflow.WireFormat.FEATURES_REQUEST;
import static org.netquorum.southbound.openflow.WireFormat.FLOW_MOD;
import static org.netquorum.southbound.openflow.WireFormat.HELLO;
import static org.netquorum.southbound.openflow.WireFormat.HELLO_VERSION_BITMAP;
import static org.netquorum.southbound.openflow.WireFormat.MATCH_TYPE_OXM;
import static org.netquorum.southbound.openflow.WireFormat.METER_BAND_DROP;
import static org.netquorum.southbound.openflow.WireFormat.METER_FLAG_BURST;
import static org.netquorum.southbound.openflow.WireFormat.METER_FLAG_KBPS;
import static org.netquorum.southbound.openflow.WireFormat.METER_MOD;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_AGGREGATE;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_DESC;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_FLOW;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_METER_CONFIG;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_PORT_DESC;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_PORT_STATS;
import static org.netquorum.southbound.openflow.WireFormat.MULTIPART_REQUEST;
import static org.netquorum.southbound.openflow.WireFormat.ROLE_REQUEST;
import static org.netquorum.southbound.openflow.WireFormat.SET_ASYNC;
import static org.netquorum.southbound.openflow.WireFormat.VERSION;

import io.netty.buffer.ByteBuf;
import org.netquorum.southbound.openflow.ControllerMessage.AddMeter;
import org.netquorum.southbound.openflow.ControllerMessage.AddRule;
import org.netquorum.southbound.openflow.ControllerMessage.CountRulePage;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteMeter;
import org.netquorum.southbound.openflow.ControllerMessage.DeleteRule;
import org.netquorum.southbound.openflow.ControllerMessage.EchoReply;
import org.netquorum.southbound.openflow.ControllerMessage.ListMeter;
import org.netquorum.southbound.openflow.ControllerMessage.ListRulePage;
import org.netquorum.southbound.openflow.ControllerMessage.ModifyMeter;
import org.netquorum.southbound.openflow.ControllerMessage.Request;
import org.netquorum.southbound.openflow.ControllerMessage.RoleRequest;

/** Writes messages. Each {@code writeXxx} of a body returns the message type. */
public final class MessageEncoder {
  private static final int FLOW_ADD = 0;
  private static final int FLOW_DELETE_STRICT = 4;
  private static final int METER_ADD = 0;
  private static final int METER_MODIFY = 1;
  private static final int METER_DELETE = 2;
  private static final int GROUP_ADD = 0;
  private static final int GROUP_MODIFY = 1;
  private static final int GROUP_TYPE_ALL = 0;
  private static final int ALL_TABLES = 0xff;
  private static final int PACKET_IN_REASON_ACTION = 0b10;
  private static final int ALL_PORT_REASONS = 0b111;
  private static final int ALL_REMOVAL_REASONS = 0b1111;

  /** The experimenter id and the subtype of NXT_SET_CONTROLLER_ID. */
  private static final long NICIRA_SET_CONTROLLER_ID = 0x0000_2320_0000_0014L;

  /**
   * With a full mask, Open vSwitch compares every rule that has the cookie instead of looking up
   * the key, which makes the deletion of many rules with one cookie quadratic.
   */
  private static final long FOREIGN_COOKIE_MASK = ~1L;

  private MessageEncoder() {}

  public static void encode(int xid, ControllerMessage message, ByteBuf output) {
    int start = output.writerIndex();
    output.writeInt(0).writeInt(xid);
    int type =
        switch (message) {
          case Request request -> writeRequest(request, output);
          case ListRulePage(RulePage page) ->
              writeRuleQuery(MULTIPART_FLOW, page.cookie(), page.cookieMask(), output);
          case CountRulePage(RulePage page) ->
              writeRuleQuery(MULTIPART_AGGREGATE, page.cookie(), page.cookieMask(), output);
          case ControllerMessage.ListTableZero(long cookie) ->
              writeRuleQuery(MULTIPART_FLOW, /* table= */ 0, cookie, -1, output);
          case ControllerMessage.CountTableZero(RulePage page) ->
              writeRuleQuery(
                  MULTIPART_AGGREGATE, /* table= */ 0, page.cookie(), page.cookieMask(), output);
          case ControllerMessage.ReadMeterStatistics read ->
              writeMeterQuery(WireFormat.MULTIPART_METER_STATS, read.meterId(), output);
          case ListMeter list -> writeMeterQuery(MULTIPART_METER_CONFIG, list.meterId(), output);
          case AddRule add -> writeAddRule(add.rule(), output);
          case DeleteRule(FlowKey key) ->
              writeDeleteRule(key, COOKIE_MARKER, COOKIE_MARKER_MASK, output);
          case ControllerMessage.DeleteForeignRule(FlowKey key, long cookie) ->
              writeDeleteRule(key, cookie & FOREIGN_COOKIE_MASK, FOREIGN_COOKIE_MASK, output);
          case ControllerMessage.PacketOut packet -> writePacketOut(packet, output);
          case AddMeter add ->
              writeMeter(METER_ADD, add.meterId(), add.rateKbps(), add.burstKilobits(), output);
          case ModifyMeter modify ->
              writeMeter(
                  METER_MODIFY,
                  modify.meterId(),
                  modify.rateKbps(),
                  modify.burstKilobits(),
                  output);
          case DeleteMeter delete -> {
            output.writeShort(METER_DELETE).writeShort(0).writeInt(delete.meterId());
            yield METER_MOD;
          }
          case ControllerMessage.WriteMarker write -> writeMarkerGroup(write, output);
          case RoleRequest request -> {
            output.writeInt(request.role().ordinal()).writeInt(0).writeLong(request.generation());
            yield ROLE_REQUEST;
          }
          case ControllerMessage.SetControllerId(int controllerId) -> {
            output.writeLong(NICIRA_SET_CONTROLLER_ID).writeZero(6).writeShort(controllerId);
            yield WireFormat.EXPERIMENTER;
          }
          case ControllerMessage.SetConfig(SwitchMessage.Config config) -> {
            output.writeShort(config.flags()).writeShort(config.missSendLength());
            yield WireFormat.SET_CONFIG;
          }
          case EchoReply reply -> {
            output.writeBytes(reply.data());
            yield ECHO_REPLY;
          }
        };
    output.setInt(start, VERSION << 24 | type << 16 | (output.writerIndex() - start));
  }

  private static int writeRequest(Request request, ByteBuf output) {
    return switch (request) {
      case FEATURES -> FEATURES_REQUEST;
      case CONFIG -> WireFormat.GET_CONFIG_REQUEST;
      case ECHO -> ECHO_REQUEST;
      case BARRIER -> BARRIER_REQUEST;
      case HELLO -> {
        output.writeShort(HELLO_VERSION_BITMAP).writeShort(8).writeInt(1 << VERSION);
        yield HELLO;
      }
      case HELLO_FAILED -> {
        output.writeInt(0); // OFPET_HELLO_FAILED, OFPHFC_INCOMPATIBLE
        yield ERROR;
      }
      case DISABLE_SLAVE_PORT_STATUS, ENABLE_SLAVE_PORT_STATUS -> {
        // Pairs of masks for a master and a slave: packet-in, port status, flow removed.
        output
            .writeInt(PACKET_IN_REASON_ACTION)
            .writeInt(0)
            .writeInt(ALL_PORT_REASONS)
            .writeInt(request == Request.DISABLE_SLAVE_PORT_STATUS ? 0 : ALL_PORT_REASONS);
        output.writeInt(ALL_REMOVAL_REASONS).writeInt(0);
        yield SET_ASYNC;
      }
      case DESCRIPTION -> {
        writeMultipartHeader(MULTIPART_DESC, output);
        yield MULTIPART_REQUEST;
      }
      case PORTS -> {
        writeMultipartHeader(MULTIPART_PORT_DESC, output);
        yield MULTIPART_REQUEST;
      }
      case PORT_STATISTICS -> {
        writeMultipartHeader(MULTIPART_PORT_STATS, output).writeInt(ANY).writeInt(0);
        yield MULTIPART_REQUEST;
      }
      case GROUPS -> {
        writeMultipartHeader(WireFormat.MULTIPART_GROUP_STATS, output)
            .writeInt(WireFormat.MARKER_GROUP_ID)
            .writeInt(0);
        yield MULTIPART_REQUEST;
      }
      case GROUP_DESCRIPTIONS -> {
        writeMultipartHeader(WireFormat.MULTIPART_GROUP_DESC, output);
        yield MULTIPART_REQUEST;
      }
      case METER_FEATURES -> {
        writeMultipartHeader(WireFormat.MULTIPART_METER_FEATURES, output);
        yield MULTIPART_REQUEST;
      }
      case METERS -> writeMeterQuery(MULTIPART_METER_CONFIG, ANY, output);
      case RULES -> writeRuleQuery(MULTIPART_FLOW, 0, 0, output);
      case RULE_COUNT -> writeRuleQuery(MULTIPART_AGGREGATE, 0, 0, output);
      case OWN_RULE_COUNT ->
          writeRuleQuery(MULTIPART_AGGREGATE, COOKIE_MARKER, COOKIE_MARKER_MASK, output);
    };
  }

  private static int writeMarkerGroup(ControllerMessage.WriteMarker write, ByteBuf output) {
    output.writeShort(write.addsGroup() ? GROUP_ADD : GROUP_MODIFY);
    output.writeByte(GROUP_TYPE_ALL).writeByte(0).writeInt(WireFormat.MARKER_GROUP_ID);
    for (int index = 0; index < write.marker(); index++) {
      // Length, weight, watch_port and watch_group.
      output.writeShort(16).writeShort(0).writeInt(ANY).writeInt(ANY).writeInt(0);
    }
    return WireFormat.GROUP_MOD;
  }

  private static int writeMeterQuery(int multipartType, int meterId, ByteBuf output) {
    writeMultipartHeader(multipartType, output).writeInt(meterId).writeInt(0);
    return MULTIPART_REQUEST;
  }

  private static int writeRuleQuery(
      int multipartType, long cookie, long cookieMask, ByteBuf output) {
    return writeRuleQuery(multipartType, ALL_TABLES, cookie, cookieMask, output);
  }

  private static int writeRuleQuery(
      int multipartType, int table, long cookie, long cookieMask, ByteBuf output) {
    writeMultipartHeader(multipartType, output).writeByte(table).writeZero(3);
    output.writeInt(ANY).writeInt(ANY).writeInt(0); // out_port, out_group
    output.writeLong(cookie & cookieMask).writeLong(cookieMask);
    output.writeShort(MATCH_TYPE_OXM).writeShort(4).writeInt(0);
    return MULTIPART_REQUEST;
  }

  private static ByteBuf writeMultipartHeader(int multipartType, ByteBuf output) {
    return output.writeShort(multipartType).writeZero(6);
  }

  private static int writeAddRule(FlowRule rule, ByteBuf output) {
    output.writeLong(rule.cookie()).writeLong(0).writeByte(rule.table()).writeByte(FLOW_ADD);
    output.writeShort(rule.idleTimeoutSeconds()).writeShort(rule.hardTimeoutSeconds());
    writeFlowModEnd(rule.priority(), rule.flags(), rule.match(), output);
    InstructionCodec.writeInstructions(rule.instructions(), output);
    return FLOW_MOD;
  }

  private static int writeDeleteRule(FlowKey key, long cookie, long cookieMask, ByteBuf output) {
    output.writeLong(cookie).writeLong(cookieMask).writeByte(key.table());
    output.writeByte(FLOW_DELETE_STRICT).writeInt(0); // no timeouts
    writeFlowModEnd(key.priority(), 0, key.match(), output);
    return FLOW_MOD;
  }

  private static void writeFlowModEnd(int priority, int flags, FlowMatch match, ByteBuf output) {
    output.writeShort(priority);
    output.writeInt(ANY).writeInt(ANY).writeInt(ANY); // buffer_id, out_port, out_group
    output.writeShort(flags).writeShort(0);
    MatchCodec.writeMatch(match, output);
  }

  private static int writePacketOut(ControllerMessage.PacketOut packet, ByteBuf output) {
    // buffer_id, in_port, and the length of the actions.
    output.writeInt(ANY).writeInt(Action.Output.CONTROLLER);
    output.writeShort(packet.queueId() == 0 ? 16 : 24).writeZero(6);
    if (packet.queueId() != 0) {
      InstructionCodec.writeAction(new Action.SetQueue(packet.queueId()), output);
    }
    InstructionCodec.writeAction(new Action.Output(packet.port()), output);
    output.writeBytes(packet.frame());
    return WireFormat.PACKET_OUT;
  }

  private static int writeMeter(
      int command, int meterId, long rateKbps, long burstKilobits, ByteBuf output) {
    output.writeShort(command).writeShort(METER_FLAG_KBPS | METER_FLAG_BURST).writeInt(meterId);
    output.writeShort(METER_BAND_DROP).writeShort(16).writeInt((int) rateKbps);
    output.writeInt((int) burstKilobits).writeInt(0);
    return METER_MOD;
  }
}
