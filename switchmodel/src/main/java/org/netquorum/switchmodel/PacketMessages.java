package org.netquorum.switchmodel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Executes PACKET_OUT, and writes PACKET_IN. The switch buffers no packets. */
final class PacketMessages {
  private static final int PACKET_OUT_LENGTH = 24;
  private static final int REASON_NO_MATCH = 0;
  private static final int REASON_ACTION = 1;

  private PacketMessages() {}

  static void executePacketOut(SwitchModel model, ByteBuf message) {
    ErrorCode.BAD_LENGTH.require(message.writerIndex() >= PACKET_OUT_LENGTH);
    ErrorCode.BUFFER_UNKNOWN.require(message.getInt(8) == OpenFlow.ANY);
    ErrorCode.BAD_PORT.require(FlowMatch.isInPort(message.getInt(12)));
    int frameOffset = PACKET_OUT_LENGTH + message.getUnsignedShort(16);
    ErrorCode.BAD_LENGTH.require(frameOffset <= message.writerIndex());
    Packet packet =
        Packet.parseFrame(message.slice(frameOffset, message.writerIndex() - frameOffset))
            .setField(Field.IN_PORT, message.getInt(12));
    FlowMatch headers =
        FlowMatch.ANY
            .withField(Field.ETHER_TYPE, packet.getField(Field.ETHER_TYPE))
            .withField(Field.VLAN, packet.getField(Field.VLAN));
    ActionDecoder decoder = new ActionDecoder(message, headers, model.isOpenVSwitch());
    sendOutputs(
        model,
        new Pipeline(model, packet, Lookup.TABLES)
            .runActions(decoder.decodeActions(PACKET_OUT_LENGTH, frameOffset))
            .getResult());
  }

  /** A packet for LOCAL or NORMAL leaves the model. */
  static void sendOutputs(SwitchModel model, Forwarding forwarding) {
    for (Forwarding.Output output : forwarding.outputs()) {
      if (output.port() == OpenFlow.PORT_CONTROLLER) {
        sendPacketIn(model, forwarding, output);
      } else if (OpenFlow.isPortNumber(output.port()) && model.host.isPortUp(output.port())) {
        model.host.transmitPacket(output.port(), output.packet());
      }
    }
  }

  private static void sendPacketIn(
      SwitchModel model, Forwarding forwarding, Forwarding.Output output) {
    FlowRule rule = forwarding.rules().isEmpty() ? null : forwarding.rules().getLast();
    int reason =
        rule != null && rule.priority == 0 && rule.match.equals(FlowMatch.ANY)
            ? REASON_NO_MATCH
            : REASON_ACTION;
    Packet packet = output.packet();
    byte[] frame = packet.encodeFrame();
    ByteBuf message = OpenFlow.writeHeader(Unpooled.buffer(128), OpenFlow.PACKET_IN, 0, 0);
    message.writeInt(OpenFlow.ANY).writeShort(frame.length).writeByte(reason);
    message.writeByte(rule == null ? 0 : rule.tableId).writeLong(rule == null ? -1 : rule.cookie);
    long metadata = packet.getField(Field.METADATA);
    FlowMatch.ANY
        .withField(Field.IN_PORT, packet.getInPort())
        .withField(Field.METADATA, metadata, metadata == 0 ? 0 : -1)
        .encode(message);
    int maxLength =
        Math.min(output.maxLength(), OpenFlow.MAX_MESSAGE_LENGTH - message.writerIndex() - 2);
    message.writeShort(0).writeBytes(frame, 0, Math.min(frame.length, maxLength));
    OpenFlow.finishMessage(message, 0);
    model.host.sendAsyncMessage(OpenFlow.PACKET_IN, reason, message);
  }
}
